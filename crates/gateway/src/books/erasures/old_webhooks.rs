//! Webhooks from before the upgrade to accounts. They alone are stored with their bodies, and so with personal details.

use serde_json::{Value, json};

use super::redaction::ERASED;
use crate::database::{Result, Session};
use crate::model::is_phone;

const PAGE: &str =
    "SELECT id, body FROM webhooks WHERE id > $1 AND body LIKE $2 ORDER BY id LIMIT 1000";

/// `phones` has spaces between them.
pub async fn redact(session: &mut Session, customer: &str, phones: &str) -> Result<()> {
    let phones = Vec::from_iter(phones.split_whitespace());
    for name in phones.iter().chain([&customer]) {
        let (mut after, pattern) = (Some(String::new()), format!("%\"{name}\"%"));
        while let Some(last) = after.take() {
            let params = vec![last.as_str().into(), pattern.as_str().into()];
            for (id, body) in session.query::<(String, String)>(PAGE, params).await? {
                let original: Value = serde_json::from_str(&body)?;
                let mut event = original.clone();
                let owners = ["/data/customer", "/data/from", "/data/proposal/customer"];
                let is_own = owners
                    .iter()
                    .any(|it| event.pointer(it).is_some_and(|it| it == customer));
                redact_value(&mut event["data"], is_own, &phones);
                if event != original {
                    let params = vec![id.as_str().into(), event.to_string().as_str().into()];
                    (session.execute("UPDATE webhooks SET body = $2 WHERE id = $1", params))
                        .await?;
                }
                after = Some(id);
            }
        }
    }
    Ok(())
}

/// Another customer's event only loses the `phones`.
fn redact_value(value: &mut Value, is_own: bool, phones: &[&str]) {
    for (field, value) in value.as_object_mut().into_iter().flatten() {
        let is_number = |it: &str| phones.contains(&it) || (is_own && is_phone(it));
        match field.as_str() {
            "details" if is_own => *value = json!({}),
            "ivms101" | "originator" | "beneficiary" | "note" if is_own => *value = Value::Null,
            "reason" if is_own => *value = ERASED.into(),
            _ if value.as_str().is_some_and(is_number) => *value = ERASED.into(),
            _ => redact_value(value, is_own, phones),
        }
    }
}
