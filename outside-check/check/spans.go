package check

import (
	"slices"

	"trellis/outside-check/protocol"
)

// spans finds the payments that would have been their owners' but for the spans. No ledger may have one, and of each
// format some must have been refused, and some with several signers applied.
func (j *judge) spans() {
	tip, refused, applied := j.chain.Tip(), map[bool]int{}, map[bool]int{}
	lacksOwner := func(p *protocol.Payment) bool {
		return slices.ContainsFunc(j.chain.Faults(p, tip, tip, p.Expiry), func(r protocol.Rejection) bool { return r.Reason == "wrong_owner" })
	}
	for id, p := range j.sent {
		unbounded, joint := *p, p.Later != nil && p.Action() == nil && !p.IsTransfer()
		if unbounded.Spans = nil; lacksOwner(p) && !lacksOwner(&unbounded) {
			confirmed := slices.ContainsFunc(j.tries[id], func(h *heard) bool { return h.reply.Status == "confirmed" && !j.lied(h.Node, h.Ended, h.Ended) })
			j.require(Spans, j.chain.Applied[id] == nil && !confirmed, "payment %s spends outside its signers' spans", id)
			refused[joint]++
		} else if j.chain.Applied[id] != nil && (joint || slices.ContainsFunc(p.Spans, func(s protocol.Span) bool { return s.Start > 0 })) {
			applied[joint]++
		}
	}
	for joint, whose := range map[bool]string{false: "several owners", true: "joint addresses"} {
		j.Counts["spans: applied, of "+whose], j.Counts["spans: refused, of "+whose] = applied[joint], refused[joint]
		j.require(Spans, applied[joint] > 0 && refused[joint] > 0, "of the payments of %s, %d were applied and %d refused", whose, applied[joint], refused[joint])
	}
}
