//! A run in which gateways did all that they should, made up without any.

use trellis_ledger::accounts::Outcome;
use trellis_ledger::{Domain, Hash};

use crate::check::{Findings, Promise};
use crate::clock::{Micros, SECOND};
use crate::gateways::check::log::{Deal, Fact, Swap};
use crate::gateways::check::promises::{Closing, Evidence, check};
use crate::gateways::check::replay::Replay;
use crate::gateways::record::{
    Answer, BalanceRead, Credit, Event, Fate, Paid, PayoutAnswer, Record, Webhook,
};
use crate::gateways::script::{FUNDS, Order, script};
use crate::gateways::terms::{Customer, Firm, KES, Key, Money, OrderNumber, USD, desk_customer};
use crate::gateways::timings::Timings;
use crate::gateways::waits::Waits;
use crate::workload::{Gateways, OrderKind, Scale, Workload};

pub const WORKLOAD: &str = r#"
[gateways]
desk = "m03"
funded = 0.5
firm = [
    { name = "m01", share = 90, customers = 40 },
    { name = "m02", share = 9.5, customers = 20 },
    { name = "m03", share = 0.5, customers = 20 },
]
[traffic]
orders = { within = 40, remittance = 30, exchange = 10, payout = 10, refusal = 10 }
payout_rows = 5
receivers = { hot = 2, hot_share = 0.5 }
[[phase]]
name = "peak"
duration_s = 600
rate = 20
p99_s = 1
exchange_p99_s = 2
"#;
/// Each order has a ledger of its own. Its answer and its webhooks come this long after it was due.
pub const WAIT: Micros = SECOND / 2;

/// The firms at each.
const HOSTS: [&[Firm]; 2] = [&[0], &[1, 2]];

pub struct Run {
    pub workload: Workload,
    pub gateways: Gateways,
    pub script: Vec<Order>,
    pub facts: Vec<(u64, Firm, Fact)>,
    pub record: Record,
    pub closing: Closing,
    deposits: Vec<Credit>,
}

pub fn ledger_of(order: OrderNumber) -> u64 {
    u64::from(order) + 2
}

pub fn transfer_of(order: OrderNumber) -> Hash {
    Domain::new("trellis-lab/test").hash_of(&order)
}

impl Run {
    /// `more` is added to the workload.
    pub fn sound(more: &str) -> Run {
        let workload = Workload::parse(&format!("{WORKLOAD}{more}"), Scale::default()).unwrap();
        let gateways = workload.gateways.clone().unwrap();
        let mut run = Run {
            script: script(&workload, &gateways),
            facts: Vec::new(),
            record: Record::default(),
            closing: Closing::default(),
            deposits: Vec::new(),
            workload,
            gateways,
        };
        run.deposit(desk_customer(&run.gateways), KES);
        for firm in 0..3 {
            (0..run.gateways.payers(firm.into()))
                .for_each(|number| run.deposit(Customer { firm, number }, USD));
        }
        (0..)
            .zip(run.script.clone())
            .for_each(|(number, order)| run.carry_out(number, order));
        run
    }

    pub fn first(&self, kind: OrderKind) -> OrderNumber {
        self.script.iter().position(|it| it.kind == kind).unwrap() as OrderNumber
    }

    /// As a host with these firms finds it.
    fn at_host(&self, firms: &[Firm]) -> (Record, Evidence) {
        let deposits = self
            .deposits
            .iter()
            .filter(|it| firms.contains(&it.payee.firm));
        let mut replay = Replay::after(&Vec::from_iter(deposits.copied()));
        for (ledger, firm, fact) in self.facts.clone() {
            replay.apply(ledger, firm, fact);
        }
        let (mut record, mut closing) = (self.record.clone(), self.closing.clone());
        record
            .answers
            .retain(|it| firms.contains(&self.script[it.order as usize].payer.firm));
        record.webhooks.retain(|it| firms.contains(&it.firm));
        record
            .balance_reads
            .retain(|it| firms.contains(&it.customer.firm));
        closing.customers.retain(|it, _| firms.contains(&it.firm));
        closing.accounts.retain(|it, _| firms.contains(it));
        let proposed = (0..)
            .zip(&self.script)
            .map(|(number, order)| (ledger_of(number), order.due));
        (
            record,
            Evidence {
                replay,
                proposed: proposed.collect(),
                closing: Some(closing),
            },
        )
    }

    pub fn broken(self) -> Vec<Promise> {
        let mut findings = Findings::default();
        for (mut record, evidence) in HOSTS.map(|firms| self.at_host(firms)) {
            findings.absorb(check(&self.script, &mut record, &evidence));
        }
        findings.broken.into_keys().collect()
    }

    pub fn waits(self) -> (Waits, Vec<String>) {
        self.waits_of_one_in(1)
    }

