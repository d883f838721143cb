//! The trust map and the rulebook in force, and the edits on their way to changing them, as part of the ledger's state.
//!
//! A ledger takes a signed edit as *pending*. Each validator runs the safety check on it, off the ledger's path, and endorses
//! it for the map that it checked. Here endorsements are only counted, so no ledger depends on a solver. The edit
//! takes effect once its endorsers contain a quorum, and every other endorsement lapses with the old map.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_quorum::{NodeId, NodeSet};

use super::{Approval, Change, Edit, EditError, Roster, SignedEdit, TrustMap};
use crate::{Amendment, Batch, Domain, Hash, PublicKey, Rulebook};

/// An edit that is not endorsed in this time lapses, however far off its expiry. Signatures may take days to gather,
/// but a refused edit must not lie in wait for a map under which it happens to pass.
pub const MAX_PENDING_MS: u64 = 10 * 60 * 1000;
/// How many edits from one lane a ledger looks at. Their signatures are checked at apply, so a liar's must be few.
pub const MAX_LANE_EDITS: usize = 2;
/// Each firm's changes of the map are limited by a token bucket that holds this many, and gains one for each
/// [`CHANGE_INTERVAL_MS`] of close time. Every new node and wallet must go through all changes there have ever been.
const CHANGE_BURST: u64 = 16;
const CHANGE_INTERVAL_MS: u64 = 60_000;

const MOTIONS: Domain = Domain::new("trellis/trust-motions");

/// What a batch can carry besides payments.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Notice {
    /// The batch's author has checked an edit against a map, and found it safe.
    Endorsement {
        edit: Hash,
        map: Hash,
    },
    Edit(Box<SignedEdit>),
}

/// An edit that a ledger has taken, and how it stands.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Motion {
    pub id: Hash,
    pub edit: Arc<Edit>,
    /// The ledger that took it.
    pub taken_in: u64,
    pub lapses_ms: u64,
    pub stage: Stage,
    signers: BTreeSet<PublicKey>,
    /// By their numbers under the map in force.
    endorsers: BTreeSet<u16>,
    /// The close time at which the firm's token bucket is full again. It passes from each motion to the firm's next.
    bucket_full_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Stage {
    Pending,
    /// This ledger left the map or the rulebook that the edit asked for.
    Enacted {
        ledger: u64,
    },
    /// Its time ran out, or those who signed it lost their say. It can never take effect.
    Lapsed,
}

impl Motion {
    /// The validators that have endorsed it for the map in force.
    pub fn endorsers(&self) -> NodeSet {
        self.endorsers.iter().copied().map(NodeId).collect()
    }

    /// Whether it is pending, but its firm has no token left for a ledger that closes at `close_time_ms`.
    pub fn is_rate_limited(&self, close_time_ms: u64) -> bool {
        let refill_ms = self.bucket_full_ms.saturating_sub(close_time_ms);
        self.stage == Stage::Pending && refill_ms > (CHANGE_BURST - 1) * CHANGE_INTERVAL_MS
    }

    /// A restart needs no endorsements, does not lapse with time, and goes before any other edit.
    pub fn is_restart(&self) -> bool {
        self.edit.restart().is_some()
    }

    fn is_ready(&self, roster: &Roster, close_time_ms: u64) -> bool {
        self.is_restart()
            || !self.is_rate_limited(close_time_ms) && roster.holds_a_quorum(&self.endorsers())
    }

    fn concerns_only_assets(&self) -> bool {
        matches!(
            self.edit.change,
            Change::Amend(Amendment::AddAsset(_) | Amendment::SetIssuer { .. })
        )
    }

    fn take_token(&mut self, close_time_ms: u64) {
        self.bucket_full_ms = self
            .bucket_full_ms
            .max(close_time_ms)
            .saturating_add(CHANGE_INTERVAL_MS);
    }

    fn end(&mut self, stage: Stage) {
        self.stage = stage;
        self.signers.clear();
        self.endorsers.clear();
    }
}

/// The last edit by which a firm chose its quorum set. A node of that firm that is behind can check it against an older map.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ChosenSet {
    pub enacted_in: u64,
    pub edit: Arc<SignedEdit>,
}

#[derive(Clone)]
pub struct Governance {
    roster: Arc<Roster>,
    rulebook: Arc<Rulebook>,
    rulebook_hash: Hash,
    /// Each firm's latest edit. That of an expelled firm stays, so its serials are still used up if it returns.
    motions: BTreeMap<String, Motion>,
    /// The signatures on each firm's latest edit. These and `chosen_sets` decide nothing here, so no header commits to them.
    approvals: BTreeMap<String, Vec<Approval>>,
    chosen_sets: BTreeMap<String, ChosenSet>,
    /// The ledger that will enact an edit, once a quorum has endorsed one. The slots up to it were already open by then.
    changes_at: Option<u64>,
}

