//! When each node had each ledger, by its stream of headers.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use trellis_client::{Client, ClientError};

use crate::check::Sighting;
use crate::clock::Clock;
use crate::columns;
use crate::plan::Setting;

/// For each so many seconds of a run, ledgers are sampled one further apart, so that summaries stay small.
const UNSAMPLED_S: f64 = 120.0;
const RETRY_AFTER: Duration = Duration::from_millis(500);

/// One host's. Ledgers count from the run's first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Arrivals {
    #[serde(with = "columns::by_key")]
    by_node: BTreeMap<usize, Vec<Sighting>>,
    /// When the host stopped following.
    until_ms: u64,
}

impl Arrivals {
    /// The ledgers that are timed are the multiples of this.
    pub fn stride(setting: &Setting) -> u64 {
        (setting.workload.duration_s() / UNSAMPLED_S).ceil() as u64
    }

    /// Follows the host's nodes for as long as `work` lasts.
    pub async fn during<T>(
        &mut self,
        setting: &Setting,
        host: usize,
        clock: Clock,
        work: impl Future<Output = T>,
    ) -> T {
        let nodes = setting.plan.hosts[host].nodes.iter();
        let nodes = nodes.filter(|it| !setting.schedule.is_latecomer(**it));
        self.by_node = nodes.map(|node| (*node, Vec::new())).collect();
        let follow = async |(node, seen): (&usize, &mut Vec<Sighting>)| loop {
            _ = follow(setting, *node, clock, seen).await;
            tokio::time::sleep(RETRY_AFTER).await;
        };
        let followers = join_all(self.by_node.iter_mut().map(follow));
        let outcome = tokio::select! {
            outcome = work => outcome,
            outcome = async { followers.await; std::future::pending().await } => outcome,
        };
        self.until_ms = clock.now() / 1_000;
        outcome
    }

    /// For each node, in ms into the run. One that never had the ledger counts as having it when the host stopped following.
    pub fn of_ledger(&self, sequence: u64) -> impl Iterator<Item = (usize, u64)> {
        self.by_node.iter().map(move |(node, seen)| {
            let first = seen.get(seen.partition_point(|it| it.1 < sequence));
            (*node, first.map_or(self.until_ms, |it| it.0))
        })
    }
}

async fn follow(
    setting: &Setting,
    node: usize,
    clock: Clock,
    seen: &mut Vec<Sighting>,
) -> Result<Infallible, ClientError> {
    let (client, stride) = (Client::new(&setting.url(node))?, Arrivals::stride(setting));
    let mut ledgers = client.stream_ledgers(None).await?;
    loop {
        let sequence = (ledgers.next().await?.as_of).saturating_sub(setting.first_ledger());
        if (seen.last()).is_none_or(|last| last.1 / stride < sequence / stride) {
            seen.push(Sighting(clock.now() / 1_000, sequence));
        }
    }
}
