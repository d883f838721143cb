package check

import "slices"

// retries follows the payments that were sent more than once on connections that never mark a retry. Each must come to a
// final answer there, and such retries must be taken.
func (j *judge) retries() {
	tried, confirmed := false, false
	for id, tries := range j.tries {
		tries = slices.DeleteFunc(slices.Clone(tries), func(h *heard) bool { return !h.Silent })
		if len(tries) < 2 {
			continue
		}
		tried = true
		j.require(Retries, slices.ContainsFunc(tries, func(h *heard) bool { return h.reply.Final() }), "%s got no final answer unmarked", id)
		for _, h := range tries[1:] {
			j.require(Retries, h.reply.Code == "" || h.reply.Retry, "an unmarked retry is refused for good: %v", h)
		}
		applied := slices.ContainsFunc(tries[1:], func(h *heard) bool { return h.reply.Status == "confirmed" })
		confirmed = confirmed || applied
		if tries[0].reply.Reason == "overloaded" {
			if j.Counts["unmarked retries of payments that were put off"]++; applied {
				j.Counts["unmarked retries of payments that were put off, confirmed"]++
			}
		}
	}
	if tried {
		j.require(Retries, confirmed, "no unmarked retry was confirmed")
	}
}
