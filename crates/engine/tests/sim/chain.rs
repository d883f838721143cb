//! The network, a partner that accepts every offer, and the firm's true books.

use std::collections::BTreeMap;
use std::sync::Arc;

use trellis_books::records::Chunk;
use trellis_books::{Request, Text};
use trellis_ledger::accounts::Transfer;
use trellis_ledger::{Hash, Ledger, Payment};

use crate::clock::Clock;
use crate::network::*;

pub const LEDGER_GAP_MS: u64 = 130;
/// From a node's taking a payment until it can be in a ledger.
pub const CONSENSUS_MS: u64 = 500;
pub const CUSTOMERS: [&str; 8] = ["ann", "bea", "cy", "dov", "eli", "fay", "gus", "hana"];

/// What a reader may see of a customer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seen {
    pub balance: i128,
    pub details: Option<Hash>,
    pub is_blocked: bool,
}

impl Seen {
    pub fn read(tables: &mut trellis_books::Tables, id: &Text) -> Option<Seen> {
        let balance = tables.balance(id, USD).amount;
        tables.customers.get(id).map(|it| Seen {
            balance,
            details: it.profile.details,
            is_blocked: it.controls.blocked,
        })
    }
}

#[derive(Clone)]
pub struct Closed {
    pub ledger: Arc<Ledger>,
    pub closed_ms: u64,
    concerning: u64,
    pub customers: BTreeMap<Text, Seen>,
}

#[derive(Clone)]
pub struct Chain {
    pub net: Network,
    pub closed: Vec<Closed>,
    pub truth: Gateway,
    pub stalled_until_ms: u64,
    /// How long it waits with a ledger that has no payment.
    pub rest_ms: u64,
    partner: Gateway,
    offers: Vec<(u64, Transfer)>,
    submitted: Vec<(u64, Payment)>,
    clock: Clock,
}

impl Chain {
    /// The firm's account is open and in version 2 of the records, but has no base.
    pub fn new(clock: &Clock) -> Chain {
        let net = Network::new(200);
        let [truth, partner] = [NORTH, EAST].map(|firm| Gateway {
            rehearses: false,
            ..Gateway::new(&net, firm, 1)
        });
        let mut it = Chain {
            net,
            closed: Vec::new(),
            truth,
            stalled_until_ms: 0,
            rest_ms: 0,
            partner,
            offers: Vec::new(),
            submitted: Vec::new(),
            clock: clock.clone(),
        };
        it.close(1, &[NORTH, EAST].map(|firm| it.net.opening(firm)));
        it.close(1, &[it.net.upgrading(NORTH)]);
        let append = it.partner.write(&base());
        it.close(1, &[append]);
        let customer = it.partner.changing(EAST.profile("zed").into());
        let append = it.partner.write(&[customer]);
        it.close(1, &[append]);
        it
    }

    pub fn submit(&mut self, payment: Payment) {
        let due_ms = self.clock.after(CONSENSUS_MS..CONSENSUS_MS + 50);
        self.submitted.push((due_ms, payment));
    }

    pub fn offer(&mut self, transfer: Transfer) {
        self.offers.push((self.clock.after(20..100), transfer));
    }

    /// The last ledger up to this one that concerns the firm.
    pub fn concerning(&self, ledger: u64) -> u64 {
        let closed = self.closed.get((ledger as usize).wrapping_sub(1));
        closed.map_or(0, |it| it.concerning)
    }

    pub fn tick(&mut self) {
        let now_ms = self.clock.ms();
        for (_, transfer) in Vec::from_iter(self.offers.extract_if(.., |it| it.0 <= now_ms)) {
            let (_, append) = self.partner.decide(&[acceptance(&transfer, NORTH, "zed")]);
            append.into_iter().for_each(|it| self.submit(it));
        }
        let gap_ms = now_ms - self.closed.last().unwrap().closed_ms;
        let is_due = || gap_ms >= self.rest_ms || self.submitted.iter().any(|it| it.0 <= now_ms);
        if gap_ms >= LEDGER_GAP_MS && now_ms >= self.stalled_until_ms && is_due() {
            let due = self.submitted.extract_if(.., |it| it.0 <= now_ms);
            let mut payments = Vec::from_iter(due.map(|it| it.1));
            payments.extend(self.sweeps());
            self.close(gap_ms, &payments);
        }
    }

    fn sweeps(&self) -> Vec<Payment> {
        let balances = self.truth.books.tables.balances.rows();
        let unswept = balances.filter(|it| it.unswept > 0);
        Vec::from_iter(unswept.flat_map(|it| self.net.sweeps(NORTH, it.customer.as_str())))
    }

    fn close(&mut self, gap_ms: u64, payments: &[Payment]) {
        let ledger = Arc::new(self.net.close_after(gap_ms, payments).clone());
        let concerning = match self.truth.reader.clone().read(&ledger).is_empty() {
            true => self.closed.last().map_or(0, |it| it.concerning),
            false => ledger.header.sequence,
        };
        for gateway in [&mut self.truth, &mut self.partner] {
            gateway.catch_up(&self.net).unwrap();
        }
        let tables = &mut self.truth.books.tables;
        let customers = CUSTOMERS.map(text).into_iter();
        self.closed.push(Closed {
            ledger,
            closed_ms: self.clock.ms(),
            concerning,
            customers: customers
                .filter_map(|id| Some((id.clone(), Seen::read(tables, &id)?)))
                .collect(),
        });
    }
}

pub fn base() -> Vec<Request> {
    Vec::from_iter(Chunk::split(2, std::iter::empty()).map(Request::Base))
}
