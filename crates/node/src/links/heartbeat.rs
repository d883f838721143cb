//! Ending a link that has gone silent. The kernel cannot tell when a proxy on the way acknowledges all and delivers nothing.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use trellis_replica::Message;

use super::handshake::LinkError;

/// A replica pings each peer more often than this, so a link between two that run needs no heartbeats.
const BEAT: Duration = Duration::from_secs(6);
/// A link ends after this many beats in a row in which nothing came. A peer sends something in any two.
const SILENT_BEATS: u32 = 3;

/// It answers no ping, so a program that knows no heartbeats ignores it too.
pub(super) fn heartbeat() -> Message {
    Message::Pong {
        ping: Default::default(),
        answered_ms: 0,
    }
}

/// Whether a connection has carried anything since the last beat.
#[derive(Default)]
pub(super) struct Traffic {
    has_read: AtomicBool,
    has_written: AtomicBool,
}

impl Traffic {
    pub fn note_read(&self) {
        self.has_read.store(true, Ordering::Relaxed);
    }

    pub fn note_written(&self) {
        self.has_written.store(true, Ordering::Relaxed);
    }

    /// It counts beats and not time, so that a pause of our own is not held against the peer.
    pub async fn watch(&self, send_heartbeat: impl Fn()) -> Result<Infallible, LinkError> {
        let mut silent_beats = 0;
        while silent_beats < SILENT_BEATS {
            tokio::time::sleep(BEAT).await;
            if !self.has_written.swap(false, Ordering::Relaxed) {
                send_heartbeat();
            }
            silent_beats = match self.has_read.swap(false, Ordering::Relaxed) {
                true => 0,
                false => silent_beats + 1,
            };
        }
        Err(LinkError::Silent)
    }
}
