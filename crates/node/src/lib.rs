//! A running node: the threads, links and files around a [`trellis_replica::Replica`], and its HTTP API.
//!
//! ```text
//!  peers ─► votes, lanes, history ─► inbox ─► replica ─► switchboard ─► votes, lanes, history ─► peers
//!                                    ▲   ▲     │ │ └───► history server ─┘
//!  clients ─► API ─► Handle ─────────┘   └ checker ◄┘
//! ```
//!
//! [`DataFolder::init`] founds a node, once. [`run`] runs it.

pub mod api;
mod archive;
mod checker;
mod clock;
mod config;
mod error;
mod folder;
mod handle;
mod history_server;
mod hooks;
mod inbox;
mod inquirer;
mod join;
pub mod key_file;
mod links;
mod logging;
mod metrics;
mod open_files;
mod preparer;
mod run;
mod threads;
mod token_bucket;
mod turns;

pub use archive::ArchiveConfig;
pub use config::{ConfigError, LinksConfig, LogConfig, LogLevel, NodeConfig};
pub use error::NodeError;
pub use folder::{DataFolder, FolderError, FolderProblem};
pub use handle::{Handle, Observer, Stopped, View};
pub use hooks::{Hooks, Interceptor, Sender};
pub use metrics::Metrics;
pub use run::run;

#[cfg(test)]
mod tests;
