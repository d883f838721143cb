package protocol

import (
	"maps"
	"slices"
)

// JunkRules bound how fast each firm adds unspent outputs, and how small an output may be: sections 3 and 5.
type JunkRules struct {
	GrowthPerS  uint32   `json:"growth_per_s"`
	GrowthBurst uint32   `json:"growth_burst"`
	MinAmounts  []uint64 `json:"min_amounts"`
}

func (r JunkRules) wellFormed(assets int) bool {
	return (r.GrowthPerS == 0 || r.GrowthBurst >= 255) && len(r.MinAmounts) <= assets &&
		!slices.ContainsFunc(r.MinAmounts, func(amount uint64) bool { return amount >= 1<<53 })
}

func (r JunkRules) tooSmall(output Output) bool {
	return int(output.Asset) < len(r.MinAmounts) && output.Amount < r.MinAmounts[output.Asset]
}

// buckets has the level of each firm whose bucket is not empty, by the firm's name.
type buckets map[string]int64

func (all buckets) add(firm string, amount int64) {
	if all[firm] += amount; all[firm] <= 0 {
		delete(all, firm)
	}
}

func (all buckets) drain(rules JunkRules, elapsedMs uint64) {
	for firm, level := range all {
		all.add(firm, -int64(rules.GrowthPerS)*int64(min(elapsedMs, uint64(level/int64(rules.GrowthPerS)+1))))
	}
}

// admit says whether the payment fits the firm's bucket, and if so puts it in.
func (all buckets) admit(rules JunkRules, firm string, p *Payment) bool {
	if rules.GrowthPerS == 0 {
		return true
	}
	growth, size := int64(len(p.Outputs)-len(p.Inputs)), 1000*int64(rules.GrowthBurst)
	if a := p.Action(); a != nil && a.Act.Append != nil {
		growth += int64(a.Act.Append.movesToAddresses())
	}
	if growth == 1 {
		size *= 2
	}
	if growth > 0 && all[firm]+1000*growth > size {
		return false
	}
	all.add(firm, 1000*growth)
	return true
}

type firmLevel struct {
	Firm  string
	Level uint64
}

func (all buckets) inOrder() (list []firmLevel) {
	for _, firm := range slices.Sorted(maps.Keys(all)) {
		list = append(list, firmLevel{firm, uint64(all[firm])})
	}
	return list
}
