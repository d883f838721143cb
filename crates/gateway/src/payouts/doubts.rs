//! Amounts in a file that can be read in two ways, of which one pays a wrong sum.

use crate::sheet::Row;
use crate::typed::{THOUSANDS_DIGITS, doubt_point};

/// People write these even for an asset that has none.
const CENT_DIGITS: u8 = 2;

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
