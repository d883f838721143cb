package clients

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"trellis/outside-check/protocol"
	"trellis/outside-check/record"
	"trellis/outside-check/testnet"
)

// So long that no wait at a node that is cut off ends by itself.
const longWait = "?wait_ms=60000"

// A Vigil keeps requests of every kind waiting at one node. Its payments go to no other node until it is over, so only that
// one can bring them into a ledger.
type Vigil struct {
	*Clients
	node *testnet.Node
	// Ends the requests that are still waiting.
	ctx context.Context

	posts, lookUps sync.WaitGroup
	errands        []*errand
}

type errand struct {
	payment *protocol.Payment
	coins   []coin
	// The node said "pending" of it.
	taken atomic.Bool
}

func (c *Clients) Vigil(ctx context.Context, node *testnet.Node) *Vigil {
	return &Vigil{Clients: c, node: node, ctx: ctx}
}

// longLived lives as long as a node whose last ledger is on time allows.
func (c *Clients) longLived() *errand {
	coins := c.wallets.take(1)
	if coins == nil {
		return nil
	}
	p := c.wallets.draft(coins, c.expiry(c.lifetime()-c.network.Charter["ledger_ms"]-2000))
	c.sign(p)
	return &errand{payment: p, coins: coins}
}

func spawn(group *sync.WaitGroup, task func()) {
	group.Add(1)
	go func() { defer group.Done(); task() }()
}

// Pay sends a new payment every tenth of a second until `stop`, by each of the two routes in turn, and waits for it by id too.
func (v *Vigil) Pay(stop context.Context) {
	for i := 0; stop.Err() == nil; i++ {
		if e := v.longLived(); e != nil {
			v.errands = append(v.errands, e)
			spawn(&v.posts, func() { v.post(e, i%2 == 0) })
			spawn(&v.posts, func() { v.lookUp(e) })
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (v *Vigil) post(e *errand, alone bool) {
	if alone {
		v.keep(v.exchangeWithin(v.ctx, v.node, "/v1/payments"+longWait, e.payment.Bytes()))
	} else {
		v.submitManyWithin(v.ctx, v.node, longWait, [][]byte{e.payment.Bytes()})
	}
}

func (v *Vigil) path(e *errand) string {
	return fmt.Sprint("/v1/payments/", e.payment.ID(v.network.Hash))
}

func (v *Vigil) lookUp(e *errand) {
	time.Sleep(50 * time.Millisecond)
	if v.Get(v.node, v.path(e)).Status == "pending" {
		e.taken.Store(true)
		spawn(&v.lookUps, func() { v.keep(v.exchangeWithin(v.ctx, v.node, v.path(e)+longWait, nil)) })
	}
}

// AskAgain waits until the payments have been answered or `limit` has passed, and asks about those that the node had taken on.
func (v *Vigil) AskAgain(limit time.Duration) {
	answered := make(chan struct{})
	go func() { v.posts.Wait(); close(answered) }()
	select {
	case <-answered:
	case <-time.After(limit):
	}
	for _, e := range v.errands {
		if e.taken.Load() {
			v.Get(v.node, v.path(e))
			v.keep(v.exchange(v.node, "/v1/payments", e.payment.Bytes()))
		}
	}
}

// Settle is for after the cut. It sends a payment elsewhere only when the node has had its chance.
func (v *Vigil) Settle() {
	v.posts.Wait()
	v.lookUps.Wait()
	var all []func()
	for _, e := range v.errands {
		all = append(all, func() { v.settle(v.ctx, e.payment, e.coins) })
	}
	together(all...)
}

// PayThrough says whether the node confirmed this many new payments in time, which were sent to no other until then.
func (c *Clients) PayThrough(node *testnet.Node, payments int, limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	var all sync.WaitGroup
	for range payments {
		spawn(&all, func() {
			for ctx.Err() == nil && !c.confirmAt(ctx, node) {
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	all.Wait()
	return ctx.Err() == nil
}

func (c *Clients) confirmAt(ctx context.Context, node *testnet.Node) bool {
	e := c.longLived()
	for reply := (record.Reply{}); e != nil && ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if reply = c.submit(node, e.payment.Bytes()); reply.Final() {
			c.actOn(node, reply, e.payment, e.coins)
			return reply.Status == "confirmed"
		} else if reply.Status == "unknown" {
			c.settle(ctx, e.payment, e.coins)
			break
		}
	}
	return false
}
