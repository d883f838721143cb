//! The report for a person: the phases, the costs, and what went wrong.

use super::Fields;
use super::costs::Costs;
use crate::measure::SlowPayment;
use crate::report::Report;
use crate::run::EditOutcome;

/// The rest are in the file.
const MISSES_SHOWN: usize = 20;

pub fn print(
    Report {
        passed,
        violations,
        fields,
    }: &Report<Fields>,
) {
    let Fields {
        options,
        validators,
        ledgers,
        seed,
        findings,
        ..
    } = fields;
    let scale = options.scale;
    println!(
        "{} with {}, seed {seed}",
        options.network.display(),
        options.workload.display()
    );
    println!(
        "scale: rate {}, wallets {}, time {}",
        scale.rate, scale.wallets, scale.time
    );
    match &fields.gateways {
        None => print_wallets(fields),
        Some(gateways) => {
            println!(
                "{validators} validators, {ledgers} ledgers; all nodes took {:.2} cores",
                fields.node_cores
            );
            gateways.print();
        }
    }
    crate::profile::print(&fields.profile);
    println!(
        "faults: {} done, {} skipped, {} from outside",
        fields.faults_done, fields.faults_skipped, fields.outside_faults
    );
    fields
        .skipped
        .iter()
        .for_each(|skipped| println!("  skipped: {skipped}"));
    fields.trust_edits.iter().for_each(print_edit);
    if let Some(slowest_s) = fields
        .catch_ups
        .iter()
        .filter_map(|catch_up| catch_up.took_s)
        .reduce(f64::max)
    {
        println!("  the slowest node caught up {slowest_s:.1} s after its fault");
    }
    fields
        .latecomer
        .iter()
        .for_each(|latecomer| latecomer.print());
    for (promise, breaches) in &findings.broken {
        println!("\nBROKEN {} times: {promise:?}", breaches.count);
        breaches
            .examples
            .iter()
            .for_each(|example| println!("  {example}"));
    }
    findings
        .misses
        .iter()
        .take(MISSES_SHOWN)
        .for_each(|miss| println!("MISSED: {miss}"));
    println!(
        "\n{}, with {violations} violations",
        if *passed { "PASSED" } else { "FAILED" }
    );
}

fn print_wallets(fields: &Fields) {
    let Fields {
        validators,
        wallets,
        ledgers,
        load,
        ..
    } = fields;
    println!("{validators} validators, {wallets} wallets, {ledgers} ledgers\n");
    print_phases(fields);
    print_congestion(fields);
    print_parts_of_waits(fields);
    println!("\nthe slowest payments, from their first try:");
    fields.slowest.iter().for_each(SlowPayment::print);
    print_costs(&fields.costs);
    println!(
        "the load: {:.0} µs of CPU a payment; late by {:.3} s at p99, {:.3} s at most",
        load.cpu_us_per_payment, load.late_p99_s, load.late_max_s
    );
}

fn print_edit(
    EditOutcome {
        at_s,
        firm,
        relies_on,
        in_force_after,
        refusal,
        ..
    }: &EditOutcome,
) {
    let outcome = match (in_force_after, refusal) {
        (Some(ledgers), _) => format!("in force after {ledgers} ledgers"),
        (None, Some(refusal)) => format!("refused, since {refusal}"),
        (None, None) => "neither applied nor refused".into(),
    };
    println!("  at {at_s} s {firm} asked to rely on {relies_on}: {outcome}");
}

fn print_phases(fields: &Fields) {
    println!(
        "{:<20}      due confirmed  a second   p50 s   p99 s p99.9 s   max s  worst firm  worst 30 s  refused  least share",
        "phase"
    );
    for phase in &fields.phases {
        print!(
            "{:<20}{:>9}{:>10}{:>10.0}",
            phase.name, phase.due, phase.confirmed, phase.confirmed_per_s
        );
        print!(
            "{:>8.2}{:>8.2}{:>8.2}{:>8.2}",
            phase.p50_s, phase.p99_s, phase.p999_s, phase.max_s
        );
        print!(
            "{:>12.2}{:>12.2}",
            phase.worst_firm_p99_s, phase.worst_30s_p99_s
        );
        println!(
            "{:>9}{:>13.2}",
            phase.refused,
            phase.fair_shares.values().copied().fold(1.0, f64::min)
        );
    }
}

fn print_congestion(fields: &Fields) {
    println!(
        "\n{:<20}  longest gap s  p99 back after s  worst 5 s of messages over calm: median node, worst",
        "phase"
    );
    for phase in &fields.phases {
        let it = phase.congestion;
        let back = it
            .p99_back_after_s
            .map_or("never".into(), |s| s.to_string());
        println!(
            "{:<20}{:>15.2}{back:>18}{:>46.2}{:>7.2}",
            phase.name, it.longest_gap_s, it.median_message_growth, it.worst_message_growth
        );
    }
}

fn print_parts_of_waits(fields: &Fields) {
    println!(
        "\n{:<20}  until proposed, p50 and p99 s   from then on",
        "phase"
    );
    for phase in &fields.phases {
        let (before, after) = (phase.before_proposal, phase.after_proposal);
        println!(
            "{:<20}{:>23.3}{:>8.3}{:>9.3}{:>8.3}",
            phase.name, before.p50_s, before.p99_s, after.p50_s, after.p99_s
        );
    }
    let means = fields.costs.node_mean_s.iter();
    let means = Vec::from_iter(means.map(|(name, mean_s)| format!("{name} {:.1}", mean_s * 1e3)));
    println!("validators' own mean times, ms: {}", means.join(", "));
}

fn print_costs(costs: &Costs) {
    println!(
        "\nthe median validator: {:.1} µs a payment (a signature is {:.1}), {:.0} bytes received a payment (of {:.0}), \
         {:.0} messages a ledger, {:.0} MB of memory, {:.0} MB of disk ({:+.1} in the run)",
        costs.cpu_us_per_payment,
        costs.signature_floor_us,
        costs.received_bytes_per_payment,
        costs.mean_payment_bytes,
        costs.messages_per_ledger,
        costs.anonymous_rss_mb,
        costs.disk_mb,
        costs.disk_growth_mb
    );
    for (which, name) in [
        ("median", &costs.median_validator),
        ("busiest", &costs.busiest_validator),
    ] {
        let Some((name, node)) = name
            .as_ref()
            .and_then(|name| costs.by_node.get_key_value(name))
        else {
            continue;
        };
        let threads = node
            .thread_cpu_us_per_payment
            .iter()
            .filter(|(_, cpu_us)| **cpu_us >= 0.05);
        let threads: Vec<String> = threads
            .map(|(thread, cpu_us)| format!("{thread} {cpu_us:.1}"))
            .collect();
        println!("  µs by thread, {which} ({name}): {}", threads.join(", "));
    }
    if let Some((name, node)) = costs
        .busiest_uploader
        .as_ref()
        .and_then(|name| costs.by_node.get_key_value(name))
    {
        let (bytes, peak) = (node.sent_bytes_per_payment, node.peak_upload_mbit_s);
        println!(
            "most upload ({name}): {bytes:.0} bytes a payment, {:.2} times the payments' own; {peak:.0} Mbit/s at its peak",
            costs.busiest_upload_ratio
        );
    }
    let first_ballot = 100.0 * costs.first_ballot_share;
    println!(
        "{first_ballot:.1}% of ledgers took one ballot; validators fetched {} instead",
        costs.ledgers_fetched
    );
}
