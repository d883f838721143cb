//! Every order of a run. They follow from the workload alone, and are drawn before it starts.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::terms::{Customer, Firm, KES, Money, SHILLINGS_A_DOLLAR, USD};
use crate::clock::Micros;
use crate::load::{Count, Crowd, Weighted, arrivals};
use crate::workload::{Gateways, OrderKind, Traffic, Workload};

/// What each payer starts with, in cents. No run spends it.
pub const FUNDS: u64 = 10_000_000_000;
const CENTS: std::ops::RangeInclusive<u64> = 100..=5_000;
const OVERDRAFT: u64 = 100_000 * FUNDS;
const CHECKED: &str = "the workload was checked when it was read";

#[derive(Clone, Copy, Debug)]
pub struct Order {
    pub due: Micros,
    pub kind: OrderKind,
    pub payer: Customer,
    pub payee: Customer,
    pub cents: u64,
    /// For the first row of a payout, how many it has. The others follow it in the script.
    pub payout_rows: u16,
    /// What its back end does once it has the answer.
    pub duplicates: u8,
    pub status_reads: u8,
    pub balance_reads: u8,
    pub history_reads: u8,
}

impl Order {
    pub fn paid(&self) -> Money {
        let (asset, amount) = (USD, self.cents);
        Money { asset, amount }
    }

    pub fn received(&self) -> Money {
        match self.kind {
            OrderKind::Exchange => Money {
                asset: KES,
                amount: self.cents * SHILLINGS_A_DOLLAR,
            },
            _ => self.paid(),
        }
    }
}

/// In the order in which they are due.
pub fn script(workload: &Workload, gateways: &Gateways) -> Vec<Order> {
    let (mut rng, mut orders) = (SmallRng::seed_from_u64(workload.seed), Vec::new());
    for (start_s, phase) in workload.timed_phases() {
        let odds = Odds::new(gateways, &phase.traffic);
        let (mut rows, payout_rows) = (0, phase.traffic.payout_rows);
        for due in arrivals(phase, start_s, 1.0, rng.random()) {
            let order = odds.draw(due, &mut rng);
            match order.kind {
                OrderKind::Payout => rows += 1,
                _ => orders.push(order),
            }
            // A payout is due once all its rows are.
            if rows == payout_rows {
                orders.extend(odds.payout(order, std::mem::take(&mut rows), &mut rng));
            }
        }
    }
    orders
}

struct Odds {
    kinds: Weighted<OrderKind>,
    shares: Weighted<Firm>,
    firms: Vec<FirmOdds>,
    duplicates: Count,
    status_reads: Count,
    balance_reads: Count,
    history_reads: Count,
}

struct FirmOdds {
    payers: Crowd,
    payees: Crowd,
    partners: Weighted<Firm>,
    customers: u32,
}

impl Odds {
    fn new(gateways: &Gateways, traffic: &Traffic) -> Odds {
        let shares = || (0..).zip(gateways.firms.iter().map(|firm| firm.share));
        let of_firm = |(firm, _): (Firm, f64)| {
            let customers = gateways.firms[usize::from(firm)].customers;
            FirmOdds {
                payers: Crowd::new(traffic.senders, gateways.payers(firm.into())),
                payees: Crowd::new(traffic.receivers, customers),
                partners: Weighted::new(shares().filter(|it| it.0 != firm)).expect(CHECKED),
                customers,
            }
        };
        Odds {
            kinds: Weighted::new(traffic.orders.clone()).expect(CHECKED),
            shares: Weighted::new(shares()).expect(CHECKED),
            firms: shares().map(of_firm).collect(),
            duplicates: Count::new(traffic.duplicate),
            status_reads: Count::new(traffic.status_reads),
            balance_reads: Count::new(traffic.balance_reads),
            history_reads: Count::new(traffic.history_reads),
        }
    }

    fn draw(&self, due: Micros, rng: &mut SmallRng) -> Order {
        let (kind, firm) = (self.kinds.draw(rng), self.shares.draw(rng));
        let at_home = &self.firms[usize::from(firm)];
        let number = at_home.payers.draw(rng);
        let payer = Customer { firm, number };
        let payees_firm = match kind {
            OrderKind::Within | OrderKind::Refusal | OrderKind::Payout => firm,
            OrderKind::Remittance | OrderKind::Exchange => at_home.partners.draw(rng),
        };
        let mut few = |count: &Count| u8::try_from(count.draw(rng)).unwrap_or(u8::MAX);
        Order {
            due,
            kind,
            payout_rows: 0,
            duplicates: few(&self.duplicates),
            status_reads: few(&self.status_reads),
            balance_reads: few(&self.balance_reads),
            history_reads: few(&self.history_reads),
            payer,
            payee: self.payee(
                payees_firm,
                self.firms[usize::from(payees_firm)].payees.draw(rng),
                payer,
            ),
            cents: match kind {
                OrderKind::Refusal => OVERDRAFT,
                _ => rng.random_range(CENTS),
            },
        }
    }

    /// Its payees are any customers at all, as those of wages are.
    fn payout(&self, order: Order, rows: u16, rng: &mut SmallRng) -> impl Iterator<Item = Order> {
        (0..rows).map(move |row| {
            let firm = self.shares.draw(rng);
            let rank = rng.random_range(0..self.firms[usize::from(firm)].customers);
            Order {
                payee: self.payee(firm, rank, order.payer),
                cents: rng.random_range(CENTS),
                payout_rows: if row == 0 { rows } else { 0 },
                ..order
            }
        })
    }

    /// The busiest payees are a firm's last customers, since merchants are not the busiest payers too.
    fn payee(&self, firm: Firm, rank: u32, payer: Customer) -> Customer {
        let odds = &self.firms[usize::from(firm)];
        let mut number = odds.customers - 1 - rank;
        if payer == (Customer { firm, number }) {
            number = (number + 1) % odds.customers;
        }
        Customer { firm, number }
    }
}
