package check

import (
	"slices"

	"trellis/outside-check/record"
)

// A payment that waited for the end of the rest would take 3 s here.
const longestWaking = 2500 * millisecond

// rests requires the nodes of an idle network to be ready, and the first new payment to be confirmed at the first try.
func (j *judge) rests() {
	for _, f := range j.record.Faults {
		if f.Kind != record.Rest {
			continue
		}
		during := slices.DeleteFunc(slices.Clone(j.heard), func(h *heard) bool { return h.Began < f.From || h.Ended > f.Until })
		for _, node := range j.mapAt(f.From).Nodes() {
			j.require(Rest, slices.ContainsFunc(during, func(h *heard) bool { return h.Node == node.Name && h.route == "/ready" && h.ok() }),
				"%s was not ready while the network was idle", node.Name)
		}
		j.cutAtRest(f)
		i := slices.IndexFunc(during, func(h *heard) bool { return h.wellSigned && j.tries[h.id][0] == h })
		if !j.require(Rest, i >= 0, "%s did not answer the first payment after the rest", f.Nodes[0]) {
			continue
		}
		first := during[i]
		j.longest("for the first payment after a rest", first.Ended-first.Began)
		j.require(Rest, first.reply.Status == "confirmed" && first.Ended-first.Began <= longestWaking,
			"the first payment after the rest did not wake the network: %v", first)
	}
}

// cutAtRest requires the node that is cut off after a rest to say so. How soon is judged with the other cuts.
func (j *judge) cutAtRest(rest record.Fault) {
	for _, f := range j.record.Faults {
		if f.Kind == record.Cut && f.Began > rest.Until {
			j.require(CutOff, slices.ContainsFunc(waitingDuring(f, j.aboutPayments()[f.Nodes[0]]), (*heard).stalled),
				"%s told no waiting client `stalled` when it was cut off at rest", f.Nodes[0])
		}
	}
}
