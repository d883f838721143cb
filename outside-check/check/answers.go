package check

import (
	"slices"

	"trellis/outside-check/protocol"
)

// The table of errors in docs/api.md.
var errorTable = map[string]struct {
	status int
	retry  bool
}{
	"bad_request": {400, false}, "malformed_payment": {400, false}, "bad_signature": {400, false}, "bad_edit": {400, false},
	"unauthorized": {401, false}, "not_found": {404, false}, "not_yet": {404, true}, "no_index": {404, true},
	"method_not_allowed": {405, false}, "too_large": {413, false}, "unsupported_media_type": {415, false},
	"too_slow": {408, true}, "rate_limited": {429, true}, "try_later": {503, true},
}

func (j *judge) answers() {
	settled := map[protocol.Hash]bool{}
	for _, h := range j.heard {
		if h.route == "/ready" {
			continue // A probe, with no body of the API's.
		} else if !h.ok() || h.reply.Code != "" {
			j.refusal(h)
		} else if h.Sent != nil || h.route == "payments/*" {
			j.answer(h)
			settled[h.id] = settled[h.id] || h.reply.Final()
		}
	}
	// A client stops at a final answer, also at one that is left out here because its node was lying.
	for i := range j.record.Exchanges {
		if e := &j.record.Exchanges[i]; j.lied(e.Node, e.Ended, e.Ended) {
			if reply, _ := e.Reply(); reply.Final() {
				settled[reply.ID] = true
			}
		}
	}
	for id := range j.sent {
		j.require(Progress, settled[id], "payment %s never got a final answer", id)
	}
}

func (j *judge) refusal(h *heard) {
	code := h.reply.Code
	j.Counts["errors: "+code]++
	row, listed := errorTable[code]
	j.require(Replies, listed && row.retry == h.reply.Retry && (row.status == h.Status || h.route == "submissions" && h.ok()), "not in the table of errors: %v", h)
	if row.retry {
		j.require(Indexes, code != "no_index" || !slices.Contains(j.record.Setup.Indexed, h.Node), "it keeps indexes: %v", h)
		return
	}
	if h.Sent != nil {
		deserved := code == "malformed_payment" && h.payment == nil || code == "bad_signature" && h.payment != nil && !h.wellSigned
		j.require(BadBytes, deserved, "the bytes %x do not deserve it: %v", h.Sent, h)
		return
	}
	if h.route == "trust/edits" {
		return // See motions.
	}
	// The clients ask only about what exists, or about payments that have had their final answer.
	j.require(Reads, code == "not_found" && h.id != protocol.Hash{} && j.chain.Applied[h.id] == nil, "it refuses for good what exists: %v", h)
}

func (j *judge) answer(h *heard) {
	status, applied := h.reply.Status, j.chain.Applied[h.id]
	j.Counts["answers: "+status]++
	if h.Sent != nil && !h.wellSigned {
		// A node under load answers for an id that it knows before it looks at signatures.
		j.Counts["answers to damaged bytes: "+status]++
		harmless := h.payment != nil && (status == "try_later" || j.sent[h.id] != nil)
		if !j.require(BadBytes, harmless, "the bytes %x are no valid payment: %v", h.Sent, h) {
			return
		}
	}
	known := slices.Contains([]string{"confirmed", "rejected", "expired", "pending", "unknown", "try_later"}, status)
	if !j.require(Replies, known && h.reply.ID == h.id && (h.reply.AsOf != nil || !h.reply.Final()), "no answer about %s: %v", h.id, h) {
		return
	}
	switch status {
	case "try_later", "pending":
		j.putOff(h, applied)
	case "confirmed":
		j.require(Durability, applied != nil && applied.Ledger == h.reply.Ledger && applied.FirstOutput == h.reply.FirstOutput,
			"the chain has it otherwise, or not at all: %v", h)
	case "rejected", "expired":
		if j.require(FinalAnswers, applied == nil, "a ledger applied it: %v", h) && j.sent[h.id] != nil {
			j.require(Reasons, j.borneOut(h, j.sent[h.id]), "its ledgers do not bear that out: %v", h)
		}
	}
	if slices.Contains(j.record.Setup.Indexed, h.Node) && (h.Sent != nil || applied != nil && h.reply.AsOf != nil && applied.Ledger <= *h.reply.AsOf) {
		j.require(Indexes, status != "unknown", "it keeps indexes: %v", h)
	}
}

// borneOut says whether the ledgers that the node had applied rule the payment out for good, for the reason given.
func (j *judge) borneOut(h *heard, p *protocol.Payment) bool {
	asOf, reason := *h.reply.AsOf, h.reply.Rejection
	if h.reply.Status == "expired" {
		reason = protocol.Rejection{Reason: "expired"}
	}
	faults := j.chain.Faults(p, asOf, asOf, j.chain.Headers[asOf].CloseTime+1)
	if slices.Contains(faults, protocol.Rejection{Reason: "basis_too_old"}) {
		faults = append(faults, j.chain.Conflict(p, asOf))
	}
	return reason.Reason != "" && reason.Lasting() && slices.Contains(faults, reason)
}

var reasonsToTryLater = []string{"not_in_sync", "stalled", "overloaded", "no_validator", "input_pending", "unknown_input",
	"too_early", "not_yet"}

// putOff judges an answer that sends the client on. A validator knows a confirmed payment at least until its expiry.
func (j *judge) putOff(h *heard, applied *protocol.Applied) {
	if reason := h.reply.Reason; h.reply.Status == "try_later" {
		j.Counts["answers: try_later, "+reason]++
		j.require(TryLater, slices.Contains(reasonsToTryLater, reason), "no reason of the table: %v", h)
		j.require(TryLater, reason != "not_in_sync" || h.reply.AsOf == nil, "it names a ledger although it is not in sync: %v", h)
		if reason == "overloaded" && h.Ended-h.Began > 1000*millisecond {
			j.Counts["answers: try_later, overloaded, after waiting a second"]++
		}
	}
	if asOf := h.reply.AsOf; asOf != nil && applied != nil && (h.Sent == nil || h.wellSigned) {
		known := applied.Ledger <= *asOf && j.chain.Headers[*asOf].CloseTime <= applied.Expiry
		j.require(TryLater, !known, "ledger %d has confirmed it: %v", applied.Ledger, h)
	}
}

func (j *judge) submissions() {
	for _, s := range j.record.Submissions {
		if j.lied(s.Node, s.Ended, s.Ended) {
			continue
		}
		lines := slices.Compact(slices.Sorted(slices.Values(s.Lines)))
		each := len(s.Lines) == s.Payments && len(lines) == s.Payments && lines[0] == 0 && lines[len(lines)-1] == s.Payments-1
		j.require(Submissions, each, "%s answered %d payments at %d µs with the lines %v", s.Node, s.Payments, s.Ended, s.Lines)
	}
}
