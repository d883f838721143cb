use crate::api::activity::{ActivityLog, Sample};

#[test]
fn samples_add_up_by_the_minute_and_only_the_last_day_is_kept() {
    let log = ActivityLog::default();
    let sample = |number: u64| Sample {
        end_ms: 30_000 * number,
        length_ms: 30_000,
        payments: 7,
        waits_ms: vec![number],
        firms_down: Vec::from_iter(number.is_multiple_of(2).then(|| "north".into())),
    };
    (0..4_000).for_each(|number| log.add(sample(number)));
    let minutes = log.report().minutes;
    let (first, last) = (&minutes[0], &minutes[minutes.len() - 1]);
    assert_eq!(
        (minutes.len(), last.start_ms - first.start_ms),
        (1_440, 1_439 * 60_000)
    );
    assert_eq!(
        (last.observed_ms, last.payments, last.down_ms["north"]),
        (60_000, 14, 30_000)
    );
    assert_eq!(
        last.wait.map(|wait| (wait.payments, wait.p99_ms)),
        Some((2, 3_999))
    );

    log.add(sample(2_000));
    assert!(
        log.report()
            .minutes
            .is_sorted_by_key(|minute| minute.start_ms)
    );
}
