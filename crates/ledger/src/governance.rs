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

use crate::decisions::Decisions;
use crate::trust::{
    Approval, Change, Edit, EditError, Notice, RESTART_SPONSOR, Roster, SignedEdit, TrustMap,
};
use crate::{Amendment, Batch, Domain, Hash, PublicKey, Rulebook};

/// An edit that is not endorsed in this time lapses, however far off its expiry. Signatures may take days to gather,
/// but a refused edit must not lie in wait for a map under which it happens to pass.
pub const MAX_PENDING_MS: u64 = 10 * 60 * 1000;
/// How many edits from one lane a ledger looks at. Their signatures are checked at apply, so a liar's must be few.
pub const MAX_LANE_EDITS: usize = 2;
/// How far an edit that others draft may raise its firm's serial. Without a limit a drafter could use all serials up.
const MAX_SERIAL_STEP: u64 = 1 << 16;
/// A firm's own edit may also take any serial up to this, as ledgers have always allowed. That leaves 2^47 steps, so not
/// even the thief of an admin key can use all serials up.
const MAX_FREE_SERIAL: u64 = 1 << 63;
/// Each firm's edits are limited by a token bucket that holds this many, and gains one for each
/// [`CHANGE_INTERVAL_MS`] of close time. Each one drains the window of open slots, and every new node and wallet must
/// go through all changes of the map there have ever been.
const CHANGE_BURST: u64 = 16;
const CHANGE_INTERVAL_MS: u64 = 60_000;

const MOTIONS: Domain = Domain::new("trellis/trust-motions");
const OCCASION: Domain = Domain::new("trellis/restart-occasion");

/// An edit that a ledger has taken, and how it stands.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Motion {
    pub id: Hash,
    pub edit: Arc<Edit>,
    /// The ledger that took it.
    pub taken_in: u64,
    /// Until when it can be pending.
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
    /// Its time ran out, or those who signed it lost their say. It can take effect only if a copy with other signers comes
    /// in time; see [`Notice::MoreApprovals`].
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
    decisions: Decisions,
    scheduled: Option<Scheduled>,
}

/// An edit that a quorum has endorsed, and the ledger that will enact it. The slots up to that were already open.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Scheduled {
    ledger: u64,
    edit: Hash,
}

impl Governance {
    /// The next ledger that may change the map or the rulebook, if an edit is on its way.
    pub fn changes_at(&self) -> Option<u64> {
        self.scheduled.map(|scheduled| scheduled.ledger)
    }

    /// Whether an edit of the map is pending, or could be made so again by more approvals. Only such an edit, or a restart,
    /// can change the map in the next window of ledgers, since honest validators endorse none that no ledger has taken.
    pub fn has_live_edit_of_the_map(&self, close_time_ms: u64) -> bool {
        self.motions.values().any(|motion| {
            let is_live = match motion.stage {
                Stage::Pending => true,
                Stage::Lapsed => {
                    motion.edit.change.needs_the_members() && close_time_ms <= motion.lapses_ms
                }
                Stage::Enacted { .. } => false,
            };
            is_live && !matches!(motion.edit.change, Change::Amend(_))
        })
    }

    pub fn last_decision(&self) -> Option<Hash> {
        self.decisions.last()
    }

    /// What the firms' next motion must follow.
    pub fn decisions(&self) -> &Decisions {
        &self.decisions
    }

    /// What a restart should give as [`Edit::follows`]. A firm's own edits are no decisions, and can bring an earlier map
    /// back. But each one that is scheduled moves its firm's token bucket on, so this never recurs.
    pub fn occasion(&self) -> Hash {
        occasion_of(self.last_decision(), &self.motions)
    }

    /// A restart may also name the last decision alone, as those of version 0.1.0 do.
    fn has_superseded(&self, edit: &Edit) -> bool {
        self.decisions.has_superseded(edit)
            && !(edit.restart().is_some() && edit.follows == Some(self.occasion()))
    }

