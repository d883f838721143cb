//! The transaction that saves posted ledgers. All that they change is committed with the head, so the database always has the
//! books as one ledger left them.

use std::sync::Arc;

use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::task::{JoinError, JoinHandle, spawn_blocking};
use trellis_books::rows::Head;

use super::checksum::{Checksum, Sum};
use super::tables::{Part, Write, decode, encode};
use super::working::Unsaved;
use super::{erasures, history, tables};
use crate::database::{DatabaseError, Result, Session, tallies};
use crate::keys::Keys;

/// PostgreSQL's tallies grow only by a few rows for each connection. SQLite's are gathered in each save.
const STEPS_IN_A_GATHERING: u64 = 256;

/// It has written its [new rows](Part::New). All else needs the lock on the head.
pub struct Save {
    pub session: Session,
    pub unsaved: Arc<Unsaved>,
    first_step: u64,
    /// Another thread encodes each statement while the database runs the one before.
    encoding: JoinHandle<()>,
    gone: UnboundedReceiver<Write>,
    changed: UnboundedReceiver<Write>,
}

impl Save {
    /// There must be at least one of the `ledgers`. With an erasure, the session must have locked the head.
    pub async fn begin(mut session: Session, ledgers: Vec<Unsaved>) -> Result<Save> {
        let first_step = ledgers[0].step;
        let joined = spawn_blocking(|| ledgers.into_iter().reduce(Unsaved::then));
        let unsaved = Arc::new(joined.await.map_err(cut_short)?.expect("there is one"));
        let [mut new, gone, changed] = [(); 3].map(|()| unbounded_channel());
        let (rows, senders) = (unsaved.clone(), [new.0, gone.0, changed.0]);
        let encoding = spawn_blocking(move || {
            for (part, sender) in [Part::New, Part::Gone, Part::Changed]
                .into_iter()
                .zip(senders)
            {
                let send = |write| _ = sender.send(write);
                tables::prepare(&rows.changes, part, &send);
                history::prepare(&rows.posted, part, &send);
            }
        });
        erasures::begin(&mut session, &unsaved.posted.erased).await?;
        run_all(&mut session, &mut new.1).await?;
        let (gone, changed) = (gone.1, changed.1);
        Ok(Save {
            session,
            unsaved,
            first_step,
            encoding,
            gone,
            changed,
        })
    }

    /// The next save may begin after this. Before it, one of that save's new rows could meet a row that is yet to go.
    pub async fn delete(&mut self) -> Result<()> {
        run_all(&mut self.session, &mut self.gone).await
    }

    /// `sum` is the checksum at the head that it has locked.
    pub async fn end(mut self, sum: Sum, keys: &Arc<Keys>, firm: &str) -> Result<()> {
        self.delete().await?;
        let (session, unsaved, checksum) = (&mut self.session, self.unsaved, Checksum(keys));
        let (own_keys, rows) = (keys.clone(), unsaved.clone());
        let sum = spawn_blocking(move || Checksum(&own_keys).follow(sum, &rows.changes.balances));
        run_all(session, &mut self.changed).await?;
        self.encoding.await.map_err(cut_short)?;
        follow(session, &unsaved, firm).await?;
        let sum = sum.await.map_err(cut_short)?;
        checksum.write(session, &unsaved.head, sum).await?;
        let rounds = [self.first_step - 1, unsaved.step].map(|it| it / STEPS_IN_A_GATHERING);
        spawn_blocking(move || drop(unsaved));
        if session.either(rounds[0] != rounds[1], true) {
            tallies::gather(session).await?;
        }
        self.session.commit().await
    }
}

async fn run_all(session: &mut Session, writes: &mut UnboundedReceiver<Write>) -> Result<()> {
    while let Some(write) = writes.recv().await {
        write.run(session).await?;
    }
    Ok(())
}

/// Brings up to date what depends on the rows, and moves the head.
async fn follow(session: &mut Session, unsaved: &Unsaved, firm: &str) -> Result<()> {
    let Unsaved {
        head,
        changes,
        posted,
        trust,
        ..
    } = unsaved;
    super::addresses::close_blocks(session, &changes.addresses).await?;
    // Before an erased customer's name is deleted as replaced, so that it is noted as erased.
    erasures::erase(session, &posted.erased).await?;
    erasures::follow_deals(
        session,
        &changes.transfers,
        &posted.erased,
        head.close_time_ms,
    )
    .await?;
    tables::follow(session, changes).await?;
    super::remittances::follow(session, posted, firm).await?;
    if let Some(trust) = trust {
        let params = vec![encode(trust).as_str().into()];
        session
            .execute("UPDATE network SET trust = $1", params)
            .await?;
    }
    let params = vec![head.last.sequence.into(), encode(&**head).as_str().into()];
    session
        .execute("UPDATE posted_head SET ledger = $1, body = $2", params)
        .await
}

fn cut_short(failure: JoinError) -> DatabaseError {
    DatabaseError::Unexpected(format!("a save that was cut short: {failure}"))
}

/// Excludes other transactions that save, until this one ends.
pub async fn lock_head(session: &mut Session) -> Result<Head> {
    let sql = format!(
        "SELECT body FROM posted_head {}",
        session.either("FOR UPDATE", "")
    );
    let (body,): (String,) = session.one(&sql, vec![]).await?;
    decode(&body)
}
