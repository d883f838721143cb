use crate::capacity::{Processor, Work};

const STEP: Work = Work {
    serial_us: 600,
    parallel_us: 400,
};

#[test]
fn a_second_core_takes_only_what_can_run_beside_the_replica() {
    assert_eq!(Processor::new(100).run(0, STEP), 10_000);
    assert_eq!(Processor::new(1_000).run(0, STEP), 1_000);
    assert_eq!(Processor::new(8_000).run(0, STEP), 600);
}

#[test]
fn turns_that_never_end_leave_the_checker_a_third() {
    let mut processor = Processor::new(1_000);
    processor.begin_checks(0, 10_000);
    let ends_us = Vec::from_iter((0..30).map(|_| processor.run(0, STEP)));
    assert_eq!(processor.checks_until_us(), 30_000);
    assert_eq!((ends_us[0], ends_us[29]), (1_500, 40_000));
}

#[test]
fn a_step_that_began_in_a_shortage_does_not_outlast_it() {
    let mut processor = Processor::new(1);
    assert_eq!(processor.run(0, STEP), 1_000_000);
    processor.resize(500_000, 1_000);
    assert_eq!(processor.turn_until_us(), 500_500);
}
