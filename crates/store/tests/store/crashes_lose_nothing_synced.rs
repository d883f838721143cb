use trellis_replica::{LOOSE_BATCH_WINDOWS, Storage, StorageError};

use crate::chain::Chain;
use crate::node::{Node, finished, founded};
use crate::tape::{Crash, Tape};

/// By this moment, the store had synced ledgers up to `closed`, and the body of slot `prepared`.
struct Promise {
    moment: usize,
    closed: u64,
    prepared: u64,
}

/// A run with a restart in the middle, so that crashes fall into a start as well.
fn recorded_run(chain: &Chain) -> (Tape, Vec<Promise>) {
    let tape = founded(chain);
    let mut promises = vec![Promise {
        moment: tape.moment(),
        closed: 0,
        prepared: 0,
    }];
    for end in [chain.tip() / 2, chain.tip()] {
        let mut node = Node::open(chain, &tape);
        for sequence in node.tip() + 1..=end {
            node.prepare().unwrap();
            promises.push(Promise {
                moment: tape.moment(),
                closed: sequence - 1,
                prepared: sequence,
            });
            node.maintenance.run_one();
            node.close().unwrap();
            promises.push(Promise {
                moment: tape.moment(),
                closed: sequence,
                prepared: sequence,
            });
        }
    }
    (tape, promises)
}

fn assert_kept(chain: &Chain, node: &mut Node, promise: &Promise) {
    let tip = node.tip();
    assert!(tip >= promise.closed);
    assert_eq!(node.recovered.state.tip(), chain.state(tip).tip());
    assert!(node.recovered.journal.is_some());
    let is_loose = |batch| {
        node.recovered
            .batches
            .iter()
            .any(|(loose, _)| loose == batch)
    };
    if promise.prepared > tip {
        let ledger = &chain.step(promise.prepared).ledger;
        assert!(
            is_loose(&ledger.batches[0]) && node.recovered.proposals.contains(&ledger.proposal)
        );
    }
    for sequence in (tip + 1).saturating_sub(LOOSE_BATCH_WINDOWS).max(1)..=promise.closed {
        assert!(
            is_loose(&chain.step(sequence).passed_over)
                && !is_loose(&chain.step(sequence).ledger.batches[0])
        );
    }
    for sequence in 1..=promise.closed {
        assert_eq!(
            node.store.history().seals(sequence).unwrap(),
            chain.step(sequence).seals
        );
    }
    node.assert_whole();
}

#[test]
fn a_crash_at_any_write_keeps_all_that_was_synced_and_the_node_goes_on() {
    let chain = Chain::new(22);
    let (tape, promises) = recorded_run(&chain);
    assert!(
        tape.image().keys().any(|name| name.starts_with("packed")),
        "the run reaches compaction"
    );
    for moment in promises[0].moment..=tape.moment() {
        let promise = promises
            .iter()
            .rfind(|promise| promise.moment <= moment)
            .unwrap();
        for crash in [
            Crash::Kill,
            Crash::PowerCut,
            Crash::Torn(moment as u64),
            Crash::Torn(!(moment as u64)),
        ] {
            let after = tape.crashed(moment, crash);
            let mut node = Node::open(&chain, &after);
            assert_kept(&chain, &mut node, promise);
            node.run_to(chain.tip()).unwrap();
            drop(node);
            Node::open(&chain, &after).assert_whole();
        }
    }
}

#[test]
fn what_a_start_finds_after_a_kill_outlasts_a_power_cut() {
    let chain = Chain::new(12);
    let (tape, promises) = recorded_run(&chain);
    for moment in promises[0].moment..=tape.moment() {
        let killed = tape.crashed(moment, Crash::Kill);
        let found = Node::open(&chain, &killed).recovered;
        let again = Node::open(&chain, &killed.crashed(killed.moment(), Crash::PowerCut)).recovered;
        assert_eq!(
            (found.state.tip(), found.batches),
            (again.state.tip(), again.batches)
        );
    }
}

#[test]
fn a_full_disk_stops_the_store_and_with_room_it_goes_on() {
    let chain = Chain::new(14);
    let last_write = finished(&chain).moment() - 20;
    for moment in 0.. {
        let tape = founded(&chain);
        let mut node = Node::open(&chain, &tape);
        if tape.moment() + moment > last_write {
            break;
        }
        tape.fill_at(Some(tape.moment() + moment));
        assert!(
            matches!(node.run_to(chain.tip()), Err(StorageError::Full(_))),
            "at {moment}"
        );
        let shown = node.tip();
        drop(node);
        tape.fill_at(None);
        let mut node = Node::open(&chain, &tape);
        assert!(node.tip() >= shown);
        node.run_to(chain.tip()).unwrap();
        node.assert_whole();
    }
}

#[test]
fn a_start_reads_no_more_for_a_longer_history() {
    let read_by_start = |ledgers| {
        let chain = Chain::new(ledgers);
        let tape = Tape::of(finished(&chain).image());
        assert_eq!(Node::open(&chain, &tape).tip(), ledgers);
        tape.bytes_read()
    };
    assert!(read_by_start(400) < read_by_start(40) * 5 / 4);
}
