//! Erasing the personal details of a customer or an account.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use trellis_books::{Change, Credential, Decision, Party, Request};

use super::{Orders, PATIENCE, unrecorded};
use crate::error::{ErrorCode, Reply};
use crate::intake::grounds;
use crate::model::CustomerDetails;

const POLL: Duration = Duration::from_millis(100);

impl Orders {
    /// Returns once nothing is left of them. A request that finds an erasure under way only waits for that.
    pub async fn erase(&self, token: &Credential, party: &Party) -> Reply<()> {
        let (customer, id) = (party.customer.as_str(), party.key());
        self.revive(token, customer).await?;
        let (since, row) = self.books.existing_customer(customer).await?;
        let has_new_details = !party.is_account() && row.profile.details.is_some();
        if has_new_details || !self.books.is_being_erased(id).await? {
            self.books.date_details_by(id, since).await?;
            let change = Change::Erasure(party.clone());
            match self
                .ask(Request::Change { change, since }, &grounds(token))
                .await?
            {
                Decision::Done => {}
                decision => return Err(unrecorded(decision)),
            }
        }
        let deadline = Instant::now() + PATIENCE;
        while self.books.is_being_erased(id).await? || !self.books.database.scrub().await? {
            if Instant::now() > deadline {
                let why = "the audit log is still being gone through, or a long read still sees the details; send the same request again";
                return Err(ErrorCode::TryLater.because(why));
            }
            sleep(POLL).await;
        }
        Ok(())
    }

    /// A customer's details can outlast its creation, if a restart of the network gives that up. Only a customer can be erased, so
    /// it is created again, closed to remittances.
    async fn revive(&self, token: &Credential, id: &str) -> Reply<()> {
        match self.books.existing_customer(id).await {
            Err(error)
                if error.code == ErrorCode::NotFound && self.books.has_traces_of(id).await? =>
            {
                let closed = CustomerDetails {
                    accepts_remittances: Some(false),
                    ..CustomerDetails::default()
                };
                self.put_customer(token, id, &closed, false).await.map(drop)
            }
            found => found.map(drop),
        }
    }
}
