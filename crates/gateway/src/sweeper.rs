//! After a change of seed: reads the new one, and has the money at old addresses swept to the new ones, for ever.
//!
//! It keeps nothing that matters. A sweep is a payment in the outbox like any other, and one that expires is made again.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;

use crate::books::{Books, Order, Sweep};
use crate::error::SetupError;
use crate::intake::Intake;

/// It sweeps at most this many outputs in each pause, which leaves most of the intake to customers' own payments.
const OUTPUTS_AT_ONCE: u64 = 200;
const PAUSE: Duration = Duration::from_millis(500);

pub struct Sweeper {
    books: Arc<Books>,
    intake: Intake,
    /// When a seed's file that could not be used was last changed.
    unusable: Option<SystemTime>,
    /// For each old seed, the output at which its next page begins. Frozen ones stay behind, and must not hide the rest.
    cursors: HashMap<u32, u64>,
}

impl Sweeper {
    pub fn new(books: Arc<Books>, intake: Intake) -> Sweeper {
        Sweeper {
            books,
            intake,
            unusable: None,
            cursors: HashMap::new(),
        }
    }

    pub async fn run(mut self) -> Infallible {
        loop {
            tokio::time::sleep(PAUSE).await;
            if let Err(error) = self.step().await {
                tracing::warn!(%error, "cannot follow a change of seed");
            }
        }
    }

    async fn step(&mut self) -> Result<(), SetupError> {
        self.read_new_seeds().await?;
        let newest = self.books.seeds().newest();
        if newest > 0 {
            self.books.move_some_customers().await?;
        }
        for seed in 0..newest {
            self.sweep_a_page(seed).await?;
        }
        Ok(())
    }

    /// A file that could not be used is left until it changes, since a token locks itself after a few wrong PINs.
    async fn read_new_seeds(&mut self) -> Result<(), SetupError> {
        let Some((seed, _)) = self.books.unread_seed().await? else {
            return Ok(());
        };
        let file = std::fs::metadata(self.books.seeds().file(seed));
        let changed = file.and_then(|file| file.modified()).ok();
        if changed.is_some() && changed == self.unusable {
            return Ok(());
        }
        let read = self.books.read_seeds().await;
        self.unusable = changed.filter(|_| read.as_ref().is_err_and(|error| !error.may_retry()));
        read
    }

    async fn sweep_a_page(&mut self, seed: u32) -> Result<(), SetupError> {
        let from = self.cursors.remove(&seed).unwrap_or(0);
        let page = self
            .books
            .free_outputs_under(seed, from, OUTPUTS_AT_ONCE)
            .await?;
        if let Some(last) = page.get(OUTPUTS_AT_ONCE as usize - 1) {
            self.cursors.insert(seed, last.number + 1);
        }
        let orders = page.into_iter().map(|row| {
            let sweep = Sweep {
                customer: row.customer,
                asset: row.asset,
                output: row.number,
            };
            self.intake.decide(Order::Sweep(sweep), Duration::ZERO)
        });
        // Whatever is not swept now is found again.
        join_all(orders).await;
        Ok(())
    }
}
