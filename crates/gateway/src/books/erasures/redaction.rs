//! Taking one customer's personal details out of an entry of the audit log. Who did what, when and for how much stays.

use std::collections::BTreeSet;

use serde_json::Value;
use trellis_books::{Party, Text};

use super::outcomes::{Failure, PUT_CUSTOMER};
use super::tenures::Tenures;
use crate::model::{AuditEntry, CustomerDetails, check_id, is_phone};
use crate::names::{names_agree, words};
use crate::typed::{has_phone, readings};

pub use crate::books::audit_repeats::ERASED;
/// The fields that name one of the firm's customers.
const PARTIES: [&str; 6] = ["id", "customer", "from", "to", "payee", "owner"];
/// The fields that name an account of the pool.
const ACCOUNTS: [&str; 3] = ["account", "from_account", "to_account"];
/// The fields that describe either.
const PERSONAL: [&str; 6] = [
    "name",
    "phone",
    "note",
    "details",
    "originator",
    "beneficiary",
];

/// The fields in which staff write what they like, about anybody.
const TYPED: [&str; 3] = ["form", "reason", "note"];
/// How many of a number's last digits are there however it is written, with or without a country code.
const LOCAL_DIGITS: usize = 7;

pub struct Subject {
    firm: String,
    /// A party's key.
    id: String,
    /// A number is given to a customer before any request names it by that, so going through the log in order finds them all.
    tenures: Tenures,
    /// Those of them that stand for this customer in the entry in hand.
    phones: Vec<String>,
    /// Each as its words, with spaces between.
    names: BTreeSet<String>,
    /// Whether the entry in hand decides a review of this customer's.
    is_reviewed: bool,
    /// Whether it sets this customer's name and number.
    is_profile: bool,
}

/// The id of the review that an entry acts on.
pub fn review_of(entry: &AuditEntry) -> Option<Text> {
    let (_, rest) = entry.action.split_once("/reviews/")?;
    Text::new(rest.split(['/', '?']).next()?).ok()
}

fn decoded(part: &str) -> String {
    percent_encoding::percent_decode_str(part)
        .decode_utf8_lossy()
        .into_owned()
}

/// The customer whose name and number an entry sets.
fn changed_by(entry: &AuditEntry) -> Option<String> {
    Some(decoded(entry.action.strip_prefix(PUT_CUSTOMER)?)).filter(|it| check_id(it).is_ok())
}

/// Digits alone may be another customer's id.
fn is_among(name: &str, phones: &[String]) -> bool {
    check_id(name).is_err() && readings(name).iter().any(|it| phones.contains(it))
}

impl Subject {
    pub fn new(firm: &str, id: &str, phones: &str, names: &str) -> Subject {
        Subject {
            firm: firm.into(),
            id: id.into(),
            tenures: Tenures::read(id, phones),
            phones: Vec::new(),
            names: names.lines().map(|it| words(it).join(" ")).collect(),
            is_reviewed: false,
            is_profile: false,
        }
    }

    pub fn phones_and_names(self) -> (String, String) {
        (self.tenures.text(), Vec::from_iter(self.names).join("\n"))
    }

    /// `reviewed` is the customer whose review the entry acts on, and `failure` is that of its request.
    pub fn redact(
        &mut self,
        entry: &mut AuditEntry,
        reviewed: Option<&str>,
        failure: Option<Failure>,
    ) {
        self.is_reviewed = reviewed == Some(&self.id);
        self.is_profile = changed_by(entry).is_some_and(|it| it == self.id);
        self.follow_numbers(entry, failure);
        let (own, all) = (self.tenures.own(), self.tenures.all());
        // An old request can be sent again after its number has passed on.
        self.phones = if own != all && self.has_words_of_name(&entry.detail) {
            all
        } else {
            own
        };
        let mut path = Vec::from_iter(entry.action.split('/').map(String::from));
        let is_about = matches!(&path[..], [_, _, kind, name, ..] if kind == "customers" && self.is_named(&decoded(name)));
        // Also a number that was another customer's by then. The next entry says whom such a path has named.
        for part in &mut path {
            if is_among(&decoded(part), &self.tenures.all()) {
                *part = ERASED.into();
            }
        }
        entry.action = path.join("/");
        if let Some((route, query)) = entry.action.split_once('?') {
            entry.action = format!("{route}?{}", self.redact_query(query));
        }
        // A client may escape any character.
        let signs = [self.account().unwrap_or(&self.id), "\\u"];
        let is_mentioned = signs
            .iter()
            .chain(&TYPED)
            .any(|it| entry.detail.contains(it))
            || self.has_number(&entry.detail);
        if (is_about || is_mentioned)
            && let Some(detail) = self.redact_text(&entry.detail, is_about)
        {
            entry.detail = detail;
        }
    }

    /// Notes the numbers that an import or a `PUT` gives to any customer.
    fn follow_numbers(&mut self, entry: &AuditEntry, failure: Option<Failure>) {
        let parse = |text: &str| serde_json::from_str::<Value>(text).unwrap_or_default();
        if let Some(id) = changed_by(entry) {
            let body = parse(parse(&entry.detail)["body"].as_str().unwrap_or_default());
            let Some(phone) = body.get("phone") else {
                return;
            };
            let phone = phone.as_str().filter(|it| is_phone(it));
            match failure {
                None => self.tenures.give(&id, phone),
                Some(Failure::Undecided) => self.tenures.doubt(&id, phone),
                Some(Failure::PhoneTaken) => self.tenures.deny(&id, phone),
                Some(Failure::Refused) => {}
            }
        } else if entry.actor.starts_with("operator ") {
            for it in parse(&entry.detail)["customers"]
                .as_array()
                .into_iter()
                .flatten()
            {
                if let (Some(id), Some(phone)) = (it["id"].as_str(), it["phone"].as_str()) {
                    self.tenures.give(id, Some(phone).filter(|it| is_phone(it)));
                }
            }
        }
    }

