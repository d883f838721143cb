//! Keys that serve for all the private messages from one gateway to one firm in a minute.
//!
//! A key agreement costs as much as a dozen offers. So the asker draws one ephemeral key for a **session,** and so does each
//! gateway that answers it. As in Noise `NK`, requests are encrypted under the agreement of the asker's ephemeral key with the
//! firm's static one, and replies also under that of the two ephemeral keys, so a seed that is stolen later reads no reply.
//!
//! Each message is its writer's ephemeral public key, a random nonce and a ciphertext of XChaCha20-Poly1305. So there is no
//! handshake, and a twin or a restarted gateway reads any message of a session.

use std::collections::VecDeque;
use std::time::Duration;

use chacha20poly1305::XChaCha20Poly1305;
use chacha20poly1305::aead::{Aead, KeyInit, Payload};
use curve25519_dalek::MontgomeryPoint;
use parking_lot::Mutex;
use tokio::time::Instant;
use trellis_ledger::{Domain, Hash};

const REQUESTS: Domain = Domain::new("trellis/session-requests");
const REPLIES: Domain = Domain::new("trellis/session-replies");
const LIFETIME: Duration = Duration::from_secs(60);
/// Of one partner's gateways, whose keys are at hand. Any more only cost an agreement.
const MOST_GATEWAYS: usize = 16;

/// Of X25519, secret or public.
pub type Key = [u8; 32];
pub type Nonce = [u8; 24];

pub fn public(secret: Key) -> Key {
    MontgomeryPoint::mul_base_clamped(secret).0
}

fn agree(secret: Key, public: Key) -> Key {
    MontgomeryPoint(public).mul_clamped(secret).0
}

/// The asker's name is a part of it, so another partner that gets hold of a request cannot pass it off as its own.
fn request_key(asker: &str, askers: Key, firms: Key, agreed: Key) -> Hash {
    REQUESTS.hash_of(&(asker, askers, firms, agreed))
}

fn reply_key(request_key: Hash, answerers: Key, agreed: Key) -> Hash {
    REPLIES.hash_of(&(request_key, answerers, agreed))
}

/// A reply has the nonce of its request as the `context`.
fn seal(key: Hash, writer: Key, context: &[u8], plain: &[u8]) -> (Nonce, Vec<u8>) {
    let (nonce, payload): (Nonce, _) = (
        rand::random(),
        Payload {
            msg: plain,
            aad: context,
        },
    );
    let hidden = XChaCha20Poly1305::new(&key.0.into()).encrypt(&nonce.into(), payload);
    let hidden = hidden.expect("a message is far below the cipher's limit");
    (nonce, [&writer[..], &nonce, &hidden].concat())
}

struct Sealed<'a> {
    writer: Key,
    nonce: Nonce,
    hidden: &'a [u8],
}

impl Sealed<'_> {
    fn read(message: &[u8]) -> Option<Sealed<'_>> {
        let (&writer, rest) = message.split_first_chunk()?;
        let (&nonce, hidden) = rest.split_first_chunk()?;
        Some(Sealed {
            writer,
            nonce,
            hidden,
        })
    }

    fn open(&self, key: Hash, context: &[u8]) -> Option<Vec<u8>> {
        let payload = Payload {
            msg: self.hidden,
            aad: context,
        };
        (XChaCha20Poly1305::new(&key.0.into()).decrypt(&self.nonce.into(), payload)).ok()
    }
}

/// What follows from the other side's ephemeral keys, the newest last.
struct Agreed<T>(Mutex<VecDeque<(Key, Instant, T)>>);

impl<T> Default for Agreed<T> {
    fn default() -> Agreed<T> {
        Agreed(Mutex::default())
    }
}

impl<T: Copy> Agreed<T> {
    fn with(&self, other: Key, agree: impl FnOnce() -> T) -> T {
        let mut all = self.0.lock();
        all.retain(|(_, at, _)| at.elapsed() < LIFETIME);
        if let Some((.., known)) = all.iter().find(|it| it.0 == other) {
            return *known;
        } else if all.len() == MOST_GATEWAYS {
            all.pop_front();
        }
        let new = agree();
        all.push_back((other, Instant::now(), new));
        new
    }
}

