use crate::admission::controller::{Controller, Sample};
use crate::test_node::{ME, TestNode, key};

/// Whether we limit our clients after ten seconds in which our firm has sent three times its ceiling in each.
fn is_overloaded(slot_ms: u64) -> bool {
    let (mut node, mut controller, mut quota) = (TestNode::new(), Controller::default(), None);
    let bytes = 3 * node.view().charter().max_firm_bytes / 5;
    for _ in 0..50 {
        node.wait(200);
        let sample = Sample {
            ledger_gap_ms: slot_ms,
            over_ms: 200,
            checked: [(key(ME), bytes)].into(),
            unchecked: 0,
            taken: bytes,
            has_refused: false,
        };
        quota = controller.step(&mut node.cx(), sample);
    }
    quota.is_some()
}

#[test]
fn what_quick_slots_have_room_for_is_an_overload_only_with_slow_ones() {
    assert_eq!([100, 600].map(is_overloaded), [false, true]);
}
