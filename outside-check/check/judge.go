package check

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"trellis/outside-check/protocol"
	"trellis/outside-check/record"
)

type judge struct {
	*Report
	record *record.Record
	chain  *protocol.Chain
	// The replies of nodes that were not lying then, in the order in which they ended.
	heard []*heard
	// Each ledger's digest, by sequence number.
	digests []protocol.Hash
	// Every payment that a client sent with valid signatures.
	sent map[protocol.Hash]*protocol.Payment
	// Every time that each of them was sent, answered or not.
	tries map[protocol.Hash][]*heard
}

type heard struct {
	*record.Exchange
	reply record.Reply
	// The path with `*` for the one part that varies, which is `subject`.
	route, subject string
	query          url.Values
	// What was submitted, if it is a payment; and whether its signatures hold.
	payment    *protocol.Payment
	wellSigned bool
	// The payment that the request is about.
	id protocol.Hash
}

func (h *heard) String() string {
	return fmt.Sprintf("%s, asked %s from %d to %d µs, said %d %.500s", h.Node, h.Path, h.Began, h.Ended, h.Status, h.JSON)
}

func (h *heard) ok() bool { return h.Status == http.StatusOK }

func (h *heard) number() uint64 {
	number, _ := strconv.ParseUint(h.subject, 10, 64)
	return number
}

func Judge(r *record.Record) *Report {
	j := newJudge(r)
	j.listen()
	if j.replay() {
		j.leaveOutTheUncollected()
		ofSchedule := []func(){j.members, j.cuts, j.retries, j.seeds, j.rests, j.motions, j.handOn}
		if r.Setup.Mishaps {
			j.due, ofSchedule = PromisesUnderMishaps, []func(){j.outcomes, j.damage, j.clocks}
		}
		for _, check := range append([]func(){j.ledgersOfEveryNode, j.disks, j.order, j.stalls, j.answers, j.submissions, j.reads, j.streams,
			j.proofs, j.evidence, j.edits, j.falseAlarms, j.spans}, ofSchedule...) {
			check()
		}
	}
	if r.Setup.Accounts {
		j.due = slices.Concat(j.due, PromisesOfAccounts)
		j.accounts()
	}
	for _, what := range r.Overdue {
		j.require(Progress, false, "two minutes were not enough until %s", what)
	}
	for _, fault := range r.Faults {
		j.Counts["faults: "+fault.Kind]++
		j.Counts["faults, by the nodes struck"] += len(fault.Nodes)
	}
	return j.Report
}

func newJudge(r *record.Record) *judge {
	return &judge{Report: NewReport(Promises), record: r, sent: map[protocol.Hash]*protocol.Payment{},
		tries: map[protocol.Hash][]*heard{}}
}

// lied says whether the node was told to lie at any time from `from` to `to`.
func (j *judge) lied(node string, from, to record.Micros) bool {
	return slices.ContainsFunc(j.record.Faults, func(f record.Fault) bool {
		return strings.HasPrefix(f.Kind, record.Lie) && f.Began <= to && from <= f.Until && slices.Contains(f.Nodes, node)
	})
}

func (j *judge) listen() {
	signed := map[string]bool{}
	for i := range j.record.Exchanges {
		h := &heard{Exchange: &j.record.Exchanges[i]}
		h.splitPath()
		if h.payment, _ = protocol.ParsePayment(h.Sent); h.payment != nil {
			h.id = h.payment.ID(j.record.Setup.Network)
			if _, known := signed[string(h.Sent)]; !known {
				signed[string(h.Sent)] = h.payment.WellSigned(h.id)
			}
			if h.wellSigned = signed[string(h.Sent)]; h.wellSigned {
				j.sent[h.id], j.tries[h.id] = h.payment, append(j.tries[h.id], h)
			}
		}
		var err error
		h.reply, err = h.Reply()
		j.Counts["exchanges"]++
		if len(h.reply.Lacks) > 0 {
			j.Counts["statuses of nodes that lack ledgers after a snapshot"]++
		}
		// A stream's lines begin long before they end, and only their end says when the node spoke.
		if h.Status != 0 && !j.lied(h.Node, h.Ended, h.Ended) && j.require(Replies, err == nil, "%v: %v", h, err) {
			j.heard = append(j.heard, h)
		}
	}
	slices.SortStableFunc(j.heard, func(a, b *heard) int { return int(a.Ended - b.Ended) })
	j.Counts["payments sent"] = len(j.sent)
}

func (h *heard) splitPath() {
	path, query, _ := strings.Cut(strings.TrimPrefix(h.Path, "/v1/"), "?")
	h.query, _ = url.ParseQuery(query)
	parts := strings.Split(path, "/")
	for i, part := range parts {
		if strings.ContainsAny(part, "0123456789") {
			h.subject, parts[i] = part, "*"
		}
	}
	h.route = strings.Join(parts, "/")
	if parts[0] == "payments" && h.subject != "" && h.id.UnmarshalText([]byte(h.subject)) != nil {
		h.route = "unknown"
	}
}

func (j *judge) on(route string) (found []*heard) {
	for _, h := range j.heard {
		if h.route == route && h.ok() {
			found = append(found, h)
		}
	}
	return found
}

// replay makes the one true chain, against which all else is judged.
func (j *judge) replay() bool {
	var genesis []byte
	var chunks [][]byte
	for _, h := range j.on("genesis") {
		genesis = h.Bytes
	}
	for _, h := range j.on("genesis/chunks/*") {
		chunks = append(chunks, h.Bytes)
	}
	chain, err := protocol.NewChain(j.record.Setup.Network, genesis, chunks)
	if !j.require(Ledgers, err == nil, "%v", err) {
		return false
	}
	j.chain, j.digests = chain, []protocol.Hash{{}}
	for _, h := range j.on("ledgers/*/raw") {
		if h.Digest != nil || h.number() != chain.Tip()+1 {
			continue
		}
		err, invalid := chain.Append(h.Bytes), true
		for promise, flaw := range map[Promise]error{SingleSpend: protocol.ErrDoubleSpend, Rules: protocol.ErrResults, Headers: protocol.ErrHeader} {
			invalid = j.require(promise, !errors.Is(err, flaw), "ledger %d of %s: %v", h.number(), h.Node, err) && invalid
		}
		if j.require(Ledgers, err == nil || !invalid, "ledger %d of %s: %v", h.number(), h.Node, err); err != nil {
			return false
		}
		j.digests = append(j.digests, record.Digest(h.Bytes))
	}
	j.Counts["ledgers"], j.Counts["payments applied"] = int(chain.Tip()), len(chain.Applied)
	j.Counts["overlap: stale entries"] = chain.Overlap.StaleEntries
	j.Counts["overlap: batches taken after a later one of their lane"] = chain.Overlap.TakenOutOfOrder
	j.Counts["overlap: close times later than proposed"] = chain.Overlap.CloseTimesRaised
	for _, rejections := range chain.PassedOver {
		for _, rejection := range rejections {
			j.Counts["passed over in ledgers: "+rejection.Reason]++
		}
	}
	return true
}

// leaveOutTheUncollected drops replies about ledgers that the chain lacks. Only the closing ones may be such.
func (j *judge) leaveOutTheUncollected() {
	j.heard = slices.DeleteFunc(j.heard, func(h *heard) bool {
		return !h.Closing && h.reply.AsOf != nil && !j.require(Durability, *h.reply.AsOf <= j.chain.Tip(), "a ledger that was served is gone: %v", h)
	})
}
