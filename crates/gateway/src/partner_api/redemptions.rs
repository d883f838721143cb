//! Which remittances to an issuer's reserve are redemptions. A partner must say so as it offers one, and cannot claim another later.
//!
//! It says that in the details, which a restore can lose, and a credit's record has no room for it. So before the issuer authorizes
//! a redemption, it records a mark, in the form of a refusal. A remittance that has none is no redemption, whoever was the reserve
//! when it came, and whichever release or twin took it.

use tokio::time::Instant;
use trellis_books::records::{Claim, Credit, Key, Reason, Refusal, ReviewState, Source};
use trellis_books::{Decision, Id, Money, Request};
use trellis_ledger::Hash;

use super::issuer::Issuer;
use super::present::Present;
use crate::books::{MARK, issuers_order_id};
use crate::error::{ErrorCode, Reply};
use crate::model::to_text;
use crate::orders::{PATIENCE, unrecorded};
use crate::partners::{BANK_REFERENCE, Offer, TREASURY_ORDER, TreasuryNotice};

const NO_REDEMPTION: &str =
    "that remittance to the reserve was not sent as a redemption, and cannot become one";

impl Issuer {
    /// To be called before the `credit` of an offer is authorized.
    pub(super) async fn note_offer(
        &self,
        offer: &Offer,
        credit: &Credit,
        reference: Id,
        present: &Present<'_>,
    ) -> Reply<()> {
        let details = offer.announcement.as_ref().map(|it| &it.details);
        let redemption = details.filter(|it| it.contains_key(TREASURY_ORDER));
        let bank_reference = redemption.and_then(|it| it.get(BANK_REFERENCE));
        match (bank_reference, self.could_be_redeemed(credit)) {
            (Some(bank_reference), true) => {
                if let Some(why) = self.objection_to(credit.money.asset).await? {
                    return Err(ErrorCode::Declined.because(why));
                }
                let id = self.id_of_mark(credit, reference, bank_reference);
                self.mark(id, credit, present).await
            }
            (Some(_), false) => Err(ErrorCode::Declined.because("that payee is not its reserve")),
            (None, true) if offer.binding.is_none() => Err(ErrorCode::BadRequest
                .because("it takes remittances to its reserve only from upgraded gateways")),
            (None, _) => Ok(()),
        }
    }

    async fn mark(&self, id: Id, credit: &Credit, present: &Present<'_>) -> Reply<()> {
        let prefix = self.books.look(|rows| rows.tables.key_prefix().to_owned());
        let payer = to_text("a partner", &format!("partner {}", credit.firm))?;
        let refusal = Refusal {
            key: Key {
                id,
                text: to_text("a key", &format!("{}redemption{MARK}", prefix.await?))?,
                request: Hash::default(),
                token: payer.clone(),
            },
            reason: Reason::Declined,
            details: None,
            attempt: None,
        };
        let asked = (present.intake).ask(
            Request::Refuse {
                refusal,
                payer: payer.into(),
            },
            present.grounds,
            Instant::now() + PATIENCE,
        );
        match asked.await?.decision {
            Decision::Done => Ok(()),
            decision => Err(unrecorded(decision)),
        }
    }

    /// An offer without a binding can be repeated with other details, so it covers those too.
    fn id_of_mark(&self, credit: &Credit, reference: Id, bank_reference: &str) -> Id {
        issuers_order_id(
            self.books.keys(),
            &(3u8, reference, credit.details, bank_reference),
        )
    }

    fn could_be_redeemed(&self, credit: &Credit) -> bool {
        self.reserve().is_ok_and(|it| credit.holder() == Some(it))
            && credit.request.is_none()
            && matches!(credit.source, Source::Remittance { .. })
    }

    /// What the reserve has kept of the remittance that `notice` would redeem, once it may spend it.
    pub(super) async fn redeemed(&self, firm: &str, notice: &TreasuryNotice) -> Reply<Money> {
        let reference = Id(notice.link);
        let found = self.books.look(move |rows| {
            let tables = &mut rows.tables;
            let received = tables.received.get(&reference)?.clone();
            let review = (received.review).and_then(|it| Some(tables.reviews.get(&it)?.state));
            let left = tables.left_of(Claim::RefundSent(reference));
            Some((received.credit, review, left))
        });
        let not_yet =
            || ErrorCode::TryLater.because("the reserve does not have that remittance to spend");
        let found = (found.await?).filter(|(it, ..)| it.firm.as_str() == firm);
        let (credit, review, amount) = found.ok_or_else(not_yet)?;
        let mark = self.id_of_mark(&credit, reference, &notice.bank_reference);
        let is_marked = (self.books).look(move |rows| rows.tables.answers.get(&mark).is_some());
        if !self.could_be_redeemed(&credit) {
            return Err(
                ErrorCode::Declined.because("that remittance did not go to its present reserve")
            );
        } else if !is_marked.await? {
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
}
