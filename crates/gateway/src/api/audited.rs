//! Putting a request in the audit log: before it is carried out, and once more if it fails or is left undecided.

use serde_json::{Value, json};
use trellis_books::Text;

use crate::books::Books;
use crate::error::{ApiError, Reply};

pub struct Audited<'a> {
    pub books: &'a Books,
    /// Its name.
    pub token: &'a str,
    pub action: &'a str,
    pub key: Option<&'a str>,
    /// Whom it is about, if the request does not say.
    pub customer: Option<Text>,
    /// It ties a failure's entry to its request's. An erasure must know which of two changes to a customer was refused.
    pub request: Option<u32>,
}

impl Audited<'_> {
    pub async fn begin(&self, body: &str) -> Reply<()> {
        self.write("body", json!(body)).await
    }

    pub async fn begin_form(&self, fields: Value) -> Reply<()> {
        self.write("form", fields).await
    }

    /// The answer stands even if this cannot be written.
    pub async fn fail(&self, ApiError { code, .. }: &ApiError) {
        let outcome = if code.leaves_open() {
            "undecided"
        } else {
            "failed"
        };
        let _ = self.write(outcome, json!(code)).await;
    }

    async fn write(&self, name: &str, value: Value) -> Reply<()> {
        let key = self.key.map(|key| ("idempotency_key", json!(key)));
        let customer = self.customer.as_ref().map(|id| ("customer", json!(id)));
        let request = self.request.map(|it| ("request", json!(it)));
        let fields = [key, customer, request, Some((name, value))];
        let detail = Value::from_iter(fields.into_iter().flatten());
        let actor = format!("token {}", self.token);
        self.books.audit(&actor, self.action, &detail).await
    }
}
