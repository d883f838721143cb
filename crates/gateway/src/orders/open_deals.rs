//! Seeing out the transfers that were agreed before a change.
//!
//! An authorization cannot be taken back, and its transfer can settle for some seconds. So a change of a payee's name or of a
//! desk's price is answered only once the transfers that went by the old one have ended.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::timeout;
use trellis_books::AUTHORIZATION_MS;
use trellis_books::records::{Deal, Share};
use trellis_ledger::Hash;

use crate::books::Books;
use crate::error::{ErrorCode, Reply};

const PATIENCE: Duration = Duration::from_millis(2 * AUTHORIZATION_MS);
/// A transfer lapses only in a ledger, so a network that rests for this long is woken.
const WAKING_PAUSE: Duration = Duration::from_millis(500);

/// The last list. Making one reads all transfers in memory, so a ledger has at most one.
#[derive(Default)]
pub(super) struct OpenDeals(Mutex<Arc<Listed>>);

#[derive(Default)]
struct Listed {
    ledger: u64,
    close_time_ms: u64,
    deals: Vec<(Hash, Deal)>,
    /// Memory may lack some that were authorized, as after a restart.
    is_whole: bool,
}

impl OpenDeals {
    /// Returns once each deal has ended that is open now and `is_affected`.
    pub async fn see_out(&self, books: &Books, is_affected: impl Fn(&Deal) -> bool) -> Reply<()> {
        let all_ended = async {
            let mut postings = books.in_memory();
            let first = self.list(books).await?;
            let affected = first.deals.iter().filter(|(_, deal)| is_affected(deal));
            let awaited = Arc::<[Hash]>::from_iter(affected.map(|(id, _)| *id));
            let until_ms = if first.is_whole {
                0
            } else {
                first.close_time_ms + AUTHORIZATION_MS
            };
            while !first.is_whole || !awaited.is_empty() {
                let awaited = awaited.clone();
                let is_over = books.look(move |rows| {
                    let transfers = &mut rows.tables.transfers;
                    rows.head.close_time_ms > until_ms
                        && (awaited.iter())
                            .all(|id| transfers.get(id).is_none_or(|it| it.open.is_none()))
                });
                if is_over.await? {
                    break;
                } else if timeout(WAKING_PAUSE, postings.changed()).await.is_err() {
                    books.await_the_present().await?;
                }
            }
            Ok(())
        };
        let late = |_| {
            ErrorCode::TryLater.because("it is changed, but a remittance from before that is still under way; send the same request again")
        };
        timeout(PATIENCE, all_ended).await.map_err(late)?
    }

    async fn list(&self, books: &Books) -> Reply<Arc<Listed>> {
        let head = books.working.head();
        if head.open.is_empty() {
            return Ok(Listed {
                is_whole: true,
                ..Listed::default()
            }
            .into());
        }
        let mut last = self.0.lock().await;
        if last.ledger < head.last.sequence {
            let listed = books.look(|rows| {
                let open = rows.tables.transfers.find_in_memory(|it| it.open.is_some());
                let deals = Vec::from_iter(
                    open.filter_map(|it| Some((it.id, it.open.as_ref()?.deal.clone()))),
                );
                let authorized = deals.iter().filter(|(_, it)| it.partner().is_some());
                Listed {
                    ledger: rows.head.last.sequence,
                    close_time_ms: rows.head.close_time_ms,
                    is_whole: authorized.count() as i128
                        == *rows.head.open.get(&Share::Partners).unwrap_or(&0),
                    deals,
                }
            });
            *last = listed.await?.into();
        }
        Ok(last.clone())
    }
}
