//! Encryption for the requests that name people.
//!
//! A signature shows who wrote a reply, but by then whoever holds the partner's URL has read the request. TLS does not
//! help, since it is that holder's too. So only the holder of the partner's seed can read such a request. The envelope
//! around it says who is asking.
//!
//! It is a message of a [session](super::session). With a gateway that has none, a request and its reply are the two messages
//! of a Noise `NK` handshake.

use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use snow::{Builder, HandshakeState};
use trellis_ledger::Hash;

use super::session::{self, Heard, Nonce, Session, Sessions};
use crate::keys::Keys;

const PROTOCOL: &str = "Noise_NK_25519_ChaChaPoly_SHA256";
/// An ephemeral key and an authentication tag.
const OVERHEAD_BYTES: usize = 32 + 16;
/// A session's request begins with this, and no base64 does.
const IN_SESSION: &str = "session:";

#[derive(Debug, thiserror::Error)]
pub enum Unreadable {
    #[error("the private message is damaged, or is for another key: {0}")]
    Cipher(#[from] snow::Error),
    #[error("the private message is damaged, or is for another key")]
    Session,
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
        EncryptionKey(Hash(session::public(self.0)))
    }
}

/// A gateway's present session with one firm.
#[derive(Default)]
pub struct LastSession(Mutex<Option<Arc<Session>>>);

/// A request that awaits its reply.
pub enum Asking {
    Session(Arc<Session>, Nonce),
    Noise(Box<HandshakeState>),
}

impl Asking {
    /// For the firm `asker`. It also gives the request.
    pub fn begin(
        asker: &str,
        EncryptionKey(Hash(key)): EncryptionKey,
        session: Option<&LastSession>,
        questions: &impl Serialize,
    ) -> Result<(Asking, String), Unreadable> {
        let plain = serde_json::to_vec(questions)?;
        let Some(LastSession(last)) = session else {
            let mut noise = builder(asker)?.remote_public_key(&key)?.build_initiator()?;
            let request = BASE64_STANDARD.encode(write(&mut noise, &plain)?);
            return Ok((Asking::Noise(noise.into()), request));
        };
        let session = {
            let mut last = last.lock();
            last.take_if(|it| !it.is_good_for(key));
            (last.get_or_insert_with(|| Session::new(asker, key).into())).clone()
        };
        let ((nonce, hidden), mut request) = (session.write_request(&plain), IN_SESSION.into());
        BASE64_STANDARD.encode_string(hidden, &mut request);
        Ok((Asking::Session(session, nonce), request))
    }

    pub fn read<T: DeserializeOwned>(self, reply: &str) -> Result<T, Unreadable> {
        let hidden = BASE64_STANDARD.decode(reply)?;
        let plain = match self {
            Asking::Session(session, nonce) => session
                .read_reply(nonce, &hidden)
                .ok_or(Unreadable::Session)?,
            Asking::Noise(mut noise) => read(&mut noise, &hidden)?,
        };
        Ok(serde_json::from_slice(&plain)?)
    }
}

/// A request that has been read.
pub enum Conversation {
    Session(Heard),
    Noise(Box<HandshakeState>),
}

impl Conversation {
    /// `sessions` are those of the firm `asker`.
    pub fn hear<T: DeserializeOwned>(
        asker: &str,
        key: &DecryptionKey,
        sessions: &Sessions,
        request: &str,
    ) -> Result<(Conversation, T), Unreadable> {
        let (conversation, plain) = match request.strip_prefix(IN_SESSION) {
            Some(request) => {
                let heard = sessions.read_request(asker, key.0, &BASE64_STANDARD.decode(request)?);
                let (heard, plain) = heard.ok_or(Unreadable::Session)?;
                (Conversation::Session(heard), plain)
            }
            None => {
                let mut noise = builder(asker)?
                    .local_private_key(&key.0)?
                    .build_responder()?;
                let plain = read(&mut noise, &BASE64_STANDARD.decode(request)?)?;
                (Conversation::Noise(noise.into()), plain)
            }
        };
        Ok((conversation, serde_json::from_slice(&plain)?))
    }

    pub fn reply(self, answers: &impl Serialize) -> Result<String, Unreadable> {
        let plain = serde_json::to_vec(answers)?;
        Ok(BASE64_STANDARD.encode(match self {
            Conversation::Session(heard) => heard.write_reply(&plain),
            Conversation::Noise(mut noise) => write(&mut noise, &plain)?,
        }))
    }
}

/// The asker's name is part of the handshake, so another partner that gets hold of the request cannot pass it off as its own.
fn builder(asker: &str) -> Result<Builder<'_>, snow::Error> {
    Builder::new(PROTOCOL.parse()?).prologue(asker.as_bytes())
}

fn write(noise: &mut HandshakeState, plain: &[u8]) -> Result<Vec<u8>, snow::Error> {
    let mut hidden = vec![0; plain.len() + OVERHEAD_BYTES];
    let length = noise.write_message(plain, &mut hidden)?;
    hidden.truncate(length);
    Ok(hidden)
}

fn read(noise: &mut HandshakeState, hidden: &[u8]) -> Result<Vec<u8>, snow::Error> {
    let mut plain = vec![0; hidden.len()];
    let length = noise.read_message(hidden, &mut plain)?;
    plain.truncate(length);
    Ok(plain)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(seed: u8) -> DecryptionKey {
        DecryptionKey::of(&Keys::from_seed(&[seed; 32]))
    }

    fn hear(firm: &str, seed: u8, request: &str) -> Result<(Conversation, String), Unreadable> {
        Conversation::hear(firm, &key(seed), &Sessions::default(), request)
    }

    #[test]
    fn only_the_firm_that_is_asked_reads_a_request_and_only_as_the_askers() {
        for session in [None, Some(&LastSession::default())] {
            let (asking, request) =
                Asking::begin("north", key(1).public(), session, &"passport").unwrap();
            assert!(hear("north", 2, &request).is_err() && hear("west", 1, &request).is_err());
            let (conversation, question) = hear("north", 1, &request).unwrap();
            assert_eq!(question, "passport");
            let reply = conversation.reply(&"name").unwrap();
            assert_eq!(asking.read::<String>(&reply).unwrap(), "name");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_session_ends_after_a_minute_and_with_its_firms_key() {
        let last = LastSession::default();
        let ask = |seed| {
            Asking::begin("north", key(seed).public(), Some(&last), &"")
                .unwrap()
                .1
        };
        // The ephemeral key comes first.
        let session_of = |request: String| request[..IN_SESSION.len() + 40].to_owned();
        let first = session_of(ask(1));
        assert_eq!(session_of(ask(1)), first);
        tokio::time::advance(std::time::Duration::from_secs(60)).await;
        assert_ne!(session_of(ask(1)), first);
        assert!(hear("north", 2, &ask(2)).is_ok());
    }
}
