//! `trellis-lab run`: a network of real processes on this machine, under a workload, checked and measured.
//!
//! It is the one-host case of what [`crate::hosts`] does on many. A host prepares its [`Site`], keeps its nodes in a
//! [`Ward`], may [`carry`] a share of the load, and hands back a [`Summary`] for the [`crate::verdict`].

mod clients;
mod editor;
mod plan;
mod ports;
mod site;
mod summary;
mod ward;
mod watch;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, bail};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::Instant;

pub use clients::{carry, load_of};
pub use editor::EditOutcome;
pub use plan::{Host, Options, Plan, Setting};
pub use ports::Ports;
pub use site::{Site, remove_folder};
pub use summary::{ClientSummary, LedgerDigest, Summary};
pub use ward::Ward;

use crate::catch_up::{Behind, await_arrival};
use crate::clock::{Clock, unix_ms};
use crate::measure::signature_floor_us;
use crate::record::Record;
use crate::report::BadInput;
use crate::verdict;

const START_WITHIN: Duration = Duration::from_secs(120);
/// For the clients to connect, between when the nodes are ready and the first payment.
const LEAD_MS: u64 = 500;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: Options,
    /// Where the report and the nodes' logs and data go
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Use the ports from this one up, two for each node, rather than any that are free
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// Keep the nodes' data after a pass too, and write out the whole record
    #[arg(long)]
    keep: bool,
}

pub fn run(
    Arguments {
        options,
        out,
        base_port,
        keep,
    }: Arguments,
    behind: Option<Behind>,
) -> anyhow::Result<ExitCode> {
    let mut setting = Setting::new(Plan {
        behind,
        ..Plan::new(options)?
    })?;
    let (nodes, firms) = (
        setting.network.nodes.len(),
        setting.network.file.firms.len(),
    );
    let ports = Ports::claim(nodes, base_port).context(BadInput)?;
    setting.plan.base_port = ports.base;
    setting.plan.hosts = vec![Host {
        name: "127.0.0.1".into(),
        nodes: (0..nodes).collect(),
        firms: (0..firms).collect(),
    }];
    std::fs::create_dir_all(&out)
        .with_context(|| format!("cannot make {}", out.display()))
        .context(BadInput)?;
    // A run that is cut short must not leave an earlier run's verdict standing.
    _ = std::fs::remove_file(out.join("report.json"));
    let logs = out.join("logs");
    (0..nodes).for_each(|node| {
        _ = std::fs::remove_file(logs.join(format!("{}.log", setting.network.name(node))))
    });

    let mut summary = Summary {
        plan: setting.digest(),
        signature_floor_us: signature_floor_us(),
        ..Summary::default()
    };
    eprintln!("making the genesis of {} wallets", setting.wallets.count);
    let site = Site::prepare(&setting, 0, &out)?;
    let record = interruptible(async {
        eprintln!("starting {nodes} nodes");
        let ward = Ward::open(&setting, 0, &site, &logs)?;
        if let Err(error) = ward.warm_up(&setting, Instant::now() + START_WITHIN).await {
            summary.misses.push(format!("{error:#}"));
            return Ok(None);
        }
        eprintln!("running for {:.0} s", setting.workload.duration_s());
        let record = play(
            &setting,
            &site,
            &ward,
            Clock::starting_at(unix_ms() + LEAD_MS),
            &mut summary,
        )
        .await?;
        summary.troubles.extend(ward.close().await);
        Ok(record)
    })?;

    let report = verdict::judge(&setting, vec![summary], &[])?;
    if keep {
        record.map(|record| record.write(&out)).transpose()?;
    } else if report.passed {
        remove_folder(&site.folder)?;
    }
    verdict::print(&report);
    report.write(&out)
}

/// One host's part of the run: its nodes' faults and meters, and its share of the load, if it has one.
pub async fn play(
    setting: &Setting,
    site: &Site,
    ward: &Ward,
    clock: Clock,
    summary: &mut Summary,
) -> anyhow::Result<Option<Record>> {
    let (host, from_s) = (summary.host, summary.resumed_s.last().copied());
    let clients = async {
        if setting.plan.hosts[host].firms.is_empty() || from_s.is_some() {
            return Ok(None);
        }
        carry(setting, &site.genesis, load_of(setting, host, site), clock)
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
            editor::edit(setting, site.genesis.hash(), clock).await
        } else {
            Ok(Default::default())
        }
    };
    let arrival = async {
        let latecomer = setting.schedule.latecomer?;
        Some(await_arrival(ward.client(latecomer.node)?, latecomer, clock).await)
    };
    let (troubles, usage, clients, arrival, edits) = tokio::join!(
        ward.treat(clock, from_s.unwrap_or(0.0)),
        ward.measure(clock, setting.measured_s()),
        clients,
        arrival,
        edits
    );
    summary.arrival = arrival;
    let (outcomes, misses) = edits?;
    summary.trust_edits = outcomes;
    summary.misses.extend(misses);
    let record;
    (summary.clients, record) = clients?.unzip();
    (summary.start_unix_ms, summary.troubles, summary.usage) =
        (clock.start_unix_ms, troubles, usage);
    summary.troubles.extend(ward.ended());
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
