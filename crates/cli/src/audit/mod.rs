//! `trellis audit`: replays a node's history from the genesis, trusting nothing but the network's hash.

mod auditor;
mod books;
mod outputs;
mod source;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::mpsc::sync_channel;

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;
use trellis_books::AccountView;
use trellis_client::restarts;
use trellis_ledger::Hash;
use trellis_ledger::trust::Restarts;
use trellis_store::inspect;

use crate::remote::Access;
use auditor::{Auditor, Flaw, Stop, Tally};
use outputs::Outputs;
use source::Source;

/// Ledgers that are read ahead of the one being checked.
const READ_AHEAD: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    /// A node's API (http://...), the data folder of a node that is stopped, or an archive (a folder, or s3://...)
    source: String,
    /// The hash of the genesis that it must have. Without this, compare the one that is printed
    #[arg(long, value_name = "HASH")]
    network: Option<Hash>,
    /// Where the data folder's pruned ledgers were archived: a folder, or s3://bucket/prefix
    #[arg(long, value_name = "LOCATION")]
    archive: Option<String>,
    /// A folder with room for 42 bytes for each output ever created [default: the system's temporary one]
    #[arg(long, value_name = "FOLDER")]
    scratch: Option<PathBuf>,
    /// A folder in which the restarts of the network that you accept are installed
    #[arg(long, value_name = "FOLDER", default_value = ".")]
    restarts_in: PathBuf,
    /// Also rebuild a firm's books, with the file from its `trellis gateway view-key`
    #[arg(long, value_name = "FILE")]
    view_key: Option<PathBuf>,
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    access: Access,
}

#[derive(Serialize)]
struct Report {
    sound: bool,
    network: Hash,
    /// The first thing wrong.
    flaw: Option<String>,
    /// What was found sound, up to the flaw.
    #[serde(flatten)]
    tally: Tally,
    #[serde(skip_serializing_if = "Option::is_none")]
    books: Option<books::Replayed>,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let source = Source::open(&args.source, args.archive.clone(), &args.access)?;
    let scratch = args.scratch.clone().unwrap_or_else(std::env::temp_dir);
    let outputs = Outputs::in_folder(&scratch)
        .with_context(|| format!("cannot write in {}", scratch.display()))?;
    let (network, mut tally) = (source.genesis.hash(), Tally::default());
    let view: Option<AccountView> = args
        .view_key
        .as_deref()
        .map(|file| crate::files::read_json(file, "a view key"))
        .transpose()?;
    ensure!(
        view.as_ref().is_none_or(|it| it.network == network),
        "the view key is for another network than {network}"
    );
    let outcome = match args.network.filter(|wanted| *wanted != network) {
        Some(wanted) => Err(Flaw::OtherNetwork(wanted).into()),
        None => audit(
            &source,
            restarts::installed(&args.restarts_in, &network)?,
            outputs,
            &mut tally,
        ),
    };
    let flaw = match outcome {
        Ok(()) => match &source.archive {
            Some(archive) => {
                inspect(&**archive)?.map(|it| format!("the ledgers are in order, but {it}"))
            }
            None => None,
        },
        Err(Stop::Flaw(flaw)) => Some(flaw.to_string()),
        Err(Stop::Failed(error)) => {
            return Err(error.context(format!("stopped after ledger {}", tally.ledgers)));
        }
    };
    let books = view
        .filter(|_| flaw.is_none())
        .map(|view| books::replay(&source, &view, &tally))
        .transpose()?;
    let alarms = books.as_ref().map_or(0, |it| it.alarms.len());
    let flaw = flaw
        .or((alarms > 0).then(|| "the ledgers are sound, but the firm's books have alarms".into()));
    let report = Report {
        books,
        sound: flaw.is_none(),
        network,
        flaw,
        tally,
    };
    println!(
        "{}",
        if args.json {
            serde_json::to_string_pretty(&report)?
        } else {
            report.text()
        }
    );
    Ok(if report.sound {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

fn audit(
    source: &Source,
    restarts: Restarts,
    outputs: Outputs,
    tally: &mut Tally,
) -> Result<(), Stop> {
    let chunks = progress("first outputs", source.genesis.chunks.len() as u64);
    let mut auditor = Auditor::new(&source.genesis, outputs, tally, |index| {
        chunks.set_position(index);
        source.chunk(index)
    })?;
    auditor.restarts = restarts;
    chunks.finish_and_clear();
    let bar = progress("ledgers", source.tip);
    let outcome = std::thread::scope(|scope| {
        let (read, ledgers) = sync_channel(READ_AHEAD);
        scope.spawn(move || {
            (1..=source.tip).try_for_each(|sequence| read.send(source.ledger(sequence)).ok())
        });
        bar.wrap_iter(ledgers.into_iter())
            .try_for_each(|ledger| auditor.check(ledger?))
    });
    bar.finish_and_clear();
    outcome.and_then(|()| auditor.finish())
}

fn progress(what: &'static str, total: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {pos}/{len}, {eta} to go");
    ProgressBar::new(total)
        .with_style(style.expect("the template is fixed"))
        .with_message(what)
}

impl Report {
    fn text(&self) -> String {
        let Tally {
            ledgers,
            header,
            payments_applied,
            payments_passed_over,
            transfers_settled,
            sealed_through,
            bad_seals,
            supplies,
            assets: _,
        } = &self.tally;
        let supplies: Vec<String> = supplies
            .iter()
            .map(|(code, total)| format!("{total} {code}"))
            .collect();
        let verdict = self
            .flaw
            .as_ref()
            .map_or("sound".into(), |flaw| format!("NOT SOUND: {flaw}"));
        let mut lines = vec![
            format!("network    {}", self.network),
            format!("checked    {ledgers} ledgers, up to the header {header}"),
            format!(
                "payments   {payments_applied} applied, {payments_passed_over} rightly passed over"
            ),
            format!("transfers  {transfers_settled} settled between accounts or out of them"),
            format!(
                "seals      a quorum's up to ledger {sealed_through}; {bad_seals} that are not valid"
            ),
            format!("supplies   {}, in smallest units", supplies.join(", ")),
        ];
        lines.extend(
            self.books
                .iter()
                .map(books::Replayed::text)
                .chain([verdict]),
        );
        lines.join("\n")
    }
}
