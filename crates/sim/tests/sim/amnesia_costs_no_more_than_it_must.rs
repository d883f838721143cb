//! A validator that has lost its votes asks for no override that it does not need.

use trellis_replica::{HistoryReply, Message, Stage};
use trellis_sim::liars::Lie;
use trellis_sim::{Aftermath, Broken, Fault, Graph, Plan, Topic, World};

use crate::stage::{Scene, WINDOW, apart, crash, nodes, play, side_by_side, with_liars};

const WIPED: usize = 0;

fn with_shipped_margins(mut plan: Plan) -> Plan {
    (plan.charter.safety_margin, plan.charter.rollback_margin) = (1, 1);
    plan
}

fn flat(seed: u64, need: usize, of: usize) -> Plan {
    with_shipped_margins(Plan::calm(seed, Graph::flat(need, of)))
}

fn advises(world: &World) -> bool {
    (world.status(WIPED)).is_some_and(|it| it.slot.override_amnesia_from.is_some())
}

#[test]
#[should_panic(expected = "long after the healing")] // Expected to fail: bug 633.
fn six_of_seven_go_on_though_one_firm_is_down_and_another_has_lost_its_disk() {
    play(flat(0, 6, 7), |world| {
        world.begin(crash([6], Aftermath::Synced));
        world.restart([WIPED], Aftermath::Empty);
        world.demand_progress(nodes(0..6)).map(drop)
    });
}

/// The node gets the certificate of its first slot, and for now nothing of `topics`.
fn wipe_and_deafen<const N: usize>(
    world: &mut World,
    topics: [Topic; N],
) -> Result<[trellis_sim::FaultId; N], Broken> {
    (0..5).try_for_each(|_| world.close_ledgers(WINDOW))?;
    let faults = topics.map(|to| {
        world.begin(Fault::Deaf {
            machines: vec![WIPED],
            to,
        })
    });
    world.restart([WIPED], Aftermath::Empty);
    Ok(faults)
}

fn assert_votes_without_advice(world: &mut World) -> Result<(), Broken> {
    world.wait_for("its vote", |it| {
        assert!(!advises(it), "it names an override");
        it.is_at(WIPED, Stage::Voting)
    })
}

#[test]
fn a_node_that_is_cut_off_while_it_catches_up_names_no_override() {
    for noticed in [true, false] {
        play(flat(0, 4, 5), |world| {
            let slow = wipe_and_deafen(world, [Topic::Headers, Topic::Seals])?;
            let has_certificate = |it: &World| {
                it.replica(WIPED)
                    .and_then(|it| it.slot(1)?.commit_certificate())
                    .is_some()
            };
            world.wait_for("its first certificate", has_certificate)?;
            let cut = world.begin(apart(WIPED, 1..5, noticed));
            slow.into_iter().for_each(|it| world.end(it));
            assert!(!world.run_until(90_000, advises)?, "it names an override");
            world.end(cut);
            assert_votes_without_advice(world)
        });
    }
}

/// Only the liar's headers get through, and nobody has sealed those.
#[test]
fn one_liars_false_headers_bring_on_no_override() {
    const LIAR: usize = 4;
    let plan = with_liars(0, Graph::flat(4, 5), &[(LIAR as u16, Lie::Meddle)]);
    play(with_shipped_margins(plan), |world| {
        let [mut headers, seals] = wipe_and_deafen(world, [Topic::Headers, Topic::Seals])?;
        let mut header = world.header(1).clone();
        header.close_time_ms += 1;
        let reply = HistoryReply::Headers {
            headers: vec![header],
            seals: Vec::new(),
        };
        for _ in 0..9 {
            world.end(headers);
            world.forge(
                LIAR,
                &[WIPED],
                Message::HistoryReply(Box::new(reply.clone())),
            );
            world.run_for(10)?;
            headers = world.begin(Fault::Deaf {
                machines: vec![WIPED],
                to: Topic::Headers,
            });
            assert!(!world.run_until(10_300, advises)?, "it names an override");
        }
        assert_eq!(world.tip_of(WIPED), Some(0));
        [headers, seals].into_iter().for_each(|it| world.end(it));
        assert_votes_without_advice(world)
    });
}

/// Of four firms that need three, one has amnesia and the liar claims a far height. A third node then starts.
#[test]
fn a_liars_false_height_keeps_no_node_from_serving_once_the_advice_is_followed() {
    side_by_side(0..16, |seed| {
        let mut plan = with_liars(seed, Graph::flat(3, 4), &[(3, Lie::FalseWitness)]);
        plan.charter.safety_margin = 1;
        play(plan, |world| {
            world.restart([WIPED], Aftermath::Empty);
            world.restart([1], Aftermath::Synced);
            let serve =
                |it: &World| (0..3).all(|at| it.replica(at).is_some_and(|it| it.is_serving()));
            world.wait_for("advice", |it| serve(it) || advises(it))?;
            if let Some(slot) = world
                .status(WIPED)
                .and_then(|it| it.slot.override_amnesia_from)
            {
                world.override_amnesia(WIPED, slot);
                world.restart([WIPED], Aftermath::Kept);
            }
            world.wait_for("their start", serve)
        });
    });
}
