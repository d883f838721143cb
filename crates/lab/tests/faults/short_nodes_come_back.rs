use crate::run::Run;

#[test]
fn starved_and_throttled_nodes_lose_no_payment() {
    let run = Run::passes_with_a_stall(&[
        "at_s = 4, for_s = 12, action = 'starve', keep = 0.1, target = 'm01'",
        "at_s = 10, for_s = 6, action = 'throttle', mbit_s = 0.01, target = 'all'",
    ]);
    assert_eq!(run.confirmed_within(10.5..15.5), 0);
    let log = run.last_life("m02-1");
    assert!(log.contains("a payment was slow trace_id="), "{log}");
}
