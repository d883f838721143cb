//! `trellis status`: one screen on one node. It exits with 0 only if the node serves clients and ledgers are closing.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;
use trellis_client::Client;
use trellis_client::api::NodeStatus;
use trellis_ledger::trust::Roster;
use trellis_quorum::NodeSet;
use trellis_quorum::analysis::{Parties, halting_outages};
use trellis_replica::Stage;

use crate::remote::{Access, block_on};

/// A ledger this long overdue is a stall. A leader that misses its turn costs much less.
const STALL_MS: u64 = 5_000;
const SEARCH_TIME: Duration = Duration::from_millis(500);
/// Longer lists of those who are well are only counted.
const MAX_NAMES: usize = 16;

#[derive(clap::Args)]
pub struct Args {
    /// The node's API
    #[arg(env = "TRELLIS_NODE", default_value = "http://127.0.0.1:7500")]
    node: String,
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    access: Access,
}

#[derive(Serialize)]
struct Report {
    healthy: bool,
    stalled: bool,
    #[serde(flatten)]
    status: NodeStatus,
    /// Missing while the node does not show its trust map.
    #[serde(flatten)]
    peers: Option<Peers>,
}

#[derive(Serialize)]
struct Peers {
    absent: Vec<String>,
    firms_margin: Margin,
    validators_margin: Margin,
}

#[derive(Serialize)]
struct Margin {
    /// The node keeps a quorum whichever this many others fail. Missing if it has none now.
    can_lose: Option<usize>,
    /// One more than that, who would stop it. Missing if the search ended first.
    stopped_by: Option<Vec<String>>,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let report = block_on(Report::fetch(args.access.client(&args.node)?))?;
    if args.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        report.lines().into_iter().for_each(|(label, text)| println!("{label:<12} {text}"));
    }
    Ok(if report.healthy { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Report {
    async fn fetch(client: Client) -> Result<Report> {
        let status = client.node_status().await?;
        let map = client.trust_map_after(status.applied).await.ok().filter(|map| map.check().is_ok());
        let peers = map.and_then(|map| Peers::of(&Roster::new(map), &status));
        let stalled = status.serving && status.slot.open_ms > STALL_MS;
        Ok(Report { healthy: status.serving && !stalled, stalled, status, peers })
    }

    fn lines(&self) -> Vec<(&'static str, String)> {
        let NodeStatus { name, firm, network, version, slot, .. } = &self.status;
        let who = name.as_ref().zip(firm.as_ref()).map(|(name, firm)| format!("{name} of {firm}"));
        let mut lines = vec![
            ("node", format!("{}, version {version}", who.as_deref().unwrap_or("not in the trust map"))),
            ("network", network.to_string()),
            ("state", self.state()),
            (
                "ledger",
                format!("{}{}", self.status.applied, if self.status.serving { "" } else { " (not served yet)" }),
            ),
            (
                "next",
                format!(
                    "{}, round {}, ballot {}, led by {}",
                    slot.phase,
                    slot.round,
                    slot.ballot_counter,
                    slot.leader.as_deref().unwrap_or("nobody yet")
                ),
            ),
        ];
        if !self.healthy && !slot.waiting_for.is_empty() {
            lines.push(("waiting for", slot.waiting_for.join(", ")));
        }
        lines.extend([("linked to", counted(&self.status.linked)), ("hears", counted(&self.status.present))]);
        if let Some(Peers { absent, firms_margin, validators_margin }) = &self.peers {
            lines.push(("misses", if absent.is_empty() { "no validator".into() } else { absent.join(", ") }));
            lines
                .extend([("can lose", firms_margin.describe("firm")), ("or", validators_margin.describe("validator"))]);
        }
        lines.extend(self.status.passed_over.iter().map(|(peer, why)| ("passes over", format!("{peer}: {why}"))));
        if self.status.missing_pieces > 0 {
            lines.push(("fetching", format!("{} missing or damaged pieces of history", self.status.missing_pieces)));
        }
        lines.push(("payments", format!("{} pending", self.status.pending_payments)));
        lines
    }

    fn state(&self) -> String {
        let NodeStatus { stage, catch_up, fence, slot, .. } = &self.status;
        match (stage, catch_up) {
            (Stage::Starting, _) => "STARTING: it has not heard from a quorum yet".into(),
            (Stage::CatchingUp, None) => "CATCHING UP".into(),
            (Stage::CatchingUp, Some(progress)) => {
                let left = progress.left_ms.map(|ms| format!(", about {} s to go", ms / 1_000));
                format!("CATCHING UP to ledger {}{}", progress.target, left.unwrap_or_default())
            }
            _ if self.stalled => format!("STALLED: the next ledger is {} s overdue", slot.open_ms / 1_000),
            (Stage::Amnesia, _) => {
                format!("in sync, but it may have forgotten votes, so it casts none up to ledger {fence}")
            }
            (Stage::Voting, _) => "in sync, voting".into(),
            (Stage::Following, _) => "in sync, following".into(),
        }
    }
}

impl Peers {
    fn of(roster: &Roster, status: &NodeStatus) -> Option<Peers> {
        let named = |names: &[String]| -> NodeSet {
            roster.fbas().nodes().iter().filter(|node| names.contains(&roster.node(*node).name)).collect()
        };
        let (own, present) = (named(status.name.as_slice()).iter().next()?, named(&status.present));
        let margin = |parties: Parties, names: &dyn Fn(&NodeSet) -> Vec<String>| {
            let (began, mut can_lose) = (Instant::now(), None);
            for failures in 0..parties.count() {
                let go = || failures == 0 || began.elapsed() < SEARCH_TIME;
                let Ok(outages) = halting_outages(roster.fbas(), &parties, &present, failures, &go) else { break };
                if let Some(down) = outages[parties.party_of(own)] {
                    return Margin { can_lose, stopped_by: Some(names(&down)) };
                }
                can_lose = Some(failures);
            }
            Margin { can_lose, stopped_by: None }
        };
        Some(Peers {
            absent: roster.names(&(roster.validators() - present)),
            firms_margin: margin(roster.parties(), &|down| roster.firm_names(down)),
            validators_margin: margin(Parties::each_node(roster.fbas()), &|down| roster.names(down)),
        })
    }
}

impl Margin {
    fn describe(&self, unit: &str) -> String {
        let more = |count| format!("{count} more {unit}{}", if count == 1 { "" } else { "s" });
        match (self.can_lose, &self.stopped_by) {
            (None, _) => format!("no {unit}: those that it hears make no quorum for it"),
            (Some(count), Some(names)) => format!("{}; losing {} would stop it", more(count), names.join(" and ")),
            (Some(count), None) => format!("at least {}", more(count)),
        }
    }
}

fn counted(names: &[String]) -> String {
    let listed = (1..=MAX_NAMES).contains(&names.len()).then(|| format!(": {}", names.join(", ")));
    format!("{}{}", names.len(), listed.unwrap_or_default())
}
