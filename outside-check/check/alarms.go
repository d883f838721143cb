package check

import (
	"slices"
	"sort"

	"trellis/outside-check/protocol"
	"trellis/outside-check/record"
)

// A ledger that comes this much after its time is late. The machine may then have stood still, and a node cannot tell that from a cut.
const lateness = 500 * millisecond

// falseAlarms requires that a node which no fault touches, and whose ledgers come on time, never says "stalled".
func (j *judge) falseAlarms() {
	arrivals, excuses := j.arrivals(), j.excuses()
	for _, h := range j.heard {
		if h.Sent == nil || h.reply.AsOf == nil || slices.ContainsFunc(excuses[h.Node], func(e excuse) bool {
			return e.from <= h.Ended && *h.reply.AsOf <= e.lastLedger
		}) {
			continue
		}
		if j.onTime(arrivals[h.Node], h.Ended) {
			j.require(NotCutOff, !h.stalled(), "it was not cut off, and its ledgers came on time: %v", h)
		} else if h.stalled() {
			j.Counts["answers: try_later, stalled, from a node without a fault whose ledgers were late"]++
		}
	}
}

// arrivals are the moments at which each node first spoke of a later ledger.
func (j *judge) arrivals() map[string][]record.Micros {
	arrivals, tips := map[string][]record.Micros{}, map[string]uint64{}
	for _, h := range j.heard {
		if asOf := h.reply.AsOf; asOf != nil && *asOf > tips[h.Node] {
			tips[h.Node], arrivals[h.Node] = *asOf, append(arrivals[h.Node], h.Ended)
		}
	}
	return arrivals
}

// An excuse lasts from a fault's beginning until the node is past a ledger that was proposed well after its end.
type excuse struct {
	from       record.Micros
	lastLedger uint64
}

// excuses are for the nodes that a fault strikes, their firms' watchers, and those that it leaves without a quorum.
func (j *judge) excuses() map[string][]excuse {
	excuses := map[string][]excuse{}
	for _, f := range j.record.Faults {
		if f.Kind == record.Rush || f.Kind == record.SilentRush || f.Kind == record.Rest || f.Kind == record.Alone {
			continue
		}
		m, e := j.mapAt(f.Began), excuse{f.Began, j.firstProposedAfter(f.Until + graceMicros)}
		for _, node := range f.Nodes {
			excuses[node] = append(excuses[node], e)
		}
		stranded := j.withoutQuorum(m, f.Nodes)
		for _, node := range m.Nodes() {
			if stranded[node.Name] || node.Role == protocol.Watcher &&
				slices.ContainsFunc(node.Firm.Nodes, func(n protocol.Node) bool { return slices.Contains(f.Nodes, n.Name) }) {
				excuses[node.Name] = append(excuses[node.Name], e)
			}
		}
	}
	return excuses
}

// onTime says whether no ledger was late in the three seconds up to this moment.
func (j *judge) onTime(arrivals []record.Micros, moment record.Micros) bool {
	gap := record.Micros(j.chain.Genesis.Charter.LedgerMs)*millisecond + lateness
	i := sort.Search(len(arrivals), func(i int) bool { return arrivals[i] > moment })
	for at := moment; at > moment-3000*millisecond; at = arrivals[i] {
		if i--; i < 0 || at-arrivals[i] > gap {
			return false
		}
	}
	return true
}
