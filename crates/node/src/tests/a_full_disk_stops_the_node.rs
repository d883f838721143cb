use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use trellis_ledger::Header;
use trellis_store::{Folder, Options, read_history};

use super::alone::{Call, found_alone, step_in};
use super::key;
use crate::{DataFolder, run};

#[test]
fn with_a_clear_message_and_with_room_again_it_goes_on_from_the_same_ledgers() {
    let root = tempfile::tempdir().unwrap();
    let config = found_alone(root.path());
    let folder = || Folder::new(DataFolder::store_in(&config.data)).unwrap();
    let headers_once_full = || -> Vec<Header> {
        let writes = AtomicUsize::new(0);
        let cramped = step_in(move |call| {
            match call == Call::Write && writes.fetch_add(1, Ordering::Relaxed) >= 100 {
                true => Err(io::ErrorKind::StorageFull.into()),
                false => Ok(()),
            }
        });
        let stopped = run(config.clone(), cramped).unwrap_err();
        assert!(
            stopped.to_string().starts_with("the disk is full"),
            "{stopped}"
        );
        let history = read_history(Arc::new(folder()), Options::new(&key("solo-1"))).unwrap();
        (1..=history.tip())
            .map(|sequence| history.header(sequence).unwrap().unwrap())
            .collect()
    };
    let (first, second) = (headers_once_full(), headers_once_full());
    assert!(!first.is_empty() && second.len() > first.len() && second.starts_with(&first));
}

#[test]
fn a_start_that_finds_the_disk_full_is_worth_trying_again() {
    let root = tempfile::tempdir().unwrap();
    let full = step_in(|_| Err(io::ErrorKind::StorageFull.into()));
    let stopped = run(found_alone(root.path()), full).unwrap_err();
    assert!(matches!(stopped, crate::NodeError::Open(_)), "{stopped}");
    assert!(stopped.may_pass());
}
