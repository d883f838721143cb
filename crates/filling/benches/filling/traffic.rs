//! The rows that the largest firm of `workloads/scheme.toml` posts, made directly, for benchmarks of what stores them.
//!
//! A third of the deals are credits from partners, and 65% of the orders are remittances. Payers follow Zipf's law with the
//! exponent 0.5, and payees with 0.7, but ten of those get a fifth of all. Every key is fresh and random.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use trellis_books::records::*;
use trellis_books::rows::{
    Answered, Balance, Counterparty, Entry, EntryKind, Event, Events, Head, Holdings, Link,
    OpenDeal, Transfer,
};
use trellis_books::{DAY_MS, Id, Money, Posted, Tables, Text};
use trellis_ledger::{Hash, PublicKey};

/// A remittance is open for one ledger, so in runs of five ledgers this share of them is saved twice.
const STILL_OPEN: f64 = 0.2;

pub struct Traffic {
    pub head: Head,
    customers: u64,
    rng: StdRng,
    empty: Balance,
    open: Vec<(Hash, OpenDeal)>,
}

pub fn setting(name: &str, usual: u64) -> u64 {
    std::env::var(name).map_or(usual, |it| it.parse().unwrap())
}

/// Their order is not that of their numbers.
pub fn customer(number: u64) -> Text {
    let scrambled = number.wrapping_mul(0x9e37_79b9_7f4b) % (1 << 48);
    text(&format!("c-{scrambled:012x}"))
}

fn text(it: &str) -> Text {
    Text::new(it).unwrap()
}

/// Drops the folder's files from the page cache twice a second, so that a program has only its own cache.
pub fn keep_uncached(folder: std::path::PathBuf) {
    fn uncache(path: &std::path::Path) {
        if let Ok(listed) = std::fs::read_dir(path) {
            listed.flatten().for_each(|it| uncache(&it.path()));
        } else if let Ok(file) = std::fs::File::open(path) {
            let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
        }
    }
    std::thread::spawn(move || {
        loop {
            uncache(&folder);
            std::thread::sleep(std::time::Duration::from_millis(500));
        }
    });
}

impl Traffic {
    pub fn new(customers: u64) -> Traffic {
        let (sequence, hash) = (0, Hash::default());
        let mut head = Head::new(PublicKey([1; 32]), Link { sequence, hash });
        head.close_time_ms = 20_000 * DAY_MS;
        Traffic {
            head,
            customers,
            rng: StdRng::seed_from_u64(rand::random()),
            empty: Tables::default().balance(&customer(0), 0),
            open: Vec::new(),
        }
    }

    pub fn balance(&self, customer: &Text, amount: i128) -> Balance {
        let mut balance = self.empty.clone();
        (balance.customer, balance.amount) = (customer.clone(), amount);
        balance
    }

    /// What five ledgers with that many deals change.
    pub fn run(&mut self, deals: u64) -> (Tables, Posted) {
        self.head.last.sequence += 5;
        self.head.close_time_ms += 1_000;
        let (mut changes, mut posted) = (Tables::default(), Posted::default());
        posted.events.push(Events {
            ledger: self.head.last,
            close_time_ms: self.head.close_time_ms,
            events: Vec::new(),
        });
        for (id, open) in std::mem::take(&mut self.open) {
            self.note(id, &open, true, &mut changes);
            self.confirm(id, open, &mut changes, &mut posted);
        }
        for _ in 0..deals {
            let (id, open) = self.deal();
            if open.deal.route != Route::WithinFirm && self.rng.random_bool(STILL_OPEN) {
                self.note(id, &open, false, &mut changes);
                self.open.push((id, open));
            } else {
                self.confirm(id, open, &mut changes, &mut posted);
            }
        }
        let (opening, closing) = (0, self.rng.random::<u32>().into());
        let day = (self.head.close_time_ms / DAY_MS, 0);
        posted.days.insert(day, Holdings { opening, closing });
        (changes, posted)
    }

    fn draw(&mut self, exponent: f64) -> Text {
        let rank = self.rng.random::<f64>().powf(1.0 / (1.0 - exponent)) * self.customers as f64;
        customer(rank as u64 * 2_654_435_761 % self.customers)
    }

