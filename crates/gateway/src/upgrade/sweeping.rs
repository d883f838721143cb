//! Moving the customers' outputs into the account, while the payments that the old books had begun come to their ends.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::thread;
use std::time::Duration;

use tokio::task::block_in_place;
use tokio::time::Instant;
use trellis_books::Money;
use trellis_ledger::{Payment, PublicKey};

use super::context::IfInDoubt;
use super::rows::{Output, Pending};
use super::tail::Tail;
use crate::error::SetupError;
use crate::sweeper::{MAX_INPUTS, SWEEPS_IN_A_REQUEST, sweep};

const SWEEPS_IN_FLIGHT: usize = 16_384;
const RETRY_GAP: Duration = Duration::from_secs(2);

/// Outputs of one address and asset, which one payment can spend.
type Group = (PublicKey, Vec<(u64, Money)>);

struct Sweeping {
    /// Later outputs stay deposits, so that no stream of them holds up the upgrade.
    end: u64,
    /// By then all that the old books or their partners have signed has expired, unless a clock was ahead.
    deadline_ms: u64,
    /// Each round sends what is left, to the next node.
    rounds: usize,
    unsent: Vec<Group>,
    /// One input of each sweep, and when that was sent.
    in_flight: VecDeque<(u64, Instant)>,
}

/// Afterwards no old copy of the books can spend what these had, unless an issuer thaws it.
pub async fn sweep_all(tail: &mut Tail<'_>, if_in_doubt: IfInDoubt) -> Result<(), SetupError> {
    let lifetime_ms = tail.upgrade.network.lifetime_ms();
    let mut sweeping = Sweeping {
        end: tail
            .outputs
            .last_key_value()
            .map_or(0, |(number, _)| number + 1),
        deadline_ms: tail.close_time_ms + 2 * lifetime_ms,
        rounds: 0,
        unsent: Vec::new(),
        in_flight: VecDeque::new(),
    };
    let (mut next_round, mut progress) = (Instant::now(), (tail.swept.len(), tail.close_time_ms));
    loop {
        if progress.0 < tail.swept.len() {
            progress = (tail.swept.len(), tail.close_time_ms);
        }
        // Books of version 0.1.0 know of no freeze from before they began. Such outputs stay deposits.
        let is_stuck =
            if_in_doubt != IfInDoubt::Refuse && tail.close_time_ms > progress.1 + 2 * lifetime_ms;
        let is_awaited = !tail.pending.is_empty()
            || (!tail.unpaid.is_empty() && tail.close_time_ms <= sweeping.deadline_ms);
        if !is_awaited && (is_stuck || sweeping.left(tail).next().is_none()) {
            return Ok(());
        }
        sweeping
            .in_flight
            .retain(|(input, sent)| tail.outputs.contains_key(input) && sent.elapsed() < RETRY_GAP);
        if sweeping.unsent.is_empty()
            && sweeping.in_flight.is_empty()
            && Instant::now() >= next_round
        {
            sweeping.begin_round(tail);
            next_round = Instant::now() + RETRY_GAP;
        }
        sweeping.send_more(tail);
        tail.advance().await?;
    }
}

impl Sweeping {
    fn left<'a>(&self, tail: &'a Tail) -> impl Iterator<Item = &'a Output> {
        let outputs = tail.outputs.range(..self.end).map(|(_, it)| it);
        outputs.filter(|it| !tail.frozen.contains(&(it.money.asset, it.address.0)))
    }

    fn begin_round(&mut self, tail: &Tail) {
        let has_a_chance = |it: &&Pending| it.is_sendable && tail.close_time_ms <= self.deadline_ms;
        let pending = Vec::from_iter(
            tail.pending
                .values()
                .flatten()
                .filter(has_a_chance)
                .map(|it| it.signed.clone()),
        );
        let held = HashSet::<_>::from_iter(pending.iter().flat_map(|it| it.view().inputs()));
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for it in self.left(tail).filter(|it| !held.contains(&it.number)) {
            groups
                .entry((it.address.0, it.money.asset))
                .or_default()
                .push((it.number, it.money.into()));
        }
        for ((address, _), outputs) in groups {
            self.unsent.extend(
                outputs
                    .chunks(MAX_INPUTS)
                    .map(|part| (address, part.into())),
            );
        }
        tracing::info!(
            sweeps = self.unsent.len(),
            payments = tail.pending.len(),
            remittances = tail.unpaid.len(),
            "the upgrade waits for these"
        );
        self.rounds += 1;
        self.send(tail, &pending);
    }

    fn send_more(&mut self, tail: &Tail) {
        let room = SWEEPS_IN_FLIGHT - self.in_flight.len();
        let groups = self
            .unsent
            .split_off(self.unsent.len().saturating_sub(room));
        let share = groups
            .len()
            .div_ceil(thread::available_parallelism().map_or(1, usize::from));
        let sweeps = block_in_place(|| {
            thread::scope(|scope| {
                let sign_all =
                    |part: &[Group]| Vec::from_iter(part.iter().filter_map(|it| sign(tail, it)));
                let threads = Vec::from_iter(
                    groups
                        .chunks(share.max(1))
                        .map(|part| scope.spawn(move || sign_all(part))),
                );
                Vec::from_iter(
                    threads
                        .into_iter()
                        .flat_map(|it| it.join().expect("signing does not panic")),
                )
            })
        });
        self.send(tail, &sweeps);
        self.in_flight.extend(
            groups
                .iter()
                .map(|(_, outputs)| (outputs[0].0, Instant::now())),
        );
    }

    fn send(&self, tail: &Tail, payments: &[Payment]) {
        for request in payments.chunks(SWEEPS_IN_A_REQUEST) {
            tail.upgrade
                .network
                .submitter
                .send_all(request.into(), self.rounds - 1);
        }
    }
}

fn sign(tail: &Tail, (address, outputs): &Group) -> Option<Payment> {
    let (upgrade, holder) = (tail.upgrade, &tail.holders[address]);
    let key = upgrade.seeds.key(holder.seed, &holder.id)?;
    let draft = sweep(
        outputs,
        upgrade.opening.head.address,
        tail.close_time_ms,
        upgrade.network.lifetime_ms(),
    );
    draft.sign(&upgrade.network.config.network, &[&key]).ok()
}
