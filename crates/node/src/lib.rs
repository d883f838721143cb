//! A running node: the threads, links and files around a replica, and its HTTP API.

pub mod api;
mod config;
pub mod key_file;

pub use config::{ConfigError, LinksConfig, LogConfig, LogLevel, NodeConfig};
