//! A table in CSV, as spreadsheets save one. Whatever cannot be read for certain is an error that names its line.

use std::io::{Cursor, Read, Take};

use crate::typed::trimmed;

/// Spreadsheets use a semicolon where the comma is the decimal mark.
const SEPARATORS: [char; 4] = [',', ';', '\t', '|'];
/// A last line is added that has only this. A quote that is never closed swallows all later lines, and that one with them.
const END: &str = "\u{0}";
/// A row of separators takes 32 times its length in memory. With quotes, it can go on over any number of lines.
const MAX_ROW_BYTES: u64 = 1 << 20;

/// Its limit is set anew for each row.
type Reader = csv::Reader<Take<Cursor<String>>>;

#[derive(Debug, thiserror::Error)]
pub enum SheetError {
    #[error("it is empty; its first line must name the columns")]
    Empty,
    #[error("line {0}: {1}")]
    Line(usize, String),
}

/// It yields its rows, each with a cell for every column. Empty rows are left out.
pub struct Sheet {
    /// Its cells are in lower case, with `_` between words. A column that has no name is empty.
    head: Row,
    /// The place of the column that had to be there.
    pub key: usize,
    reader: Reader,
    separator: char,
    /// The line and the width of the first row of data.
    first: Option<(usize, usize)>,
}

pub struct Row {
    pub line: usize,
    pub cells: Vec<String>,
    /// Why its writer may have meant other cells.
    pub doubt: Option<String>,
    /// As the file has it.
    written: String,
    /// How many cells it was written with, the empty ones too.
    width: usize,
}

impl Sheet {
    /// The first line must name the column `key`, which tells it from a title or a row of data. The first separator in that
    /// line is the file's.
    pub fn open(bytes: &[u8], key: &str) -> Result<Sheet, SheetError> {
        let text = str::from_utf8(bytes).map_err(|error| {
            let line = bytes[..error.valid_up_to()]
                .split(|byte| *byte == b'\n')
                .count();
            SheetError::Line(
                line,
                "it is not UTF-8; save the file as \"CSV UTF-8\"".into(),
            )
        })?;
        let text = text.replace("\r\n", "\n").replace('\r', "\n") + "\n" + END;
        let first_line = trimmed(&text).lines().next().unwrap_or_default();
        let separator = first_line.chars().find(|it| SEPARATORS.contains(it));
        let separator = separator.unwrap_or(',');
        let mut reader = csv::ReaderBuilder::new()
            .has_headers(false)
            .flexible(true)
            .delimiter(separator as u8)
            .from_reader(Cursor::new(text).take(MAX_ROW_BYTES));
        let mut head = next_row(&mut reader, separator)?.ok_or(SheetError::Empty)?;
        head.cells = head.cells.iter().map(|cell| column_name(cell)).collect();
        // Or else every row, however short, would be filled up to their number.
        while head.cells.pop_if(|name| name.is_empty()).is_some() {}
        let key = head.column(key)?.ok_or_else(|| {
            head.error(format!("no column is called {key}; the first line must name the columns, with no title above"))
        })?;
        Ok(Sheet {
            head,
            key,
            reader,
            separator,
            first: None,
        })
    }

    /// Otherwise it may come from a country in which a point stands between thousands.
    pub fn has_commas(&self) -> bool {
        self.separator == ','
    }

    /// Like `next`, but a row with a `doubt` is no error.
    pub fn next_as_written(&mut self) -> Option<Result<Row, SheetError>> {
        let row = next_row(&mut self.reader, self.separator).transpose()?;
        Some(row.and_then(|it| it.fitted_to(&self.head)).map(|mut row| {
            row.doubt = row.doubt.take().or(self.doubt_width(&row));
            row
        }))
    }

    /// A separator within a text moves the later cells along, and an empty last cell hides that. Some programs end every row
    /// with a separator, but then all rows are alike.
    fn doubt_width(&mut self, row: &Row) -> Option<String> {
        let (line, width) = *self.first.get_or_insert((row.line, row.width));
        (row.width != width && row.width.max(width) > self.head.width).then(|| {
            format!(
                "it has {} cells and line {line} has {width}, for {} columns; put quotes around a text that holds the separator",
                row.width,
                self.head.cells.len()
            )
        })
    }

    pub fn column(&self, name: &str) -> Result<Option<usize>, SheetError> {
        self.head.column(name)
    }

