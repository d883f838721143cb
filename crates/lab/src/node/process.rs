//! One node's process, as the run that owns it sees it.

use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

use super::Conditions;
use super::ration::Ration;

/// How long a node has to stop by itself when it is asked to.
const STOP_TIMEOUT: Duration = Duration::from_secs(20);

/// All that it takes to start a node, again and again.
#[derive(Clone, Debug)]
pub struct Launch {
    /// `trellis-lab` itself.
    pub program: PathBuf,
    pub config: PathBuf,
    pub network_file: PathBuf,
    /// Its logs are added to this file.
    pub log: PathBuf,
    /// Further arguments of `trellis-lab node`.
    pub arguments: Vec<String>,
}

/// Killed when it is dropped.
pub struct NodeProcess {
    child: Child,
    paused: bool,
    /// The part of the time for which it may run, unless it is paused.
    share: f64,
    ration: Option<Ration>,
}

impl NodeProcess {
    /// With `volatile_disk`, killing it loses whatever it has not synced.
    pub fn start(launch: &Launch, volatile_disk: bool) -> io::Result<NodeProcess> {
        let mut command = Command::new(&launch.program);
        command
            .arg("node")
            .arg("--config")
            .arg(&launch.config)
            .arg("--network")
            .arg(&launch.network_file);
        command
            .args(&launch.arguments)
            .args(volatile_disk.then_some("--volatile-disk"));
        let log = File::options()
            .create(true)
            .append(true)
            .open(&launch.log)?;
        command
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(log);
        Ok(NodeProcess {
            child: command.spawn()?,
            paused: false,
            share: 1.0,
            ration: None,
        })
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    /// `None` while it runs.
    pub fn exit_status(&mut self) -> io::Result<Option<ExitStatus>> {
        let status = self.child.try_wait()?;
        self.ration.take_if(|_| status.is_some());
        Ok(status)
    }

    pub fn set_conditions(&mut self, conditions: &Conditions) -> io::Result<()> {
        let line = serde_json::to_string(conditions)? + "\n";
        self.child
            .stdin
            .as_mut()
            .ok_or(io::ErrorKind::BrokenPipe)?
            .write_all(line.as_bytes())
    }

    pub fn set_paused(&mut self, paused: bool) -> io::Result<()> {
        (self.paused, self.ration) = (paused, None);
        self.signal(if paused { Signal::STOP } else { Signal::CONT })?;
        if !paused && self.share < 1.0 && self.exit_status()?.is_none() {
            self.ration = Some(Ration::impose(Pid::from_child(&self.child), self.share));
        }
        Ok(())
    }

    /// Leaves it this share of its processors.
    pub fn set_share(&mut self, share: f64) -> io::Result<()> {
        match std::mem::replace(&mut self.share, share) == share {
            true => Ok(()),
            false => self.set_paused(self.paused),
        }
    }

    /// Asks it to stop, as an operator would. `None` if it did not in time.
    pub fn stop(mut self) -> io::Result<Option<ExitStatus>> {
        self.set_share(1.0)?;
        self.signal(Signal::TERM)?;
        let asked = Instant::now();
        while self.exit_status()?.is_none() && asked.elapsed() < STOP_TIMEOUT {
            std::thread::sleep(Duration::from_millis(10));
        }
        self.exit_status()
    }

    fn signal(&mut self, signal: Signal) -> io::Result<()> {
        // Once it has been waited for, its number may be another process's.
        if self.exit_status()?.is_none() {
            kill_process(Pid::from_child(&self.child), signal)?;
        }
        Ok(())
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        self.ration = None;
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
