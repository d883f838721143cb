//! Customers' outputs in the genesis. No ledger shows them, so posting credits them when they are swept.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{join_all, select_all};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use trellis_books::rows::Address;
use trellis_books::{Money, Text};
use trellis_client::Client;
use trellis_client::api::OutputStatus;
use trellis_ledger::{AssetId, GENESIS_CHUNK_OUTPUTS, Genesis, Output, PublicKey};

use super::{RETRY_GAP, Sweeper};
use crate::http::REPLY_TIME;

const OUTPUTS_AT_ONCE: usize = 64;
/// How long a node has to give a chunk before the next is asked too.
const HEAD_START: Duration = Duration::from_millis(250);

/// The start of each output's owner, with its asset, number and amount, in order. That takes 24 bytes for an output.
type Index = Vec<([u8; 6], AssetId, u64, u64)>;

fn start_of(owner: &PublicKey) -> [u8; 6] {
    owner.0.as_chunks().0[0]
}

/// An output that seems to be a customer's.
struct Claim {
    holder: Address,
    money: Money,
    number: u64,
    /// Of all that the genesis gives this address in this asset.
    total: i128,
}

impl Claim {
    fn key(&self) -> (Text, AssetId, u64) {
        (self.holder.customer.clone(), self.money.asset, self.number)
    }
}

/// What is known of one.
struct Heard {
    /// A ledger by which it was spent, if that can be believed.
    spent_by: Option<u64>,
    is_final: bool,
}

impl Sweeper {
    pub async fn run_for_genesis(self, nodes: Vec<Client>) -> Infallible {
        let index = read_index(self.books.genesis(), &nodes).await;
        let (found, claims) = mpsc::unbounded_channel();
        tokio::select! {
            never = self.search(index, found) => never,
            never = self.sweep_claims(claims, &nodes) => never,
        }
    }

    async fn search(&self, index: Index, found: mpsc::UnboundedSender<Claim>) -> Infallible {
        let (mut postings, mut serial) = (self.books.postings(), 0);
        loop {
            let _ = postings.wait_for(|head| head.addresses > serial).await;
            let Ok(page) = self.books.addresses_from(serial).await else {
                sleep(RETRY_GAP / 4).await;
                continue;
            };
            serial += page.len() as u64;
            let mut claims = Vec::new();
            for holder in page {
                let start = start_of(&holder.address);
                let from = &index[index.partition_point(|it| it.0 < start)..];
                let its = from.iter().take_while(|it| it.0 == start);
                for of_asset in from[..its.count()].chunk_by(|one, next| one.1 == next.1) {
                    let total = of_asset.iter().map(|it| i128::from(it.3)).sum();
                    claims.extend(of_asset.iter().map(|&(_, asset, number, amount)| Claim {
                        holder: holder.clone(),
                        money: Money { asset, amount },
                        number,
                        total,
                    }));
                }
            }
            let posted = postings.borrow().last.sequence;
            self.books.note_uncredited(|it| {
                it.unsearched = Some(serial);
                it.outputs
                    .retain(|_, spent| spent.is_none_or(|by| by > posted));
                it.outputs.extend(claims.iter().map(|it| (it.key(), None)));
            });
            claims.into_iter().for_each(|it| _ = found.send(it));
        }
    }

    async fn sweep_claims(
        &self,
        mut found: mpsc::UnboundedReceiver<Claim>,
        nodes: &[Client],
    ) -> Infallible {
        let mut claims = Vec::new();
        loop {
            let _ = timeout(RETRY_GAP, found.recv_many(&mut claims, usize::MAX)).await;
            if claims.is_empty() {
                continue;
            }
            let asked = futures_util::stream::iter(std::mem::take(&mut claims))
                .map(|claim| async move { (self.sweep_unless_gone(&claim, nodes).await, claim) });
            let asked: Vec<_> = asked.buffer_unordered(OUTPUTS_AT_ONCE).collect().await;
            self.books.note_uncredited(|it| {
                for (heard, claim) in asked {
                    // The first ledger stays, since the books are always a little behind the nodes' newest.
                    let spent_by = it.outputs.entry(claim.key()).or_default();
                    *spent_by = heard
                        .spent_by
                        .map(|ledger| spent_by.unwrap_or(ledger).min(ledger));
                    if heard.spent_by.is_none() || !heard.is_final {
                        claims.push(claim);
                    }
                }
            });
        }
    }