    /// The places of those of the `known` columns that it has. It must have no others.
    pub fn columns<const N: usize>(
        &self,
        known: [&str; N],
    ) -> Result<[Option<usize>; N], SheetError> {
        let is_unknown = |name: &&String| !name.is_empty() && !known.contains(&name.as_str());
        if let Some(name) = self.head.cells.iter().find(is_unknown) {
            let known = known.join(", ");
            return Err(self.head.error(format!(
                "{name:?} is no column; the first line must name some of {known}"
            )));
        }
        let mut places = [None; N];
        for (place, name) in places.iter_mut().zip(known) {
            *place = self.head.column(name)?;
        }
        Ok(places)
    }
}

impl Iterator for Sheet {
    type Item = Result<Row, SheetError>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(self.next_as_written()?.and_then(|row| match &row.doubt {
            Some(doubt) => Err(row.error(doubt)),
            None => Ok(row),
        }))
    }
}

impl Row {
    /// A column that the sheet lacks reads as empty.
    pub fn cells_at<const N: usize>(&self, places: [Option<usize>; N]) -> [&str; N] {
        places.map(|place| place.map_or("", |place| &self.cells[place]))
    }

    /// The cell after the one at `place`, if a comma and no quote is between them. The two may have been meant as one.
    pub fn after_comma(&self, place: usize) -> Option<&str> {
        let next = self.cells.get(place + 1).filter(|it| !it.is_empty())?;
        let mut rests = self.written.match_indices(',').filter_map(|(at, _)| {
            let (before, after) = (&self.written[..at], &self.written[at + 1..]);
            before.ends_with(&self.cells[place]).then_some(after)
        });
        rests
            .any(|it| trimmed(it).starts_with(next))
            .then_some(next)
    }

    /// Whether it was written with more cells than there are columns.
    pub fn has_spare_cells(&self) -> bool {
        self.width > self.cells.len()
    }

    fn error(&self, why: impl Into<String>) -> SheetError {
        SheetError::Line(self.line, why.into())
    }

    fn column(&self, name: &str) -> Result<Option<usize>, SheetError> {
        let mut places = (0..self.cells.len()).filter(|place| self.cells[*place] == name);
        match (places.next(), places.next()) {
            (first, None) => Ok(first),
            _ => Err(self.error(format!("two columns are called {name}"))),
        }
    }

    fn fitted_to(mut self, head: &Row) -> Result<Row, SheetError> {
        let is_named = |place: usize| head.cells.get(place).is_some_and(|name| !name.is_empty());
        let (mut cells, mut pairs) = (
            self.cells.iter().enumerate(),
            self.cells.iter().zip(&head.cells),
        );
        if let Some((_, cell)) = cells.find(|(place, cell)| !cell.is_empty() && !is_named(*place)) {
            return Err(self.error(format!(
                "{cell:?} is in a column that has no name; put quotes around a text that holds the separator"
            )));
        } else if (self.cells.len()..head.cells.len()).any(is_named) {
            return Err(self.error(format!(
                "it has fewer cells than line {} has columns",
                head.line
            )));
        } else if pairs.all(|(cell, name)| column_name(cell) == *name) {
            return Err(self.error("it names the columns again"));
        }
        self.cells.resize(head.cells.len(), String::new());
        Ok(self)
    }
}

fn next_row(reader: &mut Reader, separator: char) -> Result<Option<Row>, SheetError> {
    loop {
        let mut bytes = csv::ByteRecord::with_capacity(128, 8);
        let start = reader.position().clone();
        reader.get_mut().set_limit(MAX_ROW_BYTES);
        let has_read = reader
            .read_byte_record(&mut bytes)
            .expect("it is in memory, and rows may have any length");
        let text = reader.get_ref().get_ref().get_ref().as_bytes();
        // A record begins with the empty lines before it.
        let empty = text[start.byte() as usize..]
            .iter()
            .take_while(|byte| **byte == b'\n');
        let line = start.line() as usize + empty.count();
        if reader.get_ref().limit() == 0 {
            let why = "it is longer than 1 MiB, or a quote is never closed";
            return Err(SheetError::Line(line, why.into()));
        } else if !has_read {
            return Ok(None);
        }
        let record = csv::StringRecord::from_byte_record(bytes).expect("a whole row is UTF-8");
        let has_late_quote = |cell: &str| cell.starts_with(' ') && trimmed(cell).starts_with('"');
        let why = match reader.position().byte() as usize == text.len() {
            true if record.iter().eq([END]) => return Ok(None),
            true => "a quote is never closed",
            false if record.iter().any(has_late_quote) => {
                "take out the space before the opening quote"
            }
            false if record.iter().all(|cell| trimmed(cell).is_empty()) => continue,
            false => {
                let written = &text[start.byte() as usize..reader.position().byte() as usize];
                return Ok(Some(Row {
                    line,
                    cells: record.iter().map(|cell| trimmed(cell).to_owned()).collect(),
                    doubt: doubt_quotes(&record, separator).map(String::from),
                    written: String::from_utf8_lossy(written).into(),
                    width: record.len(),
                }));
            }
        };
        return Err(SheetError::Line(line, why.into()));
    }
}

