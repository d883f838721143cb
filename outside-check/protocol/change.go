package protocol

import (
	"regexp"
	"slices"
)

type Change struct {
	Trust       *QuorumSet
	PutNode     *Node   `json:"put_node"`
	RetireNode  *string `json:"retire_node"`
	RotateAdmin *Key    `json:"rotate_admin"`
	Admit       *Firm
	Expel       *[]string
	Amend       *Amendment
	Restart     *Restart
}

type Restart struct {
	Map             Hash
	SafetyMargin    uint32
	Survivors, Gone []string
	QuorumSets      []struct {
		Firm   string
		Trusts QuorumSet
	}
}

func (Change) isChoice() {}

// Changed is the map that an edit leaves, or nil if that is not well formed.
func (m *TrustMap) Changed(edit Edit) *TrustMap {
	if edit.Change.Restart != nil {
		return m.restarted(edit.Change.Restart)
	}
	next := &TrustMap{}
	if Decode(Encode(*m), next) != nil || next.Firm(edit.Firm) == nil {
		return nil
	}
	firm, gone := next.Firm(edit.Firm), map[string]bool{}
	switch change := edit.Change; {
	case change.Trust != nil:
		firm.Trusts = *change.Trust
	case change.Amend != nil:
	case change.RotateAdmin != nil:
		firm.Admin = *change.RotateAdmin
	case change.Admit != nil:
		next.Firms = append(next.Firms, *change.Admit)
	case change.PutNode != nil:
		if i := slices.IndexFunc(firm.Nodes, func(n Node) bool { return n.Name == change.PutNode.Name }); i >= 0 {
			firm.Nodes[i] = *change.PutNode
		} else {
			firm.Nodes = append(firm.Nodes, *change.PutNode)
		}
	case change.RetireNode != nil:
		i := slices.IndexFunc(firm.Nodes, func(n Node) bool { return n.Name == *change.RetireNode })
		if i < 0 {
			return nil
		}
		gone[*change.RetireNode], firm.Nodes = true, slices.Delete(firm.Nodes, i, i+1)
	case !next.expel(*change.Expel):
		return nil
	}
	for i := 0; len(gone) > 0 && i < len(next.Firms); i++ {
		next.Firms[i].Trusts.strike(gone)
	}
	if !next.wellFormed() {
		return nil
	}
	return next
}

// expel is false unless `firms` are one or more different firms of the map.
func (m *TrustMap) expel(firms []string) bool {
	gone := map[string]bool{}
	for _, name := range firms {
		if m.Firm(name) == nil {
			return false
		}
		gone[name] = true
		for _, node := range m.Firm(name).Nodes {
			gone[node.Name] = true
		}
		m.Firms = slices.DeleteFunc(m.Firms, func(f Firm) bool { return f.Name == name })
	}
	for i := range m.Firms {
		if rest := m.Firms[i].Trusts.metWithout(gone); rest != nil {
			m.Firms[i].Trusts = *rest
		} else {
			m.Firms[i].Trusts.strike(gone)
		}
	}
	return len(firms) > 0
}

// metWithout is nil if the set cannot be met without those names.
func (set QuorumSet) metWithout(names map[string]bool) *QuorumSet {
	rest := &QuorumSet{Need: set.Need}
	for _, member := range set.Members {
		if member.Group != nil {
			if group := member.Group.metWithout(names); group != nil {
				rest.Members = append(rest.Members, Member{Group: group})
			}
		} else if !member.isOneOf(names) {
			rest.Members = append(rest.Members, member)
		}
	}
	if len(rest.Members) < int(rest.Need) {
		return nil
	}
	return rest
}

func (member Member) isOneOf(names map[string]bool) bool {
	return member.Firm != nil && names[*member.Firm] || member.Validator != nil && names[*member.Validator]
}

func (set *QuorumSet) strike(names map[string]bool) {
	set.Members = slices.DeleteFunc(set.Members, func(member Member) bool {
		if member.Group != nil {
			member.Group.strike(names)
			return len(member.Group.Members) == 0
		}
		return member.isOneOf(names)
	})
	set.Need = min(set.Need, uint32(len(set.Members)))
}

func (m *TrustMap) restarted(r *Restart) *TrustMap {
	survivors := QuorumSet{Need: uint32(len(r.Survivors))}
	for _, name := range r.Survivors {
		survivors.Members = append(survivors.Members, Member{Firm: &name})
	}
	next := &TrustMap{}
	if m.Hash() != r.Map || Decode(Encode(*m), next) != nil || !next.expel(r.Gone) {
		return nil
	}
	for _, set := range r.QuorumSets {
		if next.Firm(set.Firm) == nil {
			return nil
		}
		next.Firm(set.Firm).Trusts = set.Trusts
	}
	if !next.wellFormed() || !next.usable(survivors, 1, Keys{}) {
		return nil
	}
	return next
}

var namePattern, addressPattern = regexp.MustCompile(`^[a-z0-9-]{1,32}$`), regexp.MustCompile(`:[0-9]{1,5}$`)

func (m *TrustMap) wellFormed() bool {
	sound, names, keys := len(m.Firms) > 0 && len(m.Nodes()) <= 1024, map[string]bool{}, Keys{}
	claim := func(name string, key Key) {
		sound = sound && namePattern.MatchString(name) && !names[name] && !keys[key]
		names[name], keys[key] = true, true
	}
	for _, firm := range m.Firms {
		claim(firm.Name, firm.Admin)
		sound = sound && len(firm.ValidatorKeys()) > 0 && len(firm.Nodes) <= 8 && m.usable(firm.Trusts, 1, Keys{})
		for _, node := range firm.Nodes {
			claim(node.Name, node.Key)
			sound = sound && len(node.Address) <= 255 && addressPattern.MatchString(node.Address) &&
				Verify(node.Key, H("key-possession", firm.Name, node.Key), node.Possession)
		}
	}
	return sound
}

func (m *TrustMap) usable(set QuorumSet, level int, counted Keys) bool {
	sound := level <= 4 && set.Need >= 1 && int(set.Need) <= len(set.Members)
	for _, member := range set.Members {
		if member.Group != nil {
			sound = sound && m.usable(*member.Group, level+1, counted)
			continue
		}
		sound = sound && len(m.named(member)) > 0
		for key := range m.named(member) {
			sound, counted[key] = sound && !counted[key], true
		}
	}
	return sound
}
