package main

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"trellis/outside-check/record"
	"trellis/outside-check/testnet"
)

// restoreNetwork stops every node under load, takes all their ledgers, and restores each from the archive that goes furthest.
func (s *storm) restoreNetwork() error {
	all := s.network.Nodes
	noted := fault{record.Restored, all}.note(record.Now())
	defer s.ended(noted)
	if err := testnet.Each(all, (*testnet.Node).Stop); err != nil {
		return err
	}
	var lock sync.Mutex
	furthest, most := all[0], uint64(0)
	testnet.Each(nodesOf(s.network.Archiving()), func(n *testnet.Node) error {
		var found record.Disk
		audit := n.AuditArchive(record.OfSoundArchive)
		s.keep(audit)
		lock.Lock()
		defer lock.Unlock()
		if json.Unmarshal([]byte(audit.Said), &found); found.Ledgers > most {
			furthest, most = n, found.Ledgers
		}
		return nil
	})
	testnet.Each(all, func(n *testnet.Node) error { s.keep(n.RestoreFrom(furthest)); return nil })
	return errors.Join(testnet.Each(all, start), s.awaitAll(record.Restored))
}

// loseArchives has half the firms that have archives prune all they can, from now on. One firm's archives vanish, first for a while and then for good,
// and another's rot. In the end those nodes too must give every ledger.
func (s *storm) loseArchives() error {
	firms := slices.Clone(s.network.Archiving())
	s.random.Shuffle(len(firms), func(i, j int) { firms[i], firms[j] = firms[j], firms[i] })
	prune := func(n *testnet.Node) error {
		if n.Indexed {
			return nil // A budget would let its indexes forget.
		}
		return n.Configure("budget_mb", 1)
	}
	unmount := func(n *testnet.Node) error {
		return errors.Join(os.Rename(n.Archive(), n.Archive()+"-lost"), os.Mkdir(n.Archive(), 0o755))
	}
	look := func(n *testnet.Node) error {
		s.keep(&record.Outcome{Of: record.OfEmptyArchive, Node: n.Name, Said: strings.Join(testnet.Files(n.Archive(), ""), " ")})
		return nil
	}
	giveUp := func(n *testnet.Node) error { return os.Remove(filepath.Join(n.Data(), "store/archive-identity")) }
	if err := s.strike(record.PowerLoss, nodesOf(firms[:len(firms)/2+1]), kill, prune, start); err != nil {
		return err
	}
	// A start begins a new segment of the log, which lets the one before be pruned.
	if err := s.strike(record.LostArchive, firms[0].Nodes, wait(3*s.hold), kill, start, wait(2*s.hold), unmount, wait(2*s.hold), look); err != nil {
		return err
	}
	if err := s.strike(record.LostArchive, firms[0].Nodes, kill, giveUp, start); err != nil {
		return err
	}
	for _, n := range firms[1].Nodes {
		if err := errors.Join(n.Kill(), s.damage(n.Archive(), "ledgers", testnet.Flip)); err != nil {
			return err
		}
		s.keep(n.AuditArchive(record.OfDamagedArchive))
	}
	return s.strike(record.LostArchive, firms[1].Nodes, start)
}
