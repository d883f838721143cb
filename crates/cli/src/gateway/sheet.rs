//! A table in CSV, as spreadsheets save one. Whatever cannot be read for certain is an error that names its line.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use trellis_gateway::typed::trimmed;

/// Spreadsheets use a semicolon where the comma is the decimal mark.
const SEPARATORS: [char; 4] = [',', ';', '\t', '|'];
const END: &str = "\u{0}";

pub struct Sheet {
    /// Its cells are in lower case, with `_` between words. A column that has no name is empty.
    pub head: Row,
    /// The place of the column that had to be there.
    pub key: usize,
    /// Each has a cell for every column. Empty rows are left out.
    pub rows: Vec<Row>,
}

pub struct Row {
    pub line: usize,
    pub cells: Vec<String>,
}

impl Sheet {
    /// The first line must name the column `key`, which tells it from a title or a row of data.
    pub fn read(file: &Path, key: &str) -> Result<Sheet> {
        let text = String::from_utf8(fs::read(file)?).map_err(|error| {
            let before = &error.as_bytes()[..error.utf8_error().valid_up_to()];
            let line = before.split(|byte| *byte == b'\n').count();
            anyhow!("line {line}: it is not UTF-8; save the file as \"CSV UTF-8\"")
        })?;
        let mut rows = split(&text.replace("\r\n", "\n").replace('\r', "\n"))?;
        ensure!(
            !rows.is_empty(),
            "it is empty; its first line must name the columns"
        );
        let mut head = rows.remove(0);
        head.cells = head.cells.iter().map(|cell| column_name(cell)).collect();
        let key = head.column(key)?.with_context(|| {
            let line = head.line;
            format!("line {line}: no column is called {key}; the first line must name the columns, with no title above")
        })?;
        for row in &mut rows {
            row.check(&head)
                .with_context(|| format!("line {}", row.line))?;
            row.cells.resize(head.cells.len(), String::new());
        }
        Ok(Sheet { head, key, rows })
    }
}

impl Row {
    pub fn column(&self, name: &str) -> Result<Option<usize>> {
        let Row { line, cells } = self;
        let mut places = (0..cells.len()).filter(|place| cells[*place] == name);
        let first = places.next();
        ensure!(
            places.next().is_none(),
            "line {line}: two columns are called {name}"
        );
        Ok(first)
    }

    fn check(&self, head: &Row) -> Result<()> {
        let is_named = |place: usize| head.cells.get(place).is_some_and(|name| !name.is_empty());
        let mut cells = self.cells.iter().enumerate();
        if let Some((_, cell)) = cells.find(|(place, cell)| !cell.is_empty() && !is_named(*place)) {
            bail!(
                "{cell:?} is in a column that has no name; put quotes around a text that holds the separator"
            );
        }
        let is_short = (self.cells.len()..head.cells.len()).any(is_named);
        ensure!(
            !is_short,
            "it has fewer cells than line {} has columns",
            head.line
        );
        let mut pairs = self.cells.iter().zip(&head.cells);
        let is_head = pairs.all(|(cell, name)| column_name(cell) == *name);
        ensure!(!is_head, "it names the columns again");
        Ok(())
    }
}

/// The rows that are not empty. The first separator in the first line is the file's.
fn split(text: &str) -> Result<Vec<Row>> {
    let first_line = trimmed(text).lines().next().unwrap_or_default();
    let separator = first_line.chars().find(|it| SEPARATORS.contains(it));
    // A quote that is never closed swallows all later lines, and this last one with them.
    let text = format!("{text}\n{END}");
    let reader = csv::ReaderBuilder::new()
        .has_headers(false)
        .flexible(true)
        .delimiter(separator.unwrap_or(',') as u8)
        .from_reader(text.as_bytes());
    let mut rows = Vec::new();
    for record in reader.into_records() {
        let record = record?;
        let start = record.position().context("a row has no position")?;
        // A record begins with the empty lines before it.
        let rest = text.as_bytes()[start.byte() as usize..].iter();
        let line = start.line() as usize + rest.take_while(|byte| **byte == b'\n').count();
        let has_late_quote = |cell: &str| cell.starts_with(' ') && trimmed(cell).starts_with('"');
        ensure!(
            !record.iter().any(has_late_quote),
            "line {line}: take out the space before the opening quote"
        );
        let cells = Vec::from_iter(record.iter().map(|cell| trimmed(cell).to_owned()));
        if cells.iter().any(|cell| !cell.is_empty()) {
            rows.push(Row { line, cells });
        }
    }
    let last = rows.pop().context("the file has no end")?;
    ensure!(
        last.cells == [END],
        "line {}: a quote is never closed",
        last.line
    );
    Ok(rows)
}

fn column_name(cell: &str) -> String {
    let words = cell.replace('-', " ").to_lowercase();
    Vec::from_iter(words.split_whitespace()).join("_")
}
