package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"trellis/outside-check/clients"
	"trellis/outside-check/record"
	"trellis/outside-check/testnet"
)

// docs/internals/progress.md gives a healed network two minutes.
const patience = 2 * time.Minute

const mostInARush = 30_000

// A storm does every kind of fault. It goes on to the next when all nodes are back, not by the clock, so a slow
// machine makes it longer and never piles up more than the network is meant to bear.
type storm struct {
	options
	network *testnet.Network
	clients *clients.Clients
	record  *record.Writer
	random  *rand.Rand
}

// ledgerTime is about how long one ledger takes, which is some round trips.
const ledgerTime = 200 * time.Millisecond

type fault struct {
	kind  string
	nodes []*testnet.Node
}

// With an even number at once, the liar about history is at work while the empty disk is filled.
// They all come before the losses of power, so each liar is restarted among peers that heard its lies.
var kinds = []string{record.Lie + "bad_history", record.EmptyDisk, record.Lie + "equivocate", record.OldDisk,
	record.Lie + "invalid", record.Cut, record.Lie + "withhold", record.OneWayCut, record.Pause, record.Lossy,
	record.Lie + "flood", record.Kill}

// run has the rounds follow the edits at once, so that a disk is copied while the ledger that changed the map is still fresh.
func (s *storm) run() error {
	if err := s.awaitAll("the start"); err != nil {
		return err
	}
	if s.mishaps {
		return s.runMishaps()
	}
	repeated := slices.Repeat([]func() error{s.rounds, s.loseQuorum, s.losePower}, s.repeat)
	for _, act := range slices.Concat([]func() error{s.cutOff, s.editTrust, s.priceJunk}, repeated,
		[]func() error{s.leaveWatcherAlone, s.passMotions, s.rush, s.rushSilently, s.changeMembers, s.rest}) {
		if err := act(); err != nil {
			return err
		}
	}
	return nil
}

func (s *storm) rounds() error {
	for round := range slices.Chunk(kinds, s.atOnce) {
		var faults []fault
		for i, firm := range s.trustedFirms(len(round)) {
			faults = append(faults, fault{round[i], s.partOf(firm, round[i])})
		}
		if err := s.inflict(s.hold, faults...); err != nil {
			return err
		}
	}
	return nil
}

// loseQuorum does so for long enough that a ledger which should not close would show.
func (s *storm) loseQuorum() error {
	for _, kind := range []string{record.Cut, record.Kill} {
		if err := s.inflict(s.hold+2*time.Second, fault{kind, s.half()}); err != nil {
			return err
		}
	}
	return nil
}

// trustedFirms draws different firms, each as likely as it is widely trusted.
func (s *storm) trustedFirms(count int) (firms []*testnet.Firm) {
	for all := s.network.Firms; len(firms) < count; {
		trusts := all[s.random.IntN(len(all))].Trusts
		name := trusts[s.random.IntN(len(trusts))]
		if firm := all[slices.IndexFunc(all, func(f *testnet.Firm) bool { return f.Name == name })]; !slices.Contains(firms, firm) {
			firms = append(firms, firm)
		}
	}
	return firms
}

// partOf is mostly the whole firm, and else one of its nodes.
func (s *storm) partOf(firm *testnet.Firm, kind string) []*testnet.Node {
	nodes := slices.DeleteFunc(slices.Clone(firm.Nodes), func(n *testnet.Node) bool { return n.Watcher && strings.HasPrefix(kind, record.Lie) })
	if s.random.IntN(4) == 0 {
		return nodes[s.random.IntN(len(nodes)):][:1]
	}
	return nodes
}

// half takes every other firm. The network files list the most trusted first, so neither half has a quorum.
func (s *storm) half() (nodes []*testnet.Node) {
	for i := s.random.IntN(2); i < len(s.network.Firms); i += 2 {
		nodes = append(nodes, s.network.Firms[i].Nodes...)
	}
	return nodes
}

type action = func(*testnet.Node) error

func set(conditions testnet.Conditions) action {
	return func(n *testnet.Node) error { return n.Set(conditions) }
}

