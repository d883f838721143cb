//! One host's nodes, from their start to their stop: their faults carried out, and their use measured.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::bail;
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use trellis_client::Client;
use trellis_client::api::{NodeStatus, Stage};

use super::Site;
use super::watch::impatient_client;
use crate::clock::{Clock, Micros, SECOND, micros, seconds};
use crate::faults::{Episode, FaultedNode, Schedule};
use crate::measure::{Meter, Usage, disk_mb};
use crate::plan::Setting;

const READ_EVERY: u64 = 2 * SECOND;
/// How often the report has the size of each node on the disk and in memory.
const SAMPLE_EVERY: u64 = 5 * READ_EVERY;
/// The first ledger may be agreed by a bare quorum, before the other links are up.
const WARM_LEDGERS: u64 = 2;
/// Where ledgers are quick, they can be many before the last links are up. A run waits this long for those.
const LINKS_WITHIN: Duration = Duration::from_secs(10);

/// Dropping it kills the nodes.
pub struct Supervisor {
    nodes: Vec<Supervised>,
    schedule: Arc<Schedule>,
}

struct Supervised {
    node: usize,
    folder: PathBuf,
    client: Client,
    faulted: Arc<Mutex<FaultedNode>>,
}

/// By node: the first thing that went wrong with it.
pub type Troubles = BTreeMap<usize, String>;

impl Supervisor {
    pub fn open(
        setting: &Setting,
        host: usize,
        site: &Site,
        logs: &Path,
    ) -> anyhow::Result<Supervisor> {
        std::fs::create_dir_all(logs)?;
        let supervised = |&node: &usize| {
            let faulted = FaultedNode::new(
                setting.schedule.clone(),
                node,
                site.launch(setting, node, logs)?,
                setting.plan.options.old_program.clone(),
            )?;
            Ok(Supervised {
                node,
                folder: site.folder.join(setting.network.name(node)),
                client: impatient_client(&setting.url(node))?,
                faulted: Arc::new(Mutex::new(faulted)),
            })
        };
        Ok(Supervisor {
            schedule: setting.schedule.clone(),
            nodes: setting.plan.hosts[host]
                .nodes
                .iter()
                .map(supervised)
                .collect::<anyhow::Result<_>>()?,
        })
    }

    /// Waits until every node serves ledgers that were agreed, and then a little for their links.
    pub async fn warm_up(&self, setting: &Setting, deadline: Instant) -> anyhow::Result<()> {
        let warm = WARM_LEDGERS + setting.last_prepared_ledger();
        for supervised in self
            .nodes
            .iter()
            .filter(|supervised| !setting.schedule.is_latecomer(supervised.node))
        {
            let name = setting.network.name(supervised.node);
            loop {
                let latest = supervised.client.latest_ledger().await;
                if latest
                    .as_ref()
                    .is_ok_and(|latest| latest.header.sequence >= warm)
                {
                    break;
                }
                if let Some((node, trouble)) = self.ended().pop_first() {
                    bail!("{} did not start: {trouble}", setting.network.name(node));
                }
                if Instant::now() >= deadline {
                    let why = latest
                        .map_or_else(|error| error.to_string(), |_| "no ledgers close".into());
                    bail!("{name} was not ready in time: {why}");
                }
                sleep(Duration::from_millis(100)).await;
            }
        }
        self.await_links(setting, deadline.min(Instant::now() + LINKS_WITHIN))
            .await;
        Ok(())
    }

    async fn await_links(&self, setting: &Setting, deadline: Instant) {
        let is_present = |node: &usize| !setting.schedule.is_latecomer(*node);
        let peers = (0..setting.network.nodes.len()).filter(is_present).count() - 1;
        for supervised in self
            .nodes
            .iter()
            .filter(|supervised| is_present(&supervised.node))
        {
            let is_linked = |status: NodeStatus| status.linked.len() >= peers;
            while Instant::now() < deadline
                && !supervised.client.node_status().await.is_ok_and(is_linked)
            {
                sleep(Duration::from_millis(100)).await;
            }
        }
    }

    pub fn client(&self, node: usize) -> Option<&Client> {
        self.nodes
            .iter()
            .find(|supervised| supervised.node == node)
            .map(|supervised| &supervised.client)
    }

    /// Carries out the faults from `from_s` on. Returns when the last has ended.
    pub async fn inject_faults(&self, clock: Clock, from_s: f64) -> Troubles {
        let outcomes = join_all(
            self.nodes
                .iter()
                .map(|supervised| supervised.inject_faults(self, clock, from_s)),
        )
        .await;
        self.troubles(outcomes)
    }

