//! The books: everything that a gateway knows, and every transaction on it.
//!
//! Two kinds of transaction touch money. [`orders`] signs payments and holds their inputs, and [`posting`] applies
//! ledgers. Each kind has one lock, so transactions of a kind happen one after another, also across gateways. Batching
//! makes that fast enough (`journal/gateway-books.md`).
//!
//! On PostgreSQL one of each kind may run at once, since they change different rows. Signing adds payments, and holds
//! outputs that are free. Posting settles payments that were committed before their ledger closed, removes or frees the
//! outputs that those held, and adds new ones. Only a spend by someone else with the seed takes a free output away, and
//! a payment signed for that output then simply expires. On SQLite every transaction excludes all others.

mod alarms;
mod assets;
mod audit_log;
mod awaited;
mod bulk;
mod coins;
mod compliance;
mod customers;
mod doubts;
mod fingerprint;
mod fingerprint_file;
mod forgotten;
mod freezes;
mod grants;
mod inquiries;
mod key_prefix;
mod mark;
mod moving;
mod orders;
mod particulars;
mod policy;
mod posting;
mod predecessors;
mod queues;
mod refunds;
mod replay;
mod reports;
mod rotation;
mod rows;
mod rules;
mod search;
mod statement;
#[cfg(test)]
mod tests;
mod totals;
mod twins;
mod verdicts;
mod withheld;
mod witness;

use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use base64::prelude::{BASE64_STANDARD, Engine};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use trellis_ledger::trust::TrustMap;
use trellis_ledger::{AssetRules, Genesis, Hash, PublicKey, Rulebook};

pub use self::alarms::{Alarms, Standing};
use self::audit_log::AuditLog;
use self::bulk::Bulk;
use self::fingerprint_file::FingerprintFile;
use self::mark::{Mark, Witness};
pub use self::orders::{
    Claim, Countersign, Decision, DeskLeg, Freezing, Lease, Order, Origin, Pay, Recipient,
    Reservation, Reserve, Sweep,
};
use self::policy::Policy;
pub use self::posting::{AppliedLedger, OtherBooks, Rescan, Unannounced};
pub use self::replay::{ReplayRequest, Replayed, WebhookPage};
pub use self::rows::{
    AnnouncementRow, CustomerRow, EventRow, Holder, OutboxRow, OutputRow, Particulars, PaymentRow,
    Progress, RateRow,
};
pub use self::search::{PaymentFilter, PaymentPage};
pub use self::statement::{Line, Period, Statement};
pub use self::withheld::Fate;
pub use self::witness::BEACON;
use crate::SetupError;
use crate::clock::{Moment, Pulse};
use crate::config::Compliance;
use crate::database::{Cell, Database, DatabaseError, Result, Session};
use crate::keys::Keys;
use crate::money::{AssetName, Assets};
use crate::seeds::Seeds;

pub struct Books {
    database: Database,
    /// The first seed's. Ids come from them, and so never change.
    keys: Arc<Keys>,
    seeds: Seeds,
    genesis: Genesis,
    network: Hash,
    assets: Assets,
    /// Whether to record events for a webhook.
    has_webhook: bool,
    started: Moment,
    pulse: Pulse,
    mark: Mark,
    /// Beside that mark, for an operator's commands, which have no witness.
    decisions_mark: Mark,
    fingerprint_file: FingerprintFile,
    /// An operator's command has none.
    witness: OnceLock<Witness>,
    /// Whether this gateway still waits to learn that the books are no older ones.
    is_unsure: AtomicBool,
    /// Whether it waits to learn that from the beacon.
    asks_the_beacon: AtomicBool,
    /// Whether this gateway started with a file that brought back a grant.
    has_older_file: AtomicBool,
    policy: Option<Policy>,
    /// Stands for the rules that this gateway has put in force. An operator's command has none.
    rules: OnceLock<String>,
    audit_log: AuditLog,
    bulk: Bulk,
    totals: totals::Totals,
}

/// Whose books a gateway expects to find.
pub struct Owner {
    pub network: Hash,
    pub firm: String,
    pub keys: Arc<Keys>,
    pub seed_file: PathBuf,
    pub has_webhook: bool,
    pub compliance: Option<Compliance>,
    /// It signs nothing until the books have a ledger that closed since.
    pub started_ms: u64,
    pub last_ledger_file: PathBuf,
}

/// Where new books begin.
pub struct Opening {
    pub genesis: Genesis,
    /// The last ledger that the books leave out.
    pub ledger: u64,
    pub trust: Trust,
}

