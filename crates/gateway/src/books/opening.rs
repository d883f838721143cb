//! Opening books, and founding them if the database is empty.

use std::sync::Arc;

use serde_json::json;
use tokio::task::JoinSet;
use trellis_books::rows::Head;
use trellis_ledger::{Genesis, Hash};

use super::Books;
use super::admission::admit;
use super::audit_chain::Chain;
use super::audit_log::AuditLog;
use super::checksum::{Checksum, Sum};
use super::details::Details;
use super::details_cache::DetailsCache;
use super::loading::read_head;
use super::memory::{Progress, Proven, Trust};
use super::network::{read_proven, save_assets};
use super::putting_back::PuttingBack;
use super::review_ids::ReviewIds;
use super::saving::Saver;
use super::tables::{decode, encode};
use super::unkept::Unkept;
use super::whose::Whose;
use super::working::WorkingSet;
use crate::SetupError;
use crate::database::{self, Database, Session};
use crate::keys::Keys;
use crate::seeds::Seeds;

/// Whose books a gateway expects to find.
pub struct Owner {
    pub network: Hash,
    pub firm: String,
    pub seeds: Seeds,
    pub audit_mark_file: std::path::PathBuf,
    pub has_compliance: bool,
}

impl Owner {
    /// Its name keeps it from other books that may use the same folder.
    fn spare_file(&self) -> std::path::PathBuf {
        let whose = trellis_ledger::encode(&(self.network, &self.firm));
        let name = self.seeds.first().id("books", "spare copy", &whose);
        (self.audit_mark_file.with_file_name("spare")).join(name + ".sqlite")
    }
}

/// Where new books begin.
pub struct Opening {
    pub genesis: Genesis,
    pub head: Head,
    pub trust: Trust,
}

impl Books {
    /// For tests and benchmarks, which post their own ledgers from the genesis on.
    pub async fn open_unserved(
        location: &str,
        seed: &[u8; 32],
        genesis: Genesis,
        head: Head,
    ) -> Result<Books, SetupError> {
        let owner = Owner {
            network: genesis.hash(),
            firm: String::new(),
            seeds: Seeds::of(seed),
            audit_mark_file: Default::default(),
            has_compliance: false,
        };
        let trust = Trust {
            ledger: 0,
            map: genesis.map.clone(),
        };
        Books::open(Database::new(location)?, owner, async |_| {
            Ok(Opening {
                genesis,
                head,
                trust,
            })
        })
        .await
    }

    /// `opening` is called only if the database is new, so existing books open while no node is up.
    pub async fn open(
        database: Database,
        owner: Owner,
        opening: impl AsyncFnOnce(&Seeds) -> Result<Opening, SetupError>,
    ) -> Result<Books, SetupError> {
        let keys = owner.seeds.first();
        let whose = Whose {
            network: owner.network,
            firm: &owner.firm,
            keys: &keys,
        };
        if !database.is_salvage() {
            if database.is_postgres() {
                whose
                    .refuse_second_books(&mut database.read().await?)
                    .await?;
            }
            admit_or_found(&database, &owner, opening).await?;
        }
        let database = database.guarded().with_spare(owner.spare_file());
        let mut session = database.read().await?;
        let sql = "SELECT firm, gateway_key, genesis FROM network";
        let (firm, key, genesis): (String, String, String) = session.one(sql, vec![]).await?;
        let genesis = decode::<Genesis>(&genesis)?;
        if let Some(what) = whose.differs_from(&firm, &key, &genesis) {
            return Err(SetupError::OtherBooks(what));
        }
        let head = Arc::new(read_head(&mut session).await?);
        let (trust, rulebook) = read_proven(&mut session).await?;
        let (working, threads) = WorkingSet::start(&database, owner.network, head.clone());
        let working = Arc::new(working);
        let progress = Arc::new(Progress::new(head.clone()));
        let putting_back = PuttingBack {
            database: database.clone(),
            chain: Chain::new(&database, &keys, owner.audit_mark_file),
        };
        let seeds = Arc::new(owner.seeds);
        let saver = Saver {
            seeds: seeds.clone(),
            putting_back: putting_back.clone(),
            database: database.clone(),
            firm: firm.clone(),
            keys: keys.clone(),
            working: working.clone(),
            progress: progress.clone(),
        };
        let mut tasks = JoinSet::from_iter([saver.run()]);
        tasks.spawn(threads);
        let audit_log = AuditLog::new(putting_back.clone(), &firm, owner.has_compliance);
        Ok(Books {
            firm,
            address: head.address,
            audit_log,
            putting_back,
            erasure_finished: Default::default(),
            details: Details::new(
                &database,
                DetailsCache::new(&database, &working.position, &progress),
            ),
            keys,
            seeds,
            genesis,
            network: owner.network,
            unkept: Unkept::read(&mut session).await?,
            review_ids: ReviewIds::read(&mut session, database.spare()).await?,
            proven: Proven::new(trust, rulebook),
            progress,
            sieve: Default::default(),
            working,
            saver: tasks.into(),
            database,
        })
    }
}

async fn admit_or_found(
    database: &Database,
    owner: &Owner,
    opening: impl AsyncFnOnce(&Seeds) -> Result<Opening, SetupError>,
) -> Result<(), SetupError> {
    let mut session = admit(database).await?;
    let is_founded = is_founded(&mut session).await?;
    database.commit_admission(session).await?;
    if !is_founded {
        let opening = opening(&owner.seeds).await?;
        let mut session = admit(database).await?;
        found(&mut session, &owner.firm, &owner.seeds.first(), &opening).await?;
        database.commit_admission(session).await?;
    }
    Ok(())
}

async fn is_founded(session: &mut Session) -> database::Result<bool> {
    let row: Option<()> = session.first("SELECT 1 FROM posted_head", vec![]).await?;
    Ok(row.is_some())
}

/// It changes nothing if another gateway has been first.
pub(super) async fn found(
    session: &mut Session,
    firm: &str,
    keys: &Keys,
    opening: &Opening,
) -> database::Result<()> {
    if is_founded(session).await? {
        return Ok(());
    }
    let Opening {
        genesis,
        head,
        trust,
    } = opening;
    let rulebook = genesis.rulebook();
    let network = json!({
        "id": 0, "firm": firm, "gateway_key": keys.identity().public().address(),
        "genesis": encode(genesis), "trust": encode(trust), "rulebook": encode(&rulebook), "rulebook_ledger": 0,
    });
    session.insert("network", &[network]).await?;
    save_assets(session, &rulebook).await?;
    Checksum(keys).write(session, head, Sum::default()).await?;
    let head = json!({ "id": 0, "ledger": head.last.sequence, "body": encode(head) });
    session.insert("posted_head", &[head]).await
}
