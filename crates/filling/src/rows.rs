//! Rows for one table, kept by columns, since PostgreSQL takes an array for each.

pub struct Rows {
    pub(crate) table: &'static str,
    pub(crate) count: usize,
    pub(crate) columns: Vec<(&'static str, Values)>,
    pub(crate) conflict: &'static str,
}

pub(crate) enum Values {
    Integers(Vec<Option<i64>>),
    /// In decimal.
    Amounts(Vec<String>),
    Texts(Vec<Option<String>>),
    Bytes(Vec<Option<Vec<u8>>>),
}

/// Makes a row of each item, a column at a time.
pub struct Columns<'a, T> {
    items: &'a [T],
    columns: Vec<(&'static str, Values)>,
}

impl Rows {
    pub(crate) fn names(&self) -> String {
        Vec::from_iter(self.columns.iter().map(|it| it.0)).join(", ")
    }
}

impl<'a, T> Columns<'a, T> {
    pub fn of(items: &'a [T]) -> Self {
        let columns = Vec::new();
        Columns { items, columns }
    }

    pub fn integer(self, name: &'static str, of: impl Fn(&T) -> u64) -> Self {
        self.optional_integer(name, |it| Some(of(it)))
    }

    pub fn optional_integer(self, name: &'static str, of: impl Fn(&T) -> Option<u64>) -> Self {
        self.add(name, Values::Integers, |it| of(it).map(u64::cast_signed))
    }

    pub fn amount(self, name: &'static str, of: impl Fn(&T) -> i128) -> Self {
        self.add(name, Values::Amounts, |it| of(it).to_string())
    }

    pub fn text<V: Into<Option<String>>>(self, name: &'static str, of: impl Fn(&T) -> V) -> Self {
        self.add(name, Values::Texts, |it| of(it).into())
    }

    pub fn bytes<V: Into<Option<Vec<u8>>>>(self, name: &'static str, of: impl Fn(&T) -> V) -> Self {
        self.add(name, Values::Bytes, |it| of(it).into())
    }

    fn add<V>(
        mut self,
        name: &'static str,
        kind: fn(Vec<V>) -> Values,
        of: impl Fn(&T) -> V,
    ) -> Self {
        let values = self.items.iter().map(of).collect();
        self.columns.push((name, kind(values)));
        self
    }

    /// `conflict` is an `ON CONFLICT` clause if a row may be there already, and otherwise empty.
    pub fn for_table(self, table: &'static str, conflict: &'static str) -> Rows {
        Rows {
            table,
            count: self.items.len(),
            columns: self.columns,
            conflict,
        }
    }
}
