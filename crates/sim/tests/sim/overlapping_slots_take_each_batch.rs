//! Leaders of overlapping slots do not know what the slots before theirs will take.

use std::collections::BTreeMap;

use trellis_ledger::{Batch, BatchRef, Hash, Payment, Proposal, SlotId};
use trellis_replica::{Answer, Envelope, Message};
use trellis_scp::{Ballot, Statement, Value};
use trellis_sim::liars::Lie;
use trellis_sim::network::test_key;
use trellis_sim::{Aftermath, Broken, Fault, Graph, Plan, Topic, World};

use crate::overlapping_slots_lose_nothing::has_voted;
use crate::stage::{Scene, TWO_SEEDS, WINDOW, overlapping, play, proposal_in, with_liars};

/// It runs an honest replica, and the scenario speaks in its name too.
const LIAR: usize = 3;
const HONEST: [usize; 3] = [0, 1, 2];

pub fn with_a_liar(seed: u64) -> Plan {
    let plan = with_liars(seed, Graph::flat(3, 4), &[(LIAR as u16, Lie::BadHistory)]);
    overlapping(Plan {
        payment_gap_ms: None,
        ..plan
    })
}

fn network(world: &World) -> Hash {
    world.slot_after(world.header(0)).network
}

fn liars_batch(world: &World, number: u64, payments: &[u8]) -> Batch {
    let key = test_key("f3-1");
    Batch::sign(&network(world), &key, number, Vec::new(), payments.to_vec()).unwrap()
}

/// The first slot from `from` on that the liar leads, and whose successor it does not. Leaders are known only once a slot
/// is open, so this rehearses the run without faults. In that nobody is passed over, and the draw alone decides.
pub fn liars_slot(plan: &Plan, from: u64) -> u64 {
    let mut world = World::new(plan.clone());
    let mut leads = |slot| {
        let is_open = |world: &World| world.leader_of(slot, 1).is_some();
        world.wait_for("the slot to open", is_open).unwrap();
        world.leader_of(slot, 1) == Some(LIAR)
    };
    (from..)
        .find(|slot| leads(*slot) && !leads(slot + 1))
        .unwrap()
}

pub fn liars_proposal(world: &World, sequence: u64, manifest: Vec<BatchRef>) -> Proposal {
    let tip = world.header(world.height());
    let slot = SlotId {
        sequence,
        ..world.slot_after(tip)
    };
    Proposal::sign(&test_key("f3-1"), slot, tip.close_time_ms, manifest)
}

/// Proposes `manifest` as soon as `slot` is open, and freezes the liar's own replica before it can.
fn propose_early(world: &mut World, slot: u64, manifest: Vec<BatchRef>) -> Result<Hash, Broken> {
    world.begin(Fault::Pause(LIAR));
    world.wait_for("the slot to open", |world| {
        HONEST
            .iter()
            .all(|machine| world.tip_of(*machine) >= Some(slot - WINDOW))
    })?;
    let proposal = liars_proposal(world, slot, manifest);
    let value = proposal.value.hash();
    let statement = Statement::Prepare(Ballot {
        round: 1,
        value: Value(value.0),
    });
    let vote = Envelope::sign(&network(world), &test_key("f3-1"), slot, 0, statement);
    world.forge(LIAR, &HONEST, Message::Proposal(proposal));
    world.forge(LIAR, &HONEST, Message::Statement(vote));
    Ok(value)
}

fn ledger_of(world: &World, payment: &Payment) -> Option<u64> {
    match world
        .replica(0)?
        .payment(&payment.view().id(&network(world)))
    {
        Answer::Confirmed { ledger, .. } if Some(ledger) <= world.tip_of(0) => Some(ledger),
        _ => None,
    }
}

#[test]
fn a_batch_that_two_slots_agree_on_is_applied_once() {
    play(overlapping(Plan::calm(0, Graph::flat(3, 4))), |world| {
        world.overhear();
        // A leader that gets a proposal only by asking for it has proposed the same batches by then.
        world.begin(Fault::Lag {
            machines: (0..4).collect(),
            most_delay_ms: 300,
            loss_percent: 0,
            repeat_percent: 0,
        });
        world.close_ledgers(20 * WINDOW)?;
        let mut slots_of = BTreeMap::<Hash, Vec<u64>>::new();
        let said = world.overhear();
        let batches = Vec::from_iter(said.iter().flat_map(Message::batches).map(|it| it.hash()));
        for proposal in said.iter().filter_map(proposal_in) {
            let slot = proposal.value.sequence;
            if slot <= world.height() && world.header(slot).value == proposal.value.hash() {
                for batch in batches.iter().filter(|it| proposal.lists(it)) {
                    slots_of.entry(*batch).or_default().push(slot);
                }
            }
        }
        assert!(
            slots_of
                .values()
                .any(|slots| slots.iter().any(|slot| *slot != slots[0]))
        );
        world.heal()
    });
}

