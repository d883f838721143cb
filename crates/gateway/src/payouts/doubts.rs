//! What is well formed, and yet must order no new payout, such as an amount that can be read in two ways.

use crate::error::ApiError;
use crate::model::PayoutTerms;
use crate::sheet::{Row, Sheet};
use crate::typed::{THOUSANDS_DIGITS, doubt_point};

/// People write these even for an asset that has none.
const CENT_DIGITS: u8 = 2;
/// As in `KShs`.
const CURRENCY_LETTERS: usize = 4;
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
        .or_else(|| doubt_comma_after(row, place, decimals))
        .or_else(|| doubt_comma_before(row, place, code, decimals).filter(|_| !follows_payee))
}

fn is_number(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit())
}

/// A sign, a currency or nothing, as in `-`, `US$`, `usd` or `KSh` for KES. Other words begin notes, such as `week 1`.
fn may_lead_an_amount(prefix: &str, code: &str) -> bool {
    let is_symbol = |it: char| it == '$' || !(it.is_ascii() || it.is_alphanumeric());
    let word = prefix.trim_matches(|it| is_symbol(it) || "+-(. ".contains(it));
    let is_short = word.len() <= CURRENCY_LETTERS && word.chars().all(char::is_alphabetic);
    let initial = |text: &str| text.chars().next().map(|it| it.to_ascii_uppercase());
    let abbreviates_code = word.len() > 1 && initial(word) == initial(code);
    word.is_empty()
        || word.eq_ignore_ascii_case(code)
        || is_short && (prefix.contains(is_symbol) || abbreviates_code)
}

/// A row that lacks a cell still fills all columns if a comma splits its amount, whose first part then passes for that cell.
fn doubt_comma_before(row: &Row, place: usize, code: &str, decimals: u8) -> Option<String> {
    let earlier = place.checked_sub(1)?;
    let (before, amount) = (&row.cells[earlier], row.after_comma(earlier)?);
    let (prefix, start) = before.split_at(before.find(|it: char| it.is_ascii_digit())?);
    if !may_lead_an_amount(prefix, code) {
        return None;
    }
    let (whole, group) = (amount.split('.').next()?, usize::from(THOUSANDS_DIGITS));
    let may_be_thousands = is_number(start) && start.len() <= group && whole.len() == group;
    let may_be_cents = is_number(&start.replace(['.', ' '], ""))
        && is_number(amount)
        && amount.len() <= decimals.max(CENT_DIGITS).into();
    (may_be_thousands || may_be_cents).then(|| {
        format!("{before},{amount} may be one amount or two cells; write an amount with no comma, or put quotes around \"{before}\"")
    })
}

/// Without quotes, `1,200.00` and `12,50` are each two cells.
fn doubt_comma_after(row: &Row, place: usize, decimals: u8) -> Option<String> {
    let amount = Some(&row.cells[place]).filter(|it| is_number(it))?;
    let next = row.after_comma(place)?;
    // A currency or a dash may follow.
    let suffix = next.trim_start_matches(|it: char| it.is_ascii_digit());
    let (digits, group) = (next.len() - suffix.len(), usize::from(THOUSANDS_DIGITS));
    let may_be_thousands = digits == group && (amount.len() <= group || suffix.starts_with('.'));
    let may_belong = may_be_thousands
        || (1..=decimals.max(CENT_DIGITS).into()).contains(&digits)
        || digits > 0 && row.has_spare_cells();
    may_belong.then(|| {
        format!("{amount},{next} may be one amount or two cells; write an amount with a point and no comma, like 1200.50 or {amount}.00")
    })
}
