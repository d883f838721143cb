//! The customers' addresses, all of which a gateway must have in its filter before it reads a ledger.
//!
//! A start would take minutes to read 90 million rows. So each full **block** of consecutive serials also has one row, with
//! as much of each address as the filter uses.

use base64::prelude::{BASE64_STANDARD, Engine};
use trellis_books::rows::Address;
use trellis_books::{Reader, Table};

use super::Books;
use super::memory::Sieve;
use super::tables::decode;
use crate::database::{DatabaseError, Result, Session};

/// The filter of addresses takes 1.4 MB for this many.
const LEAST_ROOM: u64 = 1 << 20;
const ADDRESSES_IN_A_PAGE: u64 = 50_000;
const ADDRESSES_IN_A_BLOCK: u64 = if cfg!(test) { 2 } else { 1_024 };
const BLOCKS_IN_A_PAGE: u64 = 1_024;

/// For the transaction that has written the `new` addresses.
pub async fn close_blocks(session: &mut Session, new: &Table<Address>) -> Result<()> {
    let ends = new.changes().filter_map(|it| Some(it.row?.serial + 1));
    let ends = Vec::from_iter(ends.filter(|end| end % ADDRESSES_IN_A_BLOCK == 0));
    for end in ends {
        // A body begins with its address, in base64.
        let sql = format!(
            "INSERT INTO posted_address_blocks SELECT $1, string_agg(substr(body, 1, {}), '')
            FROM posted_addresses WHERE serial >= $1 AND serial < $2",
            Reader::PREFIX_BYTES / 3 * 4
        );
        let serials = vec![(end - ADDRESSES_IN_A_BLOCK).into(), end.into()];
        session.execute(&sql, serials).await?;
    }
    Ok(())
}

impl Books {
    /// The next page of the customers' addresses, from the serial `first` on. There must be one.
    pub(crate) async fn addresses_from(&self, first: u64) -> Result<Vec<Address>> {
        let sql = "SELECT body FROM posted_addresses WHERE serial >= $1 ORDER BY serial LIMIT $2";
        let mut session = self.database.even_if_behind().read().await?;
        let bodies: Vec<(String,)> = session
            .query(sql, vec![first.into(), ADDRESSES_IN_A_PAGE.into()])
            .await?;
        let page: Vec<Address> = bodies
            .iter()
            .map(|(body,)| decode(body))
            .collect::<Result<_>>()?;
        match page.first() {
            Some(address) if address.serial == first => Ok(page),
            _ => Err(DatabaseError::Unexpected(format!(
                "no address with the serial {first}"
            ))),
        }
    }

    pub(super) async fn learn_addresses<'a>(
        &self,
        sieve: &'a mut Option<Sieve>,
        addresses: u64,
    ) -> Result<&'a mut Reader> {
        let seeds = self.seeds.all().len();
        sieve.take_if(|it| it.room < addresses || it.seeds < seeds);
        let Sieve { reader, .. } = sieve.get_or_insert_with(|| {
            let room = (2 * addresses).max(LEAST_ROOM);
            let keys = self.seeds.account_keys().into_iter().map(|it| it.view);
            let reader = Reader::new(self.network, self.address, keys.collect(), room as usize);
            Sieve {
                reader,
                room,
                seeds,
            }
        });
        while reader.known() < addresses {
            self.saved().await;
            if !self.learn_blocks(reader).await? {
                let page = self.addresses_from(reader.known()).await?;
                page.iter().for_each(|address| reader.learn(address));
            }
        }
        Ok(reader)
    }

    /// Says whether a block began with the first address that `reader` lacked.
    async fn learn_blocks(&self, reader: &mut Reader) -> Result<bool> {
        let sql = "SELECT serial, prefixes FROM posted_address_blocks WHERE serial >= $1 ORDER BY serial LIMIT $2";
        let (known, mut session) = (reader.known(), self.database.even_if_behind().read().await?);
        let params = vec![known.into(), BLOCKS_IN_A_PAGE.into()];
        for (first, prefixes) in session.query::<(i64, String)>(sql, params).await? {
            let damaged = |_| DatabaseError::Unexpected("a damaged block of addresses".into());
            let prefixes = BASE64_STANDARD.decode(prefixes).map_err(damaged)?;
            reader.learn_prefixes(first.unsigned_abs(), prefixes.as_chunks().0);
        }
        Ok(reader.known() > known)
    }
}
