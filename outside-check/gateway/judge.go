package main

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"trellis/outside-check/check"
	"trellis/outside-check/record"
)

var promises = []check.Promise{"one-ledger", "once", "same-answer", "true-answer", "expiry", "whole", "trades", "one-refund", "books", "adds-up", "webhooks", "blocks",
	"screening", "limits", "restore", "privacy", "audit", "progress", "twins", "requests", "holds", "part-refunds", "payouts"}

// slack is how far a close time may be from the clock.
const slack = 1_000_000

// debit is what identifies an order in the ledger. All the keys that ask for one refund share it.
type debit struct {
	purse
	amount int64
}

// wish is what a back end asked for, and what the ledger did about it.
type wish struct {
	debit
	change map[purse]int64
	refund bool
	// The remittance that a refund returns.
	returns *move
	first   *call
	keys    map[string][]*call
	paid    []*move
}

type trial struct {
	*facts
	*check.Report
	byID   map[string][]*move
	wishes map[debit]*wish
	wishOf map[*move]*wish
}

func judge(f *facts) *check.Report {
	t := &trial{f, check.NewReport(promises), map[string][]*move{}, map[debit]*wish{}, map[*move]*wish{}}
	t.Require("one-ledger", len(f.flaws) == 0, "%v", f.flaws)
	t.Require("progress", len(f.Overdue) == 0, "two minutes were not enough until %q", f.Overdue)
	for _, step := range []func(){t.match, t.answers, t.restores, t.books, t.addsUp, t.webhooks, t.blocks, t.screening, t.privacy, t.commands, t.twins, t.merchants, t.payouts} {
		step()
	}
	t.Counts["faults"], t.Counts["calls"], t.Counts["payments in the ledger"] = len(f.Faults), len(f.calls), len(f.moves)
	return t.Report
}

func (c *call) String() string {
	if c.inBatch {
		return fmt.Sprintf("%s at %d µs, %s %s of a batch: %+v", c.Node, c.Began, c.sent.Type, c.key, *c.sent.Data)
	}
	return fmt.Sprintf("%s at %d µs, %s %.300s: %d %.400s", c.Node, c.Began, c.Path, c.Sent, c.Status, c.JSON)
}

// hasMove says whether a ledger has a move with that id, which changed a purse by exactly so much.
func (t *trial) hasMove(id string, ledger uint64, p purse, change int64) bool {
	return slices.ContainsFunc(t.byID[id], func(m *move) bool { return m.ledger == ledger && change != 0 && m.change[p] == change })
}

// wishFor gives the one wish of all the calls that ask for a debit.
func (t *trial) wishFor(c *call, taken debit, to string) *wish {
	w := t.wishes[taken]
	if w == nil {
		w = &wish{debit: taken, first: c, keys: map[string][]*call{}}
		w.change = map[purse]int64{w.purse: -w.amount, {to, w.asset}: w.amount}
		if price := (w.amount - fee) * deskRate; c.sent.PayeeAsset == "KES" {
			w.change = map[purse]int64{w.purse: -w.amount, {"desk", "USD"}: w.amount, {"desk", "KES"}: -price, {to, "KES"}: price}
		}
		delete(w.change, purse{strawMan, w.asset}) // Its firm keeps no books.
		t.wishes[taken] = w
	} else if c.Began < w.first.Began {
		w.first = c
	}
	return w
}

// match finds the order behind each payment that took a customer's money.
func (t *trial) match() {
	remittances := map[string]*move{}
	for _, m := range t.moves {
		t.byID[m.id], remittances[m.reference()] = append(t.byID[m.id], m), m
	}
	for _, c := range t.calls {
		if c.route == "POST /v1/payouts" {
			t.wishForRows(c)
		}
		if !strings.HasPrefix(c.route, "POST /v1/remittances") && c.route != "POST /v1/payments" && c.of == nil {
			continue
		}
		var returns *move
		taken, to := debit{purse{c.sent.From, c.sent.Asset}, amountOf(c.sent.Amount)}, c.sent.To
		if strings.HasPrefix(c.route, "POST /v1/remittances/") {
			if returns = remittances[strings.Split(c.route, "/")[3]]; !t.Require("webhooks", returns != nil, "no ledger has the remittance of %v", c) {
				continue
			}
			for p, change := range returns.change {
				if p.owner != "desk" && change > 0 {
					taken = debit{p, change}
				} else if p.owner != "desk" {
					to = p.owner
				}
			}
		}
		if c.InBulk {
			t.Counts["calls in bulk"]++
		}
		w := t.wishFor(c, taken, to)
		w.refund, w.returns, w.keys[c.key] = returns != nil, returns, append(w.keys[c.key], c)
	}
	for _, m := range t.moves {
		takes := m.isDeal
		for p, change := range m.change {
			takes = takes || t.firmOf[p.owner] != "" && change <= 0
			if w := t.wishes[debit{p, -change}]; w != nil {
				w.paid, t.wishOf[m] = append(w.paid, m), w
			}
		}
		if w := t.wishOf[m]; takes {
			promise := map[bool]check.Promise{false: "whole", true: "trades"}[w != nil && len(w.change) > 2]
			t.Require(promise, w != nil && maps.Equal(m.change, w.change), "nobody ordered %s, which is %v", m.id, m.change)
		}
	}
}

