//! What the books said before they were rebuilt. It waits in `former_rows` until the rebuild has ended.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use trellis_books::records::{Received, Review, Reviewed, Setting, TreasuryOrder};
use trellis_books::rows::{
    AccountSpending, Address, Answered, Balance, BaseSeen, Case, CaseCount, ChunkSeen, Claimed,
    Customer, Deposits, InForce, Intended, IntentState, Payout, PayoutPart, Refused, Taking,
    TokenSpending, Transfer,
};
use trellis_books::{Table, Tables};

use super::Books;
use super::review_ids::ReviewIds;
use super::tables::{ROWS_IN_A_STATEMENT, Stored, decode, on_each_table};
use crate::database::{Result, Session};

/// A condition for the queries by which a gateway finds work of its own. Until a rebuild has ended, that may have been called off.
pub const NOT_REBUILDING: &str =
    "NOT EXISTS (SELECT 1 FROM former_rows WHERE source = 'rebuilding')";
/// It has no ledger, since a payment that the new chain has applied too is not lost.
const ENTRY_ID: &str = "customer || ' ' || ledger_payment || ' ' || asset || ' ' || amount";
const ENTRY_FIELDS: &str = "'ledger', ledger, 'customer', customer || COALESCE('/' || account, ''), 'kind', kind, 'asset', asset, 'amount', CAST(amount AS TEXT),
    'ledger_payment', ledger_payment, 'firm', firm, 'reference', reference";

/// What the books said before they were rebuilt, and say no longer.
pub struct Lost {
    pub lines: Vec<Value>,
    /// Ledgers that a gateway answered from and never saved, so that no line can tell of them.
    pub unsaved: Option<RangeInclusive<u64>>,
}

/// Where the network's chain has left the one that the books followed.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Fork {
    /// The last ledger that both have.
    pub kept: u64,
    /// The last one of the new chain that has accepted an append of the lost ledgers again, or else `kept`. Only what the
    /// account's log has after this is newer than all that was lost.
    pub repeated: u64,
}

/// Every table must say what an operator is told of a row that has changed.
trait Listed: Stored {
    fn line(&self) -> Option<Value>;
}

macro_rules! listed {
    ($($($row:ty),+ = |$it:pat_param| $line:expr;)+) => {$($(
        impl Listed for $row {
            fn line(&self) -> Option<Value> {
                let $it = self;
                $line.into()
            }
        }
    )+)+};
}

listed! {
    Answered = |it| json!({ "ledger": it.changed, "payment": format!("pay_{}", it.id), "answer": it.answer });
    Customer = |it| json!({ "ledger": it.changed, "customer": it.profile, "controls": it.controls });
    Review = |it| json!({ "review": it });
    TreasuryOrder = |it| json!({ "treasury_order": format!("tre_{}", it.id), "order": it });
    Case = |it| json!({
        "recall": format!("rec_{}", it.opening.id()), "opening": it.opening, "state": it.state, "locked": it.locked.to_string(),
    });
    Payout = |it| json!({
        "payout": format!("po_{}", it.id()), "order": it.order, "approved_by": it.approved_by,
        "pause": it.pause, "is_cancelled": it.is_cancelled, "paid_rows": it.counts.paid,
    });
    Intended = |it| match it.state {
        IntentState::Cancelled => Some(json!({ "cancelled": it.intent })),
        IntentState::Expired => Some(json!({ "expired": it.intent })),
        IntentState::Open | IntentState::Paying | IntentState::Paid(_) => None,
    };
    InForce = |it| match it.setting {
        Setting::Delivered(_) => None,
        _ => Some(json!({ "ledger": it.changed, "setting": it.setting })),
    };
    // These change only together with one of the above, or with an entry.
    AccountSpending, Address, Balance, BaseSeen, CaseCount, ChunkSeen, Claimed, Deposits, PayoutPart, Received, Refused, Taking, TokenSpending, Transfer = |_| None;
}

/// Copies every row, and each entry that no answer tells of.
pub async fn keep(session: &mut Session, fork: Fork) -> Result<()> {
    fn rows_of<R: Stored>(_: &Table<R>) -> String {
        format!("'{0}', id, body FROM {0} WHERE true", R::TABLE)
    }
    let object = session.either("json_build_object", "json_object");
    let mut sources = vec![
        format!("'rebuilding', '', '{}' WHERE true", json!(fork)),
        format!(
            "'posted_entries', {ENTRY_ID}, CAST({object}({ENTRY_FIELDS}) AS TEXT) FROM posted_entries WHERE payment IS NULL"
        ),
    ];
    on_each_table!(&Tables::default(), table => sources.push(rows_of(table)));
    for rows in sources {
        let sql = format!("INSERT INTO former_rows SELECT {rows} ON CONFLICT DO NOTHING");
        session.execute(&sql, vec![]).await?;
    }
    Ok(())
}

/// Starting over wipes out what they were found from, and a rebuild that is cut short must still tell of them.
pub async fn keep_unsaved(session: &mut Session, ledgers: &RangeInclusive<u64>) -> Result<()> {
    let sql = "INSERT INTO former_rows VALUES ('unsaved', '', $1) ON CONFLICT DO NOTHING";
    let body = json!(Some(ledgers).filter(|it| !it.is_empty())).to_string();
    session.execute(sql, vec![body.as_str().into()]).await?;
    Ok(())
}

impl Books {
    pub(crate) async fn is_being_rebuilt(&self) -> Result<bool> {
        let mut session = self.database.even_if_behind().read().await?;
        let sql = format!("SELECT 1 WHERE {NOT_REBUILDING}");
        Ok(session.first::<()>(&sql, vec![]).await?.is_none())
    }

