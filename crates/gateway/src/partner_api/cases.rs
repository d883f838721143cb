//! Taking in the recalls of remittances that partners have sent.

use trellis_books::records::{
    CASE_LIFETIME_MS, CASE_OPENING_MS, CASES_PER_REMITTANCE, CaseAction, CaseOpening, CaseState,
    Claim, RefusalCode, Source,
};
use trellis_books::rows::Case;
use trellis_books::{Authority, Id, Party, RecordsVersion};

use crate::books::{Books, owner_of_credit};
use crate::error::{ErrorCode, Reply};
use crate::intake::grounds;
use crate::model::to_text;
use crate::orders::Orders;
use crate::partners::{CaseNotice, CaseReport, Envelope, Partners, Signed};

/// A case can be unsent for its whole lifetime, and for a while beyond.
const LATEST_NOTICE_MS: u64 = CASE_OPENING_MS + 2 * CASE_LIFETIME_MS;

pub struct Cases<'a> {
    pub books: &'a Books,
    pub orders: &'a Orders,
    pub partners: &'a Partners,
}

impl Cases<'_> {
    /// Records the case unless it is known, and reports on it. `None` means that the account's records have no cases yet.
    pub async fn hear(&self, firm: &str, notice: &Envelope) -> Reply<Option<Envelope>> {
        if self.partners.policy.records_version() < RecordsVersion::Two {
            return Ok(None);
        }
        let signed: Signed<CaseNotice> = self.partners.read_signed(firm, notice).await?;
        let notice = &signed.content;
        let id = CaseOpening::id_of(Id(notice.reference), notice.number);
        let is_theirs = |it: &Case| !it.opening.is_own() && it.opening.partner.as_str() == firm;
        let mut case = match self.books.case(id).await?.filter(is_theirs) {
            Some(case) => Ok(case),
            None => self.take_in(firm, &signed).await?,
        };
        if notice.is_withdrawn && case.as_ref().is_ok_and(|it| !it.state.is_final()) {
            let (end, statement) = (CaseAction::Become(CaseState::Withdrawn), signed.statement);
            case = Ok(self
                .orders
                .step_case(id, end, None, Some(statement))
                .await?);
        }
        let (state, due_ms, is_extended, returned) = match case {
            Ok(it) => (it.state, it.due_ms, it.is_extended, it.returned),
            Err(code) => (CaseState::Refused(code), 0, false, 0),
        };
        let report = CaseReport {
            case: id.0,
            state,
            due_ms,
            is_extended,
            returned,
        };
        Ok(Some(self.partners.sign(firm, &report)))
    }

    /// A refusal here is not recorded, so notices of remittances that a partner never paid fill no table.
    async fn take_in(
        &self,
        firm: &str,
        Signed {
            content: notice,
            statement,
        }: &Signed<CaseNotice>,
    ) -> Reply<Result<Case, RefusalCode>> {
        let is_timely = (1..=CASE_LIFETIME_MS).contains(&notice.lifetime_ms);
        if notice.number >= CASES_PER_REMITTANCE || !is_timely {
            return Err(ErrorCode::BadRequest.because("no recall has that number or lifetime"));
        }
        let mut payee = self.payee_of(firm, notice).await?;
        if payee.is_err() {
            self.books.await_the_present().await?;
            payee = self.payee_of(firm, notice).await?;
        }
        let (partner, customer) = match payee {
            Ok(payee) => (to_text("a firm", firm)?, payee),
            Err(code) => return Ok(Err(code)),
        };
        let opening = CaseOpening {
            reference: Id(notice.reference),
            number: notice.number,
            senders_id: Id(notice.id),
            ledger: notice.ledger,
            key: None,
            partner: partner.clone(),
            customer,
            money: notice.money.into(),
            reason: notice.reason,
            lifetime_ms: notice.lifetime_ms,
            details: None,
            statement: Some(statement.clone()),
        };
        let grounds = grounds(Authority::Partner(partner));
        self.orders.open_case(opening, &grounds).await.map(Ok)
    }

    /// Who has got the remittance, if `firm` has sent it and can recall it.
    async fn payee_of(&self, firm: &str, notice: &CaseNotice) -> Reply<Result<Party, RefusalCode>> {
        let (reference, keys) = (Id(notice.reference), self.books.keys().clone());
        let found = self.books.look(move |rows| {
            let tables = &mut rows.tables;
            let credit = tables.received.get(&reference)?.credit.clone();
            let owner = owner_of_credit(&keys, tables, reference);
            let is_owned = owner.is_some_and(|it| tables.treasury_orders.get(&it).is_some());
            let left = tables.left_of(Claim::RefundSent(reference));
            Some((credit, is_owned, left, rows.head.close_time_ms))
        });
        let (senders_id, asked) = (Id(notice.id), notice.money);
        let found = found.await?.filter(|(it, ..)| {
            (it.firm.as_str(), it.source) == (firm, Source::Remittance { senders_id })
                && asked.asset == it.money.asset
                && (1..=it.money.amount).contains(&asked.units)
        });
        let Some((credit, is_owned, left, now_ms)) = found else {
            return Ok(Err(RefusalCode::NotReceived));
        };
        let customer = &credit.customer.customer;
        let credited = self.books.credited_ms(customer, notice.ledger, reference);
        Ok(match credited.await? {
            None => Err(RefusalCode::NotReceived),
            Some(_) if left == 0 => Err(RefusalCode::AlreadyReturned),
            Some(ms) if is_owned || ms + LATEST_NOTICE_MS < now_ms => Err(RefusalCode::Legal),
            Some(_) => Ok(credit.customer),
        })
    }
}
