//! Three of four firms are a quorum, and one lies. An honest validator reaches the other two only through its watcher.
//! The three are a quorum that can talk, so they must close a change of the trust map like any other ledger.

use trellis_ledger::trust::{Change, Node, Role};
use trellis_scp::Kind;
use trellis_sim::liars::Lie;
use trellis_sim::network::test_key;
use trellis_sim::{Fault, Graph, Topic, World};

use crate::stage::{Scene, WINDOW, apart, far_apart, never_resting, play, whisper, with_liars};

const LIAR: usize = 0;
const HOLDERS: [usize; 2] = [1, 2];
const RELAYED: usize = 3;
const WATCHER: usize = 4;

/// The relayed validator misses the round, and the liar's vote to commit reaches only the other two. They hold the
/// certificate, and vote no more. The liar may then give the watcher an acceptance that cannot be passed on, so that it
/// closes the ledger without the certificate. After that the liar is silent, and no message is lost.
fn assert_the_change_closes(seed: u64, whispers: bool) {
    let plan = || {
        let graph = Graph::flat(3, 4).with_watcher(RELAYED);
        let mut plan = with_liars(seed, graph, &[(LIAR as u16, Lie::HoardSeals)]);
        (plan.charter.safety_margin, plan.charter.liveness_margin) = (1, 1);
        plan.payment_gap_ms = None;
        never_resting(far_apart(plan))
    };
    let send_the_edit = |world: &mut World| {
        world.close_ledgers(WINDOW)?;
        let key = test_key("f3-1");
        let node = Node::new("f3", "f3-1", Role::Validator, "simulated:9", &key);
        let edit = world.sign_edit(3, Change::PutNode(node), 600_000);
        assert!(world.submit_edit(HOLDERS[0], edit));
        Ok(())
    };
    // A rehearsal shows which ledger will make the change.
    let mut change = 0;
    play(plan(), |world| {
        send_the_edit(world)?;
        world.wait_for("the edit", |it| !it.map_changes().is_empty())?;
        change = world.map_changes()[0];
        Ok(())
    });
    play(plan(), |world| {
        send_the_edit(world)?;
        world.wait_for("the ledger before", |it| {
            (1..=WATCHER).all(|at| it.tip_of(at) >= Some(change - 1))
        })?;
        world.begin(apart(RELAYED, HOLDERS, true));
        let deaf = |machines: &[usize], to| {
            let machines = machines.into();
            Fault::Deaf { machines, to }
        };
        let losses = [
            deaf(&HOLDERS, Topic::AcceptedCommits),
            deaf(&[RELAYED], Topic::Slot(change)),
            Fault::Cut {
                pairs: vec![(LIAR, WATCHER)],
                noticed: false,
            },
        ];
        let losses = losses.map(|it| world.begin(it));
        let accepted = |it: &World, at| it.said(at, change, Kind::Accept);
        world.wait_for("the holders", |it| {
            HOLDERS.iter().all(|at| accepted(it, *at).is_some())
        })?;
        world.begin(Fault::Pause(LIAR));
        world.run_for(200)?;
        losses.into_iter().for_each(|fault| world.end(fault));
        if whispers {
            let acceptance = accepted(world, HOLDERS[0]).unwrap();
            whisper(world, LIAR, &[WATCHER], change, acceptance);
        }
        let has_gone_on = world.run_until(120_000, |it| {
            (1..=RELAYED).all(|at| it.tip_of(at) > Some(change + WINDOW))
        })?;
        let tips = Vec::from_iter((1..=WATCHER).map(|at| world.tip_of(at)));
        assert!(has_gone_on, "halted at ledger {change}, with tips {tips:?}");
        assert_eq!(world.map_changes(), [change]);
        Ok(())
    });
}

#[test]
fn a_change_closes_though_the_only_relay_has_closed_it_without_its_certificate() {
    (0..8).for_each(|seed| assert_the_change_closes(seed, true));
}

/// The control.
#[test]
fn a_change_closes_through_a_relay_that_waits_for_it_too() {
    (0..8).for_each(|seed| assert_the_change_closes(seed, false));
}
