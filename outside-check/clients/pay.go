package clients

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"trellis/outside-check/protocol"
	"trellis/outside-check/record"
	"trellis/outside-check/testnet"
)

const maxUnderWay = 20_000

type settled struct {
	*protocol.Payment
	ledger uint64 // 0 unless it was confirmed
}

// Pay starts the errands of wallets and of accounts until `stop`, and returns when each has had its last word or `giveUp` has come.
func (c *Clients) Pay(stop, giveUp context.Context, perSecond int) {
	together(func() { c.byTheClock(stop, perSecond, func() { c.errand(giveUp) }) }, func() { c.keepAccounts(stop, giveUp) })
}

func (c *Clients) byTheClock(stop context.Context, perSecond int, errand func()) {
	var all sync.WaitGroup
	for due := time.Now(); stop.Err() == nil && !c.stopped.Load(); due = due.Add(time.Second / time.Duration(perSecond)) {
		time.Sleep(time.Until(due))
		if c.underWay.Load() < maxUnderWay {
			c.underWay.Add(1)
			spawn(&all, func() { errand(); c.underWay.Add(-1) })
		}
	}
	all.Wait()
}

// StopPaying ends Pay, and says whether each of its payments had its last word in time.
func (c *Clients) StopPaying(limit time.Duration) bool {
	c.stopped.Store(true)
	for deadline := time.Now().Add(limit); c.underWay.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(100 * time.Millisecond)
	}
	return c.underWay.Load() == 0
}

// PayOnce sends a new payment to the node, and waits this long for its answer. `settle` then takes it to a final one.
func (c *Clients) PayOnce(node *testnet.Node, wait time.Duration) (settle func()) {
	coins := c.wallets.take(1)
	p := c.wallets.draft(coins, c.expiry(c.lifetime()/2))
	c.keep(c.exchangeWithin(context.Background(), node, fmt.Sprint("/v1/payments?wait_ms=", min(wait, time.Minute).Milliseconds()), c.sign(p)))
	return func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		c.settle(ctx, p, coins)
	}
}

func together(tasks ...func()) {
	var all sync.WaitGroup
	for _, task := range tasks {
		all.Add(1)
		go func() { defer all.Done(); task() }()
	}
	all.Wait()
}

// expiry is reckoned from the clock, which is the nodes' own, unless close times have leapt ahead of it.
func (c *Clients) expiry(inMs int) uint64 {
	return max(uint64(time.Now().UnixMilli()), c.closeTime.Load()) + uint64(inMs)
}

func (c *Clients) lifetime() int { return c.network.Charter["max_lifetime_ms"] }

func (c *Clients) errand(ctx context.Context) {
	coins := c.wallets.take(pick([]int{1, 1, 1, 1, 1, 2, 2, 4}))
	if coins == nil {
		return
	}
	p, twoLedgers := c.wallets.draft(coins, c.expiry(c.lifetime()/2)), 2*c.network.Charter["ledger_ms"]+500
	switch roll := rand.IntN(100); {
	case roll < 6: // rivals for an output, sent to two nodes at once
		rival := c.wallets.draft(coins[:1], p.Expiry)
		together(func() { c.settle(ctx, p, nil) }, func() { c.settle(ctx, rival, nil) })
		return
	case roll < 12: // copies, at once
		payment := c.sign(p)
		copyOf := func() { c.submit(c.anyNode(false), payment) }
		together(copyOf, copyOf, func() { c.settle(ctx, p, coins) })
		return
	case roll < 16: // a damaged copy gets to a node first, or races the real one
		node, payment := c.anyNode(false), c.sign(p)
		c.submit(node, damaged(payment))
		together(func() { c.submit(node, payment) }, func() { c.submit(node, damaged(payment)) })
	case roll < 18: // bytes that never come in a valid form
		payment := c.sign(p)
		c.submit(c.anyNode(false), pick([][]byte{damaged(payment), payment[:1+rand.IntN(len(payment)-1)], append(payment, 0)}))
		c.wallets.give(coins...)
		return
	case roll < 19:
		c.payMany(ctx, coins)
		return
	case roll < 27: // expires about when a ledger could take it; a copy makes two nodes judge that
		p.Expiry = c.expiry(rand.IntN(twoLedgers))
		payment := c.sign(p)
		together(func() { c.submit(c.anyNode(false), payment) }, func() { c.settle(ctx, p, coins) })
		return
	case roll < 29: // too early, for now
		p.Expiry = c.expiry(c.lifetime() + rand.IntN(twoLedgers))
	case roll < 31:
		c.changeSupply(p)
	case roll < 32: // a signer of small order, whose signature only ZIP 215 accepts, and which ledgers refuse from protocol 3 on
		p.Signers = append(p.Signers, protocol.Key{})
	case roll < 38:
		c.breakARule(p)
	case roll < 40:
		c.payTogether(ctx, append(coins, c.wallets.take(1)...))
		return
	case roll < 42:
		c.wallets.give(coins[1:]...)
		c.payThroughJoint(ctx, coins[0])
		return
	}
	c.settle(ctx, p, coins)
}

