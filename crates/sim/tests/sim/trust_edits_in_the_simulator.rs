//! Trust edits among seven firms that each need five, with margins of one. Machine `n` is the validator of firm `fn`.

use trellis_ledger::trust::{
    Change, NamedQuorumSet, Node, Refusal, Role, SignedEdit, Stage, Verdict,
};
use trellis_quorum::NodeId;
use trellis_sim::liars::Lie;
use trellis_sim::{Aftermath, Conduct, Fault, Graph, Plan, Promise, World};

/// A change of the map waits for the slots that are open.
const WINDOW: u64 = 12;
const LONG_MS: u64 = 60_000;

fn plan(graph: Graph) -> Plan {
    let mut plan = Plan::calm(1, graph);
    (plan.charter.safety_margin, plan.charter.liveness_margin) = (1, 1);
    plan
}

fn started(plan: Plan) -> World {
    let mut world = World::new(plan);
    run_ledgers(&mut world, 3);
    world
}

fn run_ledgers(world: &mut World, ledgers: u64) {
    let target = world.height() + ledgers;
    assert!(
        world
            .run_until(LONG_MS, |world| world.height() >= target)
            .unwrap(),
        "{}",
        world.account()
    );
}

/// Submits at machine `via` that `firm` should need `need` of `firms`.
fn propose(world: &mut World, via: usize, firm: usize, need: u32, firms: &[usize]) -> SignedEdit {
    let trusts = NamedQuorumSet::of_firms(need, firms.iter().map(|firm| format!("f{firm}")));
    let signed = world.sign_edit(firm, Change::Trust(trusts), 10 * LONG_MS);
    assert!(world.submit_edit(via, signed.clone()));
    signed
}

/// As machine 0 sees it.
fn standing(world: &World, signed: &SignedEdit) -> Option<(Stage, Option<Verdict>)> {
    let (motion, verdict) = world
        .replica(0)?
        .edits()
        .into_iter()
        .find(|(motion, _)| motion.id == signed.edit.id())?;
    Some((motion.stage, verdict))
}

fn is_in_force(world: &World, signed: &SignedEdit) -> bool {
    matches!(standing(world, signed), Some((Stage::Enacted { .. }, _)))
}

fn refusal(world: &World, signed: &SignedEdit) -> Option<Refusal> {
    if let (Stage::Pending, Some(Verdict::Refuse(refusal))) = standing(world, signed)? {
        Some(refusal)
    } else {
        None
    }
}

fn tip(world: &World, machine: usize) -> u64 {
    world.status(machine).unwrap().tip.sequence
}

fn crash(machines: &[usize], disk: Aftermath) -> Fault {
    Fault::Crash {
        machines: machines.into(),
        fuse: None,
        disk,
    }
}

/// The seven, and an eighth firm that relies on them and that nobody relies on.
fn with_an_outer_firm() -> Graph {
    Graph::new(
        "tiers",
        vec![
            (
                1,
                NamedQuorumSet::of_firms(5, (0..7).map(|firm| format!("f{firm}")))
            );
            8
        ],
    )
}

#[test]
fn an_edit_changes_whom_its_firm_waits_for() {
    let mut world = started(plan(with_an_outer_firm().with_watcher(7)));
    let signed = propose(&mut world, 8, 7, 3, &[0, 1, 5, 6]);
    run_ledgers(&mut world, 5 + WINDOW);
    assert!(is_in_force(&world, &signed));
    world.begin(crash(&[5, 6], Aftermath::Kept));
    run_ledgers(&mut world, 2);
    let stuck_at = tip(&world, 7);
    run_ledgers(&mut world, 5);
    assert_eq!(tip(&world, 7), stuck_at);
    world.heal().unwrap();
}

/// The four that are up are all that two of the firm's quorums share, so their seals and commits do prove each ledger.
#[test]
fn a_firm_waits_for_its_partners_though_commits_prove_what_the_others_close() {
    let mut world = started(plan(with_an_outer_firm()));
    let signed = propose(&mut world, 7, 7, 5, &[0, 1, 2, 3, 5, 6]);
    run_ledgers(&mut world, 5 + WINDOW);
    assert!(is_in_force(&world, &signed));
    world.begin(crash(&[5, 6], Aftermath::Kept));
    run_ledgers(&mut world, 2);
    let stuck_at = tip(&world, 7);
    world.run_for(LONG_MS).unwrap();
    assert!(world.height() > stuck_at + WINDOW);
    assert_eq!(tip(&world, 7), stuck_at);
    world.heal().unwrap();
}

#[test]
fn of_two_edits_safe_only_alone_one_wins_though_they_come_from_both_sides_of_a_partition() {
    let mut world = started(plan(Graph::flat(5, 7)));
    let partition = world.begin(Fault::partition(&[0, 1, 5], 7, false));
    let pair = [5, 6].map(|firm| propose(&mut world, firm, firm, 3, &[0, 1, 5, 6]));
    world.run_for(5_000).unwrap();
    world.end(partition);
    run_ledgers(&mut world, 12 * WINDOW);
    let (won, lost): (Vec<_>, Vec<_>) = pair.iter().partition(|signed| is_in_force(&world, signed));
    assert_eq!(won.len(), 1);
    assert!(matches!(
        refusal(&world, lost[0]),
        Some(Refusal::Split { .. })
    ));
}

