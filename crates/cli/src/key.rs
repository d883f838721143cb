//! `trellis key`: the private keys of nodes, admins and issuers.

use std::process::ExitCode;

use anyhow::Result;
use trellis_node::key_file;

use crate::signer::Signer;
use crate::token::{self, TokenKey};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a key, in a file that only you can read or on a hardware token, and print its public half
    New {
        /// A file, or pkcs11:token=LABEL;object=LABEL?module-path=FILE
        place: String,
    },
    /// Print the public half of a key
    Show { place: String },
}

pub fn run(command: Command) -> Result<ExitCode> {
    let public = match &command {
        Command::New { place } if place.starts_with(token::SCHEME) => {
            let key = TokenKey::log_in(place)?;
            key.generate()?;
            key.public()?
        }
        Command::New { place } => {
            let key = key_file::generate();
            key_file::write(place.as_ref(), &key)?;
            key.public()
        }
        Command::Show { place } => Signer::open(place)?.public(),
    };
    println!("{public}");
    Ok(ExitCode::SUCCESS)
}
