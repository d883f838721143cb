//! From the body of a request to a [`File`]. It holds one part of the rows at a time in any form but text.

use std::fmt;

use serde::de::{Deserializer, Error, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;
use sha2::{Digest, Sha256};
use trellis_books::records::MAX_PAYOUT_ROWS;
use trellis_books::rows::PART_ROWS;

use super::Payouts;
use super::doubts;
use super::file::File;
use crate::config::without_byte_order_mark;
use crate::error::{ApiError, ErrorCode, Reply};
use crate::http::MAX_BODY_BYTES;
use crate::model::{PayoutItem, PayoutTerms};
use crate::sheet::{Row, Sheet, SheetError, is_word_for_total};

const COLUMNS: [&str; 8] = [
    "to",
    "amount",
    "firm",
    "payee_asset",
    "min_received",
    "name",
    "note",
    "reference",
];
/// Reading ends at this many bad rows.
const MOST_FAULTS: usize = 10;
/// Each gets a lane of its own.
const MOST_FIRMS: usize = 1_000;

pub enum Format {
    Json,
    /// With what its query says.
    Csv(Box<PayoutTerms>),
}

struct Reading<'a> {
    payouts: &'a Payouts,
    file: File,
    part: Vec<PayoutItem>,
    /// Each with its line or row.
    faults: Vec<(usize, ApiError)>,
    /// Lines that can be read, but may have been meant otherwise.
    doubts: Vec<(usize, ApiError)>,
}

impl Payouts {
    /// It takes about a second for a million rows, and does no I/O.
    pub(super) fn read(&self, format: Format, body: &[u8]) -> Reply<File> {
        let body = without_byte_order_mark(body);
        match format {
            Format::Csv(terms) => self.read_csv(*terms, body),
            Format::Json => self.read_json(body),
        }
    }

    fn read_csv(&self, terms: PayoutTerms, body: &[u8]) -> Reply<File> {
        let mut reading = Reading::begin(self, terms)?;
        let mut sheet = Sheet::open(body, "to").map_err(bad)?;
        let places = sheet.columns(COLUMNS).map_err(bad)?;
        while let Some(row) = sheet.next_as_written() {
            let goes_on = match row {
                Ok(row) => {
                    reading.note_doubt(&sheet, &row, places);
                    reading.take(row.line, Ok(item_of(row.cells_at(places))))
                }
                Err(SheetError::Line(line, why)) => reading.take(line, Err(bad(why))),
                Err(error) => return Err(bad(error)),
            };
            if !goes_on {
                break;
            }
        }
        reading.end("line")
    }

    fn read_json(&self, body: &[u8]) -> Reply<File> {
        let mut json = serde_json::Deserializer::from_slice(body);
        let (terms, rows) = json.deserialize_map(TermsAndRows).map_err(bad)?;
        json.end().map_err(bad)?;
        let mut reading = Reading::begin(self, terms)?;
        match rows.deserialize_seq(&mut reading) {
            Err(_) if reading.faults.is_empty() => Err(bad("rows must be an array")),
            _ => reading.end("row"),
        }
    }
}

fn bad(why: impl ToString) -> ApiError {
    ErrorCode::BadRequest.because(why)
}

fn item_of([to, amount, rest @ ..]: [&str; 8]) -> PayoutItem {
    let [firm, payee_asset, min_received, name, note, reference] =
        rest.map(|it| (!it.is_empty()).then(|| it.into()));
    PayoutItem {
        to: to.into(),
        amount: amount.into(),
        firm,
        payee_asset,
        min_received,
        name,
        note,
        reference,
    }
}

