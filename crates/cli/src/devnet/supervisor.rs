//! Keeping a devnet's processes as its folder says they should be.
//!
//! Each node stops when its standard input closes, and only this process holds the other end. So none outlives the
//! devnet, even if that is killed outright.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use super::layout::{DevNode, Devnet, POLL, Program};
use super::rail;
use crate::files;
use crate::founding::init::CONFIG;

/// How long a node gets to stop by itself.
const GRACE: Duration = Duration::from_secs(10);

pub struct Supervisor<'a> {
    devnet: &'a Devnet,
    running: Vec<Option<Child>>,
}

impl Supervisor<'_> {
    pub fn start(devnet: &Devnet) -> Result<Supervisor<'_>> {
        let mut supervisor = Supervisor {
            devnet,
            running: Vec::new(),
        };
        for node in devnet.processes() {
            let _ = fs::remove_file(devnet.file(node, "stopped"));
            supervisor.running.push(Some(spawn(devnet, node)?));
        }
        Ok(supervisor)
    }

    /// Stops and starts nodes as they are marked. When one ends unasked, it is marked as stopped and reported.
    pub async fn until_a_node_dies(&mut self) -> Result<String> {
        let devnet = self.devnet;
        loop {
            tokio::time::sleep(POLL).await;
            for (node, running) in devnet.processes().zip(&mut self.running) {
                let is_wanted = !devnet.file(node, "stopped").exists();
                let Some(child) = running else {
                    *running = is_wanted.then(|| spawn(devnet, node)).transpose()?;
                    continue;
                };
                if let Some(status) = child.try_wait()? {
                    let was_asked = child.stdin.is_none();
                    *running = None;
                    if !was_asked {
                        files::write_text(&devnet.file(node, "stopped"), "")?;
                    }
                    let _ = fs::remove_file(devnet.file(node, "pid"));
                    if !was_asked {
                        let log = fs::read_to_string(devnet.file(node, "log")).unwrap_or_default();
                        return Ok(format!(
                            "{} ended ({status}). Its last words: {}",
                            node.name,
                            log.lines().last().unwrap_or("none")
                        ));
                    }
                } else if !is_wanted {
                    child.stdin = None;
                }
            }
        }
    }
}

fn spawn(devnet: &Devnet, node: &DevNode) -> Result<Child> {
    let log = File::options()
        .create(true)
        .append(true)
        .open(devnet.file(node, "log"))?;
    let own = |program: &str, config: &str| {
        let mut command = Command::new(std::env::current_exe()?);
        command.args([program, "--stop-with-stdin"]);
        command.arg(devnet.file(node, config));
        anyhow::Ok(command)
    };
    let mut command = match node.program {
        Program::Node => own("node", CONFIG)?,
        Program::Gateway => own("gateway", crate::gateway::CONFIG)?,
        Program::Core => rail::command(devnet, node)?,
    };
    // In a group of its own, a node hears of Ctrl-C from this process alone.
    command
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .stderr(log)
        .process_group(0);
    let child = command.spawn().with_context(|| {
        format!(
            "cannot start {} with {:?}",
            node.name,
            command.get_program()
        )
    })?;
    files::write_text(&devnet.file(node, "pid"), &child.id().to_string())?;
    Ok(child)
}

impl Drop for Supervisor<'_> {
    fn drop(&mut self) {
        self.running
            .iter_mut()
            .flatten()
            .for_each(|child| child.stdin = None);
        let asked = Instant::now();
        for (node, running) in self.devnet.processes().zip(&mut self.running) {
            let Some(child) = running else { continue };
            while matches!(child.try_wait(), Ok(None)) && asked.elapsed() < GRACE {
                std::thread::sleep(POLL / 10);
            }
            let _ = (
                child.kill(),
                child.wait(),
                fs::remove_file(self.devnet.file(node, "pid")),
            );
        }
    }
}
