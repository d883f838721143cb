//! One node under its share of a schedule.

use std::fs;
use std::path::PathBuf;
use std::process::ExitStatus;
use std::sync::Arc;

use anyhow::{Context, bail};
use trellis_node::NodeConfig;

use super::old_disk::{copy_at_one_instant, unless_gone};
use super::{Episode, Schedule};
use crate::node::{Conditions, Launch, NodeProcess};
use crate::workload::{Action, DiskFate};

/// Owns a node's process from the first start to the last stop. Call [`FaultedNode::inject_faults`] at each of its moments.
pub struct FaultedNode {
    schedule: Arc<Schedule>,
    node: usize,
    launch: Launch,
    /// What it runs until its upgrade, if it has one to come.
    old_program: Option<PathBuf>,
    data: PathBuf,
    process: Option<NodeProcess>,
    paused: bool,
    conditions: Conditions,
}

impl FaultedNode {
    /// Starts the node, healthy, unless it is a latecomer.
    pub fn new(
        schedule: Arc<Schedule>,
        node: usize,
        launch: Launch,
        old_program: Option<PathBuf>,
    ) -> anyhow::Result<FaultedNode> {
        let data = NodeConfig::load(&launch.config)?.data;
        let mut faulted = FaultedNode {
            schedule,
            node,
            launch,
            old_program,
            data,
            process: None,
            paused: false,
            conditions: Conditions::default(),
        };
        if !faulted.schedule.is_latecomer(node) {
            faulted.start(f64::NEG_INFINITY)?;
        }
        Ok(faulted)
    }

    /// The times at which something is done to it, in seconds from the start of the run, in order.
    pub fn moments(&self) -> Vec<f64> {
        let moments_of = |(_, episode): (_, &Episode)| {
            [
                Some(episode.from_s),
                Some(episode.until_s),
                copy_at(episode),
            ]
        };
        let mut moments: Vec<f64> = episodes_of(&self.schedule, self.node)
            .flat_map(moments_of)
            .flatten()
            .collect();
        moments.sort_by(f64::total_cmp);
        moments.dedup();
        moments
    }

    /// Does what is due at `at_s`, which is one of its moments. It blocks while folders are copied or removed.
    pub fn inject_faults(&mut self, at_s: f64) -> anyhow::Result<()> {
        self.check_alive()?;
        let schedule = self.schedule.clone();
        for (number, episode) in episodes_of(&schedule, self.node) {
            let copy = self.data.with_extension(format!("old-{number}"));
            if copy_at(episode) == Some(at_s) {
                let mut running = self.process.as_mut().filter(|_| !self.paused);
                let freeze = |frozen| {
                    running
                        .as_mut()
                        .map_or(Ok(()), |process| process.set_paused(frozen))
                };
                copy_at_one_instant(&self.data, &copy, freeze)
                    .context("cannot copy its data folder")?;
            }
            if let (Action::Kill(fate), true) = (&episode.action, episode.from_s == at_s) {
                self.kill(*fate, copy)
                    .context("cannot replace its data folder")?;
            }
            if episode.action == Action::Upgrade && episode.from_s == at_s {
                self.stop()?;
            }
        }
        let is_under =
            |wanted: fn(&Action) -> bool| schedule.actions_on(self.node, at_s).any(wanted);
        let (dead, paused) = (
            is_under(|is| matches!(is, Action::Kill(_))),
            is_under(|is| *is == Action::Pause),
        );
        if self.process.is_none() && !dead {
            self.start(at_s)?;
        }
        let Some(process) = &mut self.process else {
            return Ok(());
        };
        let conditions = schedule.conditions(self.node, at_s);
        if conditions != self.conditions {
            process.set_conditions(&conditions)?;
        }
        if paused != self.paused {
            process.set_paused(paused)?;
        }
        process.set_share(schedule.share(self.node, at_s))?;
        (self.conditions, self.paused) = (conditions, paused);
        Ok(())
    }

    /// The id of its process, unless a fault has killed it.
    pub fn process_id(&self) -> Option<u32> {
        self.process.as_ref().map(NodeProcess::id)
    }

    /// Fails if the node has ended without being killed.
    pub fn check_alive(&mut self) -> anyhow::Result<()> {
        match self
            .process
            .as_mut()
            .map(NodeProcess::exit_status)
            .transpose()?
            .flatten()
        {
            Some(status) => bail!(
                "it ended by itself, with {status}; see {}",
                self.launch.log.display()
            ),
            None => Ok(()),
        }
    }

    /// Stops the node as an operator would, and fails unless that goes cleanly.
    pub fn stop(&mut self) -> anyhow::Result<()> {
        self.check_alive()?;
        let Some(mut process) = self.process.take() else {
            return Ok(());
        };
        process.set_paused(false)?;
        if !process.stop()?.as_ref().is_some_and(ExitStatus::success) {
            bail!(
                "it did not stop cleanly on SIGTERM; see {}",
                self.launch.log.display()
            );
        }
        Ok(())
    }

    fn kill(&mut self, fate: DiskFate, copy: PathBuf) -> std::io::Result<()> {
        self.process = None;
        if matches!(fate, DiskFate::Empty | DiskFate::Old { .. }) {
            unless_gone(fs::remove_dir_all(&self.data))?;
        }
        if matches!(fate, DiskFate::Old { .. }) {
            fs::rename(copy, &self.data)
        } else {
            Ok(())
        }
    }

    /// The way in which this process will be killed decides what kind of disk it gets.
    fn start(&mut self, at_s: f64) -> anyhow::Result<()> {
        let mut later =
            episodes_of(&self.schedule, self.node).filter(|(_, episode)| episode.from_s > at_s);
        let next_kill = later.find(|(_, episode)| matches!(episode.action, Action::Kill(_)));
        let volatile =
            next_kill.is_some_and(|(_, episode)| episode.action == Action::Kill(DiskFate::Synced));
        let mut launch = self.launch.clone();
        let is_yet_to_upgrade = |(_, episode): (_, &Episode)| {
            episode.action == Action::Upgrade && episode.from_s > at_s
        };
        if let Some(old) = &self.old_program
            && episodes_of(&self.schedule, self.node).any(is_yet_to_upgrade)
        {
            launch.program.clone_from(old);
        }
        self.process =
            Some(NodeProcess::start(&launch, volatile).context("cannot start its process")?);
        (self.paused, self.conditions) = (false, Conditions::default());
        Ok(())
    }
}

/// Each with its number in the schedule.
fn episodes_of(schedule: &Schedule, node: usize) -> impl Iterator<Item = (usize, &Episode)> {
    schedule
        .episodes
        .iter()
        .enumerate()
        .filter(move |(_, episode)| episode.targets.contains(&node))
}

/// When the disk that this episode brings back must be copied.
fn copy_at(episode: &Episode) -> Option<f64> {
    let Action::Kill(DiskFate::Old { age_s }) = episode.action else {
        return None;
    };
    Some((episode.from_s - age_s).max(0.0))
}
