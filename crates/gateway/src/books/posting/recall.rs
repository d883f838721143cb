//! Both firms' parts in getting back the announcements that restored books have lost. `crate::recall` does the asking.

use std::collections::HashSet;

use serde_json::json;
use trellis_client::api::Address;
use trellis_ledger::Hash;

use super::{AppliedLedger, customers_outputs, holders_of};
use crate::announcement::{Accepted, REFERENCE_BYTES, Sought};
use crate::books::Books;
use crate::books::rows::*;
use crate::database::{Key, Result, Session};
use crate::ivms101::{Ivms101, Person};
use crate::model::PaymentKind;

const ENTRY_REFERENCE: Key = Key {
    table: "entries",
    column: "reference",
};

/// A payment to customers that looks like a remittance, and of which the books have no announcement.
pub struct Unannounced {
    pub sought: Sought,
    pub reference: Vec<u8>,
    credits: Vec<(OutputRow, Address)>,
}

impl Books {
    /// Those of `run` that the books have yet to post. There are none unless the books may have lost something.
    ///
    /// No honest sender pays one reference twice, and the lost books took at most one such payment for the remittance. Which
    /// one must not be the sender's choice, so only the first can be recalled.
    pub async fn unannounced(&self, run: &[AppliedLedger]) -> Result<Vec<Unannounced>> {
        let payments = run.iter().flat_map(|ledger| &ledger.payments);
        let alike = payments.filter(|it| it.payment.view().reference().len() == REFERENCE_BYTES);
        let mut alike = Vec::from_iter(alike);
        if alike.is_empty() || !(self.is_unsure() || self.has_alarm().await?) {
            return Ok(Vec::new());
        }
        let posted = self.progress().await?.ledger;
        alike.retain(|applied| applied.ledger > posted);
        let mut session = self.database.read().await?;
        let references = (alike.iter()).map(|it| hex::encode(it.payment.view().reference()));
        let (head, references) = ("SELECT reference", Vec::from_iter(references));
        let known =
            session.query_by::<(String,)>(head, ANNOUNCEMENT_REFERENCE, references.clone(), "");
        let known = HashSet::<_>::from_iter(known.await?);
        let (head, tail) = (
            "SELECT DISTINCT reference, counterparty",
            "AND may_be_remittance = 1",
        );
        let paid =
            session.query_by::<(String, Option<String>)>(head, ENTRY_REFERENCE, references, tail);
        let mut paid = HashSet::<_>::from_iter(paid.await?);
        let outputs = customers_outputs(&mut session, &alike).await?;
        let mut found = Vec::new();
        for applied in alike {
            let payment = applied.payment.view();
            // A payer's change is no credit.
            let credit = |(number, output): (u64, trellis_ledger::Output)| {
                let row = outputs.binary_search_by_key(&number, |row| row.number);
                let row = row.ok().filter(|_| !payment.lists_signer(&output.owner))?;
                Some((outputs[row].clone(), Address(output.owner)))
            };
            let credits = applied.outputs().zip(payment.outputs()).filter_map(credit);
            let (credits, reference) = (Vec::from_iter(credits), payment.reference().to_vec());
            if let Some(payer) = payment.signers().next().map(Address)
                && !credits.is_empty()
                && !known.contains(&(hex::encode(&reference),))
                && paid.insert((hex::encode(&reference), Some(payer.0.address())))
            {
                let (ledger, place) = (applied.ledger, applied.place);
                found.push(Unannounced {
                    sought: Sought {
                        payer,
                        ledger,
                        place,
                    },
                    reference,
                    credits,
                });
            }
        }
        Ok(found)
    }

    /// Before a posting reads any announcement. On PostgreSQL others are written meanwhile, and it may not see those.
    pub(super) async fn note_posting(&self, session: &mut Session, last: u64) -> Result<()> {
        if self.database.is_postgres() {
            (session.execute("SELECT setval('posting', $1)", vec![last.into()])).await?;
        }
        Ok(())
    }

