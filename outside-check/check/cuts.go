package check

import (
	"fmt"
	"slices"

	"trellis/outside-check/protocol"
	"trellis/outside-check/record"
)

const millisecond record.Micros = 1000

func (h *heard) stalled() bool { return h.reply.Status == "try_later" && h.reply.Reason == "stalled" }

func (h *heard) waits() bool { return h.query.Has("wait_ms") }

// aboutPayments gives each node's answers about payments, in the order in which the requests began.
func (j *judge) aboutPayments() map[string][]*heard {
	byNode := map[string][]*heard{}
	for _, h := range j.heard {
		if h.ok() && h.reply.Status != "" && (h.Sent != nil || h.route == "payments/*") {
			byNode[h.Node] = append(byNode[h.Node], h)
		}
	}
	for _, answers := range byNode {
		slices.SortStableFunc(answers, func(a, b *heard) int { return int(a.Began - b.Began) })
	}
	return byNode
}

func (j *judge) mapAt(moment record.Micros) *protocol.TrustMap {
	return j.chain.Maps[max(j.firstProposedAfter(moment), 1)-1]
}

// cuts judges what clients hear at nodes that are cut off from the rest of the network, while the rest goes on.
func (j *judge) cuts() {
	answers := j.aboutPayments()
	for _, f := range j.record.Faults {
		if f.Kind != record.Cut && f.Kind != record.OneWayCut {
			continue
		}
		m := j.mapAt(f.From)
		stranded := j.withoutQuorum(m, f.Nodes)
		goesOn := slices.ContainsFunc(m.Nodes(), func(n protocol.Placed) bool { return !stranded[n.Name] })
		for _, node := range f.Nodes {
			waiting := waitingDuring(f, answers[node])
			if !goesOn {
				for _, h := range waiting {
					j.longest("at a node in a network cut in half", waited(f, h))
				}
				continue
			}
			watcher := slices.ContainsFunc(m.Nodes(), func(n protocol.Placed) bool { return n.Name == node && n.Role == protocol.Watcher })
			taken := takenOn(answers[node])
			j.sentAway(f, watcher, waiting, taken)
			j.require(CutOff, !f.Attended || toldUnaware(f, waiting, answers[node]),
				"%s told no waiting client `stalled` during the %s at %d µs", node, f.Kind, f.From)
			j.kept(f, waiting, answers[node], taken)
			if f.Attended {
				j.servesAgain(f, node, answers[node])
			}
		}
	}
}

// unawareUntil is when a request began that the node answered well before it sent anyone away.
func unawareUntil(f record.Fault, answers []*heard) (until record.Micros) {
	foundOut := f.Until
	for _, h := range answers {
		if h.stalled() && h.Ended > f.Began {
			foundOut = min(foundOut, h.Ended)
		}
	}
	for _, h := range answers {
		if h.Ended < foundOut-200*millisecond {
			until = h.Began - 100*millisecond
		}
	}
	return until
}

// waitingDuring leaves out requests by id that may be asking again, since those are told "pending" and wait as long as they like.
func waitingDuring(f record.Fault, answers []*heard) (waiting []*heard) {
	until := unawareUntil(f, answers)
	for _, h := range answers {
		if h.waits() && h.Began < f.Until && h.Ended > f.From && (h.Sent != nil || h.Began < until) {
			waiting = append(waiting, h)
		}
	}
	return waiting
}

// toldUnaware says whether "stalled" went to a client who could not have heard it before, and not only to those who came back.
func toldUnaware(f record.Fault, waiting, answers []*heard) bool {
	until := unawareUntil(f, answers)
	return slices.ContainsFunc(waiting, func(h *heard) bool {
		sentBefore := func(earlier *heard) bool { return earlier.id == h.id && earlier.wellSigned }
		return h.stalled() && (h.Began < until || !slices.ContainsFunc(answers[:slices.Index(answers, h)], sentBefore))
	})
}

// waited is the part of a request's time that lies within the fault.
func waited(f record.Fault, h *heard) record.Micros {
	return min(h.Ended, f.Until) - max(h.Began, f.From)
}

func (j *judge) longest(where string, wait record.Micros) {
	name := "longest wait in ms " + where
	j.Counts[name] = max(j.Counts[name], int(wait/millisecond))
}

// pendings has the moment at which a node first called each payment pending.
type pendings map[protocol.Hash]record.Micros

func takenOn(answers []*heard) pendings {
	taken := pendings{}
	for _, h := range answers {
		if h.reply.Status == "pending" && taken[h.id] == 0 {
			taken[h.id] = h.Ended
		}
	}
	return taken
}

func (p pendings) before(h *heard) bool { return p[h.id] != 0 && p[h.id] < h.Ended }

