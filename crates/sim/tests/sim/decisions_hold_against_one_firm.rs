//! What the firms have decided together takes effect, and does no more than they decided. Machine `n` is the validator of
//! firm `fn`.

use std::ops::Range;

use trellis_ledger::trust::{Change, Notice, Restart, RestartVerdict, Roster, SignedEdit, Stage};
use trellis_ledger::{Amendment, Batch, Charter};
use trellis_replica::Message;
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Fault, Graph, Plan, World};

const LONG_MS: u64 = 60_000;
const ONE_WAY_MS: u64 = 10;
/// A motion takes about this many.
const ENOUGH_LEDGERS: u64 = 15;
const NEVER: [[u64; 0]; 2] = [[]; 2];

fn plan(seed: u64, graph: Graph, ledger_ms: u64) -> Plan {
    let mut plan = Plan::calm(seed, graph);
    (plan.charter.safety_margin, plan.charter.liveness_margin) = (1, 1);
    (plan.charter.ledger_ms, plan.payment_gap_ms) = (ledger_ms, Some(20));
    plan
}

fn started(plan: Plan) -> World {
    let mut world = World::new(plan);
    assert!(closes_ledgers(&mut world, 3, LONG_MS));
    world
}

fn closes_ledgers(world: &mut World, ledgers: u64, within_ms: u64) -> bool {
    let target = world.height() + ledgers;
    (world.run_until(within_ms, |world| world.height() >= target)).unwrap()
}

fn crash(machines: impl IntoIterator<Item = usize>) -> Fault {
    Fault::Crash {
        machines: machines.into_iter().collect(),
        fuse: None,
        disk: Aftermath::Kept,
    }
}

fn stage(world: &World, at: usize, signed: &SignedEdit) -> Option<Stage> {
    let motions = world.replica(at)?.state().governance().motions();
    let motion = motions.get(&signed.edit.firm)?;
    (motion.id == signed.edit.id()).then_some(motion.stage)
}

/// Sends the edit through machine `via`, and gives the stage at which it ends.
fn outcome(world: &mut World, via: usize, signed: &SignedEdit) -> Option<Stage> {
    assert!(world.submit_edit(via, signed.clone()));
    let has_ended =
        |world: &World| stage(world, via, signed).is_some_and(|stage| stage != Stage::Pending);
    world.run_until(LONG_MS, has_ended).unwrap();
    stage(world, via, signed)
}

fn signed_only_by(signed: &SignedEdit, firms: impl IntoIterator<Item = usize>) -> SignedEdit {
    let keys = firms.into_iter().map(|it| test_key(&format!("f{it}")));
    keys.fold(signed.edit.clone().unsigned(), |signed, key| {
        signed.signed_by(&key)
    })
}

/// Seven firms each need five. All six others sign the expulsion of `f0`, and `f1` sends it. The liar first sees it in the
/// batch of `f1`, and answers with one batch that replaces its own admin key. If it `swaps_signatures`, that batch also has a
/// copy of the expulsion on which its own signature stands in for two honest ones.
fn is_expelled(seed: u64, ledger_ms: u64, swaps_signatures: bool) -> bool {
    let mut plan = plan(seed, Graph::flat(5, 7), ledger_ms);
    // A liar would keep payments out of its lane, so that none goes ahead of that batch. Only fast ledgers need any.
    plan.payment_gap_ms = plan.payment_gap_ms.filter(|_| ledger_ms == 0);
    let mut world = started(plan);
    world.run_for(seed * 137).unwrap();
    let next_admin = test_key("f0 again").public();
    let rotation = world.sign_edit(0, Change::RotateAdmin(next_admin), 10 * LONG_MS);
    let drafted = world.sign_edit(1, Change::Expel(vec!["f0".into()]), 10 * LONG_MS);
    let expulsion = signed_only_by(&drafted, 1..7);

    world.overhear();
    assert!(world.submit_edit(1, expulsion.clone()));
    let sent = Notice::Edit(expulsion.clone().into());
    let carries_it = |message: &Message| {
        let mut batches = message.batches().iter();
        batches.any(|batch| batch.notices().contains(&sent))
    };
    while !world.overhear().iter().any(carries_it) {
        world.run_for(1).unwrap();
    }
    world.run_for(2 * ONE_WAY_MS).unwrap();

    let copy = swaps_signatures.then(|| signed_only_by(&expulsion, 0..5));
    let notices = [rotation].into_iter().chain(copy);
    let notices = Vec::from_iter(notices.map(|it| Notice::Edit(it.into())));
    let (network, key) = (expulsion.edit.network, test_key("f0-1"));
    let batch = Batch::sign(&network, &key, u64::MAX / 2, notices, Vec::new()).unwrap();
    world.forge(0, &Vec::from_iter(1..7), Message::Batch(batch));

    let stage = outcome(&mut world, 1, &expulsion);
    if stage == Some(Stage::Lapsed) {
        // The file is used up, wherever it is sent.
        assert_eq!(outcome(&mut world, 2, &expulsion), stage);
    }
    matches!(stage, Some(Stage::Enacted { .. }))
}

fn seeds_in_which_the_liar_stays(swaps_signatures: bool) -> [Vec<u64>; 2] {
    [0, 3_000].map(|ledger_ms| {
        Vec::from_iter((0..20).filter(|seed| !is_expelled(*seed, ledger_ms, swaps_signatures)))
    })
}

#[test]
fn a_firm_cannot_void_its_own_expulsion_by_signing_it() {
    assert_eq!(
        seeds_in_which_the_liar_stays(true),
        NEVER,
        "of 20 seeds with fast ledgers, and of 20 with one every 3 s"
    );
}

