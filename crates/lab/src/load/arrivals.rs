//! When payments are due: a Poisson process whose rate follows the phases.

use rand::distr::Distribution;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;

use crate::clock::{Micros, micros};
use crate::workload::Phase;

/// The times due in a phase that starts at `start_s`, for a host that carries `share` of its rate.
pub fn arrivals(
    phase: &Phase,
    start_s: f64,
    share: f64,
    seed: u64,
) -> impl Iterator<Item = Micros> {
    let (mut rng, highest, mut into_s) = (SmallRng::seed_from_u64(seed), phase.highest_rate(), 0.0);
    // Drawing at the highest rate, and keeping each time with the chance that the rate then has, is exact.
    std::iter::from_fn(move || {
        loop {
            let gap: f64 = Exp1.sample(&mut rng);
            into_s += gap / (highest * share);
            if !(0.0..phase.duration_s).contains(&into_s) {
                return None;
            }
            if rng.random::<f64>() * highest < phase.rate_at(into_s) {
                return Some(micros(start_s + into_s));
            }
        }
    })
}
