//! Which remittances to an issuer's reserve are redemptions. A partner must say so as it offers one, and cannot claim another later.
//!
//! It says that in the details, which a restore can lose. So for any other remittance to the reserve, the issuer first records a
//! refusal under the id that its redemption would have. Release 0.2.0 recorded none, so one more refusal marks the ledger from
//! which they are complete.

use tokio::time::Instant;
use trellis_books::records::{Claim, Credit, Key, Reason, Refusal, ReviewState, Source};
use trellis_books::{Decision, Id, Money, Request};
use trellis_ledger::Hash;

use super::issuer::Issuer;
use super::present::Present;
use crate::books::{issuers_order_id, redemption_id};
use crate::error::{ErrorCode, Reply};
use crate::model::{Particulars, to_text};
use crate::orders::{PATIENCE, unrecorded};
use crate::partners::{BANK_REFERENCE, Offer, TREASURY_ORDER, TreasuryNotice};

const NO_REDEMPTION: &str =
    "that remittance to the reserve was not sent as a redemption, and cannot become one";
const NO_EARLIER_REDEMPTION: &str =
    "no earlier remittance to the reserve was marked as a redemption, and none can become one";

impl Issuer {
    /// To be called before the `credit` of an offer is authorized.
    pub(super) async fn note_offer(
        &self,
        offer: &Offer,
        credit: &Credit,
        reference: Id,
        present: &Present<'_>,
    ) -> Reply<()> {
        if !self.could_be_redeemed(credit) {
            return Ok(());
        }
        let announcement = offer.announcement.as_ref();
        let (id, name, message) =
            if announcement.is_some_and(|it| it.details.contains_key(TREASURY_ORDER)) {
                if self.barred_since().await?.is_some() {
                    return Ok(());
                }
                (
                    self.id_of_mark(),
                    "earlier-remittances".into(),
                    NO_EARLIER_REDEMPTION,
                )
            } else if offer.binding.is_none() {
                return Err(ErrorCode::BadRequest
                    .because("it takes remittances to its reserve only from upgraded gateways"));
            } else {
                let id = redemption_id(self.books.keys(), credit.firm.as_str(), reference);
                (id, reference.to_string(), NO_REDEMPTION)
            };
        let prefix = self.books.look(|rows| rows.tables.key_prefix().to_owned());
        let key = Key {
            id,
            text: to_text("a key", &format!("{}redemption-of-{name}", prefix.await?))?,
            request: Hash::default(),
            token: to_text("a partner", &format!("partner {}", credit.firm))?,
        };
        let message = self.books.keep_details(&credit.customer, message.into());
        let (payer, details) = (key.token.clone(), Some(message.await?));
        let refusal = Refusal {
            key,
            reason: Reason::Declined,
            details,
            attempt: None,
        };
        let asked = (present.intake).ask(
            Request::Refuse { refusal, payer },
            present.grounds,
            Instant::now() + PATIENCE,
        );
        match asked.await?.decision {
            Decision::Done => Ok(()),
            decision => Err(unrecorded(decision)),
        }
    }

    fn id_of_mark(&self) -> Id {
        issuers_order_id(self.books.keys(), &(2u8, self.reserve().ok()))
    }

    /// The ledger of the mark. Each later remittance to the reserve is a redemption, or has its refusal.
    async fn barred_since(&self) -> Reply<Option<u64>> {
        let id = self.id_of_mark();
        let mark = (self.books).look(move |rows| Some(rows.tables.answers.get(&id)?.changed));
        mark.await
    }

    fn could_be_redeemed(&self, credit: &Credit) -> bool {
        self.reserve().is_ok_and(|it| *it == credit.customer)
            && credit.request.is_none()
            && matches!(credit.source, Source::Remittance { .. })
    }

    /// What the reserve has kept of the remittance that the order `id` would redeem, once it may spend it.
    pub(super) async fn redeemed(
        &self,
        id: Id,
        firm: &str,
        notice: &TreasuryNotice,
    ) -> Reply<Money> {
        let reference = Id(notice.link);
        let found = self.books.look(move |rows| {
            let tables = &mut rows.tables;
            let received = tables.received.get(&reference)?.clone();
            let review = (received.review).and_then(|it| Some(tables.reviews.get(&it)?.state));
            let left = tables.left_of(Claim::RefundSent(reference));
            Some((
                received.credit,
                review,
                left,
                tables.answers.get(&id).is_some(),
            ))
        });
        let not_yet =
            || ErrorCode::TryLater.because("the reserve does not have that remittance to spend");
        let found = (found.await?).filter(|(it, ..)| it.firm.as_str() == firm);
        let (credit, review, amount, is_refused) = found.ok_or_else(not_yet)?;
        if !self.could_be_redeemed(&credit) {
            return Err(
                ErrorCode::Declined.because("that remittance did not go to its present reserve")
            );
        } else if is_refused || !self.was_sent_for(&credit, notice).await? {
            return Err(ErrorCode::Declined.because(NO_REDEMPTION));
        }
        match review {
            None | Some(ReviewState::Allowed) if amount > 0 => Ok(Money {
                amount,
                ..credit.money
            }),
            Some(ReviewState::Refused) => {
                Err(ErrorCode::Declined.because("it does not take that remittance"))
            }
            _ => Err(not_yet()),
        }
    }

    /// Whether a `credit` that has no refusal was offered as that redemption.
    async fn was_sent_for(&self, credit: &Credit, notice: &TreasuryNotice) -> Reply<bool> {
        if let Some(hash) = credit.details
            && let Some(Particulars { details, .. }) =
                self.books.details(hash).await?.parse().shown()
        {
            return Ok(details.contains_key(TREASURY_ORDER)
                && details.get(BANK_REFERENCE) == Some(&notice.bank_reference));
        }
        // Both firms may have lost them for good.
        let came = (self.books).ledger_of_remittance(&credit.customer, Id(notice.link));
        let (came, mark) = (came.await?, self.barred_since().await?);
        Ok(came.zip(mark).is_some_and(|(came, mark)| came > mark))
    }
}