func (s *storm) actions(f fault) (begin, end action) {
	heal := set(testnet.Conditions{})
	switch f.kind {
	case record.Kill, record.PowerLoss:
		return (*testnet.Node).Kill, (*testnet.Node).Start
	case record.Pause:
		return (*testnet.Node).Pause, (*testnet.Node).Resume
	case record.EmptyDisk:
		return (*testnet.Node).Kill, func(n *testnet.Node) error { return errors.Join(n.Wipe(), n.Start()) }
	case record.OldDisk:
		return (*testnet.Node).BackUp, func(n *testnet.Node) error { return errors.Join(n.Kill(), n.Restore(), n.Start()) }
	case record.Cut, record.OneWayCut:
		return set(testnet.CutOff(f.nodes, f.kind == record.OneWayCut)), heal
	case record.Lossy:
		return set(testnet.Conditions{"lag_ms": 300, "loss": 0.3, "seed": s.seed}), heal
	}
	return set(testnet.Conditions{"lie": strings.TrimPrefix(f.kind, record.Lie), "seed": s.seed}), heal
}

func (f fault) note(began record.Micros) *record.Fault {
	noted := &record.Fault{Kind: f.kind, Began: began, From: record.Now()}
	for _, node := range f.nodes {
		noted.Nodes = append(noted.Nodes, node.Name)
	}
	log.Printf("%s: %d nodes from %s", f.kind, len(f.nodes), f.nodes[0].Name)
	return noted
}

// inflict holds some faults together. Liars go on lying until the other nodes are back.
func (s *storm) inflict(hold time.Duration, faults ...fault) error {
	var others, lies []func() error
	var liars []*testnet.Node
	for _, f := range faults {
		began := record.Now()
		begin, end := s.actions(f)
		if err := testnet.Each(f.nodes, begin); err != nil {
			return err
		}
		noted := f.note(began)
		finish := func() error {
			s.ended(noted)
			return testnet.Each(f.nodes, end)
		}
		if strings.HasPrefix(f.kind, record.Lie) {
			lies, liars = append(lies, finish), append(liars, f.nodes...)
		} else {
			others = append(others, finish)
		}
	}
	time.Sleep(hold)
	err := doAll(others)
	if err == nil && len(lies) > 0 && len(others) > 0 {
		err = s.awaitAll(faults[0].kind+" goes on", liars...)
	}
	if err = errors.Join(err, doAll(lies)); err != nil || len(lies) > 0 && len(others) > 0 {
		return err
	}
	return s.awaitAll(faults[0].kind)
}

func doAll(steps []func() error) (err error) {
	for _, step := range steps {
		err = errors.Join(err, step())
	}
	return err
}

// losePower kills every node three times: just as a client hears "confirmed", when the disks are audited too; at a
// moment drawn by chance; and again at a "confirmed", after which one firm has old disks.
func (s *storm) losePower() error {
	all, stale := s.network.Nodes, s.trustedFirms(1)[0].Nodes
	if err := s.backUp(stale); err != nil {
		return err
	}
	meanwhile := []func() error{s.auditDisks, func() error { return nil }, func() error {
		noted := fault{record.OldDisk, stale}.note(record.Now())
		noted.Until = noted.From
		s.record.Add(record.Entry{Fault: noted})
		return testnet.Each(stale, (*testnet.Node).Restore)
	}}
	for i, whileDark := range meanwhile {
		select {
		case <-s.clients.FreshConfirmation:
		case <-time.After(patience):
			return s.overdue("a payment is confirmed before the loss of power")
		}
		if i == 1 {
			time.Sleep(time.Duration(s.random.Int64N(int64(ledgerTime))))
		}
		began := record.Now()
		// Pausing is quicker than dying, so all stop nearer to one moment.
		if err := errors.Join(testnet.Each(all, (*testnet.Node).Pause), testnet.Each(all, (*testnet.Node).Kill)); err != nil {
			return err
		}
		noted, err := fault{record.PowerLoss, all}.note(began), whileDark()
		s.ended(noted)
		if err := errors.Join(err, testnet.Each(all, (*testnet.Node).Start)); err != nil {
			return err
		}
		if err := s.awaitAll(record.PowerLoss); err != nil {
			return err
		}
	}
	return nil
}