#[test]
fn a_batch_that_is_agreed_after_later_ones_of_its_lane_still_counts() {
    play(with_a_liar(0), |world| {
        for number in (1..WINDOW).rev() {
            let payment = world.sound_payment();
            let batch = liars_batch(world, number, payment.bytes());
            world.forge(LIAR, &HONEST, Message::Batch(batch));
            world.wait_for("its payment", |world| ledger_of(world, &payment).is_some())?;
        }
        Ok(())
    });
}

/// The pool and the log forget a batch after eight windows. Honest leaders do not list this one, which has a bad signature too, and its author
/// proposes it just before that time, for a slot just after. Nobody could fetch it again.
#[test]
fn a_batch_that_was_voted_for_is_kept_until_its_slot_is_over() {
    for (seed, power_cut) in TWO_SEEDS.into_iter().zip([false, true]) {
        let mut plan = with_a_liar(seed);
        // With this margin three firms' advice is too little, so the liar keeps its turns in spite of its bad signatures.
        plan.charter.safety_margin = 3;
        play(plan.clone(), |world| {
            let slot = liars_slot(&plan, world.height() + 11 * WINDOW);
            let (payment, mut spoiled) = (
                world.sound_payment(),
                world.sound_payment().bytes().to_vec(),
            );
            *spoiled.last_mut().unwrap() ^= 1;
            let batch = liars_batch(world, 1_000_000, &[&payment.bytes()[..], &spoiled].concat());
            let sent_at = slot - 8 * WINDOW - WINDOW / 2;
            for tip in world.height()..slot - WINDOW {
                world.wait_for("a ledger", |world| world.height() >= tip)?;
                let next = if tip == sent_at {
                    batch.clone()
                } else {
                    liars_batch(world, tip, &spoiled)
                };
                world.forge(LIAR, &HONEST, Message::Batch(next));
            }
            let machines = (0..4).collect();
            let stall = world.begin(Fault::Deaf {
                machines,
                to: Topic::Decision(slot - 1),
            });
            let value = propose_early(world, slot, world.manifest(0, &[batch]))?;
            // The slot before must have its value, or a leader that has forgotten the lane's guilt could put the batch there.
            world.wait_for("the stall", |world| {
                HONEST.iter().all(|machine| {
                    world.tip_of(*machine) == Some(slot - 2) && has_voted(world, *machine, slot - 1)
                })
            })?;
            if power_cut {
                world.restart(HONEST, Aftermath::Synced);
            }
            world.end(stall);
            world.wait_for("its ledger", |world| world.tip_of(0) > Some(slot + WINDOW))?;
            assert_eq!(world.header(slot).value, value);
            assert_eq!(ledger_of(world, &payment), Some(slot));
            Ok(())
        });
    }
}

/// Leaders leave out what an earlier slot has listed. An entry that is stale lists nothing, whichever hash it gives.
#[test]
fn a_stale_entry_keeps_no_batch_out_of_later_slots() {
    play(with_a_liar(0), |world| {
        let first = liars_batch(world, 1, &[]);
        world.forge(LIAR, &HONEST, Message::Batch(first.clone()));
        let slot = liars_slot(&with_a_liar(0), world.height() + 3 * WINDOW);
        // While one slot is held up, others fill the window. So the liar's is the first that could take a new batch.
        let stall = |world: &mut World, slot| {
            let (machines, to) = ((0..4).collect(), Topic::Decision(slot));
            world.begin(Fault::Deaf { machines, to })
        };
        let stalls = [slot - WINDOW, slot - WINDOW + 1, slot].map(|slot| stall(world, slot));
        world.wait_for("the stall", |world| world.height() == slot - WINDOW - 1)?;
        world.run_for(3_000)?;
        let payment = world.sound_payment();
        let victim = liars_batch(world, 2, payment.bytes());
        let mut manifest = world.manifest(0, &[first]);
        manifest[0].hash = victim.hash();
        world.forge(LIAR, &HONEST, Message::Batch(victim));
        world.begin(Fault::Pause(LIAR));
        world.end(stalls[0]);
        let value = propose_early(world, slot, manifest)?;
        for stall in &stalls[1..] {
            world.run_for(10_000)?;
            world.end(*stall);
        }
        world.wait_for("the payment", |world| ledger_of(world, &payment).is_some())?;
        assert_eq!(world.header(slot).value, value);
        assert!(ledger_of(world, &payment) < Some(slot + WINDOW));
        Ok(())
    });
}
