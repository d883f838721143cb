use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use tempfile::tempdir;
use trellis_books::rows::{Customer, Deposits};
use trellis_books::{Books, Money, Tables, Text, post};

use super::stories::{joined, stories};
use super::{compare, open, save};
use crate::layout::{Layout, Space};
use crate::{Loader, MOST_NOTE_KEY_BYTES, Notes, Store, StoreError};

#[test]
fn books_that_fetch_every_row_from_it_post_as_those_in_memory_do() {
    for story in stories() {
        let folder = tempdir().unwrap();
        let store = open(folder.path());
        for step in &story.steps {
            let mut books = Books::partial(store.head().unwrap().unwrap_or(story.start.clone()));
            let mut reader = story.reader.clone();
            store.teach(&mut reader).unwrap();
            let run = [reader.read(&story.ledgers[books.head.last.sequence as usize])];
            let posted = loop {
                match post(&mut books, &run) {
                    Ok(posted) => break posted.unwrap(),
                    Err(_) => store.fetch(&mut books.tables).unwrap(),
                }
            };
            assert_eq!(posted, step.posted, "{}", story.name);
            let changes = books.tables.take_changes();
            store
                .save(&books.head, &changes, &[posted], &Notes::new())
                .unwrap();
        }
        compare(&store, &story.steps).unwrap();
        store.scrub().unwrap();
    }
}

#[test]
fn runs_of_any_length_are_there_after_each_start() {
    for (story, length) in stories().iter().zip([9, 3, 5].into_iter().cycle()) {
        let folder = tempdir().unwrap();
        for steps in story.steps.chunks(length) {
            let store = open(folder.path());
            store.warm_up().unwrap();
            save(&store, steps);
            compare(&store, &story.steps).unwrap();
        }
        let store = open(folder.path());
        compare(&store, &story.steps).unwrap();
        store.scrub().unwrap();
    }
}

#[test]
fn a_folder_has_a_load_only_once_that_is_whole() {
    let (story, folder) = (stories().remove(0), tempdir().unwrap());
    let (first, rest) = story.steps.split_at(story.steps.len() / 2);
    let load = || {
        let runs = first.chunks(4).map(joined);
        runs.fold(
            Loader::begin(folder.path()).unwrap(),
            |loader, (changes, posted)| loader.add(&changes, &posted, &Notes::new()).unwrap(),
        )
    };
    drop(load());
    assert!(!Store::exists(folder.path()).unwrap());
    load().finish(&first.last().unwrap().after.head).unwrap();
    assert!(matches!(
        Loader::begin(folder.path()),
        Err(StoreError::NotEmpty)
    ));
    let store = open(folder.path());
    compare(&store, &story.steps).unwrap();
    save(&store, rest);
    compare(&store, &story.steps).unwrap();
}

#[test]
fn checkpoints_made_beside_saves_are_whole_and_can_go_on() {
    let (story, folder) = (stories().remove(0), tempdir().unwrap());
    let (store, mut copies) = (open(folder.path()), Vec::new());
    save(&store, &story.steps[..20]);
    let rest = &story.steps[20..story.steps.len() - 1];
    std::thread::scope(|scope| {
        let saving = scope.spawn(|| rest.chunks(1).for_each(|it| save(&store, it)));
        while copies.is_empty() || !saving.is_finished() && copies.len() < 4 {
            let copy = tempdir().unwrap();
            copies.push((store.checkpoint(copy.path()).unwrap(), copy));
        }
    });
    for (head, folder) in copies {
        let copy = open(folder.path());
        assert_eq!(copy.head().unwrap(), head);
        compare(&copy, &story.steps).unwrap();
        save(
            &copy,
            &story.steps[super::steps_saved(&copy, &story.steps)..],
        );
        drop(copy);
        let copy = open(folder.path());
        assert_eq!(super::steps_saved(&copy, &story.steps), story.steps.len());
        compare(&copy, &story.steps).unwrap();
        copy.scrub().unwrap();
    }
}

#[test]
fn a_fetch_beside_saves_and_warming_up_is_never_older_than_the_last_save() {
    let (head, folder) = (stories().remove(0).start, tempdir().unwrap());
    let (store, saved, has_ended) = (
        open(folder.path()),
        AtomicU64::new(0),
        AtomicBool::new(false),
    );
    let ids = Vec::from_iter((0..20).map(|it| Text::new(format!("c{it}")).unwrap()));
    let check = || {
        let (least, mut tables) = (saved.load(SeqCst), Tables::default());
        ids.iter().for_each(|id| drop(tables.balance(id, 0)));
        store.fetch(&mut tables).unwrap();
        assert!(
            ids.iter()
                .all(|id| tables.balance(id, 0).amount >= least.into())
        );
    };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !has_ended.load(SeqCst) {
                store.warm_up().unwrap();
                check();
            }
        });
        for amount in 1..=100 {
            let mut changes = Tables::default();
            for id in &ids {
                let mut after = Tables::default().balance(id, 0);
                let before = (amount > 1).then(|| trellis_books::rows::Balance {
                    amount: amount - 1,
                    ..after.clone()
                });
                after.amount = amount;
                changes.balances.note_change(before, after);
            }
            store.save(&head, &changes, &[], &Notes::new()).unwrap();
            saved.store(amount as u64, SeqCst);
        }
        has_ended.store(true, SeqCst);
    });
    check();
    store.scrub().unwrap();
}

