use crate::admission::meters::{ArrivalMeter, CheckBacklog};

const LIMIT: u64 = 10_000_000;
const STEP_MS: u64 = 200;

/// Whether it was ever over the limit while payments came at this percentage of it.
fn run(meter: &mut ArrivalMeter, for_ms: u64, percent: u64) -> bool {
    let step = |_| {
        meter.note(LIMIT * percent / 100 * STEP_MS / 1_000, STEP_MS, LIMIT);
        meter.is_over_limit()
    };
    (0..for_ms / STEP_MS)
        .map(step)
        .filter(|is_over| *is_over)
        .count()
        > 0
}

fn steady(percent: u64) -> ArrivalMeter {
    let mut meter = ArrivalMeter::default();
    assert!(!run(&mut meter, 60_000, percent));
    meter
}

#[test]
fn a_burst_is_over_the_limit_only_if_it_was_not_missing_before() {
    let mut stalled = steady(90);
    assert!(
        !run(&mut stalled, 2_000, 0)
            && !run(&mut stalled, STEP_MS, 990)
            && !run(&mut stalled, 10_000, 90)
    );
    assert!(run(&mut steady(90), STEP_MS, 990));
}

#[test]
fn twice_the_limit_shows_in_about_a_second_and_is_forgotten_soon_after() {
    for before in [0, 10, 90] {
        let mut meter = steady(before);
        assert!(run(&mut meter, 1_200, 200));
        run(&mut meter, 60_000, 200);
        run(&mut meter, 3_000, 10);
        assert!(!meter.is_over_limit());
    }
}

#[test]
fn checks_show_their_rate_only_once_they_are_well_behind() {
    let rate_after = |steps: u64, growth: u64| {
        let mut checks = CheckBacklog::default();
        (1..=steps)
            .for_each(|step| checks.note(1_000_000 + growth, (1 << 20) + step * growth, STEP_MS));
        checks.rate_if_behind()
    };
    assert_eq!(rate_after(6, 1_000_000), Some(5_000_000));
    assert_eq!(rate_after(3, 2_000_000), None, "too brief");
    assert_eq!(rate_after(50, 0), None, "busy, but keeping up");
}
