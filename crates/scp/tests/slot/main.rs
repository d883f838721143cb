//! The promises of one slot.

mod bench;
mod certificates_prove_their_claims;
mod fuzzer;
mod rules_keep_their_promises;
mod slow_peers_cost_no_round;

use fuzzer::{FIRST_WITH_PLEDGES, Map, fuzz, nodes_of};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use trellis_quorum::Fbas;

#[test]
fn no_schedule_forks_or_wedges_a_slot() {
    let report = fuzz(0..50_000, false);
    assert!(report.failures.is_empty(), "{report}");
    let reached = [report.healed, report.restarted, report.permitted_forks];
    let mut counts = reached.iter().chain(&report.paths);
    assert!(counts.all(|count| *count > 0), "{report}");
}

#[test]
fn no_schedule_with_pledges_forks_or_wedges_a_slot() {
    let report = fuzz(FIRST_WITH_PLEDGES..FIRST_WITH_PLEDGES + 20_000, false);
    assert!(report.failures.is_empty() && report.pledged > 0, "{report}");
}

#[test]
fn every_minimal_quorum_lies_within_the_core() {
    let (mut rng, mut narrowed) = (ChaCha8Rng::seed_from_u64(0), 0);
    let maps = std::iter::repeat_with(|| Map::draw(&mut rng));
    for map in maps.filter(|map| map.bears(0)).take(2_000) {
        let core = Fbas::new(map.sets.clone()).core();
        let is_minimal = |quorum: &u32| {
            let mut smaller = nodes_of(*quorum).iter().map(|it| quorum & !(1 << it.0));
            map.greatest_quorum(*quorum) == *quorum
                && smaller.all(|it| map.greatest_quorum(it) == 0)
        };
        for quorum in (1..=map.all()).filter(is_minimal).map(nodes_of) {
            assert!(quorum.is_subset(&core), "{quorum:?} of {:?}", map.sets);
        }
        narrowed += usize::from(core != nodes_of(map.all()));
    }
    assert!(narrowed > 100, "the core was nearly always everyone");
}
