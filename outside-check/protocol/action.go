package protocol

import (
	"bytes"
	"regexp"
	"slices"
)

// Action is the extension of a payment of format 4: section 12.
type Action struct {
	Account Key
	Act     Act
}

type Act struct {
	Append *Append
	Open   *Opening
	Rekey  *Mandate
}

func (Act) isChoice() {}

type Opening struct {
	Origin  Origin
	Mandate Mandate
	URLs    []string
}

type Origin struct {
	Sponsor   string
	Admission uint32
	Tag       Hash
}

func (o Origin) Address(network Hash) Key { return H("account-address", network, o) }

// Mandate is a sponsor's word that Key may sign for an account.
type Mandate struct {
	Name       string
	Serial     uint32
	Key, Admin Key
	Signature  Signature
}

// Digest is what Admin signs.
func (m Mandate) Digest(account Key) Hash {
	return H("account-mandate", account, m.Name, m.Serial, m.Key)
}

type Append struct {
	Basis       Basis
	Names       []ShortID
	Steps       []Step
	Freezes     []Freeze
	URLs        *[]string
	RecordsRoot Hash
	Records     []byte
}

// Basis stands for the first Count appends of an account's log.
type Basis struct {
	Count uint64
	Hash  Hash
}

func (b Basis) After(id Hash, names []ShortID) Basis {
	return Basis{b.Count + 1, H("account-log", b.Hash, id, names)}
}

type ShortID [8]byte

func Short(id Hash) ShortID { return ShortID(id[:8]) }

func CompareShort(a, b ShortID) int { return bytes.Compare(a[:], b[:]) }

type Step struct {
	Initiate  *Terms
	Authorize *Authorization
	Cancel    *Hash
	Guard     *Guard
}

// Guard keeps its append out of every ledger after a freeze in the asset that closed later than Since.
type Guard struct {
	Asset uint16
	Since uint64
}

func (Step) isChoice() {}

type Authorization struct {
	Transfer  Hash
	Initiator Key
	Expiry    uint64
}

const actionFormat = 4

// Draft is the payment that carries the action, without its signatures.
func (a Action) Draft(expiry uint64, signers ...Key) *Payment {
	return &Payment{Expiry: expiry, Signers: signers, Later: &Later{actionFormat, Encode(a)}}
}

// Action is nil unless the payment has format 4, and its extension is exactly one.
func (p *Payment) Action() *Action {
	var a Action
	if p.format() != actionFormat || Decode(p.Later.Extension, &a) != nil || a.Act.Append != nil && !allFit(a.Act.Append.Freezes) {
		return nil
	}
	return &a
}

// Mandate is nil for an append.
func (a *Action) Mandate() *Mandate {
	if a.Act.Open != nil {
		return &a.Act.Open.Mandate
	}
	return a.Act.Rekey
}

// Transfers lists those that an append initiates, if its payment has this id.
func (a *Action) Transfers(id Hash) (all []Transfer) {
	for place, step := range a.Act.Append.Steps {
		if step.Initiate != nil {
			all = append(all, Transfer{id, uint16(place), a.Account, *step.Initiate})
		}
	}
	return all
}

func (a *Append) initiations() (all []Terms) {
	for _, step := range a.Steps {
		if step.Initiate != nil {
			all = append(all, *step.Initiate)
		}
	}
	return all
}

func (a *Append) movesToAddresses() (count int) {
	for _, terms := range a.initiations() {
		count += len(terms.outputs())
	}
	return count
}

var urlPattern = regexp.MustCompile(`^https?://[!-~]*$`)

func urlsFit(urls []string) bool {
	return len(urls) <= 4 && !slices.ContainsFunc(urls, func(url string) bool { return len(url) > 255 || !urlPattern.MatchString(url) })
}

// flaw names the first way in which a payment of format 4 is not well formed, and is empty if there is none.
func (p *Payment) flaw(network Hash) string {
	a := p.Action()
	if a == nil {
		return "encoding"
	}
	switch open, mandate := a.Act.Open, a.Mandate(); {
	case mandate == nil:
		return a.Act.Append.flaw(a.Account)
	case open != nil && !namePattern.MatchString(open.Origin.Sponsor):
		return "name"
	case open != nil && open.Origin.Address(network) != a.Account:
		return "address"
	case open != nil && !urlsFit(open.URLs):
		return "urls"
	case len(p.Inputs)+len(p.Outputs)+len(p.Changes) > 0:
		return "moves_money"
	case !namePattern.MatchString(mandate.Name):
		return "name"
	case (open != nil) != (mandate.Serial == 0):
		return "serial"
	case !slices.Contains(p.Signers, mandate.Key):
		return "new_key_missing"
	}
	return ""
}

func (a *Append) flaw(account Key) string {
	rising := slices.IsSortedFunc(a.Names, CompareShort) && len(slices.Compact(slices.Clone(a.Names))) == len(a.Names)
	switch {
	case len(a.Names) > 256 || !rising:
		return "names"
	case len(a.Steps) > 512 || a.movesToAddresses() > 255 || len(a.Freezes) > 64:
		return "too_large"
	case slices.ContainsFunc(a.initiations(), func(t Terms) bool { return !t.wellFormed(account) }):
		return "terms"
	case a.URLs != nil && !urlsFit(*a.URLs):
		return "urls"
	}
	return ""
}
