package protocol

import (
	"fmt"
	"slices"
)

// closing is the next ledger while its payments are applied: section 3, and "What a ledger does" in section 12.
type closing struct {
	*Chain
	moment
	inForce
	// How many of the batches' payments it has applied.
	count  uint32
	events []byte
	// The bytes of events that each firm's lanes have caused.
	used map[string]uint64
	// Outputs that went to accounts. They are marked as spent after the merge of pages.
	credited []uint64
}

// apply judges the next ledger's payments, and compares the outcome with the one that the ledger claims.
func (c *Chain) apply(payments []carried, claimed Bits, closeTime uint64) error {
	l := c.begin(closeTime)
	applied := newBits(len(payments))
	for i, next := range payments {
		id, fault := next.ID(c.Network), l.judge(next)
		if fault.Reason == "" {
			applied.Set(i)
			l.take(next, id)
			continue
		}
		if claimed.Has(i) && fault.Reason == "spent_input" {
			return fmt.Errorf("%w: payment %s, output %d", ErrDoubleSpend, id, fault.Input)
		}
		c.PassedOver[id] = append(c.PassedOver[id], fault)
	}
	if applied = append(applied, l.events...); !slices.Equal(applied, claimed) {
		return fmt.Errorf("%w: its bits and events are %x, and should be %x", ErrResults, claimed, applied)
	}
	c.mergePages()
	for _, number := range l.credited {
		c.spend(number, l.sequence)
	}
	return nil
}

func (c *Chain) begin(closeTime uint64) *closing {
	parent := c.Tip()
	l := &closing{Chain: c, moment: moment{parent + 1, closeTime}, inForce: inForce{c.Maps[parent], c.Rulebooks[parent]}, used: map[string]uint64{}}
	c.Supplies, c.Payments = append(c.Supplies, slices.Clone(c.Supplies[parent])), append(c.Payments, nil)
	c.buckets.drain(l.rules.Junk, closeTime-c.Headers[parent].CloseTime)
	l.expel()
	l.lapse()
	return l
}

// judge gives the first rule that the payment breaks. If there is none, its growth is now in its firm's bucket.
func (l *closing) judge(next carried) Rejection {
	if !next.WellSigned(next.ID(l.Network)) {
		return Rejection{Reason: "bad_signature"}
	}
	if faults := l.Faults(next.Payment, l.sequence-1, l.sequence, l.closeTime); len(faults) > 0 {
		return faults[0]
	}
	if !l.hasRoom(next) {
		return Rejection{Reason: "no_room_for_events"}
	}
	if !l.buckets.admit(l.rules.Junk, next.firm, next.Payment) {
		return Rejection{Reason: "too_much_growth"}
	}
	return Rejection{}
}

func (l *closing) room() uint64 { return min(16<<20, 49<<20-l.rules.Charter.MaxLedgerBytes) }

func (l *closing) hasRoom(next carried) bool {
	written, half := uint64(len(l.events)), l.room()/2
	return written < half || written < l.room() && l.used[next.firm] < half/uint64(len(l.Firms)) ||
		next.format() != actionFormat && !slices.ContainsFunc(next.Outputs, func(o Output) bool { return l.IsAccount(o.Owner) })
}

func (l *closing) take(next carried, id Hash) {
	before := len(l.events)
	l.count++
	l.frozen.apply(next.Payment)
	l.lastFreezes.note(next.Payment, l.rules, l.closeTime)
	for _, input := range next.Inputs {
		l.spend(input, l.sequence)
	}
	for _, change := range next.Changes {
		l.Supplies[l.sequence][change.Asset] += change.Issued - change.Redeemed
	}
	l.addLeaf(next.Payment, id)
	if action := next.Action(); action != nil {
		l.act(action, id, next.Changes, next.Signers)
	}
	l.used[next.firm] += uint64(len(l.events) - before)
}

func (l *closing) addLeaf(p *Payment, id Hash) {
	leaf := &Applied{p, id, l.sequence, uint64(len(l.Outputs))}
	l.Applied[id], l.Payments[l.sequence] = leaf, append(l.Payments[l.sequence], leaf)
	l.create(p.Outputs)
	for i, output := range p.Outputs {
		if a, place := l.accounts[output.Owner], uint8(i); a != nil {
			a.balances[output.Asset] += output.Amount
			l.credited = append(l.credited, leaf.FirstOutput+uint64(place))
			l.emit(Happening{Credited: &place})
		}
	}
}

func (l *closing) emit(what Happening) { l.events = append(l.events, Encode(Event{l.count, what})...) }
