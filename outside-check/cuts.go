package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"trellis/outside-check/clients"
	"trellis/outside-check/record"
	"trellis/outside-check/testnet"
)

// cutOff cuts off a firm, a validator and a watcher, each both ways and one way, while clients wait there.
func (s *storm) cutOff() error {
	random := rand.New(rand.NewPCG(s.seed, 1))
	withRole := func(watcher bool) []*testnet.Node {
		return slices.DeleteFunc(slices.Clone(s.network.Nodes), func(n *testnet.Node) bool { return n.Watcher != watcher })
	}
	for _, kind := range []string{record.Cut, record.OneWayCut} {
		sides := [][]*testnet.Node{s.network.Firms[0].Nodes}
		for _, nodes := range [][]*testnet.Node{withRole(false), withRole(true)} {
			if len(nodes) > 0 {
				sides = append(sides, nodes[random.IntN(len(nodes)):][:1])
			}
		}
		for _, side := range sides {
			// So that cuts fall anywhere between two ledgers.
			time.Sleep(time.Duration(random.Int64N(int64(ledgerTime))))
			if err := s.attend(fault{kind, side}); err != nil {
				return err
			}
		}
	}
	return nil
}

// attend holds a cut until the requests that wait behind it have been answered, and then has each node confirm a payment.
func (s *storm) attend(f fault) error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*patience)
	defer cancel()
	paying, stopPaying := context.WithCancel(ctx)
	defer stopPaying()
	vigils := map[*testnet.Node]*clients.Vigil{}
	for _, node := range f.nodes {
		vigils[node] = s.clients.Vigil(ctx, node)
	}
	atEach := func(do func(*clients.Vigil)) {
		testnet.Each(f.nodes, func(n *testnet.Node) error { do(vigils[n]); return nil })
	}
	awaitPayers := inBackground(func() { atEach(func(v *clients.Vigil) { v.Pay(paying) }) })
	time.Sleep(300 * time.Millisecond)

	began := record.Now()
	cut, heal := s.actions(f)
	err := testnet.Each(f.nodes, cut)
	noted := f.note(began)
	noted.Attended = true
	time.Sleep(2 * time.Second)
	stopPaying()
	awaitPayers()
	atEach(func(v *clients.Vigil) { v.AskAgain(s.cutOffWithin + time.Second) })
	s.ended(noted)
	if err := errors.Join(err, testnet.Each(f.nodes, heal)); err != nil {
		return err
	}

	err = testnet.Each(f.nodes, func(n *testnet.Node) error {
		if !s.clients.PayThrough(n, 1, patience) {
			return s.overdue(n.Name + " confirms a payment after " + f.kind)
		}
		return nil
	})
	if err == nil {
		err = s.awaitAll(f.kind)
	}
	atEach((*clients.Vigil).Settle)
	return err
}
