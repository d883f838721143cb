//! Every order of a run. They follow from the workload alone, and are drawn before it starts.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::terms::{Customer, Firm, KES, Money, SHILLINGS_A_DOLLAR, USD};
use crate::clock::Micros;
use crate::load::{Count, Crowd, Weighted, arrivals};
use crate::workload::{Gateways, OrderKind, Traffic, Workload};

/// What each payer starts with, in cents. No run spends it.
pub const FUNDS: u64 = 10_000_000_000;
const OVERDRAFT: u64 = 100_000 * FUNDS;
const CHECKED: &str = "the workload was checked when it was read";

#[derive(Clone, Copy, Debug)]
pub struct Order {
    pub due: Micros,
    pub kind: OrderKind,
    pub payer: Customer,
    pub payee: Customer,
    pub cents: u64,
    /// What its back end does once it has the answer.
    pub duplicates: u8,
    pub status_reads: u8,
    pub balance_reads: u8,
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
        let times = arrivals(phase, start_s, 1.0, rng.random());
        orders.extend(times.map(|due| odds.draw(due, &mut rng)));
    }
    orders
}

struct Odds {
    kinds: Weighted<OrderKind>,
    payers_firms: Weighted<Firm>,
    firms: Vec<FirmOdds>,
    duplicates: Count,
    status_reads: Count,
    balance_reads: Count,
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
            payers_firms: Weighted::new(shares()).expect(CHECKED),
            firms: shares().map(of_firm).collect(),
            duplicates: Count::new(traffic.duplicate),
            status_reads: Count::new(traffic.status_reads),
            balance_reads: Count::new(traffic.balance_reads),
        }
    }

    fn draw(&self, due: Micros, rng: &mut SmallRng) -> Order {
        let (kind, firm) = (self.kinds.draw(rng), self.payers_firms.draw(rng));
        let at_home = &self.firms[usize::from(firm)];
        let number = at_home.payers.draw(rng);
        let payer = Customer { firm, number };
        let payees_firm = match kind {
            OrderKind::Within | OrderKind::Refusal => firm,
            OrderKind::Remittance | OrderKind::Exchange => at_home.partners.draw(rng),
        };
        let mut few = |count: &Count| u8::try_from(count.draw(rng)).unwrap_or(u8::MAX);
        Order {
            due,
            kind,
            duplicates: few(&self.duplicates),
            status_reads: few(&self.status_reads),
            balance_reads: few(&self.balance_reads),
            payer,
            payee: self.payee(payees_firm, payer, rng),
            cents: match kind {
                OrderKind::Refusal => OVERDRAFT,
                _ => rng.random_range(100..=5_000),
            },
        }
    }

    /// The busiest payees are a firm's last customers, since merchants are not the busiest payers too.
    fn payee(&self, firm: Firm, payer: Customer, rng: &mut SmallRng) -> Customer {
        let odds = &self.firms[usize::from(firm)];
        let mut number = odds.customers - 1 - odds.payees.draw(rng);
        if payer == (Customer { firm, number }) {
            number = (number + 1) % odds.customers;
        }
        Customer { firm, number }
    }
}
