//! From the hosts' summaries to one report: the last checks, which need all of them, and the figures.

mod congestion;
mod costs;
mod fairness;
mod phases;
mod print;

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use serde::Serialize;
use trellis_ledger::trust::Roster;
use trellis_quorum::analysis::{Parties, find_split};

pub use print::print;

use self::congestion::Observations;
use self::costs::Costs;
use self::phases::PhaseFigures;
use crate::catch_up;
use crate::check::{CatchUp, Findings, Promise, Timeline};
use crate::clock::seconds;
use crate::faults::Episode;
use crate::load::{MOST_LATE, Void};
use crate::measure::{Heard, SlowPayment, TICK, Tally, Tick};
use crate::plan::{Options, Setting};
use crate::profile::{PhaseProfile, Sources};
use crate::report::Report;
use crate::run::{ClientSummary, EditOutcome, LedgerDigest, Summary};
use crate::workload::{Action, DiskFate};

/// `docs/lab.md` says what each means.
#[derive(Clone, Debug, Serialize)]
pub struct Fields {
    #[serde(flatten)]
    pub findings: Findings,
    pub options: Options,
    pub seed: u64,
    pub ledger_ms: u64,
    pub hosts: usize,
    pub start_unix_ms: u64,
    pub validators: usize,
    pub wallets: u32,
    pub phases: Vec<PhaseFigures>,
    pub gateways: Option<crate::gateways::Figures>,
    pub profile: Vec<PhaseProfile>,
    /// The mean number that all nodes together kept busy.
    pub node_cores: f64,
    pub slowest: Vec<SlowPayment>,
    pub faults_done: usize,
    pub faults_skipped: usize,
    pub skipped: Vec<String>,
    /// Those that were applied from outside, and restarts of a host's command.
    pub outside_faults: usize,
    pub catch_ups: Vec<CatchUp>,
    #[serde(flatten)]
    pub latecomer: Option<catch_up::Figures>,
    pub trust_edits: Vec<EditOutcome>,
    pub ledgers: usize,
    #[serde(flatten)]
    pub costs: Costs,
    pub load: LoadFigures,
    pub answers: BTreeMap<String, BTreeMap<String, u64>>,
    pub by_ledger: Vec<LedgerRow>,
    pub by_second: Vec<Tick>,
}

/// The load's own account, which shows whether it was the bottleneck.
#[derive(Clone, Debug, Serialize)]
pub struct LoadFigures {
    pub late_p99_s: f64,
    pub late_max_s: f64,
    pub cpu_us_per_payment: f64,
}

/// Times are seconds into the run.
#[derive(Clone, Debug, Serialize)]
pub struct LedgerRow {
    pub sequence: u64,
    pub close_s: f64,
    pub proposer: Option<String>,
    pub batches: usize,
    pub payments: u64,
    pub first_heard_s: Option<f64>,
    pub median_heard_s: Option<f64>,
    pub last_heard_s: Option<f64>,
}

