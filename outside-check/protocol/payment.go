package protocol

import (
	"errors"
	"slices"
)

type Output struct {
	Owner  Key
	Asset  uint16
	Amount uint64
}

type SupplyChange struct {
	Asset            uint16
	Issued, Redeemed uint64
}

// Span is the places of the inputs that a signature is for: from Start, and before End.
type Span struct{ Start, End uint8 }

type Payment struct {
	Expiry  uint64
	Inputs  []uint64
	Outputs []Output
	Changes []SupplyChange
	Signers []Key
	// One for each of several signers. Where there are none, each signer is for all the inputs.
	Spans      []Span
	Reference  []byte
	Signatures []Signature
	// Nil in format 1.
	Later *Later
}

// Later is what a payment has from format 2 on.
type Later struct {
	Format    byte
	Extension []byte
}

func (p *Payment) format() byte {
	if p.Later == nil {
		return 1
	}
	return p.Later.Format
}

func (p *Payment) span(signer int) Span {
	if len(p.Signers) == 1 || signer >= len(p.Spans) {
		return Span{0, byte(len(p.Inputs))}
	}
	return p.Spans[signer]
}

// spanCount is how many spans are written for so many signers.
func spanCount(signers byte) byte {
	if signers == 1 {
		return 0
	}
	return signers
}

// speaksFor says whether the owner signs for the input at a place, or is a joint address of which enough keys do, or is the
// account whose action this is.
func (p *Payment) speaksFor(owner Key, place int) bool {
	if a := p.Action(); a != nil && a.Account == owner {
		return true
	}
	signers := slices.Clone(p.Signers)
	for i, signer := range p.Signers {
		if span := p.span(i); place < int(span.Start) || place >= int(span.End) {
			signers = slices.DeleteFunc(signers, func(key Key) bool { return key == signer })
		}
	}
	sets, _ := p.extension()
	return slices.Contains(signers, owner) || slices.ContainsFunc(sets, func(set KeySet) bool {
		return Key(H("joint-address", set)) == owner && set.wellFormed() && set.metBy(signers)
	})
}

var errMalformed = errors.New("malformed payment")

// EndToEnd encodes the items without their count.
func EndToEnd[T any](items []T) []byte { return Encode(items)[4:] }

func (p *Payment) body() []byte {
	counts := []byte{p.format(), byte(len(p.Inputs)), byte(len(p.Outputs)), byte(len(p.Changes)), byte(len(p.Signers)), byte(len(p.Reference))}
	spans := make([]Span, spanCount(counts[4]))
	for i := range spans {
		spans[i] = p.span(i)
	}
	var extension []byte
	if p.Later != nil {
		extension = append(Encode(uint16(len(p.Later.Extension))), p.Later.Extension...)
	}
	return slices.Concat(counts, Encode(p.Expiry), EndToEnd(p.Inputs), EndToEnd(p.Outputs), EndToEnd(p.Changes),
		EndToEnd(p.Signers), EndToEnd(spans), p.Reference, extension)
}

func (p *Payment) Bytes() []byte { return append(p.body(), EndToEnd(p.Signatures)...) }

func (p *Payment) ID(network Hash) Hash { return HashBytes("payment", append(network[:], p.body()...)) }

func (p *Payment) WellSigned(id Hash) bool {
	for i, signer := range p.Signers {
		if !Verify(signer, id, p.Signatures[i]) {
			return false
		}
	}
	if a := p.Action(); a != nil && a.Mandate() != nil {
		return Verify(a.Mandate().Admin, a.Mandate().Digest(a.Account), a.Mandate().Signature)
	}
	return true
}

func readEach[T any](r *reader, count byte) []T {
	items := make([]T, count)
	for i := range items {
		r.read(&items[i])
	}
	return items
}

func (p *Payment) read(r *reader) {
	n := r.take(6)
	if r.failed = r.failed || n[0] == 0 || n[3] > 4 || n[4] > 16 || n[5] > 64; r.failed {
		return
	}
	*p = Payment{r.number(8), readEach[uint64](r, n[1]), readEach[Output](r, n[2]),
		readEach[SupplyChange](r, n[3]), readEach[Key](r, n[4]), readEach[Span](r, spanCount(n[4])), readEach[byte](r, n[5]), nil, nil}
	if n[0] > 1 {
		p.Later = &Later{n[0], r.take(int(r.number(2)))}
	}
	p.Signatures = readEach[Signature](r, n[4])
	r.failed = r.failed || p.isLong() && (n[0] != actionFormat || len(p.Later.Extension) > 61440)
}

// isLong says whether the extension is longer than any but an action's may be.
func (p *Payment) isLong() bool { return p.Later != nil && len(p.Later.Extension) > 1792 }

// ParsePayments divides bytes into whole payments.
func ParsePayments(bytes []byte) (payments []*Payment, err error) {
	for r := (&reader{rest: bytes}); len(r.rest) > 0; {
		p := new(Payment)
		if p.read(r); r.failed {
			return nil, errMalformed
		}
		payments = append(payments, p)
	}
	return payments, nil
}

func ParsePayment(bytes []byte) (*Payment, error) {
	payments, err := ParsePayments(bytes)
	if err != nil || len(payments) != 1 {
		return nil, errMalformed
	}
	return payments[0], nil
}

// ParseOutputs divides a chunk of the genesis.
func ParseOutputs(chunk []byte) (outputs []Output, err error) {
	err = Decode(append(Encode(uint32(len(chunk)/42)), chunk...), &outputs)
	return outputs, err
}
