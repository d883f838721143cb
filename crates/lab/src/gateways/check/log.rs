//! The firms' logs, read from the ledgers with their view keys, in the lab's own terms.

use anyhow::{Context, bail};
use trellis_books::records::{self, Reason, Record};
use trellis_books::{Logged, Party, Reader};
use trellis_ledger::accounts::Outcome;
use trellis_ledger::{Hash, Ledger};

use crate::gateways::record::Fate;
use crate::gateways::terms::{Customer, Firm, Key, Money, OrderNumber, PayoutId};

#[derive(Clone, Debug)]
pub enum Fact {
    /// It takes effect at once, or else when its transfer settles.
    Deal(Option<Hash>, Deal),
    Refusal(Key, Fate),
    /// It is void if the money came within its ledger, and then a later record may decide the key.
    Shortfall(Key, Customer, Money),
    /// With the number of its first row.
    Payout(PayoutId, OrderNumber),
    /// If this ends the transfer, its orders are refused for good.
    Cancellation(Hash, Fate),
    Result(Hash, Outcome),
}

#[derive(Clone, Debug, Default)]
pub struct Deal {
    pub order: Option<(Key, Swap)>,
    pub trade: Option<Swap>,
    pub credit: Option<(Customer, Money)>,
}

/// What a customer gives, and what its payee gets for that. A desk is its own payee.
#[derive(Clone, Copy, Debug)]
pub struct Swap {
    pub customer: Customer,
    pub gives: Money,
    pub gets: Money,
}

pub fn facts(firm: Firm, reader: &mut Reader, ledger: &Ledger) -> anyhow::Result<Vec<Fact>> {
    let (extract, mut facts) = (reader.read(ledger), Vec::new());
    for line in extract.lines() {
        match line.logged {
            Logged::Result { transfer, outcome } => facts.push(Fact::Result(transfer, outcome)),
            Logged::Record {
                transfer, record, ..
            } => {
                let record = record.context("the view key does not open an append")?;
                let fact = fact_of(firm, transfer, record);
                facts.extend(fact.with_context(|| format!("nobody asked for {record:?}"))?);
            }
        }
    }
    Ok(facts)
}

fn fact_of(firm: Firm, transfer: Option<Hash>, record: &Record) -> anyhow::Result<Option<Fact>> {
    let fate = |reason| match reason {
        Reason::InsufficientFunds => Fate::InsufficientFunds,
        _ => Fate::Refused,
    };
    Ok(match record {
        Record::Deal(deal) => Some(Fact::Deal(transfer, deal_of(firm, deal)?)),
        Record::Refusal(it) => Some(Fact::Refusal(key_of(&it.key)?, fate(it.reason))),
        Record::Shortfall(it) => {
            let attempt = it.attempt.as_ref().context("it names no payer")?;
            let trellis_books::Money { asset, amount } = attempt.money;
            let payer = Customer::with_id(firm, attempt.customer.customer.as_str())
                .context("its customer is not the lab's")?;
            Some(Fact::Shortfall(
                key_of(&it.key)?,
                payer,
                Money { asset, amount },
            ))
        }
        Record::Cancellation(it) => it
            .reason
            .map(|reason| Fact::Cancellation(it.transfer, fate(reason))),
        Record::Payout(it) => match key_of(&it.key)? {
            Key::Order(first) => Some(Fact::Payout(
                PayoutId::from_be_bytes(it.key.id.0.as_chunks().0[0]),
                first,
            )),
            Key::Row { .. } => bail!("its key is a row's"),
        },
        _ => None,
    })
}

fn key_of(key: &records::Key) -> anyhow::Result<Key> {
    Key::parse(key.text.as_str()).context("its key is not the lab's")
}

fn customer_of(firm: Firm, party: &Party) -> anyhow::Result<Customer> {
    let id = party.account().unwrap_or(&party.customer);
    Customer::with_id(firm, id.as_str()).context("its customer is not the lab's")
}

fn deal_of(firm: Firm, recorded: &records::Deal) -> anyhow::Result<Deal> {
    let customer = |party: &Party| customer_of(firm, party);
    let money = |trellis_books::Money { asset, amount }| Money { asset, amount };
    let swap = |id: &Party, gives, gets| {
        customer(id).map(|customer| Swap {
            customer,
            gives: money(gives),
            gets: money(gets),
        })
    };
    let mut deal = Deal::default();
    if let Some(order) = &recorded.order {
        deal.order = Some((
            key_of(&order.key)?,
            swap(&order.payer, order.paid, order.received)?,
        ));
        if let Some(payee) = order.payee() {
            deal.credit = Some((customer(payee)?, money(order.received)));
        }
    }
    if let Some(trade) = &recorded.trade {
        let desk = trade.customer.clone().into();
        deal.trade = Some(swap(&desk, trade.gives, trade.gets)?);
    }
    if let Some(credit) = &recorded.credit {
        deal.credit = Some((customer(&credit.customer)?, money(credit.money)));
    }
    Ok(deal)
}
