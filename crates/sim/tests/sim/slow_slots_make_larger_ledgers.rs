//! Whatever slows slots while processors and links have room must cost time, and get no payment refused.

use trellis_ledger::trust::Role;
use trellis_sim::{Fault, Hardware};

use crate::small_network::Run;

/// The p99 of the payments that are made in 20 s of `fault`, which comes without warning. None may need a second try.
fn p99_ms_under(mut run: Run, fault: impl FnOnce(Vec<usize>) -> Fault) -> u64 {
    run.world.demand_that_room_is_used();
    run.world.begin(fault(run.machines().collect()));
    let (before, due_ms) = (run.retries, run.pass(20));
    run.pass(5);
    assert_eq!(run.retries - before, 0, "payments were sent again");
    run.p99_ms(due_ms)
}

fn start(rate: u64) -> Run {
    Run::start(Hardware::default(), rate, 31, None)
}

fn lag(machines: Vec<usize>) -> Fault {
    Fault::Delay { machines, ms: 300 }
}

#[test]
fn payments_take_under_four_seconds_when_every_link_gains_300_ms() {
    for rate in [1_000, 6_000] {
        let p99_ms = p99_ms_under(start(rate), lag);
        assert!(
            p99_ms <= 4_000,
            "at {rate} a second the p99 was {p99_ms} ms"
        );
    }
}

/// A watcher has no lane, so no voter acknowledges anything to it.
fn p99_ms_at_a_watcher() -> u64 {
    let mut run = start(1_000);
    let nodes = run.world.map().firms.iter().flat_map(|firm| &firm.nodes);
    let shares = Vec::from_iter(nodes.map(|node| u64::from(node.role == Role::Watcher)));
    run.load.share_out(shares);
    // Its clients must try again only if they are refused.
    run.load.patience_ms = 60_000;
    run.pass(1);
    p99_ms_under(run, lag)
}

/// It gets past the assertion that nothing is refused. But the payments of the first three seconds all wait for one moment.
#[test]
fn a_watcher_refuses_nothing_and_confirms_in_five_seconds_when_every_link_gains_300_ms() {
    let p99_ms = p99_ms_at_a_watcher();
    assert!(p99_ms <= 5_000, "the p99 was {p99_ms} ms");
}
