//! The rows that posting and deciding read by their keys.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::{AssetId, Hash, PublicKey};

use super::narrow;
use crate::party::Party;
use crate::records::{
    Answer, BaseName, Cancellation, Claim, Controls, Deal, Deposit, Profile, Progress, Received,
    Refusal, Review, Setting, SettingName, TreasuryOrder,
};
use crate::table::Row;
use crate::values::{Id, Text};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Customer {
    pub profile: Profile,
    pub controls: Controls,
    /// Of its profile.
    pub changed: u64,
    pub controls_changed: u64,
}

/// The personal details that have a phone number. No record has the number, so posting never writes this row: a database finds
/// it among the details that it keeps.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Phone {
    pub number: Text,
    /// A customer, and the hash of such details. They count only while its profile has that hash.
    pub claims: Vec<(Text, Hash)>,
    /// The database lacks the details of some profiles, as after a restore.
    pub some_are_lost: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Address {
    pub address: PublicKey,
    pub customer: Text,
    pub seed: u32,
    /// Counts from 0, in the order in which the books learned of them.
    pub serial: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Balance {
    pub customer: Text,
    pub asset: AssetId,
    /// It is negative only after an alarm.
    #[borsh(serialize_with = "narrow::write", deserialize_with = "narrow::read")]
    pub amount: i128,
    /// What the base gave it. Entries since then make up the rest.
    pub carried: u64,
    /// The part that open transfers would pay.
    #[borsh(serialize_with = "narrow::write", deserialize_with = "narrow::read")]
    pub held: i128,
    /// The part that holds have reserved.
    #[borsh(serialize_with = "narrow::write", deserialize_with = "narrow::read")]
    pub on_hold: i128,
    /// The part that is still in outputs.
    #[borsh(serialize_with = "narrow::write", deserialize_with = "narrow::read")]
    pub unswept: i128,
    /// The part that came in credits which have not been allowed, and of that, the part that is being screened.
    #[borsh(serialize_with = "narrow::write", deserialize_with = "narrow::read")]
    pub under_review: i128,
    #[borsh(serialize_with = "narrow::write", deserialize_with = "narrow::read")]
    pub screening: i128,
    /// The customer's addresses that the asset's issuer has frozen. With any, it can spend nothing.
    pub frozen: BTreeSet<PublicKey>,
    pub spent: Spent,
}

/// The unswept deposits among 128 consecutive outputs. They share a row, so that a flood of dust makes few.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Deposits {
    pub block: u64,
    pub unswept: Vec<Deposit>,
}

impl Deposits {
    pub fn block_of(output: u64) -> u64 {
        output / 128
    }
}

/// What was ordered on the last day on which anything was.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Spent {
    day: u64,
    #[borsh(serialize_with = "narrow::write", deserialize_with = "narrow::read")]
    amount: i128,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TokenSpending {
    pub token: Text,
    pub asset: AssetId,
    pub spent: Spent,
}

/// For the daily limit of an account, whose money is in its pool's [`Balance`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountSpending {
    pub account: Party,
    pub asset: AssetId,
    pub spent: Spent,
    /// What its open transfers would pay.
    #[borsh(serialize_with = "narrow::write", deserialize_with = "narrow::read")]
    pub held: i128,
}

/// What a partner has sent of an asset, or all partners have.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Taking {
    pub partner: Option<Text>,
    pub asset: AssetId,
    /// Deals that were decided earlier are not counted.
    pub since_ms: u64,
    pub taken: Spent,
    /// The part of that in open transfers, with any that are open from the day before.
    #[borsh(serialize_with = "narrow::write", deserialize_with = "narrow::read")]
    pub open: i128,
}

