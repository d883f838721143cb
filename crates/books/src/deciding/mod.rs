//! Turning requests into an append.
//!
//! Nothing here changes the books, and nothing that it decides may be told to anyone. The ledger takes the append only if its
//! author knew of every other, so a decision from stale books comes to nothing. A request is therefore decided again and again,
//! until the posted books have its answer.

mod changes;
mod deals;
mod draft;
mod request;
mod reserved;

use std::collections::BTreeSet;

use trellis_ledger::accounts::ShortId;
use trellis_ledger::{AssetId, Hash, Payment};

pub use self::deals::{AUTHORIZATION_MS, OPEN_PER_PARTNER};
use self::draft::Draft;
pub use self::request::{Change, Decision, Request};
use self::reserved::Reserved;
use crate::books::{Books, RowsNeeded};
use crate::keys::AccountKeys;

/// Each append names all that are in flight, and each decision looks at all of them.
const MAX_FLIGHTS: usize = 64;

/// One process that writes an account. All of it may be lost, copied or put back at any time.
#[derive(Clone)]
pub struct Writer {
    pub network: Hash,
    /// Of all seeds at hand.
    pub keys: Vec<AccountKeys>,
    /// How long after the last posted ledger an append or a transfer may take effect. At most the charter's `max_lifetime_ms`.
    pub lifetime_ms: u64,
    /// The assets in which the account's signing key can freeze by itself. Any other order would void its whole append.
    pub issues: BTreeSet<AssetId>,
    flights: Vec<Flight>,
}

/// An append that the ledger has not been seen to accept.
#[derive(Clone)]
pub struct Flight {
    pub id: Hash,
    pub payment: Payment,
    reserved: Reserved,
}

pub struct Written {
    /// One for each request.
    pub decisions: Vec<Decision>,
    /// Send its payment to a node, and the transfers that it initiates to their parties.
    pub flight: Option<Flight>,
}

impl Writer {
    pub fn new(network: Hash, keys: Vec<AccountKeys>, lifetime_ms: u64) -> Writer {
        Writer {
            network,
            keys,
            lifetime_ms,
            issues: BTreeSet::new(),
            flights: Vec::new(),
        }
    }

    /// Decides `requests` in order, from one read of the books. That read is the append's basis, and it names just the appends
    /// whose reservations these decisions saw.
    pub fn decide(
        &mut self,
        books: &mut Books,
        requests: &[Request],
    ) -> Result<Written, RowsNeeded> {
        let key = books.head.account.as_ref().map(|it| it.key);
        let keys = self.keys.iter().find(|it| Some(it.view.signer) == key);
        let Some(keys) = keys.filter(|_| self.flights.len() < MAX_FLIGHTS) else {
            let decisions = vec![Decision::Wait; requests.len()];
            return Ok(Written {
                decisions,
                flight: None,
            });
        };
        let expiry_ms = books.head.close_time_ms + self.lifetime_ms;
        let ahead = self.flights.iter().map(|it| &it.reserved).collect();
        let mut draft = Draft::new(books, self.network, expiry_ms, &self.issues, ahead);
        let decisions = Vec::from_iter(requests.iter().map(|request| decide(&mut draft, request)));
        let names = BTreeSet::from_iter(self.flights.iter().map(|it| ShortId::of(&it.id)));
        let flight = draft.sign(keys, names)?.map(|(payment, reserved)| Flight {
            id: payment.view().id(&self.network),
            payment,
            reserved,
        });
        self.flights.extend(flight.clone());
        Ok(Written { decisions, flight })
    }

    /// Gives up the appends that `is_over` picks. That is safe at any time, and needed once one is posted or has expired, or
    /// once another copy's has been posted.
    pub fn release(&mut self, mut is_over: impl FnMut(&Flight) -> bool) {
        self.flights.retain(|flight| !is_over(flight));
    }

    pub fn flights(&self) -> &[Flight] {
        &self.flights
    }
}

fn decide(draft: &mut Draft, request: &Request) -> Decision {
    let decided = match request {
        Request::Base(chunk) => changes::base(draft, chunk),
        _ if !draft.is_live() => Err(Decision::Wait),
        Request::Order {
            order,
            trade,
            credit,
            terms,
        } => deals::order(draft, order, trade, credit, terms),
        Request::Authorize {
            transfer,
            trade,
            credit,
        } => deals::authorize(draft, transfer, trade, credit),
        Request::Cancel(cancellation) => deals::cancel(draft, cancellation),
        Request::Refuse(refusal) => deals::refuse(draft, refusal.clone()),
        Request::Hold(hold) => changes::hold(draft, hold),
        Request::Verdict(verdict) => changes::verdict(draft, verdict),
        Request::Change { change, since } => changes::change(draft, change, *since),
    };
    decided.err().unwrap_or(Decision::Recorded)
}
