//! The replica goes on while its disk syncs. Whatever it lets out meanwhile must outlast a power cut at that very moment.

use trellis_quorum::NodeId;
use trellis_replica::{Envelope, Message, Stage};
use trellis_scp::Certificate;
use trellis_sim::liars::ask_for_everything;
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Broken, Graph, HUNG_MS, Plan, Promise, World};

use crate::stage::{Scene, WINDOW, crash, name_of, overlapping, play, side_by_side, slow_disks};

/// Every vote, seal and answer is checked against a power cut.
fn plan(seed: u64) -> Plan {
    overlapping(Plan {
        power_cut_one_in: 1,
        ..Plan::calm(seed, Graph::flat(3, 4))
    })
}

#[test]
fn no_vote_seal_or_answer_leaves_before_its_write_is_durable() {
    for (seed, sync_ms, per_mille) in [(0, 30, 1_000), (1, 200, 1_000), (2, 700, 100)] {
        play(plan(seed), |world| {
            world.begin(slow_disks(0..4, sync_ms, per_mille));
            world.close_ledgers(40)
        });
    }
}

/// Its log is then far ahead of its journal, and the journal of its mark, through many generations of the journal.
#[test]
fn nor_at_a_node_whose_disk_is_far_slower_than_the_network() {
    play(plan(3), |world| {
        world.begin(slow_disks([0], 400, 500));
        world.close_ledgers(150)
    });
}

fn complaint_if_syncs_are_ignored(files: &'static str) -> Broken {
    let mut world = World::new(plan(0));
    world.close_ledgers(3).unwrap();
    world.ignore_syncs(0, files);
    world.close_ledgers(20).unwrap_err()
}

#[test]
fn the_oracle_notices_a_write_that_is_not_durable_in_the_log_the_journal_or_the_mark() {
    for (files, complaints) in [
        ("log-", ["would lose that proposal", "would leave it at"]),
        ("votes-0", ["would give it amnesia"; 2]),
        (
            "votes-mark",
            ["its vote mark would not show", "would give it amnesia"],
        ),
    ] {
        let Broken { promise, what } = complaint_if_syncs_are_ignored(files);
        assert_eq!(promise, Promise::Durability, "{what}");
        assert!(complaints.iter().any(|it| what.contains(it)), "{what}");
    }
}

#[test]
fn a_blackout_with_writes_in_flight_loses_nothing_and_gives_nobody_amnesia() {
    side_by_side(0..20, |seed| {
        let plan = overlapping(Plan::calm(seed, Graph::flat(3, 4)));
        play(plan, |world| {
            world.begin(slow_disks(0..4, 60, 1_000));
            world.begin(slow_disks([0], 500, 300));
            for cut in 0..5 {
                world.run_for(2_000 + 37 * (5 * seed + cut))?;
                world.wait_for("a write in flight", |it| {
                    (it.replica(0)).is_some_and(|it| it.durable_write() < it.last_write())
                })?;
                let disk = [Aftermath::Synced, Aftermath::Torn][cut as usize % 2];
                let blackout = world.begin(crash(0..4, disk));
                world.end(blackout);
                world.wait_for("all to vote", |it| {
                    (0..4).all(|at| it.is_at(at, Stage::Voting))
                })?;
                assert!((0..4).all(|at| world.status(at).unwrap().fence == 0));
            }
            world.heal()
        });
    });
}

#[test]
fn a_hung_disk_lets_nothing_out_and_holds_only_so_much() {
    play(plan(4), |world| {
        let hung = world.begin(slow_disks([0], HUNG_MS, 1_000));
        world.run_for(500)?;
        let (said, durable) = (world.statements_of(0), world.tip_of(0).unwrap());
        world.run_for(20_000)?;
        let writes = world.replica(0).unwrap().last_write();
        world.run_for(5_000)?;
        assert!(world.height() > durable + 200, "the others go on");
        assert_eq!(
            (world.statements_of(0), world.tip_of(0)),
            (said, Some(durable))
        );
        let replica = world.replica(0).unwrap();
        assert!(replica.state().tip().sequence <= durable + 64);
        assert_eq!(replica.last_write(), writes);
        world.end(hung);
        world.heal()
    });
}

/// The vote of machine 0 in `certificate`, if its journal lacks that.
fn unjournaled(world: &World, slot: u64, certificate: &Certificate) -> Option<Envelope> {
    let key = test_key(&name_of(world, 0)).public();
    let last = world.replica(0)?.last_vote().map(Envelope::position);
    Envelope::certified(key, NodeId(0), slot, certificate).filter(|it| Some(it.position()) > last)
}

