//! Searching the audit log.
//!
//! Every payment writes an entry, so an index of words would slow them all, and be one more place that an erasure has to go
//! through. A search reads the entries instead, on the reports' connections.

use serde::{Deserialize, Serialize};

use super::phrases::{Called, actions_called};
use crate::books::Books;
use crate::books::paging::{Conditions, bad_cursor};
use crate::error::{ErrorCode, Reply};
use crate::model::{AuditEntry, AuditPage, Day, check_id_or_phone, check_text};
use crate::typed::{phone_number, trimmed};

/// For one page, so that its time does not grow with the log.
const MOST_ENTRIES_READ: u64 = 1_000_000;
const MOST_WORDS: usize = 12;

/// An entry must meet all that is given.
#[derive(Default, Deserialize)]
pub struct AuditFilter {
    /// Words, each of which must be in the entry or in its phrase.
    pub search: Option<String>,
    pub only: Option<Only>,
    pub first_day: Option<Day>,
    pub last_day: Option<Day>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Only {
    /// Those in the view `audited_decisions`.
    Decisions,
}

impl Books {
    /// Newest first, from the entry before `cursor`. A page that is not the last may be short, or empty.
    pub async fn search_audit(
        &self,
        filter: &AuditFilter,
        cursor: Option<&str>,
        limit: usize,
    ) -> Reply<AuditPage> {
        self.needs_compliance()?;
        let before = cursor.map_or(Some(i64::MAX), |text| text.parse().ok());
        let before = before
            .and_then(|it| u64::try_from(it).ok())
            .ok_or_else(bad_cursor)?;
        let mut sought = Vec::new();
        for word in words(filter.search.as_deref().unwrap_or_default())? {
            sought.push((self.other_name(&word).await?, word));
        }
        let mut session = self.database.snapshot().await?;
        let (last,): (i64,) = session
            .one("SELECT COALESCE(MAX(sequence), 0) FROM audit", vec![])
            .await?;
        let before = before.min(last.unsigned_abs() + 1);
        let (source, first) = match filter.only {
            Some(Only::Decisions) => ("audited_decisions", 0),
            None => ("audit", before.saturating_sub(MOST_ENTRIES_READ)),
        };
        let mut conditions = Conditions::default();
        conditions.add("sequence < ?", before);
        conditions.add("sequence >= ?", first);
        conditions.add_days("time_ms", filter.first_day, filter.last_day)?;
        // Both ignore the case of ASCII's letters alone.
        let like = session.either("COLLATE \"C\" ILIKE", "LIKE");
        for (other_name, word) in &sought {
            add_word(&mut conditions, like, word, other_name.as_deref());
        }
        let (sql, params) = conditions.select(source, "true", "sequence DESC", limit + 1);
        let mut entries: Vec<AuditEntry> = session.query(&sql, params).await?;
        let next = (entries.len() > limit).then(|| entries[limit - 1].sequence);
        let next = next
            .or((first > 1).then_some(first))
            .map(|it| it.to_string());
        entries.truncate(limit);
        Ok(AuditPage { entries, next })
    }

    /// Requests name a customer by its id or by its phone number, so either finds both.
    async fn other_name(&self, word: &str) -> Reply<Option<String>> {
        if check_id_or_phone(word).is_err() {
            return Ok(None);
        }
        let customer = self.seek_customer(word).await?;
        Ok(customer.and_then(|it| if it.id == word { it.phone } else { Some(it.id) }))
    }
}

fn words(search: &str) -> Reply<Vec<String>> {
    let search = phone_number(search).unwrap_or_else(|| trimmed(search).into());
    let (parts, mut words) = (Vec::from_iter(search.split_whitespace()), Vec::new());
    let mut rest = &parts[..];
    while let [first, ..] = rest {
        // A number that is written with spaces takes as many parts as it can.
        let most = if phone_number(first).is_some() {
            1
        } else {
            rest.len().min(MOST_WORDS)
        };
        let phone = (1..=most)
            .rev()
            .find_map(|count| Some((phone_number(&rest[..count].concat())?, count)));
        let (word, count) = phone.unwrap_or((first.to_string(), 1));
        words.push(word);
        rest = &rest[count..];
    }
    if words.len() > MOST_WORDS {
        return Err(
            ErrorCode::BadRequest.because(format!("a search has at most {MOST_WORDS} words"))
        );
    }
    words.iter().try_for_each(|it| check_text("a word", it))?;
    Ok(words)
}

fn add_word(conditions: &mut Conditions, like: &str, word: &str, other_name: Option<&str>) {
    let is_in = |text: &str| {
        ["action", "actor", "detail"].map(|it| format!("{it} {like} {text} ESCAPE '!'"))
    };
    let mut ways = Vec::from(is_in("?"));
    if let Some(name) = other_name {
        ways.extend(is_in(&conditions.bind(anywhere(name).as_str())));
    }
    for Called { action, unless } in actions_called(word) {
        let mut way = format!("action LIKE '{action}%' AND action NOT LIKE '{action}/%'");
        match unless {
            Some((field, value)) if action.contains("/office/") => {
                way += &format!(r#" AND detail NOT LIKE '%"{field}":"{value}"%'"#);
            }
            Some((field, value)) => {
                // A request's body is logged as it came, as a text within JSON.
                let backslash = conditions.bind("\\");
                let bare = format!(
                    r#"replace(replace(replace(detail, {backslash}, ''), '"', ''), ' ', '')"#
                );
                way += &format!(" AND {bare} NOT LIKE '%{field}:{value}%'");
            }
            None => {}
        }
        ways.push(way);
    }
    conditions.add(&format!("({})", ways.join(" OR ")), anywhere(word).as_str());
}

/// A pattern for `LIKE`. It leaves out a phone number's plus sign, which a path has escaped.
fn anywhere(text: &str) -> String {
    let text = text.strip_prefix('+').unwrap_or(text);
    format!(
        "%{}%",
        text.replace('!', "!!")
            .replace('%', "!%")
            .replace('_', "!_")
    )
}
