//! Reading the ledgers back from the nodes after a run: every node's headers, and each body once.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tokio::time::{Instant, sleep};
use trellis_client::Client;
use trellis_client::api::MAX_PAGE;
use trellis_ledger::trust::TrustMap;
use trellis_ledger::{Genesis, Header};

use super::{Examined, Replay};
use crate::wallets::Wallets;

/// A node that came back with an empty disk may serve before it has all its history again.
const PATIENCE: Duration = Duration::from_secs(120);
const RETRY_EVERY: Duration = Duration::from_millis(250);
/// Bodies are read about this many payments ahead, so that many small ledgers take no longer than a few large ones.
const PAYMENTS_AT_ONCE: usize = 150_000;
const BODIES_AT_ONCE: RangeInclusive<usize> = 8..=64;

pub struct Evidence {
    /// Of the longest chain that any node has.
    pub replay: Replay,
    /// By node: all its headers after the first of the replay, or why they could not be read.
    pub headers: BTreeMap<usize, anyhow::Result<Vec<Header>>>,
    /// Each trust map since the genesis, by the sequence of the ledger that first left it.
    pub maps: BTreeMap<u64, TrustMap>,
}

/// Reads each node as far as its given tip, from the ledger after `first`.
pub async fn gather(
    genesis: &Genesis,
    first: Header,
    wallets: &Arc<Wallets>,
    nodes: &BTreeMap<usize, (Client, u64)>,
) -> anyhow::Result<Evidence> {
    let headers = join_all(
        nodes
            .values()
            .map(|(client, tip)| headers(client, first.sequence, *tip)),
    )
    .await;
    let chain = headers
        .iter()
        .flatten()
        .max_by_key(|headers| headers.len())
        .context("no node serves its ledgers")?;
    let readable = nodes
        .values()
        .zip(&headers)
        .filter(|(_, headers)| headers.is_ok());
    let sources: Vec<&Client> = readable.map(|((client, _), _)| client).collect();
    let replay = replay(genesis, first, wallets, chain, &sources).await?;

    let mut maps = BTreeMap::new();
    for pair in replay
        .ledgers
        .windows(2)
        .filter(|pair| pair[0].header.trust_map != pair[1].header.trust_map)
    {
        let Header {
            sequence,
            trust_map,
            ..
        } = pair[1].header;
        let map = from_any(&sources, sequence, async |client| {
            let map = client.trust_map_after(sequence).await?;
            ensure!(
                map.hash() == trust_map,
                "{} has another trust map",
                client.url()
            );
            Ok(map)
        });
        maps.insert(
            sequence,
            map.await
                .with_context(|| format!("cannot read the trust map of ledger {sequence}"))?,
        );
    }
    Ok(Evidence {
        replay,
        headers: nodes.keys().copied().zip(headers).collect(),
        maps,
    })
}

async fn replay(
    genesis: &Genesis,
    first: Header,
    wallets: &Arc<Wallets>,
    chain: &[Header],
    sources: &[&Client],
) -> anyhow::Result<Replay> {
    let network = genesis.hash();
    let bodies = stream::iter(chain).map(|header| async move {
        // The client has checked that the header commits to every byte of the body.
        let ledger = from_any(sources, header.sequence, async |client| {
            let ledger = client.ledger(header.sequence).await?;
            ensure!(
                ledger.header == *header,
                "{} has another header",
                client.url()
            );
            Ok(ledger)
        });
        let ledger = ledger
            .await
            .with_context(|| format!("cannot read ledger {}", header.sequence))?;
        let wallets = wallets.clone();
        anyhow::Ok(
            tokio::task::spawn_blocking(move || Examined::new(ledger, &network, &wallets)).await?,
        )
    });
    let largest = chain
        .iter()
        .map(|header| header.confirmed_count)
        .fold(1, u32::max);
    let at_once =
        (PAYMENTS_AT_ONCE / largest as usize).clamp(*BODIES_AT_ONCE.start(), *BODIES_AT_ONCE.end());
    let mut bodies = bodies.buffered(at_once);
    let mut replay = Replay::after(genesis, first, wallets.numbering);
    while let Some(examined) = bodies.next().await {
        replay.apply(examined?);
    }
    Ok(replay)
}

async fn headers(client: &Client, after: u64, tip: u64) -> anyhow::Result<Vec<Header>> {
    let mut headers = Vec::new();
    while after + (headers.len() as u64) < tip {
        let from = after + headers.len() as u64 + 1;
        let page = from_any(&[client], 0, async |client| {
            let page = client.headers(from, MAX_PAGE).await?.headers;
            ensure!(!page.is_empty(), "it no longer has ledger {from}");
            Ok(page)
        })
        .await;
        headers.extend(page?);
    }
    headers.truncate(tip.saturating_sub(after) as usize);
    Ok(headers)
}

/// Tries the sources in turn, starting at a place given by `spread`.
async fn from_any<T>(
    sources: &[&Client],
    spread: u64,
    read: impl AsyncFn(&Client) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let (deadline, mut turn) = (Instant::now() + PATIENCE, spread as usize);
    loop {
        match read(sources[turn % sources.len()]).await {
            Err(_) if Instant::now() < deadline => sleep(RETRY_EVERY).await,
            outcome => return outcome,
        }
        turn += 1;
    }
}
