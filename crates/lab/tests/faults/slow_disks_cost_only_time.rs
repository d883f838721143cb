use crate::run::Run;

const WARNING: &str = "the disk is slow or has hung";

#[test]
fn slow_and_hung_disks_lose_no_payment_and_only_the_hung_one_sends_clients_away() {
    let run = Run::passes(&[
        "at_s = 4, for_s = 12, action = 'hung_disk', target = 'm04', catch_up_s = 30",
        "at_s = 4, for_s = 12, action = 'slow_disk', sync_ms = 50, target = 'all'",
    ]);
    assert_eq!(run.progress("m04-1", 6.0..15.5), 0);
    assert!(run.progress("m01-1", 6.0..15.5) > 0);
    assert!(run.last_life("m04-1").contains(WARNING));
    assert!(!run.last_life("m01-1").contains(WARNING));
}
