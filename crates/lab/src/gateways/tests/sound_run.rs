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
use crate::gateways::terms::{
    Customer, Firm, Holdings, KES, Key, Money, OrderNumber, USD, desk_customer,
};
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
            closing: Closing {
                accounts: vec![Holdings::default(); 3],
                ..Closing::default()
            },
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

    pub fn broken(mut self) -> Vec<Promise> {
        let mut replay = Replay::after(&self.deposits);
        self.facts
            .into_iter()
            .for_each(|(ledger, firm, fact)| replay.apply(ledger, firm, fact));
        let proposed = (0..)
            .zip(&self.script)
            .map(|(number, order)| (ledger_of(number), order.due));
        let evidence = Evidence {
            replay,
            proposed: proposed.collect(),
            closing: Some(self.closing),
        };
        check(&self.script, &mut self.record, &evidence)
            .broken
            .into_keys()
            .collect()
    }

    pub fn waits(mut self) -> (Waits, Vec<String>) {
        let waits = Waits::new(
            &self.workload,
            &self.gateways,
            &self.script,
            &mut self.record,
            &Default::default(),
        );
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
        self.closing.accounts[usize::from(customer.firm)][asset] += change;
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
