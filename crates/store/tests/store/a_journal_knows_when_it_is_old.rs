//! The vote mark. It lies on the journal's own tape here, so that one power cut strikes both.

use trellis_replica::{Journal, JournalEntry};
use trellis_store::Options;

use crate::chain::{Chain, key};
use crate::node::{Node, founded};
use crate::tape::{Crash, Tape};

const MARK: &str = "votes-mark";
const JOURNAL: [&str; 2] = ["votes-00000000", "votes-00000001"];

fn open<'a>(chain: &'a Chain, tape: &Tape) -> Node<'a> {
    let options = Options {
        vote_mark: Some(tape.disk()),
        ..Options::tiny(&key())
    };
    Node::open_with(chain, tape, options)
}

/// `None` is amnesia.
fn trusted(chain: &Chain, tape: &Tape) -> Option<Journal> {
    open(chain, tape).recovered.journal.filter(|it| !it.amnesia)
}

/// Each write leaves its number as the fence. Returns the moments by which they were synced.
fn write(chain: &Chain, tape: &Tape, numbers: impl Iterator<Item = u64>) -> Vec<usize> {
    let mut store = open(chain, tape).store;
    let write = |number| {
        store.write_journal(&[JournalEntry::Fence(number)]).unwrap();
        tape.moment()
    };
    numbers.map(write).collect()
}

fn crashes(tape: &Tape, moment: usize) -> impl Iterator<Item = Tape> {
    let kinds = [Crash::Kill, Crash::PowerCut].into_iter();
    (kinds.chain((0..4).map(Crash::Torn))).map(move |crash| tape.crashed(moment, crash))
}

/// What is on `tape`, with the journal that is on `backup`.
fn restored(tape: &Tape, backup: &Tape) -> Tape {
    let (mut image, mut old) = (tape.image(), backup.image());
    image.extend(JOURNAL.map(|name| old.remove_entry(name).unwrap()));
    Tape::of(image)
}

/// The folder has no mark at first, like one from before there were marks.
#[test]
fn no_power_cut_raises_a_false_alarm_nor_does_a_second_during_the_next_start() {
    let chain = Chain::new(1);
    let tape = founded(&chain);
    let start = tape.moment();
    let synced = write(&chain, &tape, 1..=13);
    for moment in start..=tape.moment() {
        let least = synced.iter().filter(|by| **by <= moment).count() as u64;
        for once in crashes(&tape, moment) {
            let start = once.moment();
            let fence = trusted(&chain, &once).expect("a crash is no loss").fence;
            assert!(fence == least || fence == least + 1);
            for twice in (start..once.moment()).flat_map(|it| crashes(&once, it)) {
                assert!(trusted(&chain, &twice).is_some_and(|it| it.fence >= least));
            }
        }
    }
}

#[test]
fn every_older_journal_has_amnesia_wherever_its_first_start_is_cut_short() {
    let chain = Chain::new(1);
    let tape = founded(&chain);
    let mut moments = vec![tape.moment()];
    moments.extend(write(&chain, &tape, 1..=13));
    moments.pop();
    for moment in moments {
        let old = restored(&tape, &tape.crashed(moment, Crash::Kill));
        let start = old.moment();
        assert_eq!(trusted(&chain, &old), None);
        for again in (start..=old.moment()).flat_map(|it| crashes(&old, it)) {
            assert_eq!(trusted(&chain, &again), None);
        }
    }
}

#[test]
fn a_backup_is_old_also_after_the_journal_and_the_mark_were_begun_anew() {
    let chain = Chain::new(1);
    let lose_both = |tape: &Tape| {
        let mut image = tape.image();
        image.retain(|name, _| !name.starts_with("votes"));
        let tape = Tape::of(image);
        let mut store = open(&chain, &tape).store;
        store.write_journal(&[JournalEntry::Amnesia]).unwrap();
        (tape, store)
    };
    let (first, mut store) = lose_both(&founded(&chain));
    store.write_journal(&[JournalEntry::Fence(7)]).unwrap();
    let (second, _) = lose_both(&first);
    assert_eq!(trusted(&chain, &restored(&second, &first)), None);
}

#[test]
fn a_journal_that_has_had_a_mark_is_not_trusted_without_it() {
    let chain = Chain::new(1);
    let tape = founded(&chain);
    write(&chain, &tape, 1..=2);
    let mut image = tape.image();
    image.remove(MARK).unwrap();
    assert_eq!(trusted(&chain, &Tape::of(image)), None);
}

#[test]
fn one_lost_page_costs_nothing_and_no_two_take_a_write_unnoticed() {
    let chain = Chain::new(1);
    for writes in [1, 5, 6, 7] {
        let tape = founded(&chain);
        write(&chain, &tape, 1..=writes);
        for name in JOURNAL.into_iter().chain([MARK]) {
            for at in (0..tape.image()[name].len()).step_by(4096) {
                let without = |bytes| {
                    let mut image = tape.image();
                    let lost = image.get_mut(name).unwrap()[at..].iter_mut().take(bytes);
                    lost.for_each(|byte| *byte = 0);
                    trusted(&chain, &Tape::of(image)).map(|it| it.fence)
                };
                assert_eq!(without(4096), Some(writes));
                assert!(without(8192).is_none_or(|fence| fence == writes));
                let unreadable = Tape::of(tape.image());
                unreadable.spoil_sector(name, at);
                assert!(trusted(&chain, &unreadable).is_some_and(|it| it.fence == writes));
            }
        }
    }
}
