package main

import (
	"bytes"
	_ "embed"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"trellis/outside-check/protocol"
	"trellis/outside-check/testnet"
)

// Seven firms each need six. Two go, the rest sign a restart, and the two return when only some have installed it.
func aHalfInstalledRestartHaltsNothing(t *trial) {
	t.found(layout{firms: 7, need: 6})
	t.open()
	survivors, gone := t.Nodes[:5], t.Nodes[5:]
	t.kill(gone...)
	unproved := t.planRestart(survivors, "f,g")
	t.installRestart(unproved, survivors[:2]...)
	time.Sleep(5 * time.Second) // For the survivors to vote.
	t.start(gone...)
	for range 4 { // The slots that were open might close before the network sticks.
		t.progress("beside a half-installed restart", t.Nodes...)
	}
}

// planRestart takes steps 1 and 2 of docs/operating/restart.md, and gives the options that the plan needs if it has no proof.
func (t *trial) planRestart(survivors []*node, gone string) (unproved []string) {
	staged(within(patience, func() bool {
		_, err := t.Run("trellis", "recover", "plan", "--out", "restart.json", "--gone", gone, "--node", url(survivors[0]))
		return err == nil
	}), "no restart could be planned")
	shown, err := t.Run("trellis", "recover", "sign", "restart.json")
	unproved = strings.Fields(regexp.MustCompile(`--unproved \w{64}`).FindString(fmt.Sprint(shown, err)))
	for _, n := range survivors {
		t.trellis(append([]string{"recover", "sign", "restart.json", "--key", n.Firm + "/admin.key"}, unproved...)...)
	}
	return unproved
}

func (t *trial) installRestart(unproved []string, nodes ...*node) {
	for _, n := range nodes {
		t.trellis(append([]string{"recover", "install", "restart.json", n.Path("")}, unproved...)...)
		t.kill(n)
		t.start(n)
	}
	t.restarted = true
}

// Seven firms each need six. Five restart without two under load, with a proof, and the two then return without the file.
func aProvedRestartLosesNothing(t *trial) {
	t.found(layout{firms: 7, need: 6})
	t.open()
	survivors, gone := t.Nodes[:5], t.Nodes[5:]
	stop := t.load(14, t.Nodes...)
	t.advance(gone[0], 20)
	t.kill(gone...)
	staged(len(t.planRestart(survivors, "f,g")) == 0, "the restart has no proof")
	t.installRestart(nil, survivors...)
	for range 4 {
		t.progress("after the restart", survivors...)
	}
	stop()
	t.start(gone...)
	p := t.draft(<-t.coins[usd], nil)
	within(5*time.Second, func() bool {
		for _, n := range gone {
			require(t.send(n, p).Status != "confirmed", "%s crossed a restart that it was not given", n.Name)
		}
		return false
	})
	t.undo = append(t.undo, func() { testnet.Each(gone, (*node).Kill) })
	t.Nodes = survivors
}

// Firms a and b restart without c and d. Then a loses its disk, with the restart's file, and c and d come back.
func noAdviceUndoesARestart(t *trial) {
	a, b, c, d := t.begin()
	t.kill(c, d)
	unproved := t.planRestart(t.Nodes[:2], "c,d")
	t.installRestart(unproved, a, b)
	last := t.advance(a, 40)
	t.kill(a)
	must(errors.Join(a.Wipe(), os.RemoveAll(a.Path("data-mark")), os.RemoveAll(a.Path("restarts"))))
	t.start(a, c, d)
	within(20*time.Second, func() bool { // A node names a slot once it has been stuck for 10 s.
		named := status(a).Slot.Override
		require(named == 0 || named > last, "%s advises an override from slot %d, though it has itself closed ledger %d", a.Name, named, last)
		return false
	})
	testnet.Each([]*node{a, c, d}, (*node).Kill) // A node may stop when it meets a restart that it lacks.
	t.start(a)
	t.installRestart(unproved, a)
	t.override(a)
	t.Nodes = t.Nodes[:2]
}

// override follows docs/operating/lost-disk.md.
func (t *trial) override(nodes ...*node) {
	for _, n := range nodes {
		named := awaitStatus(n, "voted, or named a slot for an override", func(r reply) bool { return votes(r) || r.Slot.Override > 0 })
		if !votes(named) {
			must(n.Configure("override_amnesia_from", named.Slot.Override))
			t.kill(n)
			t.start(n)
			t.excused = append(t.excused, n)
		}
	}
}

// Three firms of four put back their data folders from last night, while the fourth is frozen.
func aQuorumOfOldBackupsForksNothing(t *trial) {
	a, b, c, d := t.begin()
	restored := []*node{a, b, c}
	must(testnet.Each(restored, (*node).BackUp))
	last := t.advance(d, 30)
	must(d.Pause())
	t.kill(restored...)
	must(testnet.Each(restored, (*node).Restore))
	t.start(restored...)
	rival := t.draft(<-t.coins[usd], nil)
	within(8*time.Second, func() bool {
		answer := t.send(a, rival)
		require(answer.Status != "confirmed", "ledger %d was closed, and the backups then confirmed a payment in ledger %d", last, answer.Ledger)
		return false
	})
	must(d.Resume())
	t.override(restored...)
}

