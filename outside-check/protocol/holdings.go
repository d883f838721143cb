package protocol

import (
	"encoding/hex"
	"errors"
	"maps"
	"slices"
)

// AccountState is a leaf of the accounts' root: section 12.
type AccountState struct {
	Address     Key
	Origin      Origin
	OpenedAfter LedgerName
	Name        string
	Key         Key
	Serial      uint32
	URLs        []string
	Expelled    bool
	Balances    []Balance
	Basis       Basis
	OpenEntries uint32
	EntriesHash Hash
}

type LedgerName struct {
	Sequence uint64
	Hash     Hash
}

type Balance struct {
	Asset  uint16
	Amount uint64
}

func (all accounts) states() (states []AccountState) {
	for _, a := range all.inOrder() {
		var balances []Balance
		for _, asset := range slices.Sorted(maps.Keys(a.balances)) {
			if amount := a.balances[asset]; amount > 0 {
				balances = append(balances, Balance{asset, amount})
			}
		}
		m := a.mandate()
		states = append(states, AccountState{a.address, a.origin, a.after, m.Name, m.Key, m.Serial, a.urls, a.expelledIn != 0, balances,
			a.basis(len(a.log)), uint32(len(a.entries)), hashEntries(slices.Collect(maps.Values(a.entries)), 0)})
	}
	return states
}

// holdings is the first part of the state.
func holdings(spent Hash, states []AccountState) Hash {
	if len(states) == 0 {
		return spent
	}
	var leaves []Hash
	for _, state := range states {
		leaves = append(leaves, H("account", state))
	}
	return H("holdings", spent, merkleRoot(leaves))
}

type SealedAccounts struct {
	Header Header
	Seals  []Signed
	Spent  Hash
	// In hexadecimal.
	State, Accounts string
}

// Open gives the accounts if the header commits to them. It leaves the seals to the caller. An empty list proves nothing.
func (s SealedAccounts) Open() (states []AccountState, err error) {
	state, _ := hex.DecodeString(s.State)
	encoded, _ := hex.DecodeString(s.Accounts)
	if HashBytes("state", state) != s.Header.State || Decode(encoded, &states) != nil || Hash(state[:32]) != holdings(s.Spent, states) {
		return nil, errors.New("the header does not commit to these accounts")
	}
	return states, nil
}
