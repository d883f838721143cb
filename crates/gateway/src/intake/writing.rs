//! What the engine needs to write to the account: seeds, the network's rules, and someone to send its appends.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;
use trellis_books::{Uncredited, Writer};
use trellis_engine::{Engine, Output};
use trellis_ledger::Rulebook;

use crate::books::{Author, Books};
use crate::door::note_wait;
use crate::metrics::Metrics;
use crate::submitter::appends::News;

/// After losing to another copy this many times in a row, a gateway counts as starved.
const MOST_LOSSES: u32 = 5;
/// The first in which the ledger knows guards against freezes.
const GUARDS_PROTOCOL: u16 = 4;

pub struct Writing {
    /// They own the engine's thread, which owns this.
    books: Weak<Books>,
    dispatcher: mpsc::UnboundedSender<News>,
    metrics: Arc<Metrics>,
    uncredited: watch::Receiver<Arc<Uncredited>>,
    /// What the writer was last told: how many seeds there are, and the rulebook.
    seeds: usize,
    rulebook: Option<Arc<Rulebook>>,
    losses: u32,
    starved_at: Arc<Mutex<Option<Instant>>>,
}

impl Writing {
    pub fn new(
        books: &Arc<Books>,
        dispatcher: mpsc::UnboundedSender<News>,
        metrics: Arc<Metrics>,
        starved_at: Arc<Mutex<Option<Instant>>>,
    ) -> Writing {
        Writing {
            books: Arc::downgrade(books),
            dispatcher,
            metrics,
            uncredited: books.uncredited(),
            seeds: 0,
            rulebook: None,
            losses: 0,
            starved_at,
        }
    }

    fn brief_writer(&mut self, books: &Books, writer: &mut Writer) {
        let (seeds, rulebook) = (books.seeds().all().len(), books.rulebook());
        if std::mem::replace(&mut self.seeds, seeds) != seeds {
            writer.keys = books.seeds().account_keys();
        }
        if !(self.rulebook.as_ref()).is_some_and(|it| Arc::ptr_eq(it, &rulebook)) {
            writer.lifetime_ms = books.lifetime_ms();
            writer.least_amounts = rulebook.junk.min_amounts.clone();
            let freezable = (0..).zip(&rulebook.assets).filter(|(_, it)| it.freezable);
            writer.freezable = freezable.map(|(id, _)| id).collect();
            if !writer.uses_guards && rulebook.charter.protocol >= GUARDS_PROTOCOL {
                // The ledger that enacted it, or a restart, counts as a freeze, and the books may not have posted that yet.
                let now_ms = crate::clock::now_ms();
                let freezes = Vec::from_iter(writer.freezable.iter().map(|it| (*it, now_ms)));
                writer.note_freezes(&freezes);
            }
            writer.uses_guards = rulebook.charter.protocol >= GUARDS_PROTOCOL;
            self.rulebook = Some(rulebook);
        }
    }
}

impl Author for Writing {
    fn brief(&mut self, engine: &mut Engine, now_ms: u64) {
        let Some(books) = self.books.upgrade() else {
            return;
        };
        self.brief_writer(&books, engine.writer());
        let latest = self.uncredited.borrow().clone();
        if !Arc::ptr_eq(&latest, &engine.writer().uncredited) {
            engine.writer().uncredited = latest;
            engine.wake_requests(now_ms);
        }
        engine.set_ready(books.check_recent(engine.head()).is_ok());
        note_wait(Duration::from_millis(engine.backlog_ms(now_ms)));
    }

    fn note_turn(&mut self, took: Duration) {
        (self.metrics.order_batch_seconds).observe(took.as_secs_f64());
    }

    fn carry_out(&mut self, output: Output) {
        let news = match output {
            Output::Send {
                flight,
                is_own: true,
            } => News::Signed(flight.id, flight.payment.clone()),
            Output::Send {
                flight,
                is_own: false,
            } => News::Adopted(flight.id, flight.payment.clone()),
            Output::Ended { id, is_accepted } => {
                match is_accepted {
                    true => self.losses = 0,
                    false => _ = self.metrics.appends_given_up.inc(),
                }
                News::Ended {
                    id,
                    was_accepted: is_accepted,
                }
            }
            _ => return self.note_loss(),
        };
        let _ = self.dispatcher.send(news);
    }
}

impl Writing {
    fn note_loss(&mut self) {
        self.losses += 1;
        if self.losses >= MOST_LOSSES {
            tracing::warn!(
                "a copy of this gateway on another database keeps its appends out of the ledger"
            );
            *self.starved_at.lock() = Some(Instant::now());
        }
    }
}
