//! Details of remittances that a restore has lost, and that the other firm still has. The record has their hash, so that
//! firm can give back only what was there.

use std::collections::{HashMap, HashSet};

use serde::{Deserialize, Serialize};
use serde_json::json;
use trellis_books::records::{Answer, Destination, Received, Source, are_details_of};
use trellis_books::rows::{Answered, Counterparty};
use trellis_books::{Id, Posted, Text};
use trellis_ledger::Hash;

use super::offers::Offered;
use super::refunds::read_id;
use crate::books::customers::saved_contact;
use crate::books::details;
use crate::books::details_row::DetailsRow;
use crate::books::{Books, Kept, tables};
use crate::clock::now_ms;
use crate::database::{Cell, Columns, Key, Result, Session};
use crate::ivms101::{Person, WITHHELD};
use crate::keys::Keys;
use crate::model::Particulars;

const RECALL: Key = Key {
    table: "recalls",
    column: "details",
};
/// Until then, the answer of the payee's firm may just be on its way.
const FIRST_PAUSE_MS: u64 = 1_000;
/// The pause doubles up to about nine hours.
const MOST_DOUBLINGS: u64 = 15;
/// How long a webhook or a review waits for details, before it goes on without them.
const AWAITED_MS: u64 = 15_000;
/// A payee's name that comes later than this may have missed its webhook, which must stay as it was. So its row stays, and is
/// due [`NEVER`].
const LATE_MS: u64 = AWAITED_MS - 2_000;
const NEVER: u64 = i64::MAX as u64;
/// From when a remittance reads its sender's details until it has paid. Its waits for partners and ledgers add up to less.
const UNDER_WAY_MS: u64 = 120_000;

