package clients

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"trellis/outside-check/protocol"
	"trellis/outside-check/record"
	"trellis/outside-check/testnet"
)

// submitMany uses /v1/submissions, and gives each payment's reply, which is empty if none came.
func (c *Clients) submitMany(ctx context.Context, node *testnet.Node, sent [][]byte, retried int) []record.Reply {
	limited, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	return c.submitManyWithin(limited, node, c.marked(retried), sent)
}

func (c *Clients) submitManyWithin(ctx context.Context, node *testnet.Node, query string, sent [][]byte) []record.Reply {
	e, response := c.open(ctx, node, "/v1/submissions"+query, "application/octet-stream", slices.Concat(sent...))
	replies, submission := make([]record.Reply, len(sent)), record.Submission{Node: node.Name, Payments: len(sent)}
	whole := lines(e, response, func(line record.Exchange) {
		which := struct{ Index int }{-1}
		json.Unmarshal(line.JSON, &which)
		if submission.Lines = append(submission.Lines, which.Index); which.Index < 0 || which.Index >= len(sent) {
			c.keep(line)
			return
		}
		line.Sent = sent[which.Index]
		replies[which.Index] = c.keep(line)
	})
	if submission.Ended = record.Now(); whole && e.Status == http.StatusOK {
		c.record.Add(record.Entry{Submission: &submission})
	}
	return replies
}

func (c *Clients) draftEach(coins []coin) (payments []*protocol.Payment, sent [][]byte) {
	for _, one := range coins {
		p := c.wallets.draft([]coin{one}, c.expiry(c.lifetime()/2))
		payments, sent = append(payments, p), append(sent, c.sign(p))
	}
	return payments, sent
}

// payMany has a copy and a damaged copy among its payments.
func (c *Clients) payMany(ctx context.Context, coins []coin) {
	payments, sent := c.draftEach(append(coins, c.wallets.take(10)...))
	c.submitMany(ctx, c.anyNode(false), slices.Concat([][]byte{damaged(sent[0])}, sent, sent[:1]), 0)
	var rest []func()
	for _, p := range payments {
		rest = append(rest, func() { c.persist(ctx, p, nil, waitQuery) })
	}
	together(rest...)
}

// Rush sends one firm's nodes this many payments within the time given, and returns when each has had its last word.
func (c *Clients) Rush(ctx context.Context, nodes []*testnet.Node, payments int, within time.Duration) {
	const perRequest = 100
	var requests []func()
	for i := 0; i < payments; i += perRequest {
		requests = append(requests, func() {
			time.Sleep(within * time.Duration(i) / time.Duration(payments))
			c.press(ctx, pick(nodes), c.wallets.take(perRequest))
		})
	}
	together(requests...)
}

// press sends a node once more what it has not settled, and then goes elsewhere. The first payment goes along either way,
// since an overloaded node must still answer for what it knows.
func (c *Clients) press(ctx context.Context, node *testnet.Node, coins []coin) {
	if len(coins) == 0 {
		return
	}
	payments, sent := c.draftEach(coins)
	again := sent[:1:1]
	var rest []func()
	for i, reply := range c.submitMany(ctx, node, sent, 0) {
		if reply.Final() {
			c.actOn(node, reply, payments[i], coins[i:i+1])
			continue
		}
		again, rest = append(again, sent[i]), append(rest, func() { c.persist(ctx, payments[i], coins[i:i+1], c.marked(1)) })
	}
	c.submitMany(ctx, node, again, len(again))
	together(rest...)
}
