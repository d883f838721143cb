//! Outputs that reached an address before the books had it. Only a node's index finds them, and posting credits their sweep.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tokio::time::{Instant, sleep};
use trellis_books::rows::Address;
use trellis_books::{Authority, Change, Decision, Money, Request, Text};
use trellis_client::wallet::Nodes;

use super::{MAX_INPUTS, RETRY_GAP, Sweeper};
use crate::error::{ErrorCode, Reply};
use crate::intake::{Intake, grounds};
use crate::orders::unrecorded;

const MOST_ATTEMPTS: usize = 15;
pub(super) const CUSTOMERS_AT_ONCE: usize = 256;
const RECORDING_TIME: Duration = Duration::from_secs(30);

pub struct OlderOutputs {
    pub sweeper: Sweeper,
    pub intake: Intake,
    pub nodes: Nodes,
}

impl OlderOutputs {
    /// Returns a ledger by which all were empty. One that fails holds up no other.
    pub async fn sweep(&self, customers: Vec<Text>) -> Reply<u64> {
        let emptied = stream::iter(customers).map(|it| self.empty_addresses(it));
        let ledgers: Vec<_> = emptied.buffer_unordered(CUSTOMERS_AT_ONCE).collect().await;
        ledgers
            .into_iter()
            .try_fold(0, |last, it| Ok(it?.max(last)))
    }

    /// Returns once the customer's addresses hold nothing, with a ledger by which that was so.
    pub(super) async fn empty_addresses(&self, customer: Text) -> Reply<u64> {
        let mut ledger = 0;
        for (seed, address) in (0..).zip(self.sweeper.books.seeds().addresses(customer.as_str())) {
            let holder = Address {
                address,
                customer: customer.clone(),
                seed,
                serial: 0,
            };
            let known_by = self.record(&holder).await?;
            ledger = ledger.max(self.empty_address(&holder, known_by).await?);
        }
        Ok(ledger)
    }

    /// Posting gives `_suspense` what is swept from an address that it does not know. Returns a ledger by which it knows this one.
    async fn record(&self, holder: &Address) -> Reply<u64> {
        let address = holder.address;
        loop {
            let found = (self.sweeper.books).look(move |rows| {
                (
                    rows.tables.addresses.get(&address).is_some(),
                    rows.head.last.sequence,
                )
            });
            let (is_known, since) = found.await?;
            if is_known {
                return Ok(since);
            }
            let (change, own) = (
                Change::OtherAddress(holder.clone()),
                grounds(Authority::Gateway),
            );
            let asked = self.intake.ask(
                Request::Change { change, since },
                &own,
                Instant::now() + RECORDING_TIME,
            );
            match asked.await?.decision {
                Decision::Done => {}
                decision => return Err(unrecorded(decision)),
            }
        }
    }

    /// What comes after the ledger `known_by` is an ordinary deposit.
    async fn empty_address(&self, holder: &Address, known_by: u64) -> Reply<u64> {
        for attempts in 0..MOST_ATTEMPTS {
            let mut next = Some(0);
            while let Some(from) = next {
                let page = self.nodes.ask(|node| async move {
                    node.outputs(&holder.address, None, from, MAX_INPUTS as u32)
                        .await
                });
                let page = page
                    .await
                    .map_err(|error| ErrorCode::TryLater.because(error))?;
                if from == 0 && page.outputs.is_empty() && page.as_of >= known_by {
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
                let sweeps = groups
                    .values()
                    .filter_map(|it| self.sweeper.sign(holder, it));
                self.sweeper.submitter.send_all(sweeps.collect(), attempts);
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
