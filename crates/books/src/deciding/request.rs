//! What a gateway asks its writer for, once it has checked the request's form.

use trellis_ledger::accounts::{Terms, Transfer};
use trellis_ledger::{Hash, PublicKey, SecretKey};

use crate::party::Party;
use crate::records::{
    Breach, Cancellation, CaseOpening, CaseStep, Chunk, Controls, Credit, Ending, Intent, Key,
    Order, PayoutOrder, Pin, Profile, Reason, Referral, Refusal, Setting, Steering, Trade,
    TreasuryOrder, Verdict,
};
use crate::values::{Id, Text};

#[derive(Clone, Debug)]
#[allow(
    clippy::large_enum_variant,
    reason = "the largest is among the commonest"
)]
pub enum Request {
    Base(Chunk),
    Order(Box<Placement>),
    /// The same, but an order that passes the gate is only [`Decision::Cleared`]. It needs no terms, so it can be asked before
    /// any partner hears of a remittance.
    Clear(Box<Placement>),
    /// A partner's transfer, as that partner describes it, with this firm's parts in it.
    Authorize {
        transfer: Transfer,
        trade: Option<Trade>,
        credit: Option<Credit>,
        is_screened: bool,
        /// The number by which the partner named the credit's customer.
        phone: Option<Text>,
        /// As in a [`Placement`].
        settle_by_ms: Option<u64>,
    },
    Cancel(Cancellation),
    /// For a reason that the books cannot see, such as a desk's price. It counts against the budget of `payer`.
    Refuse {
        refusal: Refusal,
        payer: Party,
    },
    Refer(Referral),
    Verdict(Verdict),
    /// Makes a resting network close a ledger.
    Ping,
    /// It records nothing, and is `Done` once the books are present for it and its grounds hold.
    CatchUp,
    Payout(Box<PayoutPlacement>),
    /// With a `version`, it is `Overtaken` unless the payout still has that.
    Steer {
        steering: Steering,
        version: Option<u32>,
    },
    /// Makes a payment request. `named` is as in a [`Placement`].
    AskForPayment {
        intent: Box<Intent>,
        named: Vec<(Text, Option<Text>)>,
    },
    /// Reserves the money of an order within the firm, in place of paying it.
    Hold {
        placement: Box<Placement>,
        lifetime_ms: u64,
    },
    End(Ending),
    /// It is `Done` once there is a case with that id, which may be another's.
    Case(Box<CaseOpening>),
    CaseStep(CaseStep),
    /// It is `Done` once that firm has a pin, which may be another.
    Pin(Pin),
    /// An order's next version, and the token that asks for it, if any. It is `Other` if another has taken its place.
    Treasury {
        order: Box<TreasuryOrder>,
        by: Option<Text>,
    },
    /// `since` is the books' last ledger when the request came. It is never `Done`: answer it once its append is posted.
    Change {
        change: Change,
        since: u64,
    },
}

/// An order, with all that goes with it.
#[derive(Clone, Debug)]
pub struct Placement {
    pub order: Order,
    /// The firm's own parts as the desk and as the payee's firm.
    pub trade: Option<Trade>,
    pub credit: Option<Credit>,
    /// Unless all money stays in the account. Their expiry is cut to the writer's lifetime, so give one only for a quote.
    pub terms: Option<Terms>,
    /// A hash of whom its transfer pays. With one, the terms' reference becomes that of the append's [`Bindings`](crate::Bindings).
    /// Leave it out for a partner whose gateway takes no offer with a path.
    pub binding: Option<Hash>,
    /// The screening service has allowed it.
    pub is_screened: bool,
    /// The phone numbers in its request, each with the customer that it was taken for.
    pub named: Vec<(Text, Option<Text>)>,
    pub freeze: Option<Freezing>,
    /// Only for an account's order. No ledger that closes later pays it, and from then on it is refused.
    pub deadline_ms: Option<u64>,
    /// Until when the core takes the credit to its account. After that it is [`Decision::Overtaken`], and the core must be asked again.
    pub settle_by_ms: Option<u64>,
}

#[derive(Clone, Debug)]
pub struct PayoutPlacement {
    pub order: PayoutOrder,
    /// For a fault in its rows, with the details that say which.
    pub refusal: Option<(Reason, Hash)>,
    /// If it would be ordered, it is only [`Decision::Cleared`]. So the rows of one that is refused need never be stored.
    pub is_trial: bool,
}

