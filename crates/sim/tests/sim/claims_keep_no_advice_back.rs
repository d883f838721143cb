//! A liar's word that it has closed a ledger puts off the advice of a node with amnesia only for a while.
//!
//! Four firms each need three. One is wiped, and the liar then seals nothing, votes no more, and says that it is ahead.

use trellis_replica::{Message, Stage};
use trellis_sim::liars::Lie;
use trellis_sim::{Aftermath, Broken, Fault, Graph, Plan, Topic, World};

use crate::stage::{Scene, WINDOW, crash, play, with_liars};

const WIPED: usize = 0;
const LIAR: usize = 3;

fn plan(seed: u64, liars: &[(u16, Lie)]) -> Plan {
    let mut plan = with_liars(seed, Graph::flat(3, 4), liars);
    (plan.charter.safety_margin, plan.payment_gap_ms) = (1, None);
    plan
}

fn advice(world: &World) -> Option<u64> {
    world.status(WIPED)?.slot.override_amnesia_from
}

fn deafen(world: &mut World, machine: usize, to: Topic) -> trellis_sim::FaultId {
    let machines = vec![machine];
    world.begin(Fault::Deaf { machines, to })
}

fn names_its_override(world: &mut World, are_certificates_kept: bool) -> Result<(), Broken> {
    let down = world.begin(crash([WIPED], Aftermath::Empty));
    world.close_ledgers(1)?;
    world.run_for(1_000)?;
    let last = world.height();
    for slot in last + 1..=last + WINDOW {
        deafen(world, LIAR, Topic::Slot(slot));
    }
    if !are_certificates_kept {
        deafen(world, WIPED, Topic::CertificatesUpTo(last));
    }
    world.end(down);
    let (header, seal) = (world.header(last).clone(), None);
    let claim = Message::Closed { header, seal };
    for _ in 0..600 {
        world.forge(LIAR, &[WIPED], claim.clone());
        world.run_for(500)?;
        // Each override takes it a step further, and the node then names the next.
        if let Some(slot) = advice(world) {
            world.override_amnesia(WIPED, slot);
            world.restart([WIPED], Aftermath::Kept);
        }
        if world.height() > last + WINDOW {
            return Ok(());
        }
    }
    panic!("{}the network stays halted", world.account());
}

#[test]
fn a_needed_node_names_its_override_though_a_liar_claims_ledgers_that_it_never_seals() {
    for seed in 0..4 {
        let plan = plan(seed, &[(LIAR as u16, Lie::HoardSeals)]);
        play(plan, |world| names_its_override(world, true));
    }
}

#[test]
fn it_does_so_without_a_commit_certificate_too() {
    for seed in 0..4 {
        let plan = plan(seed, &[(LIAR as u16, Lie::HoardSeals)]);
        play(plan, |world| names_its_override(world, false));
    }
}

/// Nobody lies. The node has long had its slot due, and holds its certificate, when the first history gets through.
#[test]
fn a_node_whose_history_is_only_slow_to_come_names_no_override() {
    for seed in 0..4 {
        play(plan(seed, &[]), |world| {
            (0..5).try_for_each(|_| world.close_ledgers(WINDOW))?;
            let slow = [Topic::Headers, Topic::Seals].map(|it| deafen(world, WIPED, it));
            world.restart([WIPED], Aftermath::Empty);
            let advises = |world: &World| advice(world).is_some();
            assert!(!world.run_until(90_000, advises)?, "it names an override");
            slow.into_iter().for_each(|it| world.end(it));
            world.wait_for("its vote", |it| {
                assert!(!advises(it), "it names an override");
                it.is_at(WIPED, Stage::Voting)
            })
        });
    }
}