/// A trust map that has been verified.
#[derive(Clone)]
pub struct Trust {
    /// A ledger that left it in force.
    pub ledger: u64,
    pub map: TrustMap,
}

#[derive(Serialize, sqlx::FromRow)]
struct OwnerRow {
    #[sqlx(try_from = "Cell")]
    network: Hash,
    firm: String,
    #[sqlx(try_from = "Cell")]
    gateway_key: PublicKey,
    genesis: String,
}

#[derive(Serialize, sqlx::FromRow)]
struct TrustRow {
    #[sqlx(try_from = "Cell")]
    ledger: u64,
    map: String,
}

impl Books {
    /// `opening` is awaited only if the database is new, so existing books open while no node is up.
    pub async fn open(
        database: Database,
        owner: Owner,
        opening: impl Future<Output = std::result::Result<Opening, SetupError>>,
    ) -> std::result::Result<Books, SetupError> {
        let started = Moment::at(owner.started_ms);
        // Before the database is looked at, so that the mark says nothing of what a twin does meanwhile.
        let path = &owner.last_ledger_file;
        let mark = Mark::open(path).map_err(|error| SetupError::file(path, error))?;
        let beside = path.with_added_extension("decisions");
        let decisions_mark =
            Mark::open(&beside).map_err(|error| SetupError::file(&beside, error))?;
        let beside = path.with_added_extension("fingerprint");
        let fingerprint_file =
            FingerprintFile::open(&beside).map_err(|error| SetupError::file(&beside, error))?;
        let found = match migrate(&database).await? {
            Some(found) => found,
            None => found(&database, &owner, &mark, opening.await?).await?,
        };
        for (is_same, what) in [
            (found.network == owner.network, "network"),
            (found.firm == owner.firm, "firm"),
            (found.gateway_key == owner.keys.identity().public(), "seed"),
        ] {
            if !is_same {
                return Err(SetupError::OtherBooks(what));
            }
        }
        let genesis: Genesis = from_text(&found.genesis)?;
        let assets = database
            .read()
            .await?
            .query("SELECT * FROM assets ORDER BY asset", vec![])
            .await?;
        let assets = Assets::new(assets);
        let policy = Policy::load(
            owner.compliance.as_ref(),
            &assets,
            &mut database.read().await?,
        )
        .await?;
        let books = Books {
            seeds: Seeds::new(owner.seed_file, owner.keys.clone()),
            policy,
            rules: OnceLock::new(),
            audit_log: AuditLog::new(path.with_added_extension("audit")),
            bulk: Bulk::default(),
            database,
            keys: owner.keys,
            assets,
            genesis,
            network: owner.network,
            has_webhook: owner.has_webhook,
            started,
            pulse: Pulse::default(),
            mark,
            decisions_mark,
            fingerprint_file,
            asks_the_beacon: AtomicBool::new(false),
            has_older_file: AtomicBool::new(false),
            totals: Default::default(),
            witness: OnceLock::new(),
            is_unsure: AtomicBool::new(false),
        };
        books.read_seeds().await?;
        Ok(books)
    }

    /// Says where to download a ledger again, if a flood of deposits in it still waits.
    pub fn with_nodes(self, nodes: Vec<trellis_client::Client>) -> Books {
        Books {
            bulk: Bulk::new(nodes),
            ..self
        }
    }

    pub fn seeds(&self) -> &Seeds {
        &self.seeds
    }

    pub fn pulse(&self) -> &Pulse {
        &self.pulse
    }

    pub fn network(&self) -> Hash {
        self.network
    }

    /// How long after it is signed a payment expires. Half of what the charter allows leaves room for clocks to differ.
    pub fn lifetime_ms(&self) -> u64 {
        self.genesis.charter.max_lifetime_ms / 2
    }

    pub async fn progress(&self) -> Result<Progress> {
        self.database
            .read()
            .await?
            .one("SELECT * FROM progress", vec![])
            .await
    }

    /// How far the books have come, and the trust map at that point. A follower asks whenever it starts again,
    /// which it has to after a restore, so this is where one is noticed.
    pub async fn bookmark(&self) -> Result<(Progress, Trust)> {
        let mut session = self.database.transaction().await?;
        let progress = lock_for_posting(&mut session).await?;
        let TrustRow { ledger, map } = session.one("SELECT * FROM trust", vec![]).await?;
        self.check_for_restore(&mut session).await?;
        self.reload_assets(&mut session).await?;
        session.commit().await?;
        self.note_progress(&progress);
        Ok((
            progress,
            Trust {
                ledger,
                map: from_text(&map)?,
            },
        ))
    }
}

