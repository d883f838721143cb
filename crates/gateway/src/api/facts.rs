//! Lists of names and values.

use maud::{Markup, html};
use serde_json::Value;

use super::layout::time;

/// It leaves out those that are empty.
pub fn facts(all: impl IntoIterator<Item = (impl AsRef<str>, Markup)>) -> Markup {
    let all = Vec::from_iter(all.into_iter().filter(|(_, value)| !value.0.is_empty()));
    html! { @if !all.is_empty() {
        dl { @for (name, value) in all { dt { bdi { (name.as_ref()) } } dd { (value) } } }
    } }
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
