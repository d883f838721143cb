//! Recognising an erased phone number in entries of the audit log that come back after the erasure has finished.
//!
//! A twin that was down puts back entries which name a customer by a number alone, and nothing else says whose that was. So an
//! erasure keeps one byte of each number's hash, its **bucket.** One in 256 of all numbers share that, so it gives none away.

use std::collections::BTreeSet;

use serde_json::json;
use sha2::{Digest, Sha256};

use super::details::DETAILS_PHONE;
use crate::database::{Result, Session};
use crate::model::AuditEntry;
use crate::typed::is_phone;

fn bucket_of(phone: &str) -> i64 {
    Sha256::digest(phone)[0].into()
}

/// `phones` have spaces between them.
pub async fn note(session: &mut Session, customer: &str, phones: &str) -> Result<()> {
    let row = |phone| json!({ "customer": customer, "bucket": bucket_of(phone) });
    let rows = Vec::from_iter(phones.split_whitespace().map(row));
    session
        .upsert("erased_numbers", &rows, "ON CONFLICT DO NOTHING")
        .await
}

/// Those that are written as the API takes them.
pub fn numbers_in(entries: &[AuditEntry]) -> BTreeSet<String> {
    let texts = entries.iter().flat_map(|it| [&it.action, &it.detail]);
    let after_plus = texts.flat_map(|text| {
        ["+", "%2B", "%2b"]
            .into_iter()
            .flat_map(|plus| text.split(plus).skip(1))
    });
    let digits = after_plus.filter_map(|rest| rest.split(|it: char| !it.is_ascii_digit()).next());
    digits
        .map(|it| format!("+{it}"))
        .filter(|it| is_phone(it))
        .collect()
}

/// Those of the `numbers` that may have been the erased customer's, and that nobody has now. They get spaces between them.
pub async fn among(
    session: &mut Session,
    customer: &str,
    numbers: &BTreeSet<String>,
) -> Result<String> {
    let sql = "SELECT bucket FROM erased_numbers WHERE customer = $1";
    let buckets: Vec<(i64,)> = session.query(sql, vec![customer.into()]).await?;
    let fitting = numbers
        .iter()
        .filter(|it| buckets.contains(&(bucket_of(it),)));
    Ok(unheld(session, fitting.cloned().collect()).await?.join(" "))
}

/// The same for all erased customers together.
pub async fn among_any(session: &mut Session, numbers: Vec<String>) -> Result<Vec<String>> {
    let mut fitting = Vec::new();
    for number in unheld(session, numbers).await? {
        let bucket = format!("erased_numbers WHERE bucket = {}", bucket_of(&number));
        fitting.extend(session.has_rows(&bucket).await?.then_some(number));
    }
    Ok(fitting)
}

async fn unheld(session: &mut Session, mut numbers: Vec<String>) -> Result<Vec<String>> {
    let held: Vec<(String,)> = session
        .query_by("SELECT phone", DETAILS_PHONE, numbers.clone(), "")
        .await?;
    numbers.retain(|it| held.iter().all(|(phone,)| phone != it));
    Ok(numbers)
}
