//! Lists of names and values.

use maud::{Markup, html};
use serde_json::{Value, json};

use super::layout::time;
use crate::ivms101::Ivms101;
use crate::model::Details;

/// It leaves out those that are empty.
pub fn facts(all: impl IntoIterator<Item = (impl AsRef<str>, Markup)>) -> Markup {
    let all = Vec::from_iter(all.into_iter().filter(|(_, value)| !value.0.is_empty()));
    html! { @if !all.is_empty() {
        dl { @for (name, value) in all { dt { bdi { (name.as_ref()) } } dd { (value) } } }
    } }
}

/// Such as `Maria Lopez at north`, or whichever of the two is known.
pub fn party(name: Option<&str>, firm: &Option<String>) -> Markup {
    let name = name.filter(|it| !it.is_empty() && Some(*it) != firm.as_deref());
    html! {
        @if let Some(name) = name { bdi { (name) } @if firm.is_some() { " at " } }
        (firm.as_deref().unwrap_or_default())
    }
}

pub fn sender_name(parties: &Option<Ivms101>) -> Option<String> {
    let sender = parties.as_ref()?.originator.as_ref()?;
    sender.originator_person.first()?.legal_name()
}

pub fn payee_name(parties: &Option<Ivms101>) -> Option<String> {
    let payee = parties.as_ref()?.beneficiary.as_ref()?;
    payee.beneficiary_person.first()?.legal_name()
}

/// What the firms have told each other about a remittance.
pub fn parties(details: &Details, parties: &Option<Ivms101>, are_lost: bool) -> Markup {
    html! {
        @if are_lost { p.verdict { "Its personal details were erased, or lost in a restore." } }
        @if !details.is_empty() { h2 { "What was sent with it" } (outline(&json!(details))) }
        @if let Some(it) = parties { details {
            summary { "All that is known of the sender and the payee" }
            (facts([
                ("Sender", outline(&json!(it.originator.as_ref().map(|it| &it.originator_person)))),
                ("Payee", outline(&json!(it.beneficiary.as_ref().map(|it| &it.beneficiary_person)))),
            ]))
        } }
    }
}

/// Any JSON, for a person to read.
pub fn outline(value: &Value) -> Markup {
    match value {
        Value::Null => html! {},
        Value::String(text) => html! { @if !text.is_empty() { bdi { (text) } } },
        Value::Bool(it) => html! { @if *it { "yes" } @else { "no" } },
        Value::Number(it) => html! { (it) },
        Value::Array(all) => html! { @for it in all { div { (outline(it)) } } },
        Value::Object(fields) => facts(fields.iter().map(|(name, value)| {
            match (name.strip_suffix("time_ms"), value.as_u64()) {
                (Some(name), Some(ms)) => {
                    (label(&format!("{name}time")), html! { (time(ms)) " UTC" })
                }
                _ => (label(name), outline(value)),
            }
        })),
    }
}

/// `sender_phone` and `senderPhone` become `Sender phone`, and `USD` stays.
fn label(name: &str) -> String {
    let (mut label, mut is_in_word) = (String::new(), false);
    for letter in name.chars() {
        match letter {
            _ if label.is_empty() => label.push(letter.to_ascii_uppercase()),
            '_' => label.push(' '),
            'A'..='Z' if is_in_word => label.extend([' ', letter.to_ascii_lowercase()]),
            _ => label.push(letter),
        }
        is_in_word = letter.is_lowercase();
    }
    label
}
