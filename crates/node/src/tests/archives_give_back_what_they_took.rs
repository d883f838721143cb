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

#[test]
fn a_start_and_the_replica_wait_only_once_for_an_archive_that_hangs() {
    let folder = tempfile::tempdir().unwrap();
    let archive = open_archive(folder.path().to_str().unwrap()).unwrap();
    impatiently(|| {
        assert!(archive.wait_for::<()>(std::future::pending()).is_err());
        assert!(archive.get("genesis").is_err(), "it was asked again");
    });
    assert_eq!(archive.get("genesis").unwrap(), None);
}

#[test]
fn a_folder_that_is_mounted_late_is_used_from_then_on() {
    let root = tempfile::tempdir().unwrap();
    let folder = root.path().join("north");
    let config = ArchiveConfig {
        location: Some(folder.to_string_lossy().into()),
        ..ArchiveConfig::default()
    };
    let archive = config.open().unwrap().unwrap();
    assert!(archive.put("marks/a", vec![1]).is_err() && !folder.exists());
    std::fs::create_dir(&folder).unwrap();
    archive.put("marks/a", vec![1]).unwrap();
}

#[test]
fn a_prefix_is_used_as_it_is_written_unless_an_archive_is_under_its_encoded_form() {
    for stored_under in ["zürich/~a", "z%C3%BCrich/%7Ea"] {
        let bucket: Arc<dyn ObjectStore> = Arc::new(object_store::memory::InMemory::new());
        let archive = Objects::new("s3://history/zürich/~a/", Some(bucket.clone())).unwrap();
        let key = Key::parse(format!("{stored_under}/genesis")).unwrap();
        let copy = async move { bucket.put(&key, vec![1].into()).await };
        archive.wait_for(copy).unwrap();
        assert_eq!(archive.get("genesis").unwrap(), Some(vec![1]));
        archive.put("ledgers/a", vec![2]).unwrap();
        assert_eq!(archive.list("ledgers").unwrap(), ["ledgers/a"]);
    }
}

#[test]
fn an_archive_that_is_slow_or_hangs_holds_none_of_the_apis_workers() {
    let folder = tempfile::tempdir().unwrap();
    let archive = open_archive(folder.path().to_str().unwrap()).unwrap();
    let (workers, began) = (Arc::new(tokio::sync::Semaphore::new(8)), Instant::now());
    let (gave_up, give_ups) = &mpsc::channel();
    std::thread::scope(|scope| {
        for worker in [(); 8].map(|()| workers.clone().try_acquire_owned().unwrap()) {
            let read = || archive.wait_for::<()>(std::future::pending());
            scope
                .spawn(move || gave_up.send(crate::archive_readers::work_for_client(worker, read)));
        }
        while workers.available_permits() < 8 && began.elapsed().as_secs() < 60 {
            std::thread::sleep(Duration::from_millis(10));
        }
        let free = workers.available_permits();
        let are_refused = (0..4).all(|_| give_ups.recv_timeout(Duration::from_secs(60)).is_ok());
        archive.interrupt_after(Duration::ZERO);
        assert_eq!(free, 8);
        assert!(are_refused, "those beyond the four readers wait for ever");
    });
}
