use std::fs;
use std::path::{Path, PathBuf};

use tempfile::{TempDir, tempdir};
use trellis_books::Tables;
use trellis_books::rows::Answered;
use trellis_ledger::encode;

use super::stories::{Story, stories};
use super::{MEMORY, compare, open, save};
use crate::layout::{Layout, Space};
use crate::{Notes, Store, StoreError, marks};

/// Each keyspace has tables, and the ids' are ahead of the others.
fn saved(story: &Story) -> TempDir {
    let folder = tempdir().unwrap();
    let store = open(folder.path());
    let (first, rest) = story.steps.split_at(story.steps.len() / 2);
    for (steps, spaces) in [(first, &Space::ALL[..]), (rest, &[Space::Ids])] {
        steps.chunks(8).for_each(|it| save(&store, it));
        for space in spaces {
            store.disk.space(*space).rotate_memtable_and_wait().unwrap();
        }
    }
    folder
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let listed = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    listed
        .flat_map(|it| if it.is_dir() { files(&it) } else { vec![it] })
        .collect()
}

fn is_damaged<T>(outcome: Result<T, StoreError>) -> bool {
    matches!(outcome, Err(StoreError::Damaged(_)))
}

fn an_answer(story: &Story) -> (Answered, Vec<u8>) {
    let row = story
        .steps
        .last()
        .unwrap()
        .after
        .tables
        .answers
        .rows()
        .next()
        .unwrap();
    (row.clone(), Layout::of("answers").key(&encode(&row.id)))
}

/// `compare` panics at any wrong read. No scrub is run first, since a gateway pays before one has ended.
fn harm_each_file(harm: fn(Vec<u8>) -> Option<Vec<u8>>) {
    let story = stories().remove(0);
    let (original, mut noticed) = (saved(&story), 0);
    // A journal is made long before it is written, and opening cuts it to its batches.
    drop(open(original.path()));
    let all = files(original.path());
    for harmed in &all {
        let folder = tempdir().unwrap();
        for path in &all {
            let copy = folder.path().join(path.strip_prefix(&original).unwrap());
            fs::create_dir_all(copy.parent().unwrap()).unwrap();
            let bytes = fs::read(path).unwrap();
            let bytes = if path == harmed {
                harm(bytes)
            } else {
                Some(bytes)
            };
            bytes
                .into_iter()
                .for_each(|it| fs::write(&copy, it).unwrap());
        }
        println!("harming {}", harmed.display());
        let outcome = Store::open(folder.path(), MEMORY).and_then(|it| compare(&it, &story.steps));
        noticed += usize::from(outcome.is_err());
    }
    assert!(noticed >= 15, "{noticed}");
}

#[test]
fn when_any_file_is_cut_in_half() {
    harm_each_file(|bytes| Some(bytes[..bytes.len() / 2].into()));
}

#[test]
fn when_any_file_is_missing() {
    harm_each_file(|_| None);
}

#[test]
fn when_a_bit_of_any_file_flips() {
    harm_each_file(|mut bytes| {
        let place = bytes.len() / 3;
        bytes.get_mut(place).into_iter().for_each(|it| *it ^= 1);
        Some(bytes)
    });
}

#[test]
fn a_list_of_tables_that_is_damaged_or_cut_short_stops_the_start() {
    let folder = saved(&stories()[0]);
    let keyspace = folder.path().join("books/tables/keyspaces/3");
    let current = fs::read(keyspace.join("current")).unwrap();
    let list = keyspace.join(format!(
        "v{}",
        u64::from_le_bytes(*current.first_chunk().unwrap())
    ));
    let whole = fs::read(&list).unwrap();
    for place in 0..whole.len() {
        let mut flipped = whole.clone();
        flipped[place] ^= 1;
        for bytes in [&flipped, &whole[..place]] {
            fs::write(&list, bytes).unwrap();
            assert!(is_damaged(Store::open(folder.path(), MEMORY)));
        }
    }
    fs::write(&list, whole).unwrap();
    open(folder.path()).scrub().unwrap();
}

#[test]
fn a_save_that_one_keyspace_lacks_stops_the_start_though_it_has_later_ones() {
    let folder = saved(&stories()[0]);
    let store = open(folder.path());
    store.disk.space(Space::Ids).remove(marks::key(1)).unwrap();
    drop(store);
    assert!(is_damaged(Store::open(folder.path(), MEMORY)));
}

#[test]
fn a_lost_key_fails_each_scrub_even_after_it_was_answered_again() {
    let story = stories().remove(0);
    let (folder, (row, key)) = (saved(&story), an_answer(&story));
    let store = open(folder.path());
    store.disk.space(Space::Ids).remove(key).unwrap();
    assert!(is_damaged(store.scrub()));
    let mut changes = Tables::default();
    changes.answers.note_change(None, row);
    store
        .save(&story.start, &changes, &[], &Notes::new())
        .unwrap();
    assert!(is_damaged(store.scrub()));
    let copy = tempdir().unwrap();
    assert!(is_damaged(store.checkpoint(copy.path())));
    assert!(!Store::exists(copy.path()).unwrap());
}

#[test]
fn a_lost_key_stops_the_save_that_changes_it_and_all_later_ones() {
    let story = stories().remove(0);
    let (folder, (row, key)) = (saved(&story), an_answer(&story));
    let (store, mut changes) = (open(folder.path()), Tables::default());
    store.disk.space(Space::Ids).remove(key).unwrap();
    changes.answers.note_change(Some(row.clone()), row);
    assert!(is_damaged(store.save(
        &story.start,
        &changes,
        &[],
        &Notes::new()
    )));
    let later = store.save(&story.start, &Tables::default(), &[], &Notes::new());
    assert!(matches!(later, Err(StoreError::Stopped)));
}

#[test]
fn an_old_balance_that_comes_back_fails_the_scrub() {
    let story = stories().remove(0);
    let folder = saved(&story);
    let mut changes = story
        .steps
        .iter()
        .flat_map(|it| it.changes.balances.changes());
    let old = changes.find_map(|it| it.before).unwrap();
    let key = Layout::of("balances").key(&encode(&(&old.customer, old.asset)));
    let store = open(folder.path());
    store
        .disk
        .space(Space::People)
        .insert(key, encode(old))
        .unwrap();
    assert!(is_damaged(store.scrub()));
}
