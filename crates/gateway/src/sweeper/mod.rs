//! Moves deposits from customers' addresses into the account, where they can back payments.
//!
//! A sweep decides nothing and changes no balance, so any copy may sign one at any time. Of two for one output, the ledger
//! takes the first.

mod genesis;
mod lost;
mod older;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::block_in_place;
use tokio::time::{Instant, timeout};
use trellis_books::Money;
use trellis_books::rows::Address;
use trellis_client::api::MAX_BODY_BYTES;
use trellis_ledger::{Output, Payment, PaymentBuilder, PublicKey};

pub use self::older::OlderOutputs;
use crate::books::Books;
use crate::database::Result;
use crate::submitter::Submitter;

pub const MAX_INPUTS: usize = u8::MAX as usize;
/// No sweep takes 4 KiB.
pub const SWEEPS_IN_A_REQUEST: usize = MAX_BODY_BYTES / 4_096;
/// Deposits that have been there for this long are tried again: their sweep was lost, or their customer was frozen.
const RETRY_GAP: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Sweeper {
    pub books: Arc<Books>,
    pub submitter: Submitter,
}

impl Sweeper {
    pub async fn run(self) -> Infallible {
        let mut postings = self.books.postings();
        // Outputs' numbers only rise. Those below `tried` have had a sweep, and those below `old` had it by the last retry.
        let (mut tried, mut old, mut retries, mut retried_at) = (0, 0, 0, Instant::now());
        loop {
            let _ = timeout(RETRY_GAP, postings.changed()).await;
            let head = postings.borrow_and_update().clone();
            if !self.books.is_recent(&head) || head.totals.values().all(|it| it.unswept == 0) {
                continue;
            }
            let mut swept = self.sweep(tried..u64::MAX, 0).await.map(|end| tried = end);
            if retried_at.elapsed() >= RETRY_GAP {
                retries += 1;
                swept = swept.and(self.sweep(0..old, retries).await.map(drop));
                (old, retried_at) = (tried, Instant::now());
            }
            if let Err(error) = swept {
                tracing::warn!(%error, "cannot sweep deposits");
            }
        }
    }

    /// Sends sweeps for the deposits with those numbers. Returns the number after the last that it found.
    async fn sweep(&self, mut numbers: Range<u64>, attempts: usize) -> Result<u64> {
        while let Some(page) = self.books.unswept(numbers.clone()).await? {
            numbers.start = page.end;
            let mut groups = BTreeMap::<_, Vec<_>>::new();
            for it in page.spendable {
                groups
                    .entry((it.address, it.money.asset))
                    .or_default()
                    .push((it.number, it.money));
            }
            let sweeps = groups.iter().flat_map(|((address, _), outputs)| {
                let parts = outputs.chunks(MAX_INPUTS);
                parts.filter_map(|part| self.sign(page.holders.get(address)?, part))
            });
            for request in block_in_place(|| Vec::from_iter(sweeps)).chunks(SWEEPS_IN_A_REQUEST) {
                self.submitter.send_all(request.into(), attempts);
            }
        }
        Ok(numbers.start)
    }

    /// `None` if this process lacks the address's seed.
    fn sign(&self, holder: &Address, outputs: &[(u64, Money)]) -> Option<Payment> {
        let key = self.books.seeds().key_of(holder)?;
        let (now_ms, lifetime_ms) = (
            self.books.postings().borrow().close_time_ms,
            self.books.lifetime_ms(),
        );
        let draft = sweep(outputs, self.books.address(), now_ms, lifetime_ms);
        draft.sign(&self.books.network(), &[&key]).ok()
    }
}

/// `outputs` are some of one address and asset.
pub fn sweep(
    outputs: &[(u64, Money)],
    account: PublicKey,
    now_ms: u64,
    lifetime_ms: u64,
) -> PaymentBuilder {
    PaymentBuilder {
        // Rounded, so that twins and retries mostly sign the same payment.
        expiry_ms: now_ms - now_ms % (lifetime_ms / 4).max(1) + lifetime_ms,
        inputs: outputs.iter().map(|(number, _)| *number).collect(),
        outputs: vec![Output {
            owner: account,
            asset: outputs[0].1.asset,
            // An asset's whole supply fits in one output.
            amount: outputs.iter().map(|(_, money)| money.amount).sum(),
        }],
        ..PaymentBuilder::default()
    }
}
