//! The commands that read an account's log from nodes, and open no database.

use std::fs::OpenOptions;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use trellis_books::AccountView;
use trellis_client::wallet::Nodes;
use trellis_gateway::config::{CONFIG, Config};

use crate::files;
use crate::remote::Access;

const DOWNLOADS_AT_ONCE: usize = 8;

#[derive(clap::Args)]
pub struct ViewKeyArgs {
    #[arg(default_value = CONFIG)]
    config: PathBuf,
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(clap::Args)]
pub struct RecordsArgs {
    #[arg(default_value = CONFIG)]
    config: PathBuf,
    /// In place of a configuration: the file from `trellis gateway view-key`
    #[arg(
        long,
        value_name = "FILE",
        requires = "node",
        conflicts_with = "config"
    )]
    view_key: Option<PathBuf>,
    /// A node's API [default: those of the configuration]
    #[arg(long, value_name = "URL")]
    node: Option<String>,
    /// Leave out the ledgers up to this one
    #[arg(long, value_name = "LEDGER", default_value_t = 0)]
    after: u64,
    /// The last ledger to read [default: the newest]
    #[arg(long, value_name = "LEDGER")]
    until: Option<u64>,
    #[command(flatten)]
    access: Access,
}

pub async fn write_view_key(ViewKeyArgs { config, out }: ViewKeyArgs) -> Result<()> {
    let (view, _) = trellis_gateway::view_account(&Config::load(&config)?).await?;
    let text = serde_json::to_string_pretty(&view)? + "\n";
    let file = OpenOptions::new()
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(&out);
    (file.and_then(|mut file| file.write_all(text.as_bytes())))
        .with_context(|| format!("cannot write {}", out.display()))?;
    println!(
        "Whoever has {} can read this firm's books, and can move no money.",
        out.display()
    );
    Ok(())
}

pub async fn print_records(args: RecordsArgs) -> Result<()> {
    let (view, mut nodes): (AccountView, _) = match &args.view_key {
        Some(file) => (files::read_json(file, "a view key")?, Vec::new()),
        None => trellis_gateway::view_account(&Config::load(&args.config)?).await?,
    };
    if let Some(url) = &args.node {
        nodes = vec![args.access.client(url)?];
    }
    let (nodes, address) = (Nodes::new(nodes)?, view.account);
    let network = nodes.ask(async |node| node.genesis().await).await?.hash();
    ensure!(
        network == view.network,
        "the view key is for another network than {network}"
    );
    let found = nodes
        .ask(async |node| node.sealed_accounts(None).await)
        .await?;
    let account = found
        .sealed
        .open()
        .into_iter()
        .flatten()
        .find(|it| it.address == address);
    let account = account.context("the node does not have that account")?;
    let newest = nodes
        .ask(async |node| node.latest_ledger().await)
        .await?
        .header
        .sequence;
    let last = args.until.unwrap_or(newest);
    if last > newest {
        let info = nodes.ask(|node| async move { node.ledger_info(last).await });
        info.await
            .with_context(|| format!("the newest ledger is {newest}"))?;
    }
    let first = args
        .after
        .max(account.profile.opened_after.0)
        .saturating_add(1);
    let download = |sequence| nodes.ask(move |node| async move { node.ledger(sequence).await });
    let mut ledgers = stream::iter(first..=last)
        .map(download)
        .buffered(DOWNLOADS_AT_ONCE);
    // Its filter of addresses only finds deposits, which are no part of the log.
    let (mut reader, mut out) = (view.reader(1 << 20), BufWriter::new(io::stdout().lock()));
    while let Some(ledger) = ledgers.try_next().await? {
        for line in reader.read(&ledger).lines() {
            writeln!(out, "{}", serde_json::to_string(&line)?)?;
        }
    }
    Ok(out.flush()?)
}
