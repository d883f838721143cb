use crate::run::Run;

/// The lab asks each node for its last ledger this often.
const POLL_S: f64 = 0.5;
const AMNESIA: &str = "caught up after amnesia";

/// Kills the busiest firm and one other of the top tier, so that every remaining one is needed for a quorum. After
/// they are back, two others go down for good, so the run passes only if the first two really vote again.
fn two_firms_come_back_with(disk: &str) -> Run {
    let forgets = disk.contains("old") || disk.contains("empty");
    let first = format!(
        "at_s = 5, for_s = 4, catch_up_s = 30, action = 'kill', target = ['m01', 'm03'], {disk}"
    );
    let second = "at_s = 16, action = 'kill', target = ['m04', 'm05']";
    let (run, down_s) = if forgets {
        // A fence is a dozen ledgers away, however long those take, and until it is passed the network must stall.
        let second = format!("{second}, once_all_vote = true");
        let run = Run::passes_with_a_longer_end(&[&first, &second]);
        let down_s = ["m04-1", "m05-1"].map(|node| run.last_served_s(node, 0.0..40.0) + POLL_S);
        (run, down_s.into_iter().fold(16.0, f64::max))
    } else {
        (Run::passes(&[&first, second]), 16.0)
    };
    assert_eq!((run.starts("m01-1"), run.starts("m03-1")), (2, 2));
    assert!(down_s <= 34.0, "they voted again only after {down_s} s");
    assert!(run.confirmed_within(down_s + 0.5..down_s + 6.0) > 0);
    run
}

#[test]
fn with_their_disks_as_they_were() {
    assert!(
        !two_firms_come_back_with("disk = 'kept'")
            .last_life("m03-1")
            .contains(AMNESIA)
    );
}

#[test]
fn with_only_what_they_had_synced() {
    assert!(
        !two_firms_come_back_with("disk = 'synced'")
            .last_life("m03-1")
            .contains(AMNESIA)
    );
}

#[test]
fn with_old_disks_and_know_that_they_forgot() {
    assert!(
        two_firms_come_back_with("disk = 'old', disk_age_s = 4")
            .last_life("m03-1")
            .contains(AMNESIA)
    );
}

#[test]
fn with_empty_disks_and_know_that_they_forgot() {
    assert!(
        two_firms_come_back_with("disk = 'empty'")
            .last_life("m03-1")
            .contains(AMNESIA)
    );
}

/// The second kill finds the nodes just back, with a backlog of retries in flight.
fn everyone_is_killed_twice(disk: &str) {
    let fault = format!(
        "at_s = 5, for_s = 1, times = 2, every_s = 6.3, action = 'kill', target = 'all', {disk}"
    );
    let run = Run::passes_with_a_stall(&[&format!("{fault}, catch_up_s = 30")]);
    assert_eq!(run.starts("m10-1"), 3);
    assert!(run.confirmed_within(0.0..5.0) > 0);
}

#[test]
fn after_sigkill_of_every_node_with_every_confirmed_payment() {
    everyone_is_killed_twice("disk = 'kept'");
}

#[test]
fn after_power_is_lost_everywhere_with_every_confirmed_payment() {
    everyone_is_killed_twice("disk = 'synced'");
}
