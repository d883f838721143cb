package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"trellis/outside-check/link"
	"trellis/outside-check/protocol"
	"trellis/outside-check/testnet"
)

// The thief has a watcher's key, and hands its validator payments that nobody may make: some a moment too early, and some of
// outputs that are about to exist.
func aColleagueCannotSteal(t *trial) {
	t.found(layout{firms: 4, need: 3, watcher: true})
	validator, watcher := t.Nodes[0], t.Nodes[1]
	tap := t.tap(watcher, nil)
	t.open()
	handOver := func(payments ...[]byte) { tap.forge(validator, link.Lanes, byte(link.Handoff), payments) }
	theft := func(input, expiry uint64) []byte {
		loot := []protocol.Output{{Owner: public(thief), Amount: 1 << 40}}
		return t.sign(&protocol.Payment{Expiry: expiry, Inputs: []uint64{input}, Outputs: loot}, thief).Bytes()
	}
	for range 20 {
		newest := t.settle(validator, "beside a hostile watcher", usd, nil).FirstOutput
		var thefts [][]byte
		for i := range 10 {
			victim := <-t.coins[usd]
			thefts = append(thefts, theft(victim.number, expiry(lifetime+time.Duration(5*i)*time.Millisecond)), theft(newest+uint64(i), expiry(lifetime/2)))
			t.coins[usd] <- victim
		}
		handOver(thefts...)
		t.advance(t.Nodes[2], 3)
	}
	// A sound payment that comes the same way shows that the validator has been listening.
	c := <-t.coins[usd]
	staged(within(patience, func() bool {
		require(!validator.HasEnded(), "%s ended by itself: %s", validator.Name, lastWords(validator))
		handOver(t.draft(c, nil).Bytes())
		return get(validator, fmt.Sprint("/v1/outputs/", c.number)).Status == "spent"
	}), "the validator took no payment from the forged messages")
}

// Firm d runs a relay with no key at its listed address. It leads to an honest node, and later passes nothing on.
func aRelayCapturesNoLink(t *trial) {
	a, b, c, d := t.begin()
	t.kill(d)
	time.Sleep(4 * time.Second) // The rule for crossed dials protects a younger link.
	var deaf atomic.Bool
	var relayed atomic.Int64
	pass := func(from, to net.Conn) {
		defer to.Close()
		io.Copy(writer(func(data []byte) (int, error) {
			if deaf.Load() {
				return len(data), nil
			}
			return to.Write(data)
		}), from)
	}
	stop := t.serve(d.Address(), func(near net.Conn) {
		if far, err := net.Dial("tcp", a.Address()); err == nil {
			relayed.Add(1)
			go pass(near, far)
			pass(far, near)
		}
	})
	staged(within(patience, func() bool { return relayed.Load() > 0 }), "nobody dialled the relay")
	time.Sleep(5 * time.Second) // Each node dials at least every 3 s.
	deaf.Store(true)
	t.progress("while a relay is silent", a, b, c)
	stop()
	t.start(d)
}

type writer func([]byte) (int, error)

func (w writer) Write(data []byte) (int, error) { return w(data) }

// hoard lets a validator vote, and keeps back every message that could have its seal.
func hoard(channel link.Channel, message []byte) []byte {
	switch {
	case channel == link.History || message[0] == link.Seals || message[0] == link.Snapshots:
		return nil
	case message[0] == link.Closed:
		return append(message[:1+len(protocol.Encode(protocol.Header{}))], 0)
	}
	return message
}

// Firm d loses its validator with its key, and replaces it. Firm a votes for that change, never seals it, and then stops.
func aWithheldSealKeepsNobodyOut(t *trial) {
	t.found(four)
	a, b, c, d := t.Nodes[0], t.Nodes[1], t.Nodes[2], t.Nodes[3]
	tap := t.tap(a, hoard)
	t.open()
	t.kill(d)
	tap.lying.Store(true)
	next := value(d.Successor(b))
	tap.cover(next)
	t.Nodes[3] = next
	entry := value(next.Entry())
	// The command waits for a proof of the change, which is a part of what is on trial.
	err := t.Propose(t.Firms[3], b, 10*time.Second, "--put-node", entry)
	key := public(value(next.Secret())).String()
	staged(within(patience, func() bool { return has(get(b, "/v1/trust/map"), key) }), "the key was not replaced: %v", err)
	t.advance(b, 30)
	t.start(next)
	awaitStatus(next, "voted under its new key", votes)
	t.kill(a)
	t.progress("without the firm that withheld its seal", b, c, next)
	tap.lying.Store(false)
	t.start(a)
}

// Six firms each need four, and a seventh has chosen to need five of them. Two stop, so it must stall while the rest go on.
func aFirmGoesOnOnlyWithItsChosenPeers(t *trial) {
	t.found(layout{firms: 7, need: 4, lastNeeds: 5})
	t.open()
	a, absent, strict := t.Nodes[0], t.Nodes[4:6], t.Nodes[6]
	t.kill(absent...)
	last := t.advance(a, 1) + 12 // They may have voted in every open slot.
	stop := t.load(2, a)
	t.advance(a, 100)
	within(15*time.Second, func() bool {
		applied := status(strict).Applied
		require(applied <= last, "%s has applied ledger %d, though it has lacked its chosen peers since %d", strict.Name, applied, last)
		return false
	})
	stop()
	t.start(absent...)
	t.progress("once its peers were back", strict)
}

