//! One asset of a wallet: payers queue here for outputs, and the purse is kept in step with the nodes.

use std::cmp::Reverse;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{MutexGuard, Notify, oneshot};
use trellis_ledger::{AssetId, Payment, PublicKey};

use super::clock::Clock;
use super::journal::Record;
use super::nodes::PATIENCE;
use super::purse::{Choice, Coin, Need, Purse, Unlisted};
use super::{Nodes, Outcome};
use crate::ClientError;
use crate::api::{ErrorCode, MAX_PAGE, OutputInfo};

/// Money that others paid in is noticed this often, and whenever the wallet is short.
const LISTING_LIFE: Duration = Duration::from_secs(30);

pub(super) struct Account {
    owner: PublicKey,
    pub asset: AssetId,
    /// The next leader takes them all.
    pub followers: Mutex<Vec<Follower>>,
    purse: Mutex<Purse>,
    /// Payers are served in order, so that small payments cannot starve a large one.
    turn: tokio::sync::Mutex<Turn>,
    waiting: AtomicUsize,
    settled: Notify,
    /// A rejection showed that the purse holds something that the ledger does not.
    doubted: AtomicBool,
    /// The latest ledger known to have confirmed one of its payments.
    confirmed_in: AtomicU64,
}

/// A payment that is signed and reserved, and that nobody has seen or recorded.
pub(super) struct Follower {
    pub key: Vec<u8>,
    pub record: Record,
    /// Gets its leader's key, once both are on disk. If this is dropped, its order is signed afresh.
    pub recorded: oneshot::Sender<Vec<u8>>,
}

#[derive(Default)]
pub(super) struct Turn {
    pub clock: Clock,
    listed: Option<Instant>,
    /// The URL of the node that gave the listing.
    lister: String,
    /// Where the listing goes on.
    cursor: Option<String>,
    /// The last output listed, by what the listing is in the order of.
    last: Option<(Reverse<u64>, u64)>,
}

impl Account {
    pub fn new(owner: PublicKey, asset: AssetId) -> Account {
        let (purse, turn, waiting, settled, doubted, confirmed_in) = Default::default();
        Account {
            owner,
            asset,
            followers: Mutex::default(),
            purse,
            turn,
            waiting,
            settled,
            doubted,
            confirmed_in,
        }
    }

