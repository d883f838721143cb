//! The profile as a table in Markdown, with a column for each phase, so that it can go into the journal as it is.

use super::PhaseProfile;
use crate::gateways::GatewaySpending;
use crate::measure::NodeSpending;

/// One phase's cells, each with the title of its row.
struct Column {
    cells: Vec<(String, String)>,
    due_per_s: f64,
}

/// Of the gateways, only the one with the most orders is shown.
pub fn print(phases: &[PhaseProfile]) {
    let gateways = phases.iter().flat_map(|it| &it.gateways);
    let largest = gateways.max_by(|one, other| one.1.orders_per_s.total_cmp(&other.1.orders_per_s));
    let largest = largest.map_or("", |it| it.0);
    let columns = Vec::from_iter(phases.iter().map(|it| Column::new(it, largest)));
    let mut titles = Vec::<&String>::new();
    for column in &columns {
        let mut place = 0;
        for (title, _) in &column.cells {
            match titles.iter().position(|it| *it == title) {
                Some(found) => place = found,
                None => titles.insert(place, title),
            }
            place += 1;
        }
    }
    let title_width = width(titles.iter().copied());
    println!();
    for (row, title) in titles.into_iter().enumerate() {
        print!("| {title:<title_width$} |");
        for Column { cells, .. } in &columns {
            let cell = cells
                .iter()
                .find(|it| it.0 == *title)
                .map_or("", |it| &it.1);
            print!(" {cell:>0$} |", width(cells.iter().map(|it| &it.1)));
        }
        println!();
        if row == 0 {
            println!("| --- |{}", " --: |".repeat(columns.len()));
        }
    }
    println!();
}

fn width<'a>(texts: impl Iterator<Item = &'a String>) -> usize {
    texts.map(|it| it.chars().count()).max().unwrap_or(0)
}

impl Column {
    fn new(it: &PhaseProfile, largest_firm: &str) -> Column {
        let mut column = Column {
            cells: vec![("Where the time went".into(), it.phase.clone())],
            due_per_s: it.due_per_s,
        };
        column.add("Due a second", 0, &[it.due_per_s]);
        for (kind, waits) in &it.waits_s {
            column.add(&format!("Wait, {kind}: p50, p99, s"), 2, waits);
        }
        column.add("- its limit, by distance", 2, &it.least_wait_s);
        column.add("Ledgers a second", 1, &[it.ledgers_per_s]);
        let title = "Proposal until half, 90%, all nodes have it, ms";
        column.add(title, 0, &it.median_ledger_ms);
        column.add("- at p99", 0, &it.p99_ledger_ms);
        column.add("- its limit", 0, &it.least_ledger_ms);
        if let Some(last) = &it.last {
            let (share, cause) = (100.0 * last.share_of_ledgers, last.cause.words());
            let cell = format!("{} {share:.0}%: {cause}", last.node);
            column.cells.push(("Most often last, and why".into(), cell));
        }
        column.add_each("Bytes of ledger for an order", &[it.ledger_bytes_per_s]);
        for (which, it) in &it.machines {
            let title = format!("The {which} machine: computing, kernel, disk, idle, withheld, %");
            let shares = [it.computing, it.kernel, it.disk, it.idle, it.withheld];
            column.add(&title, 0, &shares.map(|it| 100.0 * it));
        }
        for (name, tier) in &it.tiers {
            column.add_tier(name, &tier.median, &tier.most);
        }
        if let Some((firm, gateway)) = it.gateways.get_key_value(largest_firm) {
            column.add_gateway(firm, gateway);
        }
        column
    }

    fn add_tier(&mut self, tier: &str, median: &NodeSpending, most: &NodeSpending) {
        let title = |what| format!("Median {}: {what}", format!("{tier} node").trim());
        let cores = [median.computing_cores, median.kernel_cores];
        let waiting = [median.runnable_threads, median.syncs_under_way];
        let what = title("cores computing, in the kernel");
        self.add(&what, 2, &cores);
        self.add(
            &title("threads waiting for a core, for a sync"),
            2,
            &waiting,
        );
        let mbit_s = [
            median.in_mbit_s,
            median.out_mbit_s,
            most.in_mbit_s,
            most.out_mbit_s,
        ];
        self.add(&title("Mbit/s in, out; the most in, out"), 0, &mbit_s);
        if most.in_wait_s + most.out_wait_s > 0.0 {
            let waits_s = [
                median.in_wait_s,
                median.out_wait_s,
                most.in_wait_s,
                most.out_wait_s,
            ];
            let what = title("ms at its link in, out; the most in, out");
            self.add(&what, 0, &waits_s.map(|it| it * 1e3));
        }
        let [bytes_in, bytes_out] = [median.in_mbit_s, median.out_mbit_s].map(|it| it * 1e6 / 8.0);
        let each = [(cores[0] + cores[1]) * 1e6, bytes_in, bytes_out];
        self.add_each(&title("µs, bytes in, out for an order"), &each);
    }

    fn add_gateway(&mut self, firm: &str, it: &GatewaySpending) {
        let title = format!("{firm}: µs of gateway, of database, for an own order");
        let cores = [it.gateway_cores, it.database_cores];
        self.add(&title, 0, &cores.map(|cores| cores * 1e6 / it.orders_per_s));
        for (stage, time) in &it.stages {
            let title = format!("{firm}, {stage}: mean ms, times a second");
            let cell = format!("{:.1}, {:.0}", time.mean_s * 1e3, time.per_s);
            self.cells.push((title, cell));
        }
    }

    /// `rates` are for a second.
    fn add_each(&mut self, title: &str, rates: &[f64]) {
        let each = Vec::from_iter(rates.iter().map(|it| it / self.due_per_s));
        self.add(title, 0, &each);
    }

    /// A phase with nothing to divide by has no such cell.
    fn add(&mut self, title: &str, decimals: usize, figures: &[f64]) {
        if figures.iter().all(|it| it.is_finite()) {
            let figures = Vec::from_iter(figures.iter().map(|it| format!("{it:.decimals$}")));
            self.cells.push((title.into(), figures.join(", ")));
        }
    }
}
