//! The `[api]` table of a node's configuration.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use trellis_ledger::Hash;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    pub listen: SocketAddr,
    /// `None` keeps them on a watcher, and not on a validator.
    pub indexes: Option<bool>,
    /// Indexes that pass this size forget the older half of their ledgers.
    pub index_budget_mb: Option<std::num::NonZeroU32>,
    /// A chain of certificates, in PEM.
    pub certificate_file: Option<PathBuf>,
    /// Its private key, in PEM.
    pub certificate_key_file: Option<PathBuf>,
    /// Allows listening beyond loopback without TLS or tokens.
    pub open_test_network: bool,
    /// Web pages from these origins may call the API.
    pub allow_origins: Vec<String>,
    /// On loopback, the host names that the API answers to besides `localhost`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub allow_hosts: Vec<String>,
    /// Whether requests need a token even if no client is listed. By default they do if `allow_hosts` names a proxy, and on a new machine.
    pub require_tokens: Option<bool>,
    /// If there are any, every request needs the token of one.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub clients: Vec<ApiClient>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiClient {
    pub name: String,
    /// The file holds no token, so reading it gives none away.
    pub token_sha256: Hash,
    /// Costly requests count as several. A client may use a whole second's worth at once.
    pub requests_per_s: NonZeroU32,
}

/// Who may use the API. Unlike the rest of the configuration, it can change while the node runs.
#[derive(Clone, Debug)]
pub(crate) enum Tokens {
    NotRequired,
    /// With no clients, everyone is refused.
    Required(Vec<ApiClient>),
}

impl Tokens {
    /// The tokens that apply under the configuration `api`. An API that has required tokens goes on requiring
    /// them, so that revoking the last one does not open it to everyone.
    pub fn updated(&self, api: &ApiConfig) -> Result<Tokens, ApiConfigError> {
        let (clients, mut seen) = (&api.clients, HashSet::new());
        if let Some(client) = clients
            .iter()
            .find(|client| !seen.insert(client.token_sha256))
        {
            return Err(ApiConfigError::SharedToken(client.name.clone()));
        }
        // A proxy takes the API beyond loopback.
        let is_closed = api.require_tokens.unwrap_or(!api.allow_hosts.is_empty());
        Ok(match self {
            Tokens::NotRequired if clients.is_empty() && !is_closed => Tokens::NotRequired,
            _ => Tokens::Required(clients.to_vec()),
        })
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ApiConfigError {
    #[error(
        "the API would listen on {0}, beyond loopback, so it needs `certificate_file`, `certificate_key_file` and at \
         least one `[[api.clients]]`; only on a private test network, set `open_test_network = true` instead"
    )]
    Exposed(SocketAddr),
    #[error("the API needs both `certificate_file` and `certificate_key_file`, or neither")]
    HalfCertificate,
    #[error("the API client {0:?} has the token of another; give each its own")]
    SharedToken(String),
    #[error("{0:?} in `allow_origins` is no origin; write it as https://host or https://host:port")]
    Origin(String),
}

impl Default for ApiConfig {
    fn default() -> ApiConfig {
        ApiConfig {
            listen: SocketAddr::from(([127, 0, 0, 1], 7500)),
            indexes: None,
            index_budget_mb: None,
            certificate_file: None,
            certificate_key_file: None,
            open_test_network: false,
            allow_origins: Vec::new(),
            allow_hosts: Vec::new(),
            require_tokens: None,
            clients: Vec::new(),
        }
    }
}

impl ApiConfig {
    /// Those of the certificate chain and of its key.
    pub(crate) fn tls_files(&self) -> Option<(&Path, &Path)> {
        Option::zip(
            self.certificate_file.as_deref(),
            self.certificate_key_file.as_deref(),
        )
    }

    pub(crate) fn check(&self, tokens: &Tokens) -> Result<(), ApiConfigError> {
        if self.certificate_file.is_some() != self.certificate_key_file.is_some() {
            return Err(ApiConfigError::HalfCertificate);
        }
        let guarded = self.certificate_file.is_some() && matches!(tokens, Tokens::Required(_));
        if !(self.listen.ip().is_loopback() || guarded || self.open_test_network) {
            return Err(ApiConfigError::Exposed(self.listen));
        }
        let is_origin = |origin: &str| {
            origin
                .split_once("://")
                .is_some_and(|(_, host)| !host.contains('/'))
        };
        let odd = self.allow_origins.iter().find(|origin| !is_origin(origin));
        odd.map_or(Ok(()), |origin| Err(ApiConfigError::Origin(origin.clone())))
    }
}