func (c *Clients) sign(p *protocol.Payment) []byte {
	if p.Signatures == nil {
		c.wallets.sign(c.network.Hash, p)
	}
	return p.Bytes()
}

// damaged flips a bit in the last signature.
func damaged(payment []byte) []byte {
	spoiled := bytes.Clone(payment)
	spoiled[len(spoiled)-1-rand.IntN(64)] ^= 1 << rand.IntN(8)
	return spoiled
}

func (c *Clients) changeSupply(p *protocol.Payment) {
	output := &p.Outputs[0]
	change := protocol.SupplyChange{Asset: output.Asset, Issued: 1 + rand.Uint64N(1000), Redeemed: rand.Uint64N(output.Amount)}
	output.Amount += change.Issued - change.Redeemed
	p.Changes, p.Signers = append(p.Changes, change), append(p.Signers, c.wallets.issuer)
}

func (c *Clients) breakARule(p *protocol.Payment) {
	first := p.Outputs[0]
	half := protocol.Output{Owner: first.Owner, Asset: first.Asset, Amount: 1 << 63}
	pick([]func(){
		func() { p.Inputs = nil },
		func() { p.Inputs = append(p.Inputs, p.Inputs[0]) },
		func() { p.Inputs[0], p.Expiry = 1<<40, c.expiry(2000) },
		func() { p.Outputs[0].Asset = 9 },
		func() { p.Outputs[0].Amount++ },
		func() { p.Outputs = append(p.Outputs, half, half) },
		func() { p.Outputs = append(p.Outputs, protocol.Output{Owner: first.Owner}) },
		func() { p.Signers = []protocol.Key{c.wallets.issuer} },
		// The first owner signs, but not for its own input.
		func() {
			p.Signers, p.Spans = append(p.Signers, c.wallets.issuer), []protocol.Span{{Start: 1, End: 255}}
		},
		func() { c.changeSupply(p); p.Signers = p.Signers[:len(p.Signers)-1] },
		func() { c.changeSupply(p); p.Changes = append(p.Changes, protocol.SupplyChange{Asset: first.Asset}) },
		func() { // overflows the supply
			p.Changes, p.Signers = []protocol.SupplyChange{{Asset: first.Asset, Issued: 1<<64 - 1, Redeemed: 1<<64 - 1}}, append(p.Signers, c.wallets.issuer)
			p.Expiry = c.expiry(2000)
		},
		func() { // spends what an earlier payment has spent
			if old, ok := c.anyPast(); ok && old.ledger > 0 && len(old.Inputs) > 0 {
				p.Inputs, p.Outputs, p.Changes, p.Signers = old.Inputs, old.Outputs, old.Changes, old.Signers
			}
		},
	})()
}

// settle sends the same bytes until a node gives a final answer, and then acts on it as a wallet would: it spends the
// outputs of a confirmed payment, and the coins of one that failed.
func (c *Clients) settle(ctx context.Context, p *protocol.Payment, coins []coin) {
	c.persist(ctx, p, coins, waitQuery)
}

// persist makes every try with this query, and gives the last reply.
func (c *Clients) persist(ctx context.Context, p *protocol.Payment, coins []coin, query string) record.Reply {
	payment, reply := c.sign(p), record.Reply{}
	for pause := 100 * time.Millisecond; ctx.Err() == nil; pause = min(2*pause, 3*time.Second) {
		node := c.anyNode(reply.Status == "unknown")
		if reply = c.keep(c.exchange(node, "/v1/payments"+query, payment)); reply.Final() {
			c.actOn(node, reply, p, coins)
			break
		}
		time.Sleep(pause/2 + rand.N(pause))
	}
	return reply
}

func (c *Clients) actOn(node *testnet.Node, reply record.Reply, p *protocol.Payment, coins []coin) {
	c.lock.Lock()
	c.past = append(c.past, settled{p, reply.Ledger})
	c.lock.Unlock()
	if reply.Status != "confirmed" {
		c.wallets.give(coins...)
		return
	}
	c.wallets.receive(p.Outputs, reply.FirstOutput)
	if rand.IntN(10) == 0 {
		c.readAbout(node, settled{p, reply.Ledger})
	}
}