    pub async fn queue(&self) -> MutexGuard<'_, Turn> {
        struct Waiting<'a>(&'a AtomicUsize);
        impl Drop for Waiting<'_> {
            fn drop(&mut self) {
                self.0.fetch_sub(1, SeqCst);
            }
        }
        self.waiting.fetch_add(1, SeqCst);
        let _waiting = Waiting(&self.waiting);
        self.turn.lock().await
    }

    /// How many payments are waiting for outputs, with the one whose turn it is.
    pub fn waiting(&self) -> usize {
        self.waiting.load(SeqCst) + 1
    }

    pub fn has_in_flight(&self) -> bool {
        self.purse.lock().in_flight() > 0
    }

    /// A turn after all who are waiting, which does not count as a payment's.
    pub async fn queue_uncounted(&self) -> MutexGuard<'_, Turn> {
        self.turn.lock().await
    }

    pub fn has_followers(&self) -> bool {
        !self.followers.lock().is_empty()
    }

    /// Whether it is reserved, or lately spent.
    pub fn is_taken(&self, coin: Coin) -> bool {
        self.purse.lock().is_taken(coin)
    }

    pub fn is_lately_spent(&self, coin: Coin) -> bool {
        self.purse.lock().is_lately_spent(coin)
    }

    pub fn listing_misses(&self, coin: Coin) -> bool {
        self.purse.lock().misses(coin)
    }

    /// Has the next payer ask for a new listing.
    pub fn doubt(&self) {
        self.doubted.store(true, SeqCst);
    }

    pub fn choose(&self, need: &Need) -> Choice {
        self.purse.lock().choose(need, Instant::now())
    }

    pub fn spend_sparing(&self, baton: Coin, need: &Need) -> Option<Choice> {
        (self.purse.lock()).spend_sparing(baton, need, Instant::now())
    }

    /// Gives back the outputs of a payment that nobody has seen.
    pub fn release(&self, record: &Record) {
        self.settle(record, Outcome::Expired);
    }

    /// Returns when a payment has settled since it last returned.
    pub async fn change_came_back(&self) {
        self.settled.notified().await;
    }

    pub fn reserve(&self, record: &Record) {
        self.purse
            .lock()
            .reserve(&record.coins, &self.returning(&record.payment));
    }

    pub fn settle(&self, record: &Record, outcome: Outcome) {
        let mut first = None;
        match outcome {
            Outcome::Confirmed {
                ledger,
                first_output,
            } => {
                self.confirmed_in.fetch_max(ledger, SeqCst);
                first = Some(first_output);
            }
            Outcome::Rejected { .. } => self.doubt(),
            Outcome::Expired => {}
        }
        self.purse
            .lock()
            .settle(&record.coins, &self.returning(&record.payment), first);
        self.settled.notify_one();
    }

    /// Nothing is sending the payment any more, so nobody is to wait for it. Reserve it again before it is sent again.
    pub fn abandon(&self, record: &Record) {
        self.purse.lock().abandon(&self.returning(&record.payment));
        self.settled.notify_one();
    }

    /// The payment's outputs to this wallet, each numbered by its place.
    pub fn returning(&self, payment: &Payment) -> Vec<Coin> {
        let own = (0..)
            .zip(payment.view().outputs())
            .filter(|(_, output)| output.owner == self.owner);
        own.map(|(number, output)| Coin {
            amount: output.amount,
            number,
        })
        .collect()
    }

    pub fn needs_listing(&self, turn: &Turn) -> bool {
        self.doubted.load(SeqCst)
            || turn
                .listed
                .is_none_or(|listed| listed.elapsed() > LISTING_LIFE)
    }

    /// Replaces the free outputs by the largest that a node lists.
    pub async fn list(&self, turn: &mut Turn, nodes: &Nodes) -> Result<(), ClientError> {
        (turn.listed, turn.cursor, turn.last) = (None, None, None);
        // The rejection may be due to a false listing, which the same node would only give again.
        if self.doubted.swap(false, SeqCst) {
            nodes.move_past(&turn.lister);
        }
        self.purse.lock().forget_free();
        self.list_more(turn, nodes).await?;
        turn.listed = Some(Instant::now());
        Ok(())
    }

    /// Adds the listing's next page to the free outputs.
    pub async fn list_more(&self, turn: &mut Turn, nodes: &Nodes) -> Result<(), ClientError> {
        let (began, confirmed_in) = (Instant::now(), self.confirmed_in.load(SeqCst));
        let (cursor, before) = (turn.cursor.as_deref(), turn.last);
        let place = |output: &OutputInfo| (Reverse(output.amount.0), output.number);
        let has_circled = &AtomicBool::new(false);
        let page = nodes.ask(|node| async move {
            let page = node
                .largest_outputs(&self.owner, self.asset, cursor, MAX_PAGE)
                .await?;
            // An old listing lacks the wallet's own change. It can cost a refusal but no money, so it will do in
            // the end, and a node that named a ledger far in the future cannot block the wallet.
            if page.as_of < confirmed_in && began.elapsed() < PATIENCE / 2 {
                return Err(ErrorCode::NotYet.because("the node's index lags").into());
            }
            if page
                .outputs
                .last()
                .is_some_and(|last| Some(place(last)) <= before)
            {
                has_circled.store(true, SeqCst);
                return Err(node.garbled("its list of outputs goes round in a circle"));
            }
            Ok((page, node.url().to_owned()))
        });
        let (page, lister) = page.await?;
        turn.lister = lister;
        if has_circled.load(SeqCst) {
            // The earlier pages are not to be believed either, so the listing starts again at the node that has answered.
            turn.listed = None;
        }
        let mut purse = self.purse.lock();
        for output in &page.outputs {
            purse.add(output.into());
        }
        let last = page.outputs.last().filter(|_| page.next.is_some());
        purse.set_unlisted(last.map_or_else(Unlisted::default, |last| Unlisted {
            total: page.remaining.0,
            largest: last.amount.0,
        }));
        turn.last = last.map(place);
        turn.cursor = page.next;
        Ok(())
    }

    /// Listings are to reflect at least this ledger.
    pub fn expect_ledger(&self, sequence: u64) {
        self.confirmed_in.fetch_max(sequence, SeqCst);
    }
}
