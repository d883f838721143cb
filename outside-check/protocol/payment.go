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

type Payment struct {
	Expiry     uint64
	Inputs     []uint64
	Outputs    []Output
	Changes    []SupplyChange
	Signers    []Key
	Reference  []byte
	Signatures []Signature
}

var errMalformed = errors.New("malformed payment")

// EndToEnd encodes the items without their count.
func EndToEnd[T any](items []T) []byte { return Encode(items)[4:] }

func (p *Payment) body() []byte {
	counts := []byte{1, byte(len(p.Inputs)), byte(len(p.Outputs)), byte(len(p.Changes)), byte(len(p.Signers)), byte(len(p.Reference))}
	return slices.Concat(counts, Encode(p.Expiry), EndToEnd(p.Inputs), EndToEnd(p.Outputs), EndToEnd(p.Changes),
		EndToEnd(p.Signers), p.Reference)
}

func (p *Payment) Bytes() []byte { return append(p.body(), EndToEnd(p.Signatures)...) }

func (p *Payment) ID(network Hash) Hash { return HashBytes("payment", append(network[:], p.body()...)) }

func (p *Payment) WellSigned(id Hash) bool {
	for i, signer := range p.Signers {
		if !Verify(signer, id, p.Signatures[i]) {
			return false
		}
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

// ParsePayments divides bytes into whole payments.
func ParsePayments(bytes []byte) (payments []*Payment, err error) {
	for r := (&reader{rest: bytes}); len(r.rest) > 0; {
		n := r.take(6)
		if r.failed || n[0] != 1 || n[3] > 4 || n[4] > 16 || n[5] > 64 {
			return nil, errMalformed
		}
		payments = append(payments, &Payment{r.number(8), readEach[uint64](r, n[1]), readEach[Output](r, n[2]),
			readEach[SupplyChange](r, n[3]), readEach[Key](r, n[4]), readEach[byte](r, n[5]), readEach[Signature](r, n[4])})
		if r.failed {
			return nil, errMalformed
		}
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
