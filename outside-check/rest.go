package main

import (
	"errors"
	"time"

	"trellis/outside-check/record"
	"trellis/outside-check/testnet"
)

// rest stops all payments, so that the network goes idle. Each time that it has, something must wake
// it: a payment, a node that returns with an empty disk, or a payment at a node that has just been cut off.
func (s *storm) rest() error {
	if !s.clients.StopPaying(patience) {
		return s.overdue("every payment has its final answer before the rest")
	}
	node := s.network.Nodes[s.random.IntN(len(s.network.Nodes))]
	for _, wake := range []func() error{
		func() error { return s.payAfterRest(node) },
		func() error { return s.inflict(0, fault{record.EmptyDisk, s.trustedFirms(1)[0].Nodes}) },
		func() error { return s.cutAtRest(node) },
	} {
		if err := s.awaitRest(); err != nil {
			return err
		}
		if err := wake(); err != nil {
			return err
		}
	}
	return nil
}

// awaitRest returns once no client has heard of a new ledger for a while. With a `ledger_ms` of its own, a network may never rest that long.
func (s *storm) awaitRest() error {
	began := time.Now()
	for newest, since := s.clients.Newest(), began; s.ledgerMs == 0 && time.Since(since) < record.Rested; time.Sleep(50 * time.Millisecond) {
		if now := s.clients.Newest(); now != newest {
			newest, since = now, time.Now()
		}
		if time.Since(began) > patience {
			return s.overdue("the idle network rests")
		}
	}
	return nil
}

func (s *storm) payAfterRest(node *testnet.Node) error {
	defer s.ended(fault{record.Rest, []*testnet.Node{node}}.note(record.Now()))
	testnet.Each(s.network.Nodes, func(n *testnet.Node) error { s.clients.Get(n, "/ready"); return nil })
	s.clients.PayOnce(node, patience)()
	return nil
}

// cutAtRest has a client wait at a node that has had no ledger to miss, and so no cause to notice its cut.
func (s *storm) cutAtRest(node *testnet.Node) error {
	if !node.TakesConditions() {
		node = s.network.Nodes[0]
	}
	f, began := fault{record.Cut, []*testnet.Node{node}}, record.Now()
	cut, heal := s.actions(f)
	err := cut(node)
	time.Sleep(300 * time.Millisecond) // for the node to read its orders
	noted := f.note(began)
	settle := s.clients.PayOnce(node, s.cutOffWithin+time.Second)
	s.ended(noted)
	if err := errors.Join(err, heal(node)); err != nil {
		return err
	}
	settle()
	return s.awaitAll(record.Cut)
}
