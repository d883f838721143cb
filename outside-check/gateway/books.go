package main

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/url"
	"strings"
)

// addsUp holds the sum of each firm's customers' balances to what the firm has on the ledger, after every ledger.
func (t *trial) addsUp() {
	balances, owed, rest := map[purse]int64{}, map[purse]int64{}, t.moves
	for ledger, held := range t.held {
		for ; len(rest) > 0 && rest[0].ledger <= uint64(ledger); rest = rest[1:] {
			if w := t.wishOf[rest[0]]; w != nil && w.first.sent.To == strawMan {
				owed[purse{w.first.sent.Firm, w.asset}] += w.amount
			}
			for p, change := range rest[0].change {
				if firm := t.firmOf[p.owner]; firm != "" {
					balances[p] += change
					owed[purse{firm, p.asset}] += change
					t.Require("adds-up", balances[p] >= 0, "%s overdraws %v", rest[0].id, p)
				}
			}
		}
		for _, side := range []map[purse]int64{owed, held} {
			for p := range side {
				t.Require("adds-up", owed[p] == held[p], "after ledger %d, %v owes %d and holds %d", ledger, p, owed[p], held[p])
			}
		}
	}
	for _, o := range t.Outcomes {
		if o.Of == ofView {
			for p, balance := range balances {
				line := fmt.Sprintf("\n%s|%s|%d\n", p.owner, p.asset, balance)
				t.Require("books", t.firmOf[p.owner] != o.Node || balance == 0 || strings.Contains("\n"+o.Said, line), "the SQL view lacks %q", line)
			}
		}
		var audit struct {
			Books struct{ Balances map[string]map[string]string }
		}
		if o.Of == ofViewKey && t.Require("adds-up", o.Code == 0 && json.Unmarshal([]byte(o.Said), &audit) == nil, "the audit of %s failed: %s", o.Node, o.Said) {
			for p, balance := range balances {
				said := audit.Books.Balances[p.owner][p.asset]
				t.Require("adds-up", t.firmOf[p.owner] != o.Node || amountOf(said) == balance, "the audit gives %v %s, and not %d", p, said, balance)
			}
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
		if c.route == "GET /v1/status" {
			t.Require("books", c.got.Alarms == 0, "an alarm was raised: %v", c)
		}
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
		if c.inBatch {
			t.Counts["events in batches"]++
		} else {
			fmt.Fprintf(mac, "%s.%s.%s", id, header.Get("at"), c.Sent)
			t.Require("webhooks", header.Get("by") == "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)), "badly signed: %v", c)
		}
		kind, holds := c.sent.Type, false
		switch {
		case strings.HasSuffix(kind, ".received"):
			kind, holds = "received", t.hasMove(d.OnLedger, d.Ledger, purse{d.Customer, d.Asset}, amountOf(d.Amount))
		case kind == "payment.confirmed":
			holds = t.hasMove(d.OnLedger, d.Ledger, purse{d.From, d.Asset}, -amountOf(d.Amount))
		case kind == "payment.expired":
			holds = t.byID[d.OnLedger] == nil
		case kind == "spend.unknown" || kind == "suspense.changed":
		default:
			continue
		}
		subject := fmt.Sprintln(kind, d.OnLedger, d.Customer+d.From, d.Asset, amountOf(d.Amount))
		t.Require("webhooks", holds, "false: %v", c)
		t.Require("webhooks", ids[subject] == id && subjects[c.firm+id] == subject || ids[subject]+subjects[c.firm+id] == "", "not one id for one event: %v", c)
		ids[subject], subjects[c.firm+id], taken[subject] = id, subject, taken[subject] || c.Status == 200
	}
	t.Counts["events"] = len(ids)
	for _, m := range t.moves {
		for p, change := range m.change {
			event := fmt.Sprintln(map[bool]string{true: "payment.confirmed", false: "received"}[change < 0], m.id, p.owner, p.asset, max(change, -change))
			if isPrice := change > 0 && p.owner == "desk" && m.isDeal; t.firmOf[p.owner] != "" && !isPrice {
				t.Require("webhooks", taken[event], "no event of %s for %v", m.id, p)
			}
		}
	}
	for _, c := range t.calls {
		if c.got.Status == "expired" && !c.got.isRequestOrHold() {
			t.Require("webhooks", taken[fmt.Sprintln("payment.expired", c.got.OnLedger, c.got.From, c.got.Asset, amountOf(c.got.Amount))], "no event of %v", c)
		}
	}
}
