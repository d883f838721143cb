//! The commands that check a gateway's books against the ledger.

use std::path::Path;
use std::process::ExitCode;

use anyhow::Result;
use trellis_gateway::{Coverage, Day, Office, Reconciliation};

use super::customers::read_ids;

pub async fn list_alarms(office: &Office) -> Result<ExitCode> {
    let alarms = office.alarms().await?;
    let Some(last) = alarms.last() else {
        println!("There are no alarms.");
        return Ok(ExitCode::SUCCESS);
    };
    alarms.iter().for_each(|alarm| println!("{alarm}"));
    println!(
        "\nOnce you have dealt with these, run this command again with --seen {}",
        last.ledger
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
