//! Finding the remittance that a refund returns, at either firm.

use std::collections::HashMap;

use trellis_client::api::Address;
use trellis_ledger::{AssetId, Payment, PublicKey, SecretKey};

use super::rows::{ANNOUNCEMENT_REFERENCE, AnnouncementRow, EntryRow, PaymentRow};
use super::{Books, doubts};
use crate::clock::now_ms;
use crate::database::{Key, Result, Session};
use crate::error::{ApiError, ErrorCode};
use crate::keys::Keys;
use crate::model::{EntryKind, PaymentKind, PaymentStatus, check_text};
use crate::money::Money;

const REFUND_SENT: Key = Key {
    table: "payments",
    column: "refund_of",
};
const REFUND_RECEIVED: Key = Key {
    table: "announcements",
    column: "refund_of",
};

/// A desk's margins and a change of price may make a refund differ this much from what the sender paid. What the payee
/// got can always be returned instead.
const LEEWAY_PERCENT: u128 = 10;

/// A refund's reference begins with this many bytes of its own.
const OWN_REFERENCE_BYTES: usize = 16;

type Reply<T> = std::result::Result<T, ApiError>;

impl Books {
    /// How far the refunds of those of these received remittances have come that have one.
    pub async fn refunds_sent(
        &self,
        references: Vec<&String>,
    ) -> Result<HashMap<String, PaymentStatus>> {
        let mut session = self.database.read().await?;
        let rows: Vec<PaymentRow> = session
            .query_by(
                "SELECT *",
                REFUND_SENT,
                references,
                "AND status <> 'expired'",
            )
            .await?;
        Ok(rows
            .into_iter()
            .filter_map(|row| Some((row.refund_of?, row.status)))
            .collect())
    }

    /// The remittance that a customer has received under that reference. Only books that were ready before they looked
    /// say that there is none, since others may have yet to post it.
    pub async fn received_remittance(&self, reference: &str) -> Reply<AnnouncementRow> {
        check_text("a reference", reference)?;
        let readiness = self.standing(now_ms()).await?.readiness;
        let sql = "SELECT * FROM announcements WHERE reference = $1 AND ledger IS NOT NULL AND refund_of IS NULL";
        let mut session = self.database.read().await?;
        let row: Option<AnnouncementRow> = session.first(sql, vec![reference.into()]).await?;
        let Some(row) = row else {
            readiness?;
            return Err(
                ErrorCode::NotFound.because("no remittance has been received with that reference")
            );
        };
        self.load_names(&mut session, vec![row.asset]).await?;
        Ok(row)
    }

    /// The remittance `id` that was sent to `firm` under `reference`, if that firm may return it with `money`. That must
    /// be what the payee got, unless a desk has changed it back.
    ///
    /// The partner chooses that desk, and may be it. So the side that bears the loss sets the price: less than the sender
    /// paid is a refund only if it is at least `fair_price`, which is given the payee's money and the sender's asset.
    pub async fn returnable_remittance(
        &self,
        firm: &str,
        id: &str,
        reference: &[u8],
        money: Money,
        fair_price: impl AsyncFnOnce(Money, AssetId) -> Reply<u64>,
    ) -> Reply<PaymentRow> {
        let is_theirs = |row: &PaymentRow| {
            row.kind == PaymentKind::Remittance && row.firm.as_deref() == Some(firm)
        };
        let declined = |why| Err(ErrorCode::Declined.because(why));
        let row = match self.payment(id).await?.filter(is_theirs) {
            Some(row) if row.status == PaymentStatus::Confirmed => row,
            Some(row) if row.status == PaymentStatus::Pending => {
                return Err(ErrorCode::TryLater.because("it has not seen that remittance paid yet"));
            }
            _ => return declined("it has no record of sending that remittance"),
        };
        let (mut session, reference) = (self.database.read().await?, hex::encode(reference));
        let ledger = row.ledger.unwrap_or_default();
        let sql = "SELECT 1 FROM entries WHERE customer = $1 AND ledger = $2 AND payment = $3 AND reference = $4";
        let (customer, text) = (row.customer.as_str(), reference.as_str());
        let params = vec![customer.into(), ledger.into(), id.into(), text.into()];
        if session.first::<()>(sql, params).await?.is_none() {
            return declined("that remittance has another reference");
        } else if !fits(&row, money) {
            return declined(
                "a refund is what the payee got, or that changed back into about what the sender paid",
            );
        }
        // Restored books enter a refund as a deposit. Anyone can copy its reference, so the money must fit too.
        let is_refund = |entry: &EntryRow| {
            let asset = entry.asset;
            u64::try_from(entry.amount).is_ok_and(|units| fits(&row, Money { asset, units }))
        };
        let returns = entries_returning(&mut session, customer, ledger, text).await?;
        if returns.iter().any(is_refund) || !refunded(&mut session, vec![&row.id]).await?.is_empty()
        {
            return declined("that remittance has been refunded");
        }
        drop(session);
        let (asset, units) = (row.received_asset, row.received_amount);
        if money.asset != asset
            && money.units < row.amount
            && money.units < fair_price(Money { asset, units }, row.asset).await?
        {
            return declined(
                "its own desk gives more for that money; refund what the payee got, with no exchange",
            );
        }
        Ok(row)
    }

