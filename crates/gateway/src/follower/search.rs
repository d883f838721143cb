//! Looking for seals that prove some of a chain, in a few requests a round however long the chain is.
//!
//! As a rule one request proves a ledger. It leaves before the ledger exists, and the node answers once it has a proof.
//!
//! The rounds are for when that fails. Near its tip a node has seals on every ledger but the newest few. It has none on the ledgers that it fetched, so the
//! headers are read on to its tip. And it may lack those of validators that its own firm does not rely on, so after a
//! moment it is told to ask its peers.

use std::collections::VecDeque;
use std::iter::successors;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};
use trellis_client::api::SealedHeader;
use trellis_client::{Client, ClientError};

use super::chain::{Chain, Link};
use super::download::QUIET_TIME;
use super::error::FollowError;

/// Seals that come by themselves have crossed an ocean by then. Asking costs every validator a message.
pub const GATHERING_GAP: Duration = Duration::from_millis(250);
/// So the node's peers have a second to answer.
const MAX_GATHERED: usize = 4;
const HEADERS_IN_A_PAGE: u32 = 1_000;
const SWEPT_IN_A_ROUND: u64 = 32;

#[derive(PartialEq, Eq)]
pub enum Found {
    Proof,
    /// No proof yet, but the round was spent on a backlog that it has not come to the end of.
    Backlog,
    Nothing,
}

/// The search for the next proof. It begins anew whenever it has found one.
pub struct Search {
    /// The request for the first ledger that is not proved, until the first round.
    asked_ahead: JoinSet<Result<SealedHeader, ClientError>>,
    /// From the first round on.
    next_gathering: Option<Instant>,
    /// The ledgers whose seals the node has asked its peers for, the latest first.
    gathered: VecDeque<Link>,
    /// The node has been asked about every ledger up to this one.
    swept: u64,
}

impl Search {
    pub fn new(node: &Client, chain: &Chain) -> Search {
        let (node, firm, next) = (node.clone(), chain.firm().to_owned(), chain.proven() + 1);
        let mut asked_ahead = JoinSet::new();
        asked_ahead.spawn(async move { node.proof(next, &firm, QUIET_TIME).await });
        Search {
            asked_ahead,
            next_gathering: None,
            gathered: VecDeque::new(),
            swept: 0,
        }
    }

    pub async fn round(&mut self, node: &Client, chain: &mut Chain) -> Result<Found, FollowError> {
        let patience = *self
            .next_gathering
            .get_or_insert(Instant::now() + GATHERING_GAP);
        let found = if let Some((link, sealed)) = self.take_answer(chain, patience).await
            && chain.prove(node, link, sealed).await?
        {
            Found::Proof
        } else {
            self.look_around(node, chain, patience).await?
        };
        if found == Found::Proof {
            *self = Search::new(node, chain);
        }
        Ok(found)
    }

    /// To the request that went ahead. With more than two ledgers in hand, it is quicker to prove all at once.
    async fn take_answer(&mut self, chain: &Chain, until: Instant) -> Option<(Link, SealedHeader)> {
        let (mut asked, next) = (std::mem::take(&mut self.asked_ahead), chain.proven() + 1);
        let link = chain.link(next).filter(|_| chain.newest() <= next + 1)?;
        let answer = timeout_at(until, asked.join_next()).await.ok()??;
        Some((link, answer.ok()?.ok()?))
    }

    async fn look_around(
        &mut self,
        node: &Client,
        chain: &mut Chain,
        patience: Instant,
    ) -> Result<Found, FollowError> {
        let (newest, oldest) = (chain.newest(), chain.proven() + 1);
        let distances = successors(Some(0), |distance| Some(2 * distance + 1));
        let spaced = distances.map_while(|back| newest.checked_sub(back).filter(|it| *it > oldest));
        let mut links = Vec::from_iter(spaced.chain([oldest]).filter_map(|it| chain.link(it)));
        links.extend(&self.gathered);

        // If the node's peers do not help either, the only seals may be on any ledger.
        let mut has_backlog = false;
        if self.gathered.len() == MAX_GATHERED {
            let first = oldest.max(self.swept + 1);
            let unswept = (first..first + SWEPT_IN_A_ROUND).map_while(|it| chain.link(it));
            links.extend(unswept.inspect(|link| self.swept = link.sequence));
            has_backlog = chain.link(self.swept + 1).is_some();
        }
        links.sort_by_key(|link| std::cmp::Reverse(link.sequence));
        links.dedup();

        let mut nodes_tip = 0;
        for link in links {
            let wait = match link.sequence == oldest {
                true => patience.saturating_duration_since(Instant::now()),
                false => Duration::ZERO,
            };
            let sealed = node.proof(link.sequence, chain.firm(), wait).await?;
            nodes_tip = sealed.as_of;
            if chain.prove(node, link, sealed).await? {
                return Ok(Found::Proof);
            }
        }
        if nodes_tip > newest {
            has_backlog |= read_headers(node, chain).await?;
        }
        self.gather(node, chain).await?;
        Ok(if has_backlog {
            Found::Backlog
        } else {
            Found::Nothing
        })
    }

    async fn gather(&mut self, node: &Client, chain: &Chain) -> Result<(), FollowError> {
        let is_due = Some(Instant::now()) >= self.next_gathering;
        if let Some(link) = chain.link(chain.newest()).filter(|_| is_due) {
            node.gather_seals(link.sequence).await?;
            self.gathered.push_front(link);
            self.gathered.truncate(MAX_GATHERED);
            self.next_gathering = Some(Instant::now() + GATHERING_GAP);
        }
        Ok(())
    }
}

/// Returns whether it took a whole page.
async fn read_headers(node: &Client, chain: &mut Chain) -> Result<bool, FollowError> {
    let first = chain.newest() + 1;
    if !chain.has_room_for(first) {
        return Ok(false);
    }
    let page = node.headers(first, HEADERS_IN_A_PAGE).await?;
    for header in page.headers.iter().take(HEADERS_IN_A_PAGE as usize) {
        if chain.has_room_for(header.sequence) {
            chain.push(header)?;
        }
    }
    Ok(chain.newest() + 1 - first == u64::from(HEADERS_IN_A_PAGE))
}