    /// If a fault that waits for everyone's vote is to strike `node` at `at_s`, waits for the nodes that are under none then.
    async fn await_votes(&self, node: usize, clock: Clock, at_s: f64) -> anyhow::Result<()> {
        let waits =
            |it: &&Episode| it.once_all_vote && it.from_s == at_s && it.targets.contains(&node);
        let Some(episode) = self.schedule.episodes.iter().find(waits) else {
            return Ok(());
        };
        let is_well = |it: &&Supervised| self.schedule.actions_on(it.node, at_s).next().is_none();
        let votes = |status: NodeStatus| matches!(status.stage, Stage::Voting | Stage::Following);
        for other in self.nodes.iter().filter(is_well) {
            while !other.client.node_status().await.is_ok_and(votes) {
                if clock.now() >= micros(episode.until_s) {
                    bail!("its fault waited in vain for node {} to vote", other.node);
                }
                sleep(Duration::from_millis(100)).await;
            }
        }
        Ok(())
    }

    /// Reads each node's meter throughout the measured time.
    pub async fn measure(&self, clock: Clock, setting: &Setting) -> BTreeMap<usize, Usage> {
        let usages = join_all(
            self.nodes
                .iter()
                .map(|supervised| supervised.measure(clock, setting)),
        )
        .await;
        self.nodes
            .iter()
            .map(|supervised| supervised.node)
            .zip(usages)
            .collect()
    }

    /// What each node uses in `span`, by one reading at each end.
    pub async fn measure_over(&self, clock: Clock, span: Range<Micros>) -> BTreeMap<usize, Usage> {
        let measure = async |it: &Supervised| {
            let mut meter = Meter::default();
            for at in [span.start, span.end] {
                clock.until(at).await;
                it.faulted
                    .lock()
                    .process_id()
                    .inspect(|pid| meter.read_cpu(*pid));
            }
            (it.node, meter.usage)
        };
        BTreeMap::from_iter(join_all(self.nodes.iter().map(measure)).await)
    }

    /// The nodes that have ended by themselves.
    pub fn ended(&self) -> Troubles {
        self.troubles(
            self.nodes
                .iter()
                .map(|supervised| supervised.faulted.lock().check_alive())
                .collect(),
        )
    }

    pub async fn close(self) -> Troubles {
        let stop = |Supervised { node, faulted, .. }| async move {
            let mut faulted = Arc::into_inner(faulted)?.into_inner();
            let trouble = spawn_blocking(move || faulted.stop()).await.ok()?.err()?;
            Some((node, format!("{trouble:#}")))
        };
        join_all(self.nodes.into_iter().map(stop))
            .await
            .into_iter()
            .flatten()
            .collect()
    }

    fn troubles(&self, outcomes: Vec<anyhow::Result<()>>) -> Troubles {
        let of_node = |(supervised, outcome): (&Supervised, anyhow::Result<()>)| {
            Some((supervised.node, format!("{:#}", outcome.err()?)))
        };
        self.nodes
            .iter()
            .zip(outcomes)
            .filter_map(of_node)
            .collect()
    }
}

impl Supervised {
    async fn inject_faults(
        &self,
        host: &Supervisor,
        clock: Clock,
        from_s: f64,
    ) -> anyhow::Result<()> {
        let mut moments = self.faulted.lock().moments();
        if from_s > 0.0 {
            // A host that resumes puts its nodes under the faults that are going on, and repeats no kill.
            moments.retain(|moment| *moment > from_s);
            moments.insert(0, from_s);
        }
        for moment in moments {
            clock.until(micros(moment)).await;
            host.await_votes(self.node, clock, moment).await?;
            let faulted = self.faulted.clone();
            spawn_blocking(move || faulted.lock().inject_faults(moment)).await??;
        }
        Ok(())
    }

    async fn disk_mb(&self) -> f64 {
        let folder = self.folder.clone();
        spawn_blocking(move || disk_mb(&folder))
            .await
            .unwrap_or_default()
    }

    async fn measure(&self, clock: Clock, setting: &Setting) -> Usage {
        let until = micros(setting.measured_s());
        let (mut meter, mut at) = (Meter::default(), 0);
        clock.until(0).await;
        meter.usage.first_disk_mb = self.disk_mb().await;
        loop {
            clock.until(at).await;
            let (now, pid) = (
                clock.now(),
                self.faulted
                    .try_lock()
                    .and_then(|faulted| faulted.process_id()),
            );
            if let Some(pid) = pid {
                meter.read(pid, &self.client, seconds(now)).await;
            }
            if now >= meter.usage.samples.len() as u64 * SAMPLE_EVERY {
                meter.sample(seconds(now), self.disk_mb().await);
            }
            if now >= until {
                meter.usage.last_disk_mb = self.disk_mb().await;
                return meter.finish(&setting.workload);
            }
            // Each node has its own offset, so that a machine's nodes are not all asked at the same instant.
            let offset = self.node as u64 * 13_001 % READ_EVERY;
            at = until.min((now / READ_EVERY + 1) * READ_EVERY + offset);
        }
    }
}
