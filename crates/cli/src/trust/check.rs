//! `trellis trust check`: who could split a network, and who could halt it.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::Result;
use serde::Serialize;
use serde_json::json;
use trellis_quorum::analysis::{self, KeepGoing, Minimum, OutOfTime, Split};

use super::network::{Named, Network};

#[derive(clap::Args)]
pub struct Args {
    /// A network file, or stellarbeat JSON
    file: PathBuf,
    /// Answer only whether the network is safe with any K firms lying
    #[arg(long, value_name = "K")]
    margin: Option<usize>,
    /// Give up after this many seconds, and report what is known by then
    #[arg(long, value_name = "N", default_value_t = 20.0)]
    limit_s: f64,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Serialize)]
struct Witness {
    /// The nodes or firms that lie, or fail.
    set: Vec<String>,
    /// The two groups of nodes that liars could set against each other.
    #[serde(skip_serializing_if = "Option::is_none")]
    sides: Option<[Vec<String>; 2]>,
}

/// The four minima, each after its field's name and its meaning.
type Minima = [(&'static str, &'static str, Minimum<Witness>); 4];

pub fn run(args: &Args) -> Result<ExitCode> {
    let start = Instant::now();
    let in_time = || start.elapsed().as_secs_f64() < args.limit_s;
    let network = Network::read(&args.file)?;
    let holds = match args.margin {
        Some(margin) => report_margin(&network, margin, args.json, &in_time),
        None => report_minima(&minima(&network, &in_time), args.json),
    };
    Ok(if holds == Some(true) {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

fn split_witness(network: &Network, liars: &Named, split: &Split) -> Witness {
    Witness {
        set: liars.among(&split.liars),
        sides: Some(split.sides.map(|side| network.nodes.among(&side))),
    }
}

fn report_margin(
    network: &Network,
    margin: usize,
    json: bool,
    in_time: KeepGoing<'_>,
) -> Option<bool> {
    let found = analysis::find_split(&network.fbas, &network.firms.parties, margin, in_time);
    let found =
        found.map(|split| split.map(|split| split_witness(network, &network.firms, &split)));
    let safe = found.as_ref().ok().map(Option::is_none);
    match found {
        found if json => println!(
            "{:#}",
            json!({ "margin": margin, "safe": safe, "witness": found.ok().flatten() })
        ),
        Ok(None) => println!("Safe: no {margin} lying firms can split this network."),
        Ok(Some(witness)) => {
            println!("Not safe with {margin} lying firms.");
            print_witness(&witness);
        }
        Err(OutOfTime) => {
            println!("Unknown: the time ran out before there was an answer. Raise --limit-s.")
        }
    }
    safe
}

/// Each search has a thread of its own, so that a hard one does not use up the others' time.
fn minima(network: &Network, in_time: &(dyn Fn() -> bool + Sync)) -> Minima {
    let splitting = |by: &Named| {
        analysis::smallest_split(&network.fbas, &by.parties, in_time)
            .map(|split| split_witness(network, by, &split))
    };
    let blocking = |by: &Named| {
        let witness = |down| Witness {
            set: by.among(&down),
            sides: None,
        };
        analysis::smallest_blocking_set(&network.fbas, &by.parties, in_time).map(witness)
    };
    std::thread::scope(|scope| {
        [
            (
                "min_splitting_nodes",
                "lying nodes that can split it",
                scope.spawn(|| splitting(&network.nodes)),
            ),
            (
                "min_splitting_firms",
                "lying firms that can split it",
                scope.spawn(|| splitting(&network.firms)),
            ),
            (
                "min_blocking_nodes",
                "failed nodes that halt it",
                scope.spawn(|| blocking(&network.nodes)),
            ),
            (
                "min_blocking_firms",
                "failed firms that halt it",
                scope.spawn(|| blocking(&network.firms)),
            ),
        ]
        .map(|(field, meaning, search)| {
            (
                field,
                meaning,
                search.join().expect("a search does not panic"),
            )
        })
    })
}

fn report_minima(minima: &Minima, json: bool) -> Option<bool> {
    let splitting = minima[..2].iter().map(|(_, _, minimum)| minimum);
    let disjoint = splitting
        .clone()
        .find_map(|minimum| minimum.best.as_ref().filter(|(size, _)| *size == 0));
    let intersection = if splitting.clone().any(|minimum| minimum.at_least > 0) {
        Some(true)
    } else {
        disjoint.map(|_| false)
    };
    if json {
        let (mut bounds, mut witnesses) = (BTreeMap::new(), BTreeMap::new());
        let mut report = json!({ "intersection": intersection, "disjoint_quorums": disjoint.map(|(_, split)| &split.sides) });
        for (
            field,
            _,
            minimum @ Minimum {
                at_least,
                best,
                proven,
            },
        ) in minima
        {
            report[field] = json!(minimum.exact());
            let at_most = best.as_ref().map(|(size, _)| size);
            bounds.insert(
                field,
                json!({ "at_least": at_least, "at_most": at_most, "proven": proven }),
            );
            witnesses.insert(field, best.as_ref().map(|(_, witness)| witness));
        }
        (report["bounds"], report["witnesses"]) = (json!(bounds), json!(witnesses));
        println!("{report:#}");
    } else {
        println!(
            "All quorums intersect: {}",
            intersection.map_or("unknown", |holds| if holds { "yes" } else { "NO" })
        );
        minima
            .iter()
            .for_each(|(_, meaning, minimum)| print_minimum(meaning, minimum));
    }
    intersection
}

fn print_minimum(
    meaning: &str,
    Minimum {
        at_least,
        best,
        proven,
    }: &Minimum<Witness>,
) {
    let size = match (best, proven) {
        (Some((size, _)), true) => size.to_string(),
        (None, true) => "no number can".into(),
        (Some((size, _)), false) => format!("from {at_least} to {size} (out of time)"),
        (None, false) => format!("at least {at_least} (out of time)"),
    };
    println!("\nFewest {meaning}: {size}");
    best.iter().for_each(|(_, witness)| print_witness(witness));
}

fn print_witness(Witness { set, sides }: &Witness) {
    if !set.is_empty() {
        println!("  for example     {}", set.join(", "));
    }
    if let Some([left, right]) = sides {
        println!(
            "  this group      {}\n  could fork from {}",
            left.join(", "),
            right.join(", ")
        );
    }
}