    pub fn waits_of_one_in(self, stride: usize) -> (Waits, Vec<String>) {
        let hosts = HOSTS.map(|firms| self.at_host(firms));
        let timings = hosts.map(|(mut record, evidence)| {
            Timings::new(&self.script, stride, &mut record, &evidence)
        });
        let sample = Vec::from_iter(self.script.into_iter().step_by(stride));
        let waits = Waits::new(&self.workload, &self.gateways, &sample, &timings.each_ref());
        let mut findings = Findings::default();
        waits.check(&mut findings);
        (waits, findings.misses)
    }

    fn deposit(&mut self, payee: Customer, asset: u16) {
        let money = Money {
            asset,
            amount: FUNDS,
        };
        self.deposits.push(Credit {
            ledger: 1,
            payee,
            money,
        });
        self.book(payee, money, 1);
        self.tell(
            payee.firm,
            0,
            Event::Deposited(Credit {
                ledger: 1,
                payee,
                money,
            }),
        );
    }

    fn carry_out(&mut self, number: OrderNumber, order: Order) {
        let (ledger, firm, heard) = (ledger_of(number), order.payer.firm, order.due + WAIT);
        let fate = match order.kind {
            OrderKind::Refusal => {
                self.facts.push((
                    ledger,
                    firm,
                    Fact::Refusal(Key::Order(number), Fate::InsufficientFunds),
                ));
                Fate::InsufficientFunds
            }
            OrderKind::Payout => {
                let key = self.row_key(number, order);
                self.pay(key, number, order);
                return;
            }
            _ => self.pay(Key::Order(number), number, order),
        };
        self.record.answers.push(Answer {
            order: number,
            heard,
            fate,
        });
        self.record.balance_reads.push(BalanceRead {
            customer: order.payer,
            known_ledger: ledger,
            due: heard,
            heard,
            holdings: self.closing.customers[&order.payer],
        });
    }

    fn row_key(&mut self, number: OrderNumber, order: Order) -> Key {
        if order.payout_rows > 0 {
            let rows = self.script[number as usize..]
                .iter()
                .take(order.payout_rows.into());
            let completed = Some((order.payout_rows.into(), rows.map(|it| it.cents).sum()));
            self.record.payouts.push(PayoutAnswer {
                first: number,
                id: number.into(),
                completed,
            });
            self.facts.push((
                ledger_of(number),
                order.payer.firm,
                Fact::Payout(number.into(), number),
            ));
        }
        let payout = self.record.payouts.last().unwrap();
        Key::Row {
            payout: payout.id,
            row: number - payout.first + 1,
            attempt: 1,
        }
    }

    fn pay(&mut self, key: Key, number: OrderNumber, order: Order) -> Fate {
        let (ledger, heard, Order { payer, payee, .. }) =
            (ledger_of(number), order.due + WAIT, order);
        let (paid, received) = (order.paid(), order.received());
        let mut deals: [Option<Deal>; 3] = Default::default();
        let fate = Fate::Paid(Paid {
            ledger,
            payer,
            paid,
            received,
        });
        let swap = Swap {
            customer: payer,
            gives: paid,
            gets: received,
        };
        deals[usize::from(payer.firm)].get_or_insert_default().order = Some((key, swap));
        self.book(payer, paid, -1);
        self.tell(payer.firm, heard, Event::Ended(key, fate));
        deals[usize::from(payee.firm)]
            .get_or_insert_default()
            .credit = Some((payee, received));
        self.book(payee, received, 1);
        self.tell(
            payee.firm,
            heard,
            Event::Received(Credit {
                ledger,
                payee,
                money: received,
            }),
        );
        if order.kind == OrderKind::Exchange {
            let desk = desk_customer(&self.gateways);
            let swap = Swap {
                customer: desk,
                gives: received,
                gets: paid,
            };
            deals[usize::from(desk.firm)].get_or_insert_default().trade = Some(swap);
            self.book(desk, received, -1);
            self.book(desk, paid, 1);
            self.tell(
                desk.firm,
                heard,
                Event::Traded(Paid {
                    ledger,
                    payer: desk,
                    paid: received,
                    received: paid,
                }),
            );
        }
        let transfer = (payer.firm != payee.firm).then(|| transfer_of(number));
        for (firm, deal) in (0..)
            .zip(deals)
            .filter_map(|(firm, deal)| Some((firm, deal?)))
        {
            self.facts.push((ledger, firm, Fact::Deal(transfer, deal)));
            self.facts
                .extend(transfer.map(|id| (ledger, firm, Fact::Result(id, Outcome::Settled))));
        }
        fate
    }

    fn book(&mut self, customer: Customer, money: Money, sign: i64) {
        let (asset, change) = (usize::from(money.asset), sign * money.amount as i64);
        self.closing.customers.entry(customer).or_default()[asset] += change;
        self.closing.accounts.entry(customer.firm).or_default()[asset] += change;
    }

    fn tell(&mut self, firm: Firm, heard: Micros, event: Event) {
        let id = self.record.webhooks.len() as u64;
        self.record.webhooks.push(Webhook {
            firm,
            id,
            heard,
            event,
        });
    }
}
