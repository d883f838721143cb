//! The charter: the pace, margins, ceilings and protocol version that the firms have agreed on.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize};

/// The most that a batch's payments and notices may take together.
pub const MAX_BATCH_BYTES: usize = 256 * 1024;

/// No firm can be given a lower ceiling.
pub(crate) const LEAST_FIRM_BYTES: u64 = 4 * MAX_BATCH_BYTES as u64;

/// This build can run every version of the protocol up to this one.
pub const NEWEST_PROTOCOL: u16 = 4;
/// From this version on, ledgers refuse keys that anyone can sign for, an account's tag can name its first key, and the firms
/// together can replace an account's lost key.
pub const OWN_KEYS_PROTOCOL: u16 = 3;
/// From this version on, an append can have a [guard](crate::accounts::Step::Guard) against freezes.
pub const GUARDS_PROTOCOL: u16 = 4;
/// From this version on, validators send [early seals](crate::EarlySeal).
pub const EARLY_SEALS_PROTOCOL: u16 = 4;
/// From this version on, a rollback margin of 0 is always one that the firms have chosen.
const CHOSEN_MARGIN_PROTOCOL: u16 = 3;

/// No charter can allow a larger ledger, so that messages and buffers have a bound that is known beforehand.
const LARGEST_LEDGER_BYTES: u64 = 48 << 20;

/// No protocol can notice every machine that is put back whole, so a new network leaves room for one firm's.
const DEFAULT_ROLLBACK_MARGIN: u16 = 1;

/// No charter can open more slots at once.
pub const MAX_WINDOW: u64 = 16;
/// Under protocol 1, the window is no more than the ledgers that `ledger_ms` fits into this time.
const OVERLAP_MS: u64 = 1_000;
/// Only a new ledger shows that an idle network is well, so nobody should have to wait longer for one.
const SLOWEST_LEDGER_MS: u64 = 60_000;

/// The charter's ledgers may be too far apart for wallets to tell the time by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "with ledger_ms={ledger_ms}, the last ledger of an idle network could be too old for wallets to set a payment's expiry by; choose at most {most_ms}"
)]
pub struct TooSlow {
    pub ledger_ms: u64,
    pub most_ms: u64,
}

/// An [`Amendment`](crate::Amendment) can change all of it but the lifetime and the window.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Charter {
    /// The longest gap between ledgers, while the network has nothing to do. 0 means 8 s. A busy network sets its own pace.
    pub ledger_ms: u64,
    /// The network must stay safe with this many firms lying.
    pub safety_margin: u32,
    /// Firms must stay live with this many others down.
    #[cfg_attr(feature = "openapi", schema(value_type = u32, maximum = 65535))]
    pub liveness_margin: u16,
    /// It must stay safe with this many more firms voting twice, as a machine may that is put back from a snapshot. JSON
    /// leaves it out if it is 0.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub rollback_margin: u16,
    /// How long before its expiry a ledger can first take a payment.
    pub max_lifetime_ms: u64,
    pub max_ledger_bytes: u64,
    /// The most of one ledger that a firm's lanes can take, unless the firm has a ceiling of its own.
    pub max_firm_bytes: u64,
    /// The most slots that may be open at once. See [`Charter::window`].
    pub max_open_slots: u32,
    /// The version of the protocol in force. A node that cannot run it stops.
    pub protocol: u16,
}

fn is_zero(margin: &u16) -> bool {
    *margin == 0
}

/// A `[charter]` table as founders write it. Unlike a stored charter, it may leave settings to their defaults.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Draft {
    ledger_ms: Option<u64>,
    safety_margin: Option<u32>,
    liveness_margin: Option<u16>,
    rollback_margin: Option<u16>,
    max_lifetime_ms: Option<u64>,
    max_ledger_bytes: Option<u64>,
    max_firm_bytes: Option<u64>,
    max_open_slots: Option<u32>,
    protocol: Option<u16>,
}

