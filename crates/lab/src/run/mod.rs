//! One host's part of a run of real processes, whether the run has one host or many.
//!
//! A host prepares its [`Site`], keeps its nodes in a [`Supervisor`], may [`carry`] a share of the load, and hands back a
//! [`Summary`], from which the verdict is drawn.

mod arrivals;
mod clients;
mod editor;
mod machine;
mod operator;
mod ports;
mod site;
mod summary;
mod supervisor;
mod watch;

use anyhow::bail;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

pub use arrivals::Arrivals;
pub use clients::{carry, load_of};
pub use editor::EditOutcome;
pub use machine::Machine;
pub use ports::Ports;
pub use site::Site;
pub use summary::{ClientSummary, LedgerDigest, Summary};
pub use supervisor::Supervisor;

use crate::catch_up::await_arrival;
use crate::clock::Clock;
use crate::gateways::Scheme;
use crate::plan::Setting;
use crate::record::Record;

/// One host's part of the run: its nodes' faults and meters, and its share of the load, if it has one.
pub async fn play(
    setting: &Setting,
    site: &Site,
    supervisor: &Supervisor,
    scheme: Option<Scheme<'_>>,
    clock: Clock,
    summary: &mut Summary,
) -> anyhow::Result<Option<Record>> {
    let (host, from_s) = (summary.host, summary.resumed_s.last().copied());
    let clients = async {
        if setting.plan.hosts[host].firms.is_empty() || from_s.is_some() {
            return Ok(None);
        }
        carry(
            setting,
            &site.genesis,
            load_of(setting, host, site),
            scheme,
            clock,
        )
        .await
        .map(Some)
    };
    let edits = async {
        let is_the_editor = from_s.is_none()
            && setting
                .plan
                .hosts
                .iter()
                .position(|host| !host.firms.is_empty())
                == Some(host);
        if is_the_editor {
            let (edits, commands) = tokio::join!(
                editor::edit(setting, site.genesis.hash(), clock),
                operator::run_commands(setting, site, clock)
            );
            let (outcomes, mut misses) = edits?;
            misses.extend(commands.err().map(|error| error.to_string()));
            anyhow::Ok((outcomes, misses))
        } else {
            Ok(Default::default())
        }
    };
    let arrival = async {
        let latecomer = setting.schedule.latecomer?;
        Some(
            await_arrival(
                supervisor.client(latecomer.node)?,
                latecomer,
                setting.first_ledger(),
                clock,
            )
            .await,
        )
    };
    let rest = async {
        Ok(tokio::join!(
            supervisor.inject_faults(clock, from_s.unwrap_or(0.0)),
            supervisor.measure(clock, setting),
            machine::watch_machine(&setting.workload, clock),
            arrival,
            edits
        ))
    };
    let all = async { tokio::try_join!(clients, rest) };
    let (clients, (troubles, usage, machine, arrival, edits)) =
        summary.arrivals.during(setting, host, clock, all).await?;
    (summary.machine, summary.arrival) = (machine, arrival);
    let (outcomes, misses) = edits?;
    summary.trust_edits = outcomes;
    summary.misses.extend(misses);
    let record;
    (summary.clients, record) = clients.unzip();
    (summary.start_unix_ms, summary.troubles, summary.usage) =
        (clock.start_unix_ms, troubles, usage);
    for (first, last) in summary
        .usage
        .values_mut()
        .filter_map(|it| it.ledgers.as_mut())
    {
        [*first, *last] = [*first, *last].map(|it| it.saturating_sub(setting.first_ledger()));
    }
    summary.troubles.extend(supervisor.ended());
    Ok(record)
}

/// Runs `work` to its end, or drops it at Ctrl-C or SIGTERM, and with it every node that it started.
pub fn interruptible<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    // A large network takes several connections for each node, here and in the nodes, which inherit the limit.
    let maximum = getrlimit(Resource::Nofile).maximum;
    _ = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    );
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(2)
        .thread_name("lab")
        .enable_all()
        .build()?;
    runtime.block_on(async {
        let (mut interrupt, mut terminate) = (
            signal(SignalKind::interrupt())?,
            signal(SignalKind::terminate())?,
        );
        tokio::select! {
            outcome = work => outcome,
            _ = interrupt.recv() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
        }
    })
}
