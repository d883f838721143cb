//! The certificates that a running gateway shows, each of which expires and can be reloaded.

use std::sync::Arc;

use trellis_net::TlsCertificate;

use crate::books::Books;
use crate::error::{ApiError, ErrorCode};
use crate::partners::{Identity, Impostor};

#[derive(Clone)]
pub struct Certificates {
    /// Of both ports.
    pub tls: Option<TlsCertificate>,
    /// The firm's admin key's word to partners.
    pub partner: Option<Arc<Identity>>,
}

impl Certificates {
    /// By their names, in seconds of Unix time.
    pub fn expiries(&self) -> impl Iterator<Item = (&'static str, u64)> {
        let tls = self.tls.iter().map(|it| ("tls", *it.expires_s().borrow()));
        tls.chain(
            self.partner
                .iter()
                .map(|it| ("partner", it.expires_ms() / 1_000)),
        )
    }

    /// Whoever asks sees for itself whether the one for TLS has expired.
    pub fn check_ready(&self, books: &Books) -> Result<(), ApiError> {
        match self.partner.as_ref().map(|it| it.check(books)) {
            // No certificate can help a firm that was expelled, and it must still pay its customers out.
            None | Some(Ok(()) | Err(Impostor::NoMember)) => Ok(()),
            Some(Err(why)) => Err(ErrorCode::TryLater.because(format!(
                "{why}, so partners refuse this gateway; run `trellis gateway certify`, and send the gateway SIGHUP"
            ))),
        }
    }
}
