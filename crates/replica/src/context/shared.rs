//! The owner of all that a [`View`] and a [`Context`] lend out. Only the router holds it, so only the router can change
//! the chain and the peers, hand writes over, or let effects out.

use std::sync::Arc;

use trellis_ledger::{
    Applied, Batch, Checked, Header, Ledger, Proposal, PublicKey, State, Summary,
};

use super::limits::{BUSY_LATENESS_US, IDLE_MS};
use super::policies::carrying::Carrying;
use super::policies::disk_shares::DiskShares;
use super::policies::piggyback::Piggyback;
use super::view::View;
use super::{Context, Outbox};
use crate::basics::rng::SeededRng;
use crate::chain::Chain;
use crate::context::peers::Peers;
use crate::context::writes::Writes;
use crate::durable::disk::{Disk, DiskState};
use crate::jobs::recall::Record;
use crate::scheduling::Shares;
use crate::{
    Certificate, Config, Counters, Effect, Halt, JournalEntry, Now, Storage, StorageError, Write,
};

pub(crate) struct Shared {
    now: Now,
    config: Config,
    key: PublicKey,
    chain: Chain,
    peers: Peers,
    storage: Box<dyn Storage>,
    disk_state: DiskState,
    writes: Writes,
    /// Whether the last turn left work that waits for a write to become durable.
    awaits_write: bool,
    outbox: Outbox,
    rng: SeededRng,
    counters: Counters,
}

impl Shared {
    pub fn new(
        config: Config,
        storage: Box<dyn Storage>,
        state: State,
        now: Now,
    ) -> Result<Shared, StorageError> {
        let (key, mut rng) = (config.key.public(), SeededRng::new(config.seed));
        let shares = Shares::new(state.roster().clone());
        Ok(Shared {
            chain: Chain::load(
                key,
                config.restarts.clone(),
                state,
                storage.history(),
                rng.next_hash(),
                now,
            )?,
            peers: Peers::default(),
            disk_state: DiskState::of(&*storage),
            writes: Writes::default(),
            awaits_write: false,
            outbox: Outbox {
                effects: Vec::new(),
                piggyback: Piggyback::default(),
                wake_ms: now.steady_ms,
                shares,
                is_busy: false,
                disk_shares: DiskShares::default(),
                carrying: Carrying::default(),
            },
            counters: Counters::default(),
            now,
            config,
            key,
            storage,
            rng,
        })
    }

