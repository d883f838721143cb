//! The calls that a gateway makes to its firm, for the OpenAPI document.

use serde_json::{Value, json};
use utoipa::ToSchema;
use utoipa::openapi::{Components, OpenApi, Paths};

use crate::model::{
    CORE_QUESTIONS, ControlsEvent, CoreAnswers, CoreQuestion, Entry, FreezeEvent, Hold,
    PartnerEvent, Payment, Payout, Proposal, Recall, RecallStatus, RemittanceProposal,
    RequestToPay, Review, Screening, Threshold, TreasuryOrder, TreasuryStatus,
};

const WEBHOOK: &str =
    "Posted to the `url` under `[webhook]`, at least once. Tell a copy by the header `webhook-id`.";
const BATCH: &str = "Posted in place of the events in it, if `[webhook]` has a `batch_size`.";
const QUESTION: &str = "Posted to the `screening_url` under `[compliance]`.";
const CORE: &str = "Posted to the `url` under `[core]`, which has 1 s to answer.";

pub fn declare(document: &mut OpenApi) {
    let all = document.components.get_or_insert_default();
    let events: &[(Value, &[&str])] = &[
        (
            schema::<Payment>(all),
            &["payment.confirmed", "payment.expired"],
        ),
        (
            schema::<Entry>(all),
            &[
                "deposit.received",
                "transfer.received",
                "remittance.received",
                "refund.received",
                "suspense.changed",
                "spend.unknown",
            ],
        ),
        (
            schema::<RequestToPay>(all),
            &[
                "payment_request.created",
                "payment_request.paid",
                "payment_request.cancelled",
                "payment_request.expired",
            ],
        ),
        (
            schema::<Hold>(all),
            &[
                "hold.placed",
                "hold.captured",
                "hold.voided",
                "hold.expired",
            ],
        ),
        (
            schema::<Payout>(all),
            &[
                "payout.awaiting_approval",
                "payout.running",
                "payout.paused",
                "payout.cancelled",
                "payout.completed",
            ],
        ),
        (
            schema::<Review>(all),
            &[
                "review.screening",
                "review.held",
                "review.allowed",
                "review.refused",
            ],
        ),
        (schema::<TreasuryOrder>(all), &TreasuryStatus::EVENTS),
        (schema::<Recall>(all), &RecallStatus::EVENTS),
        (schema::<Threshold>(all), &["balance.low"]),
        (schema::<PartnerEvent>(all), &["partner.added"]),
        (schema::<ControlsEvent>(all), &["controls.changed"]),
        (
            schema::<FreezeEvent>(all),
            &["address.frozen", "address.thawed"],
        ),
    ];
    let questions: &[(Value, &[&str])] = &[
        (
            schema::<Proposal>(all),
            &["payment.proposed", "credit.proposed"],
        ),
        (schema::<RemittanceProposal>(all), &["remittance.proposed"]),
    ];
    let taken =
        json!({ "2XX": { "description": "It is taken. After any other reply it is sent again" } });
    let verdict = json!({ "200": { "description": "The verdict", "content": in_json(schema::<Screening>(all)) } });
    let for_core = json!({ "type": "array", "items": schema::<CoreQuestion>(all) });
    let answers = json!({ "200": { "description": "The answers", "content": in_json(schema::<CoreAnswers>(all)) } });
    let mut calls = Paths::new();
    let mut add = |kind: &str, data: &Value, description: &str, responses: &Value| {
        let headers = ["webhook-id", "webhook-timestamp", "webhook-signature"]
            .map(|name| json!({ "name": name, "in": "header", "required": true, "schema": { "type": "string" } }));
        let call = json!({ "post": {
            "description": description,
            "security": [],
            "parameters": headers,
            "requestBody": { "required": true, "content": in_json(envelope(&[kind], data, &[])) },
            "responses": responses,
        } });
        let call = serde_json::from_value(call).expect("it is a path item");
        calls.paths.insert(kind.into(), call);
    };
    for (group, description, responses) in
        [(events, WEBHOOK, &taken), (questions, QUESTION, &verdict)]
    {
        for (data, kinds) in group {
            kinds
                .iter()
                .for_each(|kind| add(kind, data, description, responses));
        }
    }
    add(CORE_QUESTIONS, &for_core, CORE, &answers);
    let batched = Vec::from_iter(
        events
            .iter()
            .map(|(data, kinds)| envelope(kinds, data, &["id"])),
    );
    add(
        "batch",
        &json!({ "type": "array", "items": { "oneOf": batched } }),
        BATCH,
        &taken,
    );
    document.webhooks = Some(calls);
}

/// Adds the type to the document, and returns a reference to it.
fn schema<T: ToSchema>(components: &mut Components) -> Value {
    let mut schemas = vec![(T::name().into(), T::schema())];
    T::schemas(&mut schemas);
    components.schemas.extend(schemas);
    json!({ "$ref": format!("#/components/schemas/{}", T::name()) })
}

/// `texts` are more fields, beside `type`, `timestamp` and `data`.
fn envelope(kinds: &[&str], data: &Value, texts: &[&str]) -> Value {
    let mut fields = json!({
        "type": { "type": "string", "enum": kinds },
        "timestamp": { "type": "string", "format": "date-time" },
        "data": data,
    });
    for name in texts {
        fields[name] = json!({ "type": "string" });
    }
    let required = [&["type", "timestamp", "data"], texts].concat();
    json!({ "type": "object", "required": required, "properties": fields })
}

fn in_json(schema: Value) -> Value {
    json!({ "application/json": { "schema": schema } })
}
