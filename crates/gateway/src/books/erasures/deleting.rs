//! The part of an erasure that is saved with its ledger: deleting the customer's details, and noting their hashes as erased.

use serde_json::{Value, json};
use trellis_books::records::{Review, Reviewed};
use trellis_books::rows::{Payout, Refused};
use trellis_books::{Party, Text};
use trellis_ledger::Hash;

use crate::books::tables::{ROWS_IN_A_STATEMENT, decode};
use crate::database::{Param, Result, Session};
use crate::model::Particulars;

const ERASED: &str = "erased_details";
const UNLESS_KEPT: &str = "NOT EXISTS (SELECT 1 FROM personal_details AS kept WHERE kept.id = given.id) ON CONFLICT DO NOTHING";
const BEFORE: &str = "personal_details WHERE id IN (
    SELECT id FROM personal_details WHERE customer = $1 AND ledger < $2
    UNION ALL SELECT id FROM personal_details WHERE other_customer = $1 AND ledger < $2)";

/// The books must be at the erasures' ledger. What was written since stays, also if that ledger is posted again.
pub async fn erase(session: &mut Session, erased: &[(Text, u64)]) -> Result<()> {
    if erased.is_empty() {
        return Ok(());
    }
    let customers = Vec::from_iter(erased.iter().map(|it| it.0.as_str()));
    note_absent(session, &customers).await?;
    // See the trigger `stay_erased`.
    let lock = session.either("SELECT 1 FROM pg_advisory_xact_lock(5526095)", "SELECT 1");
    session.execute(lock, vec![]).await?;
    for (customer, ledger) in erased {
        let params = || vec![customer.as_str().into(), (*ledger).into()];
        let rests = other_sides(session, params()).await?;
        session
            .upsert(ERASED, &rests, "ON CONFLICT DO NOTHING")
            .await?;
        let note =
            format!("INSERT INTO {ERASED} (id) SELECT id FROM {BEFORE} ON CONFLICT DO NOTHING");
        session.execute(&note, params()).await?;
        session
            .execute(&format!("DELETE FROM {BEFORE}"), params())
            .await?;
        let own_rests = format!(
            "UPDATE {ERASED} SET customer = NULL, rest = NULL WHERE customer = $1 AND ledger < $2"
        );
        session.execute(&own_rests, params()).await?;
    }
    Ok(())
}

/// For books of a release that noted no hashes.
pub async fn note_earlier_erasures(session: &mut Session) -> Result<()> {
    let sql = "SELECT customer FROM erasures UNION SELECT customer FROM finished_erasures";
    let customers: Vec<(String,)> = session.query(sql, vec![]).await?;
    note_absent(session, &Vec::from_iter(customers.iter().map(|it| &*it.0))).await
}

/// What other customers keep of their remittances with this one.
async fn other_sides(session: &mut Session, params: Vec<Param>) -> Result<Vec<Value>> {
    let kind = |whose: &str| {
        format!(
            "(SELECT kind FROM posted_entries AS entry WHERE {whose} AND entry.ledger >= kept.ledger
            AND entry.details = kept.id ORDER BY entry.ledger LIMIT 1)"
        )
    };
    let slash = format!("{}(kept.customer, '/')", session.either("strpos", "instr"));
    let sql = &format!(
        "SELECT id, customer, ledger, details, CASE {slash} WHEN 0 THEN {} ELSE {} END
        FROM personal_details AS kept WHERE other_customer = $1 AND customer <> $1 AND ledger < $2",
        kind("entry.customer = kept.customer"),
        kind(&format!(
            "entry.account = substr(kept.customer, {slash} + 1)"
        )),
    );
    let rest =
        |(id, customer, ledger, details, kind): (String, String, i64, String, Option<String>)| {
            let mut rest: Particulars = serde_json::from_str(&details).ok()?;
            let parties = rest.ivms101.as_mut()?;
            if kind?.ends_with("_received") {
                (parties.originator, rest.details) = Default::default();
            } else {
                (parties.beneficiary, rest.to) = Default::default();
            }
            Some(json!({ "id": id, "customer": customer, "ledger": ledger, "rest": rest.encode() }))
        };
    let rows = session.query(sql, params).await?;
    Ok(rows.into_iter().filter_map(rest).collect())
}

/// Details that a restore has lost are erased too, or a partner or a repeated request would put them back.
async fn note_absent(session: &mut Session, customers: &[&str]) -> Result<()> {
    let mut hashes = of_reviews(session, customers).await?;
    for &key in customers {
        let (customer, account) = Party::split_key(key);
        // With `|| ''`, the database does not go through all of a pool's rows.
        let whose = match account {
            Some(_) => "account = $2 AND customer || '' = $1",
            None => "customer = $1 AND account IS NULL",
        };
        let params = || Vec::from_iter([customer].into_iter().chain(account).map(Param::from));
        // The details of a plain payment are its payee's.
        let sql = format!(
            "INSERT INTO {ERASED} (id) SELECT id FROM (
                SELECT details AS id FROM posted_entries WHERE {whose} AND details IS NOT NULL AND kind <> 'payment'
            ) AS given WHERE {UNLESS_KEPT}"
        );
        session.execute(&sql, params()).await?;
        let sql = &format!("SELECT body FROM posted_payouts WHERE {whose}");
        for (body,) in session.query::<(String,)>(sql, params()).await? {
            hashes.push(decode::<Payout>(&body)?.order.details);
        }
        let sql = &format!("SELECT body FROM posted_refusals WHERE {whose}");
        for (body,) in session.query::<(String,)>(sql, params()).await? {
            hashes.extend(decode::<Refused>(&body)?.refusal.details);
        }
    }
    note_unless_kept(session, hashes).await
}

pub async fn note_unless_kept(session: &mut Session, hashes: Vec<Hash>) -> Result<()> {
    let rows = Vec::from_iter(hashes.iter().map(|id| json!({ "id": id })));
    let sql = format!("INSERT INTO {ERASED} (id) SELECT id FROM given WHERE {UNLESS_KEPT}");
    session.execute_given(ERASED, &rows, &sql).await
}

/// The requests of their orders that were held. Reviews have no index by customer, so this reads all of those of orders.
async fn of_reviews(session: &mut Session, customers: &[&str]) -> Result<Vec<Hash>> {
    let sql = "SELECT id, body FROM posted_reviews WHERE id > $1 ORDER BY id LIMIT $2";
    let (mut hashes, mut after) = (Vec::new(), "pay_".to_owned());
    while !customers.is_empty() {
        let params = vec![after.as_str().into(), (ROWS_IN_A_STATEMENT as u64).into()];
        let page: Vec<(String, String)> = session.query(sql, params).await?;
        let Some((last, _)) = page.last() else { break };
        after.clone_from(last);
        for (_, body) in page {
            let review: Review = decode(&body)?;
            if let Reviewed::Order { details, .. } = review.of
                && customers.contains(&review.customer.key().as_str())
            {
                hashes.push(details);
                hashes.extend(review.reason);
                hashes.extend(review.verdict.and_then(|(it, _)| it.details));
            }
        }
    }
    Ok(hashes)
}
