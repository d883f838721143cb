//! Outputs that are older than their customer's record. Only a node's index finds them, and posting credits their sweep.

use std::collections::BTreeMap;

use tokio::time::sleep;
use trellis_books::rows::Address;
use trellis_books::{Money, Text};
use trellis_client::wallet::Nodes;

use super::{MAX_INPUTS, RETRY_GAP, Sweeper};
use crate::error::{ErrorCode, Reply};

const MOST_ATTEMPTS: usize = 15;

impl Sweeper {
    /// Returns once the customer's addresses hold nothing, with a ledger by which that was so.
    pub async fn empty_addresses(&self, customer: Text, nodes: &Nodes) -> Reply<u64> {
        let mut ledger = 0;
        for (seed, address) in (0..).zip(self.books.seeds().addresses(customer.as_str())) {
            let holder = Address {
                address,
                customer: customer.clone(),
                seed,
                serial: 0,
            };
            ledger = ledger.max(self.empty_address(&holder, nodes).await?);
        }
        Ok(ledger)
    }

    async fn empty_address(&self, holder: &Address, nodes: &Nodes) -> Reply<u64> {
        for attempts in 0..MOST_ATTEMPTS {
            let mut next = Some(0);
            while let Some(from) = next {
                let page = nodes.ask(|node| async move {
                    node.outputs(&holder.address, None, from, MAX_INPUTS as u32)
                        .await
                });
                let page = page
                    .await
                    .map_err(|error| ErrorCode::TryLater.because(error))?;
                if from == 0 && page.outputs.is_empty() {
                    return Ok(page.as_of);
                }
                let mut groups = BTreeMap::<_, Vec<_>>::new();
                for it in &page.outputs {
                    let (asset, amount) = (it.asset, it.amount.0);
                    groups
                        .entry(asset)
                        .or_default()
                        .push((it.number, Money { asset, amount }));
                }
                let sweeps = groups.values().filter_map(|it| self.sign(holder, it));
                self.submitter.send_all(sweeps.collect(), attempts);
                next = page.next.filter(|it| *it > from);
            }
            sleep(RETRY_GAP).await;
        }
        let why = format!(
            "some money of {} cannot be swept, and may be frozen",
            holder.customer
        );
        Err(ErrorCode::TryLater.because(why))
    }
}
