//! It lowers the limit of its whole process, so it has one to itself.

use std::thread;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use trellis_store::{Disk, Folder};

#[test]
fn whatever_needs_a_descriptor_goes_on_once_there_is_one() {
    let root = tempfile::tempdir().unwrap();
    let folder = Folder::new(root.path()).unwrap();
    drop(folder.create("old").unwrap());
    let usual = getrlimit(Resource::Nofile);
    let none = Rlimit {
        current: Some(0),
        ..usual
    };
    setrlimit(Resource::Nofile, none).unwrap();
    thread::scope(|scope| {
        let calls = [
            scope.spawn(|| folder.create("new").map(drop)),
            scope.spawn(|| folder.open("old").map(drop)),
            scope.spawn(|| folder.list().map(drop)),
            scope.spawn(|| folder.sync_names()),
        ];
        thread::sleep(Duration::from_millis(500));
        let are_waiting = calls.iter().all(|it| !it.is_finished());
        setrlimit(Resource::Nofile, usual).unwrap();
        calls.into_iter().for_each(|it| it.join().unwrap().unwrap());
        assert!(are_waiting);
    });
}
