use crate::run::Run;

const DURING: &str = "at_s = 4, for_s = 12, catch_up_s = 30";

#[test]
fn a_partition_that_leaves_no_quorum_confirms_nothing_new() {
    let halves = format!("{DURING}, action = 'partition', target = ['m01', 'm02', 'm03', 'm08']");
    assert_eq!(
        Run::passes_with_a_stall(&[&halves]).confirmed_within(5.0..15.5),
        0
    );
}

#[test]
fn a_minority_stalls_while_the_rest_go_on() {
    let run = Run::passes(&[&format!(
        "{DURING}, action = 'partition', target = ['m01', 'm10']"
    )]);
    // A ledger that was agreed just before the cut may reach one of the two from the other, seconds later.
    for node in ["m01-1", "m10-1"] {
        let proposed_s = run.newest_proposed_s(node, 6.0..15.5);
        assert!(
            proposed_s < 5.5,
            "{node} served a ledger that was proposed at {proposed_s} s"
        );
    }
    assert!(run.newest_proposed_s("m04-1", 6.0..15.5) >= 5.5);
    assert!(run.progress("m04-1", 6.0..15.5) > 0);
}

#[test]
fn nodes_that_hear_but_are_not_heard_keep_up_and_lose_no_payment() {
    let run = Run::passes(&[&format!(
        "{DURING}, action = 'partition', one_way = true, target = ['m01', 'm10']"
    )]);
    assert!(run.progress("m01-1", 6.0..15.5) > 0);
}

#[test]
fn frozen_nodes_and_slow_lossy_links_lose_no_payment() {
    let lag =
        format!("{DURING}, action = 'lag', delay_ms = 300, loss = 0.2, target = ['m01', 'm09']");
    let run = Run::passes(&[&format!("{DURING}, action = 'pause', target = 'm03'"), &lag]);
    assert!(run.progress("m04-1", 6.0..15.5) > 0);
}
