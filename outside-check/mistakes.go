package main

import (
	"errors"
	"maps"
	"os"
	"slices"
	"time"

	"trellis/outside-check/record"
	"trellis/outside-check/testnet"
)

// mistakeFolders starts a validator on another network's folder, and on another node's backup, both of which it must refuse.
// Then its firm runs `trellis init` after losing its disks, which the peers must expose.
func (s *storm) mistakeFolders() error {
	firms := s.trustedFirms(2)
	node, other := firms[0].Nodes[:1], firms[1].Nodes[:1]
	if err := errors.Join(s.network.FoundAnother(), s.backUp(other)); err != nil {
		return err
	}
	wipe := (*testnet.Node).Wipe
	borrow := func(n *testnet.Node) error { return os.Rename(other[0].Data()+"/../backup", n.Data()) }
	for _, mistake := range []action{(*testnet.Node).InitElsewhere, borrow} {
		if err := s.strike(record.WrongFolder, node, kill, wipe, mistake, start, s.awaitEnd(record.OfWrongFolder), wipe, start); err != nil {
			return err
		}
	}
	return s.strike(record.OldDisk, firms[0].Nodes, kill, (*testnet.Node).Init, start)
}

// runKeyTwice runs each validator of a firm on a second machine too, and gives payments to both.
func (s *storm) runKeyTwice() error {
	validators := slices.DeleteFunc(slices.Clone(s.trustedFirms(1)[0].Nodes), func(n *testnet.Node) bool { return n.Watcher })
	return s.strike(record.Twin, validators, kill, func(n *testnet.Node) error {
		twin, err := n.Twin()
		if err != nil {
			return err
		}
		if err := errors.Join(n.Start(), twin.Start()); err != nil {
			return err
		}
		var settles []func()
		for end := time.Now().Add(3 * s.hold); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			settles = append(settles, inBackground(s.clients.PayOnce(twin, 100*time.Millisecond)))
		}
		err = twin.Kill()
		for _, settled := range settles {
			settled()
		}
		return err
	})
}

// overrideAmnesia takes the disks of a firm that the network cannot do without. An override for a slot that is long past must
// leave the network stalled, and one for the slot that each node names must end the stall. That one is left in place, and the
// firm loses its disks again.
func (s *storm) overrideAmnesia() error {
	spare, needed := s.lastQuorum()
	validators := slices.DeleteFunc(slices.Clone(needed.Nodes), func(n *testnet.Node) bool { return n.Watcher })
	past, began := s.clients.Newest()-20, record.Now()
	if err := testnet.Each(slices.Concat(spare, validators), kill); err != nil {
		return err
	}
	down, stalled := fault{record.Kill, spare}.note(began), fault{record.EmptyDisk, slices.Concat(spare, validators)}.note(began)
	override := func(n *testnet.Node, slot uint64) error {
		return errors.Join(n.Kill(), n.Configure("override_amnesia_from", slot), n.Start())
	}
	if err := testnet.Each(validators, inTurn((*testnet.Node).Wipe, func(n *testnet.Node) error { return override(n, past) })); err != nil {
		return err
	}
	named := make([]uint64, len(validators))
	err := testnet.Each(validators, func(n *testnet.Node) error {
		for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
			if slot := s.clients.Get(n, "/v1/node").Slot; slot != nil && slot.Override > 0 {
				named[slices.Index(validators, n)] = slot.Override
				return nil
			}
		}
		return s.overdue(n.Name + " names a slot for the override")
	})
	s.ended(stalled)
	if err == nil {
		lying := fault{record.Override, validators}.note(record.Now())
		s.ended(lying)
		err = errors.Join(testnet.Each(validators, func(n *testnet.Node) error { return override(n, named[slices.Index(validators, n)]) }),
			s.await(validators, record.Override))
	}
	s.ended(down)
	if err := errors.Join(err, testnet.Each(spare, start), s.awaitAll(record.Override)); err != nil {
		return err
	}
	return s.inflict(0, fault{record.EmptyDisk, validators})
}

// lastQuorum gives the nodes of the first firms, as many as can be down while some quorum is left, and the firm after them.
func (s *storm) lastQuorum() (spare []*testnet.Node, needed *testnet.Firm) {
	up := map[string]*testnet.Firm{}
	for _, firm := range s.network.Firms {
		up[firm.Name] = firm
	}
	for _, needed = range s.network.Firms {
		delete(up, needed.Name)
		for before := -1; before != len(up); {
			before = len(up)
			maps.DeleteFunc(up, func(_ string, f *testnet.Firm) bool {
				return len(slices.DeleteFunc(slices.Clone(f.Trusts), func(name string) bool { return up[name] == nil })) < f.Need
			})
		}
		if len(up) == 0 {
			break
		}
		spare = append(spare, needed.Nodes...)
	}
	return spare, needed
}
