package check

import (
	"slices"

	"trellis/outside-check/protocol"
)

// motions requires the new asset to be in force, and the charter never to have changed: one motion for it was kept back until
// the firms had decided something else, and the other asks for a version of the protocol that no node can run.
func (j *judge) motions() {
	first, last := j.chain.Rulebooks[0], j.chain.Rulebooks[j.chain.Tip()]
	j.require(Motions, len(last.Assets) == len(first.Assets)+1, "the last rulebook has %d assets, and the first %d", len(last.Assets), len(first.Assets))
	j.require(Motions, slices.Contains([]uint16{1, 2, 3, 4}, first.Charter.Protocol) && first.Charter.LedgerMs == j.record.Setup.LedgerMs, "it was founded with %+v", first.Charter)
	j.require(Motions, !slices.ContainsFunc(j.chain.Rulebooks, func(r *protocol.Rulebook) bool { return r.Charter != first.Charter }),
		"the charter changed, and is now %+v", last.Charter)
	j.require(Motions, slices.ContainsFunc(j.chain.Edits.Taken, func(e protocol.Edit) bool {
		return e.Change.Amend != nil && e.Change.Amend.SetCharter != nil && e.Change.Amend.SetCharter.Protocol == first.Charter.Protocol+1
	}), "no ledger took the motion for a later protocol as pending, so nothing is known of its refusal")
	for _, node := range j.chain.Maps[0].Nodes() {
		j.require(Motions, slices.ContainsFunc(j.heard, func(h *heard) bool {
			return h.Node == node.Name && h.route == "trust/edits" && h.reply.Code == "bad_edit"
		}), "%s did not refuse the motion that was kept back", node.Name)
		j.require(Motions, slices.ContainsFunc(j.on("rulebook"), func(h *heard) bool { return h.Node == node.Name }), "%s never gave its rulebook", node.Name)
	}
	for _, h := range j.on("rulebook") {
		sealed := parse[struct {
			Sealed struct {
				Header   protocol.Header
				Seals    []protocol.Signed
				Rulebook protocol.Rulebook
			}
		}](j, h).Sealed
		// It is read in the end, so its header may lie beyond the chain. The seals vouch for it.
		j.require(Motions, sealed.Rulebook.Hash() == last.Hash() && sealed.Header.Rulebook == last.Hash() &&
			j.chain.Maps[j.chain.Tip()].Proves(j.chain.Network, sealed.Header, sealed.Seals, h.query.Get("firm")), "not the rulebook, or not proved: %v", h)
	}
}
