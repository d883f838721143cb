//! Carries out `command` faults: what firms' operators would type, run by a shell while the load goes on.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, ensure};
use serde_json::json;
use tokio::process::Command;
use tokio::time::timeout_at;
use trellis_client::api::Address;
use trellis_node::key_file;
use trellis_sim::network::test_key;

use super::Site;
use crate::clock::{Clock, micros, seconds};
use crate::plan::Setting;
use crate::wallets::OPERATOR;
use crate::workload::Action;

/// Runs the commands in order, each once it is due and the one before has ended. Returns the first failure.
pub async fn run_commands(setting: &Setting, site: &Site, clock: Clock) -> anyhow::Result<()> {
    let folder = site.folder.join(OPERATOR);
    let end = clock.instant(micros(setting.workload.duration_s()));
    for episode in &setting.schedule.episodes {
        let (Action::Command(script), at_s) = (&episode.action, episode.from_s) else {
            continue;
        };
        if !folder.exists() {
            write_keys(setting, &folder)?;
        }
        clock.until(micros(at_s)).await;
        let mut shell = shell_in(&folder)?;
        shell
            .env("TRELLIS_NODE", setting.url(episode.targets[0]))
            .env("NETWORK", site.genesis.hash().to_string())
            .args(["-euc", script]);
        let status = timeout_at(end, shell.status())
            .await
            .with_context(|| format!("the command at {at_s} s outlasted the load"))??;
        ensure!(
            status.success(),
            "the command at {at_s} s ended with {status}"
        );
        eprintln!(
            "the command at {at_s} s ended at {:.1} s",
            seconds(clock.now())
        );
    }
    Ok(())
}

/// Each firm's admin key, and a wallet with the key that has money.
fn write_keys(setting: &Setting, folder: &Path) -> anyhow::Result<()> {
    let (keyring, key) = (folder.join("wallet/keys"), test_key(OPERATOR));
    std::fs::create_dir_all(&keyring)?;
    for name in setting.network.file.firms.iter().map(|firm| &firm.name) {
        key_file::write(&folder.join(format!("{name}.key")), &test_key(name))?;
    }
    let contents =
        json!({"version": 1, "address": Address(key.public()), "seed": hex::encode(key.seed())});
    let path = keyring.join(format!("{OPERATOR}.json"));
    std::fs::write(&path, contents.to_string())?;
    Ok(std::fs::set_permissions(
        path,
        Permissions::from_mode(0o600),
    )?)
}

/// A shell that finds the `trellis` that was built with this program.
fn shell_in(folder: &Path) -> anyhow::Result<Command> {
    let ours = std::env::current_exe()?.with_file_name("");
    let path = std::env::var_os("PATH").unwrap_or_default();
    let path = std::env::join_paths([ours].into_iter().chain(std::env::split_paths(&path)))?;
    let mut shell = Command::new("sh");
    shell
        .current_dir(folder)
        .env("PATH", path)
        .env("TRELLIS_HOME", "wallet")
        .stdin(Stdio::null())
        .stdout(std::io::stderr())
        .kill_on_drop(true);
    Ok(shell)
}
