package protocol

import "errors"

// Event is what a ledger did besides applying payments: section 12.
type Event struct {
	// How many of its batches' payments the ledger had applied by then.
	After uint32
	What  Happening
}

type Happening struct {
	Settled *Payment
	Ended   *Ended
	// A place among the outputs of the last leaf.
	Credited *uint8
	Expelled *Key
}

func (Happening) isChoice() {}

type Ended struct {
	Transfer Hash
	Outcome  Outcome
	Accounts []Key
}

type Outcome uint8

const (
	Settled Outcome = iota
	Cancelled
	Lapsed
	Repeated
	NoRoom
	Expelled
	Frozen
	Unfunded
	BelowMinimum
)

var outcomes = []string{"settled", "cancelled", "lapsed", "repeated", "no_room", "expelled", "frozen", "unfunded", "below_minimum"}

func (o Outcome) String() string { return outcomes[o] }

// Effect is a payment that a ledger applied, or one of its events.
type Effect struct {
	// Set for an applied payment and for a settled transfer.
	Leaf *Applied
	// Empty for an applied payment.
	Happening
}

// Effects lists what the ledger says that it did, in order. It needs no state, and checks no rule.
func (l *Ledger) Effects() (effects []Effect, err error) {
	applied, events, err := l.AppliedAndEvents()
	if err != nil {
		return nil, err
	}
	next := l.Header.OutputCount
	for i := 0; i <= len(applied); i++ {
		for ; len(events) > 0 && int(events[0].After) == i; events = events[1:] {
			effects = append(effects, Effect{l.leaf(events[0].What.Settled), events[0].What})
		}
		if i < len(applied) {
			effects = append(effects, Effect{Leaf: l.leaf(applied[i])})
		}
	}
	if len(events) > 0 {
		return nil, errors.New("its events are out of order")
	}
	for i := len(effects) - 1; i >= 0; i-- {
		if leaf := effects[i].Leaf; leaf != nil {
			next -= uint64(len(leaf.Outputs))
			leaf.FirstOutput = next
		}
	}
	return effects, nil
}

func (l *Ledger) leaf(p *Payment) *Applied {
	if p == nil {
		return nil
	}
	return &Applied{Payment: p, ID: p.ID(l.Value.Network), Ledger: l.Header.Sequence}
}

// AppliedAndEvents reads the results.
func (l *Ledger) AppliedAndEvents() (applied []*Payment, events []Event, err error) {
	count := 0
	for _, batch := range l.Batches {
		payments, err := ParsePayments(batch.Payments)
		if err != nil {
			return nil, nil, err
		}
		for _, p := range payments {
			if l.Results.Applied.Has(count) {
				applied = append(applied, p)
			}
			count++
		}
	}
	r := reader{rest: l.Results.Applied}
	for r.take((count + 7) / 8); len(r.rest) > 0 && !r.failed; {
		var event Event
		r.read(&event)
		if ended := event.What.Ended; ended != nil && (ended.Outcome == Settled || ended.Outcome > BelowMinimum) {
			return nil, nil, errEncoding
		}
		events = append(events, event)
	}
	if r.failed {
		return nil, nil, errEncoding
	}
	return applied, events, nil
}
