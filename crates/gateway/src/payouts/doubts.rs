//! What is well formed, and yet must order no new payout, such as an amount that can be read in two ways.

use super::currencies::is_currency;
use crate::error::ApiError;
use crate::model::PayoutTerms;
use crate::sheet::{Row, Sheet};
use crate::typed::{THOUSANDS_DIGITS, doubt_point, is_phone};

/// People write these even for an asset that has none.
const CENT_DIGITS: u8 = 2;
/// Signs, and what stands between an amount and its currency or after its units, as in `(Rs. 12` and `200/=`.
const MARKS: &str = "+-–—−().:/=~ \u{a0}";
/// The gateway gives an originator a pseudonym of this length as its account number.
const PSEUDONYM_DIGITS: usize = 32;

/// Why a payee's firm would turn down every row.
pub fn of_terms(terms: &PayoutTerms) -> Option<ApiError> {
    let as_sent = (terms.originator.clone()?).with_account(&"0".repeat(PSEUDONYM_DIGITS));
    as_sent.check_as_originator().err()
}

/// Why the cell at `place` may not be the amount that it seems. Its asset has that `code`, and that many `decimals`.
pub fn of_amount(
    sheet: &Sheet,
    row: &Row,
    place: usize,
    code: &str,
    decimals: u8,
) -> Option<String> {
    let is_usual = decimals >= THOUSANDS_DIGITS && sheet.has_commas();
    let follows_payee = place == sheet.key + 1;
    let point = doubt_point(&row.cells[place]).filter(|_| !is_usual);
    point
        .or_else(|| doubt_comma_after(row, place, code, decimals))
        .or_else(|| doubt_comma_before(row, place, code, decimals).filter(|_| !follows_payee))
}

fn is_number(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit())
}

fn is_mark(letter: char) -> bool {
    MARKS.contains(letter)
}

/// Whether `text` is nothing but marks, or ends in a currency. Other words begin notes, such as `week 1`.
fn may_lead_an_amount(text: &str, code: &str) -> bool {
    let last_word = text.trim_matches(is_mark).split_whitespace().next_back();
    last_word.is_none_or(|it| is_currency(it.trim_matches(is_mark), code))
}

/// Whether `text` is nothing but marks, or begins with a currency. Anything else makes a note, such as `13th month`.
fn may_end_an_amount(text: &str, code: &str) -> bool {
    let first_word = text.trim_matches(is_mark).split_whitespace().next();
    first_word.is_none_or(|it| is_currency(it.trim_matches(is_mark), code))
}

/// A row that lacks a cell still fills all columns if a comma splits its amount, whose first part then passes for that cell.
fn doubt_comma_before(row: &Row, place: usize, code: &str, decimals: u8) -> Option<String> {
    let earlier = place.checked_sub(1)?;
    let (before, amount) = (&row.cells[earlier], row.after_comma(earlier)?);
    let lead = before.trim_end_matches(|it: char| it.is_ascii_digit());
    let (digits, group) = (before.len() - lead.len(), usize::from(THOUSANDS_DIGITS));
    let whole = amount.split('.').next()?;
    let may_be_thousands = (1..=group).contains(&digits) && whole.len() == group;
    let may_be_cents = digits > 0
        && !is_phone(before)
        && is_number(amount)
        && amount.len() <= decimals.max(CENT_DIGITS).into();
    // Before cents, points or spaces may stand between the thousands.
    let lead_of_cents = lead.trim_end_matches(|it: char| it.is_ascii_digit() || ". ".contains(it));
    // Nobody writes an amount by itself as 050.
    let may_belong = may_be_thousands && (whole.starts_with('0') || may_lead_an_amount(lead, code))
        || may_be_cents && may_lead_an_amount(lead_of_cents, code);
    may_belong.then(|| {
        format!("{before},{amount} may be one amount or two cells; write an amount with no comma, or put quotes around \"{before}\"")
    })
}

/// Without quotes, `1,200.00` and `12,50` are each two cells.
fn doubt_comma_after(row: &Row, place: usize, code: &str, decimals: u8) -> Option<String> {
    let amount = Some(&row.cells[place]).filter(|it| is_number(it))?;
    let next = row.after_comma(place)?;
    let rest = next.trim_start_matches(|it: char| it.is_ascii_digit());
    let (digits, group) = (next.len() - rest.len(), usize::from(THOUSANDS_DIGITS));
    let ends = may_end_an_amount(rest, code);
    // `1,200 bonus` would pay a thousandth of its amount, so after a group any word that stands apart leaves the doubt.
    let may_be_thousands = digits == group
        && (rest.starts_with('.')
            || amount.len() <= group && (ends || rest.starts_with(char::is_whitespace)));
    let may_be_cents = (1..=decimals.max(CENT_DIGITS).into()).contains(&digits);
    let may_belong =
        may_be_thousands || ends && (may_be_cents || digits > 0 && row.has_spare_cells());
    may_belong.then(|| {
        format!("{amount},{next} may be one amount or two cells; write an amount with a point and no comma, like 1200.50 or {amount}.00")
    })
}
