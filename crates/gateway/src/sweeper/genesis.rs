//! Customers' outputs in the genesis. No ledger shows them, so posting credits them when they are swept.

use std::convert::Infallible;

use futures_util::future::join_all;
use tokio::time::{sleep, timeout};
use trellis_books::Money;
use trellis_books::rows::Address;
use trellis_client::Client;
use trellis_client::api::OutputStatus;
use trellis_ledger::{GENESIS_CHUNK_OUTPUTS, Genesis, Output, PublicKey};

use super::{RETRY_GAP, Sweeper};
use crate::http::REPLY_TIME;

/// The start of each output's owner, with its number, in order. That takes 16 bytes for an output.
type Index = Vec<([u8; 8], u64)>;

fn start_of(owner: &PublicKey) -> [u8; 8] {
    owner.0.as_chunks().0[0]
}

impl Sweeper {
    pub async fn run_for_genesis(self, nodes: Vec<Client>) -> Infallible {
        let index = read_index(self.books.genesis(), &nodes).await;
        let (mut postings, mut serial, mut claimed) = (self.books.postings(), 0, Vec::new());
        while !index.is_empty() {
            let has_grown = timeout(RETRY_GAP, postings.wait_for(|head| head.addresses > serial))
                .await
                .is_ok();
            if has_grown {
                let Ok(page) = self.books.addresses_from(serial).await else {
                    sleep(RETRY_GAP).await;
                    continue;
                };
                serial += page.len() as u64;
                for holder in page {
                    let start = start_of(&holder.address);
                    let from = &index[index.partition_point(|it| it.0 < start)..];
                    let its = from.iter().take_while(|it| it.0 == start);
                    claimed.extend(its.map(|(_, number)| (holder.clone(), *number)));
                }
            }
            for (holder, number) in std::mem::take(&mut claimed) {
                if !self.sweep_unless_gone(&holder, number, &nodes).await {
                    claimed.push((holder, number));
                }
            }
        }
        std::future::pending().await
    }

    /// Returns whether all nodes say that there is nothing to sweep. A lie about the output only makes a payment that fails.
    async fn sweep_unless_gone(&self, holder: &Address, number: u64, nodes: &[Client]) -> bool {
        let ask = async |node: &Client| match timeout(RETRY_GAP, node.output(number)).await {
            Ok(Ok(reply)) => match reply.status {
                OutputStatus::Unspent { output } if output.owner.0 == holder.address => {
                    let money = Money {
                        asset: output.asset,
                        amount: output.amount.0,
                    };
                    if let Some(sweep) = self.sign(holder, &[(number, money)]) {
                        self.submitter.send(sweep, 0);
                    }
                    false
                }
                _ => true,
            },
            _ => false,
        };
        !join_all(nodes.iter().map(ask)).await.contains(&false)
    }
}

async fn read_index(genesis: &Genesis, nodes: &[Client]) -> Index {
    let (mut index, mut place) = (Index::new(), 0);
    for (chunk, hash) in (0..).zip(&genesis.chunks) {
        let bytes = loop {
            match timeout(REPLY_TIME, nodes[place].genesis_chunk(chunk)).await {
                Ok(Ok(bytes)) if Genesis::chunk_hash(&bytes) == *hash => break bytes,
                _ => place = (place + 1) % nodes.len(),
            }
            sleep(RETRY_GAP / 4).await;
        };
        let outputs = bytes.as_chunks().0.iter().map(Output::from_bytes);
        index.extend(
            outputs
                .map(|it| start_of(&it.owner))
                .zip(chunk * GENESIS_CHUNK_OUTPUTS..),
        );
    }
    index.sort_unstable();
    index
}

#[cfg(test)]
mod tests;