    /// Keeps an announcement, and returns its receipt. There is none if the same terms were accepted for another customer,
    /// whose phone number has changed hands since.
    pub async fn accept(&self, row: &AnnouncementRow) -> Result<Option<Hash>> {
        self.announce(row).await?;
        // Afterwards, so that all ledgers beyond it are posted with the announcement.
        let mut session = self.database.read().await?;
        let sql = format!(
            "SELECT {}, (SELECT customer FROM announcements WHERE reference = $1) FROM progress",
            session.either(
                "GREATEST(ledger, (SELECT last_value FROM posting))",
                "ledger"
            )
        );
        let params = vec![row.reference.as_str().into()];
        let (ledger, customer): (i64, Option<String>) = session.one(&sql, params).await?;
        let receipt = self.receipt_for(&row.reference, &row.customer, ledger.unsigned_abs());
        Ok(customer
            .is_none_or(|it| it == row.customer)
            .then_some(receipt))
    }

    /// Shows that this firm accepted the announcement with that reference, for that customer, when its books had begun
    /// on no ledger beyond `ledger`. It is that number and a tag, and needs only the seed.
    pub fn receipt_for(&self, reference: &str, customer: &str, ledger: u64) -> Hash {
        let subject = format!("{reference} {customer} {ledger}");
        let mut receipt = self.keys.tag("announcement", subject.as_bytes());
        receipt.0[..8].copy_from_slice(&ledger.to_le_bytes());
        receipt
    }

    /// Keeps `terms` as the lost books did, if they are what `firm` hashed into the reference of `paid`, and if those
    /// books accepted them for a customer whom it credits, before they posted it. The posting checks the rest, as it always does. Returns whether it did.
    pub async fn announce_again(
        &self,
        paid: &Unannounced,
        firm: &str,
        Accepted { terms, receipt }: Accepted,
    ) -> Result<bool> {
        let reference = hex::encode(&paid.reference);
        let mut credits = paid.credits.iter();
        let accepted_at = u64::from_le_bytes(receipt.0.as_chunks().0[0]);
        let credit = credits
            .find(|(row, _)| self.receipt_for(&reference, &row.customer, accepted_at) == receipt)
            .filter(|_| accepted_at < paid.sought.ledger && terms.payer == paid.sought.payer);
        let Some((output, address)) = credit.filter(|_| terms.reference(firm) == paid.reference)
        else {
            return Ok(false);
        };
        let mut session = self.database.read().await?;
        let payee: Vec<CustomerRow> = session.select(CUSTOMER_ID, vec![&output.customer]).await?;
        drop(session);
        let name = payee.first().and_then(|row| row.name.as_deref());
        let beneficiary = (terms.beneficiary).or(Person::of_customer(&output.customer, name));
        let parties = Ivms101::new((terms.originator, terms.payer), (beneficiary, *address));
        let particulars = Particulars {
            details: terms.details,
            ivms101: Some(parties),
            ..Particulars::default()
        };
        let row = AnnouncementRow {
            reference,
            firm: firm.into(),
            payer: terms.payer,
            senders_id: terms.id,
            refund_of: None,
            customer: output.customer.clone(),
            asset: terms.received.asset,
            amount: terms.received.units,
            particulars: particulars.encode(),
            expires_ms: terms.expires_ms,
            ledger: None,
        };
        self.announce(&row).await.map(|()| true)
    }

    /// What this firm announced to `firm` of those payments, for the ones that were its remittances to that firm.
    pub async fn announced_to(&self, firm: &str, sought: &[Sought]) -> Result<Vec<Accepted>> {
        let mut session = self.database.read().await?;
        let payers = holders_of(&mut session, sought.iter().map(|it| it.payer.0).collect()).await?;
        let key = |it: &Sought| {
            let (ledger, place) = (i64::try_from(it.ledger), i64::try_from(it.place));
            let customer = &payers.get(&it.payer.0)?.id;
            Some(json!({ "customer": customer, "ledger": ledger.ok()?, "place": place.ok()? }))
        };
        let keys = Vec::from_iter(sought.iter().filter_map(key));
        let sql = "SELECT * FROM payments WHERE id IN (SELECT payment FROM entries
            WHERE (customer, ledger, place) IN (SELECT customer, ledger, place FROM given))";
        let rows: Vec<PaymentRow> = session.query_given("entries", &keys, sql, vec![]).await?;
        let terms = |row: PaymentRow| {
            let is_theirs =
                row.kind == PaymentKind::Remittance && row.firm.as_deref() == Some(firm);
            let kept = Particulars::decode(row.particulars.as_deref().filter(|_| is_theirs));
            let mut accepted = kept.announced?;
            accepted.terms.details = kept.details;
            Some(accepted)
        };
        Ok(rows.into_iter().filter_map(terms).collect())
    }
}