    /// The `fork` that was given to `keep`. Without one, no ledger counts as newer than the former rows.
    pub(crate) async fn fork(&self) -> Result<Fork> {
        let sql = "SELECT body FROM former_rows WHERE source = 'rebuilding'";
        let row: Option<(String,)> = self.database.read().await?.first(sql, vec![]).await?;
        let fork = row.and_then(|(it,)| serde_json::from_str(&it).ok());
        Ok(fork.unwrap_or(Fork {
            kept: u64::MAX,
            repeated: u64::MAX,
        }))
    }

    /// The last ledger that any gateway on this database has answered from.
    pub(crate) async fn last_promised(&self) -> Result<u64> {
        let sql = "SELECT COALESCE(MAX(ledger), 0) FROM promise";
        let (ledger,): (i64,) = self.database.read().await?.one(sql, vec![]).await?;
        Ok(ledger.unsigned_abs())
    }

    /// What this rebuild first gave to `keep_unsaved`, if there were any.
    pub(crate) async fn unsaved(&self) -> Result<Option<RangeInclusive<u64>>> {
        let sql = "SELECT body FROM former_rows WHERE source = 'unsaved'";
        let row: Option<(String,)> = self.database.read().await?.first(sql, vec![]).await?;
        row.map_or(Ok(None), |(it,)| Ok(serde_json::from_str(&it)?))
    }

    /// Once the books have caught up again. Answers come first.
    pub(crate) async fn list_lost(&self) -> Result<Vec<Value>> {
        let mut lines = Vec::new();
        on_each_table!(&Tables::default(), table => lines.extend(self.lines_of(table).await?));
        lines.sort_by_key(|it| it.get("answer").is_none());
        let sql = format!(
            "SELECT body FROM former_rows WHERE source = 'posted_entries' AND id IN
             (SELECT id FROM former_rows WHERE source = 'posted_entries' EXCEPT SELECT {ENTRY_ID} FROM posted_entries WHERE payment IS NULL)"
        );
        let mut session = self.database.snapshot().await?;
        for (body,) in session.query::<(String,)>(&sql, vec![]).await? {
            lines.push(json!({ "entry": serde_json::from_str::<Value>(&body)? }));
        }
        Ok(lines)
    }

    async fn lines_of<R: Listed>(&self, _: &Table<R>) -> Result<Vec<Value>> {
        let changed = self.changed_rows::<R>().await?;
        Ok(changed
            .iter()
            .filter_map(|(former, _)| former.line())
            .collect())
    }

    /// Each as it was, and as it is.
    pub(crate) async fn changed_rows<R: Stored>(&self) -> Result<Vec<(R, Option<R>)>> {
        let sql = format!(
            "SELECT former.body, posted.body FROM former_rows AS former LEFT JOIN {0} AS posted ON posted.id = former.id
             WHERE source = '{0}' AND former.body <> COALESCE(posted.body, '')",
            R::TABLE
        );
        let mut session = self.database.snapshot().await?;
        let rows: Vec<(String, Option<String>)> = session.query(&sql, vec![]).await?;
        let read = |(former, present): (String, Option<String>)| {
            Ok((
                decode(&former)?,
                present.as_deref().map(decode).transpose()?,
            ))
        };
        rows.into_iter().map(read).collect()
    }

    /// The customers with an erasure after that `ledger`, on either chain.
    pub(crate) async fn erased_after(&self, ledger: u64) -> Result<HashSet<String>> {
        let sql = "SELECT customer FROM erasures WHERE ledger > $1 UNION SELECT customer FROM finished_erasures WHERE ledger > $1";
        let (mut session, after) = (
            self.database.snapshot().await?,
            ledger.min(i64::MAX.unsigned_abs()),
        );
        let erased: Vec<(String,)> = session.query(sql, vec![after.into()]).await?;
        Ok(erased.into_iter().map(|it| it.0).collect())
    }

    /// See `ReviewIds`. It counts for the gateways that start afterward.
    pub(crate) async fn note_lost_reviews(&self) -> Result<()> {
        let mut lost = self.changed_rows::<Review>().await?;
        lost.retain(|(former, present)| {
            let Reviewed::Credit { ledger, .. } = former.of else {
                return false;
            };
            former.id.as_str().starts_with(&format!("in_{ledger}-"))
                && (present.as_ref()).is_none_or(|it| it.opened_ms != former.opened_ms)
        });
        let row = |(it, _): &(Review, _)| json!({ "source": "lost_reviews", "id": it.id, "body": it.opened_ms.to_string() });
        let again = "ON CONFLICT (source, id) DO UPDATE SET body = excluded.body";
        let mut session = self.database.transaction().await?.unhurried();
        for part in lost.chunks(ROWS_IN_A_STATEMENT) {
            let rows = Vec::from_iter(part.iter().map(row));
            session.upsert("former_rows", &rows, again).await?;
        }
        session.commit().await?;
        self.spare_lost_reviews().await
    }

    pub(super) async fn spare_lost_reviews(&self) -> Result<()> {
        let spare = self.database.spare();
        let ids = ReviewIds::read(&mut self.database.even_if_behind().read().await?, spare).await?;
        ids.keep_in(spare).await
    }

    pub(crate) async fn end_rebuild(&self) -> Result<()> {
        let mut session = self.database.transaction().await?.unhurried();
        super::erasures::forget_those_of_lost_ledgers(&mut session, self.database.spare()).await?;
        let sql = "DELETE FROM former_rows WHERE source NOT IN ('lost_addresses', 'lost_reviews')";
        session.execute(sql, vec![]).await?;
        session.commit().await
    }
}