func (s *storm) auditDisks() error {
	const most = 16
	var audited []*testnet.Node
	for _, i := range s.random.Perm(len(s.network.Nodes))[:min(most, len(s.network.Nodes))] {
		audited = append(audited, s.network.Nodes[i])
	}
	return testnet.Each(audited, func(n *testnet.Node) error {
		disk, err := n.Audit()
		if err == nil {
			s.record.Add(record.Entry{Disk: disk})
		}
		return err
	})
}

// leaveWatcherAlone kills the validators of a watcher's firm, and keeps them down until the watcher has confirmed a payment.
func (s *storm) leaveWatcherAlone() error {
	isWatcher := func(n *testnet.Node) bool { return n.Watcher }
	i := slices.IndexFunc(s.network.Nodes, isWatcher)
	if i < 0 {
		return nil
	}
	watcher := s.network.Nodes[i]
	validators := slices.DeleteFunc(slices.Clone(s.network.Nodes), func(n *testnet.Node) bool { return n.Watcher || n.Firm != watcher.Firm })
	began := record.Now()
	if err := testnet.Each(validators, (*testnet.Node).Kill); err != nil {
		return err
	}
	killed, alone := fault{record.Kill, validators}.note(began), fault{record.Alone, []*testnet.Node{watcher}}.note(began)
	s.clients.PayThrough(watcher, 1, patience)
	s.ended(alone)
	s.ended(killed)
	return errors.Join(testnet.Each(validators, (*testnet.Node).Start), s.awaitAll(record.Alone))
}

// rush sends one firm more than its share of two ledgers holds, if there are outputs enough, and kills one of its nodes in the middle of that.
func (s *storm) rush() error {
	nodes := s.trustedFirms(1)[0].Nodes
	lasts := 2 * ledgerTime
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	noted := fault{record.Rush, nodes}.note(record.Now())
	await := inBackground(func() { s.clients.Rush(ctx, nodes, min(s.outputs/2, mostInARush), lasts) })
	time.Sleep(lasts * 3 / 4)
	err := s.inflict(lasts/4, fault{record.Kill, nodes[:1]})
	await()
	s.ended(noted)
	return err
}

// rushSilently is a rush whose clients never say that they are trying again, with nothing else amiss.
func (s *storm) rushSilently() error {
	nodes := s.network.Firms[s.seed%uint64(len(s.network.Firms))].Nodes
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	noted := fault{record.SilentRush, nodes}.note(record.Now())
	s.clients.Silent().Rush(ctx, nodes, min(s.outputs/2, mostInARush), 2*ledgerTime)
	s.ended(noted)
	return s.awaitAll(record.SilentRush)
}

func (s *storm) backUp(nodes []*testnet.Node) error {
	defer s.ended(fault{record.BackUp, nodes}.note(record.Now()))
	return testnet.Each(nodes, (*testnet.Node).BackUp)
}

func (s *storm) ended(noted *record.Fault) {
	noted.Until = record.Now()
	s.record.Add(record.Entry{Fault: noted})
}

// awaitAll returns when every node but these serves a ledger that nobody had heard of, and votes if it is a validator.
func (s *storm) awaitAll(after string, except ...*testnet.Node) error {
	return s.await(s.network.Nodes, after, except...)
}

func (s *storm) await(nodes []*testnet.Node, after string, except ...*testnet.Node) error {
	began, past := time.Now(), s.clients.Newest()
	err := testnet.Each(nodes, func(n *testnet.Node) error {
		for !slices.Contains(except, n) {
			if err := s.replaceIfDead(n); err != nil {
				return err
			}
			status := s.clients.Get(n, "/v1/node")
			if status.Tip != nil && status.Tip.Sequence > past && (status.Stage == "voting" || n.Watcher) {
				break
			}
			if time.Since(began) > patience {
				return s.overdue(fmt.Sprintf("%s is back after %s; its stage is %q", n.Name, after, status.Stage))
			}
			time.Sleep(250 * time.Millisecond)
		}
		return nil
	})
	log.Printf("  back after %.1f s, at ledger %d", time.Since(began).Seconds(), s.clients.Newest())
	return err
}

var errOverdue = errors.New("still waiting")

func (s *storm) overdue(what string) error {
	s.record.Add(record.Entry{Overdue: what})
	return fmt.Errorf("%w until %s", errOverdue, what)
}
