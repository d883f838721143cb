package protocol

import "maps"

type TrustMap struct{ Firms []Firm }

type Firm struct {
	Name   string
	Admin  Key
	Trusts QuorumSet
	Nodes  []Node
}

type Role uint8

const (
	Validator Role = iota
	Watcher
)

func (r *Role) UnmarshalText(text []byte) error {
	*r = map[string]Role{"validator": Validator, "watcher": Watcher}[string(text)]
	return nil
}

type Node struct {
	Name       string
	Role       Role
	Key        Key
	Address    string
	Possession Signature
}

type QuorumSet struct {
	Need    uint32
	Members []Member
}

type Member struct {
	Firm, Validator *string
	Group           *QuorumSet
}

func (Member) isChoice() {}

// Keys is a set of validators. A key that is no validator's counts for nothing.
type Keys map[Key]bool

func (m *TrustMap) Hash() Hash { return H("trust-map", *m) }

// Firm is nil if the map has none of that name.
func (m *TrustMap) Firm(name string) *Firm {
	for i := range m.Firms {
		if m.Firms[i].Name == name {
			return &m.Firms[i]
		}
	}
	return nil
}

// Placed is a node with its firm and its number in the map.
type Placed struct {
	Node
	Firm   *Firm
	Number uint16
}

func (m *TrustMap) Nodes() (nodes []Placed) {
	for i := range m.Firms {
		for _, node := range m.Firms[i].Nodes {
			nodes = append(nodes, Placed{node, &m.Firms[i], uint16(len(nodes))})
		}
	}
	return nodes
}

func (m *TrustMap) Validators() map[Key]Placed {
	validators := map[Key]Placed{}
	for _, node := range m.Nodes() {
		if node.Role == Validator {
			validators[node.Key] = node
		}
	}
	return validators
}

// ValidatorKeys is empty for a firm that does not exist.
func (f *Firm) ValidatorKeys() Keys {
	keys := Keys{}
	for i := 0; f != nil && i < len(f.Nodes); i++ {
		if f.Nodes[i].Role == Validator {
			keys[f.Nodes[i].Key] = true
		}
	}
	return keys
}

// named gives the validators that a member other than a group stands for.
func (m *TrustMap) named(member Member) Keys {
	if member.Firm != nil {
		return m.Firm(*member.Firm).ValidatorKeys()
	}
	for key, node := range m.Validators() {
		if node.Name == *member.Validator {
			return Keys{key: true}
		}
	}
	return nil
}

func (m *TrustMap) Satisfies(keys Keys, set QuorumSet) bool {
	met := uint32(0)
	for _, member := range set.Members {
		if member.Group != nil && m.Satisfies(keys, *member.Group) || member.Group == nil && most(m.named(member), keys) {
			met++
		}
	}
	return met >= set.Need
}

func most(of, present Keys) bool {
	count := 0
	for key := range of {
		if present[key] {
			count++
		}
	}
	return 2*count > len(of)
}

// LargestQuorum is the union of all quorums among the keys, and empty if they contain none.
func (m *TrustMap) LargestQuorum(among Keys) Keys {
	validators, quorum := m.Validators(), maps.Clone(among)
	for before := -1; before != len(quorum); {
		before = len(quorum)
		for key := range quorum {
			if node, ok := validators[key]; !ok || !m.Satisfies(quorum, node.Firm.Trusts) {
				delete(quorum, key)
			}
		}
	}
	return quorum
}
