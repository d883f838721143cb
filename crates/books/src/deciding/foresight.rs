//! The rows that a payment will need, so that a database can fetch those of thousands at once. Only speed depends on this.

use trellis_ledger::Hash;

use super::request::Request;
use crate::books::Tables;
use crate::records::{Claim, Review};
use crate::values::{Money, Text};

impl Request {
    /// Reads the phone numbers that it names.
    pub fn foresee_phones(&self, tables: &mut Tables) {
        let mut read = |phone| _ = tables.phones.get(phone);
        match self {
            Request::Order(it) | Request::Clear(it) => it.named.iter().for_each(|it| read(&it.0)),
            Request::Authorize { phone, .. } => phone.iter().for_each(read),
            _ => {}
        }
    }

    /// Reads most else that deciding it will, and also what posting it will.
    pub fn foresee(&self, network: &Hash, tables: &mut Tables) {
        let (trade, credit) = match self {
            Request::Order(placement) | Request::Clear(placement) => {
                let order = &placement.order;
                tables.answers.get(&order.key.id);
                tables.reviews.get(&Review::id_of_order(order.key.id));
                read_party(tables, &order.payer, order.paid);
                if let Some(payee) = order.payee() {
                    read_party(tables, payee, order.received);
                }
                if let Some(quote) = order.quote {
                    tables.claims.get(&Claim::Quote(quote));
                }
                (&placement.trade, &placement.credit)
            }
            Request::Authorize {
                transfer,
                trade,
                credit,
                ..
            } => {
                if let Some(id) = transfer.id(network) {
                    tables.transfers.get(&id);
                }
                (trade, credit)
            }
            _ => return,
        };
        if let Some(trade) = trade {
            tables.claims.get(&Claim::Quote(trade.quote));
        }
        if let Some(credit) = credit {
            read_party(tables, &credit.customer, credit.money);
        }
    }
}

fn read_party(tables: &mut Tables, customer: &Text, money: Money) {
    tables.customers.get(customer);
    tables.balances.get(&(customer.clone(), money.asset));
}
