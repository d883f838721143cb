package main

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"trellis/outside-check/protocol"
)

var missed = flag.Int64("missed", 2_000_000, "how many payments the node of `absence` misses; an hour at the peak has 20,000,000")

// A crowd pays in groups of 100. It keeps one payment of each group that has been confirmed, with its answer.
type crowd struct {
	t       *trial
	nodes   []*node
	idle    chan []coin
	paid    atomic.Int64
	lock    sync.Mutex
	samples map[*protocol.Payment]reply
}

// crowd needs a network that was founded with 15,000 coins.
func (t *trial) crowd(nodes []*node) *crowd {
	c := &crowd{t: t, nodes: nodes, idle: make(chan []coin, 140), samples: map[*protocol.Payment]reply{}}
	for len(c.idle) < cap(c.idle) {
		group := make([]coin, 100)
		for i := range group {
			group[i] = <-t.coins[usd]
		}
		c.idle <- group
	}
	return c
}

// pay returns when each coin of a group has been spent back to its owner.
func (c *crowd) pay(group []coin, turn int) {
	open := map[*protocol.Payment]*coin{}
	for i := range group {
		open[c.t.draft(group[i], nil)] = &group[i]
	}
	require(within(patience, func() bool {
		var sent []*protocol.Payment
		var body []byte
		for p := range open {
			sent, body = append(sent, p), append(body, p.Bytes()...)
		}
		r := ask("POST", url(c.nodes[turn%len(c.nodes)])+"/v1/submissions?wait_ms=5000", body, "Content-Type", "application/octet-stream")
		for text := range bytes.Lines(r.Body) {
			var line struct {
				Index  int
				Answer reply
			}
			json.Unmarshal(text, &line) // A reply that is none counts as no answer.
			p := sent[line.Index]
			switch spent := open[p]; line.Answer.Status {
			case "confirmed":
				spent.number = line.Answer.FirstOutput
				if delete(open, p); len(open) == 0 {
					c.lock.Lock()
					c.samples[p] = line.Answer
					c.lock.Unlock()
				}
			case "expired":
				delete(open, p)
				open[c.t.draft(*spent, nil)] = spent
			default:
				require(line.Answer.Status != "rejected", "a sound payment got %s", text)
			}
		}
		return len(open) == 0
	}), "%d payments were not confirmed in two minutes", len(open))
	c.paid.Add(int64(len(group)))
	c.idle <- group
}

// run pays until it is done, at a rate or else as fast as it can. It gives the longest wait from when a payment was due.
func (c *crowd) run(rate int, done func() bool) (longest time.Duration) {
	var all sync.WaitGroup
	var failure atomic.Value
	for turn, began := 0, time.Now(); !done() && failure.Load() == nil; turn++ {
		due := time.Now()
		if rate > 0 {
			due = began.Add(time.Duration(turn) * 100 * time.Second / time.Duration(rate))
			time.Sleep(time.Until(due))
		}
		group := <-c.idle
		all.Add(1)
		go func() {
			defer all.Done()
			defer func() {
				if what := recover(); what != nil {
					failure.Store(fmt.Sprint(what))
					c.idle <- group
				}
			}()
			c.pay(group, turn)
			c.lock.Lock()
			defer c.lock.Unlock()
			longest = max(longest, time.Since(due))
		}()
	}
	all.Wait()
	require(failure.Load() == nil, "%v", failure.Load())
	return longest
}

func after(span time.Duration) func() bool {
	began := time.Now()
	return func() bool { return time.Since(began) > span }
}

// A validator misses 1,200 ledgers and millions of payments, and returns at the peak: with its disk, and then without.
func aLongAbsenceIsMadeUp(t *trial) {
	t.found(layout{firms: 4, need: 3, coins: 15_000})
	for _, n := range t.Nodes {
		must(n.Configure("indexes", false))
	}
	t.open()
	t.tooLongToReplay = true
	a, d := t.Nodes[0], t.Nodes[3]
	c := t.crowd(t.Nodes[:3])
	left := status(d).Applied
	t.kill(d)
	c.run(0, func() bool { return c.paid.Load() >= *missed })
	for t.advance(a, 1) < left+1200 {
	}
	t.note("it missed %d ledgers and %d payments", status(a).Applied-left, c.paid.Load())
	var late []string
	for _, disk := range []string{"its old disk", "an empty disk"} {
		before := c.run(6000, after(10*time.Second))
		var voting, complete time.Duration
		var over atomic.Bool
		var during time.Duration
		began := time.Now()
		t.start(d)
		together(func() { during = c.run(6000, over.Load) }, func() {
			defer over.Store(true)
			require(within(10*time.Minute, func() bool {
				tip, r := status(a).Applied, status(d)
				if voting == 0 && votes(r) && r.Applied+12 >= tip {
					voting = time.Since(began)
				}
				complete = time.Since(began)
				return voting > 0 && r.Serving && has(r, `"lacks":[]`)
			}), "with %s it had not caught up in ten minutes", disk)
		})
		t.note("with %s it voted after %.1f s and had all after %.1f s; the others' longest wait was %.1f s before, and %.1f s meanwhile",
			disk, voting.Seconds(), complete.Seconds(), before.Seconds(), during.Seconds())
		if voting > time.Minute || complete > 3*time.Minute || during > 5*time.Second {
			late = append(late, disk)
		}
		c.examine(d)
		t.kill(t.Nodes[2])
		t.progress("when the returning node was needed", d)
		t.start(t.Nodes[2])
		awaitStatus(t.Nodes[2], "voted again", votes)
		require(!has(get(a, "/v1/evidence"), `"proof"`), "an honest node is accused")
		t.kill(d)
		must(os.RemoveAll(d.Data()))
	}
	require(len(late) == 0, "a bound was missed with %v", late)
}

// examine requires that a node has its peer's ledgers with each sample where it was confirmed, and refuses no sample.
func (c *crowd) examine(n *node) {
	byLedger := map[uint64][]*protocol.Payment{}
	for p, answer := range c.samples {
		byLedger[answer.Ledger] = append(byLedger[answer.Ledger], p)
	}
	for sequence, tip := uint64(1), status(c.nodes[0]).Applied; sequence <= tip; sequence++ {
		path := fmt.Sprintf("/v1/ledgers/%d/raw", sequence)
		raw := c.t.fetch(n, path)
		require(bytes.Equal(raw, c.t.fetch(c.nodes[0], path)), "%s has another ledger %d", n.Name, sequence)
		for i, p := range byLedger[sequence] {
			require(bytes.Contains(raw, p.Bytes()), "ledger %d lacks a payment that it confirmed", sequence)
			if i == 0 {
				r := c.t.send(n, p)
				require(r.Status != "rejected" && r.Status != "expired" && (r.Status != "confirmed" || r.Ledger == sequence), "a payment of ledger %d now gets %v", sequence, r)
			}
		}
	}
}