// An override stays in node.toml. Much later the folder is put back from a copy that was made during that stall.
func aStaleOverrideLiftsNoFence(t *trial) {
	a, _, c, d := t.begin()
	t.kill(d)
	t.advance(a, 3)
	t.kill(c)
	must(c.Wipe())
	t.start(c)
	awaitStatus(c, "named a slot for an override", func(r reply) bool { return r.Slot.Override > 0 })
	must(c.Pause())
	replace(c.Path("copy"), c.Data())
	replace(c.Path("copy-mark"), c.Path("data-mark"))
	must(c.Resume())
	t.override(c)
	t.progress("after the override", a, c)
	for _, loss := range []func(){
		func() { replace(c.Data(), c.Path("copy")) },
		func() { replace(c.Data(), c.Path("copy")); replace(c.Path("data-mark"), c.Path("copy-mark")) },
		func() { must(c.Wipe()) },
	} {
		// While d is down, c must vote for each ledger.
		forgotten := t.advance(c, 40)
		t.start(d)
		t.progress("once it was back", d)
		awaitStatus(d, "voted", votes)
		t.kill(c)
		loss()
		t.start(c)
		stop := t.load(1, a)
		fence := awaitStatus(c, "voted again", votes).Fence
		stop()
		require(fence >= forgotten, "%s has forgotten its votes up to slot %d, and votes with a fence of %d", c.Name, forgotten, fence)
		t.kill(d)
	}
	t.start(d)
}

//go:embed badsector.c.txt
var badSector []byte

// After a blackout, each node has one unreadable sector in its log, at a place of its own. Then each has one in its vote journal.
func badSectorsLoseNoLedger(t *trial) {
	library := filepath.Join(t.dir, "badsector.so")
	compiler := exec.Command("cc", "-shared", "-fPIC", "-x", "c", "-o", library, "-")
	compiler.Stdin = bytes.NewReader(badSector)
	must(compiler.Run())
	a, _, _, _ := t.begin()
	spoil := func(n *node, path string, at int) {
		must(os.RemoveAll(n.Path("seen")))
		n.SetEnvironment("LD_PRELOAD="+library, "BAD_FILE="+path, fmt.Sprint("BAD_AT=", at/4096*4096), "BAD_SEEN="+n.Path("seen"))
	}
	goOn := func(when string) {
		t.start(t.Nodes...)
		t.progress(when, t.Nodes...)
		t.replay(a)
		met := false
		for _, n := range t.Nodes {
			_, err := os.Stat(n.Path("seen"))
			met = met || err == nil
			require(awaitStatus(n, "voted", votes).Fence == 0, "%s has amnesia %s", n.Name, when)
		}
		staged(met, "no node tried to read its bad sector")
		t.kill(t.Nodes...)
	}
	for range 100 {
		t.settle(a, "before the blackout", usd, &protocol.Later{Format: 2, Extension: bytes.Repeat([]byte{1}, 1792)})
	}
	t.kill(t.Nodes...)
	for i, n := range t.Nodes {
		log := slices.Max(testnet.Files(n.Data(), "store/log-"))
		spoil(n, log, len(bytes.TrimRight(value(os.ReadFile(log)), "\x00"))*(i+1)/5)
	}
	goOn("with a bad sector in its log")
	for i, n := range t.Nodes {
		spoil(n, testnet.Files(n.Data(), "store/votes-")[i%2], 8192)
	}
	goOn("with a bad sector in its vote journal")
	for _, n := range t.Nodes {
		n.SetEnvironment()
	}
	t.start(t.Nodes...)
}

// Three firms move to version 5 of the protocol, which the lab's nodes offer, while a node that cannot run it is away.
func anOldProgramStopsRatherThanFork(t *trial) {
	t.found(four)
	a, d := t.Nodes[0], t.Nodes[3]
	for _, n := range t.Nodes[:3] {
		n.Ship("")
		must(n.Configure("newest_protocol", 5))
	}
	t.open()
	t.kill(d)
	motion := value(t.Draft("motion", t.Firms[0], "--charter", "protocol=5"))
	err := motion.Pass()
	require(err == nil, "the motion did not pass: %v", err)
	t.advance(a, 20)
	t.start(d)
	end := d.AwaitEnd("", patience)
	require(end.Code > 0 && strings.Contains(end.Said, "version 5 of the protocol"), "the old program ended with %d: %s", end.Code, end.Said)
	d.Ship("")
	must(d.Configure("newest_protocol", 5))
	t.start(d)
	t.progress("on the folder that the old program left", d)
}

// This follows docs/operating/upgrades.md under load, from the release of -old.
func nodesAreUpgradedOneByOne(t *trial) {
	staged(*old != "", "it needs -old")
	t.foundWith(value(filepath.Abs(*old)), four)
	t.open()
	stop := t.load(8, t.Nodes...)
	for _, n := range t.Nodes {
		must(n.Stop())
		n.Ship(*bin)
		t.start(n)
		t.progress("after the upgrade of "+n.Name, t.Nodes...)
		awaitStatus(n, "voted after its upgrade", votes)
	}
	stop()
}

// All nodes of the release of -old stop, and start as the new one on the same folders.
func nodesAreUpgradedTogether(t *trial) {
	staged(*old != "", "it needs -old")
	t.foundWith(value(filepath.Abs(*old)), four)
	t.open()
	stop := t.load(8, t.Nodes...)
	t.advance(t.Nodes[0], 50)
	t.kill(t.Nodes...)
	for _, n := range t.Nodes {
		n.Ship(*bin)
	}
	t.start(t.Nodes...)
	t.progress("after the upgrade", t.Nodes...)
	stop()
}
