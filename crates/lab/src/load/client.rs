//! What a client does about one payment, from when it is due until it has a final answer or gives up.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::oneshot;
use tokio::time::{timeout, timeout_at};

use super::entry::Entrances;
use super::hedgers::Hedgers;
use super::line::{Line, Verdict};
use super::mix::Mix;
use super::order::{Mint, Order, Signed};
use super::punctuality::Punctuality;
use crate::clock::{Clock, Micros, SECOND, micros};
use crate::record::{Ask, Errand, Word};
use crate::workload::Flaw;

pub const GIVE_UP_AFTER: Micros = 120 * SECOND;
pub const FIRST_BACKOFF: Micros = SECOND / 4;
/// Copies and look-ups follow their payment within this time.
const ECHO_WITHIN: Micros = 10 * SECOND;

/// What all clients share. The load is over once the last of them has let go of it.
pub struct Clients {
    pub clock: Clock,
    pub mint: Mint,
    pub mixes: Arc<[Mix]>,
    pub entrances: Arc<Entrances>,
    pub lines: Vec<Line>,
    /// With these, payments are not sent by the retry rules.
    pub hedgers: Option<Hedgers>,
    pub punctuality: Punctuality,
    pub endings: mpsc::Sender<Ending>,
}

/// A valid payment that has fallen due.
pub struct Task {
    pub serial: u64,
    pub phase: usize,
    pub due: Micros,
    pub node: usize,
    pub order: Order,
    pub rival: Option<Order>,
    /// If it spends the change of an unanswered payment: that output's number, and when it was confirmed.
    pub parent: Option<oneshot::Receiver<(u64, Micros)>>,
    pub spoiled_copies: usize,
    pub seed: u64,
}

pub struct Ending {
    pub serial: u64,
    pub errand: Errand,
    /// The order that was confirmed, and the number of its first output.
    pub confirmed: Option<(Order, u64)>,
    /// The order that lost to its rival. All its inputs but the first are free again.
    pub outbid: Option<Order>,
}

impl Clients {
    pub async fn pay(self: Arc<Self>, mut task: Task) {
        let (phase, firm, due) = (
            task.phase as u16,
            self.entrances.firm_of(task.node) as u16,
            task.due,
        );
        let errand = Errand {
            phase,
            firm,
            due,
            timed_from: due,
            sent: None,
            ended: due,
            ledger: None,
            loser_rejected: None,
        };
        let mut ending = Ending {
            serial: task.serial,
            errand,
            confirmed: None,
            outbid: None,
        };
        if let Some(parent) = task.parent.take() {
            let Ok((number, confirmed)) = parent.await else {
                ending.errand.ended = self.clock.now();
                return drop(self.endings.send(ending));
            };
            ending.errand.timed_from = due.max(confirmed);
            task.order.inputs[0].number = number;
            task.rival
                .iter_mut()
                .for_each(|rival| rival.inputs[0].number = number);
        }

        let (verdict, winner) = self.contest(task, &mut ending).await;
        (ending.errand.sent, ending.errand.ended) = (verdict.sent, verdict.at);
        if let Word::Confirmed {
            ledger,
            first_output,
        } = verdict.word
        {
            ending.errand.ledger = Some(ledger);
            ending.confirmed = Some((winner, first_output));
        }
        _ = self.endings.send(ending);
    }

    /// Sends the payment, and its rival if it has one. Returns the better verdict, and the order that got it.
    async fn contest(self: &Arc<Self>, task: Task, ending: &mut Ending) -> (Verdict, Order) {
        let Task {
            phase,
            order,
            rival,
            ..
        } = task;
        let (from, mut rng) = (ending.errand.timed_from, SmallRng::seed_from_u64(task.seed));
        let node = self.entrances.unless_avoided(task.node, phase, &mut rng);
        let signed = self.mint.sign(&order, self.clock.unix_ms(from));
        self.punctuality.note(from, self.clock.now());
        for _ in 0..task.spoiled_copies {
            self.lines[node].ask(Ask::Invalid(Flaw::SpoiledCopy), &signed.spoiled());
        }
        self.plan_echoes(phase, &signed, &mut rng);
        let Some(rival) = rival else {
            return (self.deliver(signed, node, phase, from, rng).await, order);
        };

        let other_node = self.entrances.at_another_firm(node, phase, &mut rng);
        let other = self.mint.sign_rival(&rival, self.clock.unix_ms(from));
        let other = self.deliver(other, other_node, phase, from, SmallRng::from_rng(&mut rng));
        let own = self.deliver(signed, node, phase, from, rng);
        // Boxed, so that the many payments without a rival do not carry room for one.
        let (own, other) = Box::pin(futures_util::future::join(own, other)).await;
        let rival_won = matches!(other.word, Word::Confirmed { .. });
        ending.errand.loser_rejected = Some(matches!(
            if rival_won { own.word } else { other.word },
            Word::Rejected(_)
        ));
        if rival_won {
            ending.outbid = Some(order);
            (other, rival)
        } else {
            (own, order)
        }
    }

