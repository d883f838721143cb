//! What a firm decides. A record holds an outcome and not a request, so posting only adds up.
//!
//! Rivals keep the ciphertext for good, so **no personal detail goes in a record.** Names, phone numbers, notes and messages
//! stay in rows that can be erased. A field called `details` holds the hash of such a row, whose salt is in that row.

mod base;
mod cases;
mod customers;
mod dealing;
mod deals;
mod hashes;
mod intents;
mod outcomes;
mod payouts;
mod reviews;
mod settings;
mod treasury;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

pub use self::base::{BaseName, Carried, Chunk};
pub use self::cases::{
    CASE_EXTENSION_MS, CASE_LIFETIME_MS, CASE_OPENING_MS, CASES_PER_PARTNER, CASES_PER_REMITTANCE,
    CaseAction, CaseOpening, CaseState, CaseStep, RecallReason, RefusalCode,
};
pub use self::customers::{Controls, Deposit, Profile, details_hash};
pub(crate) use self::dealing::sponsor_of;
pub use self::dealing::{AssetTerms, Breach, DealWith, Dealing, Pin};
pub use self::deals::{
    Claim, Credit, Deal, Destination, Key, Leg, Order, Purpose, Route, Share, Source, Trade,
    net_of_moves,
};
pub(crate) use self::hashes::{SHORT_HASH_BYTES, with_payment};
pub use self::hashes::{are_details_of, shortened, tied};
pub use self::intents::{Ending, Intent};
pub use self::outcomes::{
    Answer, Attempt, Cancellation, Keyless, Progress, Reason, Received, Refusal, Status,
};
pub use self::payouts::{MAX_PAYOUT_ROWS, PauseCause, PayoutAction, PayoutOrder, RowKey, Steering};
pub use self::reviews::{Referral, Review, ReviewState, Reviewed, Verdict};
pub use self::settings::{Cursor, DeliveryMark, Grant, Policy, Rules, Setting, SettingName};
pub use self::treasury::{Threshold, TreasuryKind, TreasuryOrder, TreasuryState};
use crate::keys::RecordsVersion;
use crate::party::Party;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    /// A part of the books with which the account begins.
    Base(Chunk),
    Customer(Profile),
    Controls(Controls),
    /// Every copy of the books deletes the personal details that it has of this customer or account.
    Erasure {
        customer: Party,
    },
    Deal(Box<Deal>),
    Cancellation(Cancellation),
    Refusal(Refusal),
    Referral(Referral),
    Verdict(Verdict),
    Setting(Setting),
    Payout(PayoutOrder),
    Steering(Steering),
    Intent(Box<Intent>),
    Ending(Ending),
    /// It changes nothing. That the ledger accepts it shows that its author was not behind.
    Ping,
    Treasury(Box<TreasuryOrder>),
    /// A refusal for lack of money. It counts only if the money is still lacking at the end of its own ledger, and otherwise
    /// does nothing. So it is true even if its author's books were behind.
    Shortfall(Refusal),
    Case(Box<CaseOpening>),
    CaseStep(CaseStep),
}

impl Record {
    /// Only in the kinds that are compact. Others' hashes also give the salts of their details, and so stay whole.
    pub(crate) fn shorten_request(&mut self) {
        let key = match self {
            Record::Deal(deal) => deal.order.as_mut().map(|it| &mut it.key),
            Record::Refusal(it) | Record::Shortfall(it) => Some(&mut it.key),
            _ => None,
        };
        if let Some(key) = key {
            key.request = shortened(key.request);
        }
    }

    /// The first version that has it, and all that is in it. An append of an earlier one that holds it is unreadable, as it is
    /// to the programs of that time.
    pub(crate) fn since(&self) -> RecordsVersion {
        match self {
            Record::Shortfall(_) | Record::Case(_) | Record::CaseStep(_) => RecordsVersion::Two,
            Record::Setting(setting) => setting.since(),
            Record::Base(chunk) => {
                let items = chunk.items.iter().map(Carried::since);
                items.max().unwrap_or(RecordsVersion::One)
            }
            Record::Erasure { customer } => two_if(customer.is_account()),
            Record::Deal(deal) => {
                two_if(deal.has_account() || deal.order.iter().any(Order::is_return))
            }
            Record::Cancellation(it) => two_if(it.reason.is_some_and(Reason::is_new)),
            Record::Refusal(refusal) => two_if(refusal.is_new()),
            Record::Referral(it) => two_if(it.customer.is_account()),
            Record::Payout(it) => two_if(it.payer.is_account()),
            Record::Intent(it) => two_if(it.payee.is_account()),
            // No wildcard, or a new kind would change what old appends mean.
            Record::Customer(_)
            | Record::Controls(_)
            | Record::Verdict(_)
            | Record::Steering(_)
            | Record::Ending(_)
            | Record::Ping
            | Record::Treasury(_) => RecordsVersion::One,
        }
    }
}

impl Carried {
    fn since(&self) -> RecordsVersion {
        match self {
            Carried::Setting(setting) => setting.since(),
            Carried::Answer(_, answer) => two_if(match &**answer {
                Answer::Refused(refusal) => refusal.is_new(),
                Answer::Order(order, _) => {
                    order.parties().any(Party::is_account) || order.is_return()
                }
                _ => false,
            }),
            Carried::Received(it) => two_if(it.credit.customer.is_account()),
            Carried::Review(it) => two_if(it.customer.is_account()),
            _ => RecordsVersion::One,
        }
    }
}

fn two_if(is_new: bool) -> RecordsVersion {
    match is_new {
        true => RecordsVersion::Two,
        false => RecordsVersion::One,
    }
}
