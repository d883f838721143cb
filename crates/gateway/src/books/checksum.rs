//! A keyed **checksum** of all balances. A node cannot read what each customer is owed, so only this shows that money was moved
//! between two of them in the database.
//!
//! It is the sum of a keyed hash of each balance (an incremental multiset hash), so a save only adds what it has changed, and a
//! forged balance stays visible after later payments. The database has it under a mask that changes with each ledger. Whoever
//! watches the row therefore learns no balance's hash, and cannot make it fit other balances without the first seed.

use trellis_books::Table;
use trellis_books::rows::{Balance, Head};
use trellis_ledger::encode;

use super::tables::next_page;
use crate::database::{Result, Session};
use crate::keys::Keys;

pub struct Checksum<'a>(pub &'a Keys);

impl Checksum<'_> {
    /// `None` if the books were last saved without one, as an older release does.
    pub async fn read(&self, session: &mut Session, head: &Head) -> Result<Option<u128>> {
        let sql = "SELECT masked FROM balance_checksum WHERE id = 0 AND ledger = $1";
        let row: Option<(String,)> = session.first(sql, vec![head.last.sequence.into()]).await?;
        Ok(row.map(|(it,)| it.parse().unwrap_or(0_u128).wrapping_sub(self.mask(head))))
    }

    pub async fn write(&self, session: &mut Session, head: &Head, sum: u128) -> Result<()> {
        let sql = "INSERT INTO balance_checksum VALUES (0, $1, $2) ON CONFLICT (id) DO UPDATE SET ledger = $1, masked = $2";
        let masked = sum.wrapping_add(self.mask(head)).to_string();
        session
            .execute(sql, vec![head.last.sequence.into(), masked.as_str().into()])
            .await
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

    /// For the save that takes the books from one head to another.
    pub async fn follow(
        &self,
        session: &mut Session,
        [from, to]: [&Head; 2],
        balances: &Table<Balance>,
    ) -> Result<()> {
        let Some(sum) = self.read(session, from).await? else {
            return Ok(());
        };
        let sum = (balances.changes())
            .map(|it| self.part(it.row).wrapping_sub(self.part(it.before)))
            .fold(sum, u128::wrapping_add);
        self.write(session, to, sum).await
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

    fn mask(&self, head: &Head) -> u128 {
        self.hash("mask of a checksum", &encode(&(head.last, head.stage)))
    }

    fn hash(&self, purpose: &str, bytes: &[u8]) -> u128 {
        let tag = self.0.tag(purpose, bytes);
        u128::from_le_bytes(std::array::from_fn(|place| tag.0[place]))
    }
}
