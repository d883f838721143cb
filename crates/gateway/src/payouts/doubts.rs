//! What is well formed, and yet must order no new payout, such as an amount that can be read in two ways.

use crate::error::ApiError;
use crate::model::PayoutTerms;
use crate::sheet::{Row, Sheet};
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
///
/// No list of currencies is complete, so the digits at a comma decide this, whatever words stand beside them.
pub fn of_amount(sheet: &Sheet, row: &Row, place: usize, decimals: u8) -> Option<String> {
    let is_usual = decimals >= THOUSANDS_DIGITS && sheet.has_commas();
    let point = doubt_point(&row.cells[place]).filter(|_| !is_usual);
    // Half an amount would name no payee and no partner.
    let is_checked = |it| it == sheet.key || sheet.column("firm").ok() == Some(Some(it));
    let cent_digits = decimals.max(CENT_DIGITS).into();
    point
        .or_else(|| doubt_comma_after(row, place, cent_digits))
        .or_else(|| doubt_comma_before(row, place, cent_digits).filter(|_| !is_checked(place - 1)))
}

fn is_digit(letter: char) -> bool {
    letter.is_ascii_digit()
}

fn is_number(text: &str) -> bool {
    !text.is_empty() && text.chars().all(is_digit)
}

/// Whether the digits that begin `text` are an ordinal, a percentage or a date. No amount ends so.
fn is_no_money(text: &str) -> bool {
    let word = text.split_whitespace().next().unwrap_or_default();
    let numbers = Vec::from_iter(word.split(['/', '.', '-']));
    let is_year = |it: &str| it.len() == 4 && it.starts_with("20");
    let is_date = numbers.iter().all(|it| is_number(it))
        && matches!(numbers[..], [first, year] | [first, _, year] if first.len() <= 2 && is_year(year));
    is_date || ["st", "nd", "rd", "th", "%"].contains(&word.trim_start_matches(is_digit))
}

/// A row that lacks a cell still fills all columns if a comma splits its amount, whose first part then passes for that cell.
fn doubt_comma_before(row: &Row, place: usize, cent_digits: usize) -> Option<String> {
    let earlier = place.checked_sub(1)?;
    let (before, amount) = (&row.cells[earlier], row.after_comma(earlier)?);
    let last = before.trim_end_matches(['.', ' ']).chars().rev();
    let (digits, group) = (
        last.take_while(|it| is_digit(*it)).count(),
        usize::from(THOUSANDS_DIGITS),
    );
    let whole = amount.split('.').next()?;
    // Nobody writes an amount by itself as 050.
    let may_be_thousands = whole.len() == group && (digits <= group || whole.starts_with('0'));
    let may_be_cents = is_number(amount) && amount.len() <= cent_digits;
    (digits > 0 && (may_be_thousands || may_be_cents)).then(|| {
        format!("{before},{amount} may be one amount or two cells; write an amount with no comma, or put quotes around \"{before}\"")
    })
}

/// Without quotes, `1,200.00` and `12,50` are each two cells.
fn doubt_comma_after(row: &Row, place: usize, cent_digits: usize) -> Option<String> {
    let amount = Some(&row.cells[place]).filter(|it| is_number(it) || doubt_point(it).is_some())?;
    let next = row.after_comma(place).filter(|it| !is_no_money(it))?;
    let rest = next.trim_start_matches(is_digit);
    let (digits, group) = (next.len() - rest.len(), usize::from(THOUSANDS_DIGITS));
    let may_be_thousands = digits == group
        && (amount.len() <= group || rest.starts_with('.') || next.starts_with("000"));
    let may_be_cents = digits <= cent_digits;
    (digits > 0 && (may_be_thousands || may_be_cents || row.has_spare_cells())).then(|| {
        format!("{amount},{next} may be one amount or two cells; write an amount with a point and no comma, like 1200.50, or put quotes around \"{next}\"")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOTE_LAST: &str = "to,amount,note";
    const NOTE_FIRST: &str = "to,note,amount";

    fn doubt(columns: &str, cells: &str, decimals: u8) -> Option<String> {
        let text = format!("{columns}\nana,{cells}\n");
        let mut sheet = Sheet::open(text.as_bytes(), "to").unwrap();
        let row = sheet.next().unwrap().unwrap();
        let place = sheet.column("amount").unwrap().unwrap();
        of_amount(&sheet, &row, place, decimals)
    }

    #[test]
    fn digits_that_may_be_one_number_are_refused_until_quotes_part_them() {
        #[rustfmt::skip]
        let table: [(&str, u8, &[&str]); 3] = [
            (NOTE_LAST, 2, &[
                "1,200", "1,200.00", "1,200/- only", "1,200/month", "1,200USDT", "1,200pm", "1,200(rent)", "1,200*",
                "1,200/2027", "1200,000", "12,5", "12,50 rent", "12,50THB", "12,50/12 months", "12,50-13", "1200,50 Miete",
            ]),
            (NOTE_LAST, 3, &["1.200,50", "1200,500"]),
            (NOTE_FIRST, 2, &[
                "1,200.00", "USDT 1,200.00", "US 1,200.00", "Salary:Rs 1,200.00", "S/ 1,200.00", "pay 1,200.00", "Q1,200",
                "Unit 4,200.00", "'1,200.00", "1200,050.00", "1'200,50", "1\u{a0}200,50", "1.200,50", "rent 12,50",
            ]),
        ];
        for (columns, decimals, rows) in table {
            for cells in rows {
                let why = doubt(columns, cells, decimals).unwrap_or_default();
                assert!(why.contains("put quotes around"), "{cells} is paid");
                let quoted = match (columns, cells.split_once(',').unwrap()) {
                    (NOTE_LAST, (amount, note)) => format!("{amount},\"{note}\""),
                    (_, (note, amount)) => format!("\"{note}\",{amount}"),
                };
                assert_eq!(doubt(columns, &quoted, decimals), None);
            }
        }
    }

    #[test]
    fn digits_that_cannot_be_one_number_need_no_quotes() {
        for (columns, cells) in [
            (NOTE_LAST, "1500,13th month salary"),
            (NOTE_LAST, "1500,1st instalment"),
            (NOTE_LAST, "1500,01/2027"),
            (NOTE_LAST, "1500,50% advance"),
            (NOTE_LAST, "900,100% bonus"),
            (NOTE_LAST, "900,15.01.2027"),
            (NOTE_LAST, "900,2027 bonus"),
            (NOTE_LAST, "1200,160 hours"),
            (NOTE_LAST, "12.50,2 hours"),
            (NOTE_FIRST, "rent,200.00"),
            (NOTE_FIRST, "Unit 4,1200.00"),
            (NOTE_FIRST, "Unit 4,12.50"),
            (NOTE_FIRST, "20270041,100.00"),
            ("to,firm,amount", "bank2,200.00"),
        ] {
            assert_eq!(doubt(columns, cells, 2), None);
        }
    }
}
