//! The transaction that posts ledgers. All that they change is committed with the head, so each is posted exactly once,
//! whichever gateway gets to it first.

use tokio::task::block_in_place;
use trellis_books::rows::{Address, Head};
use trellis_books::{Books as Rows, Reader, Stop, post};
use trellis_ledger::Ledger;

use super::looking::with_rows;
use super::memory::Sieve;
use super::tables::{decode, encode};
use super::{Books, Trust, details, history, tables};
use crate::database::{DatabaseError, Result, Session};

/// The filter of addresses takes 1.4 MB for this many.
const LEAST_ROOM: u64 = 1 << 20;
const ADDRESSES_IN_A_PAGE: u64 = 50_000;

impl Books {
    /// Posts those of the consecutive, proven `ledgers` that the books lack. Another gateway may have posted some, the database
    /// may have gone back, and posting may end early, so go on from the head that this returns. It needs a runtime with threads.
    pub async fn post(
        &self,
        ledgers: &[Ledger],
        new_trust: Option<&Trust>,
    ) -> Result<std::result::Result<Head, Stop>> {
        let mut sieve = self.sieve.lock().await;
        let mut addresses = 0;
        let (mut session, head, reader) = loop {
            // After a start that is every address, which no other gateway should wait for.
            let reader = self.learn_addresses(&mut sieve, addresses).await?;
            let mut session = self.database.transaction().await?;
            let head = lock_head(&mut session).await?;
            if reader.known() >= head.addresses {
                break (session, head, reader);
            }
            addresses = head.addresses;
        };
        let Some(next) = ledgers
            .iter()
            .position(|it| it.header.sequence == head.last.sequence + 1)
        else {
            self.announce(&head);
            return Ok(Ok(head));
        };
        let run =
            block_in_place(|| Vec::from_iter(ledgers[next..].iter().map(|it| reader.read(it))));
        let mut rows = Rows::partial(head);
        let rules = |rows: &mut Rows| block_in_place(|| post(rows, &run));
        let posted = match with_rows(&mut session, &mut rows, rules).await? {
            Ok(posted) => posted,
            Err(stop) => {
                // Books that are rebuilt on another chain may give the same serials to other addresses.
                sieve.take_if(|_| matches!(stop, Stop::OtherChain(_)));
                return Ok(Err(stop));
            }
        };
        super::erasures::begin(&mut session, &posted.erased).await?;
        tables::write(&mut session, &mut rows.tables).await?;
        history::write(&mut session, &posted).await?;
        super::remittances::follow(&mut session, &posted, self.firm()).await?;
        details::erase(&mut session, &posted.erased).await?;
        if let Some(trust) = new_trust.filter(|it| it.ledger == rows.head.last.sequence) {
            session
                .execute(
                    "UPDATE network SET trust = $1",
                    vec![encode(trust).as_str().into()],
                )
                .await?;
        }
        write_head(&mut session, &rows.head).await?;
        session.commit().await?;
        self.announce(&rows.head);
        Ok(Ok(rows.head))
    }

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

    async fn learn_addresses<'a>(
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
            let page = self.addresses_from(reader.known()).await?;
            page.iter().for_each(|address| reader.learn(address));
        }
        Ok(reader)
    }
}

/// Excludes other transactions that post, until this one ends.
pub async fn lock_head(session: &mut Session) -> Result<Head> {
    let sql = format!(
        "SELECT body FROM posted_head {}",
        session.either("FOR UPDATE", "")
    );
    let (body,): (String,) = session.one(&sql, vec![]).await?;
    decode(&body)
}

pub async fn write_head(session: &mut Session, head: &Head) -> Result<()> {
    let params = vec![head.last.sequence.into(), encode(head).as_str().into()];
    session
        .execute("UPDATE posted_head SET ledger = $1, body = $2", params)
        .await
}
