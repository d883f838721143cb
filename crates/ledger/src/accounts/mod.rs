//! Settlement accounts, from protocol 2 on. An account holds balances in place of outputs, and acts by [`Append`]s to its log.
//!
//! An append initiates, authorizes and cancels [`Transfer`]s, and carries records that only its holder can read.
//! [`Ledger::effects`](crate::Ledger::effects) says what came of them. `docs/protocol.md` gives every rule and byte.

mod account;
mod entries;
mod events;
mod log;
mod notice;
mod quota;
mod room;
mod settlement;

pub use account::{Account, AccountState, Accounts, MAX_OPEN_ENTRIES, Profile};
pub use events::Outcome;
pub(crate) use events::{Event, Note, read_events};
pub use notice::NOTICE_MS;
pub use quota::{ASSURED_ENTRIES, MAX_SPONSORED_ENTRIES};
pub(crate) use room::Room;
pub(crate) use settlement::{Progress, Settlement};

// These are defined below or above this module. Users look for them here.
pub use crate::actions::{
    AccountOrigin, Act, Action, ActionFlaw, Append, Basis, MAX_APPEND_FREEZES, MAX_MOVES,
    MAX_NAMES, MAX_PAYOUTS, MAX_SPONSORED_ACCOUNTS, MAX_STEPS, MAX_URL_BYTES, MAX_URLS, Mandate,
    Move, Opening, Payee, REMEMBERED_APPENDS, Rekeying, ShortId, Step, Terms, Transfer,
};
pub use crate::effects::Effect;
pub use crate::payment::{ACCOUNTS_PROTOCOL, MAX_ACTION_BYTES};
pub use crate::sealed_accounts::SealedAccounts;
