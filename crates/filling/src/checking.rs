//! Whether the tables that views read agree with the cursor. Half a restore would give wrong lists.

use crate::error::{FillError, Result};
use crate::filler::{Filler, on_either, read_cursor};

/// Balances are added up by their last nine digits, since SQLite has no wider sums.
const MODULUS: i128 = 1_000_000_000;

/// The cursor, four counts, the last digits of all balances, and how many versions are missing.
type Found = (Option<Vec<u8>>, i64, i64, i64, i64, i64, i64);

macro_rules! counts_and {
    ($rest:literal) => {
        concat!(
            "SELECT body, (SELECT COUNT(*) FROM filled_entries), (SELECT COUNT(*) FROM filled_payments),
            (SELECT COUNT(*) FROM filled_addresses), (SELECT COUNT(*) FROM filled_days), ",
            $rest,
            " FROM filled_cursor"
        )
    };
}

const ON_POSTGRES: &str = counts_and!(
    "(SELECT COALESCE(SUM(amount) % 1000000000, 0)::bigint FROM filled_present_balances),
    versions - COALESCE((SELECT version FROM filled_fold), -1) - (SELECT COUNT(*) FROM filled_balance_versions)"
);
const ON_SQLITE: &str = counts_and!(
    "(SELECT COALESCE(SUM(substr(ltrim(amount, '-'), -9) * sign(amount + 0)), 0) FROM filled_balances), 0"
);

impl Filler {
    /// Fails unless each of the tables that views read has what the cursor says. It reads them all, in one snapshot, so keep it
    /// off the path of payments.
    pub async fn check_counts(&self) -> Result<()> {
        let sql = match self {
            Filler::Postgres(_) => ON_POSTGRES,
            Filler::Sqlite(_) => ON_SQLITE,
        };
        let found: Option<Found> =
            on_either!(self, pool => sqlx::query_as(sql).fetch_optional(pool).await?);
        let (body, entries, payments, addresses, days, balances, missing_versions) =
            found.ok_or(FillError::NotWhole("filled_cursor"))?;
        let cursor = read_cursor(body)?;
        let head = cursor.head.as_ref();
        let totals = head.iter().flat_map(|it| it.totals.values());
        let total: i128 = totals.map(|it| it.balances % MODULUS).sum();
        let verdicts = [
            ("filled_entries", entries.cast_unsigned() == cursor.entries),
            (
                "filled_payments",
                payments.cast_unsigned() == cursor.payments,
            ),
            (
                "filled_addresses",
                addresses.cast_unsigned() == head.map_or(0, |it| it.addresses),
            ),
            ("filled_days", days.cast_unsigned() >= cursor.days),
            ("filled_balance_versions", missing_versions == 0),
            (
                "filled_balances",
                (i128::from(balances) - total) % MODULUS == 0,
            ),
        ];
        let wrong = verdicts.into_iter().find(|(_, agrees)| !agrees);
        wrong.map_or(Ok(()), |(table, _)| Err(FillError::NotWhole(table)))
    }
}
