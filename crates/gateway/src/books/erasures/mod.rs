//! Finishing an erasure. Its posting deletes the customer's own rows, but names and phone numbers are also in two logs that have no
//! index by customer: the audit log, and whom partners asked about. Those are gone through here, a page at a time, so that no
//! payment waits. A restored database posts the erasure again, and so does this again too. A rebuild, which keeps both logs, does not.

mod deleting;
mod old_webhooks;
mod open_deals;
mod outcomes;
mod redaction;
mod scrubbing;
mod spares;
mod tenures;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use tokio::time::sleep;
use trellis_books::records::Review;
use trellis_books::{Party, Text};
use trellis_ledger::Hash;

pub use self::deleting::{erase, note_earlier_erasures};
pub use self::open_deals::follow_deals;
use self::redaction::{Subject, review_of};
use self::tenures::Tenures;
use super::audit_chain::page_after;
use super::customers::saved_contact;
use super::loading::read_head;
use super::{Books, erased_numbers, erasure_rows, tables};
use crate::database::spare::Spare;
use crate::database::{Cell, Result, Session};

const POLL: Duration = Duration::from_secs(1);
/// SQLite has one writer, so postings get their turn in between.
const PAUSE_BETWEEN_PAGES: Duration = Duration::from_millis(10);

#[derive(sqlx::FromRow)]
struct Unfinished {
    customer: String,
    #[sqlx(try_from = "Cell")]
    ledger: u64,
    /// Those that it is known to have had, as [`Tenures`] writes them.
    phones: String,
    /// One on each line.
    names: String,
    #[sqlx(try_from = "Cell")]
    done_entry: u64,
    #[sqlx(try_from = "Cell")]
    last_entry: u64,
}

/// Call it while the customers' details are still there.
pub async fn begin(session: &mut Session, erased: &[(Text, u64)]) -> Result<()> {
    let mut rows = Vec::new();
    for (customer, ledger) in erased {
        let name = saved_contact(session, customer.as_str()).await?.name;
        let last = erasure_rows::take_bound(session, customer.as_str(), *ledger).await?;
        rows.push(
            json!({ "customer": customer, "ledger": ledger, "last_entry": last, "names": name.unwrap_or_default() }),
        );
    }
    let sql = "INSERT INTO erasures SELECT customer, ledger,
        COALESCE((SELECT string_agg(phone, ' ') FROM personal_details AS kept WHERE kept.customer = given.customer AND kept.ledger < given.ledger), ''),
        0, last_entry, names FROM given
        WHERE NOT EXISTS (SELECT 1 FROM finished_erasures AS done WHERE done.customer = given.customer AND done.ledger = given.ledger)
        ON CONFLICT DO NOTHING";
    session.execute_given("erasures", &rows, sql).await
}

/// For books that have been rebuilt. A restarted network uses the numbers of its lost ledgers again, perhaps for a new erasure.
/// That must cover the details that were written in them. And nobody can erase a customer who existed only there.
pub async fn forget_those_of_lost_ledgers(session: &mut Session, spare: &Spare) -> Result<()> {
    let last = read_head(session).await?.last.sequence;
    spare.forget_erasures_after(last).await?;
    date_all_details_by(session, last).await?;
    // They count as erased, so that spare copies drop their details too.
    let gone = "FROM former_rows AS former WHERE source = 'posted_customers'
        AND NOT EXISTS (SELECT 1 FROM posted_customers AS present WHERE present.id = former.id)";
    let sql = format!(
        "DELETE FROM finished_erasures WHERE ledger > {last}; DELETE FROM erasure_bounds;
         DELETE FROM personal_details WHERE customer IN (SELECT id {gone});
         INSERT INTO finished_erasures SELECT id, 0 {gone} ON CONFLICT DO NOTHING"
    );
    session.script(&sql).await.map(drop)
}

