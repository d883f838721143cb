//! The simulator holds the rules to their promises over copies in memory. These hold the real copies to what the rules ask of them.

#[path = "../../books/tests/books/network.rs"]
mod network;

use std::path::{Path, PathBuf};
use std::process::Command;

use sqlx::sqlite::SqliteConnectOptions;
use sqlx::{PgPool, SqlitePool};
use tempfile::TempDir;
use trellis_books::records::Chunk;
use trellis_books::{Asked, Change, Flight};
use trellis_ledger::Hash;
use trellis_pages::*;

use self::network::{Gateway, NORTH, Network, controls, text};
use crate::{DiskFolder, Postgres, Sqlite};

const NUMBER: &str = "+12025550142";

/// A database that can be backed up and restored.
trait Site {
    type Database: Database;
    async fn new(name: &str) -> Self;
    fn database(&self) -> Self::Database;
    async fn back_up(&self);
    async fn restore(&mut self);
}

struct OnSqlite(TempDir, Sqlite);

async fn sqlite_at(path: PathBuf) -> Sqlite {
    let options = SqliteConnectOptions::new()
        .filename(path)
        .create_if_missing(true);
    let (pool, incarnation) = (
        SqlitePool::connect_with(options).await.unwrap(),
        Incarnation(rand::random()),
    );
    Sqlite { pool, incarnation }
}

impl Site for OnSqlite {
    type Database = Sqlite;

    async fn new(_: &str) -> OnSqlite {
        let folder = tempfile::tempdir().unwrap();
        let database = sqlite_at(folder.path().join("books")).await;
        sqlx::raw_sql(Sqlite::SCRIPT)
            .execute(&database.pool)
            .await
            .unwrap();
        OnSqlite(folder, database)
    }

    fn database(&self) -> Sqlite {
        self.1.clone()
    }

    async fn back_up(&self) {
        let backup = sqlx::query("VACUUM INTO ?")
            .bind(self.0.path().join("backup").to_str().map(String::from));
        backup.execute(&self.1.pool).await.unwrap();
    }

    async fn restore(&mut self) {
        self.1 = sqlite_at(self.0.path().join("backup")).await;
    }
}

struct OnPostgres(TempDir, String, Postgres);

fn shell(folder: &Path, command: &str) {
    let status = Command::new("sh")
        .args(["-c", command])
        .current_dir(folder)
        .status();
    assert!(status.unwrap().success(), "{command}");
}

impl Site for OnPostgres {
    type Database = Postgres;

    async fn new(name: &str) -> OnPostgres {
        let (folder, name) = (tempfile::tempdir().unwrap(), format!("pages_{name}"));
        shell(folder.path(), &format!("createdb {name}"));
        let pool = PgPool::connect_lazy(&format!("postgres://localhost/{name}")).unwrap();
        sqlx::raw_sql(Postgres::SCRIPT)
            .execute(&pool)
            .await
            .unwrap();
        OnPostgres(folder, name, Postgres(pool))
    }

    fn database(&self) -> Postgres {
        self.2.clone()
    }

    async fn back_up(&self) {
        shell(self.0.path(), &format!("pg_dump -Fc -f backup {}", self.1));
    }

    async fn restore(&mut self) {
        shell(
            self.0.path(),
            &format!("pg_restore --clean -d {} backup", self.1),
        );
    }
}

struct Twin<D> {
    log: Log<D, DiskFolder>,
    folder: DiskFolder,
    tips: Tips,
}

fn secret() -> LogSecret {
    LogSecret::from_seed(&[7; 32])
}

fn epoch(ledger: u64) -> Epoch {
    Epoch {
        close_time_ms: 200 * ledger,
        ledger,
    }
}

fn item(name: u8, about: About) -> Item {
    Item {
        name: Hash([name; 32]),
        about,
        text: vec![name; 3_000],
    }
}

fn of(id: &str, name: u8, ledger: u64) -> Item {
    item(
        name,
        About::Customer {
            id: text(id),
            read_at: epoch(ledger),
        },
    )
}

