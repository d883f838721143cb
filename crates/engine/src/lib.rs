//! The one owner of a gateway's books in memory. It takes requests and ledgers in batches, and no order has a task, a lock or a
//! query of its own.
//!
//! ```text
//! requests ─▶ fetch, fence ─▶ decide ─▶ one page, to the database and the folder ─▶ appends, offers
//!                  ▲                                                                    │
//! answers ◀────────┴── post ◀── promise ◀────────────── proved ledger ◀─────────────────┘
//!                        └─▶ behind: the store, and SQL's tables
//! ```
//!
//! It is sans-I/O. A driver gives the [`Engine`] what has arrived, calls [`Engine::run`], and carries out each [`Output`]. So a
//! seed repeats any run of the simulator in `tests/sim`, which is also the shortest example of a driver.
//!
//! All that it asks of the database goes in an **exchange** of the private log, and one is under way at a time. An exchange may
//! commit a turn's page. It also raises the **promise,** the last ledger from which any twin may have answered, and brings all
//! that twins have written. Five rules follow from that:
//!
//! 1. Nothing of a turn leaves before its page is durable.
//! 2. A ledger that concerns the firm is posted only once it is promised.
//! 3. A request is looked at only in books that have the promise of an exchange which began after it came (its **fence**).
//! 4. A database that may have lost commits may have lost a promise. So after that, and after a start, the books must also have
//!    a ledger that closed since.
//! 5. A ledger is saved only once the private log has its erasures, since the store will not post it again.
//!
//! Only the ledger's conflict check keeps money safe. These rules keep details from being lost, and reads from going back.
//!
//! | module | has |
//! | --- | --- |
//! | `interface`, `limits` | What goes in and comes out, and the bounds |
//! | `engine`, `turns` | The order in which things are done, and one turn |
//! | `memory`, `phones` | The rows that are in use, and fetching the rest |
//! | `fence`, `freshness`, `queue`, `looks`, `answers` | A request on its way, from its arrival to its outcome |
//! | `flights`, `blocks` | The appends and the blocks that twins share |
//! | `ledgers`, `followups`, `exchanges` | Ledgers that wait, what posted ones owe the private log, and when to ask the database |

mod answers;
mod blocks;
mod engine;
mod exchanges;
mod fence;
mod flights;
mod followups;
mod freshness;
mod interface;
mod ledgers;
mod limits;
mod looks;
mod memory;
mod outbox;
mod phones;
mod queue;
mod turns;

pub use engine::Engine;
pub use interface::{Ask, Fetch, FetchId, Look, Now, Outcome, Output, Posting, Step, Ticket};
pub use ledgers::ReadLedger;
pub use limits::Limits;