#[test]
fn memory_answers_for_customers_that_fit_a_slot_and_the_disk_for_the_rest() {
    let (story, folder) = (stories().remove(0), tempdir().unwrap());
    let books = &story.steps.last().unwrap().after;
    let named = |id: &str| {
        let mut row: Customer = books.tables.customers.rows().next().unwrap().clone();
        row.profile.id = Text::new(id).unwrap();
        row.controls.customer = row.profile.id.clone();
        (row.controls.daily_limits, row.controls.written) = Default::default();
        row
    };
    let mut rows = [
        "a".repeat(36),
        "b".repeat(82),
        "limited".into(),
        "late".into(),
    ]
    .map(|it| named(&it));
    rows[2].controls.daily_limits.push(Money {
        asset: 0,
        amount: 5,
    });
    rows[3].changed = 1 << 32;
    let mut changes = Tables::default();
    rows.iter()
        .for_each(|it| changes.customers.note_change(None, it.clone()));
    open(folder.path())
        .save(&books.head, &changes, &[], &Notes::new())
        .unwrap();
    let store = open(folder.path());
    store.warm_up().unwrap();
    let is_found = |row: &Customer| {
        let mut tables = Tables::default();
        tables.customers.get(&row.profile.id);
        store.fetch(&mut tables).unwrap();
        tables.customers.get(&row.profile.id) == Some(row)
    };
    assert!(rows.iter().all(is_found));
    for row in &rows {
        let key = Layout::of("customers").key(&trellis_ledger::encode(&row.profile.id));
        store.disk.space(Space::People).remove(key).unwrap();
    }
    assert_eq!(rows.each_ref().map(is_found), [true, false, false, false]);
}

#[test]
fn deposits_come_oldest_first_and_events_from_their_ledger() {
    let (story, folder) = (stories().remove(0), tempdir().unwrap());
    let (store, mut changes) = (open(folder.path()), Tables::default());
    for block in [256, 1, 255] {
        let unswept = Vec::new();
        changes
            .deposits
            .note_change(None, Deposits { block, unswept });
    }
    let posted = [story.history()];
    store
        .save(&story.start, &changes, &posted, &Notes::new())
        .unwrap();
    let found = store.rows(|it| &it.deposits, Some(&1), 9).unwrap();
    assert!(found.iter().map(|it| it.block).eq([255, 256]));
    let events = &posted[0].events;
    let (ledger, count) = (events[1].ledger.sequence, events[1].events.len());
    assert_eq!(store.events(ledger, count).unwrap(), events[1..2]);
    assert_eq!(store.events(ledger, count + 1).unwrap(), events[1..3]);
}

#[test]
fn notes_are_an_ordered_map_that_is_saved_with_the_books() {
    let (head, folder) = (stories().remove(0).start, tempdir().unwrap());
    let write = |notes: &[(&str, Option<&str>)]| {
        let notes = notes
            .iter()
            .map(|(key, value)| (key.as_bytes().into(), value.map(Vec::from)));
        open(folder.path()).save(&head, &Tables::default(), &[], &notes.collect())
    };
    write(&[
        ("", Some("0")),
        ("a1", Some("1")),
        ("a2", Some("2")),
        ("a3", Some("3")),
        ("b", Some("4")),
    ])
    .unwrap();
    write(&[("a1", Some("5")), ("a2", None), ("none", None)]).unwrap();
    let long = "k".repeat(MOST_NOTE_KEY_BYTES + 1);
    assert!(matches!(
        write(&[("a1", None), (&long, Some(""))]),
        Err(StoreError::LongKey(_))
    ));
    let (store, pair) = (open(folder.path()), |key: &str, value: &str| {
        (key.into(), value.into())
    });
    assert_eq!(
        store.notes(b"a", None, 9).unwrap(),
        [pair("a1", "5"), pair("a3", "3")]
    );
    assert_eq!(
        store.notes(b"a", Some(b"a1"), 9).unwrap(),
        [pair("a3", "3")]
    );
    assert_eq!(store.notes(b"a", Some(b"c"), 9).unwrap(), []);
    assert_eq!(store.notes(b"b", Some(b""), 9).unwrap(), [pair("b", "4")]);
    assert_eq!(store.notes(b"", None, 1).unwrap(), [pair("", "0")]);
    assert_eq!(
        [store.note(b"b").unwrap(), store.note(b"a2").unwrap()],
        [Some(b"4".into()), None]
    );
    store.scrub().unwrap();
}
