package main

import (
	"crypto/ed25519"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"trellis/outside-check/link"
	"trellis/outside-check/protocol"
)

// beside has a crowd pay in peace, and then while a liar does something again and again. No payment may wait over 5 s.
func (c *crowd) beside(rate int, every time.Duration, lie func(turn int)) {
	before := c.run(rate, after(10*time.Second))
	var over atomic.Bool
	var during time.Duration
	turn := 0
	together(func() { defer over.Store(true); during = c.run(rate, after(40*time.Second)) }, func() {
		for ticks := time.Tick(every); !over.Load(); turn++ {
			lie(turn)
			<-ticks
		}
	})
	c.t.note("the longest wait was %.1f s in peace, and %.1f s beside %d lies", before.Seconds(), during.Seconds(), turn)
	staged(before <= 5*time.Second, "the machine is too busy")
	require(during <= 5*time.Second, "a payment waited over 5 s")
}

// At the peak, one firm sends everyone its true seals on old ledgers, 400 times a second.
func aFloodOfOldSealsHoldsUpNoPayment(t *trial) {
	t.found(layout{firms: 4, need: 3, coins: 15_000})
	var lock sync.Mutex
	var seals [][]byte
	tap := t.tap(t.Nodes[3], func(channel link.Channel, message []byte) []byte {
		if end := 1 + len(protocol.Encode(protocol.Header{})); channel == link.Votes && message[0] == link.Closed && message[end] == 1 {
			lock.Lock()
			defer lock.Unlock()
			seals = append(seals, slices.Concat([]byte{link.Seals}, message[1:end], protocol.Encode(uint32(1)), message[end+1:]))
		}
		return message
	})
	tap.lying.Store(true)
	t.open()
	t.advance(t.Nodes[0], 500)
	lock.Lock()
	old := seals
	lock.Unlock()
	staged(len(old) > 100, "the liar sent only %d seals", len(old))
	t.crowd(t.Nodes[:3]).beside(6000, 10*time.Millisecond, func(turn int) {
		for i := range 12 {
			message := old[(12*turn+i)%len(old)]
			tap.say(t.Nodes[i%3], link.Votes, message)
		}
	})
}

// One firm of seven says nothing, and answers no request. But it gives each of its batches to three of the six others.
func batchesForSomeHoldUpNoPayment(t *trial) {
	t.found(layout{firms: 7, need: 5, coins: 15_000, roundTripMs: 100})
	liar := t.Nodes[6]
	tap := t.tap(liar, func(link.Channel, []byte) []byte { return nil })
	t.open()
	t.excused = append(t.excused, liar)
	secret := value(liar.Secret())
	t.crowd(t.Nodes[:6]).beside(1000, 100*time.Millisecond, func(turn int) {
		tap.lying.Store(true)
		batch := protocol.Batch{Lane: public(secret), Number: uint64(1000 + turn), Payments: t.draft(coin{protocol.Output{Amount: 1}, 1 << 40}, nil).Bytes()}
		signed := protocol.H("batch-signed", t.Hash, batch.Lane, batch.Number, batch.Notices, protocol.HashBytes("batch-payments", batch.Payments))
		batch.Signature = protocol.Signature(ed25519.Sign(secret, signed[:]))
		for i := range 3 {
			tap.forge(t.Nodes[(turn+i)%6], link.Lanes, byte(link.Batch), batch)
		}
	})
	tap.lying.Store(false)
	t.kill(liar)
	t.start(liar)
}
