//! A steady load of payments, from clients that retry by the rules of `workloads/README.md`.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Hash, Payment};
use trellis_replica::Answer;

use crate::clients::spend_spare_output;
use crate::oracle::Verdict;
use crate::rng::SeededRng;
use crate::world::World;

const FIRST_BACKOFF_MS: u64 = 250;
/// A payment expires after this long, and its client then gives up.
const LIFETIME_MS: u64 = 120_000;

/// Each payment spends one of the plan's `spare_outputs`.
pub struct Load {
    /// New payments a second.
    pub rate: u64,
    /// How long a client waits for a final answer before it tries again.
    pub patience_ms: u64,
    /// By machine, the sum of the shares up to its own.
    shares: Vec<u64>,
    rng: SeededRng,
    /// Thousandths of a payment.
    owed: u64,
    sent: usize,
    waiting: BTreeMap<Hash, Client>,
    /// When each of those is sent again.
    retries: BTreeSet<(u64, Hash)>,
    outcome: Outcome,
}

struct Client {
    payment: Payment,
    since_ms: u64,
    retry_ms: u64,
    backoff_ms: u64,
}

#[derive(Default)]
pub struct Outcome {
    /// For each payment that was confirmed, when it was first sent and how long it then waited.
    pub waits_ms: Vec<(u64, u64)>,
    /// Of the new payments.
    pub bytes: u64,
    pub retries: u64,
    /// Payments that were rejected, expired or given up.
    pub failed: u64,
}

impl Load {
    /// Each try goes to a machine that is drawn by its share.
    pub fn new(seed: u64, rate: u64, shares: impl IntoIterator<Item = u64>) -> Load {
        let add_up = |sum: &mut u64, share| {
            *sum += share;
            Some(*sum)
        };
        Load {
            rate,
            patience_ms: 5_000,
            shares: shares.into_iter().scan(0, add_up).collect(),
            rng: SeededRng::new(seed),
            owed: 0,
            sent: 0,
            waiting: BTreeMap::new(),
            retries: BTreeSet::new(),
            outcome: Outcome::default(),
        }
    }

    pub fn run(&mut self, world: &mut World, for_ms: u64) -> Verdict {
        for _ in 0..for_ms {
            for (at_ms, id, answer) in world.take_answers() {
                self.hear(at_ms, id, answer);
            }
            self.owed += self.rate;
            while self.owed >= 1_000 {
                self.owed -= 1_000;
                self.pay(world);
            }
            while let Some(&(due_ms, id)) = self.retries.first()
                && due_ms <= world.now_ms()
            {
                self.outcome.retries += 1;
                self.send(world, id);
            }
            world.run_for(1)?;
        }
        Ok(())
    }

    /// When each payment that still waits was first sent.
    pub fn waiting_since_ms(&self) -> impl ExactSizeIterator<Item = u64> {
        self.waiting.values().map(|client| client.since_ms)
    }

    /// What has happened since the last call.
    pub fn take_outcome(&mut self) -> Outcome {
        std::mem::take(&mut self.outcome)
    }

    fn pay(&mut self, world: &mut World) {
        let network = world.slot_after(world.header(0)).network;
        let expiry_ms = world.header(0).close_time_ms + world.now_ms() + LIFETIME_MS;
        let payment = spend_spare_output(&network, self.sent, expiry_ms);
        let id = payment.view().id(&network);
        self.sent += 1;
        self.outcome.bytes += payment.bytes().len() as u64;
        let client = Client {
            payment,
            since_ms: world.now_ms(),
            retry_ms: 0,
            backoff_ms: FIRST_BACKOFF_MS,
        };
        self.waiting.insert(id, client);
        self.send(world, id);
    }

    fn send(&mut self, world: &mut World, id: Hash) {
        let client = &self.waiting[&id];
        if world.now_ms() >= client.since_ms + LIFETIME_MS {
            self.outcome.failed += 1;
            return self.end(id);
        }
        let point = self.rng.within(1..=self.shares[self.shares.len() - 1]);
        let machine = self.shares.partition_point(|sum| *sum < point);
        world.submit(machine, client.payment.clone());
        self.retry_at(id, world.now_ms() + self.patience_ms);
    }

    fn hear(&mut self, at_ms: u64, id: Hash, answer: Answer) {
        let Some(client) = self.waiting.get_mut(&id) else {
            return;
        };
        match answer {
            Answer::Pending => {}
            Answer::Confirmed { .. } => {
                let since_ms = client.since_ms;
                self.outcome.waits_ms.push((since_ms, at_ms - since_ms));
                self.end(id);
            }
            _ if answer.is_final() => {
                self.outcome.failed += 1;
                self.end(id);
            }
            _ => {
                let retry_ms = at_ms + client.backoff_ms;
                client.backoff_ms = self.patience_ms.min(2 * client.backoff_ms);
                self.retry_at(id, retry_ms);
            }
        }
    }

    fn retry_at(&mut self, id: Hash, retry_ms: u64) {
        if let Some(client) = self.waiting.get_mut(&id) {
            let old_ms = std::mem::replace(&mut client.retry_ms, retry_ms);
            self.retries.remove(&(old_ms, id));
            self.retries.insert((retry_ms, id));
        }
    }

    fn end(&mut self, id: Hash) {
        if let Some(client) = self.waiting.remove(&id) {
            self.retries.remove(&(client.retry_ms, id));
        }
    }
}
