//! Changes to a customer's name and number that the gateway makes by itself. Each gives way to any request.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::sleep;
use trellis_books::records::Profile;
use trellis_books::{Authority, Change, Grounds, Request, Text};
use trellis_ledger::Hash;

use super::Orders;
use crate::books::{Contact, Returned};
use crate::error::Reply;
use crate::intake::grounds;
use crate::model::id_or_phone;

const POLL: Duration = Duration::from_secs(2);

/// A profile, and the last ledger of the books that had it.
struct Read {
    profile: Profile,
    ledger: u64,
    close_time_ms: u64,
}

impl Orders {
    /// A request that gives only a name or a number leaves the other lost. This records that once a twin has put it back.
    pub async fn fill_contacts(self: Arc<Self>) -> Infallible {
        let mut after = String::new();
        loop {
            sleep(POLL).await;
            let returned = self.books.returned_contacts(&mut after).await;
            let filling = returned.into_iter().flatten().map(|it| self.fill(it));
            for error in join_all(filling).await.into_iter().filter_map(Result::err) {
                tracing::debug!(%error, "cannot yet give a customer back its details");
            }
        }
    }

    async fn fill(&self, it: Returned) -> Reply<()> {
        let own = grounds(Authority::Gateway);
        let Some(read) = self.read_if_unchanged(&it.customer, it.present).await? else {
            return Ok(());
        };
        let phone = it.phone.as_deref().map(id_or_phone).transpose()?;
        self.check_free(&it.customer, phone.clone(), true).await?;
        let kept = (self.books).keep_contact(&it.customer, &it.filled, read.ledger);
        self.record(read, kept.await?, phone, &own).await
    }

    /// A fast clock has given the contact a time after its own ledger's, so an order that is held next would take its number for
    /// newer than the hold. It is recorded once more, with the time of a ledger that has it.
    pub(super) async fn date_back(
        &self,
        id: &Text,
        dated: Hash,
        contact: &Contact,
        grounds: &Grounds,
    ) -> Reply<()> {
        let Some(read) = self.read_if_unchanged(id, dated).await? else {
            return Ok(());
        };
        let kept = (self.books).keep_dated(id, contact, read.ledger, read.close_time_ms + 1);
        self.record(read, kept.await?, None, grounds).await
    }

    async fn read_if_unchanged(&self, customer: &Text, details: Hash) -> Reply<Option<Read>> {
        let customer = customer.clone();
        let found = self.books.look(move |rows| {
            let profile = &rows.tables.customers.get(&customer)?.profile;
            (profile.details == Some(details)).then(|| Read {
                profile: profile.clone(),
                ledger: rows.head.last.sequence,
                close_time_ms: rows.head.close_time_ms,
            })
        });
        found.await
    }

    /// `phone` is the number in those `details`, unless the profile has it already.
    async fn record(
        &self,
        Read {
            mut profile,
            ledger: since,
            ..
        }: Read,
        details: Hash,
        phone: Option<Text>,
        grounds: &Grounds,
    ) -> Reply<()> {
        profile.details = Some(details);
        let change = Change::Customer {
            profile,
            phone,
            may_take_phone: true,
        };
        (self.ask(Request::Change { change, since }, grounds).await).map(drop)
    }
}
