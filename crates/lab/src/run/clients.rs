//! A host's share of the load, and the check of its whole record against the ledgers.

use std::collections::BTreeMap;

use trellis_client::Client;
use trellis_ledger::Genesis;
use trellis_ledger::trust::Roster;

use super::Site;
use super::summary::{ClientSummary, LedgerDigest};
use super::watch::{Watch, impatient_client};
use crate::check::{self, Evidence, Findings};
use crate::clock::{Clock, micros, seconds};
use crate::gateways::Scheme;
use crate::load::{Habits, Load, Mint, Spender};
use crate::measure::{SlowPayment, Tally, cpu_s};
use crate::plan::Setting;
use crate::record::Record;

/// How long after the load the nodes have to come level, unless a fault allows them longer.
const SETTLE_S: f64 = 120.0;

/// The host's share of the plan's load, with wallets as the genesis, or the prepared history, left them.
pub fn load_of(setting: &Setting, host: usize, site: &Site) -> Load {
    let seed =
        |purpose: u64| setting.workload.seed.rotate_left(32) ^ ((host as u64) << 1) ^ purpose;
    let mut spender = Spender::new(setting.wallets.clone(), setting.slice(host), seed(0));
    if let Some(purses) = site.purses.lock().take() {
        *spender.purses() = purses;
    }
    Load {
        network: setting.network.clone(),
        workload: setting.workload.clone(),
        schedule: setting.schedule.clone(),
        shares: setting.shares.clone(),
        firms: setting.plan.hosts[host].firms.clone(),
        carried: setting.carried(),
        urls: (0..setting.network.nodes.len())
            .map(|node| setting.url(node))
            .collect(),
        spender,
        mint: Mint::new(setting.wallets.clone(), &site.genesis),
        seed: seed(1),
        shares_cores: setting.plan.options.cores.is_none()
            && !setting.plan.hosts[host].nodes.is_empty(),
        habits: Habits {
            marks_retries: !setting.plan.options.unmarked_retries,
            pauses: setting.plan.options.pausing_clients,
            hedges: setting.plan.options.hedging_clients,
        },
    }
}

pub async fn carry(
    setting: &Setting,
    genesis: &Genesis,
    load: Load,
    scheme: Option<Scheme<'_>>,
    clock: Clock,
) -> anyhow::Result<(ClientSummary, Record)> {
    let watched: Vec<usize> = load
        .firms
        .iter()
        .flat_map(|firm| setting.network.nodes_of(*firm))
        .collect();
    let pollers = watched
        .iter()
        .map(|node| Ok((*node, impatient_client(&setting.url(*node))?)));
    let watch = Watch::start(pollers.collect::<anyhow::Result<_>>()?, clock);

    let (own_cpu_s, (done, outcome)) = (
        || cpu_s(std::process::id()).unwrap_or(0.0),
        tokio::sync::oneshot::channel(),
    );
    let cpu_before_s = own_cpu_s();
    let nodes_cores = setting.plan.options.cores;
    let run = move || {
        nodes_cores
            .map(|count| crate::cores::keep_off_the_nodes(count.get()))
            .transpose()?;
        load.run(clock)
    };
    std::thread::Builder::new()
        .name("dispatcher".into())
        .spawn(move || _ = done.send(run()))?;
    let mut gateways = Vec::new();
    if let Some(mut scheme) = scheme {
        scheme.play(clock).await?;
        gateways.push(scheme.check(clock).await);
    }
    let (mut record, void) = outcome.await??;
    let mut summary = ClientSummary {
        cpu_s: own_cpu_s() - cpu_before_s,
        gateways,
        ..ClientSummary::default()
    };
    summary
        .findings
        .misses
        .extend(void.map(|void| void.to_string()));

    clock.until(micros(setting.workload.duration_s())).await;
    let highest = record
        .exchanges
        .iter()
        .filter(|said| !lied(setting, said.node, said.sent, said.heard));
    let highest = highest
        .filter_map(|exchange| exchange.as_of)
        .max()
        .unwrap_or(0);
    let catch_ups = setting
        .schedule
        .episodes
        .iter()
        .filter_map(|episode| Some(episode.until_s + episode.catch_up_s?));
    if !watch
        .settle(
            highest,
            micros(catch_ups.fold(seconds(clock.now()) + SETTLE_S, f64::max)),
        )
        .await
    {
        summary
            .findings
            .miss("no ledger closed after the run, though every fault had ended");
    }
    let tips;
    (record.polls, tips) = watch.stop().await;
    summary.tally = Tally::new(&setting.network, &setting.workload, &record);
    summary.slowest = SlowPayment::find(&setting.network, &record.exchanges);
    record
        .exchanges
        .retain(|exchange| !lied(setting, exchange.node, exchange.sent, exchange.heard));
    record
        .polls
        .retain(|poll| !lied(setting, poll.node, poll.sent, poll.heard));
    summary.sightings = check::sightings(&record.polls);

    let silent = watched.iter().filter(|node| !tips.contains_key(node));
    summary.unread = silent
        .map(|node| (*node, "it serves nothing".into()))
        .collect();
    let readers = tips
        .into_iter()
        .map(|(node, tip)| Ok((node, (Client::new(&setting.url(node))?.forgetful(), tip))));
    match check::gather(
        genesis,
        crate::aged::first_state(setting, genesis).tip().clone(),
        &setting.wallets,
        &readers.collect::<anyhow::Result<_>>()?,
    )
    .await
    {
        Ok(evidence) => examine(setting, genesis, &record, evidence, &mut summary),
        Err(error) => summary
            .findings
            .miss(format!("the record was not checked: {error:#}")),
    }
    summary.count_ledgers_from(setting.first_ledger());
    summary.tally.split_waits(&record.errands, |sequence| {
        let sequence = sequence.checked_sub(setting.first_ledger())?;
        let close_time_ms = summary.ledgers.get(sequence as usize)?.close_time_ms;
        Some(close_time_ms.saturating_sub(clock.start_unix_ms) * 1_000)
    });
    Ok((summary, record))
}

fn lied(setting: &Setting, node: u16, sent: u64, heard: u64) -> bool {
    [sent, heard]
        .into_iter()
        .any(|at| setting.schedule.is_lying(node.into(), seconds(at)))
}

fn examine(
    setting: &Setting,
    genesis: &Genesis,
    record: &Record,
    evidence: Evidence,
    summary: &mut ClientSummary,
) {
    let (
        Evidence {
            replay,
            headers,
            maps,
        },
        network,
    ) = (evidence, &setting.network);
    let findings: &mut Findings = &mut summary.findings;
    check::check_answers(network, &replay, &record.exchanges, findings);
    check::check_reads(network, &replay, record, findings);
    let confirmed = record
        .errands
        .iter()
        .filter_map(|errand| errand.ledger)
        .max()
        .unwrap_or(0);
    for (node, headers) in headers {
        match headers {
            Ok(headers) => {
                check::check_headers(network.name(node), &headers, confirmed, &replay, findings)
            }
            Err(error) => _ = summary.unread.insert(node, format!("{error:#}")),
        }
    }
    let roster = Roster::new(genesis.map.clone());
    summary.ledgers = replay
        .ledgers
        .iter()
        .map(|closed| LedgerDigest::new(closed, &roster))
        .collect();
    summary.ledger_findings = replay.findings;
    let trusts = maps.into_iter().map(|(sequence, map)| {
        (
            sequence,
            map.firms.into_iter().map(|firm| firm.trusts).collect(),
        )
    });
    summary.trusts = trusts.collect::<BTreeMap<_, _>>();
}
