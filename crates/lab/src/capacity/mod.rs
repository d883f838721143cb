//! `trellis-lab capacity`: the highest rates, from a load that signs all its payments before the clock starts.
//!
//! The load of `trellis-lab run` costs five times what a validator does, and so gives out first. This one handles whole
//! requests, sends only valid payments, and stages no faults.

mod audit;
mod figures;
mod sending;
mod stock;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, ensure};
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use self::figures::Figures;
use self::stock::Stock;
use crate::clock::{Clock, micros, unix_ms};
use crate::local::{LEAD_MS, START_WITHIN, on_this_machine};
use crate::plan::{Options, Plan, Setting};
use crate::report::BadInput;
use crate::run::{Site, Supervisor, interruptible};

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
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (out, plan) = (&arguments.out, Plan::new(arguments.options)?);
    let (setting, _ports) = on_this_machine(plan, arguments.base_port, out)?;
    let setting = Arc::new(setting);
    check(&setting).context(BadInput)?;
    let stock = Stock::draw(&setting).context(BadInput)?;
    eprintln!("making the genesis of {} wallets", setting.wallets.count);
    let site = Site::prepare(&setting, 0, out)?;
    eprintln!("signing {} payments", stock.payment_count());
    let requests = stock.sign(&setting, &site.genesis);

    let report = interruptible(async {
        let supervisor = Supervisor::open(&setting, 0, &site, &out.join("logs"))?;
        (supervisor.warm_up(&setting, Instant::now() + START_WITHIN)).await?;
        eprintln!("running for {:.0} s", setting.workload.duration_s());
        let (clock, for_load) = (Clock::starting_at(unix_ms() + LEAD_MS), setting.clone());
        let load = spawn_blocking(move || sending::send(&for_load, requests, clock));
        let mut usages = Vec::new();
        for (start_s, phase) in setting.workload.timed_phases() {
            let span = micros(start_s)..micros(start_s + phase.duration_s);
            usages.push(supervisor.measure_over(clock, span).await);
        }
        let sent = load.await??;
        let wrong = audit::wrong_answers(&setting, site.genesis.hash(), &sent.deliveries).await?;
        let troubles = supervisor.close().await;
        Ok(Figures::judge(&setting, &sent, &usages, wrong, troubles))
    })?;
    if report.violations == 0 {
        site.remove(&setting)?;
    }
    report.fields.print();
    report.write(out)
}

fn check(setting: &Setting) -> anyhow::Result<()> {
    let (workload, options) = (&setting.workload, &setting.plan.options);
    ensure!(
        workload.faults.is_empty() && workload.gateways.is_none(),
        "a workload with faults or gateways needs `trellis-lab run`"
    );
    ensure!(
        !options.hedging_clients && !options.unmarked_retries,
        "--hedging-clients and --unmarked-retries need `trellis-lab run`"
    );
    let longest_s = setting.charter().max_lifetime_ms as f64 / 2e3;
    ensure!(
        workload.duration_s() <= longest_s,
        "payments that are signed beforehand would expire; shorten the run to {longest_s} s with --time"
    );
    Ok(())
}
