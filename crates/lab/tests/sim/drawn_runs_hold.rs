//! A first few seeds of the campaign. `scripts/test sim` runs many more.

use trellis_lab::sim::Campaign;

const THREADS: usize = 8;

#[test]
fn drawn_runs_keep_every_promise_and_reach_every_rare_path() {
    let campaign = Campaign::run(0..240, None, THREADS, false);
    if let Some((seed, failure)) = campaign.failures.first_key_value() {
        panic!("{}seed {seed}: {}", failure.account, failure.broken);
    }
    let tally = campaign.tally;
    assert_eq!(tally.never_reached(), Vec::<&str>::new());
    assert!(tally.ledgers >= 10 * tally.runs, "runs have become too short: {tally:?}");
    assert!(5 * tally.runs_healed >= 4 * tally.runs, "too few runs demand progress: {tally:?}");
}

#[test]
fn a_seed_gives_the_same_run_on_any_thread_and_another_seed_does_not() {
    let (once, again) = (Campaign::run(0..12, None, THREADS, false), Campaign::run(0..12, None, 3, false));
    assert_eq!((once.digest, once.tally), (again.digest, again.tally));
    assert_ne!(Campaign::run(0..1, None, 1, false).digest, Campaign::run(1..2, None, 1, false).digest);
}
