//! The `trellis-lab` program itself, with real nodes.

mod a_capacity_run_reports;
mod a_latecomer_catches_up;
mod a_run_passes_and_reports;
mod a_run_shows_where_the_time_went;
mod gateways_as_firms_run_them;
mod gateways_keep_their_promises;
mod hosts_run_by_the_clock;

use std::path::{Path, PathBuf};
use std::process::Command;

/// Runs at the top of the repository, so that `networks/` and `workloads/` are at hand.
fn lab(arguments: &str, folder: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_trellis-lab"));
    command.current_dir(PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("../.."));
    command.args(
        arguments
            .split_whitespace()
            .map(|word| word.replace("DIR", folder.to_str().unwrap())),
    );
    command
}

/// Returns what it printed.
fn expect_exit(code: i32, arguments: &str, folder: &Path) -> String {
    let output = lab(arguments, folder).output().unwrap();
    let printed = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert_eq!(output.status.code(), Some(code), "{arguments}\n{printed}");
    printed
}

fn report_in(folder: &Path) -> serde_json::Value {
    serde_json::from_slice(&std::fs::read(folder.join("report.json")).unwrap()).unwrap()
}
