package protocol

import "slices"

// What a ledger does to accounts: section 12.

func (l *closing) expel() {
	for _, a := range l.accounts.inOrder() {
		if a.expelledIn == 0 && l.Firm(a.origin.Sponsor) == nil {
			a.expelledIn = l.sequence
			l.emit(Happening{Expelled: &a.address})
		}
	}
}

func (l *closing) lapse() {
	due := slices.DeleteFunc(l.accounts.inOrder(), func(a *account) bool { return len(a.entriesOver(l.closeTime)) == 0 })
	for _, a := range due {
		over := a.entriesOver(l.closeTime)
		slices.SortFunc(over, byRisingKeys)
		for _, e := range over[:min(len(over), max(1, int(l.room()/1024)/len(due)))] {
			l.end(a, e.id, Lapsed)
		}
	}
}

func (l *closing) act(action *Action, id Hash, changes []SupplyChange, signers []Key) {
	if open := action.Act.Open; open != nil {
		l.accounts[action.Account] = &account{address: action.Account, origin: open.Origin, urls: open.URLs,
			balances: map[uint16]uint64{}, entries: map[Hash]entry{}, after: LedgerName{l.sequence - 1, l.Headers[l.sequence-1].Hash()}}
	}
	a, next := l.accounts[action.Account], action.Act.Append
	if next == nil {
		a.mandates = append(a.mandates, dated[Mandate]{*action.Mandate(), l.sequence})
		return
	}
	a.log = append(a.log, dated[accepted]{accepted{id, next.Names, a.basis(len(a.log)).After(id, next.Names)}, l.sequence})
	if notice := a.noticeID(); !slices.Contains(signers, a.mandate().Key) {
		a.entries[notice] = entry{notice, H("entry-key", notice), a.mandate().Serial, l.closeTime + 2*noticeTime, nil}
	}
	for _, change := range changes {
		a.balances[change.Asset] += change.Issued - change.Redeemed
	}
	if next.URLs != nil {
		a.urls = *next.URLs
	}
	for place, step := range next.Steps {
		switch {
		case step.Initiate != nil:
			l.initiate(a, &Transfer{id, uint16(place), a.address, *step.Initiate})
		case step.Authorize != nil:
			l.authorize(a, *step.Authorize)
		case step.Cancel != nil:
			l.end(a, *step.Cancel, Cancelled)
		}
	}
}

func (l *closing) initiate(a *account, t *Transfer) {
	id := t.ID(l.Network)
	l.end(a, id, Repeated)
	if l.enter(a, id, t.Terms.Expiry, t) {
		l.try(id, t)
	}
}

func (l *closing) authorize(a *account, given Authorization) {
	id := given.Transfer
	if _, has := a.entries[id]; has {
		l.emit(Happening{Ended: &Ended{id, Repeated, []Key{a.address}}})
	} else if initiator := l.accounts[given.Initiator]; l.enter(a, id, given.Expiry, nil) && initiator != nil && initiator.entries[id].transfer != nil {
		l.try(id, initiator.entries[id].transfer)
	}
}

// enter says whether the entry stays.
func (l *closing) enter(a *account, id Hash, expiry uint64, t *Transfer) bool {
	a.entries[id] = entry{id, H("entry-key", id), a.mandate().Serial, expiry, t}
	switch {
	case expiry < l.closeTime || expiry-l.closeTime > l.rules.Charter.MaxLifetime:
		l.end(a, id, Lapsed)
	case len(a.entries) > 65536 || len(a.entries) > 2048 && l.accounts.entriesOfSponsor(a.origin) > 131072:
		l.end(a, id, NoRoom)
	default:
		return true
	}
	return false
}

func (l *closing) end(a *account, id Hash, outcome Outcome) {
	e, has := a.entries[id]
	if !has {
		return
	}
	holders := []Key{a.address}
	if e.transfer != nil {
		holders = e.transfer.Terms.Parties()
	}
	l.emit(Happening{Ended: &Ended{id, outcome, l.remove(id, holders)}})
}

// remove gives the accounts that had an entry for the transfer.
func (l *closing) remove(id Hash, holders []Key) (had []Key) {
	for _, address := range holders {
		if a := l.accounts[address]; a != nil {
			if _, has := a.entries[id]; has {
				delete(a.entries, id)
				had = append(had, address)
			}
		}
	}
	return had
}

func (l *closing) try(id Hash, t *Transfer) {
	parties := t.Terms.Parties()
	if slices.ContainsFunc(parties, func(party Key) bool { return !l.IsAccount(party) || !l.accounts[party].isLive(id, l.closeTime) }) {
		return
	}
	if outcome := l.outcome(t.Terms); outcome != Settled {
		l.end(l.accounts[t.Initiator], id, outcome)
		return
	}
	l.remove(id, parties)
	for _, move := range t.Terms.Moves {
		l.accounts[move.From].balances[move.Asset] -= move.Amount
		if to := move.To.Account; to != nil {
			l.accounts[*to].balances[move.Asset] += move.Amount
		}
	}
	written := t.Payment()
	l.emit(Happening{Settled: written})
	l.addLeaf(written, id)
}

func (l *closing) outcome(t Terms) Outcome {
	parties := t.Parties()
	switch {
	case len(parties) > 1 && slices.ContainsFunc(parties, func(party Key) bool { return l.accounts[party].expelledIn != 0 }):
		return Expelled
	case slices.ContainsFunc(t.Moves, func(m Move) bool { return l.frozen[m.Asset][m.From] }):
		return Frozen
	case !l.funded(t.Moves):
		return Unfunded
	case slices.ContainsFunc(t.outputs(), func(o Output) bool { return l.rules.Junk.tooSmall(o) && !l.IsAccount(o.Owner) }):
		return BelowMinimum
	}
	return Settled
}

func (l *closing) funded(moves []Move) bool {
	owed := map[Output]uint64{}
	for _, move := range moves {
		purse := Output{Owner: move.From, Asset: move.Asset}
		if move.Amount > l.accounts[move.From].balances[move.Asset]-owed[purse] {
			return false
		}
		owed[purse] += move.Amount
	}
	return true
}