fn contact(id: &str, name: u8) -> Item {
    item(
        name,
        About::Contact {
            id: text(id),
            read_at: epoch(1),
            phone: Some(text(NUMBER)),
        },
    )
}

fn ending(id: &str, ledger: u64, contact: Option<Hash>) -> Ending {
    Ending {
        customer: text(id),
        scope: Scope {
            at: epoch(ledger),
            contact,
        },
    }
}

impl<D: Database> Twin<D> {
    async fn start(database: D, path: &Path) -> Twin<D> {
        Twin::with(database, DiskFolder::open(path).unwrap()).await
    }

    async fn with(database: D, folder: DiskFolder) -> Twin<D> {
        let mut log = Log::open(database, folder.clone(), secret(), Process(rand::random()))
            .await
            .unwrap();
        log.pages_at_once = 2;
        Twin {
            log,
            folder,
            tips: Tips::new(),
        }
    }

    async fn exchange(&mut self, request: Request) -> Reply {
        let reply = self.log.exchange(request).await.unwrap();
        self.tips.clone_from(&reply.folder.tips);
        reply
    }

    async fn listen(&mut self) -> Reply {
        self.exchange(Request::default()).await
    }

    async fn try_turn(&mut self, fill: impl FnOnce(&mut Turn)) -> Reply {
        let mut turn = Turn::after(&self.tips, epoch(100), Hash(rand::random()));
        fill(&mut turn);
        self.exchange(Request {
            turn: Some(turn),
            ..Request::default()
        })
        .await
    }

    async fn write(&mut self, items: &[Item], endings: &[Ending]) {
        self.listen().await;
        let fill =
            |turn: &mut Turn| (turn.items, turn.endings) = (vec![items.into()], endings.into());
        assert!(self.try_turn(fill).await.is_committed);
    }

    /// A letter for each of the names from 1 on: present, erased or lost.
    async fn has(&self, count: u8) -> String {
        let names = Vec::from_iter((1..=count).map(|it| Hash([it; 32])));
        let found = find(&self.folder, &secret(), &names).await.unwrap();
        String::from_iter((1..).zip(found).map(|(name, kept)| match kept {
            Kept::Present(text) if text == [name; 3_000] => 'P',
            Kept::Present(_) => '?',
            Kept::Erased(_) => 'E',
            Kept::Lost => 'L',
        }))
    }
}

fn a_flight() -> Flight {
    let mut net = Network::new(0);
    net.accept(&[net.opening(NORTH)]);
    let mut gateway = Gateway::new(&net, NORTH, 1);
    gateway.catch_up(&net).unwrap();
    gateway.write(&Vec::from_iter(
        Chunk::split(1, std::iter::empty()).map(trellis_books::Request::Base),
    ));
    gateway.writer.flights()[0].clone()
}

async fn twins_hear_of_each_others_pages_appends_blocks_and_promises(site: impl Site) {
    let folders = tempfile::tempdir().unwrap();
    let start = async |name: &str| Twin::start(site.database(), &folders.path().join(name)).await;
    let (mut one, mut two, flight) = (start("one").await, start("two").await, a_flight());
    let change = Change::Controls(controls("ann", true, &[]));
    let block = Asked::from(trellis_books::Request::Change { change, since: 3 })
        .block()
        .unwrap();
    two.listen().await;
    let fill = |turn: &mut Turn| {
        turn.items = vec![[contact("ann", 1), of("ann", 2, 1), item(3, About::Firm)].into()];
        (turn.flights, turn.owed) = (vec![flight.clone()], vec![block.clone()]);
    };
    assert!(one.try_turn(fill).await.is_committed);
    let version = one
        .exchange(Request {
            promise: epoch(9),
            ..Request::default()
        })
        .await
        .version;

    let reply = two
        .exchange(Request {
            promise: epoch(8),
            ..Request::default()
        })
        .await;
    assert_eq!(
        (reply.promise, reply.blocks, reply.news.flights[0].1.id),
        (epoch(9), vec![block.clone()], flight.id)
    );
    assert!(reply.twins.iter().any(|it| it.in_step == Some(version)));
    assert_eq!(two.has(4).await, "PPPL");
    let claims = two.folder.claims(&[text("+1"), text(NUMBER)]).unwrap().0;
    assert_eq!(claims, [vec![], vec![(text("ann"), Hash([1; 32]))]]);

    drop(two);
    let mut two = start("two").await;
    assert_eq!(
        two.listen().await.news.flights.len(),
        1,
        "a process that starts hears of all"
    );
    assert!(
        two.try_turn(|turn| turn.forgiven = vec![block.id()])
            .await
            .blocks
            .is_empty()
    );
    two.exchange(Request {
        ended_flights: vec![flight.id],
        ..Request::default()
    })
    .await;
    assert!(start("three").await.listen().await.news.flights.is_empty());
}

