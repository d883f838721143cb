package protocol

import (
	"regexp"
	"slices"
)

// Rulebook is the charter and the assets in force: section 5.
type Rulebook struct {
	Charter Charter
	Assets  []AssetRules
	Junk    JunkRules
	// Ceilings has the firms with their own max_firm_bytes.
	Ceilings map[string]uint64
}

type AssetRules struct {
	Code     string
	Decimals uint8
	Issuer   KeySet
}

type KeySet struct {
	Need uint8
	Keys []Key
}

type Amendment struct {
	AddAsset  *AssetRules
	SetIssuer *struct {
		Code     string
		Issuer   KeySet
		Replaces *KeySet
	}
	SetCharter   *Charter
	SetJunkRules *JunkRules
	SetCeilings  *Ceilings
}

func (Amendment) isChoice() {}

func (set KeySet) wellFormed() bool {
	for i := 1; i < len(set.Keys); i++ {
		if compareKeys(set.Keys[i-1], set.Keys[i]) >= 0 {
			return false
		}
	}
	return len(set.Keys) <= 16 && set.Need >= 1 && int(set.Need) <= len(set.Keys)
}

func (set KeySet) metBy(signers []Key) bool {
	missing := slices.DeleteFunc(slices.Clone(set.Keys), func(key Key) bool { return slices.Contains(signers, key) })
	return len(set.Keys)-len(missing) >= int(set.Need)
}

func (g *Genesis) firstRulebook() *Rulebook {
	r := &Rulebook{Charter: g.Charter}
	for _, asset := range g.Assets {
		r.Assets = append(r.Assets, AssetRules{asset.Code, asset.Decimals, KeySet{1, []Key{asset.Issuer}}})
	}
	return r
}

func (r *Rulebook) Hash() Hash {
	if len(r.Ceilings) == 0 {
		return H("rulebook", r.Charter, r.Assets, r.Junk)
	}
	return H("rulebook", r.Charter, r.Assets, r.Junk, listCeilings(r.Ceilings))
}

// asset is nil if no asset has that code.
func (r *Rulebook) asset(code string) *AssetRules {
	if i := slices.IndexFunc(r.Assets, func(a AssetRules) bool { return a.Code == code }); i >= 0 {
		return &r.Assets[i]
	}
	return nil
}

// outgoingIssuer is nil unless the change names the issuer that it replaces.
func (c Change) outgoingIssuer() *KeySet {
	if c.Amend == nil || c.Amend.SetIssuer == nil {
		return nil
	}
	return c.Amend.SetIssuer.Replaces
}

func (a *Amendment) incomingKeys() []Key {
	switch {
	case a.AddAsset != nil:
		return a.AddAsset.Issuer.Keys
	case a.SetIssuer != nil:
		return a.SetIssuer.Issuer.Keys
	}
	return nil
}

var codePattern = regexp.MustCompile(`^[A-Z0-9]{1,12}$`)

// amended is the rulebook that an amendment leaves, or nil if the amendment lapses.
func (r *Rulebook) amended(a *Amendment) *Rulebook {
	next := &Rulebook{r.Charter, slices.Clone(r.Assets), r.Junk, r.Ceilings}
	switch {
	case a.AddAsset != nil:
		added := *a.AddAsset
		if len(r.Assets) == 1024 || r.asset(added.Code) != nil || !codePattern.MatchString(added.Code) || added.Decimals%freezable > 18 || !added.Issuer.wellFormed() {
			return nil
		}
		next.Assets = append(next.Assets, added)
	case a.SetIssuer != nil:
		if r.asset(a.SetIssuer.Code) == nil || !a.SetIssuer.Issuer.wellFormed() {
			return nil
		}
		next.asset(a.SetIssuer.Code).Issuer = a.SetIssuer.Issuer
	case a.SetJunkRules != nil:
		if next.Junk = *a.SetJunkRules; !next.Junk.wellFormed(len(r.Assets)) {
			return nil
		}
	case a.SetCeilings != nil:
		next.Ceilings = a.SetCeilings.byFirm()
	default:
		if next.Charter = *a.SetCharter; !next.Charter.mayFollow(r.Charter) {
			return nil
		}
	}
	if !next.ceilingsWellFormed() {
		return nil
	}
	return next
}

func (c Charter) mayFollow(old Charter) bool {
	return c.MaxOpenSlots >= 1 && c.MaxOpenSlots <= 16 && slices.IsSorted([]uint64{1 << 20, c.MaxFirmBytes, c.MaxLedgerBytes, 48 << 20}) &&
		c.MaxLifetime == old.MaxLifetime && c.Window() == old.Window() && c.Protocol >= old.Protocol && c.Protocol-old.Protocol <= 1
}
