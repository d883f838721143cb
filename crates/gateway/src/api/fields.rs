//! The fields that the pages' forms share, and how what was typed into them is read.

use maud::{Markup, html};
use serde::Serialize;

use super::layout::grouped;
use crate::error::{ErrorCode, Reply};
use crate::model::{Amounts, Day, name_of};
use crate::money::Assets;
use crate::typed::{THOUSANDS_DIGITS, doubt_point, trimmed};

pub fn field(label: &str, name: &str, value: &Option<String>) -> Markup {
    html! { label { (label) input name=(name) size="16" value=[value]; } }
}

pub fn days(first: Option<Day>, last: Option<Day>) -> Markup {
    html! { div.days {
        label { "First day (UTC)" input type="date" name="first_day" value=[first]; }
        label { "Last day (UTC)" input type="date" name="last_day" value=[last]; }
    } }
}

/// One of `all`, which are names of variants in the API, or any.
pub fn choice(label: &str, name: &str, all: &[&str], chosen: impl Serialize) -> Markup {
    let chosen = name_of(chosen);
    html! { label { (label) select name=(name) {
        option value="" { "any" }
        @for it in all { option value=(it) selected[chosen == *it] { (it.replace('_', " ")) } }
    } } }
}

/// It names one showing of a form that moves money. See `repeats` for the key under which that is paid.
pub fn new_key() -> String {
    format!("office-{}", hex::encode(rand::random::<[u8; 16]>()))
}

pub fn read_bool(text: &str) -> Reply<bool> {
    text.parse()
        .map_err(|error| ErrorCode::BadRequest.because(error))
}

/// A browser lets spaces pass for a field that is `required`.
pub fn read_required(what: &str, text: &str) -> Reply<String> {
    match trimmed(text) {
        "" => Err(ErrorCode::BadRequest.because(format!("give {what}"))),
        text => Ok(text.into()),
    }
}

/// An amount of the asset `code`, as the API takes it.
pub fn read_amount(text: &str, code: &str, assets: &Assets) -> Reply<String> {
    let is_coarse = assets
        .id(code)
        .is_ok_and(|it| assets.decimals(it) < THOUSANDS_DIGITS);
    match doubt_point(trimmed(text)).filter(|_| is_coarse) {
        Some(doubt) => Err(ErrorCode::BadRequest.because(doubt)),
        None => without_commas(text),
    }
}

/// Takes commas only where a page would print them, since `1,50` may mean one and a half.
fn without_commas(text: &str) -> Reply<String> {
    let text = trimmed(text);
    let plain = text.replace(',', "");
    if plain == text || text.is_ascii() && !text.starts_with('0') && grouped(&plain) == text {
        return Ok(plain);
    }
    Err(ErrorCode::BadRequest.because(format!(
        "{text:?} is no amount; write it like 1,250.50 or 1250.50"
    )))
}

/// Such as `500 usd, 60,000 KES`.
pub fn read_limits(text: &str, assets: &Assets) -> Reply<Amounts> {
    let codes = assets.codes();
    let (mut limits, mut rest) = (Amounts::new(), trimmed(text));
    while !rest.is_empty() {
        let unreadable = || ErrorCode::BadRequest.because("write limits like 500 USD, 60,000 KES");
        let (amount, after) = rest
            .split_once(char::is_whitespace)
            .ok_or_else(unreadable)?;
        let (asset, after) = after.split_once(',').unwrap_or((after, ""));
        let asset = trimmed(asset);
        let alike = Vec::from_iter(codes.iter().filter(|it| it.eq_ignore_ascii_case(asset)));
        let asset = if let [code] = alike[..] { code } else { asset };
        if limits
            .insert(asset.into(), read_amount(amount, asset, assets)?)
            .is_some()
        {
            return Err(ErrorCode::BadRequest.because(format!("{asset} has two limits; give one")));
        }
        rest = trimmed(after);
    }
    Ok(limits)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_comma_that_may_be_a_decimal_point_is_refused() {
        assert_eq!(without_commas(" 1,250,000.50").unwrap(), "1250000.50");
        for text in ["1,50", "0,500", "1.000,50", "1000,000", ",500", "1,€€"] {
            assert!(without_commas(text).is_err(), "{text}");
        }
    }
}
