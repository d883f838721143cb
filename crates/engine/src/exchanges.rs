//! What the last exchange said of the database, and when the next may begin.

use trellis_pages::{Epoch, Incarnation, Reply, Summary};

use crate::limits::{EXCHANGE_GAP_MS, HEARTBEAT_MS};

#[derive(Default)]
pub struct Exchanges {
    /// `Some` while one is under way, with whether it has a turn.
    under_way: Option<bool>,
    began_ms: Option<u64>,
    /// The last one succeeded, so the engine has heard of all that its folder has.
    is_informed: bool,
    may_write: bool,
    pub incarnation: Option<Incarnation>,
    /// It never falls, so the next exchange gives a restored database its promise back.
    pub promised: Epoch,
    pub folder: Summary,
}

impl Exchanges {
    /// Whether it has heard of any promise that an earlier process made.
    pub fn knows_the_promise(&self) -> bool {
        self.incarnation.is_some()
    }

    pub fn may_take_turn(&self) -> bool {
        self.under_way.is_none() && self.is_informed && self.may_write
    }

    /// For one without a turn. `None` while one is under way.
    pub fn next_ms(&self, is_needed: bool) -> Option<u64> {
        let gap = match is_needed && self.is_informed {
            true => EXCHANGE_GAP_MS,
            false => HEARTBEAT_MS,
        };
        (self.under_way.is_none()).then(|| self.began_ms.map_or(0, |it| it + gap))
    }

    pub fn begin(&mut self, now_ms: u64, has_turn: bool) {
        (self.under_way, self.began_ms) = (Some(has_turn), Some(now_ms));
    }

    /// Returns whether it had a turn.
    pub fn end(&mut self) -> bool {
        self.is_informed = false;
        (self.under_way.take()).expect("each reply is to an exchange")
    }

    /// Returns whether the database may have lost a promise that this process never saw.
    pub fn take(&mut self, reply: &Reply) -> bool {
        (self.is_informed, self.may_write) = (true, reply.may_write);
        self.promised = self.promised.max(reply.promise);
        self.folder.clone_from(&reply.folder);
        let incarnation = reply.version.incarnation;
        self.incarnation.replace(incarnation) != Some(incarnation)
    }
}
