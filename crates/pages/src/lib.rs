//! A firm's **private log:** all that its gateways must keep and the ledger must not hold, such as names and phone numbers.
//!
//! The books can be posted again from the ledgers, but nothing can bring a name back. So each turn of a gateway writes one
//! **page,** which never changes, to the firm's database and to the gateway's own folder. Only then may the turn's appends
//! leave. Either copy restores the other. Pages can be kept for ever, since each [`Item`] is encrypted under a key of its
//! customer's, and an erasure destroys the keys (crypto-shredding).
//!
//! ```text
//!            ┌── one statement ──▶ Database ◀── twins
//! Request ─▶ Log::exchange
//!            └── one sync ───────▶ Folder ────▶ find
//! ```
//!
//! Pages form a directed acyclic graph. A page's parents are the **tips** that its author knew, which are the pages that were
//! nobody's parents yet. There is one tip, except after a page that a failover lost has been put back beside later ones. Each
//! copy has all the ancestors of its pages, so two copies with the same tips have the same pages.
//!
//! The crate has no socket, disk, clock or randomness of its own. It reaches both copies through the traits [`Database`] and
//! [`Folder`], so that the simulator of `trellis-engine` runs this very code.
//!
//! | module | has |
//! | --- | --- |
//! | `item`, `page` | What is kept, and its bytes |
//! | `key`, `locker`, `lockers` | Keys, what ends them, and all that a folder knows of one customer's |
//! | `database`, `folder` | What the two copies must do |
//! | `log` | The one call by which a gateway writes, hears of its twins, and makes the copies agree |
//! | `writing`, `absorbing`, `comparing` | Its parts: making a page, taking pages into the folder, and finding what each copy lacks |
//! | `reading` | What has become of an item |

mod absorbing;
mod comparing;
mod database;
mod failure;
mod folder;
mod item;
mod key;
mod locker;
mod lockers;
mod log;
mod page;
mod reading;
mod writing;

pub use absorbing::{Claim, News, ProfileChange};
pub use database::{Answer, Call, Database, Entry, Incarnation, Process, Stored, Twin, Version};
pub use failure::Failure;
pub use folder::{Folder, FolderWrite, Summary};
pub use item::{About, Item, Sealed};
pub use key::{Ending, Epoch, Key, Lock, Scope};
pub use locker::{Held, Locker, PhoneTag};
pub use log::{Log, Reply, Request};
pub use page::{Lineage, LogSecret, Page, PageName, Tips};
pub use reading::{Kept, find};
pub use writing::Turn;
