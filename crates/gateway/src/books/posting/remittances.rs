//! What ledgers do to the things that were agreed with partners: announcements and leases.

use serde_json::json;
use trellis_ledger::Header;

use super::{Applied, Posting};
use crate::announcement::REFERENCE_BYTES;
use crate::books::inquiries;
use crate::books::rows::{EntryRow, LEASE_ID};
use crate::database::{Result, Session};
use crate::model::{EntryKind, PaymentKind};

impl Posting<'_> {
    /// A credit is a remittance only if it is exactly what was announced, from the announced payer, and only once. A
    /// payee that signed beside the payer gave something in return, so what it got is the price of a trade.
    ///
    /// A gateway pays one output, beside those for the signers. Any other payment could have to wait as a bulk deposit, so
    /// that a flood would decide its kind.
    pub(super) fn match_announcement(&mut self, entry: &mut EntryRow, applied: &Applied) {
        let Some(announced) = self.announcements.get_mut(&entry.reference) else {
            let length = applied.payment.view().reference().len();
            let is_like_one = [REFERENCE_BYTES, 2 * REFERENCE_BYTES].contains(&length);
            let is_unknown = self.quarantine.is_in_doubt && entry.kind == EntryKind::Deposit;
            entry.may_be_remittance = (is_unknown && is_like_one).into();
            return;
        };
        let payment = applied.payment.view();
        // By the outputs and not by the payee's keys, since this gateway may lack the newest seed.
        let is_price = (applied.outputs().zip(payment.outputs())).any(|(number, output)| {
            let row = self.created.get(&number);
            row.is_some_and(|row| row.customer == entry.customer)
                && payment.signers().skip(1).any(|key| key == output.owner)
        });
        let given = payment
            .outputs()
            .filter(|it| !payment.lists_signer(&it.owner));
        let is_as_announced = announced.customer == entry.customer
            && payment.signers().next() == Some(announced.payer.0)
            && !is_price
            && given.count() <= 1
            && announced.asset == entry.asset
            && i128::from(announced.amount) == entry.amount
            && entry.close_time_ms <= announced.expires_ms;
        // A partner can announce two refunds of one remittance, and pay both. The second is a deposit.
        let is_second_refund = announced
            .refund_of
            .as_ref()
            .is_some_and(|id| self.refunded.contains(id));
        if is_as_announced && announced.ledger.is_none() && !is_second_refund {
            announced.ledger = Some(entry.ledger);
            self.refunded.extend(announced.refund_of.clone());
            entry.firm = Some(announced.firm.clone());
            entry.kind = match announced.refund_of {
                Some(_) => EntryKind::RefundReceived,
                None => EntryKind::RemittanceReceived,
            };
        }
    }

    /// Marks the announcements that were paid, and ends the leases of the trades that were settled.
    pub(super) async fn end_agreements(&self, session: &mut Session) -> Result<()> {
        let paid = Vec::from_iter(
            self.announcements
                .values()
                .filter(|row| row.ledger.is_some()),
        );
        let marks = paid
            .iter()
            .map(|row| json!({ "reference": row.reference, "ledger": row.ledger }));
        let mark = "UPDATE announcements SET ledger = given.ledger
            FROM given WHERE announcements.reference = given.reference";
        session
            .execute_given("announcements", &Vec::from_iter(marks), mark)
            .await?;
        inquiries::mark_paid(session, &paid).await?;
        let trades = self
            .settled
            .iter()
            .filter(|row| row.kind == PaymentKind::Exchange);
        session
            .delete(LEASE_ID, trades.map(|row| &row.id).collect())
            .await
    }

    /// A lease that has lapsed is kept for a late sender, until its quote must have expired.
    pub(super) async fn forget_lapsed(&self, session: &mut Session, last: &Header) -> Result<()> {
        let long_ago_ms = last.close_time_ms.saturating_sub(self.books.lifetime_ms());
        session
            .execute(
                "DELETE FROM leases WHERE until_ms < $1",
                vec![long_ago_ms.into()],
            )
            .await
    }
}