    /// The retry rules of `workloads/README.md`. A final word on any try ends them all.
    async fn deliver(
        &self,
        signed: Signed,
        mut node: usize,
        phase: usize,
        from: Micros,
        mut rng: SmallRng,
    ) -> Verdict {
        let (patience, give_up_at) = (
            micros(self.mixes[phase].traffic.retry_s),
            from + GIVE_UP_AFTER,
        );
        if let Some(hedgers) = &self.hedgers {
            // Boxed, so that other clients do not carry room for it.
            return Box::pin(hedgers.deliver(
                &self.lines,
                &self.entrances,
                self.clock,
                &signed,
                node,
                give_up_at,
            ))
            .await;
        }
        let (mut tries, mut backoff) = (FuturesUnordered::new(), FIRST_BACKOFF.min(patience));
        let mut sent = None;
        for number in 0_u32.. {
            let ask = if number == 0 {
                Ask::Payment
            } else {
                Ask::Retry
            };
            tries.push(
                self.lines[node]
                    .ask(ask, &signed)
                    .map(move |heard| (number, heard)),
            );
            let (mut resend_at, mut silent) = (self.clock.now() + patience, true);
            loop {
                let next = async {
                    let Some((of_try, Ok(heard))) = tries.next().await else {
                        return std::future::pending().await;
                    };
                    (of_try, heard)
                };
                let deadline = self.clock.instant(resend_at.min(give_up_at));
                let Ok((of_try, heard)) = timeout_at(deadline, next).await else {
                    break;
                };
                sent = sent.or((of_try == 0).then_some(heard.sent));
                if heard.word.is_final() {
                    return Verdict {
                        word: heard.word,
                        at: heard.heard,
                        sent,
                    };
                }
                if of_try == number && !matches!(heard.word, Word::Pending | Word::Silent) {
                    (resend_at, silent, backoff) =
                        (heard.heard + backoff, false, patience.min(2 * backoff));
                }
            }
            if resend_at >= give_up_at {
                break;
            }
            if silent {
                self.entrances.avoid(node);
            }
            node = self.entrances.fresh(phase, &mut rng);
        }
        Verdict {
            word: Word::Silent,
            at: give_up_at,
            sent,
        }
    }

    fn plan_echoes(self: &Arc<Self>, phase: usize, signed: &Signed, rng: &mut SmallRng) {
        let mix = &self.mixes[phase];
        for (ask, count) in [
            (Ask::Duplicate, &mix.duplicates),
            (Ask::Status, &mix.status_reads),
        ] {
            for _ in 0..count.draw(rng) {
                let (clients, signed, mut rng) =
                    (self.clone(), signed.clone(), SmallRng::from_rng(rng));
                let at = self.clock.now() + rng.random_range(0..ECHO_WITHIN);
                tokio::spawn(async move {
                    clients.clock.until(at).await;
                    clients
                        .ask_once(
                            ask,
                            &signed,
                            clients.entrances.fresh(phase, &mut rng),
                            phase,
                        )
                        .await;
                });
            }
        }
    }

    pub async fn send_invalid(
        self: Arc<Self>,
        order: Order,
        flaw: Flaw,
        node: usize,
        phase: usize,
    ) {
        let signed = self
            .mint
            .sign_flawed(&order, flaw, self.clock.unix_ms(self.clock.now()));
        self.ask_once(Ask::Invalid(flaw), &signed, node, phase)
            .await;
    }

    /// Waits only so that the run does not end before the answer can be in the record.
    async fn ask_once(&self, ask: Ask, signed: &Signed, node: usize, phase: usize) {
        let patience = Duration::from_secs_f64(self.mixes[phase].traffic.retry_s);
        _ = timeout(patience, self.lines[node].ask(ask, signed)).await;
    }
}
