//! `trellis key`: the private keys of nodes and of firms' admins.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use trellis_node::key_file;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a key, in a file that only you can read, and print its public half
    New { file: PathBuf },
    /// Print the public half of a key
    Show { file: PathBuf },
}

pub fn run(command: Command) -> Result<ExitCode> {
    let (Command::New { file } | Command::Show { file }) = &command;
    if matches!(command, Command::New { .. }) {
        key_file::write(file, &key_file::generate())?;
    }
    println!("{}", key_file::read(file)?.public());
    Ok(ExitCode::SUCCESS)
}
