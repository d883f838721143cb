package protocol

import "maps"

const (
	commitTag uint8 = 2
	attestTag uint8 = 4
)

// Commit is the votes by which a quorum committed the value of a header. With a Round of 0, they are attestations of it.
type Commit struct {
	Header Header
	Round  uint32
	Votes  []struct {
		Signer    Key
		Lead      uint8
		Serial    uint32
		Signature Signature
	}
	Inner Hash
}

// Backed is a header that names a new map, with its seals and with the commits that may make up for missing ones.
type Backed struct {
	Header  Header
	Seals   []Signed
	Commits []Commit
}

// ProvesChange takes the steps of "Where seals are missing" in section 6.
func (m *TrustMap) ProvesChange(network Hash, b Backed, firm string) bool {
	return m.convinces(m.standing(network, b, firm)) || m.IsBacked(network, b, firm)
}

// standing gives the sealers, and the firm whose quorum set must be satisfied: none, if its own validators have sealed.
func (m *TrustMap) standing(network Hash, b Backed, firm string) (Keys, string) {
	sealers := m.sealers(network, b.Header, b.Seals)
	if own := m.Firm(firm); own != nil && 2*len(among(own.ValidatorKeys(), sealers)) > len(own.ValidatorKeys()) {
		return sealers, ""
	}
	return sealers, firm
}

// IsBacked is ProvesChange, except that the commit must hold even where the seals would do without it.
func (m *TrustMap) IsBacked(network Hash, b Backed, firm string) bool {
	if len(b.Commits) == 0 {
		return false
	}
	commit := b.Commits[len(b.Commits)-1]
	sealers, firm := m.standing(network, b, firm)
	witnesses := m.voters(network, commit, sealers)
	if witnesses == nil || commit.Header != b.Header || H("value-with-outcome", commit.Inner, b.Header.Outcome()) != b.Header.Value {
		return false
	}
	maps.Copy(witnesses, sealers)
	return m.convinces(witnesses, firm) || m.isOverlap(witnesses, firm)
}

// voters is nil unless they are a quorum, each votes once, and every signature holds. Attestations need only make a
// quorum together with the sealers.
func (m *TrustMap) voters(network Hash, c Commit, sealers Keys) Keys {
	validators, voters := m.Validators(), Keys{}
	for _, v := range c.Votes {
		message := H("statement", network, v.Signer, c.Header.Sequence, v.Lead, v.Serial, commitTag, c.Round, c.Header.Value)
		if c.Round == 0 {
			message = H("statement", network, v.Signer, c.Header.Sequence, v.Lead, v.Serial, attestTag, c.Header.Value)
		}
		if _, ok := validators[v.Signer]; !ok || voters[v.Signer] || !Verify(v.Signer, message, v.Signature) {
			return nil
		}
		voters[v.Signer] = true
	}
	counted := maps.Clone(voters)
	if c.Round == 0 {
		maps.Copy(counted, sealers)
	}
	if len(m.LargestQuorum(counted)) == 0 {
		return nil
	}
	return voters
}

func (m *TrustMap) isOverlap(witnesses Keys, firm string) bool {
	first, second := Keys{}, maps.Clone(witnesses)
	for key := range m.Validators() {
		first[key] = true
	}
	for _, node := range m.Nodes() {
		if !first[node.Key] || witnesses[node.Key] {
			continue
		}
		if delete(first, node.Key); m.convinces(first, firm) {
			second[node.Key] = true
		} else {
			first[node.Key] = true
		}
	}
	return m.convinces(first, firm) && m.convinces(second, firm)
}

func among(keys, those Keys) Keys {
	both := maps.Clone(keys)
	maps.DeleteFunc(both, func(key Key, _ bool) bool { return !those[key] })
	return both
}

func isChain(headers []Header) bool {
	for i := 1; i < len(headers); i++ {
		if headers[i].Parent != headers[i-1].Hash() {
			return false
		}
	}
	return true
}
