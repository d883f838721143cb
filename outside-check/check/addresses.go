package check

import (
	"bytes"
	"encoding/csv"
	"slices"
	"strconv"

	"trellis/outside-check/protocol"
)

// books is the chain by address.
type books struct {
	*judge
	owned   map[string][]uint64
	entries map[string][]entry
	// The payment that an address and a cursor stand for.
	cursors map[[2]string]protocol.Hash
}

// entry is what a payment did to an address. The genesis is an entry without a payment.
type entry struct {
	Ledger    uint64
	Payment   protocol.Hash
	Movements []movement
}

type movement struct {
	Asset           uint16
	Spent, Received uint64 `json:",string"`
}

type balance struct {
	Asset   uint16
	Amount  uint64 `json:",string"`
	Outputs int
}

func (j *judge) books() *books {
	b := &books{judge: j, owned: map[string][]uint64{}, entries: map[string][]entry{}}
	for number := range j.chain.Headers[0].OutputCount {
		b.enter(0, protocol.Hash{}, number, false)
	}
	for _, p := range slices.Concat(j.chain.Payments...) {
		for _, signer := range p.Signers {
			b.open(protocol.Address(signer), p.Ledger, p.ID)
		}
		for _, input := range p.Inputs {
			b.enter(p.Ledger, p.ID, input, true)
		}
		for i := range p.Outputs {
			b.enter(p.Ledger, p.ID, p.FirstOutput+uint64(i), false)
		}
	}
	b.learnCursors()
	return b
}

// open gives the address' entry for the payment that is being entered.
func (b *books) open(address string, ledger uint64, id protocol.Hash) *entry {
	if entries := b.entries[address]; len(entries) == 0 || entries[len(entries)-1].Payment != id {
		b.entries[address] = append(entries, entry{Ledger: ledger, Payment: id})
	}
	return &b.entries[address][len(b.entries[address])-1]
}

func (b *books) enter(ledger uint64, id protocol.Hash, number uint64, spent bool) {
	output := b.outputInfo(number)
	moves := &b.open(output.Owner, ledger, id).Movements
	i, found := slices.BinarySearchFunc(*moves, output.Asset, func(m movement, asset uint16) int { return int(m.Asset) - int(asset) })
	if !found {
		*moves = slices.Insert(*moves, i, movement{Asset: output.Asset})
	}
	if spent {
		(*moves)[i].Spent += output.Amount
	} else {
		(*moves)[i].Received += output.Amount
		b.owned[output.Owner] = append(b.owned[output.Owner], number)
	}
}

func (b *books) unspent(address string, asOf uint64) (outputs []outputInfo) {
	for _, number := range b.owned[address] {
		if number < b.chain.Headers[asOf].OutputCount && !b.chain.Spent(number, asOf) {
			outputs = append(outputs, b.outputInfo(number))
		}
	}
	return outputs
}

func (b *books) held(address string, asOf uint64) []balance {
	balances := make([]balance, len(b.chain.Genesis.Assets))
	for _, output := range b.unspent(address, asOf) {
		sum := &balances[output.Asset]
		*sum = balance{output.Asset, sum.Amount + output.Amount, sum.Outputs + 1}
	}
	return slices.DeleteFunc(balances, func(b balance) bool { return b.Outputs == 0 })
}

func (b *books) balances(h *heard, asOf uint64) (got, want any) {
	return parse[struct{ Balances []balance }](b.judge, h).Balances, b.held(h.subject, asOf)
}

// statement compares the closing balances of one for all time. The clients' assets have no decimals.
func (b *books) statement(h *heard, asOf uint64) (got, want any) {
	closing, held := map[string]string{}, map[string]string{}
	rows, _ := csv.NewReader(bytes.NewReader(h.Bytes)).ReadAll()
	for _, row := range rows {
		if len(row) >= 8 && row[1] == "closing" && row[7] != "0" {
			closing[row[0]] = row[7]
		}
	}
	for _, balance := range b.held(h.subject, asOf) {
		held[b.chain.Genesis.Assets[balance.Asset].Code] = strconv.FormatUint(balance.Amount, 10)
	}
	return closing, held
}
