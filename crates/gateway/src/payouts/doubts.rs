//! What is well formed, and yet must order no new payout, such as an amount that can be read in two ways.

use crate::error::ApiError;
use crate::model::PayoutTerms;
use crate::sheet::Row;
use crate::typed::{THOUSANDS_DIGITS, doubt_point};

/// People write these even for an asset that has none.
const CENT_DIGITS: u8 = 2;
/// The gateway gives an originator a pseudonym of this length as its account number.
const PSEUDONYM_DIGITS: usize = 32;

/// Why a payee's firm would turn down every row.
pub fn of_terms(terms: &PayoutTerms) -> Option<ApiError> {
    let as_sent = (terms.originator.clone()?).with_account(&"0".repeat(PSEUDONYM_DIGITS));
    as_sent.check_as_originator().err()
}

/// Why the cell at `place` may not be the amount that it seems. Its asset has that many `decimals`.
pub fn of_amount(row: &Row, place: usize, decimals: u8, file_has_commas: bool) -> Option<String> {
    let is_usual = decimals >= THOUSANDS_DIGITS && file_has_commas;
    let point = doubt_point(&row.cells[place]).filter(|_| !is_usual);
    point.or_else(|| doubt_comma(row, place, decimals))
}

/// Without quotes, `1,200.00` and `12,50` are each two cells.
fn doubt_comma(row: &Row, place: usize, decimals: u8) -> Option<String> {
    let is_number = |text: &str| !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit());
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