impl Governance {
    /// The next ledger that may change the map or the rulebook, if an edit is on its way.
    pub fn changes_at(&self) -> Option<u64> {
        self.changes_at
    }

    pub(crate) fn new(map: TrustMap, rulebook: Rulebook) -> Governance {
        Governance {
            rulebook_hash: rulebook.hash(),
            rulebook: Arc::new(rulebook),
            roster: Arc::new(Roster::new(map)),
            motions: BTreeMap::new(),
            approvals: BTreeMap::new(),
            chosen_sets: BTreeMap::new(),
            changes_at: None,
        }
    }

    pub fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    pub fn rulebook(&self) -> &Arc<Rulebook> {
        &self.rulebook
    }

    pub(crate) fn rulebook_hash(&self) -> Hash {
        self.rulebook_hash
    }

    /// Each firm's latest edit, by the firm's name.
    pub fn motions(&self) -> &BTreeMap<String, Motion> {
        &self.motions
    }

    pub fn chosen_set(&self, firm: &str) -> Option<&ChosenSet> {
        self.chosen_sets.get(firm)
    }

    /// The pending edits, oldest first.
    pub fn pending(&self) -> Vec<&Motion> {
        let mut pending: Vec<&Motion> = self
            .motions
            .values()
            .filter(|motion| motion.stage == Stage::Pending)
            .collect();
        pending.sort_by_key(|motion| motion.taken_in);
        pending
    }

    /// Whether `edit` is for this network, in time, and newer than its firm's last. This checks no signature.
    pub fn check_fresh(
        &self,
        network: &Hash,
        close_time_ms: u64,
        edit: &Edit,
    ) -> Result<(), EditError> {
        let latest = self
            .motions
            .get(&edit.firm)
            .map_or(0, |motion| motion.edit.serial);
        if edit.network != *network {
            Err(EditError::Network)
        } else if edit.serial <= latest {
            Err(EditError::Serial {
                firm: edit.firm.clone(),
                latest,
            })
        } else if edit.expiry_ms < close_time_ms {
            Err(EditError::Expired)
        } else {
            Ok(())
        }
    }

    /// Whether a ledger that closes at `close_time_ms` would take `signed` as pending.
    pub fn check_edit(
        &self,
        network: &Hash,
        close_time_ms: u64,
        signed: &SignedEdit,
    ) -> Result<(), EditError> {
        self.check_fresh(network, close_time_ms, &signed.edit)?;
        signed.verify(&self.roster, &self.rulebook).map(drop)
    }

    /// Takes in the notices of one ledger. At most one edit takes effect.
    pub(crate) fn apply(
        &mut self,
        network: &Hash,
        sequence: u64,
        close_time_ms: u64,
        batches: &[Batch],
        window: u64,
    ) {
        self.lapse(|motion| motion.lapses_ms < close_time_ms && !motion.is_restart());
        self.take_edits(network, sequence, close_time_ms, batches);
        self.count_endorsements(batches);
        if self.changes_at.is_none()
            && let Some(motion) = self.first_ready(close_time_ms)
        {
            // Agreement never looks at assets, so the slots that are open need not be waited for.
            let is_prompt = motion.concerns_only_assets();
            self.changes_at = Some(sequence + if is_prompt { 0 } else { window - 1 });
        }
        if self.changes_at.take_if(|at| *at == sequence).is_some() {
            self.enact_oldest_endorsed(sequence, close_time_ms);
        }
    }

    fn lapse(&mut self, is_over: impl Fn(&Motion) -> bool) {
        let over = self
            .motions
            .values_mut()
            .filter(|motion| motion.stage == Stage::Pending && is_over(motion));
        over.for_each(|motion| motion.end(Stage::Lapsed));
    }

    fn take_edits(&mut self, network: &Hash, sequence: u64, close_time_ms: u64, batches: &[Batch]) {
        let mut looked_at: BTreeMap<PublicKey, usize> = BTreeMap::new();
        for (lane, notice) in notices(batches) {
            let Notice::Edit(signed) = notice else {
                continue;
            };
            let looked_at = looked_at.entry(lane).or_default();
            if *looked_at == MAX_LANE_EDITS
                || self
                    .check_fresh(network, close_time_ms, &signed.edit)
                    .is_err()
            {
                continue;
            }
            *looked_at += 1;
            let Ok(signers) = signed.verify(&self.roster, &self.rulebook) else {
                continue;
            };
            let motion = Motion {
                id: signed.edit.id(),
                edit: Arc::new(signed.edit.clone()),
                taken_in: sequence,
                lapses_ms: signed
                    .edit
                    .expiry_ms
                    .min(close_time_ms.saturating_add(MAX_PENDING_MS)),
                stage: Stage::Pending,
                signers,
                endorsers: BTreeSet::new(),
                bucket_full_ms: self
                    .motions
                    .get(&signed.edit.firm)
                    .map_or(0, |last| last.bucket_full_ms),
            };
            self.motions.insert(signed.edit.firm.clone(), motion);
            self.approvals
                .insert(signed.edit.firm.clone(), signed.approvals.clone());
        }
    }

