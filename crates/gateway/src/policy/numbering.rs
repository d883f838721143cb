//! What the gateway writes into its own `gateway.toml`.
//!
//! A file with the log's `revision` passes for an edit of the newest. So it gets that number only once the log has its edit, which
//! a twin's may overtake. Until then a comment names the edit. If the log turns out to have that one, the file counts as numbered,
//! even if the gateway has died or the file has been edited again meanwhile.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::path::PathBuf;

use serde::Deserialize;

use crate::config::{Config, Fingerprint, RECORDING, modified_ms};

pub struct Numbering {
    path: PathBuf,
    /// When it was last written, if nobody else has done so since.
    modified_ms: u64,
}

impl Numbering {
    pub fn of(config: &Config) -> Numbering {
        Numbering {
            path: config.path.clone(),
            modified_ms: config.modified_ms,
        }
    }

    /// Returns whether it could.
    pub fn note_edit(&mut self, edit: Fingerprint) -> bool {
        let line = format!("{RECORDING}{}\n", hex::encode(edit));
        self.rewrite(|text| Ok(format!("{line}{}", text.replace(&line, ""))))
    }

    pub fn write_revision(&mut self, revision: u64) -> bool {
        #[derive(Deserialize)]
        struct Numbered {
            revision: Option<toml::Spanned<u64>>,
        }
        self.rewrite(|text| {
            let lines = text.split_inclusive('\n');
            let mut text = String::from_iter(lines.filter(|it| !it.starts_with(RECORDING)));
            let found: Numbered = toml::from_str(&text).map_err(|_| io::ErrorKind::InvalidData)?;
            match found.revision.map(|it| it.span()) {
                Some(at) => text.replace_range(at, &revision.to_string()),
                None => text.insert_str(0, &format!("revision = {revision}\n")),
            }
            Ok(text)
        })
    }

    fn rewrite(&mut self, change: impl FnOnce(&str) -> io::Result<String>) -> bool {
        let written = self.try_to_rewrite(change);
        if let Err(error) = &written {
            tracing::info!(%error, "cannot raise `revision` in gateway.toml, so an older file is told by its time");
        }
        written.is_ok()
    }

    /// In place, so that the file keeps its owner and its mode.
    fn try_to_rewrite(
        &mut self,
        change: impl FnOnce(&str) -> io::Result<String>,
    ) -> io::Result<()> {
        let (path, old) = (&self.path, fs::read_to_string(&self.path)?);
        if fs::metadata(path)?.permissions().readonly() {
            return Err(io::ErrorKind::PermissionDenied.into());
        } else if modified_ms(path)? != self.modified_ms {
            return Err(io::Error::other("it has changed since it was read"));
        }
        let (mark, text) = old.split_at(old.len() - old.trim_start_matches('\u{feff}').len());
        let new = format!("{mark}{}", change(text)?);
        // A crash before the file is cut then leaves nothing of the old end.
        let padding = "\n".repeat(old.len().saturating_sub(new.len()));
        let mut file = OpenOptions::new().write(true).open(path)?;
        file.write_all(format!("{new}{padding}").as_bytes())?;
        if !padding.is_empty() {
            file.set_len(new.len() as u64)?;
        }
        self.modified_ms = modified_ms(path)?;
        file.sync_all()
    }
}
