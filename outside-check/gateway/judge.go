package main

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"

	"trellis/outside-check/check"
	"trellis/outside-check/record"
)

var promises = []check.Promise{"one-ledger", "once", "same-answer", "true-answer", "expiry", "whole", "trades", "one-refund", "books", "webhooks", "blocks",
	"screening", "limits", "restore", "audit", "progress"}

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
	first  *call
	keys   map[string][]*call
	paid   []*move
}

type trial struct {
	*facts
	*check.Report
	byID   map[string]*move
	wishes map[debit]*wish
	wishOf map[*move]*wish
}

func judge(f *facts) *check.Report {
	t := &trial{f, check.NewReport(promises), map[string]*move{}, map[debit]*wish{}, map[*move]*wish{}}
	t.Require("one-ledger", len(f.flaws) == 0, "%v", f.flaws)
	t.Require("progress", len(f.Overdue) == 0, "two minutes were not enough until %q", f.Overdue)
	for _, step := range []func(){t.match, t.answers, t.books, t.webhooks, t.blocks, t.screening, t.operators} {
		step()
	}
	t.Counts["faults"], t.Counts["calls"], t.Counts["payments in the ledger"] = len(f.Faults), len(f.calls), len(f.moves)
	return t.Report
}

func (c *call) String() string {
	return fmt.Sprintf("%s at %d µs, %s %.300s: %d %.400s", c.Node, c.Began, c.Path, c.Sent, c.Status, c.JSON)
}

func (t *trial) restored(firm string) bool { return slices.Contains(t.restore.Nodes, firm) }

