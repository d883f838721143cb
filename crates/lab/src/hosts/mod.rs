//! A run on separate machines. Each host has the plan and a start time, and goes by its clock; none takes commands
//! over the network. `docs/lab.md` walks through it.

mod host;
mod list;
mod outside;

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};

use crate::behind::Behind;
use crate::plan::{Options, Plan, Setting, firm_called, read_plan};
use crate::report::{BadInput, read_input};
use crate::run::Summary;
use crate::verdict;
use trellis_sim::network::Network;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a list of hosts that fits a network, with how many each region needs
    Hosts {
        #[arg(long, value_name = "FILE")]
        network: PathBuf,
        #[arg(long, default_value_t = 1, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
        nodes_per_host: u16,
        /// Hosts are called this, with their number after it
        #[arg(long, default_value = "host")]
        prefix: String,
    },
    /// Write DIR/plan.json, for a run on a list of hosts
    Plan(Box<PlanArguments>),
    /// On each host, ahead of time: make the genesis and found its nodes
    Prepare(host::Place),
    /// On each host: run its nodes, load and faults by the clock. After a loss of power, give the same command again
    Host(host::Arguments),
    /// Check what the hosts handed back, and write DIR/report.json
    Check(CheckArguments),
}

#[derive(clap::Args)]
#[command(mut_arg("ledgers", |ledgers| ledgers.required(false).requires("payments")))]
#[command(mut_arg("payments", |payments| payments.required(false).requires("ledgers")))]
pub struct PlanArguments {
    #[command(flatten)]
    options: Options,
    /// One host a line: its name, then nodes, load or both, then its regions with commas between, or all
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Nodes use the ports from this one up, two each
    #[arg(long, default_value_t = 7_400, value_name = "PORT")]
    base_port: u16,
    /// Add the network file's round trips to links, for hosts that are not really that far apart
    #[arg(long)]
    link_delay: bool,
    #[command(
        flatten,
        next_help_heading = "To begin after a history that one validator lacks, as catch-up does"
    )]
    behind: Option<Behind>,
}

#[derive(clap::Args)]
pub struct CheckArguments {
    #[arg(long, value_name = "FILE")]
    plan: PathBuf,
    /// Faults that were applied from outside, such as real losses of power and real partitions
    #[arg(long, value_name = "FILE")]
    outside: Option<PathBuf>,
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Folders that hold the hosts' output folders, at any depth
    #[arg(required = true, value_name = "COLLECTED")]
    collected: Vec<PathBuf>,
}

pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Hosts {
            network,
            nodes_per_host,
            prefix,
        } => {
            print!(
                "{}",
                list::suggest(
                    &read_input(&network, Network::parse)?,
                    nodes_per_host.into(),
                    &prefix
                )
            );
        }
        Command::Plan(arguments) => plan(*arguments)?,
        Command::Prepare(place) => host::prepare(&place)?,
        Command::Host(arguments) => host::run(&arguments)?,
        Command::Check(arguments) => return check(&arguments),
    }
    Ok(ExitCode::SUCCESS)
}

fn plan(
    PlanArguments {
        options,
        hosts,
        out,
        base_port,
        link_delay,
        behind,
    }: PlanArguments,
) -> anyhow::Result<()> {
    let mut setting = Setting::new(Plan {
        base_port,
        link_delay,
        behind,
        ..Plan::new(options)?
    })?;
    let network = setting.network.clone();
    base_port
        .checked_add(setting.port_count())
        .context("--base-port is too high")
        .context(BadInput)?;
    setting.plan.hosts = read_input(&hosts, |text| list::place(text, &network, &setting.shares))?;
    setting.map().context(BadInput)?;
    let (path, text) = (
        out.join("plan.json"),
        serde_json::to_string_pretty(&setting.plan)?,
    );
    (fs::create_dir_all(&out).and_then(|()| fs::write(&path, text)))
        .with_context(|| format!("cannot write {}", path.display()))?;

    let names = |nodes: &[usize]| {
        nodes
            .iter()
            .map(|node| network.name(*node))
            .collect::<Vec<_>>()
            .join(" ")
    };
    for (number, host) in setting.plan.hosts.iter().enumerate() {
        let share = 100.0 * setting.carried().mean_of_firms(&host.firms);
        let load = if host.firms.is_empty() {
            String::new()
        } else {
            format!(" {share:.1}% of the load")
        };
        println!("{number:>4} {}: {}{load}", host.name, names(&host.nodes));
    }
    for firm in setting.workload.gateways.iter().flat_map(|it| &it.firms) {
        let host = setting.gateway_host(firm_called(&network, &firm.name)?);
        println!("the gateway of {} is at host {host}", firm.name);
    }
    for episode in &setting.schedule.episodes {
        println!(
            "from {} s to {} s: {:?} {}",
            episode.from_s,
            episode.until_s,
            episode.action,
            names(&episode.targets)
        );
    }
    println!(
        "wrote {}, for a run of {:.0} s",
        path.display(),
        setting.workload.duration_s()
    );
    Ok(())
}

fn check(
    CheckArguments {
        plan,
        outside,
        out,
        collected,
    }: &CheckArguments,
) -> anyhow::Result<ExitCode> {
    let setting = read_plan(plan)?;
    let summaries = collect(&setting, collected).context(BadInput)?;
    let start_unix_ms = summaries[0].start_unix_ms;
    let outside = outside
        .as_ref()
        .map(|path| read_input(path, |text| outside::parse(text, &setting, start_unix_ms)));
    let report = verdict::judge(
        &setting,
        summaries,
        &outside.transpose()?.unwrap_or_default(),
    )?;
    verdict::print(&report);
    report.write(out)
}

/// At least one summary, all of one run, and no two from the same host.
fn collect(setting: &Setting, folders: &[PathBuf]) -> anyhow::Result<Vec<Summary>> {
    let (mut paths, mut summaries, digest) =
        (folders.to_vec(), Vec::<Summary>::new(), setting.digest());
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(fs::read_dir(&path)?.flatten().map(|entry| entry.path()));
        } else if path.to_string_lossy().ends_with(Summary::SUFFIX) {
            let (summary, path) = (Summary::read(&path)?, path.display());
            ensure!(
                summary.plan == digest,
                "{path} is from another plan; collect each run in a folder of its own"
            );
            for other in &summaries {
                ensure!(
                    other.start_unix_ms == summary.start_unix_ms,
                    "{path} has another start time than the rest"
                );
                ensure!(
                    other.host != summary.host,
                    "{path} is the second summary of host {}",
                    summary.host
                );
            }
            summaries.push(summary);
        }
    }
    ensure!(
        !summaries.is_empty(),
        "there is no file named *{} in those folders",
        Summary::SUFFIX
    );
    Ok(summaries)
}
