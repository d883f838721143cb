//! A steady load of payments, from clients that retry by the rules of `workloads/README.md`.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Hash, Payment};
use trellis_replica::{Answer, TryLater};

use crate::clients::spend_spare_output;
use crate::oracle::Verdict;
use crate::rng::SeededRng;
use crate::world::World;

const FIRST_BACKOFF_MS: u64 = 250;
const PAUSE_MS: u64 = 100;
/// A payment expires after this long, and its client then gives up.
const LIFETIME_MS: u64 = 120_000;

/// Each payment spends one of the plan's `spare_outputs`.
pub struct Load {
    /// New payments a second.
    pub rate: u64,
    /// How long a client waits for a final answer before it tries again.
    pub patience_ms: u64,
    /// For how long clients avoid a machine that has left one of them without an answer.
    pub avoid_ms: u64,
    /// Whether clients say that they are trying again also when they have had no answer at all, as the lab's do.
    pub declares_retries: bool,
    /// Whether they spare a machine for a moment after it has said that it is overloaded, as the shipped clients do.
    pub pauses: bool,
    /// By machine, until when first tries are kept back, and until when retries are.
    paused_until_ms: Vec<[u64; 2]>,
    /// By machine.
    shares: Vec<u64>,
    avoided_until_ms: Vec<u64>,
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
    /// Where it was last sent, and whether that machine has said to try later.
    machine: usize,
    was_put_off: bool,
    tried_ms: u64,
    retry_ms: u64,
    backoff_ms: u64,
}

impl Client {
    fn is_retrying(&self) -> bool {
        self.tried_ms > self.since_ms
    }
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
    /// By machine, the tries that it was sent, and the payments that were confirmed after their last try went to it.
    pub tries: BTreeMap<usize, u64>,
    pub confirmed: BTreeMap<usize, u64>,
}

impl<'a> std::iter::Sum<&'a Outcome> for Outcome {
    fn sum<I: Iterator<Item = &'a Outcome>>(parts: I) -> Outcome {
        let mut all = Outcome::default();
        for part in parts {
            all.waits_ms.extend(&part.waits_ms);
            all.bytes += part.bytes;
            all.retries += part.retries;
            all.failed += part.failed;
            for (sums, counts) in [
                (&mut all.tries, &part.tries),
                (&mut all.confirmed, &part.confirmed),
            ] {
                for (machine, count) in counts {
                    *sums.entry(*machine).or_default() += count;
                }
            }
        }
        all
    }
}

impl Outcome {
    /// The least that any firm got confirmed, as a part of its max-min fair share of all that was.
    pub fn least_fair_share(&self, firm_of: impl Fn(usize) -> usize) -> f64 {
        let mut firms = BTreeMap::<usize, (u64, u64)>::new();
        for (machine, tries) in &self.tries {
            let (wanted, got) = firms.entry(firm_of(*machine)).or_default();
            *wanted += tries;
            *got += self.confirmed.get(machine).unwrap_or(&0);
        }
        let mut firms = Vec::from_iter(firms.into_values());
        firms.sort_unstable();
        let (mut left, mut least) = (self.waits_ms.len() as f64, 1f64);
        for (served, (wanted, got)) in firms.iter().enumerate() {
            let share = (*wanted as f64).min(left / (firms.len() - served) as f64);
            left -= share;
            least = least.min(*got as f64 / share);
        }
        least
    }
}

impl Load {
    /// Each try goes to a machine that is drawn by its share.
    pub fn new(seed: u64, rate: u64, shares: impl IntoIterator<Item = u64>) -> Load {
        let shares = Vec::from_iter(shares);
        Load {
            rate,
            patience_ms: 5_000,
            avoid_ms: 10_000,
            declares_retries: false,
            pauses: false,
            paused_until_ms: vec![[0; 2]; shares.len()],
            avoided_until_ms: vec![0; shares.len()],
            shares,
            rng: SeededRng::new(seed),
            owed: 0,
            sent: 0,
            waiting: BTreeMap::new(),
            retries: BTreeSet::new(),
            outcome: Outcome::default(),
        }
    }

    /// Gives the machines other shares from now on.
    pub fn share_out(&mut self, shares: impl IntoIterator<Item = u64>) {
        self.shares = Vec::from_iter(shares);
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
                let client = &self.waiting[&id];
                // An overloaded node's API does not leave a client waiting that long.
                let replica = world.replica(client.machine);
                if !client.was_put_off && !replica.is_some_and(|it| it.is_overloaded()) {
                    self.avoided_until_ms[client.machine] = due_ms + self.avoid_ms;
                }
                if self.declares_retries {
                    world.declare_retry(id);
                }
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
            machine: 0,
            was_put_off: false,
            tried_ms: 0,
            retry_ms: 0,
            backoff_ms: FIRST_BACKOFF_MS,
        };
        self.waiting.insert(id, client);
        self.send(world, id);
    }

    fn send(&mut self, world: &mut World, id: Hash) {
        let machine = self.draw_machine(world.now_ms());
        let client = self.waiting.get_mut(&id).expect("its client waits");
        if world.now_ms() >= client.since_ms + LIFETIME_MS {
            self.outcome.failed += 1;
            return self.end(id);
        }
        (client.machine, client.was_put_off) = (machine, false);
        client.tried_ms = world.now_ms();
        *self.outcome.tries.entry(machine).or_default() += 1;
        if world.now_ms() < self.paused_until_ms[machine][usize::from(client.is_retrying())] {
            return self.put_off(world.now_ms(), id);
        }
        world.submit(machine, client.payment.clone());
        self.retry_at(id, world.now_ms() + self.patience_ms);
    }

    /// One that is to be avoided is drawn only if no other is left.
    fn draw_machine(&mut self, now_ms: u64) -> usize {
        let machines = self.shares.iter().zip(&self.avoided_until_ms);
        let mut shares = Vec::from_iter(
            machines.map(|(share, until_ms)| share * u64::from(*until_ms <= now_ms)),
        );
        if shares.iter().all(|share| *share == 0) {
            shares.clone_from(&self.shares);
        }
        let (point, mut sum) = (self.rng.within(1..=shares.iter().sum()), 0);
        let reaches_point = |share: &u64| {
            sum += share;
            sum >= point
        };
        shares.iter().position(reaches_point).unwrap_or(0)
    }

    fn hear(&mut self, at_ms: u64, id: Hash, answer: Answer) {
        let Some(client) = self.waiting.get_mut(&id) else {
            return;
        };
        match answer {
            Answer::Pending => {}
            Answer::Confirmed { .. } => {
                let since_ms = client.since_ms;
                *self.outcome.confirmed.entry(client.machine).or_default() += 1;
                self.outcome.waits_ms.push((since_ms, at_ms - since_ms));
                self.end(id);
            }
            _ if answer.is_final() => {
                self.outcome.failed += 1;
                self.end(id);
            }
            // The machine of an earlier try may answer as well.
            _ if client.was_put_off => {}
            _ => {
                if self.pauses && answer == Answer::TryLater(TryLater::Overloaded) {
                    let from = usize::from(client.is_retrying());
                    self.paused_until_ms[client.machine][from..].fill(at_ms + PAUSE_MS);
                }
                self.put_off(at_ms, id);
            }
        }
    }

    fn put_off(&mut self, at_ms: u64, id: Hash) {
        let client = self.waiting.get_mut(&id).expect("its client waits");
        client.was_put_off = true;
        let retry_ms = at_ms + client.backoff_ms;
        client.backoff_ms = self.patience_ms.min(2 * client.backoff_ms);
        self.retry_at(id, retry_ms);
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
