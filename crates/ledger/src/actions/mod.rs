//! What accounts sign, and what can be checked of it without any state.

mod action;
mod basis;
mod transfer;

pub(crate) use action::require;
pub use action::{
    AccountOrigin, Act, Action, ActionFlaw, Append, MAX_APPEND_FREEZES, MAX_PAYOUTS,
    MAX_SPONSORED_ACCOUNTS, MAX_STEPS, MAX_URL_BYTES, MAX_URLS, Mandate, Opening, Rekeying, Step,
};
pub use basis::{Basis, MAX_NAMES, REMEMBERED_APPENDS, ShortId};
pub use transfer::{MAX_MOVES, Move, Payee, Terms, Transfer};