    fn deal(&mut self) -> (Hash, OpenDeal) {
        let payer = self.draw(0.5);
        let payee = match self.rng.random_bool(0.2) {
            true => customer(self.rng.random_range(0..10) * 7_919 % self.customers),
            false => self.draw(0.7),
        };
        let (rng, now_ms) = (&mut self.rng, self.head.close_time_ms);
        let (asset, amount) = (0, rng.random_range(1..100_000));
        let (money, transfer) = (Money { asset, amount }, Hash(rng.random()));
        let firm = text(&format!("firm-{}", rng.random_range(0..300)));
        let details = Some(Hash(rng.random()));
        let (route, to) = match rng.random::<f64>() {
            ..0.325 => (Route::Authorization { transfer }, None),
            ..0.764 => (
                Route::Initiation { step: 0 },
                Some(Destination::Remittance { firm: firm.clone() }),
            ),
            _ => (
                Route::WithinFirm,
                Some(Destination::Customer(payee.clone())),
            ),
        };
        let order = to.map(|to| Order {
            key: Key {
                id: Id(rng.random()),
                text: text(&format!("{:032x}----", rng.random::<u128>())),
                request: Hash(rng.random()),
                token: text("back-end"),
            },
            payer,
            paid: money,
            to,
            received: money,
            fee: 0,
            quote: None,
            reference: Vec::new(),
            details,
            purpose: None,
        });
        let credit = order.is_none().then(|| Credit {
            customer: payee,
            money,
            firm,
            source: Source::Remittance {
                senders_id: Id(rng.random()),
            },
            request: None,
            details,
        });
        let deal = Deal {
            route,
            decided_ms: now_ms,
            deadline_ms: None,
            order,
            trade: None,
            credit,
        };
        let progress = Progress {
            status: Status::Pending,
            ledger_payment: transfer,
            record: rng.random_range(0..300),
            created_ms: now_ms - rng.random_range(1..6) * 200,
            expires_ms: now_ms + 10_000,
        };
        (
            transfer,
            OpenDeal {
                deal,
                progress,
                cancellation: None,
            },
        )
    }

    /// The rows of a deal as it is now. They are new, unless an earlier run has had them.
    fn note(&mut self, id: Hash, open: &OpenDeal, is_known: bool, changes: &mut Tables) {
        if let Some(order) = &open.deal.order {
            let row = Answered {
                id: order.key.id,
                answer: Answer::Order(order.clone(), open.progress),
                changed: self.head.last.sequence,
            };
            changes
                .answers
                .note_change(is_known.then(|| row.clone()), row);
        }
        let is_pending = open.progress.status == Status::Pending;
        if open.deal.route != Route::WithinFirm {
            let row = Transfer {
                id,
                open: is_pending.then(|| open.clone().into()),
            };
            changes
                .transfers
                .note_change(is_known.then(|| row.clone()), row);
        }
        let credits = open.deal.credits().filter(|_| !is_pending);
        for (customer, _) in open.deal.debits().chain(credits) {
            let amount = self.rng.random_range(1..10_000_000);
            let (before, after) = (self.balance(customer, 0), self.balance(customer, amount));
            changes.balances.note_change(Some(before), after);
        }
    }

    fn confirm(&mut self, id: Hash, mut open: OpenDeal, changes: &mut Tables, posted: &mut Posted) {
        let (ledger, reference) = (self.head.last.sequence, Id(self.rng.random()));
        open.progress.status = Status::Confirmed { ledger };
        self.note(id, &open, false, changes);
        let (deal, events) = (&open.deal, &mut posted.events[0].events);
        let (order, credit) = (deal.order.as_ref(), deal.credit.as_ref());
        events.extend(order.map(|it| Event::Payment(it.key.id)));
        let debits = deal.debits().map(|leg| (leg, -1));
        for ((customer, money), sign) in debits.chain(deal.credits().map(|leg| (leg, 1))) {
            let (kind, other) = match (order.map(|it| (&it.payer, &it.to)), sign) {
                (Some((_, Destination::Remittance { firm })), _) => {
                    (EntryKind::RemittanceSent, Counterparty::Firm(firm.clone()))
                }
                (Some((_, Destination::Customer(to))), -1) => {
                    (EntryKind::Payment, Counterparty::Customer(to.clone()))
                }
                (Some((payer, _)), _) => (
                    EntryKind::TransferReceived,
                    Counterparty::Customer(payer.clone()),
                ),
                (None, _) => (
                    EntryKind::RemittanceReceived,
                    Counterparty::Firm(credit.unwrap().firm.clone()),
                ),
            };
            let (customer, place) = (customer.clone(), posted.entries.len() as u32);
            posted.entries.push(Entry {
                customer: customer.clone(),
                ledger,
                place,
                close_time_ms: self.head.close_time_ms,
                asset: money.asset,
                amount: sign * i128::from(money.amount),
                kind,
                ledger_payment: id,
                payment: order.map(|it| it.key.id),
                reference: match other {
                    Counterparty::Firm(_) => reference.0.into(),
                    _ => Vec::new(),
                },
                counterparty: Some(other),
                review: None,
                details: order
                    .map_or_else(|| credit?.details, |it| it.details.filter(|_| sign < 0)),
            });
            events.push(Event::Entry { customer, place });
        }
        if let Some(credit) = credit.cloned() {
            let (review, payer) = (None, None);
            changes.received.note_change(
                None,
                Received {
                    reference,
                    credit,
                    review,
                    payer,
                },
            );
        }
    }
}
