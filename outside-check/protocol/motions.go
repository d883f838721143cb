package protocol

import (
	"bytes"
	"maps"
	"slices"
)

type Notice struct {
	Endorsement   *struct{ Edit, Map Hash }
	Edit          *SignedEdit
	MoreApprovals *SignedEdit
}

func (Notice) isChoice() {}

type SignedEdit struct {
	Edit      Edit
	Approvals []Signed
}

type Edit struct {
	Network Hash
	Firm    string
	Serial  uint64
	Expiry  uint64 `json:"expiry_ms"`
	Follows *Hash
	Change  Change
}

type Stage struct {
	Pending *struct{}
	Enacted *uint64
	Lapsed  *struct{}
}

func (Stage) isChoice() {}

type Motion struct {
	ID              Hash
	Edit            Edit
	TakenIn, Lapses uint64
	Stage           Stage
	Signers         []Key
	Endorsers       []uint16
	BucketFull      uint64
}

// Motions holds each firm's latest edit.
type Motions map[string]*Motion

// Edits is the part of the state that section 9 moves.
type Edits struct {
	Motions Motions
	// Every edit that has ever been pending. It is no part of the state.
	Taken        []Edit
	lastDecision *Hash
	// By the asset's code.
	issuerChanges map[string]Hash
	scheduled     *scheduled
}

type scheduled struct {
	Ledger uint64
	Edit   Hash
}

// inForce is what a ledger leaves for the next.
type inForce struct {
	*TrustMap
	rules *Rulebook
}

// moment is the ledger that is being closed.
type moment struct{ sequence, closeTime uint64 }

const restartSponsor = "(survivors)"

var lapsed = Stage{Lapsed: &struct{}{}}

func (motion *Motion) end(stage Stage) {
	motion.Stage, motion.Signers, motion.Endorsers = stage, nil, nil
}

func compareKeys(a, b Key) int { return bytes.Compare(a[:], b[:]) }

func (e *Edits) hash() Hash {
	encoded := Encode(uint32(len(e.Motions)))
	for _, firm := range slices.Sorted(maps.Keys(e.Motions)) {
		encoded = append(encoded, Encode(firm, *e.Motions[firm])...)
	}
	if len(e.issuerChanges) > 0 {
		encoded = append(encoded, Encode(uint8(2), e.lastDecision, uint32(len(e.issuerChanges)))...)
		for _, code := range slices.Sorted(maps.Keys(e.issuerChanges)) {
			encoded = append(encoded, Encode(code, e.issuerChanges[code])...)
		}
		return HashBytes("trust-motions", append(encoded, Encode(e.scheduled)...))
	}
	return HashBytes("trust-motions", append(encoded, Encode(e.lastDecision, e.scheduled)...))
}

// pending gives the oldest first, and among equals that of the firm whose name sorts first.
func (motions Motions) pending() (found []*Motion) {
	for _, firm := range slices.Sorted(maps.Keys(motions)) {
		if motions[firm].Stage.Pending != nil {
			found = append(found, motions[firm])
		}
	}
	slices.SortStableFunc(found, func(a, b *Motion) int { return int(a.TakenIn) - int(b.TakenIn) })
	return found
}

// advance takes the five steps of section 9, and gives the map that the ledger leaves.
func (e *Edits) advance(network Hash, m inForce, batches []Batch, at moment) inForce {
	for _, motion := range e.Motions.pending() {
		if motion.Lapses < at.closeTime && motion.Edit.Change.Restart == nil {
			motion.end(lapsed)
		}
	}
	e.takeEdits(network, m, batches, at)
	e.Motions.takeEndorsements(m.TrustMap, batches)
	if ready := e.Motions.firstReady(m.TrustMap, at.closeTime); ready != nil && e.scheduled == nil {
		ready.BucketFull = max(ready.BucketFull, at.closeTime) + 60_000
		e.scheduled = &scheduled{at.sequence + m.rules.Charter.Window() - 1, ready.ID}
		if amendment := ready.Edit.Change.Amend; amendment != nil && (amendment.AddAsset != nil || amendment.SetIssuer != nil) {
			e.scheduled.Ledger = at.sequence
		}
	}
	if e.scheduled == nil || e.scheduled.Ledger != at.sequence {
		return m
	}
	var chosen *Motion
	for _, motion := range e.Motions.pending() {
		if motion.Edit.Change.Restart != nil || chosen == nil && motion.ID == e.scheduled.Edit {
			chosen = motion
		}
	}
	if e.scheduled = nil; chosen == nil {
		return m
	}
	return e.enact(chosen, m, at)
}

func (e *Edits) occasion() Hash {
	var buckets []byte
	count := uint32(0)
	for _, firm := range slices.Sorted(maps.Keys(e.Motions)) {
		if full := e.Motions[firm].BucketFull; full > 0 && firm != restartSponsor {
			buckets, count = append(buckets, Encode(firm, full)...), count+1
		}
	}
	return HashBytes("restart-occasion", append(Encode(e.lastDecision, count), buckets...))
}

