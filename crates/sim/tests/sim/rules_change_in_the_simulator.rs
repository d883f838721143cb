//! Amendments and upgrades among seven firms that each need five. Machine `n` is the validator of firm `fn`.

use trellis_ledger::trust::{Change, Refusal, SignedEdit, Verdict};
use trellis_ledger::{Amendment, Charter, JunkRules, RulebookError};
use trellis_quorum::NodeId;
use trellis_replica::Answer;
use trellis_sim::{Aftermath, Fault, Graph, Plan, World, spend_spare_output};

const WINDOW: u32 = 12;
const LONG_MS: u64 = 60_000;

fn started(window: u32, outdated: &[u16]) -> World {
    let mut plan = Plan::calm(1, Graph::flat(5, 7));
    plan.charter = Charter {
        max_open_slots: window,
        safety_margin: 1,
        ..plan.charter
    };
    plan.outdated = outdated.iter().copied().map(NodeId).collect();
    let mut world = World::new(plan);
    until(&mut world, |world| world.height() >= 3);
    world
}

fn until(world: &mut World, holds: impl Fn(&World) -> bool) {
    assert!(
        world.run_until(LONG_MS, holds).unwrap(),
        "{}",
        world.account()
    );
}

fn charter(world: &World, machine: usize) -> Option<Charter> {
    Some(world.replica(machine)?.state().rulebook().charter.clone())
}

fn runs_version_two(world: &World, machine: usize) -> bool {
    charter(world, machine).is_some_and(|charter| charter.protocol == 2)
}

fn propose(world: &mut World, change: impl FnOnce(&mut Charter)) -> SignedEdit {
    let mut charter = charter(world, 0).unwrap();
    change(&mut charter);
    let signed = world.sign_edit(
        0,
        Change::Amend(Amendment::SetCharter(charter)),
        10 * LONG_MS,
    );
    assert!(world.submit_edit(0, signed.clone()));
    signed
}

fn refusal(world: &World, signed: &SignedEdit) -> Option<Refusal> {
    let edits = world.replica(0)?.edits();
    match edits
        .into_iter()
        .find(|(motion, _)| motion.id == signed.edit.id())?
    {
        (_, Some(Verdict::Refuse(refusal))) => Some(refusal),
        _ => None,
    }
}

/// Protocol 2 would give that charter a window of 12, and nodes that had forgotten their votes would go by the old one.
#[test]
fn a_network_whose_ledgers_were_spaced_keeps_its_window_across_the_upgrade() {
    let mut plan = Plan::calm(1, Graph::flat(5, 7));
    (plan.charter.protocol, plan.charter.ledger_ms) = (1, 3_000);
    let mut world = World::new(plan);
    until(&mut world, |world| world.height() >= 3);
    let old = world.replica(0).unwrap().state().rulebook().clone();
    let widened = Amendment::SetCharter(Charter {
        protocol: 2,
        ..old.charter.clone()
    });
    assert_eq!(old.amended(&widened), Err(RulebookError::WindowChanged(1)));

    propose(&mut world, |it| (it.protocol, it.max_open_slots) = (2, 1));
    until(&mut world, |it| (0..7).all(|at| runs_version_two(it, at)));
    let height = world.height();
    world.run_for(3_000).unwrap();
    assert!(world.height() > height + 3, "busy ledgers are still spaced");
    assert!((0..7).all(|at| world.replica(at).unwrap().state().window() == 1));
    world.heal().unwrap();
}

#[test]
fn an_idle_network_closes_a_ledger_in_each_ledger_ms() {
    let mut plan = Plan::calm(1, Graph::flat(5, 7));
    (plan.charter.protocol, plan.charter.ledger_ms) = (2, 3_000);
    plan.payment_gap_ms = None;
    let mut world = World::new(plan);
    until(&mut world, |world| world.height() >= 12);
    assert_eq!(
        world.replica(0).unwrap().state().window(),
        u64::from(WINDOW)
    );
    for sequence in 4..=12 {
        let [before, it] = [sequence - 1, sequence].map(|it| world.header(it).close_time_ms);
        assert!((2_900..3_100).contains(&(it - before)), "{}", it - before);
    }
}

#[test]
fn an_upgrade_waits_for_the_last_firm_and_then_passes_by_itself() {
    for window in [WINDOW, 1] {
        let mut world = started(window, &[5, 6]);
        let signed = propose(&mut world, |charter| charter.protocol = 2);
        world.run_for(5_000).unwrap();
        assert!(
            matches!(refusal(&world, &signed), Some(Refusal::Outdated { outdated, .. }) if outdated == ["f5", "f6"]),
            "{}",
            world.account()
        );
        world.upgrade_program(5);
        world.run_for(5_000).unwrap();
        assert!(!runs_version_two(&world, 0));
        world.upgrade_program(6);
        until(&mut world, |world| {
            (0..7).all(|at| runs_version_two(world, at))
        });
        world.heal().unwrap();
    }
}

