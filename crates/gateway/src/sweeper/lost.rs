//! Credits what reached an address while a restart of the network had given its record up.

use std::convert::Infallible;

use futures_util::future::join_all;
use tokio::time::sleep;
use trellis_books::Text;

use super::RETRY_GAP;
use super::older::{CUSTOMERS_AT_ONCE, OlderOutputs};
use crate::error::Reply;

/// No more addresses are queued while this many customers wait.
const MOST_QUEUED: usize = 16_384;

impl OlderOutputs {
    /// Without a restart, only a rebuild can have queued any.
    pub async fn sweep_lost_addresses(self, was_restarted: bool) -> Infallible {
        let books = &self.sweeper.books;
        loop {
            let round = async {
                let holders = match books.holders_of_lost_addresses().await? {
                    None if !was_restarted => std::future::pending().await,
                    holders => holders.unwrap_or_default(),
                };
                let room = MOST_QUEUED.saturating_sub(holders.len());
                let has_more = was_restarted && books.note_new_addresses(room).await?;
                let mut swept = Ok(has_more);
                for group in holders.chunks(CUSTOMERS_AT_ONCE) {
                    swept = self.recover_all(group).await.and(swept);
                }
                swept
            };
            match round.await {
                Ok(true) => continue,
                Ok(false) => {}
                Err(error) => tracing::warn!(
                    %error,
                    "cannot yet sweep the addresses that a restart of the network may have given up; that needs a node with indexes"
                ),
            }
            sleep(RETRY_GAP).await;
        }
    }

    /// One that fails holds up no other.
    async fn recover_all(&self, customers: &[Text]) -> Reply<()> {
        let outcomes = join_all(customers.iter().map(|it| self.recover(it))).await;
        let done = (customers.iter().zip(&outcomes)).filter(|(_, it)| matches!(it, Ok(true)));
        let done = Vec::from_iter(done.map(|(customer, _)| customer.clone()));
        if !done.is_empty() {
            self.sweeper.books.forget_lost_addresses(&done).await?;
        }
        outcomes.into_iter().try_for_each(|it| it.map(drop))
    }

    /// Returns false while the customer has deposits that the books know of, such as frozen ones. Those have their own sweeps.
    async fn recover(&self, customer: &Text) -> Reply<bool> {
        let id = customer.clone();
        let has_deposits = self.sweeper.books.look(move |rows| {
            let mut assets = rows.head.totals.iter().filter(|(_, it)| it.unswept != 0);
            assets.any(|(asset, _)| rows.tables.balance(&id, *asset).unswept != 0)
        });
        if has_deposits.await? {
            return Ok(false);
        }
        self.empty_addresses(customer.clone()).await.and(Ok(true))
    }
}
