//! A fault as a workload asks for it: when, what, and to whom.

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use super::Selector;
use super::ranges::{check_amount, check_positive, check_share};

#[derive(Clone, Debug)]
pub struct Fault {
    pub at_s: f64,
    pub action: Action,
    pub target: Selector,
    /// `None` lasts until the last phase ends.
    pub for_s: Option<f64>,
    /// At least 1.
    pub times: u32,
    /// 0 unless it repeats.
    pub every_s: f64,
    pub catch_up_s: Option<f64>,
    /// It is put off until no running validator of the host is still starting, catching up or fenced.
    pub once_all_vote: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Kill(DiskFate),
    Pause,
    Partition {
        one_way: bool,
    },
    Lag {
        delay_ms: u64,
        loss: f64,
    },
    /// The target keeps this share of its processors.
    Starve {
        keep: f64,
    },
    Throttle {
        mbit_s: f64,
    },
    /// This share of the target's syncs take `sync_ms`, or without that hang.
    SlowDisk {
        sync_ms: Option<u64>,
        share: f64,
    },
    Lie(LieMode),
    Trust {
        need: f64,
        trusts: Selector,
        expected: Expected,
    },
    /// The target runs the older program until then. It is stopped as an operator would, and started with this one.
    Upgrade,
    /// A shell script, for which the target is the node to ask.
    Command(String),
}

/// What must become of the edits of one `trust` fault.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Expected {
    pub must_apply: bool,
    /// Exactly so many take effect, and the others are refused with a witness.
    pub applied: Option<usize>,
    pub within_ledgers: Option<u64>,
}

/// What a killed node finds on its disk when it starts again.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DiskFate {
    Kept,
    Synced,
    Empty,
    Old { age_s: f64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LieMode {
    Equivocate,
    Withhold,
    Invalid,
    BadHistory,
    Flood,
}

#[derive(Deserialize)]
pub(super) struct FaultEntry {
    at_s: f64,
    target: Selector,
    for_s: Option<f64>,
    times: Option<u32>,
    every_s: Option<f64>,
    catch_up_s: Option<f64>,
    #[serde(default)]
    once_all_vote: bool,
    /// Read in a second step, because serde cannot refuse unknown keys in a flattened enum.
    #[serde(flatten)]
    action: toml::Table,
}

#[derive(Deserialize)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
enum ActionEntry {
    Kill {
        disk: Option<DiskEntry>,
        disk_age_s: Option<f64>,
    },
    Pause {},
    Partition {
        one_way: Option<bool>,
    },
    Lag {
        delay_ms: Option<u64>,
        loss: Option<f64>,
    },
    Starve {
        keep: f64,
    },
    Throttle {
        mbit_s: f64,
    },
    SlowDisk {
        sync_ms: u64,
        share: Option<f64>,
    },
    HungDisk {},
    Lie {
        mode: LieMode,
    },
    Trust {
        need: f64,
        trusts: Selector,
        must_apply: Option<bool>,
        applied: Option<usize>,
        within_ledgers: Option<u64>,
    },
    Upgrade {},
    Command {
        run: String,
    },
}

#[derive(Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
enum DiskEntry {
    Kept,
    Synced,
    Empty,
    Old,
}

impl Fault {
    /// An edit is for good, but asking for it takes no time.
    pub fn lasts_s(&self) -> f64 {
        if matches!(self.action, Action::Trust { .. } | Action::Command(_)) {
            0.0
        } else {
            self.for_s.unwrap_or(f64::INFINITY)
        }
    }
}

impl TryFrom<FaultEntry> for Fault {
    type Error = anyhow::Error;

    fn try_from(entry: FaultEntry) -> anyhow::Result<Fault> {
        let FaultEntry {
            at_s,
            target,
            for_s,
            times,
            every_s,
            catch_up_s,
            once_all_vote,
            action,
        } = entry;
        let (times, every_s) = (times.unwrap_or(1), every_s.unwrap_or(0.0));
        for (name, amount) in [
            ("at_s", Some(at_s)),
            ("for_s", for_s),
            ("catch_up_s", catch_up_s),
        ] {
            check_amount(name, amount.unwrap_or(0.0))?;
        }
        ensure!(times > 0, "times is 0; give 1 or more, or remove the fault");
        if times > 1 {
            check_positive("every_s", every_s)?;
        }
        let action = action.try_into::<ActionEntry>()?.try_into()?;
        Ok(Fault {
            at_s,
            action,
            target,
            for_s,
            times,
            every_s,
            catch_up_s,
            once_all_vote,
        })
    }
}

impl TryFrom<ActionEntry> for Action {
    type Error = anyhow::Error;

    fn try_from(entry: ActionEntry) -> anyhow::Result<Action> {
        Ok(match entry {
            ActionEntry::Kill { disk, disk_age_s } => {
                ensure!(
                    disk_age_s.is_none() || disk == Some(DiskEntry::Old),
                    "disk_age_s needs disk = \"old\""
                );
                check_amount("disk_age_s", disk_age_s.unwrap_or(0.0))?;
                Action::Kill(match disk.unwrap_or(DiskEntry::Kept) {
                    DiskEntry::Kept => DiskFate::Kept,
                    DiskEntry::Synced => DiskFate::Synced,
                    DiskEntry::Empty => DiskFate::Empty,
                    DiskEntry::Old => DiskFate::Old {
                        age_s: disk_age_s.context("disk = \"old\" needs disk_age_s")?,
                    },
                })
            }
            ActionEntry::Pause {} => Action::Pause,
            ActionEntry::Upgrade {} => Action::Upgrade,
            ActionEntry::Command { run } => Action::Command(run),
            ActionEntry::Partition { one_way } => Action::Partition {
                one_way: one_way.unwrap_or(false),
            },
            ActionEntry::Lag { delay_ms, loss } => {
                let loss = loss.unwrap_or(0.0);
                check_share("loss", loss)?;
                Action::Lag {
                    delay_ms: delay_ms.unwrap_or(0),
                    loss,
                }
            }
            ActionEntry::Starve { keep } => {
                check_positive("keep", keep)?;
                check_share("keep", keep)?;
                Action::Starve { keep }
            }
            ActionEntry::Throttle { mbit_s } => {
                check_positive("mbit_s", mbit_s)?;
                Action::Throttle { mbit_s }
            }
            ActionEntry::SlowDisk { sync_ms, share } => {
                let (sync_ms, share) = (Some(sync_ms), share.unwrap_or(1.0));
                check_share("share", share)?;
                Action::SlowDisk { sync_ms, share }
            }
            ActionEntry::HungDisk {} => Action::SlowDisk {
                sync_ms: None,
                share: 1.0,
            },
            ActionEntry::Lie { mode } => Action::Lie(mode),
            ActionEntry::Trust {
                need,
                trusts,
                must_apply,
                applied,
                within_ledgers,
            } => {
                check_share("need", need)?;
                Action::Trust {
                    need,
                    trusts,
                    expected: Expected {
                        must_apply: must_apply.unwrap_or(false),
                        applied,
                        within_ledgers,
                    },
                }
            }
        })
    }
}
