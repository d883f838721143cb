//! Logs go to standard error, one line for each event, with its facts as named fields.
//!
//! A thread of their own writes them, so that a frozen disk or a full pipe holds up nothing else.

use std::io::{IsTerminal, Write, stderr};

use tracing::{Dispatch, Level};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::config::{LogConfig, LogLevel};

/// While this many lines wait to be written, any more are dropped.
const MAX_WAITING_LINES: usize = 8_192;

/// Does nothing if the program has set up its own. Dropping the guard writes the last lines.
pub(crate) fn start(config: &LogConfig) -> WorkerGuard {
    start_with(config, Level::WARN)
}

/// The same for a program with no settings for its log. Libraries log only their errors.
pub fn start_plain_log() -> WorkerGuard {
    start_with(&LogConfig::default(), Level::ERROR)
}

fn start_with(config: &LogConfig, libraries: Level) -> WorkerGuard {
    let (subscriber, guard) = writing_to(stderr(), config, libraries);
    _ = subscriber.try_init();
    guard
}

fn writing_to(
    output: impl Write + Send + 'static,
    config: &LogConfig,
    libraries: Level,
) -> (Dispatch, WorkerGuard) {
    let queue = NonBlockingBuilder::default().buffered_lines_limit(MAX_WAITING_LINES);
    let (writer, guard) = queue.thread_name("log").finish(output);
    let level = match config.level {
        LogLevel::Error => Level::ERROR,
        LogLevel::Warn => Level::WARN,
        LogLevel::Info => Level::INFO,
        LogLevel::Debug => Level::DEBUG,
    };
    let lines = tracing_subscriber::fmt::layer()
        .with_writer(writer)
        .with_ansi(stderr().is_terminal())
        .with_target(false);
    let lines = if config.json {
        lines.json().flatten_event(true).boxed()
    } else {
        lines.boxed()
    };
    let filter = Targets::new()
        .with_default(level.min(libraries))
        .with_target("trellis", level);
    let subscriber = tracing_subscriber::registry().with(lines).with(filter);
    (subscriber.into(), guard)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn an_output_that_takes_nothing_holds_up_nobody_who_logs() {
        let (_never_read, output) = std::io::pipe().unwrap();
        let (subscriber, _guard) = writing_to(output, &LogConfig::default(), Level::WARN);
        let (done, is_done) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            let _in_use = subscriber.set_default();
            (0..2 * MAX_WAITING_LINES).for_each(|line| tracing::error!(line, "the disk has hung"));
            done.send(())
        });
        is_done.recv_timeout(Duration::from_secs(60)).unwrap();
    }
}
