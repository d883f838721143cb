//! Where new books begin.
//!
//! They have no customers, so no earlier ledger can concern them, and they begin with the newest. But books that began
//! at a ledger yet to come would miss every deposit before it. So that ledger must be proved by seals like any other.

use futures_util::future::join_all;
use tokio::time::{sleep, timeout};
use trellis_client::Client;
use trellis_client::api::{ErrorCode, SealedHeader};
use trellis_ledger::trust::Follower;

use super::search::GATHERING_GAP;
use crate::SetupError;
use crate::books::{Opening, Trust};
use crate::config::Config;
use crate::http::REPLY_TIME;

/// How often a node is told to ask its peers for the seals that it lacks.
const MAX_GATHERINGS: usize = 4;

/// The newest opening that any node proves. A node can also lie by being far behind, on ledgers that others have pruned.
pub async fn opening(config: &Config, nodes: &[Client]) -> Result<Opening, SetupError> {
    let ask = async |node| {
        let answer = timeout(REPLY_TIME, opening_at(config, node)).await;
        answer.unwrap_or_else(|_| Err(not_yet(node, "has proved no ledger in time")))
    };
    // Among failures, one that may pass is preferred, so that a liar cannot stop the gateway while the others are down.
    let merit = |answer: &Result<Opening, SetupError>| match answer {
        Ok(opening) => (Some((opening.ledger, opening.trust.ledger)), false),
        Err(error) => (None, error.may_retry()),
    };
    let answers = join_all(nodes.iter().map(ask)).await.into_iter();
    let no_nodes = || SetupError::Config("list at least one node under `nodes`".into());
    answers.max_by_key(merit).ok_or_else(no_nodes)?
}

async fn opening_at(config: &Config, node: &Client) -> Result<Opening, SetupError> {
    let genesis = node.genesis().await?;
    if genesis.hash() != config.network {
        let (url, theirs, ours) = (node.url(), genesis.hash(), config.network);
        return Err(SetupError::Config(format!(
            "{url} is of network {theirs}, not {ours}"
        )));
    }
    let ledger = match config.start_after_ledger {
        Some(ledger) => ledger,
        // The newest is left to be read, so that the books are in sync without waiting for another.
        None => node
            .latest_ledger()
            .await?
            .header
            .sequence
            .saturating_sub(1),
    };
    let mut reader = Follower {
        restarts: config.restarts.clone(),
        ..Follower::from_genesis(&genesis, &config.firm)
    };
    node.follow_trust_map(&mut reader, ledger).await?;
    if reader.roster.map().firm(&config.firm).is_none() {
        let firm = &config.firm;
        return Err(SetupError::Config(format!(
            "the trust map has no firm called {firm:?}"
        )));
    }
    if ledger > reader.sequence && config.start_after_ledger.is_none() {
        let proves = |SealedHeader { header, seals, .. }| {
            (header.sequence, header.trust_map) == (ledger, reader.roster.hash())
                && reader.is_convinced_by(&header, &seals)
        };
        let mut gatherings = 0..MAX_GATHERINGS;
        while !proves(node.seals(ledger).await?) {
            if gatherings.next().is_none() {
                return Err(not_yet(node, "has not proved its newest ledger"));
            }
            node.gather_seals(ledger).await?;
            sleep(GATHERING_GAP).await;
        }
    }
    let trust = Trust {
        ledger: reader.sequence,
        map: reader.roster.map().clone(),
    };
    Ok(Opening {
        genesis,
        ledger,
        trust,
    })
}

fn not_yet(node: &Client, why: &str) -> SetupError {
    let error = ErrorCode::NotYet.because(format!("{} {why}", node.url()));
    SetupError::Node(error.into())
}
