//! The one owner of a gateway's books in memory. It takes requests and ledgers in batches, and no order has a lock or a query of
//! its own.
//!
//! ```text
//! requests ─▶ fetch, fence ─▶ decide ─▶ one turn, in the database ─▶ appends, offers
//!                  ▲                                                     │
//! answers ◀────────┴── post ◀── promise ◀───────── proved ledger ◀───────┘
//!                        └─▶ behind: SQL's tables
//! ```
//!
//! It is sans-I/O. A driver gives the [`Engine`] what has arrived, calls [`Engine::run`], and carries out each [`Output`]. So a
//! seed repeats any run of the simulator in `tests/sim`.
//!
//! The ledger is the books' write-ahead log. Ledgers are posted in memory and saved behind, so all of memory may be lost at any
//! time. Twins share the tables, and whichever is first saves a ledger.
//!
//! Twins meet only in an **exchange** with the database, of which one is under way at a time. It may commit a **turn,** which has
//! the new appends. It also raises the **promise,** the last ledger from which any twin may have answered, and brings all that
//! twins have written. Four rules follow:
//!
//! 1. No append leaves before its turn is committed, and a turn commits only if it knew of the one before.
//! 2. A ledger that concerns the firm is posted only once it is promised.
//! 3. A request is looked at only in books that have the promise of an exchange which began after it came (its **fence**).
//! 4. Fetched rows count only if the tables' head is one that memory has passed. Otherwise memory starts again from that head, and
//!    nobody is answered until it is as far as it was.
//!
//! Only the ledger's conflict check keeps money safe. These rules keep twins from wasting appends, and reads from going back.
//!
//! | module | has |
//! | --- | --- |
//! | `interface`, `limits` | What goes in and comes out, and the bounds |
//! | `engine`, `turns` | The order in which things are done, and one turn |
//! | `memory`, `trail`, `fetches`, `phones` | The rows that are in use, and fetching the rest |
//! | `fence`, `queue`, `looks`, `answers` | A request on its way, from its arrival to its outcome |
//! | `exchanges`, `flights`, `blocks` | What is asked of the database, and the appends and blocks that twins share there |
//! | `ledgers` | A ledger that waits to be posted |

mod answers;
mod blocks;
mod engine;
mod exchanges;
mod fence;
mod fetches;
mod flights;
mod interface;
mod ledgers;
mod limits;
mod looks;
mod memory;
mod outbox;
mod phones;
mod queue;
mod trail;
mod turns;

pub use engine::Engine;
pub use exchanges::{Call, Epoch, Reply, TurnName};
pub use fetches::{Fetch, FetchId};
pub use interface::{Asker, Look, Now, Outcome, Output, Posting, SentTransfer, Unanswered};
pub use ledgers::{ReadLedger, Unposted};
pub use limits::Limits;
pub use phones::{Claim, Contacts};
pub use trail::{Place, Step};
