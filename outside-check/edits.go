package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"trellis/outside-check/record"
	"trellis/outside-check/testnet"
)

// editTrust sends an edit that would let a firm close ledgers alone, and one that only lists a firm's partners in another
// order. So every node that loses its disk later has to follow a change of the map.
func (s *storm) editTrust() error {
	relyOn := func(need int, members ...string) string {
		return fmt.Sprintf("--rely-on=%d of (%s)", need, strings.Join(members, ", "))
	}
	firms := s.network.Firms
	reckless, careful := firms[len(firms)-1], firms[len(firms)-2]
	reversed := slices.Clone(careful.Trusts)
	slices.Reverse(reversed)
	// The ledgers show what became of it.
	defer inBackground(func() {
		s.network.Propose(reckless, reckless.Nodes[0], 5*time.Second, relyOn(1, reckless.Name), "--unchecked")
	})()
	return s.network.Propose(careful, careful.Nodes[0], patience, relyOn(careful.Need, reversed...))
}

// priceJunk passes a motion for junk rules that are too loose to hold up any client. The buckets fill all the same, so every
// later header commits to their levels, through all the faults.
func (s *storm) priceJunk() error {
	motion, err := s.network.Draft("junk", s.network.Firms[0], "--junk", "growth_per_s=1,growth_burst=100000000")
	if err != nil {
		return err
	}
	return motion.Pass()
}

// changeMembers makes a validator a watcher, where a firm has one to spare, and replaces another's key. When the old key is
// gone, firms come back from before both changes, and then all nodes are killed.
func (s *storm) changeMembers() error {
	firms := s.network.Firms // The first are the most trusted.
	stale, empty := firms[2].Nodes, firms[3].Nodes
	if err := s.backUp(stale); err != nil {
		return err
	}
	if nodes := firms[0].Nodes; len(nodes) > 2 && !nodes[2].Watcher {
		if err := s.demote(firms[0], nodes[2]); err != nil {
			return err
		}
	}
	if err := s.replaceKey(firms[1], firms[1].Nodes[0]); err != nil {
		return err
	}
	noted := fault{record.OldDisk, stale}.note(record.Now())
	_, restore := s.actions(fault{record.OldDisk, stale})
	s.ended(noted)
	if err := errors.Join(testnet.Each(stale, restore), s.awaitAll("an old disk from before the changes")); err != nil {
		return err
	}
	if err := s.inflict(0, fault{record.EmptyDisk, empty}); err != nil {
		return err
	}
	return s.inflict(0, fault{record.PowerLoss, s.network.Nodes})
}

func (s *storm) put(firm *testnet.Firm, node *testnet.Node) error {
	entry, err := node.Entry()
	if err != nil {
		return err
	}
	return s.network.Propose(firm, s.network.Nodes[0], patience, "--put-node", entry)
}

func (s *storm) demote(firm *testnet.Firm, node *testnet.Node) error {
	defer s.ended(fault{record.Demotion, []*testnet.Node{node}}.note(record.Now()))
	node.Watcher = true
	if err := s.put(firm, node); err != nil {
		return err
	}
	return s.awaitAll(record.Demotion)
}

// replaceKey follows docs/trust.md. Clients go on asking the old node until the new one has taken its place.
func (s *storm) replaceKey(firm *testnet.Firm, node *testnet.Node) error {
	defer s.ended(fault{record.NewKey, []*testnet.Node{node}}.note(record.Now()))
	next, err := node.Successor(s.network.Nodes[0])
	if err != nil {
		return err
	}
	if err := s.put(firm, next); err != nil {
		return err
	}
	if err := next.Start(); err != nil {
		return err
	}
	// The record knows the two nodes apart by name.
	next.Name += "-next"
	err = s.await(append(slices.Clone(s.network.Nodes), next), record.NewKey, node)
	if err == nil {
		err = s.leaveRunning(node, next)
	}
	if err := errors.Join(err, node.GiveWayTo(next)); err != nil {
		return err
	}
	return s.awaitAll(record.NewKey)
}

// leaveRunning gives a retired key the time to lose its links, and then the chance to hear of ledgers that it should not.
// Meanwhile its successor, which dials it as a seed, restarts and is given payments to pass on.
func (s *storm) leaveRunning(retired, next *testnet.Node) error {
	defer s.ended(fault{record.RetiredKey, []*testnet.Node{retired}}.note(record.Now()))
	time.Sleep(record.LinksClosed)
	s.clients.Get(retired, "/metrics")
	began := record.Now()
	if err := next.Kill(); err != nil {
		return err
	}
	s.ended(fault{record.Kill, []*testnet.Node{next}}.note(began))
	if err := next.Start(); err != nil {
		return err
	}
	if !s.clients.PayThrough(next, 20, patience) {
		return s.overdue(next.Name + " confirms payments")
	}
	// The first new ledger may have been proposed earlier.
	for range 2 {
		if err := s.awaitAll(record.RetiredKey, retired); err != nil {
			return err
		}
	}
	time.Sleep(3 * time.Second)
	s.clients.Get(retired, "/v1/node")
	s.clients.Get(retired, "/metrics")
	return nil
}
