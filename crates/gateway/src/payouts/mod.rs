//! Payouts: up to a million payments from one payer, in one request.
//!
//! A row is paid by the same call that a back end would make for it, under a key that names the row. So it is screened,
//! limited and paid at most once like any other payment, and the books say whether it may go at all.
//!
//! | module | does |
//! | --- | --- |
//! | `request`, `items`, `doubts` | Read a request in CSV or JSON, and check the form of each row |
//! | `customers` | Ties each row within the firm to a customer's id |
//! | `file` | Keeps the rows, which are personal details |
//! | `ordering`, `steering` | Order a payout, and approve, pause, resume, cancel or retry it |
//! | `runner`, `unsaved`, `lane`, `row` | Send the rows of the payouts that are running |
//! | `delays`, `held` | Keep track of the rows that wait for a firm, and see to those that wait for a review |
//! | `window` | Says how many rows may be under way without delaying other payments |
//! | `results` | Lists the rows with what became of them |

mod customers;
mod delays;
mod doubts;
mod erasing;
mod file;
mod held;
mod items;
mod lane;
mod ordering;
mod request;
mod results;
mod row;
mod runner;
mod steering;
mod unsaved;
mod uploads;
mod window;

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use trellis_books::Id;
use trellis_books::rows::{Payout, PayoutStatus};

pub use self::request::Format;
use self::unsaved::Unsaved;
use self::uploads::Uploads;
use self::window::Windows;
use crate::books::Books;
use crate::error::{ApiError, ErrorCode, Reply};
use crate::intake::Intake;
use crate::model;
use crate::orders::Orders;
use crate::policy::InForce;
use crate::remittances::Remittances;

pub struct Payouts {
    books: Arc<Books>,
    intake: Intake,
    orders: Arc<Orders>,
    remittances: Arc<Remittances>,
    policy: InForce,
    windows: Windows,
    unsaved: Unsaved,
    pub uploads: Uploads,
}

impl Payouts {
    pub fn new(
        books: Arc<Books>,
        intake: Intake,
        orders: Arc<Orders>,
        remittances: Arc<Remittances>,
        policy: InForce,
    ) -> Arc<Payouts> {
        Arc::new(Payouts {
            books,
            intake,
            orders,
            remittances,
            policy,
            windows: Windows::default(),
            unsaved: Unsaved::default(),
            uploads: Uploads::default(),
        })
    }

    /// It waits for up to `wait` while rows are being paid.
    pub async fn get(&self, id: &str, wait: Duration) -> Reply<model::Payout> {
        let is_moving = |it: &Payout| it.status() == PayoutStatus::Running || it.is_stopping();
        let payout = self.wait_while(read_id(id)?, is_moving, wait).await?;
        self.show(payout).await
    }

    async fn find(&self, id: Id) -> Reply<Payout> {
        let found = self
            .books
            .look(move |rows| rows.tables.payouts.get(&id).cloned());
        found.await?.ok_or_else(unknown)
    }

    async fn wait_while(
        &self,
        id: Id,
        holds: fn(&Payout) -> bool,
        wait: Duration,
    ) -> Reply<Payout> {
        let (deadline, mut postings) = (Instant::now() + wait, self.books.in_memory());
        loop {
            let payout = self.find(id).await?;
            let is_over = !holds(&payout) || Instant::now() >= deadline;
            if is_over || timeout_at(deadline, postings.changed()).await.is_err() {
                return Ok(payout);
            }
        }
    }

    async fn show(&self, payout: Payout) -> Reply<model::Payout> {
        let mut shown = self
            .books
            .show_payouts(std::slice::from_ref(&payout))
            .await?
            .remove(0);
        if payout.is_busy() {
            shown.delays = self.books.payout_delays(payout.id()).await?;
        } else if payout.status() == PayoutStatus::Paused {
            shown.delays = self.books.payout_delays(payout.id()).await?;
            shown.delays.retain(|it| delays::needs_a_person(it.code));
        }
        Ok(shown)
    }
}

fn read_id(id: &str) -> Reply<Id> {
    let bytes = id
        .strip_prefix("po_")
        .and_then(|it| hex::FromHex::from_hex(it).ok());
    bytes.map(Id).ok_or_else(unknown)
}

fn unknown() -> ApiError {
    ErrorCode::NotFound.because("there is no payout with that id")
}