/// `outside` are faults that something other than the lab carried out. One without an end excuses its nodes.
pub fn judge(
    setting: &Setting,
    mut hosts: Vec<Summary>,
    outside: &[Episode],
) -> anyhow::Result<Report<Fields>> {
    let (network, start_unix_ms) = (
        &setting.network,
        hosts.first().map_or(0, |host| host.start_unix_ms),
    );
    let mut clients = merge(
        hosts
            .iter_mut()
            .filter_map(|host| host.clients.take())
            .collect(),
    );
    let mut findings = std::mem::take(&mut clients.findings);
    note_troubles(setting, &hosts, &clients, outside, &mut findings);

    let outside: Vec<Episode> = outside
        .iter()
        .cloned()
        .chain(restarts(setting, &hosts, outside))
        .collect();
    let episodes: Vec<Episode> = setting
        .schedule
        .episodes
        .iter()
        .chain(&outside)
        .cloned()
        .collect();
    let closed_s: Vec<f64> = clients
        .ledgers
        .iter()
        .map(|ledger| (ledger.close_time_ms as f64 - start_unix_ms as f64) / 1e3)
        .collect();
    let rosters = rosters(setting, &clients, &mut findings)?;
    let timeline = Timeline {
        network,
        episodes: &episodes,
        sightings: &clients.sightings,
        closed_s: &closed_s,
        rosters: &rosters,
    };
    timeline.check_stalls(&mut findings);
    let catch_ups = timeline.check_catch_ups(&mut findings);

    let tally = &clients.tally;
    let observations = Observations::new(&hosts, &clients);
    let mut of_phases = Findings::default();
    let phases = phases::figures(setting, tally, &observations, &mut of_phases);
    let behind = Void::Behind.to_string();
    match findings.misses.contains(&behind) {
        true => {}
        false if tally.lateness.quantile_s(0.99) > seconds(MOST_LATE) => findings.miss(behind),
        false => findings.absorb(of_phases),
    }
    let arrival = hosts
        .iter()
        .find_map(|host| host.arrival)
        .unwrap_or_default();
    let latecomer = catch_up::Figures::new(setting, arrival, tally, &mut findings);
    let is_done = |episode: &&Episode| {
        let treated = |node| {
            hosts
                .iter()
                .any(|host| host.usage.contains_key(node) && !host.troubles.contains_key(node))
        };
        episode.targets.iter().all(treated)
    };
    let gateways = (setting.workload.gateways.as_ref())
        .map(|it| crate::gateways::judge(setting, it, &clients.gateways, &mut findings));
    let gateway_faults = setting.workload.gateways.iter().flat_map(|it| &it.faults);
    let nodes = hosts.iter().flat_map(|host| host.usage.values());
    let sources = Sources {
        setting,
        hosts: &hosts,
        roster: &rosters[&0],
        ledgers: &clients.ledgers,
        closed_s: &closed_s,
    };
    let fields = Fields {
        profile: with_waits(sources.profiles(), setting, &phases, gateways.as_ref()),
        options: setting.plan.options.clone(),
        seed: setting.workload.seed,
        ledger_ms: setting.charter().ledger_ms,
        hosts: setting.plan.hosts.len(),
        start_unix_ms,
        validators: network.validators().count(),
        wallets: setting.wallets.count,
        faults_done: setting.schedule.episodes.iter().filter(is_done).count()
            + gateway_faults.count(),
        faults_skipped: setting.schedule.skipped.len(),
        skipped: setting.schedule.skipped.clone(),
        outside_faults: outside.len(),
        catch_ups,
        latecomer,
        trust_edits: hosts
            .iter()
            .flat_map(|host| host.trust_edits.clone())
            .collect(),
        ledgers: closed_s
            .iter()
            .filter(|closed_s| (0.0..setting.measured_s()).contains(*closed_s))
            .count(),
        costs: Costs::new(network, &hosts, &clients.ledgers),
        load: LoadFigures {
            late_p99_s: tally.lateness.quantile_s(0.99),
            late_max_s: tally.lateness.quantile_s(1.0),
            cpu_us_per_payment: clients.cpu_s * 1e6
                / phases.iter().map(|phase| phase.due).sum::<u64>().max(1) as f64,
        },
        phases,
        gateways,
        node_cores: nodes.map(|it| it.cpu_s()).sum::<f64>() / setting.measured_s(),
        slowest: clients.slowest.clone(),
        answers: tally.answers.clone(),
        by_ledger: by_ledger(setting, &clients, &closed_s),
        by_second: by_second(tally),
        findings,
    };
    Ok(Report {
        passed: fields.findings.is_clean(),
        violations: fields.findings.violations(),
        fields,
    })
}

fn with_waits(
    mut profiles: Vec<PhaseProfile>,
    setting: &Setting,
    wallets: &[PhaseFigures],
    gateways: Option<&crate::gateways::Figures>,
) -> Vec<PhaseProfile> {
    for (number, profile) in profiles.iter_mut().enumerate() {
        if let Some(it) = wallets.get(number) {
            profile.due_per_s = it.due as f64 / setting.workload.phases[number].duration_s;
            profile.waits_s = [("payment".into(), [it.p50_s, it.p99_s])].into();
        }
        if let Some(gateways) = gateways {
            let rows = (gateways.waits.rows.iter()).filter(|it| it.part == profile.phase);
            profile.waits_s = rows
                .map(|it| (it.kind.to_string(), [it.p50_s, it.p99_s]))
                .collect();
            profile.gateways = gateways.spending.get(number).cloned().unwrap_or_default();
            profile.due_per_s = profile.gateways.values().map(|it| it.orders_per_s).sum();
        }
    }
    profiles
}

/// All load hosts as one, with the ledgers of whichever read furthest. The others must have read the same.
fn merge(mut hosts: Vec<ClientSummary>) -> ClientSummary {
    hosts.sort_by_key(|host| host.ledgers.len());
    let mut all = hosts.pop().unwrap_or_default();
    all.findings
        .absorb(std::mem::take(&mut all.ledger_findings));
    for host in hosts {
        let differ = |(own, other): (&LedgerDigest, &LedgerDigest)| own.hash != other.hash;
        if let Some(sequence) = all.ledgers.iter().zip(&host.ledgers).position(differ) {
            all.findings.violate(
                Promise::Agreement,
                format!("two load hosts read different ledgers {sequence}"),
            );
        }
        all.findings.absorb(host.findings);
        all.unread.extend(host.unread);
        all.sightings.extend(host.sightings);
        all.tally.add(host.tally);
        all.slowest.extend(host.slowest);
        all.gateways.extend(host.gateways);
        all.cpu_s += host.cpu_s;
    }
    SlowPayment::keep_slowest(&mut all.slowest);
    all
}