async fn a_turn_takes_the_newest_page_and_no_reservation_of_anothers(site: impl Site) {
    let folders = tempfile::tempdir().unwrap();
    let start = async |name: &str| Twin::start(site.database(), &folders.path().join(name)).await;
    let (mut one, mut two) = (start("one").await, start("two").await);
    let fill = |name| move |turn: &mut Turn| turn.items = vec![[item(name, About::Firm)].into()];
    assert!(one.try_turn(fill(1)).await.is_committed);
    let lost = two.try_turn(fill(2)).await;
    assert!(!lost.is_committed && lost.may_write);
    two.listen().await;
    let call = |process, wants_turn| Call {
        process: Process(process),
        in_step: None,
        entry: None,
        wants_turn,
        promise: epoch(0),
        ended_flights: Vec::new(),
        newest: one.tips.last().copied(),
        most_pages: 1,
        wants_all_flights: false,
    };
    let may_write = async |process, wants_turn| {
        let answer = site
            .database()
            .call(&call(process, wants_turn))
            .await
            .unwrap();
        let reserver = answer.twins.iter().find(|it| it.process == Process(1));
        (
            answer.may_write,
            reserver.map(|it| it.silent_ms >= Call::RESERVATION_MS),
        )
    };
    assert!(may_write(1, true).await.0);
    loop {
        let (is_free, has_run_out) = may_write(2, false).await;
        assert_eq!(Some(is_free), has_run_out, "by the database's own clock");
        if is_free {
            break;
        }
    }
    assert!(
        may_write(1, true).await.0 && may_write(1, false).await.0 && may_write(2, false).await.0
    );
    let racing = tokio::join!(one.try_turn(fill(4)), two.try_turn(fill(5)));
    assert!(racing.0.is_committed != racing.1.is_committed);
}

