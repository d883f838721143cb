package main

import (
	"crypto/ed25519"
	"fmt"
	"sync"

	"trellis/outside-check/protocol"
)

// A purse is the account of the lying partner, with what it has read of the ledgers.
type purse struct {
	t       *trial
	account protocol.Key

	writing sync.Mutex
	basis   protocol.Basis

	reading sync.Mutex
	last    protocol.Header
	settled map[protocol.Hash]bool
}

// openPurse gives firm c an account, with 900,000.00 of each asset.
func (t *trial) openPurse() *purse {
	origin, admin := protocol.Origin{Sponsor: "c"}, value(t.AdminSecret(t.Firms[2]))
	p := &purse{t: t, account: origin.Address(t.Hash), settled: map[protocol.Hash]bool{}}
	mandate := protocol.Mandate{Name: "c", Key: public(crook), Admin: public(admin)}
	digest := mandate.Digest(p.account)
	mandate.Signature = protocol.Signature(ed25519.Sign(admin, digest[:]))
	p.act(protocol.Act{Open: &protocol.Opening{Origin: origin, Mandate: mandate}})
	t.pay(t.Nodes[2], p.account, usd, 900_000_00)
	t.pay(t.Nodes[2], p.account, kes, 900_000_00)
	return p
}

// act returns when a ledger has the action.
func (p *purse) act(act protocol.Act) protocol.Hash {
	for {
		signed := p.t.sign(protocol.Action{Account: p.account, Act: act}.Draft(expiry(lifetime/2)), crook)
		answer := await("a partner's action ended", func() reply { return p.t.send(p.t.Nodes[2], signed) }, func(r reply) bool {
			staged(r.Status != "rejected", "a partner's action got %v", r)
			return r.Status == "confirmed" || r.Status == "expired"
		})
		if answer.Status == "confirmed" {
			return signed.ID(p.t.Hash)
		}
	}
}

func (p *purse) append(steps ...protocol.Step) protocol.Hash {
	p.writing.Lock()
	defer p.writing.Unlock()
	id := p.act(protocol.Act{Append: &protocol.Append{Basis: p.basis, Steps: steps}})
	p.basis = p.basis.After(id, nil)
	return id
}

func (p *purse) initiate(all ...protocol.Terms) (transfers []protocol.Transfer) {
	var steps []protocol.Step
	for _, terms := range all {
		steps = append(steps, protocol.Step{Initiate: &terms})
	}
	id := p.append(steps...)
	for place, terms := range all {
		transfers = append(transfers, protocol.Transfer{Append: id, Place: uint16(place), Initiator: p.account, Terms: terms})
	}
	return transfers
}

func (p *purse) authorize(transfers ...protocol.Transfer) {
	var steps []protocol.Step
	for _, x := range transfers {
		steps = append(steps, protocol.Step{Authorize: &protocol.Authorization{Transfer: x.ID(p.t.Hash), Initiator: x.Initiator, Expiry: expiry(lifetime / 2)}})
	}
	p.append(steps...)
}

// fate reads the new ledgers, and says whether one has settled the transfer, and whether that is final.
func (p *purse) fate(x protocol.Transfer) (settled, final bool) {
	p.reading.Lock()
	defer p.reading.Unlock()
	for newest := status(p.t.Nodes[2]).Applied; p.last.Sequence < newest; {
		var ledger protocol.Ledger
		must(protocol.Decode(p.t.fetch(p.t.Nodes[2], fmt.Sprintf("/v1/ledgers/%d/raw", p.last.Sequence+1)), &ledger))
		for _, effect := range value(ledger.Effects()) {
			if effect.Settled != nil {
				p.settled[effect.Leaf.ID] = true
			}
		}
		p.last = ledger.Header
	}
	settled = p.settled[x.ID(p.t.Hash)]
	return settled, settled || p.last.CloseTime > x.Terms.Expiry
}

// settles waits until the transfer has settled or expired.
func (p *purse) settles(x protocol.Transfer) (settled bool) {
	require(within(patience, func() (final bool) { settled, final = p.fate(x); return }), "a transfer was open for two minutes: %v", x)
	return settled
}

func (p *purse) countSettled(transfers ...protocol.Transfer) (count int) {
	for _, x := range transfers {
		if p.settles(x) {
			count++
		}
	}
	return count
}
