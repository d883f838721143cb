//! The nomination stream.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Insane, Value};

/// The most values in either list. A leader costs its followers two votes at most, so this is room for 128 leaders
/// who all disagree.
pub const MAX_NOMINATED: usize = 256;

/// Both lists are in the order in which the sender came to the values, and only ever grow at the end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Nomination {
    #[borsh(deserialize_with = "read_bounded")]
    pub voted: Vec<Value>,
    #[borsh(deserialize_with = "read_bounded")]
    pub accepted: Vec<Value>,
}

impl Nomination {
    pub(crate) fn check(&self) -> Result<(), Insane> {
        if self.favourite().is_none() {
            return Err(Insane::Empty);
        }
        for list in [&self.voted, &self.accepted] {
            if list.len() > MAX_NOMINATED {
                return Err(Insane::TooManyValues);
            }
            if list
                .iter()
                .enumerate()
                .any(|(index, value)| list[..index].contains(value))
            {
                return Err(Insane::RepeatedValue);
            }
        }
        Ok(())
    }

    /// The one value that the sender's followers echo. However the lists grow, it changes once at most.
    pub(crate) fn favourite(&self) -> Option<Value> {
        self.accepted.first().or(self.voted.first()).copied()
    }

    pub(crate) fn extends(&self, earlier: &Nomination) -> bool {
        self.voted.starts_with(&earlier.voted) && self.accepted.starts_with(&earlier.accepted)
    }
}

fn read_bounded<R: io::Read>(reader: &mut R) -> io::Result<Vec<Value>> {
    let length = u32::deserialize_reader(reader)? as usize;
    if length > MAX_NOMINATED {
        return Err(io::Error::new(
            io::ErrorKind::InvalidData,
            Insane::TooManyValues,
        ));
    }
    (0..length)
        .map(|_| Value::deserialize_reader(reader))
        .collect()
}
