//! `trellis key`: the private keys of nodes, admins and issuers.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use trellis_keys::key_file;
use trellis_keys::token::{self, TokenKey};

use crate::signer::Signer;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a key, in a file that only you can read or on a hardware token, and print its public half
    New {
        /// A file, or pkcs11:token=LABEL;object=LABEL?module-path=FILE
        place: String,
        /// Encrypt the file under an AES key on a token, which is made if it is not there
        #[arg(long, value_name = "PKCS11_URI")]
        wrapped_by: Option<String>,
    },
    /// Copy a node's key or a gateway's seed into a file that only a token can open
    Wrap {
        from: PathBuf,
        to: PathBuf,
        /// The token's AES key, which is made if it is not there
        #[arg(long, value_name = "PKCS11_URI")]
        by: String,
    },
    /// Print the public half of a key
    Show { place: String },
}

pub fn run(command: Command) -> Result<ExitCode> {
    let public = match &command {
        Command::New { place, wrapped_by } if place.starts_with(token::SCHEME) => {
            ensure!(wrapped_by.is_none(), "only a key in a file can be wrapped");
            let key = TokenKey::log_in(place)?;
            key.generate()?;
            key.public()?
        }
        Command::New { place, wrapped_by } => {
            let key = key_file::generate();
            match wrapped_by {
                Some(uri) => key_file::write_wrapped(place.as_ref(), &key, uri)?,
                None => key_file::write(place.as_ref(), &key)?,
            }
            key.public()
        }
        Command::Wrap { from, to, by } => {
            let key = key_file::read(from)?;
            key_file::write_wrapped(to, &key, by)?;
            key.public()
        }
        Command::Show { place } => Signer::open(place)?.public(),
    };
    println!("{public}");
    Ok(ExitCode::SUCCESS)
}