func (t *trial) answers() {
	for _, w := range t.wishes {
		t.Require(map[bool]check.Promise{false: "once", true: "one-refund"}[w.refund], len(w.paid) <= 1, "paid %d times: %v", len(w.paid), w.first)
		confirmed, refused := 0, 0
		for _, calls := range w.keys {
			final := &call{}
			for _, c := range calls {
				if c.sent.Reference != "" {
					t.Require("same-answer", c.Status == 0 || c.got.Retry || c.got.Code == "key_reused", "another request under a known key: %v", c)
				} else if final.Exchange != nil && (c.got.final() != "" || c.Began > final.Ended && c.Status != 0 && !c.got.Retry) {
					t.Require("same-answer", c.got.final() == final.got.final(), "%v, after %v", c, final)
				} else if c.got.final() != "" {
					final = c
				}
			}
			t.Require("progress", final.Exchange != nil, "no final answer: %v", calls[len(calls)-1])
			t.Counts["keys: "+final.got.Status+final.got.Code]++
			if final.got.Status == "confirmed" {
				confirmed++
				t.Counts["confirmed: "+t.kindOf(w, final)]++
				t.Require("true-answer", t.hasMove(final.got.OnLedger, final.got.Ledger, w.purse, -w.amount), "not so in the ledger: %v", final)
			} else if final.Exchange != nil {
				if refused++; !final.got.Unpaid {
					t.Require("expiry", t.byID[final.got.OnLedger] == nil, "in the ledger all the same: %v", final)
				}
			}
		}
		t.Require("true-answer", refused < max(1, len(w.keys)) || len(w.paid) == 0, "paid, though every key was told no: %v", w.first)
		if w.refund {
			t.Require("one-refund", confirmed <= 1, "%d keys were confirmed: %v", confirmed, w.first)
		}
	}
}

func (t *trial) kindOf(w *wish, final *call) string {
	if len(w.change) > 2 {
		return "remittance with exchange"
	} else if final.sent.To == strawMan {
		return "remittance to a liar"
	} else if final.got.Kind == "payment" && t.firmOf[final.sent.To] == "" {
		return "payment to a wallet"
	}
	return final.got.Kind
}

// restores demands, of each setback, that keys which the books had lost get their answers again, and that new keys are paid.
func (t *trial) restores() {
	for _, fault := range t.Faults {
		if !slices.Contains(setbacks, fault.Kind) {
			continue
		}
		t.Counts["setbacks: "+fault.Kind]++
		paysAgain := false
		for _, w := range t.wishes {
			if w.first.firm != fault.Nodes[0] {
				continue
			}
			paysAgain = paysAgain || w.first.Began > fault.Until && len(w.paid) > 0 && w.paid[0].at < fault.Until+record.Micros(patience.Microseconds())
			for _, calls := range w.keys {
				first := slices.IndexFunc(calls, func(c *call) bool { return c.got.Unpaid || c.got.Status == "confirmed" || c.got.Status == "expired" })
				if first < 0 || calls[first].Began < fault.Began || calls[first].Ended > fault.From {
					continue
				}
				for _, c := range calls[first:] {
					if c.Began > fault.Until && c.Status != 0 && !c.got.Retry && c.sent.Reference == "" {
						t.Require("restore", c.got.final() == calls[first].got.final(), "%s: %v, after %v", fault.Kind, c, calls[first])
					}
				}
			}
		}
		if !paysAgain {
			t.Require("restore", false, "nothing was paid in two minutes after: %s", fault.Kind)
		}
	}
}

// twins demands that a payment which one gateway has confirmed is never denied by another on the same database.
func (t *trial) twins() {
	told := map[string]*call{}
	for _, c := range t.calls {
		if id, is := strings.CutPrefix(c.route, "GET /v1/payments/"); is && told[id] != nil && told[id].Ended < c.Began {
			t.Require("twins", c.Status == 0 || c.got.Retry || c.got.final() == told[id].got.final(), "%v, after %v", c, told[id])
		} else if c.got.Status == "confirmed" && told[c.got.ID] == nil && !strings.HasSuffix(c.Node, ".2") {
			told[c.got.ID] = c
		}
	}
}

// privacy looks in the ledgers' bytes for what begins customers' ids and names.
func (t *trial) privacy() {
	for _, firm := range slices.Compact(slices.Sorted(maps.Values(t.firmOf))) {
		for i, raw := range t.ledgers {
			t.Require("privacy", !bytes.Contains(raw, []byte(firm+"-c1")) && !bytes.Contains(raw, []byte("Customer ")), "ledger %d names a customer of %s", i+1, firm)
		}
	}
}

func (t *trial) commands() {
	for _, o := range t.Outcomes {
		switch o.Of {
		case record.OfNoCause:
			t.Require("progress", false, "%s ended by itself: %s", o.Node, o.Said)
		case ofLie:
			t.Counts["a partner "+o.Said]++
		case ofBooks:
			t.Require("books", o.Code == 0, "%s does not reconcile: %s", o.Node, o.Said)
		case ofAudit:
			restored := slices.ContainsFunc(t.Faults, func(fault record.Fault) bool { return slices.Contains(fault.Nodes, o.Node) })
			t.Require("audit", o.Code == map[bool]int{true: 1}[restored], "the audit of %s ended with %d: %s", o.Node, o.Code, o.Said)
		}
	}
}
