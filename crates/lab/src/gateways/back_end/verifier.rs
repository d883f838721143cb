//! Checks the signatures of Standard Webhooks. Their library's SHA-256 took a tenth of the load's processor time.

use anyhow::{Context, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use hmac::{Hmac, KeyInit, Mac};
use hyper::HeaderMap;
use sha2::Sha256;
use standardwebhooks::{HEADER_WEBHOOK_ID, HEADER_WEBHOOK_SIGNATURE, HEADER_WEBHOOK_TIMESTAMP};

use crate::clock::unix_ms;

/// As in that library.
const TOLERANCE_S: u64 = 300;

pub struct Verifier(Hmac<Sha256>);

impl Verifier {
    pub fn new(secret: &str) -> anyhow::Result<Verifier> {
        let key = BASE64_STANDARD.decode(secret.trim_start_matches("whsec_"))?;
        Ok(Verifier(Hmac::new_from_slice(&key)?))
    }

    pub fn verify(&self, body: &[u8], headers: &HeaderMap) -> anyhow::Result<()> {
        let header = |name| anyhow::Ok(headers.get(name).context(name)?.to_str()?);
        let (id, seconds) = (
            header(HEADER_WEBHOOK_ID)?,
            header(HEADER_WEBHOOK_TIMESTAMP)?,
        );
        let age_s = (unix_ms() / 1_000).abs_diff(seconds.parse()?);
        ensure!(age_s <= TOLERANCE_S, "its time is {age_s} s off");
        let signature = header(HEADER_WEBHOOK_SIGNATURE)?.strip_prefix("v1,");
        let signature = BASE64_STANDARD.decode(signature.context("no signature of version 1")?)?;
        let mac = self.0.clone().chain_update(format!("{id}.{seconds}."));
        Ok(mac.chain_update(body).verify_slice(&signature)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::gateways::terms::WEBHOOK_SECRET;

    #[test]
    fn only_a_recent_signature_of_that_very_body_passes() {
        let passes = |age_s: u64, body: &[u8]| {
            let seconds = (unix_ms() / 1_000 - age_s) as i64;
            let library = standardwebhooks::Webhook::new(WEBHOOK_SECRET).unwrap();
            let signature = library.sign("evt_1", seconds, b"{}").unwrap();
            let mut headers = HeaderMap::new();
            headers.insert(HEADER_WEBHOOK_ID, "evt_1".parse().unwrap());
            headers.insert(HEADER_WEBHOOK_TIMESTAMP, seconds.into());
            headers.insert(HEADER_WEBHOOK_SIGNATURE, signature.parse().unwrap());
            let verifier = Verifier::new(WEBHOOK_SECRET).unwrap();
            verifier.verify(body, &headers).is_ok()
        };
        assert!(passes(0, b"{}") && !passes(0, b"[]") && !passes(400, b"{}"));
    }
}
