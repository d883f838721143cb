//! Other programs: commands that are waited for, and servers that faults befall.

use std::fs::File;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process};

use crate::measure::{anonymous_mb, family_cpu_s};

/// Returns what it printed.
pub async fn output_of(command: Command) -> anyhow::Result<String> {
    let words = format!("{command:?}");
    let mut command = tokio::process::Command::from(command);
    let output = command.stdin(Stdio::null()).kill_on_drop(true).output();
    let output = output
        .await
        .with_context(|| format!("cannot run {words}"))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{words} failed: {complaint}");
    Ok(String::from_utf8(output.stdout)?)
}

/// One process at a time, which is killed when this is dropped.
pub struct Server {
    child: Option<Child>,
    /// The signal that ends it at once.
    killer: Signal,
    ended_cpu_s: f64,
    /// It is emptied at the first start only.
    log: Option<File>,
}

impl Server {
    pub fn killed_by(killer: Signal) -> Server {
        Server {
            child: None,
            killer,
            ended_cpu_s: 0.0,
            log: None,
        }
    }

    pub fn start(&mut self, mut command: Command, log: &Path) -> anyhow::Result<()> {
        self.kill();
        let log = self.log.take().map_or_else(|| File::create(log), Ok)?;
        command
            .stdin(Stdio::piped())
            .stdout(log.try_clone()?)
            .stderr(log.try_clone()?);
        self.log = Some(log);
        let child = command.spawn();
        self.child = Some(child.with_context(|| format!("cannot start {command:?}"))?);
        Ok(())
    }

    pub fn kill(&mut self) {
        self.ended_cpu_s = self.cpu_s();
        self.signal(self.killer);
        if let Some(mut child) = self.child.take() {
            _ = child.wait();
        }
    }

    pub fn signal(&mut self, signal: Signal) {
        // Once it has been waited for, its number may be another process's.
        if !self.has_ended()
            && let Some(child) = &self.child
        {
            _ = kill_process(Pid::from_child(child), signal);
        }
    }

    /// By itself, that is.
    pub fn has_ended(&mut self) -> bool {
        (self.child.as_mut()).is_some_and(|child| !matches!(child.try_wait(), Ok(None)))
    }

    /// Of all its processes so far, and their children.
    pub fn cpu_s(&self) -> f64 {
        let running = self.child.as_ref().and_then(|it| family_cpu_s(it.id()));
        self.ended_cpu_s + running.unwrap_or(0.0)
    }

    pub fn memory_mb(&self) -> f64 {
        (self.child.as_ref().and_then(|it| anonymous_mb(it.id()))).unwrap_or(0.0)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.kill();
    }
}
