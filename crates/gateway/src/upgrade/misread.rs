//! What the old books made of the ledgers that they may have misread.

use std::collections::{BTreeMap, HashMap, HashSet};

use trellis_ledger::{AssetId, Freeze, Hash, PublicKey};

use crate::database::{Cell, Result, Session};

const ENTRIES: &str =
    "SELECT ledger_payment, customer, asset, ledger, place, kind = 'unknown_spend' AS is_unknown_spend,
    (SELECT id FROM old_reviews WHERE id = review AND state <> 'allowed') AS open_review
    FROM old_entries WHERE ledger > $1";
const PAYMENTS: &str = "SELECT ledger_payment FROM old_payments WHERE ledger > $1";

#[derive(sqlx::FromRow)]
pub struct Entered {
    #[sqlx(try_from = "Cell")]
    ledger_payment: Hash,
    pub customer: String,
    #[sqlx(try_from = "Cell")]
    pub asset: AssetId,
    #[sqlx(try_from = "Cell")]
    ledger: u64,
    #[sqlx(try_from = "Cell")]
    place: u32,
    pub is_unknown_spend: bool,
    pub open_review: Option<String>,
}

#[derive(Default)]
pub struct Misread {
    pub entered: HashMap<Hash, Vec<Entered>>,
    /// The ledgers and places of those entries.
    pub places: HashSet<(u64, u32)>,
    /// The books' own payments, by their ids on the ledger.
    pub made: HashSet<String>,
    /// The last order about each address so far, with its payment and its place there.
    pub freezes: BTreeMap<(AssetId, PublicKey), (Hash, usize, Freeze)>,
    /// Payments that were entered as a customer's unknown spend, and which that customer's key did not sign.
    pub false_spends: HashSet<(Hash, String)>,
}

impl Misread {
    pub async fn load(session: &mut Session, after: u64) -> Result<Misread> {
        let mut it = Misread::default();
        for row in session
            .query::<Entered>(ENTRIES, vec![after.into()])
            .await?
        {
            it.places.insert((row.ledger, row.place));
            it.entered.entry(row.ledger_payment).or_default().push(row);
        }
        let made: Vec<(String,)> = session.query(PAYMENTS, vec![after.into()]).await?;
        it.made.extend(made.into_iter().map(|(id,)| id));
        Ok(it)
    }
}
