package main

import (
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"trellis/outside-check/record"
	"trellis/outside-check/testnet"
)

// runMishaps is the second schedule. Disks are audited before any is damaged, and files rot once there are checkpoints and
// pruned ledgers. The leap comes last, since the checker tells the time by close times.
func (s *storm) runMishaps() error {
	for _, act := range []func() error{s.editTrust, s.fillDisks, s.losePower, s.missetClocks, s.mistakeFolders, s.runKeyTwice,
		s.overrideAmnesia, s.restoreNetwork, s.loseArchives, s.rotFiles, s.leap} {
		if err := act(); err != nil {
			return err
		}
	}
	return nil
}

// inTurn makes one action of several. It stops at the first that fails.
func inTurn(actions ...action) action {
	return func(n *testnet.Node) error {
		for _, act := range actions {
			if err := act(n); err != nil {
				return err
			}
		}
		return nil
	}
}

var kill, start action = (*testnet.Node).Kill, (*testnet.Node).Start

// strike does this to each of the nodes, and counts them as struck until the whole network is back.
func (s *storm) strike(kind string, nodes []*testnet.Node, actions ...action) error {
	defer s.ended(fault{kind, nodes}.note(record.Now()))
	if err := testnet.Each(nodes, inTurn(actions...)); err != nil {
		return err
	}
	return s.awaitAll(kind)
}

func (s *storm) keep(outcome *record.Outcome) { s.record.Add(record.Entry{Outcome: outcome}) }

func (s *storm) awaitEnd(of string) action {
	return func(n *testnet.Node) error { s.keep(n.AwaitEnd(of, patience/2)); return nil }
}

// replaceIfDead records that a node has ended without cause, sets its folder aside and starts it empty. So one run can find
// several such flaws. The first schedule just fails.
func (s *storm) replaceIfDead(n *testnet.Node) error {
	if !s.mishaps || !n.HasEnded() {
		return nil
	}
	outcome := n.AwaitEnd(record.OfNoCause, 0)
	s.keep(outcome)
	log.Printf("  %s has ended by itself: %s", n.Name, outcome.Said)
	return setAside(n)
}

func setAside(n *testnet.Node) error {
	return errors.Join(n.Kill(), os.Rename(n.Data(), fmt.Sprint(n.Data(), "-", record.Now())), n.Start())
}

// replaceIfStuck does the same for the nodes that have not come back in time, which the record already holds against them.
func (s *storm) replaceIfStuck(nodes []*testnet.Node, err error) error {
	if !errors.Is(err, errOverdue) {
		return err
	}
	return errors.Join(testnet.Each(nodes, func(n *testnet.Node) error {
		if status := s.clients.Get(n, "/v1/node"); status.Tip != nil && (status.Stage == "voting" || n.Watcher) {
			return nil
		}
		log.Printf("  %s is stuck", n.Name)
		return setAside(n)
	}), s.awaitAll("new folders"))
}

func (s *storm) someFirms() []*testnet.Node { return nodesOf(s.trustedFirms(s.atOnce)) }

func nodesOf(firms []*testnet.Firm) (nodes []*testnet.Node) {
	for _, firm := range firms {
		nodes = append(nodes, firm.Nodes...)
	}
	return nodes
}

// fillDisks does so at a few firms, and then at so many that the network stalls.
func (s *storm) fillDisks() error {
	for _, nodes := range [][]*testnet.Node{s.someFirms(), s.half()} {
		err := s.strike(record.PowerLoss, nodes, kill, (*testnet.Node).MountDisk, start)
		if err == nil {
			err = s.holdFull(nodes)
		}
		if err := errors.Join(err, s.strike(record.PowerLoss, nodes, kill, (*testnet.Node).UnmountDisk, start)); err != nil {
			return err
		}
	}
	return nil
}

// holdFull starts each node once more on its full disk, as a supervisor would.
func (s *storm) holdFull(nodes []*testnet.Node) error {
	began := record.Now()
	if err := testnet.Each(nodes, (*testnet.Node).FillDisk); err != nil {
		return err
	}
	// When the first have stopped, the network may stall, and the others have nothing more to write.
	for deadline := time.Now().Add(patience); !slices.ContainsFunc(nodes, (*testnet.Node).HasEnded); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			return s.overdue("a node stops for its full disk")
		}
	}
	stop := func(n *testnet.Node) error {
		if time.Sleep(s.hold); !n.HasEnded() {
			if outcome := n.AwaitEnd(record.OfFullDisk, 0); outcome.Code != -1 { // It may stop just before it is killed.
				s.keep(outcome)
			}
			return nil
		}
		return s.awaitEnd(record.OfFullDisk)(n)
	}
	audit := func(n *testnet.Node) error {
		disk, err := n.Audit()
		if err == nil {
			s.record.Add(record.Entry{Disk: disk})
		}
		return err
	}
	err := testnet.Each(nodes, inTurn(stop, start, stop))
	defer s.ended(fault{record.FullDisk, nodes}.note(began))
	time.Sleep(3 * time.Second)
	return errors.Join(err, testnet.Each(nodes, audit))
}

