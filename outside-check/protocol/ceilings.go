package protocol

import (
	"maps"
	"slices"
)

// Ceilings is the encoded form of the firms' own ceilings, in rising order of their names: section 5.
type Ceilings struct{ Entries []Ceiling }

type Ceiling struct {
	Firm  string
	Bytes uint64
}

func (c *Ceilings) read(r *reader) {
	r.read(&c.Entries)
	for i := 1; i < len(c.Entries); i++ {
		r.failed = r.failed || c.Entries[i-1].Firm >= c.Entries[i].Firm
	}
}

func listCeilings(byFirm map[string]uint64) (c Ceilings) {
	for _, firm := range slices.Sorted(maps.Keys(byFirm)) {
		c.Entries = append(c.Entries, Ceiling{firm, byFirm[firm]})
	}
	return c
}

func (c *Ceilings) byFirm() map[string]uint64 {
	all := map[string]uint64{}
	for _, entry := range c.Entries {
		all[entry.Firm] = entry.Bytes
	}
	return all
}

func (r *Rulebook) ceilingOf(firm string) uint64 {
	if own, has := r.Ceilings[firm]; has {
		return own
	}
	return r.Charter.MaxFirmBytes
}

func (r *Rulebook) ceilingsWellFormed() bool {
	for firm, bytes := range r.Ceilings {
		if !namePattern.MatchString(firm) || bytes < 1<<20 || bytes > r.Charter.MaxLedgerBytes {
			return false
		}
	}
	return true
}

func (n Notice) setsCeilings() bool {
	return slices.ContainsFunc([]*SignedEdit{n.Edit, n.MoreApprovals}, func(e *SignedEdit) bool {
		return e != nil && e.Edit.Change.Amend != nil && e.Edit.Change.Amend.SetCeilings != nil
	})
}
