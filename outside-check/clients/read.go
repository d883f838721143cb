package clients

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"trellis/outside-check/protocol"
	"trellis/outside-check/record"
	"trellis/outside-check/testnet"
)

// Read follows every node's stream, and asks every node about the past, until `stop`.
func (c *Clients) Read(stop context.Context, perSecond int) {
	gap := time.Second * time.Duration(len(c.network.Nodes)) / time.Duration(perSecond)
	var readers []func()
	for _, node := range c.network.Nodes {
		readers = append(readers, func() { c.poll(stop, node, gap) }, func() { c.follow(stop, node) })
	}
	together(readers...)
}

// poll asks most often while a node is coming back, since its first replies are the likeliest to be stale.
func (c *Clients) poll(stop context.Context, node *testnet.Node, gap time.Duration) {
	for stop.Err() == nil {
		var reply record.Reply
		if old, ok := c.anyPast(); ok && rand.IntN(4) > 0 {
			reply = c.readAbout(node, old)
		} else if rand.IntN(4) == 0 {
			reply = c.Get(node, "/v1/sealed-accounts?firm="+pick(c.network.Firms).Name)
		} else {
			reply = c.Get(node, pick([]string{"/v1/ledgers/latest", "/v1/ledgers/latest", "/v1/network", "/v1/node"}))
		}
		if reply.AsOf == nil {
			time.Sleep(gap / 4)
		} else {
			time.Sleep(rand.N(2 * gap))
		}
	}
}

func (c *Clients) follow(stop context.Context, node *testnet.Node) {
	for next := uint64(1); stop.Err() == nil; time.Sleep(200 * time.Millisecond) {
		e, response := c.open(stop, node, fmt.Sprint("/v1/ledgers/stream?from=", next), "", nil)
		lines(e, response, func(line record.Exchange) {
			if reply := c.keep(line); reply.Header != nil {
				next = reply.Header.Sequence + 1
				if c.MindLeaps.Load() {
					raise(&c.closeTime, reply.Header.CloseTime)
				}
			}
		})
	}
}

// anyPast gives a recent payment as often as one of any age.
func (c *Clients) anyPast() (settled, bool) {
	c.lock.Lock()
	defer c.lock.Unlock()
	if len(c.past) == 0 {
		return settled{}, false
	}
	return pick(pick([][]settled{c.past, c.past[max(0, len(c.past)-200):]})), true
}

// readAbout makes one request that has to do with a settled payment.
func (c *Clients) readAbout(node *testnet.Node, old settled) record.Reply {
	switch rand.IntN(12) {
	case 0, 1, 2:
		return c.submit(node, old.Bytes())
	case 3:
		if !old.IsTransfer() { // It has no signature to damage.
			return c.submit(node, damaged(old.Bytes()))
		}
	}
	payment, ledger := fmt.Sprint("/v1/payments/", old.ID(c.network.Hash)), fmt.Sprint("/v1/ledgers/", max(old.ledger, 1))
	receipt := payment + "/receipt?firm=" + pick(c.network.Firms).Name
	paths := []string{payment, payment, payment, payment + "/details", fmt.Sprint("/v1/outputs/", rand.IntN(200_000)),
		pick([]string{receipt, fmt.Sprint(receipt, "&ledger=", max(old.ledger, 1)), ledger + "/seals"}),
		pick([]string{ledger, ledger + "/payments?limit=3"}),
		pick([]string{ledger + "/trust-map", fmt.Sprint("/v1/ledgers?limit=3&from=", old.ledger), ledger + "/payments?limit=2&from=1"})}
	for _, input := range old.Inputs[:min(1, len(old.Inputs))] {
		paths = append(paths, fmt.Sprint("/v1/outputs/", input))
	}
	if outputs := slices.DeleteFunc(slices.Clone(old.Outputs), c.isCredited); node.Indexed && len(outputs) > 0 {
		address := "/v1/addresses/" + protocol.Address(pick(outputs).Owner)
		if rand.IntN(10) == 0 {
			return pick([]func(*testnet.Node, string) record.Reply{c.pageOutputs, c.pageHistory})(node, address)
		}
		paths = append(paths, address+"/balances", address+"/balances", address+"/outputs?limit=10", address+"/history?limit=5",
			address+"/statement?from_ms=0")
	}
	return c.Get(node, pick(paths))
}

const pagesFollowed = 4

// followPages asks for each further page at another node. `next` gives the query for it, or nothing after the last.
func (c *Clients) followPages(node *testnet.Node, path string, next func(page []byte) string) record.Reply {
	e := c.exchange(node, path, nil)
	first := c.keep(e)
	for range pagesFollowed {
		query := next(e.JSON)
		if query == "" {
			break
		}
		e = c.exchange(c.anyNode(true), path+query, nil)
		c.keep(e)
	}
	return first
}

func (c *Clients) pageOutputs(node *testnet.Node, address string) record.Reply {
	return c.followPages(node, address+"/outputs?limit=3", func(reply []byte) string {
		var page struct{ Next *uint64 }
		if json.Unmarshal(reply, &page) != nil || page.Next == nil {
			return ""
		}
		return fmt.Sprint("&from=", *page.Next)
	})
}

func (c *Clients) pageHistory(node *testnet.Node, address string) record.Reply {
	return c.followPages(node, address+"/history?limit=2&order="+pick([]string{"newest", "oldest"}), func(reply []byte) string {
		var page struct{ Entries []struct{ Cursor string } }
		if json.Unmarshal(reply, &page) != nil || len(page.Entries) == 0 {
			return ""
		}
		return "&cursor=" + page.Entries[len(page.Entries)-1].Cursor
	})
}
