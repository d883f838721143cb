//! Which appends a writer has in flight, and what ends them.

use std::sync::Arc;

use trellis_ledger::AssetId;
use trellis_ledger::accounts::{Append, ShortId};

use super::Writer;
use super::flight::Flight;
use crate::envelope::draft_append;
use crate::rows::Head;

/// A flight is given up once ledgers have gone on for this long without it, as they do if no node will take it.
const PATIENCE_MS: u64 = 20_000;
const REMEMBERED_FLIGHTS: usize = 4_096;

impl Writer {
    /// Gives up the appends that `is_over` picks. That is safe at any time.
    pub fn release(&mut self, mut is_over: impl FnMut(&Flight) -> bool) {
        for flight in self.flights.extract_if(.., |flight| is_over(flight)) {
            self.ahead.remove(&flight.reserved);
            self.released.truncate(REMEMBERED_FLIGHTS - 1);
            self.released.push_front(ShortId::of(&flight.id));
        }
    }

    /// Takes in a posting's [freezes](crate::Posted::freezes), and gives up the appends whose guards they have voided. Ask for
    /// their requests again. Only speed depends on this.
    pub fn note_freezes(&mut self, freezes: &[(AssetId, u64)]) {
        if freezes.is_empty() {
            return;
        }
        let mut known = std::mem::take(&mut self.freezes);
        for &(asset, close_time_ms) in freezes {
            known.note(asset, close_time_ms);
        }
        self.release(|flight| known.have_voided(flight));
        self.freezes = known;
    }

    /// Takes on an append of another process, so that its own respect that one's reservations, and name it.
    pub fn adopt(&mut self, flight: Flight) {
        self.ahead.add(&flight.reserved);
        self.flights.push(flight);
    }

    /// An append with no records, which makes a resting network close a ledger. `None` if a flight will do that anyway.
    pub fn wake_network(&mut self, head: &Head) -> Option<Flight> {
        let account = head.account.as_ref().filter(|_| self.flights.is_empty())?;
        let keys = self.keys.iter().find(|it| it.view.signer == account.key)?;
        let append = Append {
            basis: account.basis,
            ..Append::default()
        };
        let expiry_ms = head.close_time_ms + self.lifetime_ms;
        let unsigned = draft_append(&keys.view, head.address, append, &[], expiry_ms);
        let payment = unsigned.sign(&self.network, &[&keys.signing]).ok()?;
        self.adopt(Flight {
            id: payment.view().id(&self.network),
            payment,
            basis: account.basis.count,
            decided_ms: head.close_time_ms,
            steps: Vec::new(),
            reserved: Arc::default(),
        });
        self.flights.last().cloned()
    }

    pub fn flights(&self) -> &[Flight] {
        &self.flights
    }

    /// Releases those that `head` has posted, and those that have no chance left. The log had `seen` appends at the last call.
    /// Returns whether any lost to an append of a copy that knew nothing of them.
    pub fn release_ended(&mut self, head: &Head, seen: u64) -> bool {
        let Some(account) = &head.account else {
            return false;
        };
        let is_known = |id: &ShortId| self.flights.iter().any(|it| ShortId::of(&it.id) == *id);
        let accepted = (seen..account.basis.count)
            .rev()
            .zip(account.recent.iter().rev());
        let mut unnamed = accepted.filter(|(_, id)| !is_known(id)).peekable();
        let rival = unnamed.peek().map(|(place, _)| *place);
        // One that was given up and comes late beats those in flight too, but is no sign of another copy.
        let foreign = unnamed.find(|(_, id)| !self.released.contains(id));
        let foreign = foreign.map(|(place, _)| place);
        self.release(|flight| account.has_accepted(&flight.id));
        let is_beaten = |flight: &Flight| rival >= Some(flight.basis);
        let has_lost = self.flights.iter().any(|it| foreign >= Some(it.basis));
        self.release(|flight| {
            let payment = flight.payment.view();
            is_beaten(flight)
                || !payment.lists_signer(&account.key)
                || head.close_time_ms > payment.expiry_ms().min(flight.decided_ms + PATIENCE_MS)
        });
        self.presence.note(head, &self.flights);
        has_lost
    }
}
