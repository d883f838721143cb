//! Many rows of one table, for the inserts that every payment makes. As JSON a row would cost PostgreSQL twice as much.

use std::fmt::{Display, Write};
use std::ops::Range;

use sqlx::Arguments;
use sqlx::error::BoxDynError;
use sqlx::postgres::{PgArguments, PgBindIterExt};
use sqlx::sqlite::SqliteArguments;

/// SQLite compiles a statement for each number of rows, so only these numbers are used.
const SQLITE_ROWS: [usize; 3] = [64, 8, 1];

#[derive(Default)]
pub struct Columns {
    /// Each with the cast that PostgreSQL needs.
    names: Vec<(&'static str, &'static str)>,
    /// Row after row.
    values: Vec<Value>,
    /// All of them, one after another, so that none takes an allocation.
    texts: String,
    rows: usize,
}

enum Value {
    Text(Option<Range<usize>>),
    Integer(Option<i64>),
}

/// Queries that give the rows, each with its parameters.
type Sources<A> = Result<Vec<(String, A)>, BoxDynError>;

impl Columns {
    /// Begins the next row. Each must have the same columns, in the same order.
    pub fn row(&mut self) -> &mut Columns {
        self.rows += 1;
        self
    }

    pub fn text(&mut self, name: &'static str, text: impl Display) -> &mut Columns {
        self.optional_text(name, Some(text))
    }

    pub fn optional_text(
        &mut self,
        name: &'static str,
        text: Option<impl Display>,
    ) -> &mut Columns {
        let text = text.map(|it| self.write(it));
        self.push((name, ""), Value::Text(text))
    }

    /// One that is too large for the database becomes the largest, since a record can hold any, and none may stop posting.
    pub fn integer(&mut self, name: &'static str, number: impl Into<u64>) -> &mut Columns {
        self.optional_integer(name, Some(number.into()))
    }

    pub fn optional_integer(&mut self, name: &'static str, number: Option<u64>) -> &mut Columns {
        let number = number.map(|it| it.try_into().unwrap_or(i64::MAX));
        self.push((name, ""), Value::Integer(number))
    }

    pub fn amount(&mut self, name: &'static str, amount: i128) -> &mut Columns {
        let digits = self.write(amount);
        self.push((name, "::numeric"), Value::Text(Some(digits)))
    }

    fn write(&mut self, text: impl Display) -> Range<usize> {
        let start = self.texts.len();
        write!(self.texts, "{text}").expect("writing to memory cannot fail");
        start..self.texts.len()
    }

    fn push(&mut self, name: (&'static str, &'static str), value: Value) -> &mut Columns {
        if self.rows == 1 {
            self.names.push(name);
        }
        self.values.push(value);
        self
    }

    pub(super) fn names(&self) -> String {
        assert_eq!(self.values.len(), self.rows * self.names.len());
        Vec::from_iter(self.names.iter().map(|(name, _)| *name)).join(", ")
    }

    /// Each column is one array.
    pub(super) fn for_postgres(self) -> Sources<PgArguments> {
        let (mut arrays, mut arguments) = (Vec::new(), PgArguments::default());
        for (place, (_, cast)) in self.names.iter().enumerate() {
            let column = self.values[place..].iter().step_by(self.names.len());
            match self.values[place] {
                Value::Text(_) => arguments.add(column.map(|it| it.text(&self.texts)).bind_iter()),
                Value::Integer(_) => arguments.add(column.map(Value::integer).bind_iter()),
            }?;
            arrays.push(format!("unnest(${}){cast}", place + 1));
        }
        let source = (format!("SELECT {}", arrays.join(", ")), arguments);
        Ok(Vec::from_iter((self.rows > 0).then_some(source)))
    }

    pub(super) fn for_sqlite(self) -> Sources<SqliteArguments> {
        let row = format!("({})", vec!["?"; self.names.len()].join(","));
        let (mut sources, mut values, mut left) = (Vec::new(), self.values.into_iter(), self.rows);
        while let Some(rows) = SQLITE_ROWS.into_iter().find(|rows| *rows <= left) {
            let mut arguments = SqliteArguments::default();
            for value in values.by_ref().take(rows * self.names.len()) {
                match value {
                    Value::Text(_) => arguments.add(value.text(&self.texts)),
                    Value::Integer(number) => arguments.add(number),
                }?;
            }
            sources.push((format!("VALUES {}", vec![&*row; rows].join(",")), arguments));
            left -= rows;
        }
        Ok(sources)
    }
}

impl Value {
    fn text<'a>(&self, texts: &'a str) -> Option<&'a str> {
        match self {
            Value::Text(text) => text.clone().map(|it| &texts[it]),
            Value::Integer(_) => unreachable!("a column has one type"),
        }
    }

    fn integer(&self) -> Option<i64> {
        match self {
            Value::Integer(number) => *number,
            Value::Text(_) => unreachable!("a column has one type"),
        }
    }
}
