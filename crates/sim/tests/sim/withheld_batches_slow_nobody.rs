//! A lane whose batches had to be fetched would hold up every slot, so leaders must not list them.

use trellis_ledger::Batch;
use trellis_replica::Message;
use trellis_sim::liars::Lie;
use trellis_sim::network::test_key;
use trellis_sim::{Broken, Graph, World};

use crate::stage::{Scene, WINDOW, far_apart, play, proposal_in, with_liars};

const HONEST: [usize; 6] = [1, 2, 3, 4, 5, 6];
const STEP_MS: u64 = 20;

/// Gives each validator empty batches that no other has. No proposal may list one.
/// Returns the median and the 99th percentile of the clients' waits.
fn withhold(world: &mut World, for_ms: u64) -> Result<(u64, u64), Broken> {
    let (network, key) = (world.slot_after(world.header(0)).network, test_key("f0-1"));
    let mut secret = Vec::new();
    world.overhear();
    world.start_meter();
    for step in 0..for_ms / STEP_MS {
        let number = world.header(0).close_time_ms + world.now_ms();
        let batch = Batch::sign(&network, &key, number, Vec::new(), Vec::new()).unwrap();
        let victim = HONEST[step as usize % HONEST.len()];
        world.forge(0, &[victim], Message::Batch(batch.clone()));
        secret.push(batch.hash());
        for proposal in world.overhear().iter().filter_map(proposal_in) {
            assert!(!secret.iter().any(|it| proposal.lists(it)));
        }
        world.run_for(STEP_MS)?;
    }
    Ok(waits_ms(world))
}

fn waits_ms(world: &mut World) -> (u64, u64) {
    let waits = world.read_meter().waits_ms.into_iter();
    let mut waits_ms = Vec::from_iter(waits.filter(|it| it.0 != 0).map(|(_, ms)| ms));
    waits_ms.sort_unstable();
    let at = |percent| waits_ms[waits_ms.len() * percent / 100];
    (at(50), at(99))
}

/// Seven firms, 100 ms apart, that each need five.
#[test]
fn a_lane_that_gives_each_leader_batches_of_its_own_has_none_listed_and_slows_nobody() {
    let mut plan = far_apart(with_liars(0, Graph::flat(5, 7), &[(0, Lie::BadHistory)]));
    plan.graph.one_way_ms = vec![vec![100; 7]; 7];
    (plan.ledgers, plan.payment_gap_ms, plan.large_files) = (6_000, Some(100), true);
    play(plan, |world| {
        world.close_ledgers(4 * WINDOW)?;
        world.start_meter();
        world.run_for(60_000)?;
        let calm = waits_ms(world);
        let attacked = withhold(world, 60_000)?;
        assert!(
            attacked.0 <= calm.0 * 11 / 10 && attacked.1 <= calm.1 * 11 / 10,
            "the median and p99 went from {calm:?} to {attacked:?} ms"
        );
        Ok(())
    });
}