async fn a_restore_gets_back_its_pages_and_keys_but_none_that_an_erasure_has_ended(
    mut site: impl Site,
) {
    let folders = tempfile::tempdir().unwrap();
    let path = |name: &str| folders.path().join(name);
    let (mut one, mut two) = (
        Twin::start(site.database(), &path("one")).await,
        Twin::start(site.database(), &path("two")).await,
    );
    one.write(&[of("ann", 1, 1), of("bea", 2, 1), contact("bea", 3)], &[])
        .await;
    let before = two.listen().await.version.incarnation;
    site.back_up().await;
    one.write(&[of("cy", 4, 1)], &[ending("ann", 5, None)])
        .await;
    one.write(&[of("ann", 5, 5), of("dov", 6, 1)], &[]).await;
    one.write(&[of("bea", 7, 6)], &[ending("bea", 6, Some(Hash([3; 32])))])
        .await;

    site.restore().await;
    assert!(
        site.database()
            .lineages(before, PageName::default(), 1)
            .await
            .is_err()
    );
    assert!(site.database().pages(before, &[]).await.is_err());
    let mut two = Twin::with(site.database(), two.folder).await;
    two.write(
        &[of("ann", 8, 2), of("eli", 9, 2)],
        &[ending("cy", 7, None)],
    )
    .await;
    let mut one = Twin::with(site.database(), one.folder).await;
    assert_eq!(one.listen().await.folder.tips.len(), 2);
    assert_eq!(two.listen().await.folder.last_ending, epoch(7));
    two.write(&[item(10, About::Firm)], &[]).await;
    let mut empty = Twin::start(site.database(), &path("empty")).await;
    for twin in [&mut one, &mut two, &mut empty] {
        assert_eq!(twin.listen().await.folder.tips.len(), 1);
        assert_eq!(twin.has(10).await, "EPEEPPPEPP");
    }
    let now = one.listen().await.version.incarnation;
    let names = Vec::from_iter(
        one.folder
            .lineages(*one.tips.last().unwrap(), 99)
            .await
            .unwrap()
            .iter()
            .map(|it| it.name),
    );
    let keys = site
        .database()
        .pages(now, &names)
        .await
        .unwrap()
        .into_iter()
        .flat_map(|it| it.secrets);
    assert_eq!(
        keys.count(),
        4,
        "those of Bea, Dov and Eli, and Ann's new one"
    );
}

macro_rules! on_both_databases {
    ($($name:ident as $database:literal,)+) => {
        mod on_sqlite {$(
            #[tokio::test]
            async fn $name() {
                super::$name(<super::OnSqlite as super::Site>::new($database).await).await;
            }
        )+}

        mod on_postgres {
            use super::{OnPostgres, Site};

            $(
                #[tokio::test]
                #[ignore = "`scripts/test postgres` starts a server and runs it"]
                async fn $name() {
                    super::$name(OnPostgres::new($database).await).await;
                }
            )+

            #[tokio::test]
            #[ignore = "`scripts/test postgres` starts a server and runs it"]
            async fn a_restore_that_is_under_way_is_not_written_to() {
                super::a_restore_that_is_under_way_is_not_written_to(OnPostgres::new("half").await).await;
            }
        }
    };
}

on_both_databases! {
    twins_hear_of_each_others_pages_appends_blocks_and_promises as "twins",
    a_turn_takes_the_newest_page_and_no_reservation_of_anothers as "turns",
    a_restore_gets_back_its_pages_and_keys_but_none_that_an_erasure_has_ended as "restores",
}

async fn a_restore_that_is_under_way_is_not_written_to(site: OnPostgres) {
    let mut twin = Twin::start(site.database(), &site.0.path().join("folder")).await;
    twin.write(&[of("ann", 1, 1)], &[]).await;
    site.back_up().await;
    let restore = |part: &str| {
        shell(
            site.0.path(),
            &format!("pg_restore -d {} {part} backup", site.1),
        )
    };
    for part in ["--clean --section=pre-data", "--section=data"] {
        restore(part);
        assert!(matches!(
            twin.log.exchange(Request::default()).await,
            Err(Failure::Database(_))
        ));
    }
    restore("--section=post-data");
    twin.write(&[of("ann", 2, 1)], &[]).await;
}

fn files_have(path: &Path, bytes: &[u8]) -> bool {
    match std::fs::read_dir(path) {
        Ok(entries) => entries
            .into_iter()
            .any(|it| files_have(&it.unwrap().path(), bytes)),
        // Fjall makes its journal at full size, and this log fills the first part.
        Err(_) => (std::fs::read(path)
            .unwrap()
            .windows(bytes.len())
            .take(1 << 20))
        .any(|it| it == bytes),
    }
}

