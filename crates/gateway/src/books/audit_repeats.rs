//! A request that is sent again has the names that it had at first. If one of its customers has been erased since, the audit log
//! must not get them back. Its first entry has all else, so a repeat loses its whole body, also in doubt.

use std::collections::{HashMap, HashSet};

use serde_json::Value;
use trellis_books::records::{Answer, Destination, Received, Review, Reviewed};
use trellis_books::rows::{Answered, Intended};
use trellis_books::{Id, Party, reference_within_firm};

use super::erased_numbers;
use super::tables::find;
use crate::database::{Database, Key, Result, Session};
use crate::model::AuditEntry;
use crate::typed::is_phone;

pub const ERASED: &str = "(erased)";
const ERASED_CUSTOMER: Key = Key {
    table: "erasure_times",
    column: "customer",
};

/// The customers of each key that has been used, by their ids or phone numbers.
type Parties = HashMap<Id, Vec<String>>;

/// Each entry comes with the id of its request's idempotency key, if it has that request's body.
pub async fn withhold_erased(
    database: &Database,
    firm: &str,
    entries: Vec<(AuditEntry, Option<Id>)>,
) -> Result<Vec<AuditEntry>> {
    let erased = of_erased_customers(database, firm, &entries).await?;
    let withhold = |(mut entry, key): (AuditEntry, Option<Id>)| {
        if key.is_some_and(|it| erased.contains(&it)) {
            let mut detail: Value = serde_json::from_str(&entry.detail)?;
            detail["body"] = ERASED.into();
            entry.detail = detail.to_string();
        }
        Ok(entry)
    };
    entries.into_iter().map(withhold).collect()
}

async fn of_erased_customers(
    database: &Database,
    firm: &str,
    entries: &[(AuditEntry, Option<Id>)],
) -> Result<HashSet<Id>> {
    let keys = Vec::from_iter(entries.iter().filter_map(|it| it.1));
    if keys.is_empty() {
        return Ok(HashSet::new());
    }
    let session = &mut database.even_if_behind().read().await?;
    let mut parties = recorded_parties(session, &keys).await?;
    for (entry, key) in entries {
        if let Some(known) = key.and_then(|it| parties.get_mut(&it)) {
            known.extend(payee_in(entry, firm));
        }
        if let Some(key) = key
            && let Some(sender) = recalled_for(entry)
        {
            parties.entry(*key).or_default().push(sender);
        }
    }
    let (phones, ids) = (parties.values().flatten().cloned()).partition(|it| is_phone(it));
    let by_id: Vec<(String,)> =
        (session.query_by("SELECT customer", ERASED_CUSTOMER, ids, "")).await?;
    let mut erased = HashSet::<_>::from_iter(by_id.into_iter().map(|it| it.0));
    erased.extend(erased_numbers::among_any(session, phones).await?);
    parties.retain(|_, all| all.iter().any(|it| erased.contains(it)));
    Ok(parties.into_keys().collect())
}

async fn recorded_parties(session: &mut Session, keys: &[Id]) -> Result<Parties> {
    let (mut parties, mut intents, mut credits) = (Parties::new(), Vec::new(), HashMap::new());
    let mut add = |key, both: [Option<&Party>; 2]| {
        let names = both.into_iter().flatten().map(|it| it.key().to_string());
        parties.entry(key).or_default().extend(names);
    };
    for Answered { id, answer, .. } in find(session, keys).await? {
        match answer {
            Answer::Order(order, progress) => {
                add(id, [Some(&order.payer), order.payee()]);
                // If its payee is the firm's own, the credit has one of these references.
                if let Destination::Remittance { .. } = order.to {
                    let within = reference_within_firm(progress.ledger_payment, progress.record);
                    credits.extend([(within, id), (Id::of(progress.ledger_payment), id)]);
                }
            }
            Answer::Refused(it) => add(id, [it.attempt.as_ref().map(|it| &it.customer), None]),
            Answer::Intent(_) => intents.push(id),
            Answer::Keyless(..) | Answer::Trade(..) => {}
        }
    }
    for Intended { intent, .. } in find(session, &intents).await? {
        let payer = intent.payer.map(Party::from);
        add(intent.key.id, [payer.as_ref(), Some(&intent.payee)]);
    }
    for it in find::<Received>(session, &Vec::from_iter(credits.keys().copied())).await? {
        add(credits[&it.reference], [Some(&it.credit.customer), None]);
    }
    let reviews = Vec::from_iter(keys.iter().copied().map(Review::id_of_order));
    for Review { customer, of, .. } in find(session, &reviews).await? {
        if let Reviewed::Order { key, payee, .. } = of {
            add(key.id, [Some(&customer), payee.map(Party::from).as_ref()]);
        }
    }
    Ok(parties)
}

/// A recall's key has no answer in the books, so this goes by whom its entry names.
fn recalled_for(entry: &AuditEntry) -> Option<String> {
    let path = entry.action.split('?').next()?;
    path.ends_with("/recalls").then_some(())?;
    let detail: Value = serde_json::from_str(&entry.detail).ok()?;
    detail["customer"].as_str().map(String::from)
}

/// A refusal's record has no payee, and nor has the review of a remittance. So this goes by the body, unless that names another firm.
fn payee_in(entry: &AuditEntry, firm: &str) -> Option<String> {
    let detail: Value = serde_json::from_str(&entry.detail).ok()?;
    let text = detail["body"].as_str()?.trim_start_matches('\u{feff}');
    let body: Value = serde_json::from_str(text).ok()?;
    let is_own = body["firm"].as_str().is_none_or(|it| it == firm);
    body["to"].as_str().filter(|_| is_own).map(String::from)
}
