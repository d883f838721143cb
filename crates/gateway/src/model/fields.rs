//! Reading the fields of a request for which serde's defaults would lose something.

use std::collections::BTreeMap;
use std::fmt;

use serde::de::{Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};

type Texts = BTreeMap<String, String>;

/// With `#[serde(default)]`, it tells a null from a field that is absent.
pub fn present<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    field: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(field).map(Some)
}

/// An object of texts. A plain map would keep only the last of two that have one name.
pub fn each_once<'de, T: From<Texts>, D: Deserializer<'de>>(field: D) -> Result<T, D::Error> {
    field.deserialize_map(EachOnce).map(T::from)
}

struct EachOnce;

impl<'de> Visitor<'de> for EachOnce {
    type Value = Texts;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object of strings")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Texts, A::Error> {
        let mut texts = Texts::new();
        while let Some((name, text)) = entries.next_entry::<String, String>()? {
            if texts.insert(name.clone(), text).is_some() {
                return Err(A::Error::custom(format!("{name:?} is given twice")));
            }
        }
        Ok(texts)
    }
}