#[test]
fn a_liar_cannot_pass_its_own_unsafe_edit_nor_replay_or_forge_another() {
    let liars = vec![(NodeId(6), Conduct::Lies(Lie::Meddle))];
    let mut world = started(Plan {
        liars,
        ..plan(Graph::flat(5, 7))
    });
    let own = propose(&mut world, 6, 6, 1, &[0, 1, 6]);
    propose(&mut world, 0, 5, 6, &[0, 1, 2, 3, 4, 5, 6]);
    run_ledgers(&mut world, 5 + WINDOW);
    let later = propose(&mut world, 0, 5, 5, &[0, 1, 2, 3, 4, 5]);
    run_ledgers(&mut world, 20 + WINDOW);
    assert!(is_in_force(&world, &later));
    assert!(matches!(refusal(&world, &own), Some(Refusal::Split { .. })));
    let (motion, _) = world.replica(0).unwrap().edits().pop().unwrap();
    assert_eq!(motion.endorsers(), [NodeId(6)].into_iter().collect());
}

#[test]
fn firms_that_flood_edits_or_send_hard_ones_delay_only_their_own() {
    let mut world = started(Plan {
        hard_edits: vec!["f1".into(), "f2".into()],
        ..plan(Graph::flat(5, 7))
    });
    let (all, mut honest) = ([0, 1, 2, 3, 4, 5, 6], None);
    let hard = propose(&mut world, 1, 1, 6, &all);
    for round in 0..15 {
        propose(&mut world, 2, 2, 6, &all);
        if round % 3 == 0 {
            propose(&mut world, 3, 3, 6 - round % 2, &all);
        }
        if round == 10 {
            honest = Some(propose(&mut world, 2, 6, 6, &all));
        }
        let target = tip(&world, 2).max(tip(&world, 3)) + 1;
        world.run_for(500).unwrap();
        assert!(tip(&world, 2).min(tip(&world, 3)) >= target);
    }
    assert!(is_in_force(&world, &honest.unwrap()), "{}", world.account());
    assert!(matches!(
        standing(&world, &hard),
        Some((Stage::Pending, None | Some(Verdict::Unknown)))
    ));
}

#[test]
fn an_edit_that_leans_on_an_absent_validator_waits_until_it_is_back() {
    let mut world = started(plan(with_an_outer_firm()));
    let outage = world.begin(crash(&[6], Aftermath::Kept));
    run_ledgers(&mut world, 3);
    let signed = propose(&mut world, 7, 7, 3, &[0, 1, 5, 6]);
    run_ledgers(&mut world, 6);
    assert!(
        matches!(refusal(&world, &signed), Some(Refusal::Stranded { absent, .. }) if absent == ["f6"])
    );
    world.end(outage);
    assert!(
        world
            .run_until(LONG_MS, |world| is_in_force(world, &signed))
            .unwrap()
    );
}

#[test]
fn a_firm_with_no_margin_to_spare_adds_a_validator_by_way_of_a_watcher() {
    let mut world = started(plan(Graph::flat(3, 4).with_watcher(3)));
    let outage = world.begin(crash(&[4], Aftermath::Kept));
    run_ledgers(&mut world, 3);
    let watcher = world
        .replica(0)
        .unwrap()
        .state()
        .roster()
        .node(NodeId(4))
        .clone();
    let promotion = world.sign_edit(
        3,
        Change::PutNode(Node {
            role: Role::Validator,
            ..watcher
        }),
        LONG_MS,
    );
    assert!(world.submit_edit(3, promotion.clone()));
    run_ledgers(&mut world, 5);
    assert!(matches!(
        refusal(&world, &promotion),
        Some(Refusal::Stranded { .. })
    ));
    world.end(outage);
    assert!(
        world
            .run_until(LONG_MS, |world| is_in_force(world, &promotion))
            .unwrap()
    );
    world.begin(crash(&[1], Aftermath::Kept));
    run_ledgers(&mut world, 3);
}

#[test]
fn a_node_that_was_away_follows_every_edit_with_its_disk_or_without() {
    for disk in [Aftermath::Kept, Aftermath::Empty] {
        let mut world = started(plan(with_an_outer_firm()));
        world.begin(crash(&[7], disk));
        for firm in [0, 7, 3] {
            let signed = propose(&mut world, 1, firm, 6, &[0, 1, 2, 3, 4, 5, 6]);
            assert!(
                world
                    .run_until(LONG_MS, |world| is_in_force(world, &signed))
                    .unwrap()
            );
        }
        world.heal().unwrap();
        assert_eq!(
            world.status(7).unwrap().tip.trust_map,
            world.status(0).unwrap().tip.trust_map
        );
    }
}

#[test]
fn the_brute_force_check_catches_a_safety_check_that_is_too_lax() {
    for (need, firms) in [(1, &[0, 1, 2][..]), (4, &[0, 1, 2, 3])] {
        let mut world = started(Plan::calm(1, with_an_outer_firm()));
        world.hold_maps_to(plan(with_an_outer_firm()).charter);
        propose(&mut world, 7, 7, need, firms);
        assert_eq!(world.run_for(LONG_MS).unwrap_err().promise, Promise::Trust);
    }
}