/// SQL for whether the database has all details of the row `lost`, or has erased them. They can come while its ledger is being saved, or later.
fn is_whole(lost: &str) -> String {
    format!(
        "COALESCE((SELECT 1 FROM personal_details AS kept
            WHERE kept.id = {lost}.details AND ({lost}.is_credit = 1 OR kept.beneficiary IS NOT NULL)),
            (SELECT 1 FROM erased_details AS erased WHERE erased.id = {lost}.details)) IS NOT NULL"
    )
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sought {
    #[serde(flatten)]
    remittance: Named,
    /// The hash that the asker's own record has. A firm's sponsor can speak in its name, but cannot read its records.
    #[serde(default)]
    details: Hash,
    /// What the asker, as the payee's firm, may have put in the details that this hash covers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    nonce: Option<Nonce>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Nonce(#[serde(with = "hex")] [u8; 16]);

/// A remittance or a refund, by what the firm that is asked calls it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Named {
    /// By its id.
    Sent(#[serde(with = "hex")] [u8; 16]),
    /// By its reference.
    Received(#[serde(with = "hex")] [u8; 16]),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Recalled {
    salt: Hash,
    particulars: Particulars,
}

#[derive(Serialize, sqlx::FromRow)]
pub struct Lost {
    #[sqlx(try_from = "Cell")]
    details: Hash,
    firm: String,
    customer: String,
    #[sqlx(try_from = "Cell")]
    ledger: u64,
    reference: String,
    is_credit: i64,
    #[sqlx(try_from = "Cell")]
    noted_ms: u64,
    #[sqlx(try_from = "Cell")]
    attempts: u64,
    #[sqlx(try_from = "Cell")]
    due_ms: u64,
}

impl Recalled {
    /// The text with that hash, as the sender's firm or the payee's keeps it, and what the payee's firm has added to that.
    fn text_of(
        &self,
        hash: Hash,
        reference: Id,
        nonce: Option<Id>,
    ) -> Option<(String, Option<Person>)> {
        let particulars = &self.particulars;
        let mut as_sent = particulars.clone();
        let added = as_sent.ivms101.as_mut()?.beneficiary.take();
        let added = added.and_then(|mut it| it.beneficiary_person.pop());
        let offered = |nonce| Offered {
            particulars,
            reference,
            nonce,
        };
        let forms = [
            (offered(nonce).encode(), None),
            (offered(None).encode(), None),
            (particulars.encode(), None),
            (as_sent.encode(), added.filter(|it| it.check().is_ok())),
        ];
        (forms.into_iter()).find(|(text, _)| are_details_of(hash, &self.salt, text))
    }
}

impl Lost {
    fn nonce(&self, keys: &Keys) -> Option<Id> {
        let reference = read_id(&self.reference).filter(|_| self.is_credit == 1)?;
        Some(keys.nonce_of_offer(reference))
    }

    /// The row that was lost, if `recalled` gives it, and what the payee's firm added to it.
    /// `payees` are the ways in which this firm may have described its customer, in an answer that the sender never got.
    fn restore(
        &self,
        keys: &Keys,
        recalled: &Recalled,
        payees: Vec<Person>,
    ) -> Option<(DetailsRow, String)> {
        let text_of =
            |it: &Recalled| it.text_of(self.details, read_id(&self.reference)?, self.nonce(keys));
        let with_payee = |payee: Person| {
            let mut whole = recalled.clone();
            (whole.particulars.ivms101.as_mut()?.beneficiary).get_or_insert(payee.into());
            text_of(&whole)
        };
        let (text, added) =
            text_of(recalled).or_else(|| payees.into_iter().find_map(with_payee))?;
        let customer = Text::new(&*self.customer).ok()?;
        let mut row = DetailsRow::new(&customer, recalled.salt, text, self.ledger);
        row.id = self.details;
        Some((row, json!(added).to_string()))
    }
}

pub(super) async fn note_lost(
    session: &mut Session,
    posted: &Posted,
    own_firm: &str,
) -> Result<()> {
    let (mut rows, now_ms) = (Columns::default(), now_ms());
    for it in &posted.entries {
        if let (Some(Counterparty::Firm(firm)), Some(details)) = (&it.counterparty, it.details)
            && firm.as_str() != own_firm
        {
            rows.row()
                .text("details", details)
                .text("firm", firm)
                .text("customer", it.customer.key())
                .integer("ledger", it.ledger)
                .text("reference", hex::encode(&it.reference))
                .integer("is_credit", it.amount > 0)
                .integer("noted_ms", now_ms);
        }
    }
    let sql = format!(
        "INSERT INTO recalls SELECT given.*, 0, noted_ms + (1 - is_credit) * {FIRST_PAUSE_MS} FROM given
        WHERE NOT ({}) ON CONFLICT DO NOTHING",
        is_whole("given")
    );
    session.query_columns::<()>(rows, &sql).await?;
    for (customer, ledger) in &posted.erased {
        let sql = "DELETE FROM recalls WHERE customer = $1 AND ledger <= $2";
        session
            .execute(sql, vec![customer.as_str().into(), (*ledger).into()])
            .await?;
    }
    Ok(())
}

/// Those of `transfers` whose details are worth waiting for.
pub async fn being_recalled(session: &mut Session, transfers: Vec<Hash>) -> Result<HashSet<Hash>> {
    let is_recent = |it: &Lost| it.noted_ms.abs_diff(now_ms()) < AWAITED_MS;
    let still = format!("AND NOT ({})", is_whole("recalls"));
    with_recalls(session, transfers, &still, is_recent).await
}

/// Those of `transfers` whose webhooks leave out the payee's name, since that came too late for their first call.
pub async fn named_late(session: &mut Session, transfers: Vec<Hash>) -> Result<HashSet<Hash>> {
    with_recalls(session, transfers, "", |it| it.due_ms == NEVER).await
}

async fn with_recalls(
    session: &mut Session,
    transfers: Vec<Hash>,
    condition: &str,
    test: impl Fn(&Lost) -> bool,
) -> Result<HashSet<Hash>> {
    let reference = |transfer: &Hash| Id::of(*transfer).to_string();
    let by_reference = Key {
        column: "reference",
        ..RECALL
    };
    let references = transfers.iter().map(reference).collect();
    let lost: Vec<Lost> = session
        .query_by("SELECT *", by_reference, references, condition)
        .await?;
    let found = HashSet::<_>::from_iter(lost.into_iter().filter(test).map(|it| it.reference));
    Ok(transfers
        .into_iter()
        .filter(|it| found.contains(&reference(it)))
        .collect())
}

impl Books {
    pub async fn being_recalled(&self, transfers: Vec<Hash>) -> Result<HashSet<Hash>> {
        being_recalled(&mut self.database.read().await?, transfers).await
    }

    /// For a gateway that starts. The time that it was down is no silence of a partner that has not been asked yet.
    pub async fn await_recalls_anew(&self) -> Result<()> {
        let sql = "UPDATE recalls SET noted_ms = $1 WHERE attempts = 0 AND due_ms < $1";
        let mut session = self.database.transaction().await?;
        session.execute(sql, vec![now_ms().into()]).await?;
        session.commit().await
    }

    /// From now on those that are due count as asked for, even if `firm` hangs and this gateway dies before it gives up.
    async fn note_asking(&self, firm: &str) -> Result<()> {
        let sql =
            "UPDATE recalls SET attempts = 1 WHERE firm = $1 AND due_ms <= $2 AND attempts = 0";
        let mut session = self.database.transaction().await?;
        session
            .execute(sql, vec![firm.into(), now_ms().into()])
            .await?;
        session.commit().await
    }

    /// The firms that it is time to ask.
    pub async fn firms_to_recall_from(&self) -> Result<Vec<String>> {
        let sql = "WITH RECURSIVE firms (name) AS (
                SELECT MIN(firm) FROM recalls
                UNION ALL SELECT (SELECT MIN(firm) FROM recalls WHERE firm > name) FROM firms WHERE name IS NOT NULL
            )
            SELECT name FROM firms WHERE (SELECT 1 FROM recalls WHERE firm = name AND due_ms <= $1 LIMIT 1) IS NOT NULL";
        let mut session = self.database.as_saved().read().await?;
        let firms: Vec<(String,)> = session.query(sql, vec![now_ms().into()]).await?;
        Ok(firms.into_iter().map(|(firm,)| firm).collect())
    }

    /// Up to `most` of those that it is time to ask `firm` for. The newest go first, since replies and webhooks wait for those.
    pub async fn due_recalls(&self, firm: &str, most: usize) -> Result<Vec<(Lost, Sought)>> {
        let params = || vec![firm.into(), now_ms().into()];
        let due = |condition: &str| {
            format!(
                "recalls WHERE firm = $1 AND due_ms <= $2 {condition} ORDER BY due_ms DESC, ledger DESC LIMIT {most}"
            )
        };
        // Most have only waited for their payees' names.
        loop {
            let mut session = self.database.write().await?;
            let (due, is_whole) = (
                format!("SELECT details FROM {}", due("")),
                is_whole("recalls"),
            );
            let is_due = session.either(format!("= ANY (ARRAY ({due}))"), format!("IN ({due})"));
            let sql =
                format!("DELETE FROM recalls WHERE details {is_due} AND {is_whole} RETURNING 1");
            if session.query::<()>(&sql, params()).await?.len() < most {
                break;
            }
        }
        let sql = format!(
            "SELECT * FROM {}",
            due(&format!("AND NOT ({})", is_whole("recalls")))
        );
        let lost: Vec<Lost> = self
            .database
            .as_saved()
            .read()
            .await?
            .query(&sql, params())
            .await?;
        if lost.is_empty() {
            return Ok(Vec::new());
        }
        if lost.iter().any(|it| it.attempts == 0) {
            self.note_asking(firm).await?;
        }
        let mut session = self.database.as_saved().read().await?;
        let references = Vec::from_iter(lost.iter().filter_map(|it| read_id(&it.reference)));
        let received = tables::find::<Received>(&mut session, &references).await?;
        let name = |lost: Lost| {
            let reference = read_id(&lost.reference)?;
            let remittance = match received
                .iter()
                .find(|it| it.reference == reference)
                .map(|it| it.credit.source)
            {
                Some(Source::Remittance { senders_id } | Source::Refund { senders_id, .. }) => {
                    Named::Sent(senders_id.0)
                }
                None => Named::Received(reference.0),
            };
            let (details, nonce) = (lost.details, lost.nonce(self.keys()).map(|it| Nonce(it.0)));
            Some((
                lost,
                Sought {
                    remittance,
                    details,
                    nonce,
                },
            ))
        };
        Ok(lost.into_iter().filter_map(name).collect())
    }

    /// Keeps what is true, and puts off the rest. Whatever has been erased meanwhile stays so.
    pub async fn end_recalls(&self, answers: &[(Lost, Option<Recalled>)]) -> Result<()> {
        let mut session = self.database.transaction().await?;
        let asked = Vec::from_iter(answers.iter().map(|(lost, _)| lost.details));
        let lack_only_names = details::find_rows(&mut session, asked.clone()).await?;
        let lack_only_names = HashSet::<_>::from_iter(lack_only_names.iter().map(|it| it.id));
        let (mut rows, mut payees, mut put_off) = (Vec::new(), Vec::new(), Vec::new());
        let mut erased = Vec::new();
        let answers = HashMap::<_, _>::from_iter(answers.iter().map(|it| (it.0.details, &it.1)));
        for mut lost in session.take::<Lost>(RECALL, asked).await? {
            let answer = answers.get(&lost.details).and_then(|it| it.as_ref());
            let mut restored = answer.and_then(|it| lost.restore(self.keys(), it, Vec::new()));
            if let (None, Some(recalled)) = (&restored, answer) {
                restored = lost.restore(
                    self.keys(),
                    recalled,
                    self.descriptions(&mut session, &lost).await?,
                );
            }
            if let Some(recalled) = answer
                && restored.is_some()
                && !lack_only_names.contains(&lost.details)
            {
                match self.sender_in(&mut session, &lost, recalled).await? {
                    Kept::Present(()) => {}
                    Kept::Lost => restored = None,
                    Kept::Erased { .. } => {
                        erased.push(lost.details);
                        continue;
                    }
                }
            }
            if let Some((row, payee)) = restored {
                payees.push((row.id, payee));
                rows.push(row);
                if lack_only_names.contains(&lost.details) && now_ms() > lost.noted_ms + LATE_MS {
                    put_off.push(Lost {
                        due_ms: NEVER,
                        ..lost
                    });
                }
            } else {
                let failed = lost.attempts.max(1);
                lost.due_ms = now_ms() + (FIRST_PAUSE_MS << (failed - 1).min(MOST_DOUBLINGS));
                lost.attempts = failed + 1;
                put_off.push(lost);
            }
        }
        let mut spared = details::insert(&mut session, rows).await?;
        spared.extend(details::describe(&mut session, &payees).await?);
        spared.extend(details::note_kept_out(&mut session, &erased).await?);
        session.insert(RECALL.table, &put_off).await?;
        self.database.commit_with_spare(session, &spared).await
    }

    /// A remittance can read its sender's details before an erasure, and be recorded after it. No record says so. So one that has
    /// paid just after an erasure gets its details back only if they say nothing else of the sender than the books do. While
    /// the books' own are lost, it waits.
    async fn sender_in(
        &self,
        session: &mut Session,
        lost: &Lost,
        Recalled { particulars, .. }: &Recalled,
    ) -> Result<Kept<()>> {
        let sql = format!(
            "SELECT 1 FROM erasure_times AS erasure WHERE customer = $1 AND close_time_ms + {UNDER_WAY_MS} >
                (SELECT close_time_ms FROM posted_entries WHERE customer = $1 AND ledger = $2 LIMIT 1)"
        );
        let params = vec![lost.customer.as_str().into(), lost.ledger.into()];
        if lost.is_credit == 1 || session.first::<()>(&sql, params).await?.is_none() {
            return Ok(Kept::Present(()));
        }
        let contact = saved_contact(session, &lost.customer).await?;
        let pseudonym = self.keys().pseudonym(&lost.firm, &lost.customer);
        let present = Person::of_customer(&pseudonym, contact.name.as_deref());
        let originator = (particulars.ivms101.as_ref()).and_then(|it| it.originator.as_ref());
        let phone = particulars.details.get("sender_phone");
        let differs = originator.is_some_and(|it| json!(it.originator_person) != json!([present]))
            || phone.is_some_and(|it| Some(it) != contact.phone.as_ref());
        Ok(match (differs, contact.has_lost_any()) {
            (false, _) => Kept::Present(()),
            (true, true) => Kept::Lost,
            (true, false) => Kept::Erased { rest: None },
        })
    }

    async fn descriptions(&self, session: &mut Session, lost: &Lost) -> Result<Vec<Person>> {
        let name = saved_contact(session, &lost.customer).await?.name;
        let pseudonym = self.keys().pseudonym(&lost.firm, &lost.customer);
        let names = [name.as_deref(), Some(WITHHELD)].into_iter();
        Ok(names
            .filter_map(|it| Person::of_customer(&pseudonym, it))
            .collect())
    }

    /// The details of those that were sent to `firm`, or received from it, and whose hash it has given.
    pub async fn recall_for(&self, firm: &str, sought: &[Sought]) -> Result<Vec<Option<Recalled>>> {
        let mut session = self.database.read().await?;
        let ids = Vec::from_iter(
            sought
                .iter()
                .map(|it| it.remittance)
                .map(|(Named::Sent(id) | Named::Received(id))| Id(id)),
        );
        let mut shared = Vec::new();
        for Answered { id, answer, .. } in tables::find(&mut session, &ids).await? {
            if let Answer::Order(order, progress) = answer
                && let Destination::Remittance { firm } | Destination::Refund { firm, .. } =
                    order.to
            {
                let reference = Id::of(progress.ledger_payment);
                shared.push((Named::Sent(id.0), firm, reference, order.details));
            }
        }
        for Received {
            reference, credit, ..
        } in tables::find(&mut session, &ids).await?
        {
            shared.push((
                Named::Received(reference.0),
                credit.firm,
                reference,
                credit.details,
            ));
        }
        shared.retain(|(_, other, ..)| other.as_str() == firm);
        let hashes = Vec::from_iter(shared.iter().filter_map(|(.., hash)| *hash));
        let rows = details::find_rows(&mut session, hashes).await?;
        let recall = |sought: &Sought| {
            let (.., reference, hash) = shared.iter().find(|(it, ..)| *it == sought.remittance)?;
            let row = rows.iter().find(|row| Some(row.id) == *hash)?;
            let recalled = Recalled {
                salt: row.salt,
                particulars: serde_json::from_str(&row.details).ok()?,
            };
            // The payee's hash covers an answer that never arrived here. Only that firm was told the id that it asks by.
            let is_unanswered = matches!(sought.remittance, Named::Sent(_))
                && row.beneficiary.is_none()
                && (recalled.particulars.ivms101.as_ref())
                    .is_some_and(|it| it.beneficiary.is_none());
            if !is_unanswered {
                recalled.text_of(sought.details, *reference, sought.nonce.map(|it| Id(it.0)))?;
            }
            Some(recalled)
        };
        Ok(sought.iter().map(recall).collect())
    }
}
