use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use trellis_replica::History;

use super::chain::{Chain, OWNERS, Running, owner};
use super::reads_match_the_ledgers::assert_holdings_and_places;
use crate::index::{IndexError, Reader};

fn indexed(seed: u64, strangers: usize, folder: &Path) -> Chain {
    let mut chain = Chain::new(seed, strangers);
    let running = Running::start(folder, &chain);
    for _ in 0..4 {
        chain.close(20);
        running.catch_up(&chain);
    }
    chain
}

/// Asks until the indexes have mended themselves, and then holds them to the model.
fn assert_mends(chain: &Chain, running: &Running) {
    running.index.extend_to(chain.log.tip());
    let ask = |reader: &Reader| {
        (0..OWNERS).try_for_each(|number| reader.holdings(&owner(number), |_| ()))?;
        chain
            .places
            .iter()
            .try_for_each(|(id, _)| reader.place(id).map(drop))
    };
    let deadline = Instant::now() + Duration::from_secs(120);
    while let Err(error) = running.index.read(&chain.tip(), ask) {
        assert!(Instant::now() < deadline, "{error}");
        std::thread::sleep(Duration::from_millis(20));
    }
    assert_holdings_and_places(chain, &running.index, chain.log.tip());
}

pub fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    paths
        .flat_map(|path| {
            if path.is_dir() {
                files(&path)
            } else {
                vec![path]
            }
        })
        .collect()
}

#[test]
fn a_restart_goes_on_from_where_the_indexes_were() {
    let folder = tempfile::tempdir().unwrap();
    let mut chain = indexed(1, 0, folder.path());
    for _ in 0..2 {
        let running = Running::start(folder.path(), &chain);
        assert_eq!(running.next_report(), Some(chain.log.tip()));
        chain.close(20);
        running.catch_up(&chain);
        assert_holdings_and_places(&chain, &running.index, chain.log.tip());
    }
}

#[test]
fn the_indexes_of_another_log_are_made_again() {
    let folder = tempfile::tempdir().unwrap();
    indexed(1, 0, folder.path());
    let other = indexed(2, 0, tempfile::tempdir().unwrap().path());
    assert_mends(&other, &Running::start(folder.path(), &other));
}

#[test]
fn damage_to_any_file_costs_time_but_no_right_answer() {
    let folder = tempfile::tempdir().unwrap();
    let chain = indexed(1, 0, folder.path());
    let damages: [fn(&mut Vec<u8>); 3] = [
        |bytes| bytes.truncate(bytes.len() / 2),
        |bytes| {
            bytes
                .iter_mut()
                .skip(100)
                .take(1)
                .for_each(|byte| *byte ^= 1)
        },
        |bytes| {
            bytes
                .iter_mut()
                .rev()
                .skip(9)
                .take(1)
                .for_each(|byte| *byte ^= 0x40)
        },
    ];
    let originals = files(folder.path());
    std::thread::scope(|threads| {
        for (victim, damage) in originals
            .iter()
            .flat_map(|victim| damages.map(|damage| (victim, damage)))
        {
            let (chain, originals, folder) = (&chain, &originals, folder.path());
            threads.spawn(move || {
                let copy = tempfile::tempdir().unwrap();
                for original in originals {
                    let (mut bytes, to) = (
                        fs::read(original).unwrap(),
                        original.strip_prefix(folder).unwrap(),
                    );
                    if original == victim {
                        damage(&mut bytes);
                    }
                    fs::create_dir_all(copy.path().join(to).parent().unwrap()).unwrap();
                    fs::write(copy.path().join(to), bytes).unwrap();
                }
                assert_mends(chain, &Running::start(copy.path(), chain));
            });
        }
    });
}

#[test]
fn a_large_genesis_is_indexed_when_first_asked_for_and_again_when_damaged() {
    let folder = tempfile::tempdir().unwrap();
    let chain = indexed(1, 90_000, folder.path());
    let file = folder.path().join("founders");
    assert!(!file.exists());
    for _ in 0..2 {
        let running = Running::start(folder.path(), &chain);
        running.catch_up(&chain);
        let first = running
            .index
            .read(&chain.tip(), |reader| reader.holdings(&owner(1), |_| ()));
        assert!(matches!(first, Err(IndexError::IndexingGenesis)));
        assert_mends(&chain, &running);
        fs::write(&file, &fs::read(&file).unwrap()[..40_960]).unwrap();
    }
}
