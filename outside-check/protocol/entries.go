package protocol

import "slices"

// entry is an open initiation or authorization: section 12.
type entry struct {
	id, key Hash
	serial  uint32
	expiry  uint64
	// Nil in an authorization.
	transfer *Transfer
}

func (a *account) isLive(id Hash, closeTime uint64) bool {
	e, has := a.entries[id]
	return has && a.keeps(e, closeTime)
}

func (a *account) keeps(e entry, closeTime uint64) bool {
	return e.serial == a.mandate().Serial && closeTime <= e.expiry
}

func (a *account) entriesOver(closeTime uint64) (over []entry) {
	for _, e := range a.entries {
		if !a.keeps(e, closeTime) {
			over = append(over, e)
		}
	}
	return over
}

func (all accounts) entriesOfSponsor(origin Origin) (count int) {
	for _, a := range all {
		if a.origin.Sponsor == origin.Sponsor && a.origin.Admission == origin.Admission {
			count += len(a.entries)
		}
	}
	return count
}

func byRisingKeys(x, y entry) int { return compareKeys(x.key, y.key) }

// hashEntries takes entries whose keys agree in their first `depth` hexadecimal digits.
func hashEntries(entries []entry, depth int) Hash {
	if len(entries) == 0 {
		return Hash{}
	}
	if len(entries) <= 16 {
		slices.SortFunc(entries, byRisingKeys)
		fields := []any{uint32(len(entries))}
		for _, e := range entries {
			fields = append(fields, e.id, e.serial, e.expiry, e.transfer != nil)
		}
		return H("entry-leaf", fields...)
	}
	var byDigit [16][]entry
	for _, e := range entries {
		digit := e.key[depth/2] >> (4 - depth%2*4) & 15
		byDigit[digit] = append(byDigit[digit], e)
	}
	var branches [16]Hash
	for digit, part := range byDigit {
		branches[digit] = hashEntries(part, depth+1)
	}
	return H("entry-branch", branches)
}
