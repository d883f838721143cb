//! Seeing each pending payment into a ledger: answering it when one settles it, and packing it again if it is lost.

use std::collections::BTreeSet;

use trellis_ledger::{Batch, Checked, Hash, Ledger, MAX_BATCH_BYTES, Payment};

use super::Mempool;
use super::backlog::Links;
use super::limits::{LOST_CROWDED_WINDOWS, LOST_MS, LOST_WINDOWS};
use super::pending::{Location, Spender};
use super::trace::trace_slowest;
use super::window::Census;
use crate::common::progress::Pace;
use crate::context::{Context, View};
use crate::{Answer, Effect, Halt, TryLater};

/// What a ledger has meant for the pending payments.
struct Settlement {
    answers: Vec<(Hash, Answer)>,
    /// A batch of ours was lost although ledgers had room. They can come on time from leaders that we have no link
    /// with, and then no overdue slot will get us a relay.
    wants_relays: bool,
}

/// A payment that the tip did not confirm, and that is lost, has expired in the queue, or has lost an input to another.
struct Doubtful {
    checked: Checked,
    payment: Payment,
    location: Location,
}

impl Mempool {
    /// Answers the payments that the new tip has settled, and queues again those that it has passed over. Returns
    /// whether we need relays to reach the leaders.
    pub fn on_ledger(
        &mut self,
        cx: &mut Context,
        ledger: &Ledger,
        pace: Pace,
    ) -> Result<bool, Halt> {
        let is_crowded = is_crowded(cx, ledger);
        self.pending.note_spends(ledger);
        let (mut settlement, doubtful, census) = self.review_pending(cx, is_crowded);
        self.window
            .review(cx.now, census, self.patience_ms(cx, pace));
        let confirmed = (settlement.answers.iter()).filter_map(|it| self.pending.get(&it.0));
        let links = Links::judge(cx, pace);
        let credit = confirmed
            .map(|it| self.credit_for(cx, it, pace, links))
            .sum();
        self.backlog.grant(credit);
        self.room.on_ledger(cx, ledger, pace);
        let (chain, now, mut failed_packers) = (cx.chain, cx.now, BTreeSet::new());
        for Doubtful {
            mut checked,
            payment,
            location,
        } in doubtful
        {
            let id = checked.id();
            if let Some(answer) = chain.judge(&mut cx.disk, now, &payment, &mut checked)? {
                settlement.answers.push((id, answer));
                continue;
            }
            if let Location::HandedTo(packer) = location
                && !is_crowded
            {
                failed_packers.insert(packer);
            }
            self.queue_again(cx, id);
        }
        self.packers
            .back_off(cx, failed_packers, census.oldest_pending_ms);
        self.give_answers(cx, settlement.answers);
        self.flights.on_ledger(cx, &self.pending);
        self.repeat_handoffs(cx, pace);
        Ok(settlement.wants_relays)
    }

    /// Finds the payments that the tip confirmed, and those that must be judged again.
    fn review_pending(&self, view: &View, is_crowded: bool) -> (Settlement, Vec<Doubtful>, Census) {
        let is_stale = view.state.stale_numbers(&view.key);
        let (mut answers, mut doubtful, mut batch_lost) = (Vec::new(), Vec::new(), false);
        let mut census = Census::default();
        for (id, entry) in self.pending.iter() {
            let waited = view.tip().saturating_sub(entry.moved_at);
            let patience = match entry.location {
                _ if is_crowded => view.windows(LOST_CROWDED_WINDOWS),
                _ => view.windows(LOST_WINDOWS),
            };
            let is_lost = waited >= patience && view.now.steady_ms >= entry.moved_ms + LOST_MS;
            let needs_judging = match entry.location {
                // Only payments that arrive open the window, so expired ones at the head of the queue would hold up the rest.
                Location::Queue | Location::Backlog => {
                    entry.payment.view().expiry_ms() <= view.state.tip().close_time_ms
                }
                Location::Batch(number) => is_stale(number) || is_lost,
                // A congested packer drops what it is handed, and slow ledgers would take long to show that.
                Location::HandedTo(_) if !entry.has_arrived => {
                    is_lost
                        || view.now.steady_ms
                            >= self.packers.awaited_ms(entry) + self.window.patience_ms()
                }
                Location::HandedTo(_) => is_lost,
                // A ledger shows that we are no longer cut off.
                Location::Aside => true,
            };
            batch_lost |=
                is_lost && matches!(entry.location, Location::Batch(number) if !is_stale(number));
            census.count(entry);
            match entry.spent_by {
                Some(Spender::Itself { first_output }) => {
                    let ledger = view.tip();
                    answers.push((
                        *id,
                        Answer::Confirmed {
                            ledger,
                            first_output,
                        },
                    ))
                }
                None if !needs_judging => {}
                // A watcher cannot see which batch its payment went into, but it can see its inputs go to a rival.
                Some(Spender::Other) | None => doubtful.push(Doubtful {
                    checked: entry.checked,
                    payment: entry.payment.clone(),
                    location: entry.location,
                }),
            }
        }
        let wants_relays = batch_lost && !is_crowded;
        (
            Settlement {
                answers,
                wants_relays,
            },
            doubtful,
            census,
        )
    }

    /// Gives these payments our last answer, and drops them.
    pub(super) fn give_answers(&mut self, cx: &mut Context, answers: Vec<(Hash, Answer)>) {
        trace_slowest(cx, &self.pending, &answers);
        for (id, answer) in &answers {
            self.pending.conclude(id, *answer);
        }
        if !answers.is_empty() {
            self.last_settled_ms = cx.now.steady_ms;
            cx.emit(Effect::Answers(answers));
        }
    }

    /// Tells those who wait to try elsewhere. Their payments may still get into a ledger, so the answer is not final.
    /// We keep them all the same, since a stall ends, and some clients did not wait.
    pub fn turn_clients_away(&mut self, cx: &mut Context, why: TryLater) {
        let answers = self.pending.answer_all(why);
        self.pending.keep_all();
        trace_slowest(cx, &self.pending, &answers);
        cx.emit(Effect::Answers(answers));
    }
}

/// Whether `ledger` had no room for more of ours.
fn is_crowded(view: &View, ledger: &Ledger) -> bool {
    let is_nearly_full = |bytes: usize, ceiling: u64| (bytes + MAX_BATCH_BYTES) as u64 > ceiling;
    let of_our_firm = ledger
        .batches
        .iter()
        .filter(|batch| view.membership.is_colleague(&batch.lane()));
    is_nearly_full(
        ledger.batches.iter().map(Batch::size).sum(),
        view.charter().max_ledger_bytes,
    ) || is_nearly_full(of_our_firm.map(Batch::size).sum(), view.own_ceiling())
}
