//! The one file that configures a node.

use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroU64};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_client::restarts::{self, RestartFileError};
use trellis_ledger::snapshot::Schedule;
use trellis_ledger::trust::Restarts;
use trellis_ledger::{Hash, PublicKey, SecretKey};
use trellis_store::{Archive, Folder, Options};

use crate::api_config::ApiConfig;
use crate::{ArchiveConfig, NodeError, Objects};

/// While indexes forget they are written anew beside the old ones, so for a time they take up to twice their share.
const INDEX_SHARE_DIVISOR: NonZeroU32 = NonZeroU32::new(5).unwrap();

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The hash of the genesis.
    pub network: Hash,
    pub key_file: PathBuf,
    pub data: PathBuf,
    /// `None` is beside `data`. See [`NodeConfig::vote_mark_folder`].
    pub vote_mark: Option<PathBuf>,
    pub override_amnesia_from: Option<u64>,
    pub newest_protocol: Option<u16>,
    #[serde(default)]
    pub links: LinksConfig,
    #[serde(default)]
    pub api: ApiConfig,
    #[serde(default)]
    pub disk: DiskConfig,
    #[serde(default)]
    pub snapshots: SnapshotsConfig,
    #[serde(default)]
    pub archive: ArchiveConfig,
    #[serde(default)]
    pub log: LogConfig,
    /// The file that this was loaded from, from which a running node reloads the API's clients.
    #[serde(skip)]
    pub file: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DiskConfig {
    pub budget_mb: Option<NonZeroU32>,
    /// After a start from a snapshot, the skipped ledgers before this one are left where they are.
    pub fetch_history_from: Option<NonZeroU64>,
}