/// What an issuer's order needs beside its record.
#[derive(Clone, Debug)]
pub struct Freezing {
    /// It signs the append too.
    pub issuer: SecretKey,
    /// All the addresses of the order's owner.
    pub owners: Vec<PublicKey>,
}

/// What has no idempotency key, and replaces what was there.
#[derive(Clone, Debug)]
pub enum Change {
    /// `phone` is a number that the profile's details newly give it.
    Customer {
        profile: Profile,
        phone: Option<Text>,
        /// Whether it may be one that a customer whose details were lost could have.
        may_take_phone: bool,
    },
    /// One that is to be credited to its customer, whose profile stays as it is. Its `serial` does not count.
    OtherAddress(crate::rows::Address),
    Controls(Controls),
    Erasure(Party),
    Setting(Setting),
}

/// Only the first three are asked again, and only the first records anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// It is in this append. Ask again once that is posted or given up.
    ///
    /// That the ledger has accepted the append does not mean that its key has an answer. From version 2 on, a refusal for lack of
    /// money is a [`Shortfall`](crate::records::Record::Shortfall), which does nothing if the money has come by the end of its
    /// ledger. So after that posting, look for [the key](Request::payment) in the books' `answers`. If it is not there, ask
    /// again with the same grounds. Asking again is always right: it gives `Done` if there is an answer.
    Recorded,
    /// Ask again after the next posting.
    Wait,
    /// It takes books that are present for it. Ask again once its [witness](super::Writer::awaits_witness) has ended.
    Behind,
    /// The posted books have what it asks for, or an answer under its idempotency key.
    Done,
    /// The posted books have something else under its id.
    Other,
    /// Its transfer was authorized, and has ended without settling.
    Ended,
    /// As things stand, it would pass the gate.
    Cleared,
    /// The firm screens, and the screening service has not been asked.
    Unscreened,
    /// It is above this many units, so it must be held for a second approver.
    NeedsApproval {
        above: u64,
    },
    /// It waits for a review.
    Held,
    /// Its key belongs to another request, which has a review.
    KeyReused,
    /// Its key lacks the base's prefix, so it may be one that the old books had lost.
    StaleKey,
    /// The token that would allow an order is the one that asked for it.
    OwnOrder,
    /// Its payout is not running, or its row has gone on to another attempt.
    Stopped,
    /// Its token has been revoked, or its partner struck, though the books that let it in may not have known.
    Revoked,
    /// It would be refused or held, and the budget for recording that is used up.
    TooManyRefusals,
    /// That partner has as many recalls open as it may.
    TooManyCases,
    PhoneTaken,
    /// It names a phone number that may be among details which were lost, or that several customers have.
    PhoneInDoubt,
    /// What it goes by has changed since it came, so it might undo a change that was answered.
    Overtaken,
    /// It has no idempotency key to record that under.
    Declined(Reason),
    /// It names an account of a customer that is not the pool.
    NotThePool,
    /// The firm does not take that from that partner.
    OutsideTerms(Breach),
    /// Its parts do not add up to its transfer's moves, or no ledger could take it.
    Malformed,
}

impl Request {
    /// The id of the payment whose idempotency key it is about.
    pub fn payment(&self) -> Option<Id> {
        self.key().map(|it| it.id)
    }

    /// Whether it would put a step in its append, which anyone can read. `None` if it makes no payment and no step.
    pub fn is_public(&self) -> Option<bool> {
        match self {
            Request::Order(it) => Some(it.terms.is_some()),
            Request::Authorize { .. } | Request::Cancel(_) => Some(true),
            _ => None,
        }
    }

    pub(super) fn key(&self) -> Option<&Key> {
        match self {
            Request::Order(it) | Request::Clear(it) => Some(&it.order.key),
            Request::Payout(it) => Some(&it.order.key),
            Request::Refuse { refusal, .. } => Some(&refusal.key),
            Request::Refer(referral) => Some(&referral.key),
            Request::Hold { placement, .. } => Some(&placement.order.key),
            Request::AskForPayment { intent, .. } => Some(&intent.key),
            _ => None,
        }
    }
}

impl Placement {
    pub fn new(order: Order) -> Placement {
        Placement {
            order,
            trade: None,
            credit: None,
            terms: None,
            binding: None,
            is_screened: false,
            named: Vec::new(),
            freeze: None,
            deadline_ms: None,
            settle_by_ms: None,
        }
    }
}

impl From<Profile> for Change {
    fn from(profile: Profile) -> Change {
        Change::Customer {
            profile,
            phone: None,
            may_take_phone: false,
        }
    }
}
