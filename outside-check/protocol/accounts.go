package protocol

import (
	"maps"
	"slices"
)

// account is one of section 12. It remembers which ledger made each change, so that an answer can be judged as of its own ledger.
type account struct {
	address Key
	origin  Origin
	urls    []string
	after   LedgerName
	// The first mandate opened it.
	mandates []dated[Mandate]
	log      []dated[accepted]
	// The ledger that expelled it, or 0.
	expelledIn uint64
	balances   map[uint16]uint64
	entries    map[Hash]entry
}

type dated[T any] struct {
	item   T
	ledger uint64
}

// upTo gives the part of a list that ledgers up to `ledger` made.
func upTo[T any](list []dated[T], ledger uint64) []dated[T] {
	end := len(list)
	for end > 0 && list[end-1].ledger > ledger {
		end--
	}
	return list[:end]
}

// accepted is an append in a log, with the basis that the log has after it.
type accepted struct {
	id    Hash
	names []ShortID
	after Basis
}

func (a *account) mandate() Mandate { return a.mandates[len(a.mandates)-1].item }

func (a *account) expelledBy(ledger uint64) bool { return a.expelledIn != 0 && a.expelledIn <= ledger }

func (a *account) basis(count int) Basis {
	if count == 0 {
		return Basis{}
	}
	return a.log[count-1].item.after
}

type accounts map[Key]*account

func (all accounts) inOrder() []*account {
	return slices.SortedFunc(maps.Values(all), func(a, b *account) int { return compareKeys(a.address, b.address) })
}

// asOf is nil unless a ledger up to this one has opened the account.
func (all accounts) asOf(address Key, ledger uint64) *account {
	if a := all[address]; a != nil && a.mandates[0].ledger <= ledger {
		return a
	}
	return nil
}

// IsAccount says whether any ledger has opened an account at the address.
func (c *Chain) IsAccount(address Key) bool { return c.accounts[address] != nil }

// actionFault is the first rule of section 12 that a well-formed action breaks, after what ledgers up to `asOf` did. It is
// zero if there is none. Balances and freezes count as they are at the chain's end.
func (c *Chain) actionFault(p *Payment, m *TrustMap, asOf, closeTime uint64, canRecover bool) Rejection {
	action := p.Action()
	a := c.accounts.asOf(action.Account, asOf)
	switch {
	case action.Act.Open != nil && a != nil:
		return Rejection{Reason: "already_done"}
	case action.Act.Open != nil:
		return c.accounts.openingFault(action.Act.Open, m, asOf)
	case a == nil:
		return Rejection{Reason: "unknown_account"}
	}
	mandates := upTo(a.mandates, asOf)
	present, fault := mandates[len(mandates)-1].item, Rejection{}
	admins := m.actingAdmins(p.Signers)
	hasQuorum := canRecover && admins != nil && (action.Act.Rekey == nil || slices.Contains(admins, action.Act.Rekey.Admin))
	if next := action.Act.Rekey; next != nil {
		fault = a.rekeyFault(present, *next, m, asOf, hasQuorum)
	} else {
		fault = a.logFault(p.ID(c.Network), action.Act.Append, asOf)
		if fault.Reason == "" {
			fault = c.lastFreezes.fault(action.Act.Append, c.Rulebooks[min(asOf, c.Tip())])
		}
	}
	if fault.Reason != "" {
		return fault
	}
	if !(hasQuorum && a.lacksNoKey(p, closeTime)) && !slices.Contains(p.Signers, present.Key) {
		return Rejection{Reason: "wrong_account_key"}
	}
	for _, change := range p.Changes {
		short := change.Redeemed > change.Issued && change.Redeemed-change.Issued > a.balances[change.Asset]
		if change.Redeemed > 0 && (short || c.frozen[change.Asset][a.address]) {
			return Rejection{Reason: "cannot_redeem", Asset: change.Asset}
		}
	}
	return Rejection{}
}

func (m *TrustMap) hasAdmin(firm string, admin Key) bool {
	return m.Firm(firm) != nil && m.Firm(firm).Admin == admin
}

func (all accounts) openingFault(open *Opening, m *TrustMap, asOf uint64) Rejection {
	var admission uint32
	var names []string
	for address, a := range all {
		if all.asOf(address, asOf) == nil || a.origin.Sponsor != open.Origin.Sponsor {
			continue
		} else if a.expelledBy(asOf) {
			admission = max(admission, a.origin.Admission+1)
		} else {
			names = append(names, a.mandate().Name)
		}
	}
	switch {
	case !m.hasAdmin(open.Origin.Sponsor, open.Mandate.Admin):
		return Rejection{Reason: "no_sponsor"}
	case open.Origin.Admission != admission:
		return Rejection{Reason: "wrong_admission", Admission: admission}
	case len(names) >= 32:
		return Rejection{Reason: "too_many_accounts"}
	case slices.Contains(names, open.Mandate.Name):
		return Rejection{Reason: "account_name"}
	}
	return Rejection{}
}

func (a *account) rekeyFault(present, next Mandate, m *TrustMap, asOf uint64, hasQuorum bool) Rejection {
	switch {
	case next.Serial <= present.Serial:
		return Rejection{Reason: "already_done"}
	case next.Name != present.Name:
		return Rejection{Reason: "account_name"}
	case a.expelledBy(asOf) && !hasQuorum, !a.expelledBy(asOf) && !m.hasAdmin(a.origin.Sponsor, next.Admin):
		return Rejection{Reason: "no_sponsor"}
	case next.Serial != present.Serial+1:
		return Rejection{Reason: "wrong_account_key"}
	}
	return Rejection{}
}

// logFault is the conflict check.
func (a *account) logFault(id Hash, next *Append, asOf uint64) Rejection {
	log, count := upTo(a.log, asOf), next.Basis.Count
	switch {
	case count > uint64(len(log)):
		return Rejection{Reason: "basis_ahead"}
	case uint64(len(log))-count > 512:
		return Rejection{Reason: "basis_too_old"}
	case next.Basis != a.basis(int(count)):
		return Rejection{Reason: "false_basis"}
	case slices.ContainsFunc(log[count:], func(since dated[accepted]) bool { return since.item.id == id }):
		return Rejection{Reason: "already_done"}
	}
	return conflict(id, next, log[count:])
}

// Conflict is that of an append whose basis is true, however old. A node that has said so repeats it after the basis has grown too old.
func (c *Chain) Conflict(p *Payment, asOf uint64) Rejection {
	action := p.Action()
	if action == nil || action.Act.Append == nil || c.accounts.asOf(action.Account, asOf) == nil {
		return Rejection{}
	}
	a, next := c.accounts[action.Account], action.Act.Append
	log := upTo(a.log, asOf)
	if next.Basis.Count > uint64(len(log)) || next.Basis != a.basis(int(next.Basis.Count)) {
		return Rejection{}
	}
	return conflict(p.ID(c.Network), next, log[next.Basis.Count:])
}

func conflict(id Hash, next *Append, sinceBasis []dated[accepted]) Rejection {
	for _, since := range sinceBasis {
		if !slices.Contains(next.Names, Short(since.item.id)) && !slices.Contains(since.item.names, Short(id)) {
			return Rejection{Reason: "conflict", Append: since.item.after.Count}
		}
	}
	return Rejection{}
}
