//! Long tables, serialized column by column, because that compresses far better than row by row.
//!
//! A host's summary has a row or several for each ledger, and must stay small even at ten ledgers a second.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A record of `N` numbers.
pub trait Row<const N: usize> {
    /// The columns that grow from row to row, such as times. Those are written as differences.
    const IS_RISING: [bool; N];

    fn to_numbers(&self) -> [u64; N];
    fn from_numbers(numbers: [u64; N]) -> Self;
}

/// For `#[serde(with = "columns")]` on a `Vec` of rows.
pub fn serialize<const N: usize, R: Row<N>, S: Serializer>(
    rows: &[R],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let mut columns = vec![Vec::<i64>::new(); N];
    let mut before = [0; N];
    for row in rows {
        for (column, number) in row.to_numbers().into_iter().enumerate() {
            columns[column].push(number.wrapping_sub(before[column]) as i64);
            if R::IS_RISING[column] {
                before[column] = number;
            }
        }
    }
    columns.serialize(serializer)
}

pub fn deserialize<'de, const N: usize, R: Row<N>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<R>, D::Error> {
    let columns = Vec::<Vec<i64>>::deserialize(deserializer)?;
    if columns.len() != N
        || columns
            .iter()
            .any(|column| column.len() != columns[0].len())
    {
        return Err(D::Error::custom(
            "a table's columns are missing or of different lengths",
        ));
    }
    let mut numbers = [0u64; N];
    let row = |row: usize| {
        for (column, number) in numbers.iter_mut().enumerate() {
            let before = if R::IS_RISING[column] { *number } else { 0 };
            *number = before.wrapping_add(columns[column][row] as u64);
        }
        R::from_numbers(numbers)
    };
    Ok((0..columns[0].len()).map(row).collect())
}

/// For `#[serde(with = "columns::by_key")]` on a map with numbers for keys and a `Vec` of rows under each.
pub mod by_key {
    use std::collections::BTreeMap;

    use super::*;

    #[derive(Serialize, Deserialize)]
    #[serde(bound = "R: Row<N>")]
    struct Table<const N: usize, R> {
        /// One for each row.
        #[serde(with = "super")]
        keys: Vec<Key>,
        #[serde(with = "super")]
        rows: Vec<R>,
    }

    struct Key(u64);

    impl Row<1> for Key {
        const IS_RISING: [bool; 1] = [true];

        fn to_numbers(&self) -> [u64; 1] {
            [self.0]
        }

        fn from_numbers([key]: [u64; 1]) -> Key {
            Key(key)
        }
    }

    pub fn serialize<const N: usize, K, R, S>(
        map: &BTreeMap<K, Vec<R>>,
        serializer: S,
    ) -> Result<S::Ok, S::Error>
    where
        K: Copy + TryInto<u64>,
        R: Row<N> + Copy,
        S: Serializer,
    {
        let mut table = Table {
            keys: Vec::new(),
            rows: Vec::<R>::new(),
        };
        for (key, rows) in map {
            let key = (*key)
                .try_into()
                .map_err(|_| serde::ser::Error::custom("a key is out of range"))?;
            table.keys.extend(rows.iter().map(|_| Key(key)));
            table.rows.extend(rows);
        }
        table.serialize(serializer)
    }

    /// A key that had no rows does not come back.
    pub fn deserialize<'de, const N: usize, K, R, D>(
        deserializer: D,
    ) -> Result<BTreeMap<K, Vec<R>>, D::Error>
    where
        K: Ord + TryFrom<u64>,
        R: Row<N>,
        D: Deserializer<'de>,
    {
        let Table { keys, rows } = Table::<N, R>::deserialize(deserializer)?;
        let mut map = BTreeMap::<K, Vec<R>>::new();
        for (Key(key), row) in keys.into_iter().zip(rows) {
            let key = K::try_from(key).map_err(|_| D::Error::custom("a key is out of range"))?;
            map.entry(key).or_default().push(row);
        }
        Ok(map)
    }
}
