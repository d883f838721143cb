//! What holds for the whole firm. The log says which are in force, so no older file or backup can bring one back.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use trellis_ledger::{AssetId, Hash};

use crate::values::{Money, Text, as_digits};

/// Each replaces the last of its [`SettingName`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Setting {
    /// Without a grant, the token is revoked.
    Token {
        name: Text,
        grant: Option<Grant>,
    },
    Rules(Rules),
    /// Whether the firm deals with that one.
    Partner {
        firm: Text,
        is_listed: bool,
    },
    Rate {
        buys: AssetId,
        sells: AssetId,
        /// In billionths of a whole unit sold, for each whole unit bought. 0 ends the trade.
        #[serde(serialize_with = "as_digits")]
        rate: u64,
        #[serde(serialize_with = "as_digits")]
        fee: u64,
    },
    /// The number of the last change of `gateway.toml` that was recorded. An older file changes nothing.
    FileChange(u64),
    /// Every webhook before this one has been taken.
    Delivered(Cursor),
    /// An operator has seen the alarms up to this ledger.
    AlarmsSeen(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub enum SettingName {
    Token(Text),
    Rules,
    Partner(Text),
    Rate(AssetId, AssetId),
    FileChange,
    Delivered,
    AlarmsSeen,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Grant {
    /// Of the token's SHA-256, under a key from the first seed. So a view key cannot test a guess at a token.
    pub hash: Hash,
    pub scopes: Vec<Text>,
    pub daily_limits: Vec<Money>,
}

/// The `[compliance]` section. An asset that is not named has no limit.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Rules {
    pub screens: bool,
    pub approval_above: Vec<Money>,
    pub customer_daily_limits: Vec<Money>,
}

/// An event's place: its ledger, and its index among the firm's events of that ledger.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
)]
pub struct Cursor {
    pub ledger: u64,
    pub index: u32,
}

impl Setting {
    pub fn name(&self) -> SettingName {
        match self {
            Setting::Token { name, .. } => SettingName::Token(name.clone()),
            Setting::Rules(_) => SettingName::Rules,
            Setting::Partner { firm, .. } => SettingName::Partner(firm.clone()),
            Setting::Rate { buys, sells, .. } => SettingName::Rate(*buys, *sells),
            Setting::FileChange(_) => SettingName::FileChange,
            Setting::Delivered(_) => SettingName::Delivered,
            Setting::AlarmsSeen(_) => SettingName::AlarmsSeen,
        }
    }

    /// Whether it is a mark that would go back from `present`.
    pub fn is_behind(&self, present: &Setting) -> bool {
        match (self, present) {
            (Setting::FileChange(new), Setting::FileChange(old))
            | (Setting::AlarmsSeen(new), Setting::AlarmsSeen(old)) => new < old,
            (Setting::Delivered(new), Setting::Delivered(old)) => new < old,
            _ => false,
        }
    }
}