// issuerChange is nil unless the edit names the issuer that it replaces, and that asset has an entry.
func (e *Edits) issuerChange(edit Edit) *Hash {
	if edit.Change.outgoingIssuer() != nil {
		if id, found := e.issuerChanges[edit.Change.Amend.SetIssuer.Code]; found {
			return &id
		}
	}
	return nil
}

func (e *Edits) givesItsPrecedent(edit Edit) bool {
	return edit.Change.needsMembers() && edit.Change.Restart == nil && edit.Follows != nil &&
		*edit.Follows == H("motion-precedent", e.lastDecision, e.issuerChange(edit))
}

func (e *Edits) isSuperseded(edit Edit) bool {
	if edit.Change.Restart != nil && edit.Follows != nil && *edit.Follows == e.occasion() {
		return false
	}
	isOfOldForm := bytes.Equal(Encode(edit.Follows), Encode(e.lastDecision)) && e.issuerChange(edit) == nil
	return edit.Change.needsMembers() && !isOfOldForm && !e.givesItsPrecedent(edit)
}

// lacksApprovalsOf tells whether a MoreApprovals notice is fresh.
func (e *Edits) lacksApprovalsOf(more *SignedEdit, now uint64) bool {
	edit, motion := more.Edit, e.Motions[more.Edit.Firm]
	if motion == nil || motion.ID != H("trust-edit", edit) || !edit.Change.needsMembers() || edit.Change.Restart != nil {
		return false
	}
	isNew := func(approval Signed) bool { return !slices.Contains(motion.Signers, approval.Signer) }
	return motion.Stage.Enacted == nil && now <= motion.Lapses && !e.isSuperseded(edit) && slices.ContainsFunc(more.Approvals, isNew)
}

func (e *Edits) isFresh(network Hash, edit Edit, now uint64) bool {
	var serial uint64
	if last := e.Motions[edit.Firm]; last != nil {
		serial = last.Edit.Serial
	}
	isBounded := edit.Change.needsMembers() || edit.Serial > 1<<63
	return edit.Network == network && edit.Serial > serial && edit.Expiry >= now && !e.isSuperseded(edit) &&
		(!isBounded || edit.Serial-serial <= 65536)
}

// carriesRestart tells whether the next ledger's batches have one that is fresh and authorized.
func (e *Edits) carriesRestart(network Hash, m inForce, batches []Batch, now uint64) bool {
	for _, batch := range batches {
		for _, notice := range batch.Notices {
			if s := notice.Edit; s != nil && s.Edit.Change.Restart != nil && e.isFresh(network, s.Edit, now) && m.authorizers(s) != nil {
				return true
			}
		}
	}
	return false
}

func (e *Edits) takeEdits(network Hash, m inForce, batches []Batch, at moment) {
	motions, now, lookedAt := e.Motions, at.closeTime, map[Key]int{}
	for _, batch := range batches {
		for _, notice := range batch.Notices {
			if more := notice.MoreApprovals; more != nil && e.lacksApprovalsOf(more, now) {
				lookedAt[batch.Lane]++
				if signers := m.authorizers(more); signers != nil && lookedAt[batch.Lane] <= 2 {
					motion := motions[more.Edit.Firm]
					signers = append(signers, motion.Signers...)
					slices.SortFunc(signers, compareKeys)
					motion.Stage, motion.Signers = Stage{Pending: &struct{}{}}, slices.Compact(signers)
					motion.Lapses = min(motion.Lapses, now+600_000)
				}
			}
			if notice.Edit == nil {
				continue
			}
			edit, bucketFull := notice.Edit.Edit, uint64(0)
			if last := motions[edit.Firm]; last != nil {
				bucketFull = last.BucketFull
			}
			if !e.isFresh(network, edit, now) {
				continue
			}
			lookedAt[batch.Lane]++
			if signers := m.authorizers(notice.Edit); signers != nil && lookedAt[batch.Lane] <= 2 && len(Encode(edit)) <= 49152 {
				e.Taken = append(e.Taken, edit)
				motions[edit.Firm] = &Motion{H("trust-edit", edit), edit, at.sequence, min(edit.Expiry, now+600_000),
					Stage{Pending: &struct{}{}}, signers, nil, bucketFull}
			}
		}
	}
}

func (motions Motions) takeEndorsements(m *TrustMap, batches []Batch) {
	pending := motions.pending()
	if len(pending) == 0 {
		return
	}
	mapHash, validators := m.Hash(), m.Validators()
	for _, batch := range batches {
		for _, notice := range batch.Notices {
			for _, motion := range pending {
				if e := notice.Endorsement; e != nil && e.Edit == motion.ID && e.Map == mapHash {
					motion.Endorsers = append(motion.Endorsers, validators[batch.Lane].Number)
					slices.Sort(motion.Endorsers)
					motion.Endorsers = slices.Compact(motion.Endorsers)
				}
			}
		}
	}
}

// firstReady is nil if no motion is ready.
func (motions Motions) firstReady(m *TrustMap, now uint64) *Motion {
	if restart := motions[restartSponsor]; restart != nil && restart.Stage.Pending != nil {
		return restart
	}
	for _, motion := range motions.pending() {
		nodes, endorsers := m.Nodes(), Keys{}
		for _, number := range motion.Endorsers {
			endorsers[nodes[number].Key] = true
		}
		if len(m.LargestQuorum(endorsers)) > 0 && motion.BucketFull <= now+900_000 {
			return motion
		}
	}
	return nil
}