impl Charter {
    /// Reads the `[charter]` of a network that is yet to be founded. Use it as serde's `deserialize_with`.
    pub fn from_draft<'de, D: Deserializer<'de>>(table: D) -> Result<Charter, D::Error> {
        let (draft, usual) = (
            <Draft as Deserialize>::deserialize(table)?,
            Charter::default(),
        );
        let unsaid =
            "the charter must say how many firms may lie; add a line such as `safety_margin = 1`";
        Ok(Charter {
            ledger_ms: draft.ledger_ms.unwrap_or(usual.ledger_ms),
            safety_margin: draft
                .safety_margin
                .ok_or_else(|| D::Error::custom(unsaid))?,
            liveness_margin: draft.liveness_margin.unwrap_or(usual.liveness_margin),
            rollback_margin: draft.rollback_margin.unwrap_or(DEFAULT_ROLLBACK_MARGIN),
            max_lifetime_ms: draft.max_lifetime_ms.unwrap_or(usual.max_lifetime_ms),
            max_ledger_bytes: draft.max_ledger_bytes.unwrap_or(usual.max_ledger_bytes),
            max_firm_bytes: draft.max_firm_bytes.unwrap_or(usual.max_firm_bytes),
            max_open_slots: draft.max_open_slots.unwrap_or(usual.max_open_slots),
            protocol: draft.protocol.unwrap_or(usual.protocol),
        })
    }

    /// How many firms may vote twice without a fork: the liars, and those that have forgotten their votes.
    pub fn double_voters(&self) -> u32 {
        self.safety_margin
            .saturating_add(self.rollback_margin.into())
    }

    /// This charter with the default rollback margin, if it may have none only because it is older than that margin.
    pub fn with_presumed_margin(&self) -> Option<Charter> {
        (self.rollback_margin == 0 && self.protocol < CHOSEN_MARGIN_PROTOCOL).then(|| Charter {
            rollback_margin: DEFAULT_ROLLBACK_MARGIN,
            ..self.clone()
        })
    }

    /// How many slots may be open at once. It never changes in a network's life.
    pub fn window(&self) -> u64 {
        let overlapping = match self.protocol {
            1 => OVERLAP_MS.checked_div(self.ledger_ms).unwrap_or(u64::MAX),
            _ => u64::MAX,
        };
        overlapping.min(self.max_open_slots.into()).max(1)
    }

    /// A rule for founding and endorsing, and not for applying, so that a history with a slower pace still replays.
    pub fn check_pace(&self) -> Result<(), TooSlow> {
        // Wallets give a payment half of the longest lifetime, counted from the last ledger's close time.
        let most_ms = SLOWEST_LEDGER_MS.min(self.max_lifetime_ms / 5 * 2);
        let ledger_ms = self.ledger_ms;
        match ledger_ms <= most_ms {
            true => Ok(()),
            false => Err(TooSlow { ledger_ms, most_ms }),
        }
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        let sizes = [
            LEAST_FIRM_BYTES,
            self.max_firm_bytes,
            self.max_ledger_bytes,
            LARGEST_LEDGER_BYTES,
        ];
        self.max_lifetime_ms >= 1_000
            && (1..=MAX_WINDOW).contains(&self.max_open_slots.into())
            && sizes.is_sorted()
            && self.protocol >= 1
    }
}

/// The usual settings, with no margins at all. Founders' files go through [`Charter::from_draft`], which insists on those.
impl Default for Charter {
    fn default() -> Charter {
        Charter {
            ledger_ms: 0,
            safety_margin: 0,
            liveness_margin: 0,
            rollback_margin: 0,
            max_lifetime_ms: 150_000,
            max_ledger_bytes: 32 << 20,
            max_firm_bytes: 12 << 20,
            max_open_slots: 12,
            protocol: NEWEST_PROTOCOL,
        }
    }
}

impl fmt::Display for Charter {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Charter {
            ledger_ms,
            safety_margin,
            liveness_margin,
            rollback_margin,
            max_lifetime_ms,
            max_ledger_bytes,
            max_firm_bytes,
            max_open_slots,
            protocol,
        } = self;
        write!(
            f,
            "protocol={protocol} safety_margin={safety_margin} rollback_margin={rollback_margin} \
             liveness_margin={liveness_margin} ledger_ms={ledger_ms} max_open_slots={max_open_slots} \
             max_lifetime_ms={max_lifetime_ms} max_ledger_bytes={max_ledger_bytes} max_firm_bytes={max_firm_bytes}"
        )
    }
}
