//! What the books hold. All of it follows from the ledgers up to [`Head::last`].
//!
//! A row's `changed` is the ledger of its last change. A request that came before that must not undo it.

mod cases;
mod head;
mod history;
mod intents;
mod narrow;
mod payouts;
mod tables;

pub use self::cases::{Case, CaseCount, Counted};
pub use self::head::{Account, Head, Link, Stage, Totals};
pub use self::history::{Alarm, Counterparty, Entry, EntryKind, Event, Events, Holdings, Trouble};
pub use self::intents::{Incoming, Intended, IntentState, Settlement};
pub use self::payouts::{
    PART_ROWS, Payout, PayoutPart, PayoutRow, PayoutStatus, RowCounts, RowStage,
};
pub use self::tables::{
    AccountSpending, Address, Answered, Balance, BaseSeen, ChunkSeen, Claimed, Customer, Deposits,
    InForce, OpenDeal, Phone, Refused, Spent, Taking, TokenSpending, Transfer,
};
