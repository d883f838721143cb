//! `trellis status`: one screen on one node. It exits with 0 only if the node serves clients and ledgers are closing.

use std::process::ExitCode;

use anyhow::Result;
use serde::Serialize;
use trellis_client::Client;
use trellis_client::api::{
    DiskStatus, EditInfo, EditState, LedgerRange, Margin, Margins, NodeStatus, Stage, WrongClock,
};
use trellis_ledger::Charter;
use trellis_ledger::trust::Firm;

use crate::clock::now_ms;
use crate::remote::{Access, block_on};
use crate::trust;

/// A ledger this long overdue is a stall. A leader that misses its turn costs much less.
pub const STALL_MS: u64 = 5_000;
/// Honest clocks keep close times nearer to the truth than this.
const CLOCK_TOLERANCE_MS: u64 = 2_000;
const OVERRIDE_PRICE: &str = "its firm may then vote twice, which spends one firm of the charter's rollback_margin, or of its \
                              safety_margin if none of that is left; tell the other firms first";
const LEFT_BEHIND_ADVICE: &str = "it follows those only with the partners that its firm relied on at this ledger, even if one was \
                                  expelled since; if that one is gone for good, send the firm's new quorum set through a node that is \
                                  ahead: `trellis trust propose --rely-on ... --node URL`";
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
    /// How far the last close time is ahead of this machine's clock.
    ledger_time_ahead_ms: u64,
    /// What leaves the network less safe than it might be.
    warnings: Vec<String>,
    #[serde(flatten)]
    status: NodeStatus,
    /// Missing while the node does not show its trust map.
    #[serde(flatten)]
    peers: Option<Peers>,
    #[serde(flatten)]
    rules: Option<Rules>,
}

#[derive(Serialize)]
struct Rules {
    charter: Charter,
    assets: Vec<String>,
    pending_edits: Vec<EditInfo>,
}

