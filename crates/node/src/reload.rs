//! What a node reads again on SIGHUP: the API's clients, and its certificate.

use std::error::Error;
use std::path::PathBuf;

use tokio::signal::unix::Signal;
use tokio::sync::watch;
use trellis_net::TlsCertificate;

use crate::NodeConfig;
use crate::api_config::Tokens;
use crate::token_marks::TokenMarks;

pub(crate) struct Reloadable {
    pub file: Option<PathBuf>,
    pub marks: TokenMarks,
    pub tokens: watch::Sender<Tokens>,
    pub tls: Option<TlsCertificate>,
}

impl Reloadable {
    pub async fn reload_on(self, mut hangups: Signal) {
        while hangups.recv().await.is_some() {
            if let Err(error) = self.reload() {
                tracing::error!("the API's clients stay as they were: {error}");
            }
        }
    }

    fn reload(&self) -> Result<(), Box<dyn Error>> {
        let file = self.file.as_ref();
        let api = NodeConfig::load(file.ok_or("this node has no configuration file")?)?.api;
        let tokens = self.tokens.borrow().updated(&api)?;
        // Neither a disk that fails nor a bad certificate may keep a token from being revoked.
        if let Err(error) = self.marks.remember(&tokens) {
            tracing::error!("cannot record that the API requires tokens: {error}");
        }
        self.tokens.send_replace(tokens);
        if let Some((tls, (chain, key))) = self.tls.as_ref().zip(api.tls_files()) {
            match tls.reload(chain, key) {
                Ok(()) => tracing::info!("reloaded the API's certificate"),
                Err(error) => tracing::error!("the API's certificate stays as it was: {error}"),
            }
        }
        tracing::info!("reloaded the API's clients; other settings change only at a restart");
        Ok(())
    }
}