    /// The books know of each sweep that this account has made. Nothing proves what a node says of an output, so that counts
    /// only where they cannot know: if books from before the account may have spent it.
    async fn sweep_unless_gone(&self, claim: &Claim, nodes: &[Client]) -> Heard {
        let Claim {
            holder,
            money,
            number,
            total,
        } = claim;
        let credited = self.books.swept_unseen(&holder.customer, money.asset).await;
        if credited.is_ok_and(|it| it >= *total) {
            return Heard {
                spent_by: Some(0),
                is_final: true,
            };
        }
        let ask = async |node: &Client| {
            let reply = timeout(RETRY_GAP, node.output(*number)).await.ok()?.ok()?;
            let is_there = matches!(reply.status, OutputStatus::Unspent { output } if output.owner.0 == holder.address);
            Some((!is_there).then_some(reply.as_of))
        };
        let answers = Vec::from_iter(join_all(nodes.iter().map(ask)).await.into_iter().flatten());
        let is_final = answers.len() == nodes.len();
        let is_upgraded = self.books.working.head().carried_ms.is_some();
        let is_believed = match is_final {
            true => is_upgraded || nodes.len() > 1 && self.follows_lost_books().await,
            false => is_upgraded && self.is_as_the_base_had_it(&holder.customer).await,
        };
        let spent_by = Option::<Vec<u64>>::from_iter(answers).and_then(|it| it.into_iter().max());
        let spent_by = spent_by.filter(|_| is_believed);
        if spent_by.is_none()
            && let Some(sweep) = self.sign(holder, &[(*number, *money)])
        {
            // It goes to other nodes each time, since one that lies may drop it.
            self.submitter
                .send_all(vec![sweep], rand::random_range(0..nodes.len()));
        }
        Heard { spent_by, is_final }
    }

    async fn follows_lost_books(&self) -> bool {
        let found = self.books.look(|rows| !rows.tables.key_prefix().is_empty());
        found.await.unwrap_or(false)
    }

    /// The old books have credited such a customer's outputs, so no node's word can take any from its balance.
    async fn is_as_the_base_had_it(&self, customer: &Text) -> bool {
        let found = self.books.customer_row(customer.clone()).await;
        matches!(found, Ok((_, Some(row))) if row.changed == 0)
    }
}

async fn read_index(genesis: &Genesis, nodes: &[Client]) -> Index {
    let mut index = Index::new();
    for (chunk, hash) in (0..).zip(&genesis.chunks) {
        let mut reads = Vec::new();
        for (place, node) in (0..).zip(nodes) {
            reads.push(Box::pin(async move {
                sleep(HEAD_START * place).await;
                loop {
                    match timeout(REPLY_TIME, node.genesis_chunk(chunk)).await {
                        Ok(Ok(bytes)) if Genesis::chunk_hash(&bytes) == *hash => break bytes,
                        _ => sleep(RETRY_GAP / 4).await,
                    }
                }
            }));
        }
        let mut first = select_all(reads);
        let bytes = loop {
            match timeout(REPLY_TIME, &mut first).await {
                Ok((bytes, ..)) => break bytes,
                Err(_) => tracing::warn!(
                    chunk,
                    "no node gives this chunk of the genesis, so payments that lack funds get try_later"
                ),
            }
        };
        let outputs = bytes.as_chunks().0.iter().map(Output::from_bytes);
        let numbered = outputs.zip(chunk * GENESIS_CHUNK_OUTPUTS..);
        index.extend(
            numbered.map(|(it, number)| (start_of(&it.owner), it.asset, number, it.amount)),
        );
    }
    index.sort_unstable();
    index
}

#[cfg(test)]
mod tests;
