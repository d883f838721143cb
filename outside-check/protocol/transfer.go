package protocol

import "slices"

// Transfer is the terms of one step of an append, with all that makes their id unique: section 12.
type Transfer struct {
	Append    Hash
	Place     uint16
	Initiator Key
	Terms     Terms
}

type Terms struct {
	Moves     []Move
	Expiry    uint64
	Reference []byte
}

type Move struct {
	From   Key
	To     Payee
	Asset  uint16
	Amount uint64
}

type Payee struct{ Account, Address *Key }

func (Payee) isChoice() {}

// Parties lists the accounts that must agree, in the order in which they first appear.
func (t Terms) Parties() (parties []Key) {
	for _, move := range t.Moves {
		for _, account := range []*Key{&move.From, move.To.Account} {
			if account != nil && !slices.Contains(parties, *account) {
				parties = append(parties, *account)
			}
		}
	}
	return parties
}

func (t Terms) outputs() (outputs []Output) {
	for _, move := range t.Moves {
		if move.To.Address != nil {
			outputs = append(outputs, Output{*move.To.Address, move.Asset, move.Amount})
		}
	}
	return outputs
}

func (t Terms) wellFormed(initiator Key) bool {
	return len(t.Moves) <= 4 && len(t.Reference) <= 64 && slices.Contains(t.Parties(), initiator) &&
		!slices.ContainsFunc(t.Moves, func(m Move) bool { return m.Amount == 0 || m.To.Account != nil && *m.To.Account == m.From })
}

// Payment is how the transfer is written in a ledger's events, and in a receipt.
func (t Transfer) Payment() *Payment {
	return &Payment{Expiry: t.Terms.Expiry, Outputs: t.Terms.outputs(), Reference: t.Terms.Reference,
		Later: &Later{2, Encode(t.Append, t.Place, t.Initiator, t.Terms.Moves)}}
}

func (t Transfer) ID(network Hash) Hash { return t.Payment().ID(network) }

// IsTransfer says whether the payment has the form that only a transfer may have.
func (p *Payment) IsTransfer() bool {
	return p.format() == 2 && len(p.Inputs) == 0 && len(p.Signers) == 0
}

// Transfer is nil unless the payment is exactly what some transfer is written as.
func (p *Payment) Transfer() *Transfer {
	var written struct {
		Append    Hash
		Place     uint16
		Initiator Key
		Moves     []Move
	}
	if !p.IsTransfer() || Decode(p.Later.Extension, &written) != nil {
		return nil
	}
	t := Transfer{written.Append, written.Place, written.Initiator, Terms{written.Moves, p.Expiry, p.Reference}}
	if !slices.Equal(t.Payment().Bytes(), p.Bytes()) {
		return nil
	}
	return &t
}
