//! Turning requests into an append.
//!
//! Nothing here changes the books, and nothing that it decides may be told to anyone. The ledger takes the append only if its
//! author knew of every other, so a decision from stale books comes to nothing. A request is therefore decided again and again,
//! until the posted books have its answer.

mod blocks;
mod cases;
mod changes;
mod clearing;
mod dealing;
mod deals;
mod draft;
mod flight;
mod gate;
mod grounds;
mod guards;
mod intents;
mod limits;
mod open_orders;
mod payouts;
mod presence;
mod refunds;
mod refusals;
mod request;
mod reserved;
mod returns;
mod shares;
mod tracking;
mod treasury;
mod uncredited;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use trellis_ledger::accounts::{MAX_NAMES, ShortId};
use trellis_ledger::{AssetId, Hash};

pub use self::blocks::{Block, OwedBlocks};
pub use self::deals::AUTHORIZATION_MS;
use self::draft::{Decided, Draft, Item};
pub use self::flight::Flight;
pub use self::grounds::{Asked, Authority, Credential, Grounds, Premise};
use self::guards::Freezes;
use self::open_orders::OpenOrders;
use self::presence::Presence;
pub use self::presence::Stamp;
use self::refusals::Refusals;
pub use self::refusals::{REFUSAL_WINDOW_MS, REFUSALS_PER_FIRM, REFUSALS_PER_PAYER};
pub use self::request::{Change, Decision, Freezing, PayoutPlacement, Placement, Request};
use self::reserved::Ahead;
pub use self::shares::OPEN_PER_PARTNER;
pub use self::uncredited::Uncredited;
use crate::bindings::Bindings;
use crate::books::{Books, RowsNeeded};
use crate::keys::{AccountKeys, RecordsVersion};
use crate::records::Record;

/// Each append names all that are in flight.
const MAX_FLIGHTS: usize = MAX_NAMES;

/// One process that writes an account. All of it may be lost, copied or put back at any time.
#[derive(Clone)]
pub struct Writer {
    pub network: Hash,
    /// Of all seeds and versions at hand. It writes with those that the account has, and in their version.
    pub keys: Vec<AccountKeys>,
    /// How long after the last posted ledger an append or a transfer may take effect. At most the charter's `max_lifetime_ms`.
    pub lifetime_ms: u64,
    /// The network's least amount of an output, by asset.
    pub least_amounts: Vec<u64>,
    /// The assets that an issuer can freeze.
    pub freezable: Vec<AssetId>,
    /// Whether debits in those assets go under a guard against freezes, and so take one ledger in place of two. It needs version 2 of
    /// the records, and a ledger of protocol 4 in the books. Call [`Writer::note_freezes`] too. See `journal/guard-against-freezes.md`.
    pub uses_guards: bool,
    /// Random bytes that no other process has.
    pub entropy: Hash,
    /// The machine's time, which only says how long the network has rested since the last posted ledger.
    pub clock_ms: u64,
    pub uncredited: Arc<Uncredited>,
    freezes: Freezes,
    flights: Vec<Flight>,
    /// The last that were released, of which some may yet be accepted.
    released: VecDeque<ShortId>,
    ahead: Ahead,
    open_orders: OpenOrders,
    presence: Presence,
    refusals: Refusals,
    pub blocks: OwedBlocks,
}

pub struct Written {
    /// One for each request. An accepted append is no answer to those that it has [recorded](Decision::Recorded).
    pub decisions: Vec<Decision>,
    /// How many came before the first that found the append full. Those of the rest that wait can be asked again at once.
    pub fitted: usize,
    /// Send its payment to a node, and the transfers that it initiates to their parties.
    pub flight: Option<Flight>,
    /// If any of its placements has a binding. Each of their offers needs the path for [its step](Flight::step_of).
    pub bindings: Option<Bindings>,
}