    fn count_endorsements(&mut self, batches: &[Batch]) {
        let pending = self
            .motions
            .values_mut()
            .filter(|motion| motion.stage == Stage::Pending);
        let mut pending: BTreeMap<Hash, &mut Motion> =
            pending.map(|motion| (motion.id, motion)).collect();
        for (lane, notice) in notices(batches) {
            if let Notice::Endorsement { edit, map } = notice
                && *map == self.roster.hash()
                && let Some(motion) = pending.get_mut(edit)
            {
                motion
                    .endorsers
                    .extend(self.roster.validator(&lane).map(|validator| validator.0));
            }
        }
    }

    /// The edit to enact next: a restart, or else the oldest that is endorsed.
    fn first_ready(&self, close_time_ms: u64) -> Option<&Motion> {
        let pending = self.pending().into_iter();
        let ready = pending.filter(|motion| motion.is_ready(&self.roster, close_time_ms));
        ready.min_by_key(|motion| !motion.is_restart())
    }

    fn enact_oldest_endorsed(&mut self, sequence: u64, close_time_ms: u64) {
        let firm = self
            .first_ready(close_time_ms)
            .map(|motion| motion.edit.firm.clone());
        let Some(motion) = firm.and_then(|firm| self.motions.get_mut(&firm)) else {
            return;
        };
        let rulebook = match &motion.edit.change {
            Change::Amend(amendment) => self.rulebook.amended(amendment),
            _ => Ok(Rulebook::clone(&self.rulebook)),
        };
        let (Ok(map), Ok(rulebook)) = (motion.edit.applied_to(self.roster.map()), rulebook) else {
            return motion.end(Stage::Lapsed);
        };
        motion.end(Stage::Enacted { ledger: sequence });
        if let Change::Trust(_) = motion.edit.change {
            let edit = Edit::clone(&motion.edit);
            let (firm, approvals) = (
                edit.firm.clone(),
                self.approvals.remove(&edit.firm).unwrap_or_default(),
            );
            let edit = Arc::new(SignedEdit { edit, approvals });
            self.chosen_sets.insert(
                firm,
                ChosenSet {
                    enacted_in: sequence,
                    edit,
                },
            );
        }
        if map != *self.roster.map() {
            motion.take_token(close_time_ms);
            self.replace_map(map);
        } else if rulebook != *self.rulebook {
            motion.take_token(close_time_ms);
            self.replace_rulebook(rulebook);
        }
    }

    fn replace_map(&mut self, map: TrustMap) {
        self.roster = Arc::new(Roster::new(map));
        self.motions
            .values_mut()
            .for_each(|motion| motion.endorsers.clear());
        self.lapse_unauthorized();
    }

    fn replace_rulebook(&mut self, rulebook: Rulebook) {
        if rulebook.charter != self.rulebook.charter {
            // They were checked against the old margins, and endorsements of them may still be on their way.
            self.lapse(|_| true);
        }
        (self.rulebook_hash, self.rulebook) = (rulebook.hash(), Arc::new(rulebook));
        self.lapse_unauthorized();
    }

    fn lapse_unauthorized(&mut self) {
        let (roster, rulebook) = (self.roster.clone(), self.rulebook.clone());
        self.lapse(|motion| {
            let authority = motion
                .edit
                .check_authority(&roster, &rulebook, &motion.signers);
            authority.is_err()
        });
    }

    /// Commits to everything here but the map and the rulebook.
    pub(crate) fn pending_hash(&self) -> Hash {
        MOTIONS.hash_of(&(&self.motions, self.changes_at))
    }
}

fn notices(batches: &[Batch]) -> impl Iterator<Item = (PublicKey, &Notice)> {
    batches
        .iter()
        .flat_map(|batch| batch.notices().iter().map(|notice| (batch.lane(), notice)))
}

impl BorshSerialize for Governance {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (
            self.roster.map(),
            &*self.rulebook,
            &self.motions,
            &self.approvals,
            &self.chosen_sets,
            self.changes_at,
        )
            .serialize(writer)
    }
}

impl BorshDeserialize for Governance {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Governance> {
        let (map, rulebook, motions, approvals, chosen_sets, changes_at) =
            <(TrustMap, Rulebook, _, _, _, _)>::deserialize_reader(reader)?;
        map.check().map_err(io::Error::other)?;
        Ok(Governance {
            motions,
            approvals,
            chosen_sets,
            changes_at,
            ..Governance::new(map, rulebook)
        })
    }
}
