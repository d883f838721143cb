package protocol

import (
	"maps"
	"slices"
)

// The byte of an asset's decimals has this bit set if the asset is freezable: section 5.
const freezable = 128

// Freeze is an issuer's order. Frozen is 1 to freeze and 0 to thaw.
type Freeze struct {
	Asset  uint16
	Owner  Key
	Frozen uint8
}

func allFit(orders []Freeze) bool {
	return !slices.ContainsFunc(orders, func(f Freeze) bool { return f.Frozen > 1 })
}

// extension is what a payment of format 2, 3 or 4 lists. Bytes that do not fit the format list nothing.
func (p *Payment) extension() ([]KeySet, []Freeze) {
	if a := p.Action(); a != nil && a.Act.Append != nil {
		return nil, a.Act.Append.Freezes
	}
	var both struct {
		Sets    []KeySet
		Freezes []Freeze
	}
	switch {
	case p.format() == 2 && Decode(p.Later.Extension, &both.Sets) == nil:
	case p.format() == 3 && Decode(p.Later.Extension, &both) == nil && allFit(both.Freezes):
	default:
		return nil, nil
	}
	return both.Sets, both.Freezes
}

// frozen has the frozen owners of each asset that has any, as the payments applied so far have left them.
type frozen map[uint16]map[Key]bool

func (f frozen) apply(p *Payment) {
	_, orders := p.extension()
	for _, order := range orders {
		if f[order.Asset] == nil {
			f[order.Asset] = map[Key]bool{}
		}
		if f[order.Asset][order.Owner] = true; order.Frozen == 0 {
			delete(f[order.Asset], order.Owner)
		}
		if len(f[order.Asset]) == 0 {
			delete(f, order.Asset)
		}
	}
}

func (f frozen) faults(p *Payment, assets []AssetRules) (faults []Rejection) {
	_, orders := p.extension()
	if p.format() == 3 && len(orders) == 0 {
		return []Rejection{{Reason: "no_freeze"}}
	}
	added := map[uint16]int{}
	for _, order := range orders {
		added[order.Asset] += int(order.Frozen)
		switch {
		case int(order.Asset) >= len(assets):
			faults = append(faults, Rejection{Reason: "unknown_asset", Asset: order.Asset})
		case assets[order.Asset].Decimals < freezable:
			faults = append(faults, Rejection{Reason: "not_freezable", Asset: order.Asset})
		case !assets[order.Asset].Issuer.metBy(p.Signers):
			faults = append(faults, Rejection{Reason: "missing_issuer", Asset: order.Asset})
		case len(f[order.Asset])+added[order.Asset] > 65536:
			faults = append(faults, Rejection{Reason: "too_many_frozen", Asset: order.Asset})
		}
	}
	return faults
}

type frozenHash struct {
	Asset uint16
	Hash  Hash
}

func (f frozen) inOrder() (hashes []frozenHash) {
	for _, asset := range slices.Sorted(maps.Keys(f)) {
		hashes = append(hashes, frozenHash{asset, H("frozen", slices.SortedFunc(maps.Keys(f[asset]), compareKeys))})
	}
	return hashes
}

// From this version on, the state has the close time of each asset's last freeze: section 8.
const guardsProtocol = 4

type lastFreezes map[uint16]uint64

func (f lastFreezes) note(p *Payment, rules *Rulebook, closeTime uint64) {
	_, orders := p.extension()
	for _, order := range orders {
		if order.Frozen == 1 && rules.Charter.Protocol >= guardsProtocol {
			f[order.Asset] = closeTime
		}
	}
}

// begin counts the ledger that enacts that version as a freeze in every asset that can have one.
func (f lastFreezes) begin(before, after *Rulebook, closeTime uint64) {
	if before.Charter.Protocol < guardsProtocol {
		f.noteAll(after, closeTime)
	}
}

func (f lastFreezes) noteAll(rules *Rulebook, closeTime uint64) {
	for id, asset := range rules.Assets {
		if rules.Charter.Protocol >= guardsProtocol && asset.Decimals >= freezable {
			f[uint16(id)] = closeTime
		}
	}
}

// fault is that of the append's first guard that fails.
func (f lastFreezes) fault(a *Append, rules *Rulebook) Rejection {
	for _, step := range a.Steps {
		switch guard := step.Guard; {
		case guard == nil:
		case rules.Charter.Protocol < guardsProtocol:
			return Rejection{Reason: "newer_format"}
		case f[guard.Asset] > guard.Since:
			return Rejection{Reason: "freeze_since", Asset: guard.Asset}
		}
	}
	return Rejection{}
}

func (f lastFreezes) with(spent Hash) Hash {
	if len(f) == 0 {
		return spent
	}
	type entry struct {
		Asset     uint16
		CloseTime uint64
	}
	var entries []entry
	for _, asset := range slices.Sorted(maps.Keys(f)) {
		entries = append(entries, entry{asset, f[asset]})
	}
	return H("last-freezes", spent, entries)
}
