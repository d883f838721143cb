package main

import (
	"cmp"
	"encoding/json"
	"maps"
	"strings"

	"trellis/outside-check/protocol"
	"trellis/outside-check/record"
)

// purse is one owner's money in one asset. The owner is a customer's id, or else an address.
type purse struct{ owner, asset string }

// move is a deposit, a payment within a firm, or a settled transfer, with what it did to each purse.
// Payments within a firm share the id of their append.
type move struct {
	id     string
	ledger uint64
	// When its ledger closed, and the last ledger that its firm knew when it decided.
	at, decided record.Micros
	// Whether a firm's record is behind it.
	isDeal bool
	change map[purse]int64
}

// reference is that of a remittance.
func (m *move) reference() string { return m.id[:min(len(m.id), 32)] }

type money struct {
	Asset  uint16
	Amount int64 `json:",string"`
}

// deal is a firm's part in a payment, as `trellis gateway records` decrypts it with the view key.
type deal struct {
	Decided int64 `json:"decided_ms"`
	Order   *struct {
		Payer          string
		Paid, Received money
		Purpose        struct{ Request, Capture string }
		To             struct{ Customer string }
	}
	Trade *struct {
		Customer    string
		Gives, Gets money
	}
	Credit *struct {
		Customer string
		Money    money
	}
}

// decision is a record. One that has no fields is printed as its name.
type decision struct {
	Deal *deal
	// A payment request or a hold.
	Intent *struct {
		Key      struct{ ID string }
		Lifetime int64 `json:"lifetime_ms"`
	}
}

func (d *decision) UnmarshalJSON(text []byte) error {
	if string(text) == `"ping"` {
		return nil
	}
	type fields decision
	return json.Unmarshal(text, (*fields)(d))
}

// deals gives all firms' deals, by the id of their transfer, or else of their append.
func (f *facts) deals() map[string][]*deal {
	all := map[string][]*deal{}
	for _, o := range f.Outcomes {
		if o.Of != ofRecords {
			continue
		}
		open, expiries := map[string]*deal{}, map[string]int64{}
		for text := range strings.Lines(o.Said) {
			var line struct {
				Append, Transfer, Outcome string
				Closed                    int64 `json:"close_time_ms"`
				Record                    *decision
			}
			switch err := json.Unmarshal([]byte(text), &line); {
			case err != nil || line.Record == nil && line.Outcome == "":
				f.flaws = append(f.flaws, "the view key of "+o.Node+" gave "+text)
			case line.Outcome != "":
				if line.Outcome != "settled" && line.Outcome != "repeated" {
					delete(open, line.Transfer)
				} else if d := open[line.Transfer]; d != nil && line.Outcome == "settled" {
					all[line.Transfer] = append(all[line.Transfer], d)
				}
			case line.Record.Intent != nil:
				expiries[line.Record.Intent.Key.ID] = line.Closed + line.Record.Intent.Lifetime
			case line.Record.Deal == nil:
			case line.Transfer == "":
				// One that reaches a ledger after its request or hold has expired moves nothing.
				purpose := line.Record.Deal.Order.Purpose
				if expiry, has := expiries[purpose.Request+purpose.Capture]; !has || line.Closed <= expiry {
					all[line.Append] = append(all[line.Append], line.Record.Deal)
				}
			case open[line.Transfer] == nil:
				open[line.Transfer] = line.Record.Deal
			}
		}
	}
	return all
}

// follow finds the moves of a chain. Whether a deal took effect, what went to addresses, and what each firm holds are the chain's word alone.
func (f *facts) follow(chain *protocol.Chain, owners map[protocol.Key]string) {
	code := func(asset uint16) string { return chain.Genesis.Assets[asset].Code }
	purseOf := func(o protocol.Output) purse {
		return purse{cmp.Or(owners[o.Owner], protocol.Address(o.Owner)), code(o.Asset)}
	}
	deals, sponsors, unswept := f.deals(), map[protocol.Key]string{}, map[purse]int64{}
	for n, payments := range chain.Payments {
		for _, p := range payments {
			begin := func() *move {
				f.moves = append(f.moves, &move{id: p.ID.String(), ledger: uint64(n), at: record.Micros(chain.Headers[n].CloseTime * 1000), change: map[purse]int64{}})
				return f.moves[len(f.moves)-1]
			}
			if action := p.Action(); action != nil {
				if action.Act.Open != nil {
					sponsors[action.Account] = action.Act.Open.Origin.Sponsor
				}
				for _, d := range deals[p.ID.String()] {
					begin().add(d, code)
				}
				continue
			}
			m := begin()
			for _, d := range deals[m.id] {
				m.add(d, code)
			}
			for _, input := range p.Inputs { // A sweep changes no balance, so any other spend of a deposit leaves its firm short.
				if o := chain.Outputs[input]; owners[o.Owner] != "" {
					unswept[purse{f.firmOf[owners[o.Owner]], code(o.Asset)}] -= int64(o.Amount)
				}
			}
			for _, o := range p.Outputs {
				if m.change[purseOf(o)] += int64(o.Amount); owners[o.Owner] != "" {
					unswept[purse{f.firmOf[owners[o.Owner]], code(o.Asset)}] += int64(o.Amount)
				}
			}
		}
		held := maps.Clone(unswept)
		for _, account := range chain.Accounts[n] {
			for _, balance := range account.Balances {
				held[purse{sponsors[account.Address], code(balance.Asset)}] += int64(balance.Amount)
			}
		}
		f.held = append(f.held, held)
	}
}

func (m *move) add(d *deal, code func(uint16) string) {
	m.isDeal = true
	enter := func(customer string, sign int64, sum money) {
		m.change[purse{customer, code(sum.Asset)}] += sign * sum.Amount
	}
	if o := d.Order; o != nil {
		m.decided = record.Micros(d.Decided * 1000)
		if enter(o.Payer, -1, o.Paid); o.To.Customer != "" {
			enter(o.To.Customer, 1, o.Received)
		}
	}
	if d.Trade != nil {
		enter(d.Trade.Customer, -1, d.Trade.Gives)
		enter(d.Trade.Customer, 1, d.Trade.Gets)
	}
	if d.Credit != nil {
		enter(d.Credit.Customer, 1, d.Credit.Money)
	}
}
