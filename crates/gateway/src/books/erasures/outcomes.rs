//! Which of the audit log's requests to change a customer did not succeed. The log has each before it is carried out, and says
//! so only in a later entry.

use std::collections::HashMap;

use serde_json::{Value, json};

use crate::books::audit_chain::ENTRIES_AT_ONCE;
use crate::database::{Result, Session};
use crate::error::ErrorCode;
use crate::model::AuditEntry;

pub const PUT_CUSTOMER: &str = "PUT /v1/customers/";
/// How many entries past a page are searched for the failures of its requests.
const LOOK_AHEAD: u64 = 10 * ENTRIES_AT_ONCE;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// It may have been carried out.
    Undecided,
    /// Another customer had the number.
    PhoneTaken,
    Refused,
}

/// By the sequence number of the request's entry.
pub async fn failures(session: &mut Session, page: &[AuditEntry]) -> Result<HashMap<u64, Failure>> {
    let Some(last) = page.iter().rfind(is_put).and(page.last()) else {
        return Ok(HashMap::new());
    };
    let sql = format!(
        "SELECT * FROM audit WHERE sequence > $1 AND sequence <= $2 AND action LIKE '{PUT_CUSTOMER}%' ORDER BY sequence LIMIT $3"
    );
    let params = [last.sequence, last.sequence + LOOK_AHEAD, ENTRIES_AT_ONCE];
    let later: Vec<AuditEntry> = session.query(&sql, params.map(Into::into).into()).await?;
    Ok(pair(page.iter().chain(&later).filter(is_put)))
}

fn is_put(entry: &&AuditEntry) -> bool {
    entry.action.starts_with(PUT_CUSTOMER)
}

/// Both entries have the same number as their `request`. Earlier releases wrote none, so there a failure belongs to the same token's
/// latest request to that path which has none yet.
fn pair<'a>(entries: impl Iterator<Item = &'a AuditEntry>) -> HashMap<u64, Failure> {
    let (mut requests, mut failures) = (HashMap::<_, Vec<u64>>::new(), HashMap::new());
    for entry in entries {
        let detail: Value = serde_json::from_str(&entry.detail).unwrap_or_default();
        let request = (&entry.actor, &entry.action, detail["request"].as_u64());
        let open = requests.entry(request).or_default();
        match failure_in(&detail) {
            Some(failure) => failures.extend(open.pop().map(|it| (it, failure))),
            None => open.push(entry.sequence),
        }
    }
    failures
}

fn failure_in(detail: &Value) -> Option<Failure> {
    match detail.get("failed") {
        Some(code) if *code == json!(ErrorCode::PhoneTaken) => Some(Failure::PhoneTaken),
        Some(_) => Some(Failure::Refused),
        None => detail.get("undecided").and(Some(Failure::Undecided)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::books::audit_chain::unchained;

    /// Bug 1642.
    #[test]
    fn a_failure_belongs_to_its_own_request_or_in_an_older_log_to_the_latest() {
        for (first, second, refused) in [(json!(7), json!(8), 1), (Value::Null, Value::Null, 2)] {
            let details = [
                json!({ "request": first, "body": "{}" }),
                json!({ "request": second, "body": "{}" }),
                json!({ "request": first, "failed": "bad_request" }),
            ];
            let entries = Vec::from_iter((1..).zip(details).map(|(sequence, detail)| AuditEntry {
                sequence,
                ..unchained("token all", "PUT /v1/customers/bea", &detail)
            }));
            assert_eq!(pair(entries.iter()), [(refused, Failure::Refused)].into());
        }
    }
}
