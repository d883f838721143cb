package check

import (
	"fmt"
	"slices"
	"sort"
	"strconv"

	"trellis/outside-check/protocol"
	"trellis/outside-check/record"
)

// isTrue holds a header to the chain's.
func (j *judge) isTrue(h *heard, header protocol.Header) bool {
	return j.require(Agreement, header.Sequence <= j.chain.Tip() && j.chain.Headers[header.Sequence] == header, "another header: %v", h)
}

func (j *judge) ledgersOfEveryNode() {
	held := map[string]bool{}
	for _, h := range j.heard {
		for _, header := range []*protocol.Header{h.reply.Header, h.reply.Tip} {
			if header != nil {
				j.isTrue(h, *header)
			}
		}
		if h.route == "ledgers/*/raw" && h.ok() && h.number() <= j.chain.Tip() {
			digest := record.Digest(h.Bytes)
			if h.Digest != nil {
				digest = *h.Digest
			}
			held[fmt.Sprint(h.Node, " ", h.number())] = true
			j.require(Agreement, digest == j.digests[h.number()], "%s has other bytes for ledger %d", h.Node, h.number())
		}
	}
	for _, node := range j.chain.Maps[0].Nodes() {
		for sequence := uint64(1); sequence <= j.chain.Tip(); sequence++ {
			j.require(Durability, held[fmt.Sprint(node.Name, " ", sequence)], "in the end %s lacks ledger %d", node.Name, sequence)
		}
	}
}

// disks holds a dead node's folder to every "confirmed" that the node gave since its folder was last taken from it.
func (j *judge) disks() {
	for _, disk := range j.record.Disks {
		since := record.Micros(0)
		for _, f := range j.record.Faults {
			if (f.Kind == record.OldDisk || f.Kind == record.EmptyDisk) && f.Until < disk.At && slices.Contains(f.Nodes, disk.Node) {
				since = max(since, f.Until)
			}
		}
		j.require(OnDisk, disk.Sound, "the audit of %s failed: %s", disk.Node, disk.Said)
		for _, h := range j.heard {
			if h.Node == disk.Node && h.reply.Status == "confirmed" && since < h.Began && h.Ended < disk.At {
				j.require(OnDisk, h.reply.Ledger <= disk.Ledgers, "its disk ends at ledger %d, but %v", disk.Ledgers, h)
			}
		}
	}
}

// order requires each reply to reflect no earlier ledger than any reply of that node which had ended before it began.
func (j *judge) order() {
	records := map[string][]*heard{} // the replies that went higher than all before them
	for _, h := range j.heard {
		if h.reply.AsOf == nil {
			continue
		}
		asOf, before := *h.reply.AsOf, records[h.Node]
		if n := sort.Search(len(before), func(i int) bool { return before[i].Ended >= h.Began }); n > 0 {
			j.require(Order, asOf >= *before[n-1].reply.AsOf, "backward to %d: %v; earlier %v", asOf, h, before[n-1])
		}
		shown := h.reply.Ledger
		if h.reply.Header != nil {
			shown = h.reply.Header.Sequence
		}
		j.require(Order, shown <= asOf, "it shows a ledger beyond its as_of: %v", h)
		if len(before) == 0 || asOf > *before[len(before)-1].reply.AsOf {
			records[h.Node] = append(before, h)
		}
	}
}

// What was under way when a fault struck may still close. A ledger proposed this much later may not.
const graceMicros = 2_000_000

func (j *judge) stalls() {
	for _, fault := range j.record.Faults {
		if !slices.Contains([]string{record.Cut, record.Kill, record.Pause, record.EmptyDisk, record.FullDisk}, fault.Kind) {
			continue
		}
		late := j.firstProposedAfter(fault.From + graceMicros)
		stranded := j.withoutQuorum(j.chain.Maps[max(late, 1)-1], fault.Nodes)
		for _, h := range j.heard {
			if stranded[h.Node] && h.reply.AsOf != nil && fault.From+graceMicros < h.Ended && h.Ended < fault.Until {
				j.require(Stall, *h.reply.AsOf < late, "without a quorum since the %s at %d µs, %v", fault.Kind, fault.From, h)
			}
		}
	}
}

func (j *judge) firstProposedAfter(moment record.Micros) uint64 {
	headers := j.chain.Headers
	return uint64(sort.Search(len(headers), func(i int) bool { return record.Micros(headers[i].CloseTime*1000) > moment }))
}

// withoutQuorum finds the nodes that have none on their own side, when `parted` and the rest cannot hear each other.
func (j *judge) withoutQuorum(m *protocol.TrustMap, parted []string) map[string]bool {
	sides := map[bool]protocol.Keys{false: {}, true: {}}
	for _, node := range m.Nodes() {
		sides[slices.Contains(parted, node.Name)][node.Key] = true
	}
	sides[false], sides[true] = m.LargestQuorum(sides[false]), m.LargestQuorum(sides[true])
	stranded := map[string]bool{}
	for _, node := range m.Nodes() {
		stranded[node.Name] = !m.Satisfies(sides[slices.Contains(parted, node.Name)], node.Firm.Trusts)
	}
	return stranded
}

func (j *judge) streams() {
	type stream struct {
		node  string
		began record.Micros
	}
	next := map[stream]uint64{}
	for _, h := range j.on("ledgers/stream") {
		s := stream{h.Node, h.Began}
		if _, open := next[s]; !open {
			next[s], _ = strconv.ParseUint(h.query.Get("from"), 10, 64)
		}
		if j.lied(h.Node, h.Began, h.Ended) {
			continue // Some of its lines were left out.
		}
		if j.require(Streams, h.reply.Header != nil && h.reply.Header.Sequence == next[s], "ledger %d was next: %v", next[s], h); h.reply.Header != nil {
			next[s] = h.reply.Header.Sequence + 1
		}
	}
}
