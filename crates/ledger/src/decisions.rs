//! What a motion must follow.
//!
//! Signatures outlive the occasion on which they were given, and whoever collects them can keep them back. So the firms'
//! joint *decisions* form a chain: each names the one before it, and can only take effect directly after that one. An
//! issuer that replaces its own keys makes no decision, so each asset has a short chain of its own, which begins anew at
//! each decision.
//!
//! A motion names both by their *precedent*. One of version 0.1.0 gives the last decision itself. Ledgers still take
//! those, and treat them as that version did, so that its history replays.

use std::collections::BTreeMap;
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::trust::{Change, Edit};
use crate::{Domain, Hash};

const PRECEDENT: Domain = Domain::new("trellis/motion-precedent");

/// Without changes of issuers, the encoding is that of the last decision alone, which begins with 0 or 1.
const HAS_ISSUER_CHANGES: u8 = 2;

#[derive(Clone, Debug, Default)]
pub struct Decisions {
    last: Option<Hash>,
    /// By the asset's code: the id of the last motion since then by which its issuer replaced its own keys.
    issuer_changes: BTreeMap<String, Hash>,
}

impl Decisions {
    /// As they stand after the `last` decision, until an issuer replaces its own keys.
    pub fn after(last: Option<Hash>) -> Decisions {
        Decisions {
            last,
            ..Decisions::default()
        }
    }

    /// The id of the last edit that took effect on the word of a quorum of admins, or of a restart's survivors.
    pub fn last(&self) -> Option<Hash> {
        self.last
    }

    /// What an edit that makes `change` should give as [`Edit::follows`], unless it is a restart.
    pub fn precedent(&self, change: &Change) -> Option<Hash> {
        let named = (self.last, self.issuer_change(change));
        (change.needs_the_members()).then(|| PRECEDENT.hash_of(&named))
    }

    /// Whether `edit` is a motion that gives the present precedent.
    pub(crate) fn is_precedent_of(&self, edit: &Edit) -> bool {
        edit.follows.is_some() && edit.follows == self.precedent(&edit.change)
    }

    /// Whether `edit` names the keys that it replaces, but would leave no trace in their asset's chain.
    pub fn would_miss(&self, edit: &Edit) -> bool {
        edit.change.outgoing_issuer().is_some() && !self.is_precedent_of(edit)
    }

    pub(crate) fn has_superseded(&self, edit: &Edit) -> bool {
        let is_of_old_form =
            edit.follows == self.last && self.issuer_change(&edit.change).is_none();
        edit.is_joint() && !is_of_old_form && !self.is_precedent_of(edit)
    }

    /// The last change of the issuer whose keys `change` names.
    pub(crate) fn issuer_change(&self, change: &Change) -> Option<Hash> {
        let (code, _) = change.outgoing_issuer()?;
        self.issuer_changes.get(code).copied()
    }

    pub(crate) fn note_enacted(&mut self, edit: &Edit, id: Hash, is_decision: bool) {
        if is_decision {
            self.last = Some(id);
            self.issuer_changes.clear();
        } else if let Some((code, _)) = edit.change.outgoing_issuer()
            && self.is_precedent_of(edit)
        {
            self.issuer_changes.insert(code.into(), id);
        }
    }
}

impl BorshSerialize for Decisions {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.issuer_changes.is_empty() {
            true => self.last.serialize(writer),
            false => (HAS_ISSUER_CHANGES, self.last, &self.issuer_changes).serialize(writer),
        }
    }
}

impl BorshDeserialize for Decisions {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Decisions> {
        let tag = u8::deserialize_reader(reader)?;
        let (last, issuer_changes): (_, BTreeMap<_, _>) = match tag {
            HAS_ISSUER_CHANGES => BorshDeserialize::deserialize_reader(reader)?,
            _ => (
                Option::deserialize_reader(&mut [tag].chain(reader))?,
                BTreeMap::new(),
            ),
        };
        if tag == HAS_ISSUER_CHANGES && issuer_changes.is_empty() {
            return Err(io::Error::other("the changes of issuers are missing"));
        }
        Ok(Decisions {
            last,
            issuer_changes,
        })
    }
}