    /// As of the last time that was set.
    pub fn view(&self) -> View<'_> {
        self.view_at(self.now)
    }

    pub fn view_at(&self, now: Now) -> View<'_> {
        view(
            now,
            &self.config,
            self.key,
            &self.chain,
            &self.peers,
            self.disk_state,
        )
    }

    pub fn context(&mut self) -> Context<'_> {
        Context {
            view: view(
                self.now,
                &self.config,
                self.key,
                &self.chain,
                &self.peers,
                self.disk_state,
            ),
            outbox: &mut self.outbox,
            disk: Disk::new(&mut *self.storage, &mut self.disk_state),
            rng: &mut self.rng,
            counters: &mut self.counters,
        }
    }

    pub fn key(&self) -> PublicKey {
        self.key
    }

    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    pub fn counters(&self) -> Counters {
        self.counters
    }

    pub fn peers_mut(&mut self) -> &mut Peers {
        &mut self.peers
    }

    pub fn link_up(&mut self, peer: PublicKey) {
        self.peers
            .link_up(self.now, peer, &self.chain.membership().roster);
    }

    pub fn link_down(&mut self, peer: &PublicKey) {
        self.peers.link_down(peer);
    }

    /// Applies a value that we saw agreed. [`Shared::append`] must follow.
    pub fn apply_agreed(
        &mut self,
        proposal: Proposal,
        batches: Vec<Batch>,
        checked: &[Checked],
    ) -> Result<(Ledger, Applied), StorageError> {
        let disk = &mut Disk::new(&mut *self.storage, &mut self.disk_state);
        let closed = self.chain.apply_agreed(disk, proposal, batches, checked)?;
        self.counters.ledgers_agreed += 1;
        Ok(closed)
    }

    /// Works out the ledger after those that [`Chain::headers_ahead`] gives.
    pub fn apply_ahead(
        &mut self,
        proposal: Proposal,
        batches: Vec<Batch>,
        checked: &[Checked],
    ) -> Result<Header, StorageError> {
        let disk = &mut Disk::new(&mut *self.storage, &mut self.disk_state);
        self.chain.apply_ahead(disk, proposal, batches, checked)
    }

    /// Applies a ledger that seals have proved. [`Shared::append`] must follow.
    pub fn apply_fetched(&mut self, ledger: &Ledger, summary: Summary) -> Result<Applied, Halt> {
        // Even if a whole quorum has installed a restart, that is for our own operator to decide.
        let restarts = &self.config.restarts;
        if let Some(restart) = restarts.lacking_for(self.chain.state(), &ledger.batches) {
            return Err(Halt::RestartNotInstalled(restart.id()));
        }
        let applied = self.chain.apply_fetched(ledger, summary)?;
        self.counters.ledgers_fetched += 1;
        Ok(applied)
    }

    /// Appends the ledger that was just applied to the log, and moves to the membership that it leaves.
    pub fn append(
        &mut self,
        ledger: Ledger,
        certificate: Option<&Certificate>,
        applied: Applied,
        proposed_ms: Option<u64>,
    ) -> Result<Arc<Ledger>, StorageError> {
        if self.chain.state().roster().hash() != self.chain.membership().roster.hash() {
            // Their recipients are about to be numbered anew.
            self.context().release_piggybacked(u64::MAX);
        }
        self.counters.payments_confirmed += applied.confirmations.len() as u64;
        let disk = &mut Disk::new(&mut *self.storage, &mut self.disk_state);
        let ledger =
            self.chain
                .append(disk, ledger, certificate, applied, proposed_ms, self.now)?;
        if self.chain.has_just_changed_map() {
            self.peers.renumber(&self.chain.membership().roster);
            self.outbox
                .shares
                .follow(self.chain.membership().roster.clone());
        }
        Ok(ledger)
    }

    pub fn set_restart_shared(&mut self, is_shared: bool) -> bool {
        self.chain.set_restart_shared(is_shared)
    }

    pub fn read_fetched_ledgers(&mut self) -> Result<(), StorageError> {
        self.chain.read_fetched_ledgers()
    }

    pub fn withhold_certificates(&mut self, ledgers: Vec<u64>) {
        self.chain.withhold_certificates(ledgers);
    }

    pub fn set_recalled(&mut self, records: Vec<Record>) {
        self.chain.set_recalled(records);
    }

    pub fn set_time(&mut self, now: Now) {
        self.now = now;
    }

    /// Forgets all timers, since each component asks for its own again in every turn.
    pub fn begin_turn(&mut self, now: Now) {
        self.now = now;
        self.outbox.wake_ms = now.steady_ms + IDLE_MS;
        self.awaits_write = false;
        self.shares(now);
        self.outbox.carrying.expire(now.steady_ms);
        self.disk_state.write_ms = self.writes.latency_ms(now);
        self.disk_state.stall_ms = self.writes.stall_ms(now);
    }

    /// Turns have lately begun this late.
    pub fn set_lateness(&mut self, lateness_us: u64) {
        self.outbox.is_busy = lateness_us >= BUSY_LATENESS_US;
        self.outbox.shares.set_lateness(lateness_us);
    }

    /// As of `now`, with every round that has begun by then.
    pub fn shares(&mut self, now: Now) -> &mut Shares {
        let view = view(
            now,
            &self.config,
            self.key,
            &self.chain,
            &self.peers,
            self.disk_state,
        );
        self.outbox.shares.step(now.steady_ms, |waiting| {
            let others = view.membership.trusted() - view.membership.only_me();
            view.membership
                .is_blocking(&(others - (view.recently_heard() - waiting)))
        });
        &mut self.outbox.shares
    }

    pub fn deadline(&self) -> u64 {
        let round_ms = self.outbox.shares.next_round_ms();
        self.outbox.wake_ms.min(round_ms.unwrap_or(u64::MAX))
    }

    pub fn writes(&self) -> &Writes {
        &self.writes
    }

    pub fn wake_after_next_write(&mut self) {
        self.awaits_write = true;
    }

    pub fn note_sync(&mut self, took_ms: u64) {
        self.writes.note_sync(took_ms);
    }

    /// Whether the disk is near enough for us to apply more ledgers. If not, the replica wakes when it is.
    pub fn has_room_for_ledgers(&self) -> bool {
        Writes::has_room(
            self.chain.ledgers_in_flight(),
            self.storage.unwritten_bytes(),
        )
    }

    /// Whether the disk is so far behind that we take nothing more from peers.
    pub fn is_deaf(&self) -> bool {
        (self.writes).is_deaf(self.now, self.storage.unwritten_bytes())
    }

    /// Hands over what this turn has appended and the journal's `entries`, and holds the turn's effects for that write.
    /// The ledgers from `holds_from` on wait for those entries.
    pub fn end_turn(&mut self, entries: Vec<JournalEntry>, holds_from: Option<u64>) {
        let syncs_log = std::mem::take(&mut self.disk_state.needs_sync);
        if syncs_log || !entries.is_empty() {
            self.storage.write(Write {
                number: self
                    .writes
                    .begin(self.now, self.chain.state().tip().sequence, holds_from),
                syncs_log,
                entries,
            });
        }
        let (effects, is_deaf) = (self.take_effects(), self.is_deaf());
        self.writes.hold(&self.key, effects, is_deaf);
        for at_ms in [self.writes.slow_from_ms(), self.writes.hung_from_ms()]
            .into_iter()
            .flatten()
        {
            self.context().is_due(at_ms);
        }
    }

    pub fn release(&mut self, now: Now) -> Result<Vec<Effect>, StorageError> {
        let (had_room, was_slow) = (self.has_room_for_ledgers(), self.writes.is_slow(now));
        let was_durable = self.writes.durable();
        self.writes.on_written(now, self.storage.written()?);
        self.storage.publish(self.writes.published())?;
        self.chain.forget_published();
        if !had_room && self.has_room_for_ledgers()
            || was_slow && !self.writes.is_slow(now)
            || self.awaits_write && was_durable < self.writes.durable()
        {
            self.context().wake_at(now.steady_ms);
        }
        Ok(self.writes.release())
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        let now_ms = self.now.steady_ms;
        self.context().release_piggybacked(now_ms);
        std::mem::take(&mut self.outbox.effects)
    }
}

fn view<'a>(
    now: Now,
    config: &'a Config,
    key: PublicKey,
    chain: &'a Chain,
    peers: &'a Peers,
    disk: DiskState,
) -> View<'a> {
    View {
        now,
        config,
        key,
        chain,
        state: chain.state(),
        membership: chain.membership(),
        genesis: chain.genesis(),
        network: chain.network(),
        peers,
        has_all_outputs: disk.has_all_outputs,
        write_ms: disk.write_ms,
        stall_ms: disk.stall_ms,
    }
}
