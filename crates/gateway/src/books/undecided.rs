//! Orders and decisions that no ledger has recorded yet, and that may still take effect. Staff must see those, or they make them again.

use trellis_books::Flight;
use trellis_books::records::{self, Destination, Order, Purpose, Record};
use trellis_books::rows::Incoming;

use super::Books;
use super::tables::decode;
use crate::database::Result;
use crate::error::Reply;
use crate::model::{Review, incoming_id};

impl Books {
    /// The amounts of the refunds of the incoming payment `id` that are on their way to the ledger.
    pub async fn refunds_in_flight(&self, id: &str) -> Reply<Vec<String>> {
        let records = self.records_in_flight().await?;
        let orders = records.iter().filter_map(|record| match record {
            Record::Deal(deal) => deal.order.as_ref(),
            _ => None,
        });
        let refunds = orders.filter(|it| refunded_by(it).is_some_and(|of| incoming_id(of) == id));
        Ok(Vec::from_iter(refunds.map(|it| {
            self.assets().format(it.paid.asset, it.paid.amount)
        })))
    }

    /// The reviews of refunds of the payment `id`, which `customer` has received, if they are open or the gateway has yet to pay them.
    pub async fn refunds_in_review(&self, customer: &str, id: &str) -> Reply<Vec<Review>> {
        let sql = "SELECT body FROM posted_reviews WHERE state IN ('screening', 'held')
            UNION ALL SELECT body FROM review_work JOIN posted_reviews USING (id) WHERE review_work.state = 'allowed'";
        let mut session = self.database.read().await?;
        let (bodies, mut own): (Vec<(String,)>, _) =
            (session.query(sql, vec![]).await?, Vec::new());
        for (body,) in bodies {
            let review: records::Review = decode(&body)?;
            if review.customer.customer.as_str() == customer && review.key().is_some() {
                own.push(review);
            }
        }
        let mut shown = self.show_reviews(&mut session, &own).await?;
        drop(session);
        let unanswered = self.look(move |rows| {
            let is_unanswered = |it: &&records::Review| {
                let answered = it.key().and_then(|key| rows.tables.answers.get(&key.id));
                answered.is_none_or(|it| it.answer.is_pending())
            };
            Vec::from_iter(own.iter().filter(is_unanswered).map(|it| it.id.to_string()))
        });
        let unanswered = unanswered.await?;
        shown.retain(|it| it.proposal.subject["refund_of"] == id && unanswered.contains(&it.id));
        Ok(shown)
    }

    /// What any gateway on this database has sent, and the books do not have yet.
    pub async fn records_in_flight(&self) -> Reply<Vec<Record>> {
        let sql = "SELECT body FROM appends_in_flight";
        let mut session = self.database.turn().await?;
        let bodies: Vec<(String,)> = session.query(sql, vec![]).await?;
        session.commit().await?;
        let flights = Result::<Vec<Flight>>::from_iter(bodies.iter().map(|(body,)| decode(body)))?;
        // A row stays until its ledger is saved.
        let account = self.look(|rows| rows.head.account.clone()).await?;
        let is_open = |flight: &&Flight| {
            !account
                .as_ref()
                .is_some_and(|it| it.has_accepted(&flight.id))
        };
        let keys = self.seeds().account_keys();
        let open = |flight: &Flight| keys.iter().find_map(|it| flight.records(&it.view));
        Ok(flights
            .iter()
            .filter(is_open)
            .filter_map(open)
            .flatten()
            .collect())
    }

    /// Whether it is a verdict on the review that the API knows by `id`.
    pub fn is_verdict_on(&self, verdict: &records::Verdict, id: &str) -> bool {
        self.review_ids.id_of(verdict.review.as_str()) == id
    }
}

fn refunded_by(order: &Order) -> Option<Incoming> {
    match (&order.to, order.purpose) {
        (Destination::Refund { of, .. }, _) => Some(Incoming::Remittance(*of)),
        (_, Some(Purpose::Refund(of))) => Some(Incoming::Order(of)),
        _ => None,
    }
}