/// For details of ledgers that were given up, so that any erasure after the ledger `last` covers them.
pub async fn date_all_details_by(session: &mut Session, last: u64) -> Result<()> {
    let sql = format!(
        "UPDATE personal_details SET ledger = {last} WHERE ledger > {last}; UPDATE erased_details SET ledger = {last} WHERE ledger > {last}"
    );
    session.script(&sql).await.map(drop)
}

impl Books {
    pub async fn is_being_erased(&self, customer: &Text) -> Result<bool> {
        let sql = "SELECT 1 FROM erasures WHERE customer = $1";
        let mut session = self.database.read().await?;
        let found = session.first::<()>(sql, vec![customer.as_str().into()]);
        Ok(found.await?.is_some() || self.is_in_a_spare(&mut session, customer).await?)
    }

    /// For an id that no customer has: whether the books keep details under it, or did until a rebuild.
    pub async fn has_traces_of(&self, id: &str) -> Result<bool> {
        let sql = "SELECT 1 WHERE EXISTS (SELECT 1 FROM personal_details WHERE customer = $1)
            OR EXISTS (SELECT 1 FROM finished_erasures WHERE customer = $1)";
        let mut session = self.database.read().await?;
        Ok(session.first::<()>(sql, vec![id.into()]).await?.is_some())
    }

    /// Call it before an erasure is recorded. Details that a spare copy has put back may be from ledgers that a restart of the
    /// network gave up, and would seem later than the erasure.
    pub async fn date_details_by(&self, customer: &Text, ledger: u64) -> Result<()> {
        let mut session = self.database.write().await?;
        for (table, column) in [
            ("personal_details", "customer"),
            ("personal_details", "other_customer"),
            ("erased_details", "customer"),
        ] {
            let sql = format!("UPDATE {table} SET ledger = $2 WHERE {column} = $1 AND ledger > $2");
            session
                .execute(&sql, vec![customer.as_str().into(), ledger.into()])
                .await?;
        }
        Ok(())
    }

    pub(crate) async fn finish_erasures(self: Arc<Self>) -> Infallible {
        loop {
            match self.advance_erasures().await {
                Ok(true) => sleep(PAUSE_BETWEEN_PAGES).await,
                Ok(false) => sleep(POLL).await,
                Err(error) => {
                    tracing::debug!(%error, "cannot go on with erasures yet");
                    sleep(POLL).await;
                }
            }
        }
    }

    /// Returns whether there was anything to do.
    async fn advance_erasures(&self) -> Result<bool> {
        let all = "SELECT * FROM erasures ORDER BY ledger LIMIT 1000";
        let any = self.database.read().await?.first::<()>(all, vec![]).await?;
        if any.is_none() {
            return Ok(false);
        }
        let mut session = self.database.transaction().await?.without_haste().await?;
        erasure_rows::lock(&mut session).await?;
        let mut unfinished: Vec<Unfinished> = session.query(all, vec![]).await?;
        for it in unfinished.iter_mut().filter(|it| it.done_entry == 0) {
            it.add_numbers_of_account(&mut session).await?;
        }
        self.redact_page(&mut session, &mut unfinished).await?;
        for it in &unfinished {
            it.save(&mut session).await?;
        }
        let has_finished_any = unfinished.iter().any(|it| it.done_entry >= it.last_entry);
        // SQLite overwrites what it deletes, but not the copies that it leaves when it moves keys between pages.
        if has_finished_any && !self.database.is_postgres() {
            session
                .script("REINDEX personal_details_by_phone; REINDEX inquiries")
                .await?;
        }
        session.commit().await?;
        if has_finished_any {
            self.erasure_finished.notify_one();
            self.database.scrub().await?;
        }
        Ok(true)
    }

