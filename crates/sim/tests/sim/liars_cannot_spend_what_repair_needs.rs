//! One firm of four lies by hand, to use up the credit and the budget with which the others get around a broken link.

use trellis_ledger::{Hash, Signature};
use trellis_replica::{Acknowledgement, Message, SlotSummary, Summary};
use trellis_sim::liars::Lie;
use trellis_sim::{Fault, Graph, Plan, World};

use crate::stage::{WINDOW, apart, far_apart, never_resting, play, with_liars};

const LIAR: usize = 3;

fn plan() -> Plan {
    with_liars(0, Graph::flat(3, 4), &[(3, Lie::BadHistory)])
}

/// Node 0 hears node 2 only through node 1. The liar keeps silent to it, so it asks for the liar's words too, and pays for them.
#[test]
fn payments_are_prompt_while_a_liar_floods_the_partner_of_a_needed_node() {
    let mut plan = never_resting(far_apart(plan()));
    plan.ledgers = 100_000;
    play(plan, |world| {
        world.begin(Fault::Pause(LIAR));
        world.begin(apart(0, [2, LIAR], false));
        world.run_for(15_000)?;
        let mut numbers = 0_u64..;
        for (per_ms, when) in [(0, "by itself"), (2, "beside the flood")] {
            world.start_meter();
            for _ in 0..20_000 {
                for number in numbers.by_ref().take(per_ms) {
                    let word = Acknowledgement {
                        voter: world.map().firms[LIAR].nodes[0].key,
                        slot: world.height() + 1 + number % WINDOW,
                        batches: vec![u128::from(number).to_le_bytes()],
                        signature: Some(Signature([0; 64])),
                    };
                    world.forge(LIAR, &[1], Message::Acknowledgement(Box::new(word)));
                }
                world.run_for(1)?;
            }
            let waits_ms = world.read_meter().waits_ms.into_iter().map(|it| it.1);
            let longest_ms = waits_ms.max().unwrap();
            assert!(longest_ms < 5_000, "a payment took {longest_ms} ms {when}");
        }
        Ok(())
    });
}

/// Whether node 0 asks for a batch that `holder` says is late.
fn fetches(world: &mut World, holder: usize, number: u8) -> bool {
    let slots = vec![SlotSummary::default()];
    let mut summary = Summary::new(world.height() + 1, &[], &[], slots);
    summary.batches = vec![Hash([number; 32])];
    let request = Message::WantBatches(summary.batches.clone());
    world.overhear();
    world.forge(holder, &[0], summary.into());
    world.run_for(100).unwrap();
    world.overhear().contains(&request)
}

#[test]
fn a_liar_that_makes_up_late_batches_keeps_no_true_one_from_being_fetched() {
    let mut plan = plan();
    plan.payment_gap_ms = None;
    play(plan, |world| {
        assert!(fetches(world, 1, 0));
        (1..100).for_each(|number| _ = fetches(world, LIAR, number));
        assert!(fetches(world, 1, 100), "it fetches nothing after the lies");
        Ok(())
    });
}
