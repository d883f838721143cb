//! The control loop against a model: processors whose speed varies at random, and quotas that take effect late.

use std::collections::VecDeque;

use crate::admission::limits::{INTERVAL_MS, SAMPLE_MS};
use crate::admission::meter::Meter;
use crate::admission::queues::CheckQueue;
use crate::basics::rng::SeededRng;

/// The bytes that the processors check in a sample, on average.
const SPEED: u64 = 500_000;
const SAMPLES_PER_SECOND: usize = (1_000 / SAMPLE_MS) as usize;

/// For each sample of a minute: the bytes that were checked, and those left waiting. `offered` gives a percentage of
/// [`SPEED`] for each second.
fn run(seed: u8, offered: impl Fn(u64) -> u64) -> Vec<(u64, u64)> {
    let mut rng = SeededRng::new([seed; 32]);
    let (mut meter, mut checks) = (Meter::default(), CheckQueue::default());
    let (mut waiting, mut is_overloaded) = (0, false);
    // Reports and batches take up to a second on their way.
    let mut limits = VecDeque::from(vec![u64::MAX; 1 + usize::from(seed) % SAMPLES_PER_SECOND]);
    let sample = |at_ms: u64| {
        waiting += (SPEED * offered(at_ms / 1_000) / 100).min(limits.pop_front().unwrap());
        let checked = waiting.min(SPEED / 2 + rng.next_u64() % SPEED);
        waiting -= checked;
        meter.sample([((), checked)].into(), SAMPLE_MS);
        checks.sample(checked, waiting, SAMPLE_MS);
        if !is_overloaded && checks.is_congested() {
            meter.keep_only(INTERVAL_MS);
            is_overloaded = true;
        }
        limits.push_back(match is_overloaded {
            true => checks.capacity(meter.total_rate()) * SAMPLE_MS / 1_000,
            false => u64::MAX,
        });
        (checked, waiting)
    };
    (0..60_000)
        .step_by(SAMPLE_MS as usize)
        .map(sample)
        .collect()
}

fn longest_wait_ms(samples: &[(u64, u64)]) -> u64 {
    samples
        .iter()
        .map(|(_, waiting)| waiting * SAMPLE_MS / SPEED)
        .max()
        .unwrap()
}

/// From second `from` on, processors hardly rest, and no payment waits long for them.
fn assert_busy_and_on_time(samples: &[(u64, u64)], from: usize) {
    let samples = &samples[from * SAMPLES_PER_SECOND..];
    let checked: u64 = samples.iter().map(|(checked, _)| checked).sum();
    assert!(
        checked > SPEED * samples.len() as u64 * 9 / 10,
        "{samples:?}"
    );
    assert!(longest_wait_ms(samples) < 1_500, "{samples:?}");
}

#[test]
fn after_a_sudden_rise_to_twice_as_much() {
    for seed in 0..200 {
        let samples = run(seed, |second| if second < 10 { 20 } else { 200 });
        assert_busy_and_on_time(&samples, 19);
    }
}

#[test]
fn in_a_creeping_rise() {
    for seed in 0..200 {
        let samples = run(seed, |second| 90 + second);
        assert!(longest_wait_ms(&samples) < 2_000, "{samples:?}");
        assert_busy_and_on_time(&samples, 35);
    }
}
