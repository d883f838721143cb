//! Who has the id or the phone number that a partner names: a customer, or else an account in the firm's core ledger.

use std::sync::Arc;

use trellis_books::Premise;
use trellis_books::records::Profile;

use crate::books::{Books, Known, show_customer};
use crate::core_ledger::{Account, CoreLedger, refusal};
use crate::error::{ApiError, ErrorCode, Reply};
use crate::model::{CoreOffer, Customer, id_or_phone};

pub struct Holders {
    pub books: Arc<Books>,
    pub core: Option<CoreLedger>,
}

pub struct Holder {
    pub customer: Customer,
    pub takes_remittances: bool,
    kept: Kept,
}

enum Kept {
    Here(Profile),
    InCore { since_ms: Option<u64> },
}

/// The error says something of the payee, so the partner may hear it only once its question has been counted.
pub type Found = Result<Holder, ApiError>;

/// Writes an offer out for the core, if it comes to that.
pub type Offering<'a> = &'a (dyn Fn() -> CoreOffer + Sync);

impl Holders {
    /// Only if no customer has it, and the partner `has_room` for one more question, is the core asked. Without an `offer`,
    /// that is a look-up.
    pub async fn find<F: Future<Output = Reply<()>>>(
        &self,
        firm: &str,
        payee: &str,
        has_room: impl FnOnce() -> F,
        offer: Option<Offering<'_>>,
    ) -> Reply<Found> {
        let name = id_or_phone(payee)?;
        let Known {
            ledger,
            row,
            contact,
        } = match offer {
            Some(_) => self.books.known_lately(&name).await?,
            None => self.books.known(&name).await?,
        };
        match (row, &self.core) {
            (Some(row), _) => Ok(Ok(Holder {
                customer: show_customer(&row.profile, contact, ledger),
                takes_remittances: row.profile.accepts_remittances && !row.controls.blocked,
                kept: Kept::Here(row.profile),
            })),
            (None, Some(core)) => {
                Box::pin(has_room()).await?;
                Box::pin(self.ask(core, firm, payee, offer.map(|it| it()))).await
            }
            (None, None) => Ok(Err(
                ErrorCode::UnknownPayee.because(format!("it has no customer {payee}"))
            )),
        }
    }

    /// For an account that the books name already, as a payment request does. An ordinary customer has its name by then.
    pub async fn name_account(
        &self,
        firm: &str,
        customer: &mut Customer,
        offer: Option<Offering<'_>>,
    ) -> Reply<()> {
        let party = customer.party()?;
        let Some(account) = party.account() else {
            return Ok(());
        };
        let no_core = || ErrorCode::TryLater.because("it has no core ledger to ask");
        let core = self.core.as_ref().ok_or_else(no_core)?;
        let verdict = core
            .ask(firm, account.as_str(), offer.map(|it| it()))
            .await?;
        customer.name = Some(verdict.map_err(refusal)?.name);
        Ok(())
    }

    async fn ask(
        &self,
        core: &CoreLedger,
        firm: &str,
        payee: &str,
        offer: Option<CoreOffer>,
    ) -> Reply<Found> {
        let pool = self.books.customer_row(id_or_phone(&core.pool)?);
        let (verdict, (ledger, pool)) = tokio::try_join!(core.ask(firm, payee, offer), pool)?;
        let no_pool = || {
            ErrorCode::TryLater
                .because("it has not yet created the `pool` of its [core] as a customer")
        };
        let pool = pool.ok_or_else(no_pool)?;
        let holder = |Account { id, name, since_ms }| Holder {
            customer: show_customer(&pool.profile, Default::default(), ledger)
                .for_account(&id, Some(name)),
            takes_remittances: !pool.controls.blocked,
            kept: Kept::InCore { since_ms },
        };
        Ok(verdict.map(holder).map_err(refusal))
    }

    /// Whether it has had its number and its name since then.
    pub async fn is_same_since(&self, holder: &Holder, time_ms: u64) -> Reply<bool> {
        Ok(match &holder.kept {
            Kept::Here(profile) => self.books.contact_since_ms(profile).await? <= time_ms,
            Kept::InCore { since_ms } => since_ms.is_some_and(|it| it <= time_ms),
        })
    }
}

impl Holder {
    /// That its number and its name are still those that were read. For an account, the core's word stands until `settle_by_ms`.
    pub fn premise(&self) -> Option<Premise> {
        match &self.kept {
            Kept::Here(profile) => Some(Premise::Details {
                customer: profile.id.clone(),
                details: profile.details,
            }),
            Kept::InCore { .. } => None,
        }
    }
}