func (e *Edits) enact(chosen *Motion, m inForce, at moment) inForce {
	next := inForce{m.Changed(chosen.Edit), m.rules}
	if amendment := chosen.Edit.Change.Amend; amendment != nil {
		next.rules = m.rules.amended(amendment)
	}
	if next.TrustMap == nil || next.rules == nil {
		chosen.end(lapsed)
		return m
	}
	if change := chosen.Edit.Change; change.Restart != nil || change.needsMembers() && m.adminsHoldAQuorum(chosen.Signers) {
		e.lastDecision, e.issuerChanges = &chosen.ID, nil
	} else if change.outgoingIssuer() != nil && e.givesItsPrecedent(chosen.Edit) {
		if e.issuerChanges == nil {
			e.issuerChanges = map[string]Hash{}
		}
		e.issuerChanges[change.Amend.SetIssuer.Code] = chosen.ID
	}
	chosen.end(Stage{Enacted: &at.sequence})
	sameMap := next.Hash() == m.Hash()
	for _, other := range e.Motions.pending() {
		if !sameMap {
			other.Endorsers = nil
		}
		if next.rules.Charter != m.rules.Charter || !next.hasNeededKeys(other.Edit, other.Signers) || e.isSuperseded(other.Edit) {
			if next.rules.Charter == m.rules.Charter && e.givesItsPrecedent(other.Edit) {
				other.Lapses = other.Edit.Expiry
			}
			other.end(lapsed)
		}
	}
	return next
}

// ownKeys are the keys that an edit needs by name. Its firm is in the map.
func (m *TrustMap) ownKeys(edit Edit) []Key {
	if edit.Change.Restart != nil {
		return nil
	}
	keys := []Key{m.Firm(edit.Firm).Admin}
	if edit.Change.RotateAdmin != nil {
		keys = append(keys, *edit.Change.RotateAdmin)
	} else if edit.Change.Admit != nil {
		keys = append(keys, edit.Change.Admit.Admin)
	} else if edit.Change.Amend != nil {
		keys = append(keys, edit.Change.Amend.incomingKeys()...)
	}
	return keys
}

func (c Change) needsMembers() bool {
	return c.Admit != nil || c.Expel != nil || c.Amend != nil || c.Restart != nil
}

func (m inForce) hasNeededKeys(edit Edit, signers []Key) bool {
	if r := edit.Change.Restart; r != nil {
		lacking := func(name string) bool { return m.Firm(name) == nil || !slices.Contains(signers, m.Firm(name).Admin) }
		return edit.Firm == restartSponsor && r.Map == m.Hash() && r.SafetyMargin >= m.rules.Charter.SafetyMargin &&
			!slices.ContainsFunc(r.Survivors, lacking)
	}
	if m.Firm(edit.Firm) == nil || slices.ContainsFunc(m.ownKeys(edit), func(k Key) bool { return !slices.Contains(signers, k) }) {
		return false
	}
	if issuer := edit.Change.outgoingIssuer(); issuer != nil {
		asset := m.rules.asset(edit.Change.Amend.SetIssuer.Code)
		return asset != nil && bytes.Equal(Encode(asset.Issuer), Encode(*issuer)) && (issuer.metBy(signers) || m.adminsHoldAQuorum(signers))
	}
	return !edit.Change.needsMembers() || m.adminsHoldAQuorum(signers)
}

func (m *TrustMap) adminsHoldAQuorum(signers []Key) bool {
	approving := Keys{}
	for _, firm := range m.Firms {
		if slices.Contains(signers, firm.Admin) {
			maps.Copy(approving, firm.ValidatorKeys())
		}
	}
	return len(m.LargestQuorum(approving)) > 0
}

// authorizers gives an authorized edit's signers in order, and nil for any other.
func (m inForce) authorizers(signed *SignedEdit) (signers []Key) {
	edit := signed.Edit
	if m.Firm(edit.Firm) == nil && edit.Change.Restart == nil || edit.Change.Amend != nil && len(edit.Change.Amend.incomingKeys()) > 16 {
		return nil
	}
	issuer := edit.Change.outgoingIssuer()
	for _, approval := range signed.Approvals {
		member := slices.ContainsFunc(m.Firms, func(f Firm) bool { return f.Admin == approval.Signer })
		allowed := slices.Contains(m.ownKeys(edit), approval.Signer) || member && edit.Change.needsMembers() ||
			issuer != nil && slices.Contains(issuer.Keys, approval.Signer)
		if !allowed || slices.Contains(signers, approval.Signer) || !Verify(approval.Signer, H("trust-edit", edit), approval.Signature) {
			return nil
		}
		signers = append(signers, approval.Signer)
	}
	if !m.hasNeededKeys(edit, signers) {
		return nil
	}
	return slices.SortedFunc(slices.Values(signers), compareKeys)
}