impl Writer {
    pub fn new(network: Hash, keys: Vec<AccountKeys>, lifetime_ms: u64) -> Writer {
        Writer {
            network,
            keys,
            lifetime_ms,
            least_amounts: Vec::new(),
            freezable: Vec::new(),
            entropy: Hash::default(),
            open_orders: OpenOrders::default(),
            presence: Presence::default(),
            refusals: Refusals::default(),
            blocks: OwedBlocks::default(),
            clock_ms: 0,
            uncredited: Arc::default(),
            uses_guards: false,
            freezes: Freezes::default(),
            flights: Vec::new(),
            released: VecDeque::new(),
            ahead: Ahead::default(),
        }
    }

    /// Decides `requests` from one read of the books. That read is the append's basis, and it names just the appends
    /// whose reservations these decisions saw.
    pub fn decide(&mut self, books: &mut Books, requests: &[Asked]) -> Result<Written, RowsNeeded> {
        self.blocks.forget_ended(books);
        self.presence.note(&books.head, &self.flights);
        let key = books.head.account.as_ref().map(|it| it.key);
        let keys = self.keys.iter().find(|it| Some(it.view.signer) == key);
        let Some(keys) = keys.filter(|_| self.flights.len() < MAX_FLIGHTS) else {
            let decisions = vec![Decision::Wait; requests.len()];
            return Ok(Written {
                decisions,
                fitted: requests.len(),
                flight: None,
                bindings: None,
            });
        };
        let expiry_ms = books.head.close_time_ms + self.lifetime_ms;
        self.refusals.go_on_to(books.head.close_time_ms);
        let mut draft = Draft::new(
            books,
            self.network,
            expiry_ms,
            &self.least_amounts,
            &self.refusals,
            &self.ahead,
            &self.uncredited,
        );
        (draft.clock_ms, draft.freezable) = (self.clock_ms, &self.freezable);
        draft.version = keys.view.version();
        let has_guards = self.uses_guards && draft.version >= RecordsVersion::Two;
        draft.freezes = has_guards.then_some(&self.freezes);
        draft.open_orders = self.open_orders.clone();
        let (decisions, fitted) =
            decide_all(&mut draft, requests, &self.blocks, self.presence.proven());
        let (unwitnessed, is_ping) = witness(&mut draft, &self.presence, requests, &decisions);
        let mut names = BTreeSet::from_iter(self.flights.iter().map(|it| ShortId::of(&it.id)));
        names.extend(unwitnessed.map(|came| presence::nonce(&self.entropy, came)));
        self.open_orders = draft.open_orders.clone();
        let (blocked, bindings) = (draft.blocked(), draft.bind());
        let refusals = std::mem::take(&mut draft.refusals);
        let flight = draft.sign(keys, names)?;
        if let Some(flight) = &flight {
            self.adopt(flight.clone());
            self.blocks.note_carrier(flight.id, &blocked);
            if let Some(came) = unwitnessed {
                self.presence.add_witness(flight.id, came, is_ping);
            }
        }
        self.refusals.add(refusals);
        Ok(Written {
            decisions,
            fitted,
            flight,
            bindings,
        })
    }

    /// Whether [`Writer::decide`] may have something to record even without a request.
    pub fn owes_blocks(&self) -> bool {
        self.blocks.iter().next().is_some()
    }

    /// Whether a request that was [`Decision::Behind`] has a witness in flight, and so need not be asked again yet.
    pub fn awaits_witness(&self, came: Stamp) -> bool {
        self.presence.proven() < came && came <= self.presence.witnessed()
    }
}

/// The last request that needs this append for its witness, and whether it took a ping to have an append at all.
fn witness(
    draft: &mut Draft,
    presence: &Presence,
    requests: &[Asked],
    decisions: &[Decision],
) -> (Option<Stamp>, bool) {
    let behind = (requests.iter().zip(decisions)).filter(|(_, it)| **it == Decision::Behind);
    let last = behind.map(|(it, _)| it.grounds.came).max();
    let unwitnessed = last.filter(|came| *came > presence.witnessed());
    let is_ping = unwitnessed.is_some()
        && draft.is_empty()
        && presence.may_ping()
        && decide(draft, &Request::Ping.into(), Stamp::default()) == Decision::Recorded;
    (unwitnessed, is_ping)
}

