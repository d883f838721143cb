//! A firm's books, as a view of its account on the ledger. It touches no socket, disk, clock or randomness.
//!
//! Every decision of a gateway is a [`Record`](records::Record), which it writes to the ledger, encrypted, in an append of
//! its account. Only [`post`] changes the books, and only from ledgers. So every copy comes to the same books, and a copy
//! that was restored from a backup is only a copy that is behind.
//!
//! ```text
//! requests ── Writer::decide ─▶ append ──▶ ledger ── Reader::read ──▶ Extract ── post ──▶ Books
//!                  ▲                                                                        │
//!                  └────────────────────────────────────────────────────────────────────────┘
//! ```
//!
//! | module | has |
//! | --- | --- |
//! | [`records`] | What a firm decides. Their bytes are on the ledger for good |
//! | [`rows`] | What the books hold |
//! | `party` | A customer, or an account of the firm's own core ledger |
//! | `keys`, `envelope`, `receipt` | The keys from a seed, the encryption of an append's records, and the proof of one record |
//! | `compact`, `bindings` | How version 2 lays out an append, and the one reference of its remittances |
//! | `books`, `table`, `encoded` | The books in memory: all of them, or the rows that a database has given so far, and the same as bytes |
//! | `cases` | Finding a remittance's recalls |
//! | `reader`, `dump` | The part of a ledger that concerns one firm, and the same for checkers |
//! | `foresight` | The rows that requests and ledgers will need |
//! | `posting` | What each record and each effect of a ledger does to the books |
//! | `deciding` | What a request may become, beside the appends that are in flight |

mod bindings;
mod books;
mod cases;
mod compact;
mod deciding;
mod dump;
mod encoded;
mod envelope;
mod foresight;
mod keys;
mod party;
mod posting;
mod reader;
mod receipt;
pub mod records;
pub mod rows;
mod table;
mod values;
mod view;

pub use bindings::{BindingPath, Bindings};
pub use books::{Books, RowsNeeded, Tables};
pub use deciding::{
    AUTHORIZATION_MS, Asked, Authority, Block, Change, Credential, Decision, Flight, Freezing,
    Grounds, OPEN_PER_PARTNER, OwedBlocks, PayoutPlacement, Placement, Premise, REFUSAL_WINDOW_MS,
    REFUSALS_PER_FIRM, REFUSALS_PER_PAYER, Request, Stamp, Uncredited, Writer, Written,
};
pub use dump::{Line, Logged};
pub use encoded::{EncodedChange, EncodedTable};
pub use envelope::{Unreadable, sign_append};
pub use foresight::Foresight;
pub use keys::{AccountKeys, RecordsVersion, ViewKey};
pub use party::Party;
pub use posting::{Posted, Stop, post, reference_within_firm};
pub use reader::{Extract, Reader};
pub use receipt::{BookReceipt, BookReceiptError, RecordProof};
pub use table::{Row, RowChange, Table};
pub use values::{BadText, DAY_MS, Id, MAX_TEXT_BYTES, Money, Text};
pub use view::AccountView;