fn doubt_quotes(record: &csv::StringRecord, separator: char) -> Option<&'static str> {
    let is_open = |cell: &str| trimmed(cell).starts_with('“') && !cell.contains('”');
    let mut after_opening = record.iter().skip_while(|it| !is_open(it));
    if record.iter().any(|it| follows_ditto_mark(it, separator)) {
        Some(
            "a quote stands alone in a cell, and makes the next line a part of it; write the text in place of a ditto mark",
        )
    } else if after_opening.any(|it| trimmed(it).ends_with('”')) {
        Some("curly quotes do not keep a text with the separator in one cell; write straight ones")
    } else {
        None
    }
}

/// Whether the quote that opened `cell` could be a whole cell, so that what it seems to quote is other rows.
fn follows_ditto_mark(cell: &str, separator: char) -> bool {
    let Some((first_line, _)) = cell.split_once('\n') else {
        return false;
    };
    let after_quote = first_line.split(separator).next().unwrap_or_default();
    trimmed(after_quote).is_empty() && cell.contains(separator)
}

fn column_name(cell: &str) -> String {
    let words = cell.replace('-', " ").to_lowercase();
    Vec::from_iter(words.split_whitespace()).join("_")
}

/// Whether it may label a row of sums.
pub fn is_word_for_total(cell: &str) -> bool {
    const WORDS: [&str; 13] = [
        "total",
        "totals",
        "subtotal",
        "grandtotal",
        "sum",
        "count",
        "totale",
        "totaux",
        "totaal",
        "summe",
        "gesamt",
        "suma",
        "jumla",
    ];
    let word = || {
        cell.chars()
            .filter(|it| !" _-.:".contains(*it))
            .map(|it| it.to_ascii_lowercase())
    };
    WORDS.iter().any(|it| word().eq(it.chars()))
}

/// Whether it is what a database, a script or a formula writes where it has no value. Null and Nan are names of people.
pub fn is_placeholder(cell: &str) -> bool {
    const WORDS: [&str; 14] = [
        "NULL",
        "null",
        "(null)",
        "\\N",
        "None",
        "NaN",
        "nan",
        "NA",
        "N/A",
        "n/a",
        "<NA>",
        "undefined",
        "#N/A",
        "#GETTING_DATA",
    ];
    // Such as `#REF!` and `#NAME?`, which have other words in other languages.
    let is_error =
        cell.starts_with('#') && cell.ends_with(['!', '?']) && !cell.contains(char::is_lowercase);
    is_error || WORDS.contains(&cell)
}

/// Whether it is a whole number that a program has saved as a fraction, such as `1042.0` or `1.04E15`.
pub fn is_reformatted_number(cell: &str) -> bool {
    let is_number = |text: &str| !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit());
    let Some((_, fraction)) = cell.split_once('.').filter(|(whole, _)| is_number(whole)) else {
        return false;
    };
    match fraction.split_once(['e', 'E']) {
        Some((digits, exponent)) => is_number(digits) && is_number(exponent),
        None => is_number(fraction) && fraction.bytes().all(|it| it == b'0'),
    }
}

/// For a cell of a report. A spreadsheet would run text that begins like a formula, and one that splits lines at semicolons
/// would also run what follows one of those.
pub fn as_text(text: &str) -> String {
    let (mut cell, mut may_begin) = (String::with_capacity(text.len() + 1), true);
    for letter in text.chars() {
        if may_begin && matches!(letter, '=' | '+' | '-' | '@' | '＝' | '＋' | '－' | '＠') {
            cell.push('\'');
        }
        cell.push(letter);
        may_begin = SEPARATORS.contains(&letter)
            || (may_begin && (letter.is_whitespace() || letter == '"'));
    }
    cell
}
