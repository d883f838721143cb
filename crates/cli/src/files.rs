//! Reading and writing the small files that people pass around, with errors that name them.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn read_text(path: &Path) -> Result<String> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    // Programs on Windows begin UTF-8 with a byte order mark.
    Ok(text.trim_start_matches('\u{feff}').into())
}

/// `what` the file should be, with its article.
pub fn read_json<T: DeserializeOwned>(path: &Path, what: &str) -> Result<T> {
    serde_json::from_str(&read_text(path)?)
        .with_context(|| format!("{} is not {what}", path.display()))
}

pub fn read_toml<T: DeserializeOwned>(path: &Path, what: &str) -> Result<T> {
    toml::from_str(&read_text(path)?).with_context(|| format!("{} is not {what}", path.display()))
}

pub fn write_text(path: &Path, text: &str) -> Result<()> {
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}

/// After a crash the file is whole or absent.
pub fn write_durably(path: &Path, text: &str) -> Result<()> {
    let write = || -> std::io::Result<()> {
        let draft = path.with_extension("new");
        fs::write(&draft, text)?;
        fs::File::open(&draft)?.sync_all()?;
        fs::rename(&draft, path)?;
        fs::File::open(std::path::absolute(path)?.with_file_name("."))?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

pub fn write_json(path: &Path, item: &impl Serialize) -> Result<()> {
    write_text(path, &json_text(item)?)
}

/// For a file that collects signatures. If the write fails, the file stays as it was.
pub fn rewrite_json(path: &Path, item: &impl Serialize) -> Result<()> {
    write_durably(&path.canonicalize()?, &json_text(item)?)
}

fn json_text(item: &impl Serialize) -> Result<String> {
    Ok(serde_json::to_string_pretty(item)? + "\n")
}

pub fn make_folder(path: &Path) -> Result<()> {
    fs::create_dir_all(path).with_context(|| format!("cannot make the folder {}", path.display()))
}

pub fn make_folder_durably(path: &Path) -> Result<()> {
    trellis_client::folders::make_durably(path)
        .with_context(|| format!("cannot make the folder {}", path.display()))
}
