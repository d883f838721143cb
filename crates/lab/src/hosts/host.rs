//! What one host of a plan does.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tokio::time::timeout_at;

use crate::clock::{Clock, micros, seconds};
use crate::gateways::Scheme;
use crate::measure::signature_floor_us;
use crate::plan::{Setting, host_called, read_plan};
use crate::report::BadInput;
use crate::run::{Site, Summary, Supervisor, interruptible, play};

/// The ends of a host's logs go back with its summary, this much of them in all.
const LOG_BYTES: usize = 96 << 10;
const STARTED: &str = "started";

#[derive(clap::Args)]
pub struct Place {
    #[arg(long, value_name = "FILE")]
    plan: PathBuf,
    /// This host's name in the plan, or its number
    #[arg(long)]
    host: String,
    /// Where the nodes' data goes
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    place: Place,
    /// Where the files to be collected go
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// When the first phase begins, in seconds since 1970, the same on all hosts. Nodes start at once
    #[arg(long, value_name = "UNIX_S")]
    start: u64,
    /// How long after the last phase the nodes stay up for the load hosts to read them, unless stopped sooner
    #[arg(long, default_value_t = 600.0, value_name = "S")]
    linger_s: f64,
}

/// Kept in the site once its nodes have run.
#[derive(Serialize, Deserialize)]
struct Started {
    start_unix_ms: u64,
    /// Measured before the nodes first started, while the machine was quiet.
    signature_floor_us: f64,
    resumed_s: Vec<f64>,
}

impl Place {
    fn read(&self) -> anyhow::Result<(Setting, usize)> {
        let setting = read_plan(&self.plan)?;
        let host = host_called(&setting, &self.host).context(BadInput)?;
        Ok((setting, host))
    }
}

pub fn prepare(place: &Place) -> anyhow::Result<()> {
    let (setting, host) = place.read()?;
    let site = Site::prepare(&setting, host, &place.data)?;
    println!(
        "prepared host {host} for the network {}",
        site.genesis.hash()
    );
    Ok(())
}

pub fn run(
    Arguments {
        place,
        out,
        start,
        linger_s,
    }: &Arguments,
) -> anyhow::Result<()> {
    let ((setting, host), clock) = (
        place.read()?,
        Clock::starting_at(start.saturating_mul(1_000)),
    );
    fs::create_dir_all(out)
        .with_context(|| format!("cannot make {}", out.display()))
        .context(BadInput)?;
    let (
        site,
        Started {
            start_unix_ms,
            signature_floor_us,
            resumed_s,
        },
    ) = enter(&setting, host, &place.data, clock)?;
    let mut summary = Summary {
        plan: setting.digest(),
        host,
        start_unix_ms,
        signature_floor_us,
        resumed_s,
        ..Summary::default()
    };
    let (logs, own) = (site.folder.join("logs"), &setting.plan.hosts[host]);
    if !summary.resumed_s.is_empty() && !own.firms.is_empty() {
        summary.misses.push(format!(
            "host {host} was not running at the start or was restarted, so its load is lost"
        ));
    }
    // Once the measuring is over, a host that resumes has nothing to add to a summary that it wrote.
    let wrote =
        |path: PathBuf| Summary::read(&path).is_ok_and(|old| old.start_unix_ms == start_unix_ms);
    let mut done = wrote(Summary::path(out, host));
    if !done {
        _ = fs::remove_file(Summary::path(out, host));
    }

    let outcome = interruptible(async {
        let supervisor = Supervisor::open(&setting, host, &site, &logs)?;
        if !done {
            let mut scheme = None;
            if summary.resumed_s.is_empty() {
                summary.misses.extend(
                    supervisor
                        .warm_up(&setting, clock.instant(0))
                        .await
                        .err()
                        .map(|error| error.to_string()),
                );
                let opening =
                    Scheme::open(&setting, host, site.genesis.hash(), &site.folder, &logs);
                let late = "the gateways were not ready in time; choose a later --start";
                scheme = timeout_at(clock.instant(0), opening)
                    .await
                    .context(late)??;
            }
            play(&setting, &site, &supervisor, scheme, clock, &mut summary).await?;
            copy_log_tails(&logs, out)?;
            summary.write(out)?;
            done = true;
            println!("host {host} wrote its summary");
        }
        if !own.nodes.is_empty() {
            clock
                .until(micros(setting.workload.duration_s() + linger_s))
                .await;
        }
        Ok(())
    });
    copy_log_tails(&logs, out)?;
    if done { Ok(()) } else { outcome }
}

/// The site for the run that starts by `clock`: as it was prepared, as a loss of power left it, or made now.
fn enter(
    setting: &Setting,
    host: usize,
    data: &Path,
    clock: Clock,
) -> anyhow::Result<(Site, Started)> {
    let mut site = Site::reopen(setting, host, data);
    let text = site
        .as_ref()
        .and_then(|site| fs::read(site.folder.join(STARTED)).ok());
    let mut started: Option<Started> = text.and_then(|text| serde_json::from_slice(&text).ok());
    if started
        .take_if(|started| started.start_unix_ms != clock.start_unix_ms)
        .is_some()
    {
        site = None;
    }
    let site = match site {
        Some(site) => site,
        // The host's keys may have voted from a disk that is gone, so its nodes must not be told that they are new.
        None if clock.now() > 0 => {
            Site::prepare(setting, host, data)?.without_disks(setting, host)?
        }
        None => Site::prepare(setting, host, data)?,
    };
    let start_unix_ms = clock.start_unix_ms;
    let mut started = started.unwrap_or_else(|| Started {
        start_unix_ms,
        signature_floor_us: signature_floor_us(),
        resumed_s: Vec::new(),
    });
    started
        .resumed_s
        .extend(Some(seconds(clock.now())).filter(|now_s| *now_s > 0.0));
    site.write(STARTED, &serde_json::to_vec(&started)?)?;
    Ok((site, started))
}

fn copy_log_tails(logs: &Path, out: &Path) -> std::io::Result<()> {
    let logs: Vec<_> = fs::read_dir(logs)?.collect::<Result<_, _>>()?;
    logs.iter().try_for_each(|log| {
        let text = fs::read(log.path())?;
        fs::write(
            out.join(log.file_name()),
            &text[text.len().saturating_sub(LOG_BYTES / logs.len())..],
        )
    })
}
