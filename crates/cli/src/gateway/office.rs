//! The commands that check a gateway's books against the ledger, and mend them.

use std::path::Path;
use std::process::ExitCode;

use anyhow::Result;
use trellis_gateway::{Coverage, Day, Office, Reconciliation};

use super::customers::read_ids;

pub async fn rescan(office: &Office, after: u64) -> Result<()> {
    let entries = office.rescan(after).await?;
    for entry in &entries {
        println!(
            "{}: {} {} in ledger {}",
            entry.customer, entry.amount, entry.asset, entry.ledger
        );
    }
    println!("Entries that the books had missed: {}", entries.len());
    Ok(())
}

pub async fn resume(office: &Office, seen: Option<String>, controls_set: bool) -> Result<ExitCode> {
    if let Some(code) = seen {
        println!(
            "This waits until any payment that lost books signed is confirmed or has expired."
        );
        if office.resume(&code, controls_set).await? {
            println!("The alarms are cleared, and the books pay again.");
            if let Some(prefix) = office.key_prefix().await? {
                println!("Every new idempotency key must begin with {prefix}");
            }
            return Ok(ExitCode::SUCCESS);
        }
        println!("That code does not stand for the alarms that there are now.");
    }
    let alarms = office.alarms().await?;
    if alarms.0.is_empty() {
        println!("There are no alarms.");
        return Ok(ExitCode::SUCCESS);
    }
    println!(
        "{}

These books may have forgotten idempotency keys. Once they resume, they take only new keys with a prefix that they draw
then, unless you can add --nothing-lost. Follow \"After a restore\" in docs/gateway.md, and then run this command again
with --seen {}",
        alarms.0.join("\n"),
        alarms.code()
    );
    Ok(ExitCode::FAILURE)
}

pub async fn check_audit(office: &Office) -> Result<ExitCode> {
    let check = office.check_audit().await?;
    if check.intact {
        println!(
            "The audit log is intact. Entries checked: {}",
            check.entries
        );
        return Ok(ExitCode::SUCCESS);
    }
    println!(
        "The audit log is NOT intact.\n{}",
        check.problems.join("\n")
    );
    Ok(ExitCode::FAILURE)
}

pub async fn reconcile(
    office: &Office,
    day: Day,
    json: bool,
    customers: Option<&Path>,
) -> Result<ExitCode> {
    let ids = customers.map(read_ids).transpose()?.unwrap_or_default();
    let report = office.reconcile(day, Coverage::EveryoneAnd(&ids)).await?;
    if json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        print_report(&report);
    }
    Ok(if report.balanced {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

fn print_report(report: &Reconciliation) {
    for line in &report.assets {
        println!(
            "{}: {} + {} - {} = {}",
            line.asset, line.opening, line.credits, line.debits, line.closing
        );
    }
    for found in &report.differences {
        let whose = found.customer.as_deref().unwrap_or("all customers");
        println!(
            "{whose}, {}: {} {} in the books, {} on the ledger",
            found.what, found.books, found.asset, found.ledger
        );
    }
    for alarm in &report.alarms {
        println!("Alarm: {alarm}");
    }
    let verdict = if report.balanced {
        "match"
    } else {
        "do NOT match"
    };
    println!(
        "The books of {} {verdict} the ledger, as of ledger {}. Customers checked: {}",
        report.day, report.ledger, report.customers_checked
    );
}
