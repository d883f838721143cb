//! Moving books that held their customers' money in outputs onto an account. Nothing else knows their tables.
//!
//! | Step | module | If the gateway dies after it |
//! | --- | --- | --- |
//! | Open the account | | The old program still runs |
//! | Check the books against the ledgers, and build a base for a trial | `rereading`, `doubts`, `witness` | The old program still runs |
//! | Set the old tables aside | `schema` | No old program runs, and the tables never change again |
//! | Follow the ledgers that the books lack, and sweep | `tail`, `sweeping` | That was only in memory, and is done again |
//! | Write the base | `export` | The next start finds it, or writes another |
//! | Convert history, and drop the old tables | `hindsight`, `history` | The books load the base like any empty ones |
//!
//! The sweep comes before the base because it ends every old copy's power to pay. Books that have then seen no spend but
//! their own know of every key that has paid.

mod context;
mod doubts;
mod events;
mod export;
mod hindsight;
mod history;
mod losses;
mod misread;
mod rereading;
mod reviews;
mod rows;
mod schema;
mod sweeping;
mod tail;
mod witness;

use trellis_books::records::Carried;
use trellis_client::Client;

pub use self::context::IfInDoubt;
use self::context::Upgrade;
use self::export::Export;
use self::hindsight::Hindsight;
use self::losses::Losses;
use self::tail::Tail;
use crate::account::{self, BaseWriter, Beginning, Network};
use crate::clock::now_ms;
use crate::config::Config;
use crate::database::{Database, Session};
use crate::error::SetupError;
use crate::policy::upgraded_policy;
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
    let accounts = network.survey().await?.accounts.into_iter();
    let openings = accounts.map(|it| it.profile.opened_after.0);
    let upgrade = Upgrade {
        before_accounts: openings.fold(opening.head.last.sequence, u64::min),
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
            tail.catch_up().await?;
            // What cannot be carried must stop the upgrade while the old program still runs.
            self.policy(&tail, true)?;
            self.build_base(&mut session, &mut tail, if_in_doubt)
                .await?;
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

        let items = match tail.ledger == base.ledger {
            true => Vec::new(),
            false => {
                BaseWriter::new(&self.network, &self.seeds, &self.opening)
                    .read_items(base)
                    .await
            }
        };
        let mut session = schema::lock(self.database).await?;
        if tail.ledger > base.ledger {
            tail = Tail::load(&mut session, self).await?;
        }
        tail.learn(Hindsight::new(&mut session, items).await?);
        tail.advance_to(base.ledger).await?;
        // Not before, since an old gateway that still runs would write to those new tables that have old names.
        session.migrate().await?;
        history::convert(&mut session, &tail, base.ledger).await?;
        schema::drop_old_tables(&mut session).await?;
        Ok(session.commit().await?)
    }

    async fn sweep_and_offer<'a>(
        &'a self,
        tail: &mut Tail<'a>,
        writer: &mut BaseWriter<'_>,
        if_in_doubt: IfInDoubt,
    ) -> Result<(), SetupError> {
        sweeping::sweep_all(tail, if_in_doubt).await?;
        tracing::info!(ledger = tail.ledger, "the customers' outputs are swept");
        let mut session = schema::lock(self.database).await?;
        let mut items = self.build_base(&mut session, tail, if_in_doubt).await?;
        session.commit().await?;
        items.insert(0, self.policy(tail, false)?);
        writer.offer(tail.ledger, items);
        Ok(())
    }

    fn policy(&self, tail: &Tail, is_trial: bool) -> Result<Carried, SetupError> {
        upgraded_policy(
            self.network.config,
            &self.seeds.first(),
            &tail.assets,
            is_trial,
        )
    }

    /// The books as the tail's ledger left them, unless they are in doubt.
    async fn build_base<'a>(
        &'a self,
        session: &mut Session,
        tail: &mut Tail<'a>,
        if_in_doubt: IfInDoubt,
    ) -> Result<Vec<Carried>, SetupError> {
        doubts::settle(session, self, tail, if_in_doubt).await?;
        if tail.has_lost != Losses::read(session).await?.are_any {
            // The credits that it has passed need reviews after all.
            let ledger = tail.ledger;
            *tail = Tail::load(session, self).await?;
            tail.advance_to(ledger).await?;
        }
        Ok(Export::read(session, tail).await?.items)
    }
}