#[tokio::test]
async fn an_erasure_leaves_no_key_or_number_in_the_folders_files() {
    let site = OnSqlite::new("").await;
    let path = site.0.path().join("folder");
    let mut twin = Twin::start(site.database(), &path).await;
    twin.write(&[contact("ann", 1), of("ann", 2, 1), of("bea", 3, 1)], &[])
        .await;
    let lockers = twin.folder.lockers(&[text("ann")]).await.unwrap();
    let mut secrets = Vec::from_iter(lockers[0].keys().map(|it| it.secret.0.to_vec()));
    secrets.push(PhoneTag::of(&text(NUMBER)).0.into());
    assert_eq!(secrets.iter().filter(|it| files_have(&path, it)).count(), 3);
    twin.write(&[], &[ending("ann", 2, None)]).await;
    secrets.push(NUMBER.into());
    assert!(!secrets.iter().any(|it| files_have(&path, it)));
    assert_eq!(twin.folder.claims(&[text(NUMBER)]).unwrap().0, [[]]);
    assert_eq!(twin.has(3).await, "EEP");
}

#[tokio::test]
async fn a_folder_counts_the_pages_and_contacts_that_it_lacks_until_they_come() {
    let mut site = OnSqlite::new("").await;
    let (folders, lacks) = (tempfile::tempdir().unwrap(), |it: Reply| {
        (it.folder.lacked_pages, it.folder.lacked_contacts)
    });
    site.back_up().await;
    let mut one = Twin::start(site.database(), &folders.path().join("one")).await;
    one.write(&[contact("ann", 1)], &[]).await;
    site.restore().await;
    let mut two = Twin::start(site.database(), &folders.path().join("two")).await;
    let profiles = vec![ProfileChange {
        customer: text("ann"),
        details: Some(Hash([1; 32])),
    }];
    let posted = Request {
        anchors: Vec::from_iter(one.tips),
        profiles,
        ..Request::default()
    };
    for _ in 0..2 {
        assert_eq!(lacks(two.exchange(posted.clone()).await), (1, 1));
    }
    Twin::with(site.database(), one.folder).await.listen().await;
    assert_eq!(lacks(two.listen().await), (0, 0));
}

#[tokio::test]
async fn a_start_destroys_the_keys_that_a_kill_has_left_behind() {
    let site = OnSqlite::new("").await;
    let (path, keys) = (
        site.0.path().join("folder"),
        site.0.path().join("folder/keys"),
    );
    let mut twin = Twin::start(site.database(), &path).await;
    twin.write(&[contact("ann", 1), of("bea", 2, 1)], &[]).await;
    let unerased = std::fs::read(&keys).unwrap();
    twin.write(&[], &[ending("ann", 2, None)]).await;
    let erased = std::fs::read(&keys).unwrap();
    drop(twin);
    // As if the erasure had not been wiped, and the next write had got no further than its keys.
    std::fs::write(&keys, unerased.repeat(2)).unwrap();
    let twin = Twin::start(site.database(), &path).await;
    assert_eq!(std::fs::read(&keys).unwrap(), erased);
    assert_eq!(twin.folder.claims(&[text(NUMBER)]).unwrap().0, [[]]);
    assert_eq!(twin.has(2).await, "EP");
}

#[tokio::test]
async fn a_folder_whose_keys_are_cut_short_or_damaged_says_so() {
    let site = OnSqlite::new("").await;
    let (path, keys) = (
        site.0.path().join("folder"),
        site.0.path().join("folder/keys"),
    );
    Twin::start(site.database(), &path)
        .await
        .write(&[contact("ann", 1)], &[])
        .await;
    let sound = std::fs::read(&keys).unwrap();
    let claims = DiskFolder::open(&path)
        .unwrap()
        .claims(&[text(NUMBER)])
        .unwrap()
        .0;
    assert_eq!(claims, [[(text("ann"), Hash([1; 32]))]]);
    std::fs::write(&keys, &sound[1..]).unwrap();
    assert!(DiskFolder::open(&path).is_err());
    for place in [0, 40] {
        let mut damaged = sound.clone();
        damaged[place] ^= 1;
        std::fs::write(&keys, damaged).unwrap();
        assert!(
            DiskFolder::open(&path).is_err(),
            "a number would be nobody's"
        );
    }
}
