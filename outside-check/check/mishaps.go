package check

import (
	"math"
	"slices"
	"strings"

	"trellis/outside-check/record"
)

// outcomes judges how nodes and commands ended. A node that stops on purpose gives a code and a reason, and does not panic.
func (j *judge) outcomes() {
	for _, o := range j.record.Outcomes {
		j.Counts["outcomes of "+o.Of]++
		says := func(words string) bool { return strings.Contains(o.Said, words) }
		refuses := o.Code > 0 && !says("panicked")
		promise, holds := Damage, false
		switch o.Of {
		case record.OfFullDisk:
			promise, holds = FullDisks, refuses && says("the disk is full (")
		case record.OfWrongFolder:
			promise, holds = Mistakes, refuses && says("belongs to")
		case record.OfSoundArchive, record.OfRestore:
			promise, holds = Archives, o.Code == 0
		case record.OfDamagedArchive:
			promise, holds = Archives, o.Code == 1
		case record.OfEmptyArchive:
			promise, holds = Archives, o.Said == ""
		}
		j.require(promise, holds, "%s ended with %d after %s: %s", o.Node, o.Code, o.Of, o.Said)
	}
}

// damage requires a node whose files have rotted to serve a later ledger than any before. What it serves, the other checks judge.
func (j *judge) damage() {
	for _, f := range j.record.Faults {
		if !strings.HasPrefix(f.Kind, record.Rot) {
			continue
		}
		late := j.firstProposedAfter(f.From)
		for _, node := range f.Nodes {
			j.require(Damage, slices.ContainsFunc(j.heard, func(h *heard) bool {
				return h.Node == node && h.reply.AsOf != nil && *h.reply.AsOf >= late
			}), "%s served no new ledger after %s", node, f.Kind)
		}
	}
}

// clocks requires that no close time is more than a second ahead until all clocks are, and that one then leaps. The leap
// also shows that the nodes believe the clocks that they are given.
func (j *judge) clocks() {
	leap, leapt := record.Micros(math.MaxInt64), false
	for _, f := range j.record.Faults {
		if f.Kind == record.Leap {
			leap = min(leap, f.Began)
		}
	}
	for _, h := range j.on("ledgers/stream") {
		if h.reply.Header != nil {
			ahead := record.Micros(h.reply.Header.CloseTime)*millisecond > h.Ended+1000*millisecond
			j.require(Clocks, !ahead || h.Ended > leap, "the close time is ahead, although no quorum's clocks were: %v", h)
			leapt = leapt || ahead
		}
	}
	j.require(Clocks, leapt, "no close time leapt, so nothing shows that the clocks were wrong")
}
