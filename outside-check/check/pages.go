package check

import (
	"slices"
	"strconv"

	"trellis/outside-check/protocol"
)

// promiseOf tells a first page, which is a read like any other, from one that a client was led to.
func promiseOf(h *heard) Promise {
	if h.route != "ledgers/stream" && (h.query.Has("from") || h.query.Has("cursor")) {
		return Paging
	}
	return Reads
}

func (h *heard) parameter(name string) uint64 {
	value, _ := strconv.ParseUint(h.query.Get(name), 10, 64)
	return value
}

// page cuts a list to the request's limit.
func page[T any](h *heard, all []T) (shown, rest []T) {
	limit := min(h.parameter("limit"), uint64(len(all)))
	return all[:limit], all[limit:]
}

func fromOn[T any](h *heard, all []T) []T { return all[min(h.parameter("from"), uint64(len(all))):] }

func (j *judge) headerPage(h *heard, asOf uint64) (got, want any) {
	want, _ = page(h, fromOn(h, j.chain.Headers[:asOf+1]))
	return parse[struct{ Headers []protocol.Header }](j, h).Headers, want
}

func (j *judge) paymentPage(h *heard, asOf uint64) (got, want any) {
	var infos []paymentInfo
	shown, rest := page(h, fromOn(h, j.chain.Payments[min(h.number(), asOf)]))
	for _, p := range shown {
		infos = append(infos, j.paymentInfo(p))
	}
	body := parse[struct {
		Payments []paymentInfo
		Next     *uint64
	}](j, h)
	j.require(Paging, len(rest) == 0 || body.Next != nil && *body.Next == h.parameter("from")+uint64(len(shown)), "next is not the next: %v", h)
	return body.Payments, infos
}

func (b *books) outputs(h *heard, asOf uint64) (got, want any) {
	shown, rest := page(h, slices.DeleteFunc(b.unspent(h.subject, asOf), func(o outputInfo) bool { return o.Number < h.parameter("from") }))
	body := parse[struct {
		Outputs []outputInfo
		Next    *uint64
	}](b.judge, h)
	leadsOn := len(rest) == 0 || body.Next != nil && shown[len(shown)-1].Number < *body.Next && *body.Next <= rest[0].Number
	b.require(Paging, leadsOn, "next misses an output, or repeats one: %v", h)
	return body.Outputs, shown
}

type historyPage struct {
	Entries []struct {
		entry
		Cursor string
	}
	More bool
}

// learnCursors requires a cursor to stand for one entry, whichever node gave it.
func (b *books) learnCursors() {
	b.cursors = map[[2]string]protocol.Hash{}
	for _, h := range b.on("addresses/*/history") {
		for _, e := range parse[historyPage](b.judge, h).Entries {
			key := [2]string{h.subject, e.Cursor}
			payment, seen := b.cursors[key]
			b.require(Paging, !seen || payment == e.Payment, "%s stood for %s before: %v", e.Cursor, payment, h)
			b.cursors[key] = e.Payment
		}
	}
}

func (b *books) history(h *heard, asOf uint64) (got, want any) {
	entries := slices.Clone(b.entries[h.subject])
	if h.query.Get("order") != "oldest" {
		slices.Reverse(entries)
	}
	if h.query.Has("cursor") {
		last, known := b.cursors[[2]string{h.subject, h.query.Get("cursor")}]
		if !known {
			return nil, nil // A liar gave it.
		}
		entries = entries[1+slices.IndexFunc(entries, func(e entry) bool { return e.Payment == last }):]
	}
	shown, rest := page(h, slices.DeleteFunc(entries, func(e entry) bool { return e.Ledger > asOf }))
	body := parse[historyPage](b.judge, h)
	b.require(Paging, body.More == (len(rest) > 0), "%d more entries follow: %v", len(rest), h)
	var listed []entry
	for _, e := range body.Entries {
		listed = append(listed, e.entry)
	}
	return listed, shown
}