/// Excludes other transactions that post, until this one ends.
async fn lock_for_posting(session: &mut Session) -> Result<Progress> {
    let sql = session.either(
        "SELECT * FROM progress FOR UPDATE",
        "SELECT * FROM progress",
    );
    session.one(sql, vec![]).await
}

/// A transaction that excludes other gateways that are starting, before there is a row to lock.
async fn setup_transaction(database: &Database) -> Result<Session> {
    let mut session = database.transaction().await?;
    session
        .execute(
            session.either("SELECT 1 FROM pg_advisory_xact_lock(5526092)", "SELECT 1"),
            vec![],
        )
        .await?;
    Ok(session)
}

/// Brings the schema up to date, and says whose the books are.
async fn migrate(database: &Database) -> Result<Option<OwnerRow>> {
    let mut session = setup_transaction(database).await?;
    session.migrate().await?;
    let owner = session.first("SELECT * FROM owner", vec![]).await?;
    session.commit().await?;
    Ok(owner)
}

async fn found(
    database: &Database,
    owner: &Owner,
    mark: &Mark,
    opening: Opening,
) -> Result<OwnerRow> {
    let mut session = setup_transaction(database).await?;
    if let Some(founded_meanwhile) = session.first("SELECT * FROM owner", vec![]).await? {
        return Ok(founded_meanwhile);
    }
    let row = OwnerRow {
        network: owner.network,
        firm: owner.firm.clone(),
        gateway_key: owner.keys.identity().public(),
        genesis: to_text(&opening.genesis),
    };
    let rulebook = opening.genesis.rulebook();
    session.insert("owner", &[&row]).await?;
    save_assets(&mut session, &rulebook, 0).await?;
    session
        .insert(
            "progress",
            &[Progress {
                ledger: opening.ledger,
                rulebook: rulebook.hash(),
                ..Progress::default()
            }],
        )
        .await?;
    save_trust(&mut session, &opening.trust).await?;
    let sql = "INSERT INTO watch (id, founded_in, seem_first) VALUES (1, $1, 1)";
    let boot = mark::this_boot(&owner.keys);
    session.execute(sql, vec![boot.as_str().into()]).await?;
    if mark.get() > 0 {
        let what = "The books are new, but this gateway has had others. Check `database`.";
        rows::suspect_restore(&mut session, vec![what.into()]).await?;
    }
    session.commit().await?;
    Ok(row)
}

#[derive(Serialize)]
struct AssetRow {
    #[serde(flatten)]
    name: AssetName,
    least_amount: u64,
    freezers: String,
    freezable: u8,
    from_rulebook: Hash,
    as_of: u64,
}

/// The addresses that can freeze the asset by themselves.
fn freezers(rules: &AssetRules) -> String {
    let keys = rules
        .issuer
        .keys
        .iter()
        .filter(|_| rules.freezable && rules.issuer.need == 1);
    Vec::from_iter(keys.map(PublicKey::address)).join(" ")
}

async fn save_assets(session: &mut Session, rulebook: &Rulebook, as_of: u64) -> Result<()> {
    let from_rulebook = rulebook.hash();
    let to_row = |name: AssetName| AssetRow {
        least_amount: rulebook.junk.min_amount(name.asset),
        freezers: freezers(&rulebook.assets[usize::from(name.asset)]),
        freezable: rulebook.assets[usize::from(name.asset)].freezable.into(),
        from_rulebook,
        name,
        as_of,
    };
    let rows = Vec::from_iter(AssetName::all_of(rulebook).into_iter().map(to_row));
    // A gateway that is behind must not undo what another has learned.
    let update = "ON CONFLICT (asset) DO UPDATE SET least_amount = excluded.least_amount, freezers = excluded.freezers, as_of = excluded.as_of,
        freezable = excluded.freezable, from_rulebook = excluded.from_rulebook WHERE excluded.as_of > assets.as_of";
    session.upsert("assets", &rows, update).await
}

async fn save_trust(session: &mut Session, trust: &Trust) -> Result<()> {
    session.execute("DELETE FROM trust", vec![]).await?;
    session
        .insert(
            "trust",
            &[TrustRow {
                ledger: trust.ledger,
                map: to_text(&trust.map),
            }],
        )
        .await
}

fn to_text(item: &impl BorshSerialize) -> String {
    BASE64_STANDARD.encode(trellis_ledger::encode(item))
}

fn from_text<T: BorshDeserialize>(text: &str) -> Result<T> {
    let item = BASE64_STANDARD
        .decode(text)
        .ok()
        .and_then(|bytes| borsh::from_slice(&bytes).ok());
    item.ok_or_else(|| DatabaseError::Unexpected("a damaged genesis or trust map".into()))
}
