use trellis_ledger::{Hash, PublicKey, SecretKey};
use trellis_replica::{Evidence, Journal, JournalEntry, Loss, Pledge};
use trellis_store::{OpenError, Options, Store};

use crate::chain::{Chain, key};
use crate::node::{Node, founded};
use crate::tape::{Crash, Tape};

/// Entries that each leave a different journal, which grows past a sector and then past a page.
fn entries(chain: &Chain, write: u64) -> [JournalEntry; 2] {
    let step = chain.step(1);
    let seal = trellis_ledger::Seal {
        signer: PublicKey([write as u8; 32]),
        ..step.seals[0]
    };
    let sealed = (step.ledger.header.clone(), seal);
    [
        JournalEntry::Fence(write),
        JournalEntry::Evidence(Box::new(Evidence::Seals(Box::new([
            sealed.clone(),
            sealed,
        ])))),
    ]
}

/// Each journal that was synced, with the moment by which it was.
fn write_journals(chain: &Chain, tape: &Tape, writes: u64) -> Vec<(usize, Journal)> {
    let mut journals = vec![(tape.moment(), Journal::default())];
    let mut node = Node::open(chain, tape);
    for write in 1..=writes {
        let mut journal = journals.last().unwrap().1.clone();
        entries(chain, write)
            .into_iter()
            .for_each(|entry| journal.apply(entry));
        node.store.write_journal(&entries(chain, write)).unwrap();
        journals.push((tape.moment(), journal));
    }
    journals
}

fn found(chain: &Chain, tape: &Tape) -> Option<Journal> {
    Node::open(chain, tape).recovered.journal
}

#[test]
fn a_crash_leaves_the_last_synced_journal_or_the_next() {
    let chain = Chain::new(1);
    let tape = founded(&chain);
    let journals = write_journals(&chain, &tape, 20);
    for moment in journals[0].0..=tape.moment() {
        let synced = journals.iter().rposition(|(by, _)| *by <= moment).unwrap();
        for crash in [Crash::Kill, Crash::PowerCut]
            .into_iter()
            .chain((0..8).map(Crash::Torn))
        {
            let journal =
                found(&chain, &tape.crashed(moment, crash)).expect("a crash is no damage");
            assert!(
                journals[synced..]
                    .iter()
                    .take(2)
                    .any(|(_, allowed)| *allowed == journal),
                "{moment}, {crash:?}"
            );
        }
    }
}

/// Both come after the rest of the journal in a generation's first write, and each start begins a generation.
#[test]
fn pledges_and_a_loss_outlast_any_number_of_starts() {
    let chain = Chain::new(1);
    let values = vec![Hash([2; 32]); 256];
    let pledge = JournalEntry::Pledge(Pledge { first: 2, values });
    let loss = JournalEntry::Loss(Some(Loss::default()));
    let both = [pledge, loss];
    for entries in [&both[..1], &both[1..], &both] {
        let (tape, mut journal) = (founded(&chain), Journal::default());
        entries.iter().for_each(|it| journal.apply(it.clone()));
        let mut node = Node::open(&chain, &tape);
        node.store.write_journal(entries).unwrap();
        drop(node);
        for _ in 0..3 {
            assert_eq!(found(&chain, &tape).as_ref(), Some(&journal));
        }
    }
}

#[test]
fn no_flipped_bit_or_lost_page_takes_a_synced_vote() {
    let chain = Chain::new(1);
    for writes in [1, 5, 6, 7] {
        let tape = founded(&chain);
        let last = write_journals(&chain, &tape, writes)
            .pop()
            .map(|(_, journal)| journal);
        for name in ["votes-00000000", "votes-00000001"] {
            for at in (0..tape.image()[name].len()).step_by(509) {
                let (mut flipped, mut lost) = (tape.image(), tape.image());
                flipped.get_mut(name).unwrap()[at] ^= 4;
                lost.get_mut(name).unwrap()[at / 4096 * 4096..][..4096].fill(0);
                assert_eq!(found(&chain, &Tape::of(flipped)), last);
                assert_eq!(found(&chain, &Tape::of(lost)), last);
            }
        }
    }
}

/// Disks on which a journal with votes in it was damaged beyond repair.
fn ruined(chain: &Chain) -> [Tape; 3] {
    let tape = founded(chain);
    write_journals(chain, &tape, 3);
    let [mut holed, mut first_lost, mut second_lost] = [(); 3].map(|()| tape.image());
    holed.get_mut("votes-00000001").unwrap()[8192..16384].fill(0);
    first_lost.remove("votes-00000000");
    second_lost.remove("votes-00000001");
    [holed, first_lost, second_lost].map(Tape::of)
}

#[test]
fn a_ruined_journal_never_comes_back_without_amnesia() {
    let chain = Chain::new(1);
    for tape in ruined(&chain) {
        let start = tape.moment();
        assert_eq!(found(&chain, &tape), None);
        Node::open(&chain, &tape)
            .store
            .write_journal(&[JournalEntry::Amnesia])
            .unwrap();
        for moment in start..=tape.moment() {
            for crash in [Crash::Kill, Crash::PowerCut]
                .into_iter()
                .chain((0..8).map(Crash::Torn))
            {
                assert!(
                    found(&chain, &tape.crashed(moment, crash))
                        .is_none_or(|journal| journal.amnesia)
                );
            }
        }
        assert!(found(&chain, &tape.crashed(tape.moment(), Crash::PowerCut)).is_some());
    }
}

#[test]
fn a_used_folder_is_refused_a_first_journal() {
    let chain = Chain::new(3);
    let tape = founded(&chain);
    Node::open(&chain, &tape).run_to(3).unwrap();
    assert_eq!(
        Store::init(tape.disk(), key().public()),
        Err(OpenError::AlreadyUsed)
    );
}

/// A sibling's journal says nothing of how this key has voted, even if it is a founder's first and empty one.
#[test]
fn the_folder_of_another_key_is_refused_and_left_as_it_was() {
    let chain = Chain::new(3);
    let sibling = SecretKey::from_seed([77; 32]);
    for ledgers in [0, 3] {
        let tape = founded(&chain);
        if ledgers > 0 {
            Node::open(&chain, &tape).run_to(ledgers).unwrap();
        }
        let before = tape.image();
        let refusal = Store::open(tape.disk(), Options::tiny(&sibling)).err();
        let refusal = refusal.expect("it should be refused").to_string();
        assert!(refusal.contains(&key().public().to_string()), "{refusal}");
        assert!(tape.image() == before);
    }
}
