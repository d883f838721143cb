//! What holds for the whole firm. The log says which are in force, so no older file or backup can bring one back.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use trellis_ledger::{AssetId, Hash};

use super::dealing::{Dealing, Pin};
use super::treasury::Threshold;
use crate::keys::RecordsVersion;
use crate::values::{Id, Money, Text, as_digits};

/// Each replaces the last of its [`SettingName`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Setting {
    Policy(Box<Policy>),
    Rate {
        buys: AssetId,
        sells: AssetId,
        /// In billionths of a whole unit sold, for each whole unit bought. 0 ends the trade.
        #[serde(serialize_with = "as_digits")]
        rate: u64,
        #[serde(serialize_with = "as_digits")]
        fee: u64,
    },
    Delivered(DeliveryMark),
    /// An operator has seen the alarms up to this ledger.
    AlarmsSeen(u64),
    /// What new idempotency keys must begin with. Only a base has it, from books that had lost keys in a restore.
    KeyPrefix(Text),
    Thresholds(Vec<Threshold>),
    Pin(Pin),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum SettingName {
    Policy,
    Rate(AssetId, AssetId),
    Delivered,
    AlarmsSeen,
    KeyPrefix,
    Thresholds,
    Pin(Text),
}

/// Who may do what, as `gateway.toml` had it. It is one record, so that an edit takes effect whole or not at all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Policy {
    /// By their names.
    pub tokens: BTreeMap<Text, Grant>,
    pub rules: Option<Rules>,
    /// The firms that it lists.
    pub partners: BTreeSet<Text>,
    #[serde(skip_serializing_if = "Dealing::is_default")]
    pub dealing: Dealing,
    /// A keyed hash of those four, as the file gives them.
    pub digest: Id,
    /// The file's setting of that name, and when the file was written.
    pub revision: u64,
    pub modified_ms: u64,
    /// Fingerprints of this file and of earlier ones, by which a gateway knows an older file.
    pub files: Vec<[u8; 8]>,
}

/// A policy with a [`Dealing`] begins with this and that. Any other has the bytes of version 1, where the count of tokens is first.
const HAS_DEALING: [u8; 4] = u32::MAX.to_le_bytes();

impl BorshSerialize for Policy {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if !self.dealing.is_default() {
            borsh::to_writer(&mut *writer, &(HAS_DEALING, &self.dealing))?;
        }
        let file = (self.digest, self.revision, self.modified_ms, &self.files);
        borsh::to_writer(writer, &(&self.tokens, &self.rules, &self.partners, file))
    }
}

impl BorshDeserialize for Policy {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Policy> {
        let (mut first, mut dealing) = (<[u8; 4]>::deserialize_reader(reader)?, Dealing::default());
        if first == HAS_DEALING {
            (dealing, first) = BorshDeserialize::deserialize_reader(reader)?;
            if dealing.is_default() {
                return Err(io::Error::other("a policy has only one encoding"));
            }
        }
        let (tokens, rules, partners, (digest, revision, modified_ms, files)) =
            BorshDeserialize::deserialize_reader(&mut first.as_slice().chain(reader))?;
        Ok(Policy {
            tokens,
            rules,
            partners,
            dealing,
            digest,
            revision,
            modified_ms,
            files,
        })
    }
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

/// The back end has taken every webhook `before` one, `but` for a few that it may keep refusing.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct DeliveryMark {
    pub before: Cursor,
    /// Each is the first and the last of consecutive events.
    pub but: Vec<(Cursor, Cursor)>,
}

impl DeliveryMark {
    pub fn covers(&self, event: Cursor) -> bool {
        event < self.before && !self.but.iter().any(|it| (it.0..=it.1).contains(&event))
    }
}

impl Policy {
    /// One that is not listed also needs a [`Pin`].
    pub fn deals_with(&self, firm: &str) -> bool {
        let Dealing {
            deal_with, except, ..
        } = &self.dealing;
        deal_with.admits(
            firm,
            |it| self.partners.contains(it),
            |it| except.contains(it),
        )
    }

    /// Whether it differs from `other` only by lacking tokens or partners.
    pub fn is_within(&self, other: &Policy) -> bool {
        self.rules == other.rules
            && self.partners.is_subset(&other.partners)
            && self.dealing.is_within(&other.dealing)
            && (self.tokens.iter()).all(|(name, grant)| other.tokens.get(name) == Some(grant))
    }
}

impl Setting {
    pub fn name(&self) -> SettingName {
        match self {
            Setting::Policy(_) => SettingName::Policy,
            Setting::Rate { buys, sells, .. } => SettingName::Rate(*buys, *sells),
            Setting::Delivered(_) => SettingName::Delivered,
            Setting::AlarmsSeen(_) => SettingName::AlarmsSeen,
            Setting::KeyPrefix(_) => SettingName::KeyPrefix,
            Setting::Thresholds(_) => SettingName::Thresholds,
            Setting::Pin(pin) => SettingName::Pin(pin.firm.clone()),
        }
    }

    pub(crate) fn since(&self) -> RecordsVersion {
        match self {
            Setting::Policy(it) if !it.dealing.is_default() => RecordsVersion::Two,
            Setting::Pin(_) => RecordsVersion::Two,
            Setting::Policy(_)
            | Setting::Rate { .. }
            | Setting::Delivered(_)
            | Setting::AlarmsSeen(_)
            | Setting::KeyPrefix(_)
            | Setting::Thresholds(_) => RecordsVersion::One,
        }
    }

    /// Whether it is a mark that would go back from `present`, or a second pin.
    pub fn is_behind(&self, present: &Setting) -> bool {
        match (self, present) {
            (Setting::Policy(new), Setting::Policy(old)) => new.revision < old.revision,
            (Setting::AlarmsSeen(new), Setting::AlarmsSeen(old)) => new < old,
            (Setting::Delivered(new), Setting::Delivered(old)) => new.before < old.before,
            (Setting::Pin(_), Setting::Pin(_)) => true,
            _ => false,
        }
    }
}
