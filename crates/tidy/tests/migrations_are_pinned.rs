//! A gateway refuses books that were made with another text of a migration, and a program of that release would not know one
//! that was slipped in between. So the SQL layout changes only by a migration with a higher number than all that are pinned.
//!
//! If it fails, see `docs/formats.md`.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

const DATABASES: [&str; 2] = ["postgres", "sqlite"];

/// The hash of each file, by its name.
fn migrations(folder: &Path) -> BTreeMap<String, String> {
    let files = fs::read_dir(folder).unwrap().map(Result::unwrap);
    let hashed = files.map(|file| {
        let hash = blake3::hash(&fs::read(file.path()).unwrap());
        (file.file_name().into_string().unwrap(), hash.to_string())
    });
    hashed.collect()
}

#[test]
fn to_the_texts_of_the_last_release() {
    let tidy = Path::new(env!("CARGO_MANIFEST_DIR"));
    for database in DATABASES {
        let found = migrations(&tidy.join("../gateway/migrations").join(database));
        let found = String::from_iter(found.iter().map(|(name, hash)| format!("{name} {hash}\n")));
        let path = tidy.join(format!("tests/pinned_{database}.txt"));
        if std::env::var_os("WRITE_VECTORS").is_some() {
            fs::write(&path, &found).unwrap();
        }
        let pinned = fs::read_to_string(path).unwrap();
        assert!(
            !pinned.is_empty() && found.starts_with(&pinned),
            "{database}'s migrations must begin with\n{pinned}and are\n{found}"
        );
    }
}
