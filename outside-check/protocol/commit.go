package protocol

import (
	"maps"
	"slices"
)

const commitTag uint8 = 2

// Commit is the votes by which a quorum committed the value of a header.
type Commit struct {
	Header Header
	Round  uint32
	Votes  []struct {
		Signer    Key
		Lead      uint8
		Serial    uint32
		Signature Signature
	}
}

// Backed is a header that names a new map, with its seals and with the commits that may make up for missing ones.
type Backed struct {
	Header  Header
	Seals   []Signed
	Commits []Commit
}

// ProvesChange takes the steps of "Where seals are missing" in section 6. The last `slots` ledgers need their commits.
func (m *TrustMap) ProvesChange(network Hash, b Backed, slots uint64, firm string) bool {
	return m.convinces(m.standing(network, b, firm)) || m.IsBacked(network, b, slots, firm)
}

// standing gives the sealers, and the firm whose quorum set must be satisfied: none, if its own validators have sealed.
func (m *TrustMap) standing(network Hash, b Backed, firm string) (Keys, string) {
	sealers := m.sealers(network, b.Header, b.Seals)
	if own := m.Firm(firm); own != nil && 2*len(among(own.ValidatorKeys(), sealers)) > len(own.ValidatorKeys()) {
		return sealers, ""
	}
	return sealers, firm
}

// IsBacked is ProvesChange, except that the commits must hold even where the seals would do without them.
func (m *TrustMap) IsBacked(network Hash, b Backed, slots uint64, firm string) bool {
	sealers, firm := m.standing(network, b, firm)
	if slots == 0 || uint64(len(b.Commits)) < slots {
		return false
	}
	var headers []Header
	var voters Keys
	for _, commit := range b.Commits[uint64(len(b.Commits))-slots:] {
		if voters = m.voters(network, commit); voters == nil {
			return false
		}
		headers = append(headers, commit.Header)
	}
	return isChain(headers) && headers[len(headers)-1] == b.Header && m.isOverlap(sealers, voters, firm)
}

// voters is nil unless they are a quorum, each votes once, and every signature holds.
func (m *TrustMap) voters(network Hash, c Commit) Keys {
	validators, voters := m.Validators(), Keys{}
	for _, v := range c.Votes {
		message := H("statement", network, v.Signer, c.Header.Sequence, v.Lead, v.Serial, commitTag, c.Round, c.Header.Value)
		if _, ok := validators[v.Signer]; !ok || voters[v.Signer] || !Verify(v.Signer, message, v.Signature) {
			return nil
		}
		voters[v.Signer] = true
	}
	if len(m.LargestQuorum(voters)) == 0 {
		return nil
	}
	return voters
}

func (m *TrustMap) isOverlap(sealers, voters Keys, firm string) bool {
	var order []Key
	others := Keys{}
	for _, node := range m.Nodes() {
		if node.Role == Validator && !sealers[node.Key] {
			order, others[node.Key] = append(order, node.Key), true
		}
	}
	isEnough := func(keys Keys) bool {
		all := maps.Clone(sealers)
		maps.Copy(all, keys)
		return m.convinces(all, firm)
	}
	splits := func(first Keys) bool {
		second := Keys{}
		for _, key := range order {
			had := first[key]
			if delete(first, key); had && !isEnough(first) {
				first[key] = true
			} else {
				second[key] = true
			}
		}
		return isEnough(first) && isEnough(second)
	}
	return len(m.LargestQuorum(others)) == 0 && slices.ContainsFunc([]Keys{among(others, voters), maps.Clone(others)}, splits)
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
