package check

import (
	"encoding/hex"
	"math"
	"slices"

	"trellis/outside-check/protocol"
	"trellis/outside-check/record"
)

func (j *judge) proofs() {
	proved := map[uint64]bool{}
	for _, h := range j.on("payments/*/receipt") {
		body := parse[struct {
			Receipt  protocol.Receipt
			TrustMap protocol.Hash `json:"trust_map"`
		}](j, h)
		if header := body.Receipt.Header; j.isTrue(h, header) {
			before := j.chain.Maps[max(header.Sequence, 1)-1]
			id, err := body.Receipt.Verify(j.chain.Network, before, h.query.Get("firm"))
			j.require(Receipts, err == nil && id == h.id && body.TrustMap == before.Hash(), "%v, or it is of another payment or map: %v", err, h)
			proved[header.Sequence] = true
			if leaf := j.chain.Applied[id]; leaf != nil && leaf.IsTransfer() {
				j.Counts["receipts: of transfers"]++
			} else if leaf != nil && leaf.Action() != nil {
				j.Counts["receipts: of actions"]++
			}
		}
	}
	for sequence, payments := range j.chain.Payments {
		if slices.ContainsFunc(payments, func(p *protocol.Applied) bool { return j.sent[p.ID] != nil }) {
			j.require(Receipts, proved[uint64(sequence)], "no node gave a receipt for ledger %d", sequence)
		}
	}
}

type accusation struct {
	Liar  protocol.Key
	Slot  uint64
	Proof string
}

func (j *judge) evidence() {
	validators := j.chain.Maps[0].Validators()
	for _, h := range j.on("evidence") {
		accused := parse[struct{ Evidence []accusation }](j, h).Evidence
		j.Counts["pieces of evidence"] += len(accused)
		j.require(Evidence, !slices.ContainsFunc(accused, func(a accusation) bool {
			return !j.lied(validators[a.Liar].Name, 0, math.MaxInt64)
		}), "an honest node is accused: %v", h)
		for _, a := range accused {
			j.require(Evidence, a.holds(j.chain.Network), "the proof against %s in slot %d does not hold: %v", a.Liar, a.Slot, h)
		}
	}
}

func (a accusation) holds(network protocol.Hash) bool {
	var proof protocol.Evidence
	if bytes, err := hex.DecodeString(a.Proof); err != nil || protocol.Decode(bytes, &proof) != nil {
		return false
	}
	liar, slot, holds := proof.Convicts(network)
	return holds && liar == a.Liar && slot == a.Slot
}

type mapChange struct {
	protocol.Backed
	Edit protocol.Edit
}

// isProved asks more than a reader would of a change without commits. No firm in these runs loses its partners for good, so
// its own validators' seals need never stand in for its quorum set. Commits that prove nothing do not lift that demand.
func (j *judge) isProved(before *protocol.TrustMap, change mapChange, firm string) bool {
	if len(change.Commits) == 0 {
		return before.Proves(j.chain.Network, change.Header, change.Seals, firm)
	}
	return before.IsBacked(j.chain.Network, change.Backed, firm)
}

// edits requires that no firm came to rely on itself alone, although one asked to; and that every node can lead a reader
// from the genesis' map to the last.
func (j *judge) edits() {
	asked := false
	for _, motion := range j.chain.Edits.Motions {
		set := motion.Edit.Change.Trust
		asked = asked || set != nil && j.chain.Maps[0].Satisfies(j.chain.Maps[0].Firm(motion.Edit.Firm).ValidatorKeys(), *set)
	}
	j.require(TrustEdits, asked, "no ledger took the unsafe edit as pending, so nothing is known of its refusal")
	var changed []uint64
	for sequence, m := range j.chain.Maps {
		if sequence == 0 || j.chain.Headers[sequence].TrustMap == j.chain.Headers[sequence-1].TrustMap {
			continue
		}
		changed = append(changed, uint64(sequence))
		for _, firm := range m.Firms {
			j.require(TrustEdits, len(m.LargestQuorum(firm.ValidatorKeys())) == 0, "ledger %d makes %s a quorum by itself", sequence, firm.Name)
		}
	}
	j.Counts["trust edits enacted"] = len(changed)
	for _, node := range j.chain.Maps[0].Nodes() {
		j.require(TrustEdits, slices.ContainsFunc(j.on("trust/changes"), func(h *heard) bool { return h.Node == node.Name }),
			"%s never listed the changes", node.Name)
	}
	for _, h := range j.on("trust/changes") {
		var listed []uint64
		for _, change := range parse[struct{ Changes []mapChange }](j, h).Changes {
			if sequence := change.Header.Sequence; j.isTrue(h, change.Header) && sequence > 0 {
				before := j.chain.Maps[sequence-1]
				own := slices.IndexFunc(before.Nodes(), func(n protocol.Placed) bool { return n.Name == h.Node })
				j.require(TrustEdits, own >= 0 && j.isProved(before, change, before.Nodes()[own].Firm.Name),
					"the seals do not prove the change to the node's own firm: %v", h)
				next := before.Changed(change.Edit)
				j.require(TrustEdits, next != nil && next.Hash() == change.Header.TrustMap, "the edit does not lead to the map of ledger %d: %v", sequence, h)
				listed = append(listed, sequence)
			}
		}
		j.require(TrustEdits, slices.Equal(listed, changed), "the map changed in ledgers %v: %v", changed, h)
	}
}

// members requires each new key and each demotion to be in the last map, and the new key to have payments in a ledger. That a
// retired key has none is a rule of the replay.
func (j *judge) members() {
	first, last := j.chain.Maps[0].Nodes(), j.chain.Maps[j.chain.Tip()].Nodes()
	for _, f := range j.record.Faults {
		i := slices.IndexFunc(first, func(n protocol.Placed) bool { return n.Name == f.Nodes[0] })
		switch f.Kind {
		case record.NewKey:
			j.require(Members, last[i].Key != first[i].Key, "%s still has its old key", f.Nodes[0])
			j.require(Members, j.chain.HasBatchOf(last[i].Key), "no ledger took a batch under the new key of %s", f.Nodes[0])
		case record.Demotion:
			j.require(Members, last[i].Role == protocol.Watcher, "%s is still a validator", f.Nodes[0])
		case record.RetiredKey:
			j.shutOut(f)
		}
	}
}

// shutOut requires a retired key to have no ledger that was proposed after its links should have closed.
func (j *judge) shutOut(f record.Fault) {
	closed := f.From + record.Micros(record.LinksClosed.Microseconds())
	late, asked := j.firstProposedAfter(closed), false
	for _, h := range j.on("node") {
		if h.Node == f.Nodes[0] && closed < h.Began && h.Ended < f.Until {
			asked = true
			j.require(Members, parse[struct{ Applied uint64 }](j, h).Applied < late, "a retired key still reads the ledger: %v", h)
		}
	}
	j.require(Members, asked && late < j.firstProposedAfter(f.Until), "nothing shows that the retired key of %s was shut out", f.Nodes[0])
}
