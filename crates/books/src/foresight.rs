//! The rows that requests and ledgers will need, so that a database can fetch those of thousands at once, and no rules are run
//! in full only to find that one is lacking. Only speed depends on this.

use trellis_ledger::{AssetId, Hash, PaymentView};

use crate::books::Tables;
use crate::deciding::Request;
use crate::party::Party;
use crate::reader::{Appended, Extract, Fact};
use crate::records::{Claim, Deal, Leg, Order, Record, Refusal, Review};
use crate::rows::Deposits;
use crate::values::{Id, Text};

/// Keys are gathered first, since a table finds many [at once](crate::Table::foresee) much faster.
#[derive(Default)]
pub struct Foresight {
    customers: Vec<Text>,
    balances: Vec<(Text, AssetId)>,
    answers: Vec<Id>,
    reviews: Vec<Text>,
    transfers: Vec<Hash>,
    claims: Vec<Claim>,
    accounts: Vec<(Party, AssetId)>,
}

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
}

impl Foresight {
    /// Most of what deciding them will read, and also posting them, but for their phone numbers.
    pub fn of_requests<'a>(
        requests: impl IntoIterator<Item = &'a Request>,
        network: &Hash,
    ) -> Foresight {
        let mut all = Foresight::default();
        (requests.into_iter()).for_each(|it| all.add_request(it, network));
        all
    }

    pub fn read(self, tables: &mut Tables) {
        tables.customers.foresee(&self.customers);
        tables.balances.foresee(&self.balances);
        tables.answers.foresee(&self.answers);
        tables.reviews.foresee(&self.reviews);
        tables.transfers.foresee(&self.transfers);
        tables.claims.foresee(&self.claims);
        tables.account_spending.foresee(&self.accounts);
    }

    fn add_request(&mut self, request: &Request, network: &Hash) {
        let (trade, credit) = match request {
            Request::Order(placement) | Request::Clear(placement) => {
                let order = &placement.order;
                self.answers.push(order.key.id);
                self.reviews.push(Review::id_of_order(order.key.id));
                self.add_party((&order.payer.customer, order.paid));
                self.add_account(order);
                if let Some(payee) = order.payee() {
                    self.add_party((&payee.customer, order.received));
                }
                self.claims.extend(order.quote.map(Claim::Quote));
                (&placement.trade, &placement.credit)
            }
            Request::Authorize {
                transfer,
                trade,
                credit,
                ..
            } => {
                self.transfers.extend(transfer.id(network));
                (trade, credit)
            }
            _ => return,
        };
        (self.claims).extend(trade.iter().map(|it| Claim::Quote(it.quote)));
        (credit.iter()).for_each(|it| self.add_party((&it.customer.customer, it.money)));
    }

    fn add_party(&mut self, leg: Leg) {
        self.customers.push(leg.0.clone());
        self.add_balance(leg);
    }

    fn add_account(&mut self, order: &Order) {
        if order.payer.is_account() {
            self.accounts.push((order.payer.clone(), order.paid.asset));
        }
    }

    fn add_balance(&mut self, (customer, money): Leg) {
        self.balances.push((customer.clone(), money.asset));
    }

    fn add_deal(&mut self, deal: &Deal) {
        self.answers.extend(deal.order.iter().map(|it| it.key.id));
        self.claims.extend(deal.claims().map(|(claim, _)| claim));
        deal.order.iter().for_each(|it| self.add_account(it));
        deal.debits().for_each(|it| self.add_balance(it));
        deal.credits().for_each(|it| self.add_party(it));
    }

    fn add_append(&mut self, appended: &Appended) {
        for record in appended.contents.iter().flat_map(|(_, it)| it) {
            match record {
                Record::Deal(deal) => {
                    self.add_deal(deal);
                    self.transfers.extend(appended.transfer_of(deal.route));
                }
                Record::Refusal(Refusal { key, .. }) | Record::Shortfall(Refusal { key, .. }) => {
                    self.answers.push(key.id);
                }
                _ => {}
            }
        }
    }
}

/// Reads most of what posting them will.
pub(crate) fn foresee_ledgers(run: &[Extract], tables: &mut Tables) {
    let (mut all, mut ended) = (Foresight::default(), Vec::new());
    for fact in run.iter().flat_map(|it| &it.facts) {
        match fact {
            Fact::Appended(appended) => all.add_append(appended),
            Fact::Settled { id, .. } | Fact::Ended { transfer: id, .. } => ended.push(*id),
            Fact::Paid {
                payment,
                first_output,
                ..
            } => foresee_payment(*payment, *first_output, &mut all, tables),
            Fact::Keyed { .. } | Fact::Expelled => {}
        }
    }
    tables.transfers.foresee(&ended);
    for id in &ended {
        let open = tables.transfers.get(id).and_then(|it| it.open.as_ref());
        open.into_iter().for_each(|it| all.add_deal(&it.deal));
    }
    all.read(tables);
}

fn foresee_payment(payment: PaymentView, first: u64, all: &mut Foresight, tables: &mut Tables) {
    let ours = (payment.signers()).filter(|key| tables.addresses.get(key).is_some());
    if ours.count() > 0 {
        for number in payment.inputs() {
            tables.deposits.get(&Deposits::block_of(number));
        }
    }
    for (number, output) in (first..).zip(payment.outputs()) {
        if let Some(row) = tables.addresses.get(&output.owner) {
            all.customers.push(row.customer.clone());
            all.balances.push((row.customer.clone(), output.asset));
            tables.deposits.get(&Deposits::block_of(number));
        }
    }
}
