//! What the commands that talk to nodes share.

use std::path::PathBuf;

use anyhow::Result;
use trellis_client::{Client, ClientOptions};

use crate::files;

#[derive(clap::Args, Default)]
pub struct Access {
    /// The token that the node's operator gave you
    #[arg(long, env = "TRELLIS_TOKEN", hide_env_values = true, global = true)]
    token: Option<String>,
    /// Certificates (PEM) to trust instead of the system's
    #[arg(long, env = "TRELLIS_CA", value_name = "FILE", global = true)]
    ca: Option<PathBuf>,
}

impl Access {
    pub fn client(&self, url: &str) -> Result<Client> {
        let roots_pem = self
            .ca
            .as_deref()
            .map(files::read_text)
            .transpose()?
            .map(String::into_bytes);
        Ok(Client::with_options(
            url,
            ClientOptions {
                token: self.token.clone(),
                roots_pem,
                ..Default::default()
            },
        )?)
    }
}

pub fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?
        .block_on(work)
}

#[derive(clap::Args)]
pub struct Remote {
    /// The API of the node to ask
    #[arg(
        long,
        env = "TRELLIS_NODE",
        value_name = "URL",
        default_value = "http://127.0.0.1:7500"
    )]
    node: String,
    #[command(flatten)]
    access: Access,
}

impl Remote {
    pub fn client(&self) -> Result<Client> {
        self.access.client(&self.node)
    }
}