impl<'a> Reading<'a> {
    fn begin(payouts: &'a Payouts, terms: PayoutTerms) -> Reply<Reading<'a>> {
        payouts.check_terms(&terms)?;
        let file = File {
            terms,
            ..File::default()
        };
        Ok(Reading {
            payouts,
            file,
            part: Vec::new(),
            faults: Vec::new(),
            doubts: Vec::new(),
        })
    }

    fn note_doubt(&mut self, sheet: &Sheet, row: &Row, places: [Option<usize>; 8]) {
        let [to, amount, _, payee_asset, min_received, ..] = places;
        let (assets, [payee_asset]) = (self.payouts.books.assets(), row.cells_at([payee_asset]));
        let of_amount = |place: Option<usize>, code| {
            let decimals = assets.decimals(assets.id(code).ok()?);
            doubts::of_amount(sheet, row, place?, decimals)
        };
        let doubt = of_amount(amount, &self.file.terms.asset)
            .or_else(|| of_amount(min_received, payee_asset))
            .or_else(|| self.doubt_total(row.cells_at([to, amount])))
            .or_else(|| row.doubt.clone());
        if self.doubts.len() < MOST_FAULTS {
            self.doubts.extend(doubt.map(|it| (row.line, bad(it))));
        }
    }

    /// A customer may be called Total, but would hardly get just the sum of the rows above.
    fn doubt_total(&self, [to, amount]: [&str; 2]) -> Option<String> {
        let (assets, file) = (self.payouts.books.assets(), &self.file);
        let is_sum =
            || (assets.parse(amount, &file.terms.asset)).is_ok_and(|it| it.units == file.total);
        (is_word_for_total(to) && is_sum()).then(|| format!("{to} may be a payee or a row of totals; take the row out, or if it is a payee, put it first"))
    }

    /// Returns whether it is worth reading on.
    fn take(&mut self, place: usize, item: Reply<PayoutItem>) -> bool {
        if self.file.rows == MAX_PAYOUT_ROWS {
            self.faults
                .push((place, bad("a payout has at most 1,000,000 rows")));
            return false;
        }
        self.file.rows += 1;
        if let Err(error) = item.and_then(|it| self.add(it)) {
            self.faults.push((place, error));
        }
        self.faults.len() < MOST_FAULTS
    }

    fn add(&mut self, mut item: PayoutItem) -> Reply<()> {
        let file = &mut self.file;
        let total = file
            .total
            .checked_add(self.payouts.check_item(&file.terms, &mut item)?);
        file.total = total.ok_or_else(|| bad("the total is more than any balance can be"))?;
        let firm = item.firm.as_deref().unwrap_or(self.payouts.books.firm());
        file.firms.entry(firm.into()).or_insert(file.rows);
        if file.firms.len() > MOST_FIRMS {
            return Err(bad("a payout's payees are at 1,000 firms at most"));
        }
        self.part.push(item);
        if self.part.len() == PART_ROWS as usize {
            self.end_part();
        }
        Ok(())
    }

    fn end_part(&mut self) {
        self.file.parts.push(File::part_of(&self.part));
        self.part.clear();
    }

    /// `noun` is what the places of its faults count.
    fn end(mut self, noun: &str) -> Reply<File> {
        self.file.doubt = summary(noun, &self.doubts).or(doubts::of_terms(&self.file.terms));
        if let Some(error) = summary(noun, &self.faults) {
            return Err(error);
        } else if self.file.rows == 0 {
            return Err(bad("a payout needs at least one row"));
        } else if !self.part.is_empty() {
            self.end_part();
        }
        let terms = Sha256::new_with_prefix(serde_json::json!(self.file.terms).to_string());
        self.file.digest = self
            .file
            .parts
            .iter()
            .fold(terms, Digest::chain_update)
            .finalize()
            .into();
        Ok(self.file)
    }
}

/// The first of `faults` in full, and the places of the others.
fn summary(noun: &str, faults: &[(usize, ApiError)]) -> Option<ApiError> {
    let ((first, error), others) = faults.split_first()?;
    let others = Vec::from_iter(others.iter().map(|(place, _)| place.to_string()));
    let more = if faults.len() == MOST_FAULTS {
        ", and maybe more"
    } else {
        ""
    };
    Some(bad(match others.is_empty() {
        true => format!("{noun} {first}: {error}"),
        false => format!(
            "{noun} {first}: {error:.240}. Also bad: {noun} {}{more}",
            others.join(", "),
            error = error.message
        ),
    }))
}

impl<'de> Visitor<'de> for &mut Reading<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut rows: A) -> Result<(), A::Error> {
        while let Some(row) = rows.next_element::<&RawValue>()? {
            // serde would also fill the fields from an array, in their order.
            let item = match row.get().starts_with('{') {
                true => serde_json::from_str(row.get()).map_err(bad),
                false => Err(bad("it must be an object")),
            };
            if !self.take(self.file.rows as usize + 1, item) {
                break;
            }
        }
        Ok(())
    }
}

/// Reads all of a request but its `rows`, which it leaves as text.
struct TermsAndRows;

impl<'de> Visitor<'de> for TermsAndRows {
    type Value = (PayoutTerms, &'de RawValue);

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<Self::Value, A::Error> {
        let (mut terms, mut bytes, mut rows) = (Vec::new(), 0, None);
        while let Some((name, value)) = fields.next_entry::<String, &RawValue>()? {
            if name != "rows" {
                terms.push(format!("{}:{value}", serde_json::json!(name)));
                bytes += name.len() + value.get().len();
            } else if rows.replace(value).is_some() {
                return Err(Error::duplicate_field("rows"));
            }
            if bytes > MAX_BODY_BYTES {
                return Err(Error::custom(format!("the field {name:.64} is too long")));
            }
        }
        let terms = serde_json::from_str(&format!("{{{}}}", terms.join(",")));
        Ok((
            terms.map_err(Error::custom)?,
            rows.ok_or(Error::missing_field("rows"))?,
        ))
    }
}
