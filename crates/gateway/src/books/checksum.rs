//! A keyed **checksum** of all balances. A node cannot read what each customer is owed, so only this shows that money was moved
//! between two of them in the database.
//!
//! It is the sum of a keyed hash of each balance (an incremental multiset hash), so a save only adds what it has changed, and a
//! forged balance stays visible after later payments. The database has it under a mask that changes with each ledger. Whoever
//! watches the row therefore learns no balance's hash, and cannot make it fit other balances without the first seed.

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_books::rows::{Balance, Head};
use trellis_books::{RecordsVersion, Table};
use trellis_ledger::encode;

use super::tables::next_page;
use crate::database::{Result, Session};
use crate::keys::Keys;
use crate::seeds::Seeds;

/// The beginning of a checksum that vouches for nothing.
pub const NEVER: u64 = u64::MAX;

/// When one would begin for books that lack it at that `head`. Every release that reads version 2 of the records keeps one, so
/// books of that version have had theirs deleted.
pub fn beginning_ms(head: &Head, seeds: &Seeds) -> u64 {
    match seeds.records_version(head) {
        RecordsVersion::One => head.close_time_ms,
        _ => NEVER,
    }
}

pub struct Checksum<'a>(pub &'a Keys);

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Sum {
    pub value: u128,
    /// The close time of the books whose balances it first took for right, or 0 if they had none. The mask covers it.
    pub since_ms: u64,
}

impl Checksum<'_> {
    /// `None` if the books were last saved without one, as an older release does.
    pub async fn read(&self, session: &mut Session, head: &Head) -> Result<Option<Sum>> {
        let sql = "SELECT masked FROM balance_checksum WHERE id = 0 AND ledger = $1";
        let row: Option<(String,)> = session.first(sql, vec![head.last.sequence.into()]).await?;
        Ok(row.map(|(text,)| {
            let (masked, since_ms) = text.split_once(' ').unwrap_or_default();
            let since_ms = since_ms.parse().unwrap_or(0);
            let value = (masked.parse().unwrap_or(0_u128)).wrapping_sub(self.mask(head, since_ms));
            Sum { value, since_ms }
        }))
    }

    pub async fn write(&self, session: &mut Session, head: &Head, sum: Sum) -> Result<()> {
        let sql = "INSERT INTO balance_checksum VALUES (0, $1, $2) ON CONFLICT (id) DO UPDATE SET ledger = $1, masked = $2";
        let masked = sum.value.wrapping_add(self.mask(head, sum.since_ms));
        let text = format!("{masked} {}", sum.since_ms);
        session
            .execute(sql, vec![head.last.sequence.into(), text.as_str().into()])
            .await
    }

    /// For books that lack one, it takes their balances for right. Reconciliation judges whether they could lack one by then.
    pub async fn read_or_begin(
        &self,
        session: &mut Session,
        head: &Head,
        seeds: &Seeds,
    ) -> Result<Sum> {
        if let Some(sum) = self.read(session, head).await? {
            return Ok(sum);
        }
        tracing::info!(
            ledger = head.last.sequence,
            "the balances have no checksum, and get one"
        );
        Ok(Sum {
            value: self.count(session).await?,
            since_ms: beginning_ms(head, seeds),
        })
    }

    /// What it would be for the balances that the database has. This reads them all.
    pub async fn count(&self, session: &mut Session) -> Result<u128> {
        let (mut sum, mut after) = (0, String::new());
        while let Some(page) = next_page(session, &mut after).await? {
            sum = page
                .iter()
                .map(|it| self.part(Some(it)))
                .fold(sum, u128::wrapping_add);
        }
        Ok(sum)
    }

    /// The sum after those changes.
    pub fn follow(&self, sum: Sum, balances: &Table<Balance>) -> Sum {
        let value = (balances.changes())
            .map(|it| self.part(it.row).wrapping_sub(self.part(it.before)))
            .fold(sum.value, u128::wrapping_add);
        Sum { value, ..sum }
    }

    fn part(&self, balance: Option<&Balance>) -> u128 {
        let owed = balance.filter(|it| it.amount != 0);
        owed.map_or(0, |it| {
            self.hash(
                "checksum of a balance",
                &encode(&(&it.customer, it.asset, it.amount)),
            )
        })
    }

    fn mask(&self, head: &Head, since_ms: u64) -> u128 {
        self.hash(
            "mask of a checksum",
            &encode(&(head.last, head.stage, since_ms)),
        )
    }

    fn hash(&self, purpose: &str, bytes: &[u8]) -> u128 {
        let tag = self.0.tag(purpose, bytes);
        u128::from_le_bytes(std::array::from_fn(|place| tag.0[place]))
    }
}
