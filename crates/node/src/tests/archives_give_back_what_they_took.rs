//! `scripts/test archive` runs whole nodes against a real S3 server.

use super::*;

#[test]
fn a_folder_does() {
    let folder = tempfile::tempdir().unwrap();
    let mut config = ArchiveConfig {
        location: Some(".".into()),
        ..ArchiveConfig::default()
    };
    config.start_from(folder.path());
    let archive = config.open().unwrap().unwrap();
    archive.put("ledgers/0/a", vec![1, 2, 3]).unwrap();
    assert_eq!(archive.get("ledgers/0/a").unwrap(), Some(vec![1, 2, 3]));
    assert_eq!(archive.get("ledgers/0/b").unwrap(), None);
    assert_eq!(archive.list("ledgers").unwrap(), ["ledgers/0/a"]);
    assert!(archive.list("ledgers/1").unwrap().is_empty());
    assert!(folder.path().join("ledgers/0/a").exists());
}

#[test]
fn a_request_that_hangs_ends_when_the_archive_is_interrupted() {
    let folder = tempfile::tempdir().unwrap();
    let archive = open_archive(folder.path().to_str().unwrap()).unwrap();
    archive.interrupt_after(Duration::from_millis(1));
    assert!(archive.wait_for::<()>(std::future::pending()).is_err());
}
