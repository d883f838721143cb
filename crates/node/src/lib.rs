//! A running node: the threads, links and files around a [`trellis_replica::Replica`], and its HTTP API.
//!
//! ```text
//!  peers ─► links ─► inbox ─► replica ─┬─► links ─► peers
//!                     ▲ ▲              ├─► history server ─► links
//!  clients ─► API ────┘ │              ├─► answer queue ─► API ─► clients
//!          (commands)   └── checkers ◄─┘
//! ```
//!
//! [`DataFolder::init`] founds a node, once. [`run`] runs it.

mod absences;
mod answer_queue;
pub mod api;
mod api_config;
mod archive;
mod archive_readers;
mod checker;
mod clock;
mod command;
mod config;
mod disk_keeper;
mod disk_meter;
mod error;
mod folder;
mod fork_herald;
mod full_disk;
mod handle;
mod held_reads;
mod history_server;
mod hooks;
mod inbox;
mod join;
mod links;
mod logging;
mod metrics;
mod preparer;
mod processors;
mod recaller;
mod recent_seals;
mod reload;
mod restore;
mod run;
mod safety_checker;
mod threads;
mod token_marks;
mod turns;
mod watchdog;
mod writer_threads;

pub use archive::{ArchiveConfig, Objects, open_archive};
pub use config::{
    ConfigError, DiskConfig, LinksConfig, LogConfig, LogLevel, NodeConfig, SnapshotsConfig,
};
pub use error::NodeError;
pub use folder::{DataFolder, FolderError, FolderProblem};
pub use hooks::{DiskWrapper, Hooks, Interceptor, Sender};
pub use logging::start_plain_log;
use metrics::Metrics;
pub use restore::restore;
pub use run::run;
pub use trellis_keys::key_file;

#[cfg(test)]
mod tests;
