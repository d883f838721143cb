//! Whether books from before tallies are whole. Only their own rows can say, by what one table implies of another.

use std::collections::{BTreeMap, BTreeSet};

use trellis_books::records::{Review, Reviewed};
use trellis_books::rows::{Customer, Event, Events, Head, Stage};
use trellis_ledger::AssetId;

use super::details::{LOST_CUSTOMER, kept_of};
use super::loading::read_head;
use super::tables::{decode, next_page};
use crate::database::schema::lacks;
use crate::database::{Cell, Result, Session};

/// History from before an upgrade to accounts implies nothing.
const POSTED: &str = "posted_entries WHERE ledger > (SELECT MIN(ledger) FROM posted_events)";
/// A payment to its own payer counts toward no limit.
const PAYS_ANOTHER: &str = "kind IN ('payment', 'remittance_sent') AND NOT EXISTS (SELECT 1 FROM posted_entries AS credit
    WHERE credit.customer = posted_entries.customer AND credit.ledger = posted_entries.ledger AND credit.kind LIKE '%received')";

pub async fn check(session: &mut Session) -> Result<()> {
    // A dump loads its tables by their names, and this is the last that always has a row.
    let mut needed = vec!["webhook_cursor"];
    for (table, sign) in [
        ("posted_head", "network"),
        ("posted_head", "posted_bases"),
        ("network", "posted_head"),
        ("assets", "posted_balances"),
        ("posted_customers", "posted_addresses"),
        ("posted_payouts", "posted_payout_parts"),
        ("posted_answers", "posted_refusals"),
        ("posted_answers", &format!("{POSTED} AND kind = 'payment'")),
        (
            "posted_token_spending",
            &format!("{POSTED} AND {PAYS_ANOTHER}"),
        ),
        (
            "posted_received",
            &format!("{POSTED} AND kind = 'remittance_received'"),
        ),
        (
            "posted_claims",
            &format!("{POSTED} AND kind = 'refund_sent'"),
        ),
        (
            "posted_reviews",
            &format!("{POSTED} AND review IS NOT NULL"),
        ),
        ("posted_days", POSTED),
        ("posted_events", "webhook_cursor WHERE ledger > 1"),
        ("posted_events", "posted_intents"),
        ("posted_events", "posted_payouts"),
        ("posted_events", "posted_treasury_orders"),
    ] {
        if !session.has_rows(table).await? && session.has_rows(sign).await? {
            needed.push(table);
        }
    }
    if session.has_rows("posted_head").await? {
        let head = read_head(session).await?;
        needed.extend(implied_by(&head));
        check_totals(session, &head).await?;
    }
    needed.extend(implied_by_events(session).await?);
    if !session.has_rows("personal_details").await? && names_details(session).await? {
        needed.push("personal_details");
    }
    // Nothing loads an SQLite file table by table.
    if session.either(true, false)
        && !session.has_rows("audit").await?
        && has_taken_a_decided_order(session).await?
    {
        needed.push("audit");
    }
    for table in needed {
        if !session.has_rows(table).await? {
            return lacks(format!("the table {table} is empty"));
        }
    }
    Ok(())
}

/// Whether any customer's profile has details that the books do not know to be lost.
async fn names_details(session: &mut Session) -> Result<bool> {
    let mut after = String::new();
    while let Some(page) = next_page::<Customer>(session, &mut after).await? {
        let named = Vec::from_iter(
            page.iter()
                .filter_map(|it| it.profile.details.and(Some(&it.profile.id))),
        );
        if session
            .select::<()>(LOST_CUSTOMER, named.clone())
            .await?
            .len()
            < named.len()
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether a person has decided an order whose request came to this database, and so to its audit log. Rules alone imply no
/// entry: release 0.2.0 wrote none for the reload that brought them, nor at a copy that only read them in the ledger.
async fn has_taken_a_decided_order(session: &mut Session) -> Result<bool> {
    let request = |review: &Review| match (&review.of, &review.verdict) {
        (Reviewed::Order { details, .. }, Some((verdict, _))) if verdict.by.is_some() => {
            Some(*details)
        }
        _ => None,
    };
    let mut after = String::new();
    while let Some(page) = next_page::<Review>(session, &mut after).await? {
        let requests = page.iter().filter_map(request).collect();
        if !kept_of(session, requests).await?.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Nearly every decision has an event, and so those tell of the tables that nothing else implies. This reads them all.
async fn implied_by_events(session: &mut Session) -> Result<BTreeSet<&'static str>> {
    let sql = "SELECT ledger, body FROM posted_events WHERE ledger > $1 ORDER BY ledger LIMIT 256";
    let (mut tables, mut after) = (BTreeSet::new(), 0);
    loop {
        let page: Vec<(i64, String)> = session.query(sql, vec![after.into()]).await?;
        let Some((last, _)) = page.last() else {
            return Ok(tables);
        };
        after = last.unsigned_abs();
        for (_, body) in page {
            tables.extend(decode::<Events>(&body)?.events.iter().flat_map(tables_of));
        }
    }
}

fn tables_of(event: &Event) -> &'static [&'static str] {
    match event {
        Event::Entry { .. } => &["posted_entries"],
        Event::Payment(_) => &["posted_answers"],
        Event::Review(_) => &["posted_reviews"],
        Event::Payout(it) if it.counts.paid > 0 => &["posted_payouts", "posted_payout_parts"],
        Event::Payout(_) => &["posted_payouts"],
        Event::Intent(_) => &["posted_intents"],
        Event::Case(_) => &["posted_cases"],
        Event::Treasury(_) => &["posted_treasury_orders"],
        Event::Controls(_) | Event::Freeze { .. } | Event::LowBalance { .. } => &[],
        Event::PartnerAdded(_) => &["posted_settings"],
    }
}

fn implied_by(head: &Head) -> impl Iterator<Item = &'static str> + use<> {
    let signs = [
        ("posted_bases", head.stage == Stage::Live),
        ("posted_settings", head.policy_changed > 0),
        ("posted_transfers", !head.open.is_empty()),
        (
            "posted_deposits",
            head.totals.values().any(|it| it.unswept > 0),
        ),
    ];
    (signs.into_iter()).filter_map(|(table, is_implied)| is_implied.then_some(table))
}

async fn check_totals(session: &mut Session, head: &Head) -> Result<()> {
    #[derive(sqlx::FromRow)]
    struct Total {
        #[sqlx(try_from = "Cell")]
        asset: AssetId,
        #[sqlx(try_from = "Cell")]
        total: i128,
    }
    let sql = "SELECT COUNT(*) FROM posted_addresses";
    let (addresses,): (i64,) = session.one(sql, vec![]).await?;
    if addresses.unsigned_abs() != head.addresses {
        return lacks("the table posted_addresses does not match posted_head".into());
    }
    let sum = session.sum("true");
    let sql = format!("SELECT asset, {sum} AS total FROM posted_balances GROUP BY asset");
    let mut left = BTreeMap::from_iter(head.totals.iter().map(|(asset, it)| (*asset, it.balances)));
    for Total { asset, total } in session.query(&sql, vec![]).await? {
        *left.entry(asset).or_default() -= total;
    }
    match left.values().all(|it| *it == 0) {
        true => Ok(()),
        false => lacks("the table posted_balances does not match posted_head".into()),
    }
}