/// The log is ahead of the journal, so a power cut can keep a ledger's certificate and lose the node's own vote in it. A
/// node that is shown a vote which it does not remember takes its disk for an old one, and stops voting.
#[test]
fn a_liar_cannot_give_a_node_amnesia_with_a_vote_that_only_its_log_has() {
    show_it_the_votes_that_only_its_log_has(|_, down| Ok(down));
}

/// It hears no response to its handshake, and so signs nothing while it follows.
#[test]
fn nor_can_it_after_a_long_replay_and_a_second_start() {
    show_it_the_votes_that_only_its_log_has(|world, down| {
        let (machines, to) = (vec![0], trellis_sim::Topic::RecoveryResponses);
        let deaf = world.begin(trellis_sim::Fault::Deaf { machines, to });
        let away = world.begin(crash([0], Aftermath::Synced));
        world.end(down);
        world.close_ledgers(10 * WINDOW)?;
        let goal = Some(world.height());
        world.end(away);
        world.wait_for("its replay", |it| it.tip_of(0) >= goal)?;
        let down = world.begin(crash([1, 2], Aftermath::Synced));
        world.restart([0], Aftermath::Synced);
        world.end(deaf);
        Ok(down)
    });
}

/// That proof is given to whoever asks.
#[test]
fn the_proof_of_a_change_has_no_vote_that_the_journal_lacks() {
    let mut staged = 0;
    for seed in 0..10 {
        let mut plan = Plan::calm(seed, Graph::flat(3, 4));
        plan.edit_gap_ms = Some(1_000);
        play(plan, |world| {
            let slow = world.begin(slow_disks([0], 200, 1_000));
            let tip = |world: &World| world.replica(0).unwrap().state().tip().clone();
            let map = tip(world).trust_map;
            world.wait_for("a change", |it| tip(it).trust_map != map)?;
            world.run_for(100 * seed)?;
            world.restart([0], Aftermath::Synced);
            world.end(slow);
            world.wait_for("its start", |it| it.replica(0).is_some())?;
            let last = world.replica(0).unwrap().last_vote().unwrap().clone();
            for change in world.map_changes() {
                let commits = world.history(0).unwrap().commits(change).unwrap();
                let votes = commits.iter().flat_map(|it| &it.votes);
                for vote in votes.filter(|it| it.signer == last.node) {
                    let journaled = (last.position().frontier, last.serial);
                    assert!(
                        (change + u64::from(vote.lead), vote.serial) <= journaled,
                        "seed {seed}"
                    );
                    staged += 1;
                }
            }
            Ok(())
        });
    }
    assert!(staged >= 3, "only {staged} proofs had a vote of its own");
}

/// `meanwhile` gets the fault that keeps two peers down, and returns the one that does so afterward.
fn show_it_the_votes_that_only_its_log_has(
    meanwhile: impl Fn(
        &mut World,
        trellis_sim::FaultId,
    ) -> Result<trellis_sim::FaultId, trellis_sim::Broken>,
) {
    const LIAR: usize = 3;
    let mut staged = 0;
    for seed in 0..10 {
        play(overlapping(Plan::calm(seed, Graph::flat(3, 4))), |world| {
            let slow = world.begin(slow_disks([0], 200, 1_000));
            world.run_for(2_000 + 37 * seed)?;
            let cut = world.begin(crash([1, 2], Aftermath::Synced));
            let power_cut = world.begin(crash([0], Aftermath::Synced));
            [power_cut, slow].into_iter().for_each(|it| world.end(it));
            world.wait_for("its start", |it| it.replica(0).is_some())?;
            let history = world.history(0).unwrap();
            let first = history.tip() + 1 - WINDOW;
            staged += u32::from((first..=history.tip()).any(|slot| {
                let certificate = history.certificate(slot).unwrap();
                certificate.is_some_and(|it| unjournaled(world, slot, &it).is_some())
            }));

            let cut = meanwhile(world, cut)?;
            world.run_for(2_000)?;
            world.overhear();
            let request = ask_for_everything(first, &[]);
            world.forge(LIAR, &[0], request);
            world.run_for(200)?;
            for message in world.overhear() {
                if let Message::Certificate { slot, certificate } = message
                    && let Some(vote) = unjournaled(world, slot, &certificate)
                {
                    world.forge(LIAR, &[0], Message::Statement(vote));
                }
            }
            world.run_for(200)?;
            world.end(cut);
            world.wait_for("its vote", |it| it.is_at(0, Stage::Voting))?;
            assert_eq!(world.status(0).unwrap().fence, 0, "seed {seed}");
            Ok(())
        });
    }
    assert!(staged >= 3, "only {staged} logs had such a vote");
}