    fn has_words_of_name(&self, text: &str) -> bool {
        let typed = words(&text.replace(['"', '\\'], " "));
        let has_all = |name: &String| {
            name.split(' ')
                .all(|word| typed.iter().any(|it| it == word))
        };
        self.names.iter().any(has_all)
    }

    fn account(&self) -> Option<&str> {
        Party::split_key(&self.id).1
    }

    fn is_named(&self, name: &str) -> bool {
        name == self.id || is_among(name, &self.phones)
    }

    fn has_number(&self, text: &str) -> bool {
        self.phones.iter().any(|it| has_phone(text, it))
    }

    /// Whether text that staff typed has one of the names, or the end of one of the numbers. A single word could be anybody.
    fn is_described(&self, text: &str) -> bool {
        let typed = words(text);
        let has_name = |name: &String| {
            let count = name.split(' ').count();
            count > 1
                && typed
                    .windows(count)
                    .any(|it| names_agree(&it.join(" "), name))
        };
        let has_end =
            |phone: &String| has_phone(text, &phone[phone.len().saturating_sub(LOCAL_DIGITS)..]);
        self.names.iter().any(has_name) || self.phones.iter().any(has_end)
    }

    /// A form also has amounts and references, which stay unless they have a whole number.
    fn redact_typed(&self, field: &str, value: &mut Value, is_about: bool) {
        let is_prose = TYPED.contains(&field);
        match value {
            Value::String(text) if text.is_empty() => {}
            Value::String(text)
                if self.has_number(text)
                    || is_prose && (is_about || self.is_reviewed || self.is_described(text)) =>
            {
                *text = ERASED.into()
            }
            Value::Object(fields) => fields
                .iter_mut()
                .for_each(|(field, it)| self.redact_typed(field, it, is_about)),
            _ => {}
        }
    }

    /// A query loses the values that have one of the numbers. So does a form that an earlier version logged as it came.
    fn redact_query(&self, query: &str) -> String {
        let redact = |pair: &str| {
            let mut decoded = form_urlencoded::parse(pair.as_bytes());
            match pair.split_once('=') {
                Some((name, _)) if decoded.any(|(_, value)| self.has_number(&value)) => {
                    format!("{name}={ERASED}")
                }
                _ => pair.into(),
            }
        };
        Vec::from_iter(query.split('&').map(redact)).join("&")
    }

    /// `None` if it stays as it is.
    fn redact_text(&mut self, text: &str, is_about: bool) -> Option<String> {
        let Ok(original) = serde_json::from_str::<Value>(text) else {
            let is_mentioned =
                (text.split('"')).any(|it| self.is_named(it) || self.account() == Some(it));
            if !text.is_empty() && (is_about || is_mentioned) {
                return Some(ERASED.into());
            }
            return Some(self.redact_query(text)).filter(|it| it != text);
        };
        let mut value = original.clone();
        self.redact_value(&mut value, is_about);
        (value != original).then(|| value.to_string())
    }

    fn redact_value(&mut self, value: &mut Value, mut is_about: bool) {
        let fields = match value {
            Value::Object(fields) => fields,
            Value::Array(all) => return all.iter_mut().for_each(|it| self.redact_value(it, false)),
            _ => return,
        };
        let goes_abroad = fields.get("firm").is_some_and(|it| *it != self.firm);
        if let Some(account) = self.account() {
            let names = |field: &str, id: &str| fields.get(field).is_some_and(|it| it == id);
            is_about |= ACCOUNTS.iter().any(|it| names(it, account));
            is_about |= names("firm", &self.firm) && names("to", account);
            // The table of inquiries may have lost the number.
            if names("customer", &self.id)
                && let Some(number) = fields.get_mut("payee")
                && number.as_str().is_some_and(is_phone)
            {
                *number = ERASED.into();
            }
        }
        for (field, value) in fields.iter_mut() {
            let is_party = PARTIES.contains(&&**field) && !(goes_abroad && field == "to");
            if is_party && value.as_str().is_some_and(|it| self.is_named(it)) {
                is_about = true;
                if *value != self.id {
                    *value = ERASED.into();
                }
            }
        }
        for (field, value) in fields.iter_mut().filter(|(_, it)| !it.is_null()) {
            if is_about && PERSONAL.contains(&&**field) {
                let phone = value.as_str().filter(|it| field == "phone" && is_phone(it));
                self.phones.extend(phone.map(String::from));
                // A profile's number has been followed, and is not this customer's if it was refused.
                if let Some(phone) = phone.filter(|_| !self.is_profile) {
                    self.tenures.add(phone);
                }
                let name = value.as_str().filter(|it| field == "name" && *it != ERASED);
                self.names.extend(name.map(|it| words(it).join(" ")));
                *value = ERASED.into();
            } else if let ("body", Value::String(body)) = (&**field, &mut *value) {
                // Nothing says which of its fields are personal, if they were misnamed.
                *body = match self.is_profile
                    && serde_json::from_str::<CustomerDetails>(body).is_err()
                {
                    true => ERASED.into(),
                    false => self.redact_text(body, is_about).unwrap_or(body.clone()),
                };
            } else {
                self.redact_value(value, false);
            }
            if TYPED.contains(&&**field) {
                self.redact_typed(field, value, is_about);
            }
        }
    }
}