#[derive(Serialize)]
struct Peers {
    absent: Vec<String>,
    outages: Margin,
    liars: Margin,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let report = block_on(Report::fetch(args.access.client(&args.node)?))?;
    if args.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        report
            .lines()
            .into_iter()
            .for_each(|(label, text)| println!("{label:<12} {text}"));
    }
    Ok(if report.healthy {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

impl Report {
    async fn fetch(client: Client) -> Result<Report> {
        let status = client.node_status().await?;
        let peers = Peers::fetch(&client, &status).await;
        let stalled = status.serving && status.slot.open_ms > STALL_MS;
        let close_time_ms = status.tip.as_ref().map_or(0, |tip| tip.close_time_ms);
        let rules = Rules::fetch(&client).await;
        let liars = peers.as_ref().map(|peers| &peers.liars);
        Ok(Report {
            warnings: rules
                .iter()
                .flat_map(|rules| margin_warnings(&rules.charter, liars))
                .collect(),
            ledger_time_ahead_ms: close_time_ms.saturating_sub(now_ms()),
            healthy: status.serving && !stalled && !status.slow_disk,
            stalled,
            status,
            peers,
            rules,
        })
    }

    fn lines(&self) -> Vec<(&'static str, String)> {
        let NodeStatus {
            name,
            firm,
            network,
            version,
            slot,
            ..
        } = &self.status;
        let who = name
            .as_ref()
            .zip(firm.as_ref())
            .map(|(name, firm)| format!("{name} of {firm}"));
        let mut lines = vec![
            (
                "node",
                format!(
                    "{}, version {version}",
                    who.as_deref().unwrap_or("not in the trust map")
                ),
            ),
            ("network", network.to_string()),
            ("state", self.state()),
            (
                "ledger",
                format!(
                    "{}{}",
                    self.status.applied,
                    if self.status.serving {
                        ""
                    } else {
                        " (not served yet)"
                    }
                ),
            ),
            (
                "next",
                format!(
                    "{}, round {}, led by {}",
                    slot.phase,
                    slot.round,
                    slot.leader.as_deref().unwrap_or("nobody yet")
                ),
            ),
        ];
        if !self.healthy && !slot.waiting_for.is_empty() {
            lines.push(("waiting for", slot.waiting_for.join(", ")));
            let is_stuck = slot.open_ms > STALL_MS && self.status.stage != Stage::CatchingUp;
            if is_stuck && !slot.left_behind_by.is_empty() {
                lines.push(("gone ahead", counted(&slot.left_behind_by)));
                lines.push(("what to do", LEFT_BEHIND_ADVICE.into()));
            }
        }
        if let Some(id) = self.status.restart {
            lines.push((
                "restart",
                format!("{id} is installed, and waits for all its survivors"),
            ));
        }
        if let Some(slot) = slot.override_amnesia_from {
            let advice = format!(
                "it lost its votes; if no other validator can return, set override_amnesia_from = {slot}"
            );
            lines.push(("last resort", advice));
            lines.push(("at a price", OVERRIDE_PRICE.into()));
        }
        lines.extend([
            ("linked to", counted(&self.status.linked)),
            ("hears", counted(&self.status.present)),
        ]);
        if !self.status.silent.is_empty() {
            lines.push(("no answer", counted(&self.status.silent)));
        }
        if let Some(Peers {
            absent,
            outages,
            liars,
        }) = &self.peers
        {
            lines.push((
                "misses",
                if absent.is_empty() {
                    "no validator".into()
                } else {
                    absent.join(", ")
                },
            ));
            lines.push((
                "can take",
                describe(
                    outages,
                    "more firms down",
                    "could stop it",
                    "no more: it hears no quorum",
                ),
            ));
            lines.push((
                "and",
                describe(
                    liars,
                    "firms lying",
                    "could split the network",
                    "no liar, as far as it can prove",
                ),
            ));
        }
        lines.extend(self.warnings.iter().map(|it| ("warning", it.clone())));
        lines.extend(
            self.status
                .passed_over
                .iter()
                .map(|(peer, why)| ("passes over", format!("{peer}: {why}"))),
        );
        let clocks = clock_warnings(&self.status.wrong_clocks, self.ledger_time_ahead_ms);
        lines.extend(clocks.into_iter().map(|warning| ("clock", warning)));
        lines.extend(self.status.lacks.iter().map(|LedgerRange { first, last }| {
            let text = format!(
                "ledgers {first} to {last}, which it skipped and is fetching from its peers"
            );
            ("lacks", text)
        }));
        lines.extend(self.status.disk.map(|disk| ("disk", describe_disk(disk))));
        if self.status.missing_pieces > 0 {
            lines.push((
                "fetching",
                format!(
                    "{} missing or damaged pieces of history",
                    self.status.missing_pieces
                ),
            ));
        }
        lines.extend(
            self.rules
                .iter()
                .flat_map(|rules| rules.lines(&self.status)),
        );
        lines.push((
            "payments",
            format!("{} pending", self.status.pending_payments),
        ));
        lines
    }

    fn state(&self) -> String {
        let NodeStatus {
            stage,
            catch_up,
            fence,
            slot,
            ..
        } = &self.status;
        match (stage, catch_up) {
            _ if self.status.slow_disk => "SLOW DISK: it sends clients to other nodes".into(),
            (_, None) if let Some(last) = self.status.lost_up_to => format!(
                "LEDGERS MISSING: its vote journal shows that it had closed those from {} to {last} at least; it goes on \
                 only once a peer or an archive gives them back",
                self.status.applied + 1
            ),
            (Stage::Starting, _) => "STARTING: it has not heard from a quorum yet".into(),
            (Stage::CatchingUp, None) => "CATCHING UP".into(),
            (Stage::CatchingUp, Some(progress)) => {
                let left = progress
                    .left_ms
                    .map(|ms| format!(", about {} s to go", ms / 1_000));
                let by_snapshot = progress.snapshot.map(|it| {
                    let parts = it.parts_done + it.parts_left;
                    format!(" from its snapshot, {} of {parts} parts", it.parts_done)
                });
                format!(
                    "CATCHING UP to ledger {}{}{}",
                    progress.target,
                    by_snapshot.unwrap_or_default(),
                    left.unwrap_or_default()
                )
            }
            _ if self.stalled => format!(
                "STALLED: the next ledger is {} s overdue",
                slot.open_ms / 1_000
            ),
            (Stage::Amnesia, _) => {
                format!(
                    "in sync, but it may have forgotten votes, so it casts none up to ledger {fence}"
                )
            }
            (Stage::Voting, _) => "in sync, voting".into(),
            (Stage::Following, _) => "in sync, following".into(),
        }
    }
}

impl Rules {
    async fn fetch(client: &Client) -> Option<Rules> {
        let (network, mut edits) = (
            client.network().await.ok()?,
            client.edits().await.ok()?.edits,
        );
        edits.retain(|info| !matches!(info.state, EditState::Enacted | EditState::Lapsed));
        Some(Rules {
            charter: network.charter,
            assets: network.assets.into_iter().map(|asset| asset.code).collect(),
            pending_edits: edits,
        })
    }

    fn lines(&self, status: &NodeStatus) -> Vec<(&'static str, String)> {
        let in_force = self.charter.protocol;
        let mut protocol = format!(
            "version {in_force}; this node can run up to {}",
            status.newest_protocol
        );
        if !status.upgraded.is_empty() {
            let mut lagging = status.present.clone();
            lagging.retain(|name| !status.upgraded.contains(name));
            protocol += &format!(
                "; validators that it hears and that cannot run {}: {}",
                in_force + 1,
                counted(&lagging)
            );
        }
        let edits = self.pending_edits.iter().map(|info| {
            (
                "edit",
                format!(
                    "{} It is {}.",
                    trust::describe(&info.edit),
                    trust::standing(info)
                ),
            )
        });
        [("protocol", protocol), ("assets", counted(&self.assets))]
            .into_iter()
            .chain(edits)
            .collect()
    }
}

impl Peers {
    async fn fetch(client: &Client, status: &NodeStatus) -> Option<Peers> {
        let (map, margins) = (
            client.trust_map().await.ok()?.map,
            client.get::<Margins>("/v1/trust/margins").await.ok()?,
        );
        let validators = map
            .firms
            .iter()
            .flat_map(Firm::validators)
            .map(|node| node.name.clone());
        let own = margins
            .firms
            .into_iter()
            .find(|margin| Some(&margin.firm) == status.firm.as_ref())?;
        let absent = validators
            .filter(|name| !status.present.contains(name))
            .collect();
        Some(Peers {
            absent,
            outages: own.outages,
            liars: margins.liars,
        })
    }
}

/// `harm` is what one more than the margin would do, and `none` what to say if there is no margin at all.
fn describe(margin: &Margin, what: &str, harm: &str, none: &str) -> String {
    let firms = |count| {
        format!(
            "{count} {}",
            what.replace("firms", if count == 1 { "firm" } else { "firms" })
        )
    };
    match (margin.takes, &margin.broken_by) {
        (None, _) => none.into(),
        (Some(count), Some(names)) => {
            format!("{}; one more {harm} ({})", firms(count), names.join(", "))
        }
        (Some(count), None) => format!("at least {}", firms(count)),
    }
}

/// `liars` is how many the trust map withstands, if that is known.
fn margin_warnings(charter: &Charter, liars: Option<&Margin>) -> Vec<String> {
    let mut warnings = Vec::new();
    if charter.safety_margin == 0 {
        warnings
            .push("safety_margin is 0, so the charter lets one lying firm fork the ledger".into());
    }
    if charter.rollback_margin == 0 {
        warnings.push(
            "rollback_margin is 0, so a machine that is put back from a snapshot counts as a liar; raise it with \
             `trellis trust plan --charter rollback_margin=1`".into(),
        );
    }
    if let Some(firms) = liars.and_then(|liars| liars.broken_by.as_ref())
        && firms.len() <= charter.double_voters() as usize
    {
        warnings.push(format!(
            "the charter allows for {} firms voting twice, but {} could split the network; raise the thresholds",
            charter.double_voters(),
            firms.len()
        ));
    }
    warnings
}

/// When most clocks are wrong together, the median is wrong too. This machine's clock is then the only outside check.
fn clock_warnings(wrong_clocks: &[WrongClock], ledger_time_ahead_ms: u64) -> Vec<String> {
    let named = wrong_clocks.iter().map(|WrongClock { node, ahead_ms }| {
        let side = if *ahead_ms > 0 { "ahead of" } else { "behind" };
        let by = roughly(ahead_ms.unsigned_abs());
        format!("{node} is {by} {side} most validators; check its NTP, and theirs")
    });
    let ledger_time = (ledger_time_ahead_ms > CLOCK_TOLERANCE_MS).then(|| {
        format!(
            "close times are {} ahead of this machine; if its clock is right, a quorum's are or were wrong",
            roughly(ledger_time_ahead_ms)
        )
    });
    named.chain(ledger_time).collect()
}

fn roughly(ms: u64) -> String {
    match ms.saturating_add(500) / 1_000 {
        seconds @ 0..120 => format!("{seconds} s"),
        seconds @ 120..7_200 => format!("{} min", (seconds + 30) / 60),
        seconds => format!("{} h", (seconds + 1_800) / 3_600),
    }
}

fn describe_disk(disk: DiskStatus) -> String {
    let [folder, budget, needed] =
        [disk.folder_bytes, disk.budget_bytes, disk.needed_bytes].map(|bytes| bytes >> 20);
    let advice = match disk.is_tight {
        true => "; RAISE budget_mb, which is running out",
        false => "",
    };
    format!("{folder} of {budget} MB; {needed} MB are needed however much is pruned{advice}")
}

fn counted(names: &[String]) -> String {
    let listed = (1..=MAX_NAMES)
        .contains(&names.len())
        .then(|| format!(": {}", names.join(", ")));
    format!("{}{}", names.len(), listed.unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wrong_clock_is_named_and_so_is_ledger_time_that_is_ahead() {
        assert_eq!(clock_warnings(&[], 1_000), [""; 0]);
        let wrong = WrongClock {
            node: "west-1".into(),
            ahead_ms: -4_900,
        };
        let [named, ledger_time] = &clock_warnings(&[wrong], 86_399_000)[..] else {
            panic!("there are two things to warn of");
        };
        assert!(named.starts_with("west-1 is 5 s behind most validators"));
        assert!(ledger_time.starts_with("close times are 24 h ahead"));
    }
}
