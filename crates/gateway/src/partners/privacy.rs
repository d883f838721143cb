//! Encryption for the requests that name people.
//!
//! A signature shows who wrote a reply, but by then whoever holds the partner's URL has read the request. TLS does not
//! help, since it is that holder's too. So such a request and its reply are the two messages of a Noise `NK` handshake,
//! which only the holder of the partner's seed can answer. The envelope around them says who is asking.

use base64::prelude::{BASE64_STANDARD, Engine};
use curve25519_dalek::MontgomeryPoint;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use snow::{Builder, HandshakeState};
use trellis_ledger::Hash;

use crate::keys::Keys;

const PROTOCOL: &str = "Noise_NK_25519_ChaChaPoly_SHA256";
/// An ephemeral key and an authentication tag.
const OVERHEAD_BYTES: usize = 32 + 16;

#[derive(Debug, thiserror::Error)]
pub enum Unreadable {
    #[error("the private message is damaged, or is for another key: {0}")]
    Cipher(#[from] snow::Error),
    #[error("the private message is garbled: {0}")]
    Base64(#[from] base64::DecodeError),
    #[error("the private message is garbled: {0}")]
    Json(#[from] serde_json::Error),
}

/// The X25519 key that a firm's gateways are written to with.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EncryptionKey(Hash);

pub struct DecryptionKey([u8; 32]);

impl DecryptionKey {
    pub fn of(keys: &Keys) -> DecryptionKey {
        DecryptionKey(keys.tag("decryption key", &[]).0)
    }

    pub fn public(&self) -> EncryptionKey {
        EncryptionKey(Hash(MontgomeryPoint::mul_base_clamped(self.0).0))
    }
}

/// One request and its reply.
pub struct Conversation(HandshakeState);

impl Conversation {
    /// For the firm `asker`, which writes first. Its name is part of the handshake, so another partner that gets hold
    /// of the request cannot pass it off as its own.
    pub fn ask(asker: &str, key: EncryptionKey) -> Result<Conversation, Unreadable> {
        let builder = builder(asker)?.remote_public_key(&key.0.0)?;
        Ok(Conversation(builder.build_initiator()?))
    }

    pub fn answer(asker: &str, key: &DecryptionKey) -> Result<Conversation, Unreadable> {
        let builder = builder(asker)?.local_private_key(&key.0)?;
        Ok(Conversation(builder.build_responder()?))
    }

    pub fn write(&mut self, message: &impl Serialize) -> Result<String, Unreadable> {
        let plain = serde_json::to_vec(message)?;
        let mut hidden = vec![0; plain.len() + OVERHEAD_BYTES];
        let length = self.0.write_message(&plain, &mut hidden)?;
        Ok(BASE64_STANDARD.encode(&hidden[..length]))
    }

    pub fn read<T: DeserializeOwned>(&mut self, text: &str) -> Result<T, Unreadable> {
        let hidden = BASE64_STANDARD.decode(text)?;
        let mut plain = vec![0; hidden.len()];
        let length = self.0.read_message(&hidden, &mut plain)?;
        Ok(serde_json::from_slice(&plain[..length])?)
    }
}

fn builder(asker: &str) -> Result<Builder<'_>, snow::Error> {
    Builder::new(PROTOCOL.parse()?).prologue(asker.as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_firm_that_is_asked_reads_a_request_and_only_as_the_askers() {
        let key = |seed| DecryptionKey::of(&Keys::from_seed(&[seed; 32]));
        let mut asker = Conversation::ask("north", key(1).public()).unwrap();
        let request = asker.write(&"passport").unwrap();
        for (firm, seed) in [("north", 2), ("west", 1)] {
            let mut other = Conversation::answer(firm, &key(seed)).unwrap();
            assert!(other.read::<String>(&request).is_err());
        }
        let mut asked = Conversation::answer("north", &key(1)).unwrap();
        assert_eq!(asked.read::<String>(&request).unwrap(), "passport");
        let reply = asked.write(&"name").unwrap();
        assert_eq!(asker.read::<String>(&reply).unwrap(), "name");
    }
}