    /// Version 0.1.0 gave no refund a second signer. So to its books, one that was paid under a seed which they lack looks
    /// like a stranger's copy of the reference. They then do not resume until they have a seed that gives the payer's
    /// address, or an operator's word that there is none. Each payment comes with the close time of its ledger.
    pub(super) async fn doubt_older_refunds(
        &self,
        session: &mut Session,
        mut payments: Vec<(u64, &Payment)>,
    ) -> Result<()> {
        payments.retain(|(_, payment)| payment.view().reference().len() > OWN_REFERENCE_BYTES);
        if payments.is_empty() {
            return Ok(());
        }
        let doubts = doubts::read(session).await?;
        if doubts.is_inherited == 0 {
            return Ok(());
        }
        // Lost books have signed nothing that is applied later, and a stranger must not be able to put `resume` off for ever.
        let last_ms = (doubts.doubted_ms).map_or(u64::MAX, |ms| ms + self.settling_ms());
        let mut payers = HashMap::<String, Vec<Address>>::new();
        for (_, payment) in payments.iter().filter(|(time_ms, _)| *time_ms <= last_ms) {
            let payment = payment.view();
            let returned = hex::encode(&payment.reference()[OWN_REFERENCE_BYTES..]);
            (payers.entry(returned).or_default()).extend(payment.signers().next().map(Address));
        }
        let references = payers.keys().collect();
        let announced =
            session.query_by("SELECT reference", ANNOUNCEMENT_REFERENCE, references, "");
        let announced: Vec<(String,)> = announced.await?;
        let suspects = announced.iter().flat_map(|(reference,)| &payers[reference]);
        doubts::note_targets(session, &Vec::from_iter(suspects.copied())).await
    }
}

/// Whether `money` may be the refund of a remittance that this firm sent.
fn fits(remittance: &PaymentRow, money: Money) -> bool {
    if money.asset == remittance.received_asset {
        return money.units == remittance.received_amount;
    }
    let gap = u128::from(remittance.amount.abs_diff(money.units));
    money.asset == remittance.asset && 100 * gap <= LEEWAY_PERCENT * u128::from(remittance.amount)
}

/// A refund's reference ends with the remittance's. These are the customer's entries since the remittance's `ledger`
/// whose reference does, by which restored books find a refund that they have forgotten.
async fn entries_returning(
    session: &mut Session,
    customer: &str,
    ledger: u64,
    reference: &str,
) -> Result<Vec<EntryRow>> {
    let sql = "SELECT * FROM entries WHERE customer = $1 AND ledger >= $2 AND length(reference) > 32 AND substr(reference, 33) = $3";
    let params = vec![customer.into(), ledger.into(), reference.into()];
    session.query(sql, params).await
}

/// The key that signs a refund beside the payee, once the firm has changed its seed. It comes from the first seed, which
/// all of the firm's books have, so they know the refund even if they lack the seed of the address that paid.
pub(super) fn second_signer(keys: &Keys, refunds_reference: &[u8]) -> Option<SecretKey> {
    let returned = refunds_reference.get(OWN_REFERENCE_BYTES..)?;
    (!returned.is_empty()).then(|| keys.refund_key(returned))
}

/// Takes note of the refunds among `payments` that have their second signer. A refund without one is a spend from an
/// address under the first seed, and so has an entry.
pub(super) async fn note_forgotten(
    session: &mut Session,
    keys: &Keys,
    payments: Vec<&Payment>,
) -> Result<()> {
    let mut signers = HashMap::<String, Vec<PublicKey>>::new();
    for payment in payments.into_iter().map(Payment::view) {
        let returned = payment.reference().get(OWN_REFERENCE_BYTES..);
        if let (Some(returned @ [_, ..]), Some(second)) = (returned, payment.signers().nth(1)) {
            signers
                .entry(hex::encode(returned))
                .or_default()
                .push(second);
        }
    }
    let mut received: Vec<(String,)> = session
        .query_by(
            "SELECT reference",
            ANNOUNCEMENT_REFERENCE,
            signers.keys().collect(),
            "AND ledger IS NOT NULL",
        )
        .await?;
    received.retain(|(reference,)| {
        let key = hex::decode(reference).map(|bytes| keys.refund_key(&bytes).public());
        key.is_ok_and(|key| signers[reference].contains(&key))
    });
    let rows = (received.iter()).map(|row| serde_json::json!({ "reference": row.0 }));
    session
        .upsert(
            "seen_refunds",
            &Vec::from_iter(rows),
            "ON CONFLICT DO NOTHING",
        )
        .await
}

/// Whether the credit that a customer got in `ledger` under `reference` has a refund, which may still be pending.
pub(super) async fn is_sent_back(
    session: &mut Session,
    customer: &str,
    ledger: u64,
    reference: &str,
) -> Result<bool> {
    let sql = "SELECT 1 FROM payments WHERE refund_of = $1 AND status <> 'expired'
        UNION ALL SELECT 1 FROM seen_refunds WHERE reference = $1";
    if session
        .first::<()>(sql, vec![reference.into()])
        .await?
        .is_some()
    {
        return Ok(true);
    }
    let returns = entries_returning(session, customer, ledger, reference).await?;
    Ok(returns
        .iter()
        .any(|entry| entry.kind == EntryKind::UnknownSpend))
}

/// Those of this firm's `remittances` for which a refund has been received.
pub(super) async fn refunded(
    session: &mut Session,
    remittances: Vec<&String>,
) -> Result<Vec<String>> {
    let rows: Vec<(String,)> = session
        .query_by(
            "SELECT refund_of",
            REFUND_RECEIVED,
            remittances,
            "AND ledger IS NOT NULL",
        )
        .await?;
    Ok(rows.into_iter().map(|(id,)| id).collect())
}