    /// The page that the least advanced of them needs.
    async fn redact_page(&self, session: &mut Session, all: &mut [Unfinished]) -> Result<()> {
        let after = all.iter().map(|it| it.done_entry).min().unwrap_or_default();
        // It begins with the entry before, whose hash the next one covers.
        let page = page_after(session, after.saturating_sub(1)).await?;
        let end = page.last().map(|it| it.sequence).filter(|it| *it > after);
        let subject =
            |it: &Unfinished| Subject::new(self.firm(), &it.customer, &it.phones, &it.names);
        let mut subjects = Vec::from_iter(all.iter().map(subject));
        let (chain, mut before) = (&self.audit_log.chain, Hash::default());
        let reviews = Vec::from_iter(page.iter().filter_map(review_of));
        let reviews = tables::find::<Review>(session, &reviews).await?;
        let failures = outcomes::failures(session, &page).await?;
        for entry in page {
            let failure = failures.get(&entry.sequence).copied();
            let review = review_of(&entry).and_then(|id| reviews.iter().find(|it| it.id == id));
            let mut redacted = entry.clone();
            for (it, subject) in all.iter().zip(&mut subjects) {
                if (it.done_entry + 1..=it.last_entry).contains(&entry.sequence) {
                    subject.redact(
                        &mut redacted,
                        review.map(|it| it.customer.key().as_str()),
                        failure,
                    );
                }
            }
            if (&redacted.action, &redacted.detail) != (&entry.action, &entry.detail) {
                // Or else an erasure would make a forged entry pass.
                if chain.is_true(&before, &entry) {
                    chain.vouch_for_redaction(&before, &mut redacted);
                }
                let sql = "UPDATE audit SET action = $2, detail = $3 WHERE sequence = $1";
                let [action, detail] = [&redacted.action, &redacted.detail].map(|it| it.as_str());
                let params = vec![entry.sequence.into(), action.into(), detail.into()];
                session.execute(sql, params).await?;
            }
            before = entry.hash;
        }
        for (it, subject) in all.iter_mut().zip(subjects) {
            (it.phones, it.names) = subject.phones_and_names();
            it.done_entry = it.done_entry.max(end.unwrap_or(it.last_entry));
        }
        Ok(())
    }
}

impl Unfinished {
    /// Only the core has an account's number. The books have those for which it has named the account.
    async fn add_numbers_of_account(&mut self, session: &mut Session) -> Result<()> {
        if Party::split_key(&self.customer).1.is_none() {
            return Ok(());
        }
        let sql = "SELECT DISTINCT payee FROM inquiries WHERE customer = $1 AND payee LIKE '+%'";
        let params = vec![self.customer.as_str().into()];
        for (number,) in session.query::<(String,)>(sql, params).await? {
            self.phones += &format!(" {number}");
        }
        Ok(())
    }

    async fn save(&self, session: &mut Session) -> Result<()> {
        let mut params = vec![self.customer.as_str().into(), self.ledger.into()];
        if self.done_entry < self.last_entry {
            params.extend([
                self.phones.as_str().into(),
                self.done_entry.into(),
                self.names.as_str().into(),
            ]);
            let sql = "UPDATE erasures SET phones = $3, done_entry = $4, names = $5 WHERE customer = $1 AND ledger = $2";
            return session.execute(sql, params).await;
        }
        let phones = Tenures::read(&self.customer, &self.phones).all().join(" ");
        erased_numbers::note(session, &self.customer, &phones).await?;
        old_webhooks::redact(session, &self.customer, &phones).await?;
        for phone in phones.split(' ') {
            let sql =
                "DELETE FROM inquiries WHERE customer = $1 OR (customer IS NULL AND payee = $2)";
            let names = vec![self.customer.as_str().into(), phone.into()];
            session.execute(sql, names).await?;
        }
        let sql = "INSERT INTO finished_erasures VALUES ($1, $2) ON CONFLICT DO NOTHING";
        let finished = vec![self.customer.as_str().into(), self.ledger.into()];
        session.execute(sql, finished).await?;
        let sql = "DELETE FROM told WHERE customer = $1";
        session
            .execute(sql, vec![self.customer.as_str().into()])
            .await?;
        let sql = "DELETE FROM erasures WHERE customer = $1 AND ledger = $2";
        session.execute(sql, params).await
    }
}
