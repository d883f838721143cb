//! Setting the balance below which a firm wants to be told.

use tokio::time::Instant;
use trellis_books::records::{Setting, Threshold};
use trellis_books::{Change, Credential, Decision, Request};

use super::Treasury;
use crate::error::{ErrorCode, Reply};
use crate::intake::grounds;
use crate::model::{self, check_id, to_text};
use crate::orders::{PATIENCE, unrecorded};

/// All are in one record, and each ledger's posting looks at all.
const MOST_THRESHOLDS: usize = 256;

impl Treasury {
    pub async fn set_threshold(
        &self,
        token: &Credential,
        customer: &str,
        asset: &str,
        below: &str,
    ) -> Reply<model::Threshold> {
        check_id(customer)?;
        let below = self.books.with_assets(|it| it.parse_or_zero(below, asset));
        let new = Threshold {
            customer: to_text("the customer", customer)?,
            below: below.await?.into(),
        };
        let find_balance = || async {
            let Threshold {
                customer: id,
                below,
            } = new.clone();
            let found = self.books.look(move |rows| {
                let balance = rows.tables.balance(&id, below.asset).amount;
                rows.tables.customers.get(&id).map(|_| balance)
            });
            (found.await?).ok_or_else(|| {
                ErrorCode::NotFound.because(format!("there is no customer {customer}"))
            })
        };
        self.books.find_in_the_present(find_balance).await?;
        let (since, present) = self.books.thresholds().await?;
        let mut all = Vec::from_iter(present.into_iter().map(|(it, _)| it));
        all.retain(|it| (&it.customer, it.below.asset) != (&new.customer, new.below.asset));
        all.extend((new.below.amount > 0).then(|| new.clone()));
        if all.len() > MOST_THRESHOLDS {
            return Err(ErrorCode::BadRequest.because(format!(
                "a firm can watch {MOST_THRESHOLDS} balances; set one to 0 first"
            )));
        }
        all.sort_by_key(|it| (it.customer.clone(), it.below.asset));
        let change = Change::Setting(Setting::Thresholds(all));
        let grounds = grounds(token);
        let asked = (self.intake).ask(
            Request::Change { change, since },
            &grounds,
            Instant::now() + PATIENCE,
        );
        match asked.await?.decision {
            // A fall from now on is reported, so the reply must have each one before.
            Decision::Done => Ok(self.books.show_threshold(&new, find_balance().await?)),
            decision => Err(unrecorded(decision)),
        }
    }
}