impl Taking {
    pub(crate) fn new(partner: Option<Text>, asset: AssetId, since_ms: u64) -> Taking {
        Taking {
            partner,
            asset,
            since_ms,
            taken: Spent::default(),
            open: 0,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Answered {
    pub id: Id,
    pub answer: Answer,
    pub changed: u64,
}

/// One that the firm has initiated or authorized. It stays, so that none is authorized twice.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transfer {
    pub id: Hash,
    /// Until its result.
    pub open: Option<Box<OpenDeal>>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OpenDeal {
    pub deal: Deal,
    pub progress: Progress,
    pub cancellation: Option<Cancellation>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claimed {
    pub claim: Claim,
    /// By the deals that were confirmed. One from a base is used up, and has `u64::MAX`.
    pub used: u64,
    /// A deal that would use more of it is open.
    pub is_open: bool,
}

/// A refusal again, for searching. So the answers, to which every payment adds one, need no index for that.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Refused {
    pub refusal: Refusal,
    /// The close time of its ledger, unless it came with the base.
    pub refused_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InForce {
    pub setting: Setting,
    pub changed: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BaseSeen {
    pub base: BaseName,
    pub chunks: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkSeen {
    pub base: BaseName,
    pub index: u32,
    pub is_loaded: bool,
}

impl Balance {
    /// What the customer may spend once its open transfers have failed and its deposits are swept.
    pub fn own(&self) -> i128 {
        self.amount - self.under_review - self.on_hold
    }

    /// Whether it could not pay that much, even if all that is being screened were allowed.
    pub(crate) fn lacks(&self, amount: i128) -> bool {
        self.own() + self.screening < amount
    }

    pub(crate) fn empty(customer: &Text, asset: AssetId) -> Balance {
        Balance {
            customer: customer.clone(),
            asset,
            amount: 0,
            carried: 0,
            held: 0,
            on_hold: 0,
            unswept: 0,
            under_review: 0,
            screening: 0,
            frozen: BTreeSet::new(),
            spent: Spent::default(),
        }
    }
}

impl Spent {
    pub fn on(self, day: u64) -> i128 {
        if self.day == day { self.amount } else { 0 }
    }

    /// An earlier day is over, and so no longer counted.
    pub(crate) fn add(&mut self, day: u64, amount: i128) {
        if day >= self.day {
            let amount = self.on(day) + amount;
            *self = Spent { day, amount };
        }
    }
}

macro_rules! keyed {
    ($($row:ty: $key:ty = |$it:ident| $value:expr $(, touches $($field:expr),+)?;)+) => {$(
        impl Row for $row {
            type Key = $key;
            fn key(&self) -> $key {
                let $it = self;
                $value
            }
            $(fn touch(&self) -> usize {
                let $it = self;
                0 $(^ $field as usize)+
            })?
        }
    )+};
}

keyed! {
    Customer: Text = |it| it.profile.id.clone(), touches it.profile.accepts_remittances, it.controls.blocked, it.controls.daily_limits.len();
    Phone: Text = |it| it.number.clone();
    Address: PublicKey = |it| it.address;
    Balance: (Text, AssetId) = |it| (it.customer.clone(), it.asset), touches it.amount, it.unswept, it.screening, it.spent.day, it.frozen.len(), it.asset;
    Deposits: u64 = |it| it.block;
    Answered: Id = |it| it.id;
    Refused: Id = |it| it.refusal.key.id;
    Transfer: Hash = |it| it.id, touches it.open.is_some();
    Received: Id = |it| it.reference;
    Claimed: Claim = |it| it.claim;
    TreasuryOrder: Id = |it| it.id;
    Review: Text = |it| it.id.clone();
    TokenSpending: (Text, AssetId) = |it| (it.token.clone(), it.asset);
    AccountSpending: (Party, AssetId) = |it| (it.account.clone(), it.asset);
    Taking: (Option<Text>, AssetId) = |it| (it.partner.clone(), it.asset);
    InForce: SettingName = |it| it.setting.name();
    BaseSeen: BaseName = |it| it.base;
    ChunkSeen: (BaseName, u32) = |it| (it.base, it.index);
}