/// The asker's side.
pub struct Session {
    firms: Key,
    secret: Key,
    public: Key,
    requests: Hash,
    replies: Agreed<Hash>,
    began: Instant,
}

impl Session {
    pub fn new(asker: &str, firms: Key) -> Session {
        let secret = rand::random();
        let public = public(secret);
        Session {
            firms,
            secret,
            public,
            requests: request_key(asker, public, firms, agree(secret, firms)),
            replies: Agreed::default(),
            began: Instant::now(),
        }
    }

    pub fn is_good_for(&self, firms: Key) -> bool {
        self.firms == firms && self.began.elapsed() < LIFETIME
    }

    pub fn write_request(&self, plain: &[u8]) -> (Nonce, Vec<u8>) {
        seal(self.requests, self.public, &[], plain)
    }

    pub fn read_reply(&self, request: Nonce, reply: &[u8]) -> Option<Vec<u8>> {
        let sealed = Sealed::read(reply)?;
        let answerers = sealed.writer;
        let key = || reply_key(self.requests, answerers, agree(self.secret, answerers));
        sealed.open(self.replies.with(answerers, key), &request)
    }
}

/// The answering side of one partner's sessions.
#[derive(Default)]
pub struct Sessions(Agreed<Answering>);

#[derive(Clone, Copy)]
struct Answering {
    requests: Hash,
    replies: Hash,
    public: Key,
}

/// What it takes to reply to one request.
pub struct Heard(Answering, Nonce);

impl Sessions {
    pub fn read_request(
        &self,
        asker: &str,
        secret: Key,
        request: &[u8],
    ) -> Option<(Heard, Vec<u8>)> {
        let sealed = Sealed::read(request)?;
        let askers = sealed.writer;
        let keys = self.0.with(askers, || {
            let requests = request_key(asker, askers, public(secret), agree(secret, askers));
            let ephemeral = rand::random();
            let public = public(ephemeral);
            let replies = reply_key(requests, public, agree(ephemeral, askers));
            Answering {
                requests,
                replies,
                public,
            }
        });
        Some((Heard(keys, sealed.nonce), sealed.open(keys.requests, &[])?))
    }
}

impl Heard {
    pub fn write_reply(&self, plain: &[u8]) -> Vec<u8> {
        let Heard(keys, request) = self;
        seal(keys.replies, keys.public, request, plain).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECRET: Key = [1; 32];

    fn answer(gateway: &Sessions, request: &[u8]) -> Vec<u8> {
        let (heard, plain) = gateway.read_request("north", SECRET, request).unwrap();
        heard.write_reply(&plain)
    }

    #[test]
    fn any_gateway_of_the_firm_answers_any_request_of_a_session() {
        let (session, twins) = (
            Session::new("north", public(SECRET)),
            <[Sessions; 2]>::default(),
        );
        for (number, twin) in [0, 0, 1, 0, 1].into_iter().enumerate() {
            let (nonce, request) = session.write_request(&[number as u8]);
            let reply = answer(&twins[twin], &request);
            assert_eq!(session.read_reply(nonce, &reply), Some(vec![number as u8]));
        }
    }

    #[test]
    fn a_reply_serves_only_its_request_and_no_two_are_alike() {
        let (session, gateway) = (Session::new("north", public(SECRET)), Sessions::default());
        let [(nonce, request), (other, _)] = [(); 2].map(|()| session.write_request(b"name"));
        let reply = answer(&gateway, &request);
        assert_ne!(answer(&gateway, &request), reply);
        assert_eq!(session.read_reply(other, &reply), None);
        assert_eq!(session.read_reply(nonce, &request), None);
        assert!(gateway.read_request("north", SECRET, &reply).is_none());
    }

    #[test]
    fn a_damaged_or_short_message_is_not_read() {
        let (session, gateway) = (Session::new("north", public(SECRET)), Sessions::default());
        let (_, request) = session.write_request(b"name");
        for place in 0..request.len() {
            let mut damaged = request.clone();
            damaged[place] ^= 1;
            for message in [&damaged, &request[..place]] {
                assert!(gateway.read_request("north", SECRET, message).is_none());
            }
        }
        assert_eq!(gateway.0.0.lock().len(), MOST_GATEWAYS);
    }
}
