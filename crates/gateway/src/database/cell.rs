//! From a column of either database to a field of a row. A value that the field cannot hold is an error.
//!
//! sqlx knows neither the ledger's types nor unsigned integers on PostgreSQL, so such a field is marked
//! `#[sqlx(try_from = "Cell")]`.

use serde::Deserialize;
use serde::de::value::{Error as TextError, StringDeserializer};
use sqlx::error::BoxDynError;
use sqlx::postgres::{PgTypeInfo, PgValueRef};
use sqlx::sqlite::{SqliteTypeInfo, SqliteValueRef};
use sqlx::types::BigDecimal;
use sqlx::{Decode, Postgres, Sqlite, Type, ValueRef};
use trellis_client::api::Address;
use trellis_ledger::{Hash, Payment, PublicKey};

#[derive(Debug)]
pub enum Cell {
    Null,
    Integer(i64),
    Text(String),
}

#[derive(Debug, thiserror::Error)]
#[error("it is not a valid {0}")]
pub struct WrongCell(&'static str);

impl Cell {
    fn integer<T: TryFrom<i128>>(self) -> Result<T, WrongCell> {
        let number = match self {
            Cell::Null => None,
            Cell::Integer(number) => Some(number.into()),
            Cell::Text(text) => match text.split_once(" billion and ") {
                Some((billions, rest)) => join(billions, rest),
                None => text.parse().ok(),
            },
        };
        let fitted = number.and_then(|number| number.try_into().ok());
        fitted.ok_or(WrongCell(std::any::type_name::<T>()))
    }

    /// For a type that serde writes as a string.
    pub fn text<T: for<'de> Deserialize<'de>>(self) -> Result<T, WrongCell> {
        let parsed = match self {
            Cell::Text(text) => T::deserialize(StringDeserializer::<TextError>::new(text)).ok(),
            Cell::Null | Cell::Integer(_) => None,
        };
        parsed.ok_or(WrongCell(std::any::type_name::<T>()))
    }
}

/// The two parts in which SQLite gives a [sum](super::Session::sum).
fn join(billions: &str, rest: &str) -> Option<i128> {
    let part = |text: &str| text.parse::<i64>().ok().map(i128::from);
    Some(part(billions)? * 1_000_000_000 + part(rest)?)
}

/// Lets each type, and an `Option` of it, be read with that method of [`Cell`].
macro_rules! read_as {
    ($method:ident: $($type:ty),+) => {$(
        impl TryFrom<$crate::database::Cell> for $type {
            type Error = $crate::database::WrongCell;
            fn try_from(cell: $crate::database::Cell) -> std::result::Result<Self, Self::Error> {
                cell.$method()
            }
        }

        impl TryFrom<$crate::database::Cell> for Option<$type> {
            type Error = $crate::database::WrongCell;
            fn try_from(cell: $crate::database::Cell) -> std::result::Result<Self, Self::Error> {
                match cell {
                    $crate::database::Cell::Null => Ok(None),
                    cell => cell.$method().map(Some),
                }
            }
        }
    )+};
}
pub(crate) use read_as;

read_as!(integer: u8, u16, u32, u64, i128);
read_as!(text: Hash, PublicKey, Address, Payment);

impl Type<Postgres> for Cell {
    fn type_info() -> PgTypeInfo {
        <String as Type<Postgres>>::type_info()
    }

    fn compatible(given: &PgTypeInfo) -> bool {
        is::<String, Postgres>(given)
            || is::<i64, Postgres>(given)
            || is::<BigDecimal, Postgres>(given)
    }
}

impl Decode<'_, Postgres> for Cell {
    fn decode(value: PgValueRef<'_>) -> Result<Cell, BoxDynError> {
        if !value.is_null() && is::<BigDecimal, Postgres>(&value.type_info()) {
            return Ok(Cell::Text(BigDecimal::decode(value)?.to_plain_string()));
        }
        decode::<Postgres>(value)
    }
}

impl Type<Sqlite> for Cell {
    fn type_info() -> SqliteTypeInfo {
        <String as Type<Sqlite>>::type_info()
    }

    fn compatible(given: &SqliteTypeInfo) -> bool {
        is::<String, Sqlite>(given) || is::<i64, Sqlite>(given)
    }
}

impl Decode<'_, Sqlite> for Cell {
    fn decode(value: SqliteValueRef<'_>) -> Result<Cell, BoxDynError> {
        decode::<Sqlite>(value)
    }
}

fn is<T: Type<D>, D: sqlx::Database>(given: &D::TypeInfo) -> bool {
    T::compatible(given)
}

fn decode<'r, D: sqlx::Database>(value: D::ValueRef<'r>) -> Result<Cell, BoxDynError>
where
    i64: Type<D> + Decode<'r, D>,
    String: Decode<'r, D>,
{
    if value.is_null() {
        Ok(Cell::Null)
    } else if is::<i64, D>(&value.type_info()) {
        i64::decode(value).map(Cell::Integer)
    } else {
        String::decode(value).map(Cell::Text)
    }
}
