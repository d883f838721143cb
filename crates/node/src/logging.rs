//! Logs go to standard error, one line for each event, with its facts as named fields.

use std::io::{IsTerminal, stderr};

use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::config::{LogConfig, LogLevel};

/// Does nothing if the program has set up its own.
pub(crate) fn start(config: &LogConfig) {
    let level = match config.level {
        LogLevel::Error => Level::ERROR,
        LogLevel::Warn => Level::WARN,
        LogLevel::Info => Level::INFO,
        LogLevel::Debug => Level::DEBUG,
    };
    let lines = tracing_subscriber::fmt::layer()
        .with_writer(stderr)
        .with_ansi(stderr().is_terminal())
        .with_target(false);
    let lines = if config.json {
        lines.json().flatten_event(true).boxed()
    } else {
        lines.boxed()
    };
    let filter = Targets::new()
        .with_default(level.min(Level::WARN))
        .with_target("trellis", level);
    let _ = tracing_subscriber::registry()
        .with(lines)
        .with(filter)
        .try_init();
}
