//! A firm's PostgreSQL: a primary with its default durability, and a standby that streams from it.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder};
use std::os::unix::fs::{DirBuilderExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use rustix::process::{Signal, geteuid};

use super::program::{Server, output_of};
use crate::gateways::patience::eventually;

const VERSIONS: &str = "/usr/lib/postgresql";
const PRIMARY: usize = 0;
const STANDBY: usize = 1;
const ROLES: [&str; 2] = ["primary", "standby"];

/// PostgreSQL's programs on this machine.
#[derive(Clone)]
pub struct Installation {
    programs: PathBuf,
    /// The user and group to run them as, since they refuse to run as root.
    user: Option<(u32, u32)>,
}

impl Installation {
    pub async fn find() -> anyhow::Result<Installation> {
        let versions = fs::read_dir(VERSIONS).into_iter().flatten().flatten();
        let newest = versions.map(|it| it.path().join("bin")).max();
        let programs = std::env::var_os("POSTGRES_BIN")
            .map(PathBuf::from)
            .or(newest);
        let programs = programs.with_context(|| {
            format!("gateways need PostgreSQL, which is not in {VERSIONS}; set POSTGRES_BIN to its programs' folder")
        })?;
        let id = async |flag| {
            let mut id = Command::new("id");
            id.args([flag, "postgres"]);
            anyhow::Ok(output_of(id).await?.trim().parse()?)
        };
        let user = match geteuid().is_root() {
            true => Some((id("-u").await?, id("-g").await?)),
            false => None,
        };
        Ok(Installation { programs, user })
    }

    fn command(&self, name: &str, arguments: &[&str]) -> Command {
        let mut command = Command::new(self.programs.join(name));
        command.args(arguments).current_dir("/");
        if let Some((user, group)) = self.user {
            command.uid(user).gid(group);
        }
        command
    }
}

pub struct Database {
    installation: Installation,
    /// Each by its place in [`ROLES`].
    ports: [u16; 2],
    /// The URL of one that the lab does not run. It then starts neither server.
    elsewhere: Option<String>,
    servers: [Mutex<Server>; 2],
}

impl Database {
    /// Its servers' folders and logs get names that begin like `data` and `log`.
    pub async fn start(
        installation: Installation,
        ports: [u16; 2],
        elsewhere: Option<String>,
        settings: &BTreeMap<String, String>,
        data: &Path,
        log: &Path,
    ) -> anyhow::Result<Database> {
        let database = Database {
            installation,
            ports,
            elsewhere,
            // It writes nothing more, as if killed, but leaves no children and no shared memory behind.
            servers: ROLES.map(|_| Mutex::new(Server::killed_by(Signal::QUIT))),
        };
        for (place, (role, _)) in database.servers().enumerate() {
            let data = format!("{}-{role}", data.display());
            database.make_folder(place, &data).await?;
            let port = ports[place].to_string();
            let arguments = ["-D", &data, "-p", &port, "-h", "127.0.0.1", "-k", ""];
            let mut server = database.installation.command("postgres", &arguments);
            server.args(settings.iter().map(|(name, it)| format!("--{name}={it}")));
            let log = format!("{}-{role}.log", log.display());
            database.servers[place].lock().start(server, log.as_ref())?;
            let answers = eventually(|| database.ask(place, "SELECT 1"));
            answers.await.with_context(|| format!("see {log}"))?;
        }
        Ok(database)
    }

    /// Each with its role.
    pub fn servers(&self) -> impl Iterator<Item = (&str, &Mutex<Server>)> {
        let servers = ROLES.into_iter().zip(&self.servers);
        servers.filter(|_| self.elsewhere.is_none())
    }

    async fn make_folder(&self, place: usize, data: &str) -> anyhow::Result<()> {
        DirBuilder::new().mode(0o700).create(data)?;
        let (user, group) = self.installation.user.unzip();
        chown(data, user, group)?;
        let (program, arguments) = match place {
            PRIMARY => ("initdb", "-U trellis -A trust -E UTF8 --no-locale".into()),
            _ => (
                "pg_basebackup",
                format!("-d {} -R -c fast -C -S standby", self.url_of(PRIMARY)),
            ),
        };
        let mut command = self
            .installation
            .command(program, &["-D", data, "--no-sync"]);
        command.args(arguments.split(' '));
        output_of(command).await.map(drop)
    }

    /// For both servers, at these ports of loopback.
    pub fn url([primary, standby]: [u16; 2]) -> String {
        format!("postgres://trellis@127.0.0.1:{primary},127.0.0.1:{standby}/postgres")
    }

    fn url_of(&self, place: usize) -> String {
        format!(
            "postgres://trellis@127.0.0.1:{}/postgres",
            self.ports[place]
        )
    }

    /// Asks whichever server can be written to. Each row is a line, with `|` between its cells.
    pub async fn query(&self, sql: &str) -> anyhow::Result<String> {
        let url = Database::url(self.ports) + "?target_session_attrs=read-write";
        self.psql(self.elsewhere.as_ref().unwrap_or(&url), sql)
            .await
    }

    async fn ask(&self, place: usize, sql: &str) -> anyhow::Result<String> {
        ensure!(
            self.elsewhere.is_none(),
            "the lab cannot strike a database that it does not run"
        );
        self.psql(&self.url_of(place), sql).await
    }

    async fn psql(&self, url: &str, sql: &str) -> anyhow::Result<String> {
        let arguments = [url, "-XAtq", "-v", "ON_ERROR_STOP=1", "-c", sql];
        output_of(self.installation.command("psql", &arguments)).await
    }

    /// Finishes the work that loading the customers has left, which a real firm did long ago.
    pub async fn come_to_rest(&self) -> anyhow::Result<()> {
        self.query("VACUUM ANALYZE").await?;
        self.query("CHECKPOINT").await?;
        if self.elsewhere.is_some() {
            return Ok(());
        }
        let written = self.query("SELECT pg_current_wal_lsn()").await?;
        let has_it = format!("SELECT pg_last_wal_replay_lsn() >= '{}'", written.trim());
        eventually(|| async {
            let has_it = self.ask(STANDBY, &has_it).await?;
            ensure!(has_it.trim() == "t", "the standby has not caught up");
            Ok(())
        })
        .await
    }

    pub async fn cut_off_standby(&self) -> anyhow::Result<()> {
        self.ask(STANDBY, "ALTER SYSTEM SET primary_conninfo = ''")
            .await?;
        self.ask(STANDBY, "SELECT pg_reload_conf()").await.map(drop)
    }

    pub fn kill_primary(&self) {
        tokio::task::block_in_place(|| self.servers[PRIMARY].lock().kill());
    }

    pub async fn promote_standby(&self) -> anyhow::Result<()> {
        let promoted = self.ask(STANDBY, "SELECT pg_promote()").await?;
        ensure!(
            promoted.trim() == "t",
            "the standby was not promoted in a minute"
        );
        Ok(())
    }
}
