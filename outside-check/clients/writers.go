package clients

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"trellis/outside-check/protocol"
	"trellis/outside-check/record"
)

// writer is the memory of a program that decides numbered orders, one in each append. It takes the lowest that it has neither
// read in the log nor in flight. A copy of it takes the same, so only the ledger keeps an order from being decided twice.
type writer struct {
	// How many of the log's appends it has read, and the key that the account then had.
	read     int
	key      protocol.Key
	inFlight []decision
}

type decision struct {
	id    protocol.Hash
	order uint64
}

type posted struct {
	decision
	after protocol.Basis
}

const mostInFlight = 100

func (w writer) snapshot() writer { return writer{w.read, w.key, slices.Clone(w.inFlight)} }

// release stops naming an append, which may still be accepted.
func (w *writer) release(id protocol.Hash) {
	w.inFlight = slices.DeleteFunc(w.inFlight, func(d decision) bool { return d.id == id })
}

func (h *holder) basis(count int) protocol.Basis {
	if count == 0 {
		return protocol.Basis{}
	}
	return h.log[count-1].after
}

func (h *holder) catchUp(w *writer) *writer {
	for _, accepted := range h.log[w.read:] {
		w.release(accepted.id)
	}
	w.read, w.key = len(h.log), h.mandate.Key
	return w
}

// nextWriter is mostly the holder's own, up to date. Otherwise it has just been restored, or is the clone.
func (h *holder) nextWriter() *writer {
	switch roll := rand.IntN(100); {
	case roll < 2:
		h.writer = h.backup.snapshot()
		return &h.writer
	case roll < 5:
		h.clone = h.catchUp(&h.writer).snapshot()
		return &h.clone
	case roll < 8:
		return &h.clone
	case roll < 10:
		return h.catchUp(&h.clone)
	case roll < 12:
		h.backup = h.writer.snapshot()
	case roll < 16 && len(h.writer.inFlight) > 0:
		h.writer.release(pick(h.writer.inFlight).id)
	}
	return h.catchUp(&h.writer)
}

// begin is an append with all that the writer knows, and with no steps yet.
func (h *holder) begin(w *writer) (next *protocol.Append, order uint64) {
	next = &protocol.Append{Basis: h.basis(w.read)}
	taken := map[uint64]bool{}
	for _, accepted := range h.log[:w.read] {
		taken[accepted.order] = true
	}
	for _, sent := range w.inFlight {
		taken[sent.order], next.Names = true, append(next.Names, protocol.Short(sent.id))
	}
	for taken[order] {
		order++
	}
	slices.SortFunc(next.Names, protocol.CompareShort)
	padding := 0
	if rand.IntN(100) == 0 {
		padding = 50_000
	}
	next.Records = record.Deciding(order, padding)
	return next, order
}

// write sends one append until it has a final answer. Some are held back, so that later ones and authorizations overtake them.
func (c *Clients) write(ctx context.Context, h *holder) {
	w, p := c.nextAppend(h)
	if p == nil {
		return
	}
	id := p.ID(c.network.Hash)
	c.tellParties(p.Action(), id)
	if rand.IntN(5) == 0 {
		time.Sleep(rand.N(500 * time.Millisecond))
	}
	if c.persist(ctx, p, nil, waitQuery).Status != "confirmed" {
		h.lock.Lock()
		defer h.lock.Unlock()
		w.release(id)
	}
}

// nextAppend gives no payment if the writer that is drawn has not yet read of the account.
func (c *Clients) nextAppend(h *holder) (*writer, *protocol.Payment) {
	h.lock.Lock()
	defer h.lock.Unlock()
	w := h.nextWriter()
	if w.key == (protocol.Key{}) {
		return nil, nil
	}
	// One that was refused after a copy was made stays in that copy's memory, until it is given up here.
	w.inFlight = w.inFlight[max(0, len(w.inFlight)-mostInFlight):]
	next, order := h.begin(w)
	steps := min(len(h.todo), 64)
	next.Steps, h.todo = slices.Concat(h.todo[:steps], c.drawSteps(h)), h.todo[steps:]
	p := protocol.Action{Account: h.address, Act: protocol.Act{Append: next}}.Draft(c.expiry(c.lifetime()/4), w.key)
	if rand.IntN(20) == 0 {
		p.Changes = []protocol.SupplyChange{{Asset: anyAsset(), Issued: rand.Uint64N(1000), Redeemed: rand.Uint64N(500)}}
		p.Signers = append(p.Signers, c.wallets.issuer)
	}
	w.inFlight = append(w.inFlight, decision{p.ID(c.network.Hash), order})
	return w, p
}
