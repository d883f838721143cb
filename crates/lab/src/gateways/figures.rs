//! The gateways' part of the report.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::Serialize;

use super::spending::GatewaySpending;
use super::usage::{LOAD, PhaseUsage};
use super::waits::{Row, Waits};

const FAILURES_SHOWN: usize = 8;

/// `docs/lab-gateways.md` says what each means.
#[derive(Clone, Debug, Serialize)]
pub struct Figures {
    pub customers: u64,
    pub payers: u64,
    pub opening_s: f64,
    pub stride: usize,
    #[serde(flatten)]
    pub waits: Waits,
    pub usage: Vec<PhaseUsage>,
    /// For the run's profile.
    #[serde(skip)]
    pub spending: Vec<BTreeMap<String, GatewaySpending>>,
    pub failures: BTreeMap<String, u64>,
    pub answers: usize,
    pub webhooks: usize,
    pub screenings: u64,
    pub balance_reads: u64,
    pub balance_read_p99_s: f64,
    pub history_reads: u64,
    pub history_read_p99_s: f64,
    pub late_p99_s: f64,
    pub late_max_s: f64,
}

impl Figures {
    pub fn print(&self) {
        let Figures {
            customers,
            payers,
            opening_s,
            answers,
            webhooks,
            waits,
            ..
        } = self;
        println!("{customers} customers, of whom {payers} pay, loaded in {opening_s:.0} s\n");
        println!(
            "{:<20}{:<11}      due     done   p50 s   p99 s   max s  answer   worst firm  worst 30 s  bound  mean stages",
            "phase", "kind"
        );
        waits.rows.iter().for_each(print_row);
        if self.stride > 1 {
            println!("these are one in {} of the orders", self.stride);
        }
        println!("the stages end with the ledger's proposal, the answer and the webhook");
        println!("\np99 s of each 5 s, by the payer's firm:");
        for (firm, p99s) in &waits.p99_s_by_time {
            println!(
                "  {firm}{}",
                String::from_iter(p99s.iter().map(|it| format!(" {it:.1}")))
            );
        }
        println!("\ncores of gateway + primary + standby + any twin:");
        self.usage.iter().for_each(print_usage);
        println!(
            "{answers} answers, {webhooks} webhooks, and {} balances with a p99 of {:.2} s",
            self.balance_reads, self.balance_read_p99_s
        );
        if let pages @ 1.. = self.history_reads {
            println!(
                "{pages} pages of history with a p99 of {:.2} s",
                self.history_read_p99_s
            );
        }
        let mut failures = Vec::from_iter(&self.failures);
        failures.sort_by_key(|(_, count)| Reverse(**count));
        for (cause, count) in failures.into_iter().take(FAILURES_SHOWN) {
            println!("  {count} times {cause:.120}");
        }
        println!(
            "the load: late by {:.3} s at p99, {:.3} s at most",
            self.late_p99_s, self.late_max_s
        );
    }
}

fn print_row(row: &Row) {
    print!(
        "{:<20}{:<11}{:>9}{:>9}",
        row.part, row.kind, row.due, row.done
    );
    for wait_s in [row.p50_s, row.p99_s, row.max_s, row.answer_p99_s] {
        print!("{wait_s:>8.2}");
    }
    let bound = row.bound_s.map_or(String::new(), |it| it.to_string());
    print!(
        "{:>6}{:>7.2}{:>12.2}{bound:>7}",
        row.worst_firm, row.worst_firm_p99_s, row.worst_30s_p99_s
    );
    match row.stages_s {
        [0.0, 0.0, 0.0] => println!(),
        [proposed, answered, done] => println!("  {proposed:.2}+{answered:.2}+{done:.2}"),
    }
}

fn print_usage(
    PhaseUsage {
        phase,
        cores,
        gateway_memory_mb,
        ..
    }: &PhaseUsage,
) {
    print!("  {phase}:");
    for (firm, memory_mb) in gateway_memory_mb {
        let own = cores
            .iter()
            .filter(|it| it.0.split(' ').next() == Some(firm));
        let own = Vec::from_iter(own.map(|(_, cores)| format!("{cores:.2}")));
        print!(" {firm} {} ({memory_mb:.0} MB),", own.join("+"));
    }
    println!(" {LOAD} {:.2}", cores[LOAD]);
}
