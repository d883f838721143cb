package check

import (
	"strconv"
	"strings"

	"trellis/outside-check/record"
)

// Room for a few questions. One ledger's votes, or a handful of payments, are more.
const mostAsked = 1024

// seeds judges what a retired key is sent, by its own metrics, while a peer that has it as a seed restarts, votes and passes
// payments on.
func (j *judge) seeds() {
	for _, f := range j.record.Faults {
		if f.Kind != record.RetiredKey {
			continue
		}
		closed := f.From + record.Micros(record.LinksClosed.Microseconds())
		var samples []*heard
		for _, h := range j.heard {
			if h.Node != f.Nodes[0] || !h.ok() || h.Began < closed || h.Ended > f.Until {
				continue
			}
			switch h.route {
			case "/metrics":
				samples = append(samples, h)
			case "node":
				j.require(Seeds, len(parse[struct{ Present []string }](j, h).Present) == 0, "it knows who keeps up: %v", h)
			}
		}
		if !j.require(Seeds, len(samples) > 1, "nothing shows what the retired key of %s was sent", f.Nodes[0]) {
			continue
		}
		growth := func(metric string) int { return total(samples[len(samples)-1], metric) - total(samples[0], metric) }
		sent := growth("trellis_received_bytes_total")
		j.Counts["bytes sent to a seed outside the map"] += sent
		j.Counts["links opened to a seed outside the map"] += growth("trellis_links_opened_total")
		j.require(Seeds, total(samples[0], "trellis_received_bytes_total") > 0 && sent <= mostAsked, "the retired key of %s was sent %d bytes", f.Nodes[0], sent)
	}
}

// total adds up a metric over its labels.
func total(h *heard, metric string) (sum int) {
	for line := range strings.Lines(string(h.Bytes)) {
		if fields := strings.Fields(line); len(fields) == 2 && strings.HasPrefix(line, metric) {
			value, _ := strconv.Atoi(fields[1])
			sum += value
		}
	}
	return sum
}