fn note_troubles(
    setting: &Setting,
    hosts: &[Summary],
    clients: &ClientSummary,
    outside: &[Episode],
    findings: &mut Findings,
) {
    let is_gone = |node: &usize| {
        outside
            .iter()
            .any(|lost| lost.until_s.is_infinite() && lost.targets.contains(node))
    };
    let name = |node: &usize| setting.network.name(*node);
    for (number, host) in setting.plan.hosts.iter().enumerate() {
        let is_excused = host.firms.is_empty() && host.nodes.iter().all(is_gone);
        if !is_excused && !hosts.iter().any(|summary| summary.host == number) {
            findings.miss(format!(
                "host {number}, {}, handed back no summary",
                host.name
            ));
        }
    }
    for host in hosts {
        findings.misses.extend(host.misses.iter().cloned());
        findings.misses.extend(
            host.troubles
                .iter()
                .map(|(node, trouble)| format!("{}: {trouble}", name(node))),
        );
    }
    for (node, why) in clients.unread.iter().filter(|(node, _)| !is_gone(node)) {
        findings.miss(format!(
            "the ledgers of {} could not be read at the end: {why}",
            name(node)
        ));
    }
}

/// A host's command started again, where nobody has told of the outage that came before.
fn restarts(setting: &Setting, hosts: &[Summary], told: &[Episode]) -> Vec<Episode> {
    let restart = |host: &Summary, at_s: f64| Episode {
        action: Action::Kill(DiskFate::Synced),
        targets: setting.plan.hosts[host.host].nodes.clone(),
        from_s: at_s,
        until_s: at_s,
        catch_up_s: None,
        once_all_vote: false,
    };
    let is_told = |restart: &Episode| {
        let is_its = |outage: &Episode| {
            restart
                .targets
                .iter()
                .any(|node| outage.targets.contains(node))
        };
        told.iter()
            .any(|outage| matches!(outage.action, Action::Kill(_)) && is_its(outage))
    };
    let all = hosts
        .iter()
        .flat_map(|host| host.resumed_s.iter().map(move |at_s| restart(host, *at_s)));
    all.filter(|restart| !is_told(restart)).collect()
}

/// Every trust map that was in force. Those that edits made are held to having no two disjoint quorums.
fn rosters(
    setting: &Setting,
    clients: &ClientSummary,
    findings: &mut Findings,
) -> anyhow::Result<BTreeMap<u64, Roster>> {
    let mut map = setting.map()?;
    let mut rosters = BTreeMap::from([(0, Roster::new(map.clone()))]);
    let firms = Parties::new(setting.network.nodes.iter().map(|node| node.firm).collect());
    for (sequence, trusts) in &clients.trusts {
        map.firms
            .iter_mut()
            .zip(trusts)
            .for_each(|(firm, trusts)| firm.trusts = trusts.clone());
        map.check()?;
        let roster = Roster::new(map.clone());
        if find_split(roster.fbas(), &firms, 0, &|| true) != Ok(None) {
            findings.violate(
                Promise::Agreement,
                format!("the slices that ledger {sequence} left do not all intersect"),
            );
        }
        rosters.insert(*sequence, roster);
    }
    Ok(rosters)
}

fn by_ledger(setting: &Setting, clients: &ClientSummary, closed_s: &[f64]) -> Vec<LedgerRow> {
    let row = |(sequence, ledger): (u64, &LedgerDigest)| {
        let heard = clients
            .tally
            .heard
            .get(&sequence)
            .and_then(|hosts| Heard::together(hosts));
        let heard_s = |which: fn(Heard) -> u64| heard.map(|heard| which(heard) as f64 / 1e3);
        LedgerRow {
            sequence,
            close_s: closed_s[sequence as usize],
            proposer: ledger
                .proposer
                .map(|node| setting.network.name(node).into()),
            batches: ledger.batches,
            payments: ledger.payments,
            first_heard_s: heard_s(|heard| heard.first_ms),
            median_heard_s: heard_s(|heard| heard.median_ms),
            last_heard_s: heard_s(|heard| heard.last_ms),
        }
    };
    (0..)
        .zip(&clients.ledgers)
        .map(row)
        .filter(|row| row.close_s >= 0.0)
        .collect()
}

fn by_second(tally: &Tally) -> Vec<Tick> {
    let second = |ticks: &[Tick]| {
        let mut total = Tick::default();
        ticks.iter().for_each(|tick| total.add(tick));
        total
    };
    tally
        .ticks
        .chunks((crate::clock::SECOND / TICK) as usize)
        .map(second)
        .collect()
}
