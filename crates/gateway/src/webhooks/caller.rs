//! One signed call to the firm's own programs.

use reqwest::StatusCode;
use reqwest::header::CONTENT_TYPE;
use standardwebhooks::{HEADER_WEBHOOK_ID, HEADER_WEBHOOK_SIGNATURE, HEADER_WEBHOOK_TIMESTAMP};

use super::failure::Failure;
use super::signer::Signer;
use crate::SetupError;
use crate::clock::now_ms;

pub struct Caller {
    http: reqwest::Client,
    signer: Signer,
    /// How much of a reply is kept.
    reply_bytes: usize,
}

impl Caller {
    pub fn new(
        http: reqwest::Client,
        secret: &str,
        reply_bytes: usize,
    ) -> Result<Caller, SetupError> {
        let signer = Signer::new(secret)
            .ok_or_else(|| SetupError::Config("a secret must be whsec_ and base64".into()))?;
        Ok(Caller {
            http,
            signer,
            reply_bytes,
        })
    }

    /// Returns the status of a reply that is a success, and the start of its body.
    pub async fn post(
        &self,
        url: &str,
        id: &str,
        body: String,
    ) -> Result<(StatusCode, Vec<u8>), Failure> {
        let seconds = now_ms() / 1_000;
        let signature = self.signer.sign(id, seconds, &body);
        let request = self
            .http
            .post(url)
            .header(CONTENT_TYPE, "application/json")
            .header(HEADER_WEBHOOK_ID, id)
            .header(HEADER_WEBHOOK_TIMESTAMP, seconds)
            .header(HEADER_WEBHOOK_SIGNATURE, signature);
        let mut reply = request.body(body).send().await?;
        // Read to its end, so that the connection can be used again.
        let mut start = Vec::new();
        while let Ok(Some(chunk)) = reply.chunk().await {
            start.extend(chunk.iter().take(self.reply_bytes - start.len()));
        }
        if !reply.status().is_success() {
            return Err(Failure::of_reply(&reply));
        }
        Ok((reply.status(), start))
    }
}