#[test]
fn a_node_that_missed_the_upgrade_stops_on_that_ledger_and_goes_on_with_a_newer_program() {
    for window in [WINDOW, 1] {
        let mut world = started(window, &[6]);
        let away = world.begin(Fault::Crash {
            machines: vec![6],
            fuse: None,
            disk: Aftermath::Kept,
        });
        propose(&mut world, |charter| charter.protocol = 2);
        until(&mut world, |world| runs_version_two(world, 0));
        world.run_for(2_000).unwrap();
        world.end(away);
        until(&mut world, |world| {
            world
                .status(6)
                .is_some_and(|status| status.newest_protocol == 1)
        });
        until(&mut world, |world| world.replica(6).is_none());
        assert!(world.account().contains("can run only up to version 1"));
        // The simulated operator installs the newer program on the same disk.
        world.heal().unwrap();
        assert!(runs_version_two(&world, 6));
    }
}

#[test]
fn validators_refuse_a_margin_that_the_map_does_not_have() {
    let mut world = started(WINDOW, &[]);
    let too_high = propose(&mut world, |charter| charter.safety_margin = 3);
    world.run_for(5_000).unwrap();
    assert!(
        matches!(refusal(&world, &too_high), Some(Refusal::Split { liars, .. }) if liars.len() == 3)
    );
    propose(&mut world, |charter| charter.safety_margin = 2);
    until(&mut world, |world| {
        charter(world, 3).unwrap().safety_margin == 2
    });
    world.heal().unwrap();
}

#[test]
fn a_blackout_at_any_point_of_an_upgrade_loses_nothing() {
    // The upgrade waits for a whole window, and the last cuts must come after it.
    for ledgers_after in 0..u64::from(WINDOW) + 7 {
        let mut world = started(WINDOW, &[]);
        let signed = propose(&mut world, |charter| charter.protocol = 2);
        let cut_at = world.height() + ledgers_after;
        until(&mut world, |world| world.height() >= cut_at);
        world.begin(Fault::Crash {
            machines: (0..7).collect(),
            fuse: None,
            disk: Aftermath::Synced,
        });
        world.heal().unwrap();
        world.submit_edit(0, signed);
        until(&mut world, |world| {
            (0..7).all(|at| runs_version_two(world, at))
        });
    }
}

fn enact_junk_rules(world: &mut World, rules: JunkRules) {
    let change = Change::Amend(Amendment::SetJunkRules(rules.clone()));
    let signed = world.sign_edit(0, change, 10 * LONG_MS);
    assert!(world.submit_edit(0, signed));
    until(world, |world| {
        world.replica(0).unwrap().state().rulebook().junk == rules
    });
}

/// Every third spare output is of asset 1. Each payment halves one, and so adds an output.
#[test]
fn junk_rules_hold_through_a_blackout_and_end_when_they_are_lifted() {
    let mut plan = Plan::calm(1, Graph::flat(5, 7));
    (plan.spare_outputs, plan.payment_gap_ms) = (1_200, None);
    let mut world = World::new(plan);
    until(&mut world, |world| world.height() >= 3);
    let rules = JunkRules {
        growth_per_s: 1,
        growth_burst: 255,
        min_amounts: vec![0, 1 << 40],
    };
    enact_junk_rules(&mut world, rules);
    let state = world.replica(0).unwrap().state();
    let expiry_ms = state.tip().close_time_ms + state.rulebook().charter.max_lifetime_ms;
    let network = state.network();
    let payments = Vec::from_iter((0..1_200).map(|it| spend_spare_output(&network, it, expiry_ms)));
    payments.iter().for_each(|it| world.submit(0, it.clone()));
    world.run_for(5_000).unwrap();
    let confirmed = |asset| {
        let of_asset = payments
            .iter()
            .filter(|it| it.view().outputs().all(|it| it.asset == asset));
        of_asset
            .filter(|it| matches!(world.last_answer(0, it), Some(Answer::Confirmed { .. })))
            .count()
    };
    assert!((510..=515).contains(&confirmed(0)), "{}", confirmed(0));
    assert_eq!(confirmed(1), 0);

    let blackout = world.begin(Fault::Crash {
        machines: (0..7).collect(),
        fuse: None,
        disk: Aftermath::Synced,
    });
    world.end(blackout);
    let height = world.height();
    until(&mut world, |world| {
        world.height() > height + 3 && world.status(0).is_some_and(|it| it.serving)
    });
    payments.iter().for_each(|it| world.submit(0, it.clone()));
    enact_junk_rules(&mut world, JunkRules::default());
    world.heal().unwrap();
}

/// The campaign's runs with amendments, with their faults and liars.
/// `AMENDMENT_SEEDS=1000..9000` tries others.
#[test]
fn drawn_amendments_keep_every_promise() {
    let seeds = std::env::var("AMENDMENT_SEEDS").unwrap_or("0..160".into());
    let (from, to) = seeds.split_once("..").unwrap();
    let plans = (from.parse().unwrap()..to.parse().unwrap()).map(|seed| Plan::draw(seed, None));
    for plan in plans.filter(|plan| plan.amendment_gap_ms.is_some()) {
        let seed = plan.seed;
        let mut world = World::new(plan);
        if let Err(broken) = world.run() {
            panic!("{}seed {seed}: {broken}", world.account());
        }
    }
}
