//! Firms' own ceilings. A lying firm can fill every disk at the rate of its ceiling, so a network with one very large firm
//! gives room to that firm alone, and leaves the charter's `max_firm_bytes` low for the rest.

use std::collections::BTreeMap;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::Charter;
use crate::charter::LEAST_FIRM_BYTES;
use crate::name::is_name;

/// The first version of the protocol in which a firm can have its own ceiling.
pub(crate) const CEILINGS_PROTOCOL: u16 = 2;

/// By the firm's name, the bytes that take the place of the charter's `max_firm_bytes`.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Ceilings(pub BTreeMap<String, u64>);

/// Peers send these, and only one order of the names is their encoding.
impl BorshDeserialize for Ceilings {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Ceilings> {
        let entries = Vec::<(String, u64)>::deserialize_reader(reader)?;
        match entries.is_sorted_by(|one, next| one.0 < next.0) {
            true => Ok(Ceilings(entries.into_iter().collect())),
            false => Err(io::Error::other("the ceilings' firms are out of order")),
        }
    }
}

impl Ceilings {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The first firm whose name is ill formed, or whose ceiling `charter` does not allow.
    pub(crate) fn first_ill_formed(&self, charter: &Charter) -> Option<&str> {
        let allowed = LEAST_FIRM_BYTES..=charter.max_ledger_bytes;
        let mut all = self.0.iter();
        let (firm, _) = all.find(|(firm, bytes)| !is_name(firm) || !allowed.contains(bytes))?;
        Some(firm)
    }
}

impl fmt::Display for Ceilings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (firm, bytes) in &self.0 {
            write!(f, "{bytes} bytes for {firm}, ")?;
        }
        f.write_str(match self.is_empty() {
            true => "max_firm_bytes for every firm",
            false => "and max_firm_bytes for every other firm",
        })
    }
}