#[test]
fn control_a_new_admin_key_alone_voids_no_expulsion() {
    assert_eq!(seeds_in_which_the_liar_stays(false), NEVER);
}

/// Ten firms each need seven. Four are lost, and the other six sign a restart. The first `installed` of those have installed
/// it when the lost firms come back.
fn come_back_during_a_restart(seed: u64, installed: usize) -> World {
    let mut world = started(plan(seed, Graph::flat(7, 10), 0));
    let lost = world.begin(crash(6..10));
    world.run_for(3_000).unwrap();
    let names = |firms: Range<usize>| Vec::from_iter(firms.map(|it| format!("f{it}")));
    let halted = Roster::new(world.map().clone());
    let restart = Restart::propose(&halted, 1, names(0..6), names(6..10), &|| true);
    assert_eq!(restart.judge(&halted, &|| true), Ok(RestartVerdict::Proved));
    let restart = world.sign_restart(restart);
    (0..installed).for_each(|at| world.install_restart(at, &restart));
    world.run_for(3_000).unwrap();
    world.end(lost);
    world
}

/// Every firm is up, linked and honest, and has had half a minute to settle. Counts the ledgers of the next five minutes.
fn ledgers_after_coming_back(installed: usize) -> u64 {
    let mut world = come_back_during_a_restart(0, installed);
    world.run_for(LONG_MS / 2).unwrap();
    let height = world.height();
    closes_ledgers(&mut world, ENOUGH_LEDGERS, 5 * LONG_MS);
    (world.height() - height).min(ENOUGH_LEDGERS)
}

#[test]
fn ledgers_close_once_every_firm_is_back_though_some_have_installed_a_restart() {
    assert_eq!([4, 5].map(ledgers_after_coming_back), [ENOUGH_LEDGERS; 2]);
}

#[test]
fn control_ledgers_close_if_few_survivors_or_all_have_installed_it() {
    assert_eq!([3, 6].map(ledgers_after_coming_back), [ENOUGH_LEDGERS; 2]);
}

/// The firms abandon the plan by a motion. Then one survivor goes down, which the margin allows.
fn abandon_a_restart_by(amend: impl FnOnce(&mut Charter)) {
    let mut world = come_back_during_a_restart(0, 3);
    assert!(closes_ledgers(&mut world, 5, LONG_MS));
    let serves = |world: &World| world.replica(9).is_some_and(|it| it.is_serving());
    assert!(world.run_until(5_000, serves).unwrap());
    let mut charter = world.replica(9).unwrap().state().rulebook().charter.clone();
    amend(&mut charter);
    let motion = Change::Amend(Amendment::SetCharter(charter));
    let motion = world.sign_edit(9, motion, 10 * LONG_MS);
    let stage = outcome(&mut world, 9, &motion);
    assert!(
        matches!(stage, Some(Stage::Enacted { .. })),
        "{}",
        world.account()
    );
    world.run_for(5_000).unwrap();
    assert!(world.map_changes().is_empty());
    let restarting = (0..10).filter(|at| world.status(*at).unwrap().restart.is_some());
    let restarting = Vec::from_iter(restarting);

    world.begin(crash([5]));
    world.run_for(5_000).unwrap();
    let goes_on = closes_ledgers(&mut world, 5, LONG_MS);
    assert_eq!(
        (restarting, goes_on),
        (Vec::new(), true),
        "which nodes still act on the void plan, and whether nine firms of ten close ledgers"
    );
}

#[test]
fn a_motion_that_changes_nothing_voids_an_installed_restart() {
    abandon_a_restart_by(|_| {});
}

#[test]
fn control_a_motion_that_changes_something_voids_an_installed_restart() {
    abandon_a_restart_by(|charter| charter.max_firm_bytes += 1);
}

/// The network closes a ledger every 3 s. The firms set another pace, and then vote to go back. Validators may refuse the
/// first motion, but if they pass it, they must be able to pass the second.
fn change_the_pace_and_go_back(ledger_ms: u64) {
    let mut plan = plan(0, Graph::flat(5, 7), 3_000);
    plan.payment_gap_ms = None;
    let (first, mut world) = (plan.charter.clone(), started(plan));
    let pace = |world: &World| Some(world.replica(0)?.state().rulebook().charter.ledger_ms);
    for (charter, wait_ms) in [
        (Charter { ledger_ms, ..first }, LONG_MS),
        (first, 5 * ledger_ms.min(60 * LONG_MS)),
    ] {
        let (wanted, motion) = (charter.ledger_ms, Amendment::SetCharter(charter));
        let motion = world.sign_edit(0, Change::Amend(motion), 24 * 60 * LONG_MS);
        world.submit_edit(0, motion.clone());
        let has_ended = |world: &World| {
            pace(world) == Some(wanted) || stage(world, 0, &motion) == Some(Stage::Lapsed)
        };
        world.run_until(wait_ms, has_ended).unwrap();
        // The next motion must name this one, which its signers learn of only once the ledger is on a disk.
        world.run_for(100).unwrap();
    }
    assert_eq!(pace(&world), Some(3_000));
}

#[test]
fn validators_pass_no_pace_at_which_no_later_motion_could_pass() {
    change_the_pace_and_go_back(660_000);
}

#[test]
fn validators_pass_no_pace_that_crashes_every_node() {
    change_the_pace_and_go_back(u64::MAX);
}

#[test]
fn control_a_pace_of_one_ledger_a_minute_can_be_taken_back() {
    change_the_pace_and_go_back(60_000);
}