// sentAway requires "stalled" of a watcher too. It may say "no_validator" only of a payment that it has not taken on.
func (j *judge) sentAway(f record.Fault, watcher bool, waiting []*heard, taken pendings) {
	role := map[bool]string{false: "validator", true: "watcher"}[watcher]
	for _, h := range waiting {
		wait := waited(f, h)
		j.longest("at a "+role+" behind a "+f.Kind, wait)
		if wait > 2000*millisecond {
			j.Counts["waits of over 2 s at a "+role+" behind a "+f.Kind]++
		}
		j.require(CutOff, wait <= record.Micros(j.record.Setup.CutOffWithin.Microseconds()), "%d ms behind the %s at %d µs: %v",
			wait/millisecond, f.Kind, f.From, h)
		if f.Attended && taken.before(h) && h.Ended < f.Until {
			j.require(CutOff, h.reply.Reason != "no_validator", "a request that waited behind the %s is not told `stalled`: %v", f.Kind, h)
		}
	}
}

// kept follows the payments that a node had called pending before it sent their clients away. By id they are still pending,
// and whoever sends one again is sent away again.
func (j *judge) kept(f record.Fault, waiting, answers []*heard, taken pendings) {
	sentAway := map[protocol.Hash]record.Micros{}
	for _, h := range waiting {
		if h.stalled() && taken.before(h) && h.Ended < f.Until {
			sentAway[h.id] = max(sentAway[h.id], h.Ended)
		}
	}
	for _, h := range answers {
		// A node that has fallen behind names no ledger, and shows nothing.
		if at, ok := sentAway[h.id]; ok && at < h.Began && h.Ended < f.Until && h.reply.AsOf != nil && (h.Sent == nil || h.wellSigned) {
			asPromised := h.Sent == nil && h.reply.Status == "pending" || h.Sent != nil && h.stalled()
			j.require(Kept, asPromised || h.reply.Final(), "it had taken the payment on before the %s: %v", f.Kind, h)
		}
	}
	if back := j.firstConfirmedAfter(f.Until, answers); back != nil && f.Attended {
		inTime := j.chain.Headers[min(back.reply.Ledger+1, j.chain.Tip())].CloseTime
		for id := range sentAway {
			applied := j.chain.Applied[id] != nil
			j.Counts[fmt.Sprint("payments kept through a cut, and applied: ", applied)]++
			j.require(Kept, applied || j.sent[id].Expiry < inTime, "no ledger has %s, although its node was back in time: %v", id, back)
		}
	}
}

// firstConfirmedAfter finds the first "confirmed" of a ledger that was proposed after this moment, to a request made after it.
func (j *judge) firstConfirmedAfter(moment record.Micros, answers []*heard) (first *heard) {
	late := j.firstProposedAfter(moment)
	before := map[protocol.Hash]bool{}
	for _, h := range answers {
		before[h.id] = before[h.id] || h.Began < moment
		if !before[h.id] && h.reply.Status == "confirmed" && late <= h.reply.Ledger && h.reply.Ledger <= j.chain.Tip() &&
			j.sentOnlyTo(h.id, h.Node, h.Ended) && (first == nil || h.Ended < first.Ended) {
			first = h
		}
	}
	return first
}

func (j *judge) sentOnlyTo(id protocol.Hash, node string, until record.Micros) bool {
	return !slices.ContainsFunc(j.tries[id], func(h *heard) bool { return h.Node != node && h.Began < until })
}

// servesAgain requires the node to confirm a payment that only it was given, before the next fault.
func (j *judge) servesAgain(f record.Fault, node string, answers []*heard) {
	back := j.firstConfirmedAfter(f.Until, answers)
	inTime := back != nil && !slices.ContainsFunc(j.record.Faults, func(next record.Fault) bool {
		return f.Until < next.Began && next.Began < back.Ended
	})
	if j.require(CutOff, inTime, "%s confirmed no payment of its own after the %s that ended at %d µs", node, f.Kind, f.Until) {
		j.longest("from the end of a cut to a new confirmation", back.Ended-f.Until)
	}
}

// handOn requires a watcher to confirm a payment that only it was given, while all the validators of its firm are down.
func (j *judge) handOn() {
	answers := j.aboutPayments()
	for _, f := range j.record.Faults {
		if f.Kind == record.Alone {
			served := j.firstConfirmedAfter(f.From, answers[f.Nodes[0]])
			if j.require(HandOn, served != nil && served.Ended < f.Until, "%s confirmed no payment of its own without its validators", f.Nodes[0]) {
				j.longest("from the death of a watcher's validators to a new confirmation", served.Ended-f.From)
			}
		}
	}
}
