//! The signature of Standard Webhooks. Their library copies the body and hashes it without the processor's help, at a fifth of the speed.

use base64::prelude::{BASE64_STANDARD, Engine};
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;

pub struct Signer(Hmac<Sha256>);

impl Signer {
    /// `None` unless it is base64, which may follow `whsec_`.
    pub fn new(secret: &str) -> Option<Signer> {
        let key = BASE64_STANDARD.decode(secret.strip_prefix("whsec_").unwrap_or(secret));
        Hmac::new_from_slice(&key.ok()?).ok().map(Signer)
    }

    pub fn sign(&self, id: &str, seconds: u64, body: &str) -> String {
        let mac = self.0.clone().chain_update(format!("{id}.{seconds}."));
        let tag = mac.chain_update(body).finalize().into_bytes();
        format!("v1,{}", BASE64_STANDARD.encode(tag))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_is_that_of_the_conventions_own_library() {
        let (secret, body) = (
            "whsec_bm8gc2VjcmV0OiBpdCBpcyBhIHRlc3Qncw==",
            r#"{"to":"é"}"#,
        );
        let library = standardwebhooks::Webhook::new(secret).unwrap();
        assert_eq!(
            Signer::new(secret)
                .unwrap()
                .sign("evt_1", 1_800_000_000, body),
            library
                .sign("evt_1", 1_800_000_000, body.as_bytes())
                .unwrap()
        );
    }
}
