//! Checking the embedded store's lists of its tables, which it writes with a checksum but reads without.
//!
//! It deletes any table that a list does not name, so one flipped bit there would drop entries without a sign. All else
//! that it reads is checked: each table says which one it is, and each block has a checksum.

use std::path::Path;
use std::{fs, io};

use borsh::BorshDeserialize;
use xxhash_rust::xxh3::xxh3_128;

/// Call it before the store in `folder` is opened. It is no error if there is none yet.
pub fn check_lists(folder: &Path) -> io::Result<()> {
    let keyspaces = match fs::read_dir(folder.join("keyspaces")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        listed => listed?,
    };
    for keyspace in keyspaces {
        let keyspace = keyspace?.path();
        // The file `current` has the number of the present list, and its checksum.
        let current = fs::read(keyspace.join("current"))?;
        let (number, checksum) = <(u64, u128)>::deserialize(&mut &current[..])?;
        let list = keyspace.join(format!("v{number}"));
        if xxh3_128(&fs::read(&list)?) != checksum {
            let cause = format!("{} is damaged", list.display());
            return Err(io::Error::other(cause));
        }
    }
    Ok(())
}