    pub(crate) fn new(map: TrustMap, rulebook: Rulebook) -> Governance {
        Governance {
            rulebook_hash: rulebook.hash(),
            rulebook: Arc::new(rulebook),
            roster: Arc::new(Roster::new(map)),
            motions: BTreeMap::new(),
            approvals: BTreeMap::new(),
            chosen_sets: BTreeMap::new(),
            decisions: Decisions::default(),
            scheduled: None,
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

    /// The edit that ledger `sequence` enacted, with its signatures, if it changed a firm's keys. It is held until its firm's next edit.
    pub fn change_of_keys(&self, sequence: u64) -> Option<SignedEdit> {
        let stage = Stage::Enacted { ledger: sequence };
        let (firm, motion) = self.motions.iter().find(|(_, it)| it.stage == stage)?;
        motion.edit.change.is_of_keys().then(|| SignedEdit {
            edit: Edit::clone(&motion.edit),
            approvals: self.approvals.get(firm).cloned().unwrap_or_default(),
        })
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

    /// Whether `edit` is for this network, in time, and newer than its firm's last edit and the firms' last decision.
    /// This checks no signature.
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
        } else if (edit.is_joint() || edit.serial > MAX_FREE_SERIAL)
            && edit.serial - latest > MAX_SERIAL_STEP
        {
            Err(EditError::SerialTooHigh {
                firm: edit.firm.clone(),
                latest,
            })
        } else if edit.expiry_ms < close_time_ms {
            Err(EditError::Expired)
        } else if self.has_superseded(edit) {
            let has_changed = self.decisions.issuer_change(&edit.change).is_some();
            Err(match edit.change.outgoing_issuer() {
                Some((code, _)) if has_changed => EditError::OtherIssuer(code.into()),
                _ => EditError::Superseded,
            })
        } else {
            Ok(())
        }
    }

    /// Whether `signed` is a copy of its firm's motion that could still take effect, and names signers that the motion lacks.
    /// This checks no signature.
    pub fn lacks_approvals_of(&self, close_time_ms: u64, signed: &SignedEdit) -> bool {
        let SignedEdit { edit, approvals } = signed;
        self.motions.get(&edit.firm).is_some_and(|motion| {
            edit.change.needs_the_members()
                && *motion.edit == *edit
                && !matches!(motion.stage, Stage::Enacted { .. })
                && close_time_ms <= motion.lapses_ms
                && !self.decisions.has_superseded(edit)
                && (approvals.iter()).any(|it| !motion.signers.contains(&it.signer))
        })
    }

    /// Whether the survivors of `signed` have a restart to bring into force: that one, or an earlier plan which is pending.
    pub fn can_restart(&self, network: &Hash, signed: &SignedEdit) -> bool {
        let taken = self.motions.get(RESTART_SPONSOR);
        let is_pending = taken.is_some_and(|taken| taken.stage == Stage::Pending);
        (is_pending || self.check_fresh(network, u64::MAX, &signed.edit).is_ok())
            && self.has_authority(signed)
    }

    /// Whether the right keys signed it, for the map, the rulebook and the last decision as they stand.
    pub(crate) fn has_authority(&self, signed: &SignedEdit) -> bool {
        !self.has_superseded(&signed.edit) && signed.verify(&self.roster, &self.rulebook).is_ok()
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
        if self.scheduled.is_none() {
            self.schedule(sequence, close_time_ms, window);
        }
        if let Some(scheduled) = self.scheduled.take_if(|it| it.ledger == sequence) {
            self.enact(scheduled);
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
            let (Notice::Edit(signed) | Notice::MoreApprovals(signed)) = notice else {
                continue;
            };
            let is_copy = matches!(notice, Notice::MoreApprovals(_));
            let is_news = || match is_copy {
                true => self.lacks_approvals_of(close_time_ms, signed),
                false => (self.check_fresh(network, close_time_ms, &signed.edit)).is_ok(),
            };
            let looked_at = looked_at.entry(lane).or_default();
            if *looked_at == MAX_LANE_EDITS || !is_news() {
                continue;
            }
            *looked_at += 1;
            let Ok(signers) = signed.verify(&self.roster, &self.rulebook) else {
                continue;
            };
            let lapses_ms = close_time_ms.saturating_add(MAX_PENDING_MS);
            if is_copy && let Some(motion) = self.motions.get_mut(&signed.edit.firm) {
                motion.signers.extend(signers);
                motion.stage = Stage::Pending;
                motion.lapses_ms = motion.lapses_ms.min(lapses_ms);
                continue;
            }
            let motion = Motion {
                id: signed.edit.id(),
                edit: Arc::new(signed.edit.clone()),
                taken_in: sequence,
                lapses_ms: signed.edit.expiry_ms.min(lapses_ms),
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

    /// Picks the edit to enact next: a restart, or else the oldest that is endorsed. No slot opens past its ledger from
    /// now on, so its firm pays a token now, even if the edit is then withdrawn or changes nothing.
    fn schedule(&mut self, sequence: u64, close_time_ms: u64, window: u64) {
        let ready = self.motions.values_mut().filter(|motion| {
            motion.stage == Stage::Pending && motion.is_ready(&self.roster, close_time_ms)
        });
        let Some(motion) = ready.min_by_key(|motion| (!motion.is_restart(), motion.taken_in))
        else {
            return;
        };
        motion.take_token(close_time_ms);
        // Agreement never looks at assets, so the slots that are open need not be waited for.
        let is_prompt = motion.concerns_only_assets();
        self.scheduled = Some(Scheduled {
            ledger: sequence + if is_prompt { 0 } else { window - 1 },
            edit: motion.id,
        });
    }

    /// Enacts the scheduled edit if it is still pending, unless a restart has come since.
    fn enact(&mut self, Scheduled { ledger, edit }: Scheduled) {
        let due = self.motions.values_mut().filter(|motion| {
            motion.stage == Stage::Pending && (motion.id == edit || motion.is_restart())
        });
        let Some(motion) = due.min_by_key(|motion| !motion.is_restart()) else {
            return;
        };
        let rulebook = match &motion.edit.change {
            Change::Amend(amendment) => self.rulebook.amended(amendment),
            _ => Ok(Rulebook::clone(&self.rulebook)),
        };
        let (Ok(map), Ok(rulebook)) = (motion.edit.applied_to(self.roster.map()), rulebook) else {
            return motion.end(Stage::Lapsed);
        };
        // An issuer that replaces its own keys makes no decision, or it could void every motion that is being signed.
        let is_decision = motion.is_restart()
            || motion.edit.change.needs_the_members()
                && self.roster.admins_hold_a_quorum(&motion.signers);
        (self.decisions).note_enacted(&motion.edit, motion.id, is_decision);
        motion.end(Stage::Enacted { ledger });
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
                    enacted_in: ledger,
                    edit,
                },
            );
        }
        if map != *self.roster.map() {
            self.replace_map(map);
        } else if rulebook != *self.rulebook {
            self.replace_rulebook(rulebook);
        }
        self.lapse_unauthorized();
    }

    fn replace_map(&mut self, map: TrustMap) {
        self.roster = Arc::new(Roster::new(map));
        self.motions
            .values_mut()
            .for_each(|motion| motion.endorsers.clear());
    }

    fn replace_rulebook(&mut self, rulebook: Rulebook) {
        if rulebook.charter != self.rulebook.charter {
            // They were checked against the old margins, and endorsements of them may still be on their way.
            self.lapse(|_| true);
        }
        (self.rulebook_hash, self.rulebook) = (rulebook.hash(), Arc::new(rulebook));
    }

    fn lapse_unauthorized(&mut self) {
        let pending = (self.motions.values_mut()).filter(|it| it.stage == Stage::Pending);
        for motion in pending {
            let edit = &motion.edit;
            let authority = edit.check_authority(&self.roster, &self.rulebook, &motion.signers);
            if self.decisions.has_superseded(edit) {
                motion.end(Stage::Lapsed);
            } else if authority.is_err() {
                // Its time was cut short, perhaps by an opponent that sent it early. So other signatures may come for as
                // long as they could have if it had never been sent.
                if self.decisions.is_precedent_of(edit) {
                    motion.lapses_ms = edit.expiry_ms;
                }
                motion.end(Stage::Lapsed);
            }
        }
    }

    /// Commits to everything here but the map and the rulebook.
    pub(crate) fn pending_hash(&self) -> Hash {
        MOTIONS.hash(&self.pending_bytes())
    }

    pub(crate) fn pending_bytes(&self) -> Vec<u8> {
        crate::encode(&(&self.motions, &self.decisions, self.scheduled))
    }
}

/// What a new edit must follow.
#[derive(Clone, Debug, Default)]
pub struct Motions {
    /// Each firm's latest edit, by the firm's name.
    pub latest: BTreeMap<String, Motion>,
    pub decisions: Decisions,
}

/// Reads [`Governance::pending_bytes`], if they have this hash.
pub(crate) fn read_motions(bytes: &[u8], hash: Hash) -> Option<Motions> {
    if MOTIONS.hash(bytes) != hash {
        return None;
    }
    let (latest, decisions, _): (_, _, Option<Scheduled>) = borsh::from_slice(bytes).ok()?;
    Some(Motions { latest, decisions })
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
            &self.decisions,
            self.scheduled,
        )
            .serialize(writer)
    }
}

impl BorshDeserialize for Governance {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Governance> {
        let (map, rulebook, motions, approvals, chosen_sets, decisions, scheduled) =
            <(TrustMap, Rulebook, _, _, _, _, _)>::deserialize_reader(reader)?;
        map.check().map_err(io::Error::other)?;
        Ok(Governance {
            motions,
            approvals,
            chosen_sets,
            decisions,
            scheduled,
            ..Governance::new(map, rulebook)
        })
    }
}

fn occasion_of(last_decision: Option<Hash>, motions: &BTreeMap<String, Motion>) -> Hash {
    let paid = (motions.iter()).filter(|(_, it)| it.bucket_full_ms > 0 && !it.is_restart());
    let buckets = BTreeMap::from_iter(paid.map(|(firm, it)| (firm, it.bucket_full_ms)));
    OCCASION.hash_of(&(last_decision, buckets))
}

impl Motions {
    /// Whether `restart` was planned for a time at which the motions stood so.
    pub fn are_occasion_for(&self, restart: &Edit) -> bool {
        let last = self.decisions.last();
        [last, Some(occasion_of(last, &self.latest))].contains(&restart.follows)
    }
}
