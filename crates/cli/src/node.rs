//! `trellis node`: running a validator or a watcher.

use std::io;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use rustix::process::{Signal, getpid, kill_process};
use trellis_node::{Hooks, NodeConfig};

#[derive(clap::Args)]
pub struct Args {
    /// The node's configuration, as `trellis init` or `trellis join` wrote it
    #[arg(default_value = "node.toml")]
    config: PathBuf,
    /// Stop when standard input closes, as it does when a supervisor that holds its other end dies
    #[arg(long)]
    stop_with_stdin: bool,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let config = NodeConfig::load(&args.config)?;
    if args.stop_with_stdin {
        std::thread::spawn(|| {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            kill_process(getpid(), Signal::TERM)
        });
    }
    match trellis_node::run(config, Hooks::default()) {
        Ok(()) => Ok(ExitCode::SUCCESS),
        Err(error) if error.may_pass() => {
            eprintln!("error: {error}");
            Ok(ExitCode::FAILURE)
        }
        Err(error) => Err(error.into()),
    }
}
