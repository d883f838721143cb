package protocol

import (
	"math"
	"math/big"
	"slices"
)

// Rejection is a rule of section 3 or 12 that a payment breaks, with what the rule names.
type Rejection struct {
	Reason string
	Input  uint64
	Asset  uint16
	// Only for actions.
	Flaw      string
	Append    uint64
	Admission uint32
}

// Lasting says whether no later ledger can apply the payment either.
func (r Rejection) Lasting() bool {
	return !slices.Contains([]string{"too_early", "unknown_input", "supply_overflow", "unknown_asset", "missing_issuer", "newer_format",
		"below_minimum", "too_much_growth", "frozen", "too_many_frozen", "bare_transfer", "no_sponsor", "wrong_admission",
		"unknown_account", "wrong_account_key", "basis_ahead", "cannot_redeem"}, r.Reason)
}

// Faults lists every rule but that of signatures which a payment breaks in the ledger after `parent`, closing at `closeTime`.
// Inputs count as spent if a ledger up to `spentBy` has spent them, and as frozen if they are at the chain's end. Accounts
// are as the ledgers up to `spentBy` left them, and of their own rules only the first that fails is listed.
func (c *Chain) Faults(p *Payment, parent, spentBy, closeTime uint64) []Rejection {
	var faults []Rejection
	if closeTime > p.Expiry {
		faults = append(faults, Rejection{Reason: "expired"})
	} else if p.Expiry-closeTime > c.Genesis.Charter.MaxLifetime {
		faults = append(faults, Rejection{Reason: "too_early"})
	}
	hasOwnKeys := c.Rulebooks[parent].Charter.Protocol >= ownKeysProtocol
	switch isAction := p.format() == actionFormat; {
	case p.format() > actionFormat || isAction && c.Rulebooks[parent].Charter.Protocol < 2:
		return append(faults, Rejection{Reason: "newer_format"})
	case p.IsTransfer():
		return append(faults, Rejection{Reason: "bare_transfer"})
	case isAction:
		if flaw := p.flaw(c.Network); flaw != "" {
			return append(faults, Rejection{Reason: "bad_action", Flaw: flaw})
		}
		if open := p.Action().Act.Open; hasOwnKeys && open != nil && open.isForOtherHolder() {
			faults = append(faults, Rejection{Reason: "other_holder"})
		}
		if fault := c.actionFault(p, c.Maps[parent], spentBy, closeTime, hasOwnKeys); fault.Reason != "" {
			faults = append(faults, fault)
		}
	}
	if hasOwnKeys && p.hasAnybodysKey() {
		faults = append(faults, Rejection{Reason: "anybodys_key"})
	}
	faults = append(faultsOfForm(p, c.Rulebooks[parent].Assets), faults...)
	faults = append(faults, c.frozen.faults(p, c.Rulebooks[parent].Assets)...)
	var inputs []Output
	for place, input := range p.Inputs {
		if input >= c.Headers[parent].OutputCount {
			faults = append(faults, Rejection{Reason: "unknown_input", Input: input})
			continue
		}
		inputs = append(inputs, c.Outputs[input])
		if c.Spent(input, spentBy) {
			faults = append(faults, Rejection{Reason: "spent_input", Input: input})
		}
		if held := c.Outputs[input]; held.Amount > 0 && c.frozen[held.Asset][held.Owner] {
			faults = append(faults, Rejection{Reason: "frozen", Input: input})
		}
		if !p.speaksFor(c.Outputs[input].Owner, place) {
			faults = append(faults, Rejection{Reason: "wrong_owner", Input: input})
		}
	}
	if len(inputs) == len(p.Inputs) {
		faults = append(faults, imbalances(p, inputs)...)
	}
	for _, output := range p.Outputs {
		if c.Rulebooks[parent].Junk.tooSmall(output) && c.accounts.asOf(output.Owner, spentBy) == nil {
			faults = append(faults, Rejection{Reason: "below_minimum", Asset: output.Asset})
		}
	}
	for _, change := range p.Changes {
		if supplies := c.Supplies[spentBy]; int(change.Asset) < len(supplies) && change.Issued > math.MaxUint64-supplies[change.Asset] {
			faults = append(faults, Rejection{Reason: "supply_overflow", Asset: change.Asset})
		}
	}
	return faults
}

func faultsOfForm(p *Payment, assets []AssetRules) (faults []Rejection) {
	add := func(broken bool, rejection Rejection) {
		if broken {
			faults = append(faults, rejection)
		}
	}
	add(len(p.Inputs) == 0 && p.format() != actionFormat, Rejection{Reason: "no_inputs"})
	for i, input := range p.Inputs {
		add(slices.Contains(p.Inputs[:i], input), Rejection{Reason: "repeated_input", Input: input})
	}
	for _, output := range p.Outputs {
		add(output.Amount == 0, Rejection{Reason: "zero_amount"})
	}
	for i, change := range p.Changes {
		known := int(change.Asset) < len(assets)
		repeated := slices.ContainsFunc(p.Changes[:i], func(other SupplyChange) bool { return other.Asset == change.Asset })
		add(!known, Rejection{Reason: "unknown_asset", Asset: change.Asset})
		add(known && !assets[change.Asset].Issuer.metBy(p.Signers), Rejection{Reason: "missing_issuer", Asset: change.Asset})
		add(repeated, Rejection{Reason: "repeated_supply_change", Asset: change.Asset})
	}
	return faults
}

func imbalances(p *Payment, inputs []Output) (faults []Rejection) {
	left := map[uint16]*big.Int{}
	move := func(asset uint16, in, out uint64) {
		if left[asset] == nil {
			left[asset] = new(big.Int)
		}
		left[asset].Add(left[asset], new(big.Int).SetUint64(in)).Sub(left[asset], new(big.Int).SetUint64(out))
	}
	for _, input := range inputs {
		move(input.Asset, input.Amount, 0)
	}
	for _, output := range p.Outputs {
		move(output.Asset, 0, output.Amount)
	}
	for _, change := range p.Changes {
		if p.format() != actionFormat {
			move(change.Asset, change.Issued, change.Redeemed)
		}
	}
	for asset, amount := range left {
		if amount.Sign() != 0 {
			faults = append(faults, Rejection{Reason: "unbalanced", Asset: asset})
		}
	}
	return faults
}
