//! The books of the firm's account, in a database, and every query on them.
//!
//! [`trellis_books`] has every rule, and this only loads the rows that those ask for and writes what they change. Saving
//! takes a few statements for each table, however many payments there are.

mod absence;
mod addresses;
mod admission;
mod adopting;
mod alarms;
mod audit;
mod audit_chain;
mod audit_log;
mod audit_mending;
mod audit_repeats;
mod backlog;
mod batcher;
mod cases;
mod checkpoint;
mod checksum;
mod checksum_check;
mod contact;
mod customer_list;
mod customers;
mod deposits;
mod details;
mod details_cache;
mod details_row;
mod entries;
mod erased_numbers;
mod erasure_rows;
mod erasures;
mod former;
mod history;
mod incoming;
mod intents;
mod kept;
mod loading;
mod lost_addresses;
mod memory;
mod network;
mod news;
mod open_work;
mod opening;
mod owed_blocks;
mod paging;
mod payments;
mod payouts;
mod position;
mod posting;
mod progress;
mod putting_back;
mod readmission;
mod rebuilding;
mod recalling_spares;
mod references;
mod refusals;
mod remittances;
mod reports;
mod returned_contacts;
mod review_ids;
mod review_queue;
mod reviews;
mod rows;
mod running_statement;
mod save;
mod saving;
mod search;
mod sent;
mod spared;
mod statement;
pub mod tables;
#[cfg(test)]
mod tests;
mod treasury;
mod unchecked;
mod undecided;
mod unkept;
mod untallied;
mod webhooks;
mod whose;
mod working;

use std::convert::Infallible;
use std::sync::Arc;

use tokio::task::JoinSet;
use trellis_ledger::{Genesis, Hash, PublicKey};

pub use self::admission::{admit, setup_transaction};
pub use self::audit::phrases::phrase_of;
pub use self::audit::search::AuditFilter;
use self::audit_log::AuditLog;
pub use self::cases::{CaseWork, RecallFilter};
pub use self::checkpoint::{Checkpoint, ShowProgress, Task};
pub use self::contact::Contact;
pub use self::customers::{Known, show_customer};
use self::details::Details;
pub use self::details_row::DetailsRow;
pub use self::former::{Fork, Lost};
pub use self::incoming::{IncomingFilter, IncomingPage, REMARKS};
pub use self::intents::{HoldFilter, HoldPage, RequestToPayFilter, RequestToPayPage};
pub use self::kept::Kept;
pub use self::loading::read_head;
pub use self::memory::Trust;
use self::memory::{Progress, Proven, Sieve};
pub use self::news::Happenings;
pub use self::opening::{Opening, Owner};
pub use self::owed_blocks::copy_owed_blocks;
pub use self::payments::{kind_of, payee_in};
use self::putting_back::PuttingBack;
pub use self::refusals::{MARK, RefusalFilter, RefusalPage};
pub use self::remittances::{
    Admission, Asker, Described, Draw, Drawn, Inquiries, Inquiry, InquiryRow, OfferRow, Offered,
    Offers, Orphans, Penalty, Price, Ration, Recall, Recalled, Sought, Tariff, Told,
    as_banks_print, issuers_order_id, owner_of_credit, redemption_id,
};
pub use self::reports::ByAsset;
pub use self::returned_contacts::Returned;
pub use self::review_queue::{LONGEST_PAUSE_MS, ReviewWork};
pub use self::reviews::{BLOCKED, FOUND_AGAIN, UNSCREENED};
pub use self::search::{PaymentFilter, PaymentPage};
pub use self::sent::Sent;
pub use self::statement::{Line, Period, Statement};
pub use self::treasury::TreasuryFilter;
pub use self::unchecked::Unchecked;
pub use self::webhooks::{Body, Fate, Leased, ReplayRequest, Replayed, Run, WebhookPage};
pub(crate) use self::working::Author;
use self::working::WorkingSet;
pub use self::working::grounds;
use crate::database::Database;
use crate::keys::Keys;
use crate::seeds::Seeds;

pub struct Books {
    pub(crate) database: Database,
    firm: String,
    address: PublicKey,
    keys: Arc<Keys>,
    seeds: Arc<Seeds>,
    genesis: Genesis,
    network: Hash,
    /// As it was at the start.
    unkept: Option<unkept::Unkept>,
    review_ids: review_ids::ReviewIds,
    proven: Proven,
    progress: Arc<Progress>,
    pub(crate) working: Arc<WorkingSet>,
    saver: tokio::sync::Mutex<JoinSet<Infallible>>,
    details: Details,
    audit_log: AuditLog,
    putting_back: PuttingBack,
    erasure_finished: tokio::sync::Notify,
    /// One posting at a time uses it.
    sieve: tokio::sync::Mutex<Option<Sieve>>,
}

impl Books {
    /// Panics if the task that saves does, or a thread of the working set.
    pub(crate) async fn watch_saver(self: Arc<Self>) -> Infallible {
        let Some(Err(failure)) = self.saver.lock().await.join_next().await else {
            unreachable!("it never returns")
        };
        std::panic::resume_unwind(failure.into_panic())
    }

    pub fn firm(&self) -> &str {
        &self.firm
    }

    /// The account's.
    pub fn address(&self) -> PublicKey {
        self.address
    }

    /// The first seed's. Ids come from them, and so never change.
    pub fn keys(&self) -> &Arc<Keys> {
        &self.keys
    }

    pub fn seeds(&self) -> &Seeds {
        &self.seeds
    }

    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub fn network(&self) -> Hash {
        self.network
    }
}
