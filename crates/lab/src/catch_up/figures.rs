//! How long the latecomer took, and what that cost the others.

use serde::{Deserialize, Serialize};
use trellis_client::Client;
use trellis_client::api::Stage;

use crate::behind::{Behind, COMPLETE_BOUND_S, VOTING_BOUND_S};
use crate::check::Findings;
use crate::clock::{Clock, Micros, SECOND, micros, seconds};
use crate::faults::Latecomer;
use crate::measure::{Latencies, SLICE_S, Tally};
use crate::plan::Setting;

const POLL_EVERY: Micros = SECOND / 10;

/// In seconds after its start. `None` if not within the longer bound.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Arrival {
    /// It has signed a statement in a slot that the network is in.
    pub voting_after_s: Option<f64>,
    /// It serves the network's ledgers, lacks none, and has all the first outputs.
    pub complete_after_s: Option<f64>,
}

/// Nobody has the ledgers up to `first_ledger`.
pub async fn await_arrival(
    client: &Client,
    latecomer: Latecomer,
    first_ledger: u64,
    clock: Clock,
) -> Arrival {
    let (mut arrival, mut stale_statements) = (Arrival::default(), 0);
    clock.until(micros(latecomer.starts_s)).await;
    loop {
        let status = client.node_status().await;
        let after_s = seconds(clock.now()) - latecomer.starts_s;
        if let Ok(status) = status {
            // Before it knows how far behind it is, it may vote in a slot that is long over.
            if !status.serving || status.stage != Stage::Voting {
                stale_statements = status.counters.statements_signed;
            }
            let voting = status.counters.statements_signed > stale_statements;
            let has_history = status.lacks.iter().all(|run| run.last <= first_ledger);
            let complete = status.serving && status.missing_pieces == 0 && has_history;
            arrival.voting_after_s = arrival.voting_after_s.or(voting.then_some(after_s));
            arrival.complete_after_s = arrival.complete_after_s.or(complete.then_some(after_s));
        }
        if arrival
            .voting_after_s
            .and(arrival.complete_after_s)
            .is_some()
            || after_s > COMPLETE_BOUND_S
        {
            return arrival;
        }
        clock.until(clock.now() + POLL_EVERY).await;
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Figures {
    pub behind: Behind,
    #[serde(flatten)]
    pub arrival: Arrival,
    /// Of the payments due before the latecomer started.
    pub healthy_p99_before_s: f64,
    /// Of those due from then until it voted and was complete.
    pub healthy_p99_during_s: f64,
}

impl Figures {
    /// `None` for a run without a latecomer.
    pub fn new(
        setting: &Setting,
        arrival: Arrival,
        tally: &Tally,
        findings: &mut Findings,
    ) -> Option<Figures> {
        let (behind, Latecomer { node, starts_s }) =
            (setting.plan.behind.clone()?, setting.schedule.latecomer?);
        let Arrival {
            voting_after_s,
            complete_after_s,
        } = arrival;
        for (what, after_s, bound_s) in [
            ("vote", voting_after_s, VOTING_BOUND_S),
            ("hold all history", complete_after_s, COMPLETE_BOUND_S),
        ] {
            if after_s.is_none_or(|after_s| after_s > bound_s) {
                findings.miss(format!(
                    "{} did not {what} within {bound_s} s",
                    setting.network.name(node)
                ));
            }
        }
        let took_s = voting_after_s
            .zip(complete_after_s)
            .map_or(f64::INFINITY, |(one, other)| one.max(other));
        let p99_s = |due_s: std::ops::Range<f64>| {
            let phases = setting.workload.timed_phases().zip(&tally.phases);
            let slices = phases.flat_map(|((start_s, _), phase)| {
                phase
                    .slices
                    .iter()
                    .map(move |(slice, waits)| (start_s + (slice * SLICE_S) as f64, waits))
            });
            slices
                .filter(|(at_s, _)| due_s.contains(at_s))
                .map(|(_, waits)| waits)
                .sum::<Latencies>()
                .quantile_s(0.99)
        };
        let (healthy_p99_before_s, healthy_p99_during_s) =
            (p99_s(0.0..starts_s), p99_s(starts_s..starts_s + took_s));
        let figures = Figures {
            behind,
            arrival,
            healthy_p99_before_s,
            healthy_p99_during_s,
        };
        figures.judge_slowdown(findings);
        Some(figures)
    }

    fn judge_slowdown(&self, findings: &mut Findings) {
        let (before_s, during_s) = (self.healthy_p99_before_s, self.healthy_p99_during_s);
        let most = self.behind.max_slowdown;
        if during_s > most * before_s {
            findings.miss(format!(
                "the healthy nodes' p99 went from {before_s:.3} to {during_s:.3} s, which is over {most} times as long"
            ));
        }
    }

    pub fn print(&self) {
        let after = |after_s: Option<f64>| {
            after_s.map_or("never".into(), |after_s| format!("after {after_s:.1} s"))
        };
        let Behind {
            ledgers,
            payments,
            disk,
            ..
        } = self.behind;
        let (voting, complete) = (
            after(self.arrival.voting_after_s),
            after(self.arrival.complete_after_s),
        );
        println!(
            "{ledgers} ledgers and {payments} payments behind, disk {disk:?}: voted {voting}, complete {complete}"
        );
        println!(
            "  the healthy nodes' p99: {:.2} s before, {:.2} s meanwhile; they share the prepared history by hard link",
            self.healthy_p99_before_s, self.healthy_p99_during_s
        );
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        behind: Behind,
    }

    #[test]
    fn a_run_fails_if_the_healthy_nodes_p99_grows_by_more_than_a_tenth() {
        let Command { behind } = Command::parse_from(["catch-up", "--ledgers=1", "--payments=1"]);
        let passes = [0.70, 0.80, 0.81, 1.33].map(|healthy_p99_during_s| {
            let figures = Figures {
                behind: behind.clone(),
                arrival: Arrival::default(),
                healthy_p99_before_s: 0.73,
                healthy_p99_during_s,
            };
            let mut findings = Findings::default();
            figures.judge_slowdown(&mut findings);
            findings.is_clean()
        });
        assert_eq!(passes, [true, true, false, false]);
    }
}
