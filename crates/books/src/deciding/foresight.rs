//! The rows that a payment will need, so that a database can fetch those of thousands at once. Only speed depends on this.

use trellis_ledger::Hash;

use super::request::Request;
use crate::books::Tables;
use crate::records::{Claim, Review};
use crate::values::{Money, Text};

impl Request {
    /// Reads most of what deciding it will, and also what posting it will.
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
                for (phone, _) in &placement.named {
                    tables.phones.get(phone);
                }
                (&placement.trade, &placement.credit)
            }
            Request::Authorize {
                transfer,
                trade,
                credit,
                phone,
                ..
            } => {
                if let Some(id) = transfer.id(network) {
                    tables.transfers.get(&id);
                }
                if let Some(phone) = phone {
                    tables.phones.get(phone);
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
