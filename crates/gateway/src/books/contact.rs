//! A customer's phone number and name.
//!
//! After a restore has lost them, a request may give only one. The other must then stay lost, unless the customer never had
//! it. Only the hash in the ledger is left to say that, so a contact's salt is drawn until its hash does.

use serde::{Deserialize, Serialize};
use trellis_books::records::details_hash;
use trellis_ledger::Hash;

use super::kept::Kept;
use crate::model::CustomerDetails;

/// Earlier releases drew one salt, so one in this many of their hashes claims either lack by chance. A contact with a lack
/// takes this many draws.
const SHAPES: u16 = 1_024;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Contact {
    pub phone: Option<String>,
    pub name: Option<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub phone_lost: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub name_lost: bool,
    /// The details that had what is lost. A twin may yet put them back.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier: Option<Hash>,
}

/// What a contact's hash says of it.
#[derive(Default, PartialEq)]
struct Shape {
    has_no_phone: bool,
    has_no_name: bool,
}

impl Shape {
    fn of(Hash([.., high, low]): Hash) -> Shape {
        let number = u16::from_be_bytes([high, low]) % SHAPES;
        Shape {
            has_no_phone: number == 0,
            has_no_name: number == 1,
        }
    }
}

impl Contact {
    /// SQL for whether the row of a contact knows its phone number, and whether it knows both.
    pub(super) const KNOWS_PHONE: &str = r#"details NOT LIKE '%"phone_lost":true%'"#;
    pub(super) const KNOWS_BOTH: &str = r#"details NOT LIKE '%lost":true%'"#;

    /// `None` stands for a profile with no details.
    pub fn read(details: Option<Kept>) -> Contact {
        let lost = || Contact {
            phone_lost: true,
            name_lost: true,
            ..Contact::default()
        };
        details.map_or_else(Contact::default, |it| {
            it.parse().shown().unwrap_or_else(lost)
        })
    }

    pub fn has_lost_any(&self) -> bool {
        self.phone_lost || self.name_lost
    }

    pub fn has_lost_both(&self) -> bool {
        self.phone_lost && self.name_lost
    }

    /// With what a request gives. `hash` is this one's.
    pub fn with(&self, given: &CustomerDetails, hash: Option<Hash>) -> Contact {
        if given.phone.is_none() && given.name.is_none() {
            return self.clone();
        }
        let shape = hash.map(Shape::of).unwrap_or_default();
        let changed = Contact {
            phone: given.phone.as_ref().unwrap_or(&self.phone).clone(),
            name: given.name.as_ref().unwrap_or(&self.name).clone(),
            phone_lost: self.phone_lost && given.phone.is_none() && !shape.has_no_phone,
            name_lost: self.name_lost && given.name.is_none() && !shape.has_no_name,
            earlier: if self.has_lost_both() {
                hash
            } else {
                self.earlier
            },
        };
        changed.without_needless_pointer()
    }

    /// With what it has lost, from the `earlier` details that it names. Those may have lost that too.
    pub fn filled_from(&self, earlier: Contact) -> Contact {
        let mut filled = Contact {
            earlier: earlier.earlier,
            ..self.clone()
        };
        if self.phone_lost {
            (filled.phone, filled.phone_lost) = (earlier.phone, earlier.phone_lost);
        }
        if self.name_lost {
            (filled.name, filled.name_lost) = (earlier.name, earlier.name_lost);
        }
        filled.without_needless_pointer()
    }

    fn without_needless_pointer(self) -> Contact {
        Contact {
            earlier: self.earlier.filter(|_| self.has_lost_any()),
            ..self
        }
    }

    /// For its `text`.
    pub(super) fn draw_salt(&self, text: &str) -> Hash {
        let has_no_phone = self.phone.is_none() && !self.phone_lost;
        let shape = Shape {
            has_no_phone,
            has_no_name: !has_no_phone && self.name.is_none() && !self.name_lost,
        };
        let mut salts = std::iter::repeat_with(|| Hash(rand::random()));
        (salts.find(|salt| Shape::of(details_hash(salt, text)) == shape)).expect("they never end")
    }
}