impl DiskConfig {
    pub(crate) fn budget_bytes(self) -> Option<u64> {
        self.budget_mb.map(|mb| u64::from(mb.get()) << 20)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SnapshotsConfig {
    pub every_ledgers: NonZeroU64,
}

impl Default for SnapshotsConfig {
    fn default() -> SnapshotsConfig {
        SnapshotsConfig {
            every_ledgers: NonZeroU64::new(Schedule::default().ledgers).unwrap_or(NonZeroU64::MAX),
        }
    }
}

impl SnapshotsConfig {
    pub fn schedule(self) -> Schedule {
        Schedule {
            ledgers: self.every_ledgers.get(),
            ..Schedule::default()
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinksConfig {
    /// `None` listens on the address that the trust map gives this node.
    pub listen: Option<SocketAddr>,
    /// `host:port` of nodes to dial whatever their keys.
    pub seeds: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogConfig {
    pub level: LogLevel,
    pub json: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogLevel {
    Error,
    Warn,
    #[default]
    Info,
    Debug,
}

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read or write the configuration {}: {}", .0.display(), .1)]
    File(PathBuf, std::io::Error),
    #[error("{} is not a node's configuration: {}", .0.display(), .1)]
    Syntax(PathBuf, toml::de::Error),
    #[error("the configuration cannot be written as TOML: {0}")]
    Unwritable(#[from] toml::ser::Error),
    #[error("the seed {0:?} needs the form host:port")]
    Seed(String),
}

/// What a written file says of one setting.
struct Note {
    table: &'static str,
    key: &'static str,
    comment: &'static str,
    /// Shown, commented out, when the setting has no value.
    example: &'static str,
}

const NOTES: &[Note] = &[
    Note {
        table: "",
        key: "network",
        comment: "The hash of the genesis. Data folders and peers of any other network are refused.",
        example: "",
    },
    Note {
        table: "",
        key: "key_file",
        comment: "This node's private key. Relative paths start from the folder of this file.",
        example: "",
    },
    Note {
        table: "",
        key: "data",
        comment: "The ledgers, the outputs and the vote journal. One node uses it at a time.",
        example: "",
    },
    Note {
        table: "",
        key: "vote_mark",
        comment: "A small folder that says how far the vote journal has come, so that the node notices if `data` is put back\n\
         from a backup. By default it is beside `data`, and its name ends in `-mark`. It is best on a volume that no\n\
         backup or snapshot covers. Never restore it, and move it if you change this setting.",
        example: "\"/var/lib/trellis-mark\"",
    },
    Note {
        table: "",
        key: "override_amnesia_from",
        comment: "Only for a network that cannot go on without this node, after it lost its vote journal: vote from this\n\
         slot on regardless. It may contradict its earlier votes, which spends one firm of the charter's\n\
         rollback_margin, or of its safety_margin if none of that is left. It acts once, and only\n\
         if it is set after the node has found the loss. The node names the slot in its log and in `trellis status`.",
        example: "1000",
    },
    Note {
        table: "",
        key: "newest_protocol",
        comment: "Offer no version of the protocol above this, even if the program can run it. While this node's firm needs\n\
         it, the network does not move on, so you can try a new program and still go back to the old one.",
        example: "1",
    },
    Note {
        table: "links",
        key: "listen",
        comment: "Where peers connect. By default, this node's address in the trust map.",
        example: "\"0.0.0.0:7400\"",
    },
    Note {
        table: "links",
        key: "seeds",
        comment: "Nodes to dial besides the trust map's, for a node that is new or has been away for long.",
        example: "",
    },
    Note {
        table: "api",
        key: "listen",
        comment: "Where clients connect, and where the console and the metrics are. Beyond loopback it needs the certificate\n\
         below, and a table like this for each client. `printf %s TOKEN | sha256sum` gives the hash.\n\
         On SIGHUP the node reads these tables and the certificate again, so that tokens can be added and revoked without a restart.\n  \
         [[api.clients]]\n  name = \"wallets\"\n  token_sha256 = \"...\"\n  requests_per_s = 2000",
        example: "",
    },
    Note {
        table: "api",
        key: "certificate_file",
        comment: "The API's TLS certificate, followed by the rest of its chain, in PEM.",
        example: "\"api.crt\"",
    },
    Note {
        table: "api",
        key: "certificate_key_file",
        comment: "That certificate's private key, in PEM.",
        example: "\"api.key\"",
    },
    Note {
        table: "api",
        key: "open_test_network",
        comment: "Listen beyond loopback without TLS or tokens. Only for a private test network.",
        example: "",
    },
    Note {
        table: "api",
        key: "allow_origins",
        comment: "Web pages that may call the API, such as \"https://wallet.example\".",
        example: "",
    },
    Note {
        table: "api",
        key: "allow_hosts",
        comment: "On loopback, the host names that the API answers to besides localhost, such as a reverse proxy's.",
        example: "[\"trellis.example\"]",
    },
    Note {
        table: "api",
        key: "require_tokens",
        comment: "Refuse everyone while no client is listed. That is the default with allow_hosts, and on a new machine.",
        example: "true",
    },
    Note {
        table: "api",
        key: "indexes",
        comment: "Keep indexes, to answer for addresses and old payments. By default only watchers do.",
        example: "true",
    },
    Note {
        table: "api",
        key: "index_budget_mb",
        comment: "Indexes that pass this size forget the older half of their ledgers. Balances stay exact, but older history and\n\
         statements must be asked of another node. Without it they get a fifth of `budget_mb` on a node that has that\n\
         and an archive, and otherwise keep all.",
        example: "16384",
    },
    Note {
        table: "disk",
        key: "budget_mb",
        comment: "What `data` may take in all. To stay within it, the node removes old history that its archive has given back, and\n\
         serves it from there. It removes nothing else, and nothing at all without an archive; it then only warns.",
        example: "65536",
    },
    Note {
        table: "disk",
        key: "fetch_history_from",
        comment: "A node that catches up by a snapshot then fetches the ledgers that it skipped. With this it goes no further back\n\
         than this ledger, or than the last few minutes if that is earlier. Indexes then need a budget.",
        example: "470000000",
    },
    Note {
        table: "snapshots",
        key: "every_ledgers",
        comment: "A snapshot is made this often, and sooner under load. It proves nothing unless a quorum has made the same one,\n\
         so change this only together with the other firms.",
        example: "",
    },
    Note {
        table: "archive",
        key: "location",
        comment: "Copy all history to this folder, or to s3://bucket/prefix with credentials, region and endpoint from the usual\n\
         AWS_ variables. It can be audited and restored from without the node. A firm's nodes may share one.",
        example: "\"s3://ledger-history/this-node\"",
    },
    Note {
        table: "archive",
        key: "every_s",
        comment: "How often new ledgers are copied there. The archive lags by up to this long, and ten seconds more.",
        example: "",
    },
    Note {
        table: "log",
        key: "level",
        comment: "One of error, warn, info and debug.",
        example: "",
    },
    Note {
        table: "log",
        key: "json",
        comment: "Write each line as a JSON object.",
        example: "",
    },
];

impl NodeConfig {
    /// The defaults, with the key and the data beside the file.
    pub fn new(network: Hash) -> NodeConfig {
        NodeConfig {
            network,
            key_file: "node.key".into(),
            data: "data".into(),
            vote_mark: None,
            override_amnesia_from: None,
            newest_protocol: None,
            links: LinksConfig::default(),
            api: ApiConfig::default(),
            disk: DiskConfig::default(),
            snapshots: SnapshotsConfig::default(),
            archive: ArchiveConfig::default(),
            log: LogConfig::default(),
            file: None,
        }
    }

    /// The API's settings, with the indexes' share of the disk budget unless they have a budget of their own.
    pub(crate) fn api_within_budget(&self) -> ApiConfig {
        let budget = self
            .disk
            .budget_mb
            .filter(|_| self.archive.location.is_some());
        let share = budget.map(|mb| mb.div_ceil(INDEX_SHARE_DIVISOR));
        ApiConfig {
            index_budget_mb: self.api.index_budget_mb.or(share),
            ..self.api.clone()
        }
    }

    /// The folder of the vote mark: `vote_mark`, or else `data-mark` beside a data folder that is called `data`.
    pub fn vote_mark_folder(&self) -> PathBuf {
        self.vote_mark.clone().unwrap_or_else(|| {
            let data = std::path::absolute(&self.data).unwrap_or_else(|_| self.data.clone());
            let mut name = data.file_name().unwrap_or_default().to_owned();
            name.push("-mark");
            data.with_file_name(name)
        })
    }

    /// Several nodes may be given the same folder, and a key may go on to another network.
    pub(crate) fn own_vote_mark(&self, key: PublicKey) -> PathBuf {
        self.vote_mark_folder()
            .join(format!("{}-{key}", self.network))
    }

    /// Makes the folder of the vote mark if it is not there. That also tells the node that it has not lost its machine.
    pub fn make_vote_mark(&self, key: PublicKey) -> Result<Folder, NodeError> {
        Folder::new(self.own_vote_mark(key))
            .map_err(|error| NodeError::VoteMark(self.vote_mark_folder(), error))
    }

    /// The mark beside the configuration `file` which says that the API requires no tokens.
    pub(crate) fn open_mark(file: &Path) -> PathBuf {
        file.with_extension("open")
    }

    pub(crate) fn store_options(
        &self,
        key: &SecretKey,
        archive: Option<&Arc<Objects>>,
    ) -> Result<Options, NodeError> {
        let mark = self.make_vote_mark(key.public())?;
        Ok(Options {
            vote_mark: Some(Arc::new(mark)),
            snapshots: Some(self.snapshots.schedule()),
            archive: archive.map(|archive| archive.clone() as Arc<dyn Archive>),
            fetch_history_from: self.disk.fetch_history_from.map_or(1, NonZeroU64::get),
            ..Options::new(key)
        })
    }

    /// Relative paths in the file are taken from its folder.
    pub fn load(path: &Path) -> Result<NodeConfig, ConfigError> {
        let text =
            std::fs::read_to_string(path).map_err(|error| ConfigError::File(path.into(), error))?;
        let mut config: NodeConfig =
            toml::from_str(&text).map_err(|error| ConfigError::Syntax(path.into(), error))?;
        let has_port = |seed: &str| {
            seed.rsplit_once(':')
                .is_some_and(|(_, port)| port.parse::<u16>().is_ok())
        };
        if let Some(seed) = config.links.seeds.iter().find(|seed| !has_port(seed)) {
            return Err(ConfigError::Seed(seed.clone()));
        }
        let folder = path.parent().unwrap_or(Path::new(""));
        let tls_files = config
            .api
            .certificate_file
            .iter_mut()
            .chain(&mut config.api.certificate_key_file);
        for path in [&mut config.key_file, &mut config.data]
            .into_iter()
            .chain(&mut config.vote_mark)
            .chain(tls_files)
        {
            *path = folder.join(&path);
        }
        config.archive.start_from(folder);
        config.file = Some(path.into());
        Ok(config)
    }

    /// Those that are installed beside the file.
    pub(crate) fn restarts(&self) -> Result<Restarts, RestartFileError> {
        match self.file.as_deref().and_then(Path::parent) {
            Some(folder) => restarts::installed(folder, &self.network),
            None => Ok(Restarts::default()),
        }
    }

    /// Writes a new node's, with a comment on each setting.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        let mut text = String::from("# The configuration of one Trellis node.\n");
        for table in format!("\n{}", toml::to_string(self)?).split("\n[") {
            let (name, settings) = table.split_once('\n').unwrap_or((table, ""));
            if !name.is_empty() {
                text += &format!("\n[{name}\n");
            }
            text += &annotate(name.trim_end_matches(']'), settings);
        }
        let written = std::fs::write(path, text);
        (written.and_then(|()| std::fs::write(NodeConfig::open_mark(path), "")))
            .map_err(|error| ConfigError::File(path.into(), error))
    }
}

fn annotate(table: &str, settings: &str) -> String {
    let mut lines: Vec<&str> = settings.lines().filter(|line| !line.is_empty()).collect();
    let mut text = String::new();
    for Note {
        key,
        comment,
        example,
        ..
    } in NOTES.iter().filter(|note| note.table == table)
    {
        let set = lines
            .iter()
            .position(|line| line.starts_with(&format!("{key} = ")));
        let line = set.map_or_else(
            || format!("# {key} = {example}"),
            |at| lines.remove(at).into(),
        );
        text += &format!("\n# {}\n{line}\n", comment.replace('\n', "\n# "));
    }
    text.extend(lines.iter().map(|line| format!("{line}\n")));
    text
}