// match finds the order behind each payment that took a customer's money.
func (t *trial) match() {
	remittances := map[string]*move{}
	for _, m := range t.moves {
		if t.byID[m.id] = m; remittances[m.reference] == nil {
			remittances[m.reference] = m
		}
	}
	for _, c := range t.calls {
		if !strings.HasPrefix(c.route, "POST ") {
			continue
		}
		w, to := &wish{debit: debit{purse{c.sent.From, c.sent.Asset}, amountOf(c.sent.Amount)}, first: c, keys: map[string][]*call{}}, c.sent.To
		if w.refund = strings.HasSuffix(c.route, "/refund"); w.refund {
			m := remittances[strings.Split(c.route, "/")[3]]
			if !t.Require("webhooks", m != nil, "no ledger has the remittance of %v", c) {
				continue
			}
			for p, change := range m.change {
				if p.owner != "desk" && change > 0 {
					w.debit = debit{p, change}
				} else if p.owner != "desk" {
					to = p.owner
				}
			}
		}
		w.change = map[purse]int64{w.purse: -w.amount, {to, w.asset}: w.amount}
		if price := (w.amount - fee) * deskRate; c.sent.PayeeAsset == "KES" {
			w.change = map[purse]int64{w.purse: -w.amount, {"desk", "USD"}: w.amount, {"desk", "KES"}: -price, {to, "KES"}: price}
		}
		if t.wishes[w.debit] == nil {
			t.wishes[w.debit] = w
		}
		if w = t.wishes[w.debit]; c.Began < w.first.Began {
			w.first = c
		}
		w.keys[c.key] = append(w.keys[c.key], c)
	}
	for _, m := range t.moves {
		takes := false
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
	var backedUp record.Micros // The backup began just after the firm was asked for its status.
	for _, c := range t.calls {
		if t.restored(c.firm) && c.route == "GET /v1/status" && c.Ended < t.restore.Began {
			backedUp = max(backedUp, c.Ended)
		}
	}
	for _, w := range t.wishes {
		t.Require(map[bool]check.Promise{false: "once", true: "one-refund"}[w.refund], len(w.paid) <= 1, "paid %d times: %v", len(w.paid), w.first)
		confirmed, refused := 0, 0
		for _, calls := range w.keys {
			final, excused := &call{}, false
			for _, c := range calls {
				excused = excused || t.restored(c.firm) && (c.Began < t.restore.From || w.refund && c.got.Code == "not_found")
				if t.restored(c.firm) && c.Began > t.restore.Until && final.Exchange != nil && final.Ended > backedUp && final.Began < t.restore.From &&
					(c.got.Code == "stale_key" || c.got.Code == "key_reused" || w.refund && c.got.Code == "not_found") && !c.got.Unpaid {
					t.Counts["forgotten keys that were sent again: "+c.got.Code]++ // The books need not know its answer, but may give it no other.
				} else if c.sent.Reference != "" {
					t.Require("same-answer", c.Status == 0 || c.got.Retry || c.got.Code == "key_reused", "another request under a known key: %v", c)
				} else if final.Exchange != nil && (c.got.final() != "" || c.Began > final.Ended && c.Status != 0 && !c.got.Retry) {
					t.Require("same-answer", c.got.final() == final.got.final(), "%v, after %v", c, final)
				} else if c.got.final() != "" {
					final = c
				}
			}
			t.Require("progress", final.Exchange != nil || excused, "no final answer: %v", calls[len(calls)-1])
			t.Counts["keys: "+final.got.Status+final.got.Code+map[bool]string{true: "given up at the restore"}[final.Exchange == nil]]++
			if m := t.byID[final.got.OnLedger]; final.got.Status == "confirmed" {
				confirmed++
				t.Counts["confirmed: "+final.got.Kind]++
				t.Require("true-answer", slices.Contains(w.paid, m) && m.ledger == final.got.Ledger, "not so in the ledger: %v", final)
			} else if final.Exchange != nil {
				if refused++; !final.got.Unpaid {
					t.Require("expiry", m == nil, "in the ledger all the same: %v", final)
				}
			}
		}
		t.Require("true-answer", refused < len(w.keys) || len(w.paid) == 0, "paid, though every key was told no: %v", w.first)
		if w.refund {
			t.Require("one-refund", confirmed <= 1, "%d keys were confirmed: %v", confirmed, w.first)
		}
	}
}

// books holds each customer's last history and balances to the ledger, line for line.
func (t *trial) books() {
	lines, balances := map[string]int{}, map[purse]int64{}
	for _, m := range t.moves {
		for p, change := range m.change {
			if t.firmOf[p.owner] != "" {
				lines[fmt.Sprint(p, m.id, m.ledger, change)]--
				balances[p] -= change
			}
		}
	}
	for _, c := range t.calls {
		for _, e := range c.got.Entries {
			t.Counts["entries: "+e.Kind]++
			lines[fmt.Sprint(purse{e.Customer, e.Asset}, e.OnLedger, e.Ledger, amountOf(e.Amount))]++
		}
		for _, b := range c.got.Balances {
			if c.key == "last" {
				balances[purse{strings.Split(c.route, "/")[3], b.Asset}] += amountOf(b.Amount)
				t.Require("books", amountOf(b.Held) == 0, "money is still set aside: %v", c)
			}
		}
	}
	for line, excess := range lines {
		t.Require("books", excess == 0, "the books have %+d of the line %s", excess, line)
	}
	for p, excess := range balances {
		t.Require("books", excess == 0, "the balance of %v is out by %d", p, excess)
	}
}

// webhooks names each event by what it is about. That must be true, have one id, and have been taken.
func (t *trial) webhooks() {
	ids, subjects, taken := map[string]string{}, map[string]string{}, map[string]bool{}
	for _, c := range t.calls {
		if !strings.HasPrefix(c.route, "IN ") {
			continue
		}
		header, mac := value(url.ParseQuery(c.key)), hmac.New(sha256.New, value(base64.StdEncoding.DecodeString(secret)))
		id, d := header.Get("id"), c.sent.Data
		fmt.Fprintf(mac, "%s.%s.%s", id, header.Get("at"), c.Sent)
		t.Require("webhooks", header.Get("by") == "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)), "badly signed: %v", c)
		m, kind, holds := t.byID[d.OnLedger], c.sent.Type, false
		switch {
		case strings.HasSuffix(kind, ".received"):
			kind, holds = "received", m != nil && m.ledger == d.Ledger && m.change[purse{d.Customer, d.Asset}] == amountOf(d.Amount)
		case kind == "payment.confirmed":
			holds = m != nil && m.ledger == d.Ledger
		case kind == "payment.expired":
			holds = m == nil
		case kind == "spend.unknown":
			holds = m != nil && t.restored(c.firm) && c.Began > t.restore.From
		default:
			continue
		}
		about := fmt.Sprintln(kind, d.OnLedger, d.Customer+d.From)
		subject := about + d.Asset
		t.Require("webhooks", holds, "false: %v", c)
		t.Require("webhooks", ids[subject] == id && subjects[c.firm+id] == subject || ids[subject]+subjects[c.firm+id] == "", "not one id for one event: %v", c)
		ids[subject], subjects[c.firm+id], taken[about] = id, subject, taken[about] || c.Status == 200
	}
	t.Counts["events"] = len(ids)
	for _, m := range t.moves {
		for p, change := range m.change {
			was := func(kind string) bool { return taken[fmt.Sprintln(kind, m.id, p.owner)] }
			if pays := change < 0 || p.owner == "desk" && t.wishOf[m] != nil; t.firmOf[p.owner] != "" {
				t.Require("webhooks", !pays && was("received") || pays && (was("payment.confirmed") || was("spend.unknown")), "no event of %s for %v", m.id, p)
			}
		}
	}
	for _, c := range t.calls {
		if c.got.Status == "expired" && !(t.restored(c.firm) && c.Began < t.restore.From) {
			t.Require("webhooks", taken[fmt.Sprintln("payment.expired", c.got.OnLedger, c.got.From)], "no event of %v", c)
		}
	}
}

// signedAt is when the gateway says that it made the payment, which after retries may be a day later than the first request.
// Its word counts only between that request and the payment's ledger.
func (w *wish) signedAt() record.Micros {
	for _, calls := range w.keys {
		for _, c := range calls {
			at := record.Micros(c.got.Created * 1000)
			if len(w.paid) == 1 && c.got.OnLedger == w.paid[0].id && w.first.Began < at && at < w.paid[0].at+slack {
				return at
			}
		}
	}
	return w.first.Began
}

func (t *trial) blocks() {
	from, until, limited, spent := map[string]record.Micros{}, map[string]record.Micros{}, map[string]bool{}, map[string]int64{}
	for _, c := range t.calls {
		if path, is := strings.CutSuffix(c.route, "/controls"); is {
			switch id := strings.Split(path, "/")[3]; {
			case strings.Contains(string(c.Sent), "USD"):
				limited[id] = true
			case c.sent.Blocked && c.Status == 200 && from[id] == 0:
				from[id] = c.Ended
			case !c.sent.Blocked && until[id] == 0:
				until[id] = c.Began
			}
		}
	}
	isBlocked := func(id string, at record.Micros) bool { return from[id] != 0 && from[id] < at && at < until[id] }
	for _, w := range t.wishes {
		if isBlocked(w.owner, w.first.Began) || isBlocked(w.first.sent.To, w.first.Began) {
			t.Require("blocks", len(w.paid) == 0, "paid during a block: %v", w.first)
		}
		if day := fmt.Sprint(w.owner, w.signedAt()/86_400_000_000); limited[w.owner] && w.asset == "USD" {
			spent[day] += w.amount * int64(len(w.paid))
			t.Require("limits", spent[day] <= dailyLimit, "%s paid %d in a day", w.owner, spent[day])
		}
	}
	for _, m := range t.moves {
		for p, change := range m.change {
			if change > 0 && isBlocked(p.owner, m.at-slack) {
				t.Counts["credits during a block"]++
				t.Require("blocks", !slices.ContainsFunc(t.moves, func(later *move) bool { return later.inputs[m] == p }), "%v spent %s", p, m.id)
			}
		}
	}
}

// screening demands that the service or the staff had allowed each payment, and each credit that it spent.
func (t *trial) screening() {
	allowed := map[string]record.Micros{}
	for _, c := range slices.Backward(t.calls) {
		if c.got.Verdict == "allow" && c.Status == 200 && c.sent.Type != "remittance.proposed" {
			allowed[c.sent.Data.subject()] = c.Began
		} else if c.sent.Allow {
			allowed[c.sent.Note] = c.Began
		}
	}
	for m, w := range t.wishOf {
		was := func(direction string, p purse, amount int64) {
			at := allowed[fmt.Sprint(direction, p, amount)]
			t.Require("screening", at != 0 && at < m.at+slack, "%s, though nobody had allowed %d %s of %v", m.id, amount, direction, p)
		}
		for p, change := range m.change {
			if change < 0 {
				was("out", p, -change)
			}
		}
		for maker, p := range m.inputs { // A refused remittance goes back in its own outputs.
			if maker.change[p] > 0 && !(w.refund && strings.HasSuffix(m.reference, maker.reference) && maker.reference != "") {
				was("in", p, maker.change[p])
			}
		}
	}
}

func (t *trial) operators() {
	for _, o := range t.Outcomes {
		switch o.Of {
		case record.OfNoCause:
			t.Require("progress", false, "%s ended by itself: %s", o.Node, o.Said)
		case ofBooks:
			t.Require("books", o.Code == 0, "%s does not reconcile: %s", o.Node, o.Said)
		case ofAudit:
			t.Require("audit", o.Code == map[bool]int{true: 1}[t.restored(o.Node)], "the audit of %s ended with %d: %s", o.Node, o.Code, o.Said)
		case ofStep:
			t.Require("restore", o.Code == 0, "a step failed: %s", o.Said)
		case ofAlarmedBooks:
			t.Require("restore", o.Code == 1 && strings.Contains(strings.ReplaceAll(o.Said, " ", ""), `"differences":[]`), "not just alarms: %s", o.Said)
		case ofForgotten:
			for m, w := range t.wishOf {
				if w.first.firm == o.Node && t.restore.Began < w.first.Began && m.at < t.restore.Until {
					t.Counts["payments that the restore forgot"]++
					t.Require("restore", strings.Contains(o.Said, m.id), "resume does not list %s", m.id)
				}
			}
		}
	}
	for _, c := range t.calls {
		if t.restored(c.firm) && strings.HasPrefix(c.route, "POST ") && t.restore.From < c.Began && c.Ended < t.restore.Until && c.Status != 0 {
			t.Require("restore", c.got.Code == "paused" || c.got.Code == "try_later", "before resume: %v", c)
		}
	}
}
