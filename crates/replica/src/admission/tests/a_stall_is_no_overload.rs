use crate::admission::queues::{CeilingQueue, CheckQueue};

const LIMIT: u64 = 10_000_000;
const STEP_MS: u64 = 200;

/// Whether it was ever over the limit while payments came at this percentage of it.
fn run(meter: &mut CeilingQueue, for_ms: u64, percent: u64) -> bool {
    let step = |_| {
        let arrived = LIMIT * percent / 100 * STEP_MS / 1_000;
        meter.sample(arrived, STEP_MS, LIMIT);
        meter.is_congested()
    };
    (0..for_ms / STEP_MS)
        .map(step)
        .filter(|is_over| *is_over)
        .count()
        > 0
}

fn steady(percent: u64) -> CeilingQueue {
    let mut meter = CeilingQueue::default();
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
        run(&mut meter, 3_000 - STEP_MS, 10);
        assert!(!run(&mut meter, STEP_MS, 10));
    }
}

/// Whether a queue that is served at [`LIMIT`] ever shows an overload, if it holds so many milliseconds of work in turn.
fn is_ever_congested(delays_ms: impl IntoIterator<Item = u64>) -> bool {
    let mut checks = CheckQueue::default();
    [100; 10].into_iter().chain(delays_ms).any(|ms| {
        checks.sample(LIMIT * STEP_MS / 1_000, LIMIT * ms / 1_000, STEP_MS);
        checks.is_congested()
    })
}

#[test]
fn checks_show_an_overload_only_if_they_stay_well_behind() {
    assert!(is_ever_congested((1..=8).map(|step| step * STEP_MS)));
    assert!(is_ever_congested((0..1_100).step_by(2)), "creeping");
    assert!(!is_ever_congested([400, 800, 1_200]), "too brief");
    assert!(!is_ever_congested([600; 50]), "busy, but keeping up");
    assert!(
        !is_ever_congested((0..3_000).rev().step_by(40)),
        "working off what a pause left"
    );
}

#[test]
fn what_checks_missed_while_held_up_is_no_overload_unless_they_stay_slow() {
    // Payments come at 80% of the usual speed of checks.
    let is_ever_congested = |speeds: &[(u64, u64)]| {
        let (mut checks, mut waiting) = (CheckQueue::default(), 0);
        let worth = |percent| LIMIT * percent / 100 * STEP_MS / 1_000;
        let mut steps = speeds
            .iter()
            .flat_map(|(for_ms, percent)| (0..for_ms / STEP_MS).map(move |_| *percent));
        steps.any(|percent| {
            let checked = worth(percent).min(waiting + worth(80));
            waiting = waiting + worth(80) - checked;
            checks.sample(checked, waiting, STEP_MS);
            checks.is_congested()
        })
    };
    assert!(!is_ever_congested(&[
        (60_000, 100),
        (2_000, 0),
        (20_000, 100)
    ]));
    assert!(!is_ever_congested(&[
        (60_000, 100),
        (3_000, 40),
        (20_000, 100)
    ]));
    assert!(is_ever_congested(&[(60_000, 100), (6_000, 40)]));
}

#[test]
fn a_node_whose_turns_are_slow_notices_an_overload_as_soon_as_any() {
    let mut checks = CheckQueue::default();
    // Twice as much comes as is checked, and each sample takes a whole second.
    let is_congested = [0, 0, 0, 1, 2].map(|waiting_s| {
        checks.sample(LIMIT, LIMIT * waiting_s, 1_000);
        checks.is_congested()
    });
    assert_eq!(is_congested, [false, false, false, false, true]);
}
