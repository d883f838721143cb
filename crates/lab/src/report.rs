//! How every command ends: `report.json`, and an exit code of 0 (holds), 1 (does not) or 2 (bad input).

use std::fs;
use std::path::Path;
use std::process::ExitCode;

use anyhow::Context;
use serde::Serialize;

/// `T` is the command's own fields, which go beside the two that every report has.
#[derive(Clone, Debug, Serialize)]
pub struct Report<T> {
    pub passed: bool,
    /// How many times a promise was broken.
    pub violations: u64,
    #[serde(flatten)]
    pub fields: T,
}

impl<T: Serialize> Report<T> {
    /// Writes `out/report.json`, and returns the exit code that goes with it.
    pub fn write(&self, out: &Path) -> anyhow::Result<ExitCode> {
        let path = out.join("report.json");
        let text = serde_json::to_string_pretty(self)? + "\n";
        (fs::create_dir_all(out).and_then(|()| fs::write(&path, text)))
            .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(if self.passed {
            ExitCode::SUCCESS
        } else {
            ExitCode::FAILURE
        })
    }
}

/// Add this as context to an error that is the fault of a file or argument, and the program exits with 2.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("bad input")]
pub struct BadInput;

/// Reads and parses a file that the user named. Any failure is [`BadInput`].
pub fn read_input<T>(
    path: &Path,
    parse: impl FnOnce(&str) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let parsed = fs::read_to_string(path)
        .map_err(anyhow::Error::from)
        .and_then(|text| parse(&text));
    parsed
        .with_context(|| path.display().to_string())
        .context(BadInput)
}

pub fn exit_code(outcome: anyhow::Result<ExitCode>) -> ExitCode {
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(if error.is::<BadInput>() { 2 } else { 1 })
    })
}
