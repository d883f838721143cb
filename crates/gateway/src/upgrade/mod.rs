//! Moving books that held their customers' money in outputs onto an account. Nothing else knows their tables.
//!
//! | Step | module | If the gateway dies after it |
//! | --- | --- | --- |
//! | Open the account | | The old program still runs |
//! | Set the old tables aside, unless the books may be a backup | `schema`, `doubts` | No old program runs, and the tables never change again |
//! | Follow the ledgers that the books lack, and sweep | `tail`, `sweeping` | That was only in memory, and is done again |
//! | Write the base | `export` | The next start finds it, or writes another |
//! | Convert history, and drop the old tables | `history` | The books load the base like any empty ones |
//!
//! The sweep comes before the base because it ends every old copy's power to pay. Books that have then seen no spend but
//! their own know of every key that has paid.

mod context;
mod doubts;
mod events;
mod export;
mod history;
mod losses;
mod reviews;
mod rows;
mod schema;
mod sweeping;
mod tail;

use trellis_client::Client;

pub use self::context::IfInDoubt;
use self::context::Upgrade;
use self::export::Export;
use self::losses::Losses;
use self::tail::Tail;
use crate::account::{self, BaseWriter, Beginning, Network};
use crate::clock::now_ms;
use crate::config::Config;
use crate::database::Database;
use crate::error::SetupError;
use crate::seeds::Seeds;

/// A command must not begin the upgrade under an old gateway that still runs.
pub async fn refuse_old_books(database: &Database) -> Result<(), SetupError> {
    match schema::has_old_books(database).await? {
        true => Err(SetupError::Config(
            "these books are from before gateways had accounts; see docs/gateway/upgrade.md".into(),
        )),
        false => Ok(()),
    }
}

/// Returns whether the database had old books.
pub async fn run(
    config: &Config,
    database: &Database,
    nodes: &[Client],
    if_in_doubt: IfInDoubt,
) -> Result<bool, SetupError> {
    if !schema::has_old_books(database).await? {
        return Ok(false);
    }
    let began_ms = now_ms();
    let (network, seeds) = (
        Network::reach(config, nodes).await?,
        Seeds::read(&config.seed_file).await?,
    );
    let account = account::find_or_open(&network, &seeds, Beginning::Upgraded).await?;
    if account::beginning_of(&account) == Beginning::Empty {
        return Err(SetupError::Config(
            "a gateway with an empty database has opened this seed's account, so these books cannot become its base; see docs/gateway/upgrade.md".into(),
        ));
    }
    let opening = account::opening_of(&network, &account).await?;
    let upgrade = Upgrade {
        network,
        database,
        seeds,
        opening,
        began_ms,
    };
    match upgrade.run(if_in_doubt).await {
        // A twin that finishes first drops the tables under this one.
        Err(error) if schema::has_old_books(database).await? => Err(error),
        _ => Ok(true),
    }
}

impl Upgrade<'_> {
    async fn run(&self, if_in_doubt: IfInDoubt) -> Result<(), SetupError> {
        let mut writer = BaseWriter::new(&self.network, &self.seeds, &self.opening);
        let found = writer
            .read_up_to(self.network.survey().await?.header.sequence)
            .await?;

        // Until the commit old gateways wait, and a refusal leaves the books as they were.
        let mut session = schema::lock(self.database).await?;
        schema::set_aside(&mut session).await?;
        doubts::check_owner(&mut session, self).await?;
        let mut tail = Tail::load(&mut session, self).await?;
        if found.is_none() {
            loop {
                while tail.close_time_ms < self.began_ms
                    || tail.ledger <= self.opening.head.last.sequence
                {
                    tail.advance().await?;
                }
                doubts::settle(&mut session, self, &tail, if_in_doubt).await?;
                if tail.has_lost == Losses::read(&mut session).await?.are_any {
                    break;
                }
                // The credits that it has passed need reviews after all.
                tail = Tail::load(&mut session, self).await?;
            }
        }
        session.commit().await?;
        tracing::info!("the old tables are set aside");

        let base = match found {
            Some(base) => base,
            None => {
                self.sweep_and_offer(&mut tail, &mut writer, if_in_doubt)
                    .await?;
                writer.finish().await?
            }
        };
        tracing::info!(ledger = base.ledger, "the account has its base");

        let mut session = schema::lock(self.database).await?;
        if tail.ledger > base.ledger {
            tail = Tail::load(&mut session, self).await?;
        }
        while tail.ledger < base.ledger {
            tail.advance().await?;
        }
        // Not before, since an old gateway that still runs would write to those new tables that have old names.
        session.migrate().await?;
        history::convert(&mut session, &tail, base.ledger).await?;
        schema::drop_old_tables(&mut session).await?;
        Ok(session.commit().await?)
    }

    async fn sweep_and_offer(
        &self,
        tail: &mut Tail<'_>,
        writer: &mut BaseWriter<'_>,
        if_in_doubt: IfInDoubt,
    ) -> Result<(), SetupError> {
        sweeping::sweep_all(tail, if_in_doubt).await?;
        tracing::info!(ledger = tail.ledger, "the customers' outputs are swept");
        let mut session = schema::lock(self.database).await?;
        doubts::settle(&mut session, self, tail, if_in_doubt).await?;
        let items = Export::read(&mut session, tail).await?.items;
        session.commit().await?;
        writer.offer(tail.ledger, items);
        Ok(())
    }
}
