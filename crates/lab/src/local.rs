//! `trellis-lab run`: a network of real processes on this machine, under a workload, checked and measured.
//!
//! It is the one-host case of what [`crate::hosts`] does on many.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use tokio::time::Instant;

use crate::behind::Behind;
use crate::clock::{Clock, unix_ms};
use crate::gateways::Scheme;
use crate::measure::signature_floor_us;
use crate::plan::{Host, Options, Plan, Setting};
use crate::report::BadInput;
use crate::run::{Ports, Site, Summary, Supervisor, interruptible, play};
use crate::verdict;

pub(crate) const START_WITHIN: Duration = Duration::from_secs(120);
/// For the clients to connect, between when the nodes are ready and the first payment.
pub(crate) const LEAD_MS: u64 = 500;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: Options,
    /// Where the report and the nodes' logs and data go
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Use the ports from this one up, two for each node and four for each firm with a gateway (six with twins), rather than any that are free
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
    let plan = Plan {
        behind,
        ..Plan::new(options)?
    };
    let (setting, _ports) = on_this_machine(plan, base_port, &out)?;
    let (nodes, logs) = (setting.network.nodes.len(), out.join("logs"));
    let mut summary = Summary {
        plan: setting.digest(),
        signature_floor_us: signature_floor_us(),
        ..Summary::default()
    };
    eprintln!("making the genesis of {} wallets", setting.wallets.count);
    let site = Site::prepare(&setting, 0, &out)?;
    let record = interruptible(async {
        eprintln!("starting {nodes} nodes");
        let supervisor = Supervisor::open(&setting, 0, &site, &logs)?;
        if let Err(error) = supervisor
            .warm_up(&setting, Instant::now() + START_WITHIN)
            .await
        {
            summary.misses.push(format!("{error:#}"));
            return Ok(None);
        }
        let scheme = Scheme::open(&setting, 0, site.genesis.hash(), &site.folder, &logs).await?;
        eprintln!("running for {:.0} s", setting.workload.duration_s());
        let record = play(
            &setting,
            &site,
            &supervisor,
            scheme,
            Clock::starting_at(unix_ms() + LEAD_MS),
            &mut summary,
        )
        .await?;
        summary.troubles.extend(supervisor.close().await);
        Ok(record)
    })?;

    let mut report = verdict::judge(&setting, vec![summary], &[])?;
    for payment in &mut report.fields.slowest {
        payment.read_spans(&logs);
    }
    if keep {
        record.map(|record| record.write(&out)).transpose()?;
    } else if report.passed {
        site.remove(&setting)?;
    }
    verdict::print(&report);
    report.write(&out)
}

/// Gives the plan its one host and its ports, and clears `out` of an earlier run's report and logs.
pub(crate) fn on_this_machine(
    plan: Plan,
    base_port: Option<u16>,
    out: &Path,
) -> anyhow::Result<(Setting, Ports)> {
    if let Some(archive) = plan
        .options
        .archive
        .as_ref()
        .filter(|it| !it.contains("://"))
    {
        // Nodes would wait for it, as for a disk that is not mounted, and the run would pass without it.
        std::fs::read_dir(archive)
            .with_context(|| format!("cannot use --archive {archive}"))
            .context(BadInput)?;
    }
    let mut setting = Setting::new(plan)?;
    let (nodes, firms) = (
        setting.network.nodes.len(),
        setting.network.file.firms.len(),
    );
    let ports = Ports::claim(setting.port_count(), base_port).context(BadInput)?;
    setting.plan.base_port = ports.base;
    setting.plan.hosts = vec![Host {
        name: "127.0.0.1".into(),
        nodes: (0..nodes).collect(),
        firms: (0..firms).collect(),
    }];
    std::fs::create_dir_all(out)
        .with_context(|| format!("cannot make {}", out.display()))
        .context(BadInput)?;
    // A run that is cut short must not leave an earlier run's verdict standing.
    _ = std::fs::remove_file(out.join("report.json"));
    let logs = out.join("logs");
    (0..nodes).for_each(|node| {
        _ = std::fs::remove_file(logs.join(format!("{}.log", setting.network.name(node))))
    });
    Ok((setting, ports))
}