func setClock(ahead time.Duration) action {
	return inTurn(func(n *testnet.Node) error { return n.SetClock(ahead) }, wait(2*time.Second))
}

func wait(length time.Duration) action {
	return func(*testnet.Node) error { time.Sleep(length); return nil }
}

// confirm requires the node to confirm a payment that only it was given.
func (s *storm) confirm(n *testnet.Node) error {
	if !s.clients.PayThrough(n, 1, patience) {
		return s.overdue(n.Name + " confirms a payment")
	}
	return nil
}

// missetClocks puts no quorum ahead, so close times must stay true. Each node must go on serving.
func (s *storm) missetClocks() error {
	const year = 365 * 24 * time.Hour
	for _, wrong := range []struct {
		nodes []*testnet.Node
		how   action
	}{
		{s.someFirms(), setClock(time.Hour)},
		{s.someFirms(), setClock(-time.Hour)},
		{s.someFirms(), inTurn(kill, setClock(year), start)},
		{s.someFirms(), inTurn(kill, setClock(-year), start)},
		{s.half(), setClock(time.Hour)},
	} {
		if err := s.strike(record.WrongClock, wrong.nodes, wrong.how, wait(s.hold), s.confirm, setClock(0)); err != nil {
			return err
		}
	}
	// Close times may stand still meanwhile, so that new payments are too early.
	return s.strike(record.WrongClock, s.network.Nodes, setClock(-time.Hour), wait(s.hold), setClock(0))
}

// leap puts all clocks a day ahead, and mends them. Then all nodes lose power, and with it their monotonic clocks.
func (s *storm) leap() error {
	s.clients.MindLeaps.Store(true)
	for _, step := range []action{setClock(24 * time.Hour), setClock(0), inTurn(kill, start)} {
		if err := s.strike(record.Leap, s.network.Nodes, step, wait(s.hold)); err != nil {
			return err
		}
		if err := s.confirm(s.network.Nodes[0]); err != nil {
			return err
		}
	}
	return nil
}

// rotFiles damages each kind of file in each way, one to a node, while the node is down. Then it flips bits in all the files
// of running nodes, and at last all nodes lose power.
func (s *storm) rotFiles() error {
	type rot struct{ how, files string }
	var rots []rot
	for _, how := range []string{testnet.Flip, testnet.Truncate, testnet.Delete} {
		for _, files := range []string{"label", "index/", "store/genesis", "store/genesis-outputs", "store/log", "store/outputs", "store/votes",
			"store/votes-00000000", "store/ledger-index", "store/seal-index", "store/checkpoint", "store/snapshot", "store/archive",
			"store/packed", "store/kept-seals", "store/"} {
			rots = append(rots, rot{how, files})
		}
	}
	s.random.Shuffle(len(rots), func(i, j int) { rots[i], rots[j] = rots[j], rots[i] })
	// A kind that no node has, such as snapshots in a short run, is given up. The report counts the others.
	for misses := 0; len(rots) > 0 && misses < 8; {
		nodes, began := s.someFirms(), record.Now()
		var struck []*record.Fault
		for _, n := range nodes {
			if err := errors.Join(s.replaceIfDead(n), n.Kill()); err != nil {
				return err
			}
			i := slices.IndexFunc(rots, func(r rot) bool { return testnet.Files(n.Data(), r.files) != nil })
			if i < 0 {
				continue
			}
			if err := s.damage(n.Data(), rots[i].files, rots[i].how); err != nil {
				return err
			}
			struck = append(struck, fault{record.Rot + rots[i].how + " " + rots[i].files, []*testnet.Node{n}}.note(began))
			rots = slices.Delete(rots, i, i+1)
		}
		if struck == nil {
			misses++
		}
		err := s.replaceIfStuck(nodes, s.strike(record.PowerLoss, nodes, start))
		for _, noted := range struck {
			s.ended(noted)
		}
		if err != nil {
			return err
		}
	}
	nodes := s.someFirms()
	for _, n := range nodes {
		if err := s.damage(n.Data(), "", testnet.Flip); err != nil {
			return err
		}
	}
	if err := s.replaceIfStuck(nodes, s.strike(record.Rot+"flip while running", nodes, wait(3*s.hold))); err != nil {
		return err
	}
	return s.replaceIfStuck(nodes, s.strike(record.PowerLoss, s.network.Nodes, kill, start))
}

func (s *storm) damage(folder, prefix, how string) (err error) {
	for _, path := range testnet.Files(folder, prefix) {
		err = errors.Join(err, testnet.Damage(path, how, s.random))
	}
	return err
}