/// Blocks go first. Then comes an issuer's order, which needs an empty append, and then the rest in their order.
fn decide_all(
    draft: &mut Draft,
    requests: &[Asked],
    owed: &OwedBlocks,
    proven: Stamp,
) -> (Vec<Decision>, usize) {
    let (mut decisions, mut fitted) = (vec![None; requests.len()], requests.len());
    let mut decide_those = |draft: &mut Draft, picks: fn(&Request) -> bool| {
        for (place, (asked, decision)) in requests.iter().zip(&mut decisions).enumerate() {
            if place < fitted && decision.is_none() && picks(&asked.request) {
                draft.lacked_room = false;
                *decision = Some(decide(draft, asked, proven));
                if draft.lacked_room {
                    fitted = place;
                }
            }
        }
    };
    decide_those(draft, |it| it.is_block());
    for block in owed.iter() {
        let asked = block.asked(draft);
        decide(draft, &asked, proven);
    }
    decide_those(
        draft,
        |it| matches!(it, Request::Order(it) if it.freeze.is_some()),
    );
    decide_those(draft, |_| true);
    let decisions = decisions.into_iter().map(|it| it.unwrap_or(Decision::Wait));
    (decisions.collect(), fitted)
}

/// The books are present for the requests up to `proven`.
fn decide(draft: &mut Draft, Asked { request, grounds }: &Asked, proven: Stamp) -> Decision {
    use Decision::*;
    (draft.is_present, draft.grounds) = (grounds.came <= proven, grounds.check(draft));
    let decided = payouts::guard_row(draft, request.key(), |draft| record(draft, request));
    // What the books have answered stands, whatever has become of its grounds.
    if let Err(answered @ (Done | Other | Ended | KeyReused | Held)) = decided {
        return answered;
    }
    match draft.grounds.and(decided) {
        Ok(()) => Recorded,
        // No append follows these, so not even the conflict check would tell that the books are behind.
        Err(Declined(_) | OutsideTerms(_) | PhoneTaken | Revoked | NotThePool)
            if !draft.is_present =>
        {
            Behind
        }
        Err(decision) => decision,
    }
}

fn record(draft: &mut Draft, request: &Request) -> Decided {
    match request {
        Request::Base(chunk) => changes::base(draft, chunk),
        _ if !draft.is_live() => Err(Decision::Wait),
        Request::Order(placement) => deals::order(draft, placement),
        Request::Clear(placement) => deals::clear(draft, placement),
        Request::Authorize {
            transfer,
            trade,
            credit,
            is_screened,
            phone,
            settle_by_ms,
        } => deals::authorize(
            draft,
            transfer,
            trade,
            credit,
            *is_screened,
            phone,
            *settle_by_ms,
        ),
        Request::Cancel(cancellation) => deals::cancel(draft, cancellation),
        Request::Refuse { refusal, payer } => deals::refuse(draft, refusal, payer),
        Request::Ping => draft.push(Item {
            record: Record::Ping,
            step: None,
            subjects: Vec::new(),
        }),
        Request::CatchUp => (draft.grounds.and(draft.await_the_present())).and(Err(Decision::Done)),
        Request::Payout(placement) => payouts::order(draft, placement),
        Request::Steer { steering, version } => payouts::steer(draft, steering, *version),
        Request::Refer(referral) => changes::refer(draft, referral),
        Request::AskForPayment { intent, named } => intents::ask_for_payment(draft, intent, named),
        Request::Hold {
            placement,
            lifetime_ms,
        } => intents::hold(draft, placement, *lifetime_ms),
        Request::End(ending) => intents::end(draft, ending),
        Request::Treasury { order, by } => treasury::step(draft, order, by),
        Request::Case(opening) => cases::open(draft, opening),
        Request::CaseStep(step) => cases::step(draft, step),
        Request::Pin(pin) => dealing::pin(draft, pin),
        Request::Verdict(verdict) => changes::verdict(draft, verdict),
        Request::Change { change, since } => changes::change(draft, change, *since),
    }
}
