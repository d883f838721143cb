use std::path::Path;

use trellis_store::{Disk, Folder};

use crate::node::volatile_disk::VolatileDisk;

/// The disk as a process that has just started finds it.
fn boot(path: &Path) -> VolatileDisk {
    VolatileDisk::over(Folder::new(path).unwrap()).unwrap()
}

fn content(disk: &VolatileDisk, name: &str) -> Option<Vec<u8>> {
    let file = disk.open(name).unwrap()?;
    let mut bytes = vec![0xff; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    Some(bytes)
}

#[test]
fn a_write_is_seen_at_once_but_survives_only_if_synced() {
    let folder = tempfile::tempdir().unwrap();
    let disk = boot(folder.path());
    let file = disk.create("log").unwrap();
    disk.sync_names().unwrap();
    file.write_at(0, b"saved").unwrap();
    file.sync().unwrap();
    file.write_at(3, b"EDIT").unwrap();
    file.write_at(9, b"!").unwrap();
    assert_eq!(content(&disk, "log").unwrap(), b"savEDIT\0\0!");
    assert!(file.read_at(9, &mut [0; 2]).is_err());

    assert_eq!(content(&boot(folder.path()), "log").unwrap(), b"saved");
}

#[test]
fn a_change_of_names_survives_only_if_the_names_were_synced() {
    let folder = tempfile::tempdir().unwrap();
    let disk = boot(folder.path());
    for name in ["kept", "draft"] {
        disk.create(name).unwrap();
    }
    disk.rename("draft", "whole").unwrap();
    disk.sync_names().unwrap();
    disk.create("new").unwrap().sync().unwrap();
    disk.rename("whole", "moved").unwrap();
    disk.remove("kept").unwrap();
    assert_eq!(disk.list().unwrap(), ["moved", "new"]);

    assert_eq!(boot(folder.path()).list().unwrap(), ["kept", "whole"]);
}