// Links take 100 ms. Firm a withholds its seals, tells a returning node that it is far ahead, and then freezes.
func aLiarKeepsNoLaggardBehind(t *trial) {
	t.found(layout{firms: 4, need: 3, roundTripMs: 200})
	a, b, c, laggard := t.Nodes[0], t.Nodes[1], t.Nodes[2], t.Nodes[3]
	tap := t.tap(a, hoard)
	t.open()
	tap.lying.Store(true)
	stop := t.load(40, b, c)
	t.kill(laggard)
	time.Sleep(30 * time.Second)
	t.start(laggard)
	var behind int64
	level := within(time.Minute, func() bool {
		tap.forge(laggard, link.Votes, byte(link.Waiting), uint64(1<<40), []protocol.Key{})
		own := status(laggard)
		behind = int64(status(b).Applied) - int64(own.Applied)
		return votes(own) && behind <= 12
	})
	require(level, "after a minute, %s is %d ledgers behind", laggard.Name, behind)
	must(a.Pause())
	t.progress("while the liar is frozen", b, c, laggard)
	stop()
	tap.lying.Store(false)
	must(a.Resume())
}

// An issuer signs a motion that hands its asset to the thief, and keeps it back. It then changes its key, and changes back.
func anIssuersOldMotionStaysVoid(t *trial) {
	a, _, _, _ := t.begin()
	replacing := func(name string, sponsor int, old, new ed25519.PrivateKey) {
		value(t.Draft(name, t.Firms[sponsor], "--set-issuer", "USD", "--issuer", public(new).String()))
		for _, key := range []string{t.Firms[sponsor].Name + "/admin.key", t.keyFile(old), t.keyFile(new)} {
			t.trellis("trust", "sign", name+".json", "--key", key)
		}
	}
	replacing("kept-back", 0, owner, thief)
	for i, keys := range [][2]ed25519.PrivateKey{{owner, secretOf(3)}, {secretOf(3), owner}} {
		name := fmt.Sprint("change-", i)
		replacing(name, 1+i, keys[0], keys[1])
		_, err := t.Run("trellis", "trust", "propose", "--edit", name+".json", "--node", url(a), "--wait-s", "120")
		require(err == nil, "the issuer could not change its key: %v", err)
	}
	// The command might refuse to send it, which a thief's would not.
	signed := parse(value(os.ReadFile(filepath.Join(t.dir, "kept-back.json"))))
	for _, n := range t.Nodes {
		t.advance(n, 1)
		r := ask("POST", url(n)+"/v1/trust/edits", signed)
		staged(r.HTTP != 0 && r.Code != "bad_request", "the motion got %v", r)
	}
	t.advance(a, 60)
	require(!has(get(a, "/v1/network"), protocol.Address(public(thief))), "the motion that was kept back made the thief the issuer")
	staged(has(get(a, "/v1/network"), protocol.Address(public(owner))), "the node names no issuer")
}

func (t *trial) keyFile(secret ed25519.PrivateKey) string {
	return t.write(public(secret).String()+".key", hex.EncodeToString(secret.Seed())+"\n")
}

// Firm d sends batches of junk as fast as ledgers close. docs/internals/overload.md gives each of a firm's accounts
// `max_firm_bytes` a second, and two seconds' credit. Two of them are for batches.
func aLiarStoresNoMoreThanItsShare(t *trial) {
	const ceiling = 1 << 20
	t.found(layout{firms: 4, need: 3, charter: map[string]int{"max_firm_bytes": ceiling}})
	a, d := t.Nodes[0], t.Nodes[3]
	tap := t.tap(d, nil)
	t.open()
	t.excused = append(t.excused, d)
	stored := func() (bytes int) {
		for _, log := range testnet.Files(a.Data(), "store/log-") {
			bytes += len(strings.TrimRight(string(value(os.ReadFile(log))), "\x00"))
		}
		return bytes
	}
	var junk []byte
	for range 120 {
		junk = append(junk, t.draft(coin{protocol.Output{Amount: 1}, 1 << 40}, &protocol.Later{Format: 2, Extension: []byte(strings.Repeat(rand.Text(), 68))}).Bytes()...)
	}
	secret, hash := value(d.Secret()), protocol.HashBytes("batch-payments", junk)
	began, before, sent := time.Now(), stored(), 0
	for number := uint64(1000); number < 1200; number++ {
		batch := protocol.Batch{Lane: public(secret), Number: number, Payments: junk}
		signed := protocol.H("batch-signed", t.Hash, batch.Lane, number, batch.Notices, hash)
		batch.Signature = protocol.Signature(ed25519.Sign(secret, signed[:]))
		for _, n := range t.Nodes[:3] {
			tap.forge(n, link.Lanes, byte(link.Batch), batch)
		}
		if sent += len(junk); number%2 == 0 {
			t.progress("beside a firm that sends junk", a)
		}
	}
	grown := stored() - before
	took := time.Since(began).Seconds()
	t.note("of %d bytes of junk in %.1f s, the log grew by %d", sent, took, grown)
	staged(grown > len(junk), "no junk was stored")
	require(float64(grown) <= 2*ceiling*(took+2)+ceiling, "the liar stored more than its share")
}
