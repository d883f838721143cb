package main

import (
	"cmp"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"trellis/outside-check/check"
	"trellis/outside-check/record"
)

// The record that is doctored is the specimen, or the one that $RECORD names.
func TestEachCheckCanFail(t *testing.T) {
	specimen := value(record.Read(cmp.Or(os.Getenv("RECORD"), "testdata/record.jsonl.gz")))
	if report := judge(read(specimen)); !report.Passed() {
		t.Fatalf("the true record fails:\n%v", report)
	}
	for _, d := range doctorings {
		t.Run(string(d.promise)+" "+d.complaint, func(t *testing.T) {
			t.Parallel()
			copied := *specimen
			copied.Exchanges, copied.Outcomes = slices.Clone(copied.Exchanges), slices.Clone(copied.Outcomes)
			f := read(&copied)
			d.doctor(&patient{f})
			if broken := judge(f).Broken; !slices.ContainsFunc(broken[d.promise], func(s string) bool { return strings.Contains(s, d.complaint) }) {
				t.Errorf("not noticed; broken are %v", slices.Collect(maps.Keys(broken)))
			}
		})
	}
}

type patient struct{ *facts }

func (p *patient) call(fits func(*call) bool) *call { return p.calls[slices.IndexFunc(p.calls, fits)] }

func (p *patient) setback() record.Fault {
	return p.Faults[slices.IndexFunc(p.Faults, func(f record.Fault) bool { return f.Kind == backup })]
}

func (p *patient) drop(fits func(*call) bool) { p.calls = slices.DeleteFunc(p.calls, fits) }

func (p *patient) repeat(c *call) *call {
	again := *c
	p.calls = append(p.calls, &again)
	return &again
}

func (p *patient) move(c *call) *move {
	return p.moves[slices.IndexFunc(p.moves, func(m *move) bool {
		return m.id == c.got.OnLedger && m.change[purse{c.got.From, c.got.Asset}] == -amountOf(c.got.Amount)
	})]
}

// pay puts a payment in the ledger that does what the request asked for.
func (p *patient) pay(c *call) {
	amount := amountOf(c.sent.Amount)
	p.moves = append(p.moves, &move{id: "new", change: map[purse]int64{{c.sent.From, "USD"}: -amount, {c.sent.To, "USD"}: amount}})
}

func (p *patient) payAgain(c *call) {
	again := *p.move(c)
	again.id, p.moves = "new", append(p.moves, &again)
}

func (p *patient) outcome(of string) *record.Outcome {
	return &p.Outcomes[slices.IndexFunc(p.Outcomes, func(o record.Outcome) bool { return o.Of == of })]
}

// tamper changes what a node gave for a ledger, and parses the record anew.
func (p *patient) tamper(change func(*record.Exchange) bool) {
	for i := range p.Exchanges {
		if strings.HasSuffix(p.Exchanges[i].Path, "/raw") && change(&p.Exchanges[i]) {
			break
		}
	}
	*p.facts = *read(p.Record)
}

func confirmed(kind string) func(*call) bool {
	return func(c *call) bool { return c.got.Status == "confirmed" && c.got.Kind == kind }
}

func refused(code string) func(*call) bool {
	return func(c *call) bool { return c.got.Code == code && c.sent.From != "" }
}

func event(kind string) func(*call) bool { return func(c *call) bool { return c.sent.Type == kind } }
func expired(c *call) bool               { return c.got.Status == "expired" }
func traded(c *call) bool                { return c.got.Status == "confirmed" && c.sent.PayeeAsset == "KES" }
func history(c *call) bool               { return len(c.got.Entries) > 0 }
func balance(c *call) bool               { return c.key == "last" && len(c.got.Balances) > 0 }
func refunded(c *call) bool              { return confirmed("refund")(c) && c.of == nil }

func settles(route string) func(*call) bool {
	return func(c *call) bool { return c.got.Status == "confirmed" && strings.HasPrefix(c.route, route) }
}

func paidRow(c *call) bool { return len(c.got.Rows) > 0 && c.got.Rows[0].Status == "paid" }

func screened(direction string) func(*call) bool {
	return func(c *call) bool {
		return strings.HasSuffix(c.sent.Type, ".proposed") && c.sent.Data.Direction == direction
	}
}

var doctorings = []struct {
	promise   check.Promise
	complaint string
	doctor    func(*patient)
}{
	{"one-ledger", "differs", func(p *patient) {
		p.tamper(func(e *record.Exchange) bool { e.Status = 404; return e.Digest != nil })
	}},
	{"one-ledger", "ledger ", func(p *patient) {
		p.tamper(func(e *record.Exchange) bool { e.Bytes = e.Bytes[:len(e.Bytes)/2]; return e.Bytes != nil })
	}},
	{"once", "paid 2 times", func(p *patient) { p.payAgain(p.call(confirmed("payment"))) }},
	{"one-refund", "paid 2 times", func(p *patient) { p.payAgain(p.call(refunded)) }},
	{"one-refund", "2 keys", func(p *patient) { p.repeat(p.call(refunded)).key = "new" }},
	{"same-answer", "after", func(p *patient) { p.repeat(p.call(confirmed("payment"))).got = reply{Code: "declined", Unpaid: true} }},
	{"same-answer", "known key", func(p *patient) { p.call(refused("key_reused")).got = reply{Status: "confirmed"} }},
	{"true-answer", "not so", func(p *patient) { p.move(p.call(confirmed("payment"))).ledger++ }},
	{"true-answer", "not so in the ledger", func(p *patient) { p.move(p.call(confirmed("remittance"))).id = "lost" }},
	{"expiry", "all the same", func(p *patient) { p.moves[0].id = p.call(expired).got.OnLedger }},
	{"true-answer", "told no", func(p *patient) { p.pay(p.call(refused("insufficient_funds"))) }},
	{"trades", "desk KES", func(p *patient) { p.move(p.call(traded)).change[purse{"desk", "KES"}]++ }},
	{"whole", "nobody ordered", func(p *patient) {
		c := p.call(confirmed("payment"))
		p.drop(func(other *call) bool { return other.key == c.key })
	}},
	{"books", "+1 of the line", func(p *patient) { p.repeat(p.call(history)) }},
	{"books", "-1 of the line", func(p *patient) { p.call(history).got.Entries = nil }},
	{"books", "is out by", func(p *patient) { p.call(balance).got.Balances[0].Amount += "1" }},
	{"books", "set aside", func(p *patient) { p.call(balance).got.Balances[0].Held = "0.01" }},
	{"books", "reconcile", func(p *patient) { p.outcome(ofBooks).Code = 1 }},
	{"webhooks", "badly signed", func(p *patient) { p.call(event("deposit.received")).Sent = nil }},
	{"webhooks", "deposit.received", func(p *patient) { p.call(event("deposit.received")).sent.Data.Amount += "1" }},
	{"webhooks", "payment.confirmed", func(p *patient) { p.call(event("payment.confirmed")).sent.Data.Ledger++ }},
	{"webhooks", "payment.expired", func(p *patient) { p.call(event("payment.expired")).sent.Data.OnLedger = p.moves[0].id }},
	{"webhooks", "false", func(p *patient) { p.call(event("payment.confirmed")).sent.Type = "spend.unknown" }},
	{"webhooks", "not one id", func(p *patient) { c := p.repeat(p.call(event("deposit.received"))); c.key = "id=new&" + c.key }},
	{"webhooks", "no event of", func(p *patient) { p.drop(event("transfer.received")) }},
	{"webhooks", " for {", func(p *patient) { p.drop(event("payment.confirmed")) }},
	{"webhooks", "POST", func(p *patient) { p.drop(event("payment.expired")) }},
	{"webhooks", "no ledger has", func(p *patient) { p.call(refunded).route = "POST /v1/remittances/00/refund" }},
	{"blocks", "during a block", func(p *patient) {
		block := p.call(func(c *call) bool { return c.sent.Blocked })
		p.pay(p.call(func(c *call) bool { return refused("blocked")(c) && c.Began > block.Ended+2*slack }))
	}},
	{"blocks", "spent", func(p *patient) {
		thief := &move{change: map[purse]int64{}}
		for _, m := range p.moves {
			for owned, change := range m.change {
				if strings.HasSuffix(owned.owner, "-c0") || strings.HasSuffix(owned.owner, "-c1") {
					thief.change[owned] -= change
				}
			}
		}
		p.moves = append(p.moves, thief)
	}},
	{"limits", "in a day", func(p *patient) { p.pay(p.call(refused("over_limit"))) }},
	{"screening", " out of", func(p *patient) { p.drop(screened("out")) }},
	{"screening", "not free", func(p *patient) { p.drop(screened("in")) }},
	{"screening", "nobody had allowed", func(p *patient) { p.move(p.call(confirmed("payment"))).at = 0 }},
	{"restore", ", after", func(p *patient) {
		for _, c := range p.calls {
			if c.Began > p.setback().Until && c.got.Status == "confirmed" {
				c.got = reply{Code: "key_reused"}
			}
		}
	}},
	{"restore", "nothing was paid", func(p *patient) { p.drop(func(c *call) bool { return c.Began > p.setback().Until }) }},
	{"books", "alarm", func(p *patient) { p.call(func(c *call) bool { return c.got.InSync }).got.Alarms = 1 }},
	{"adds-up", "owes", func(p *patient) { c := p.call(confirmed("payment")); p.held[c.got.Ledger][purse{c.firm, "USD"}]-- }},
	{"adds-up", "overdraws", func(p *patient) {
		c := p.call(confirmed("payment"))
		p.move(c).change[purse{c.got.From, "USD"}] = -coin
	}},
	{"adds-up", "the audit gives", func(p *patient) { p.outcome(ofViewKey).Said = "{}" }},
	{"adds-up", "failed", func(p *patient) { p.outcome(ofViewKey).Code = 1 }},
	{"one-ledger", "view key", func(p *patient) { p.outcome(ofRecords).Said += `{"record": null}`; *p.facts = *read(p.Record) }},
	{"books", "SQL view", func(p *patient) { p.outcome(ofView).Said = "" }},
	{"twins", "after", func(p *patient) { p.call(settles("GET /v1/payments/")).got = reply{Code: "not_found"} }},
	{"webhooks", "false: ", func(p *patient) {
		p.call(func(c *call) bool { return c.inBatch && c.sent.Type == "payment.confirmed" }).sent.Data.Ledger++
	}},
	{"requests", "again or too late", func(p *patient) { p.payAgain(p.call(settles("POST /v1/payment-requests"))) }},
	{"requests", "and now", func(p *patient) { p.call(event("payment_request.paid")).sent.Data.Status = "cancelled" }},
	{"requests", "no event", func(p *patient) { p.drop(event("payment_request.paid")) }},
	{"holds", "again or too late", func(p *patient) { p.call(settles("POST /v1/holds")).of.got.Expires = 1 }},
	{"holds", "was paid for", func(p *patient) { p.call(settles("POST /v1/holds")).of.sent.Amount = "0.01" }},
	{"part-refunds", "was paid for", func(p *patient) {
		for range 2 {
			p.payAgain(p.call(settles("POST /v1/incoming")))
		}
	}},
	{"payouts", "is failed", func(p *patient) { p.call(paidRow).got.Rows[0].Status = "failed" }},
	{"payouts", "after it had stopped", func(p *patient) {
		route := "POST /v1/payouts/" + strings.Split(p.call(paidRow).route, "/")[3]
		p.drop(func(c *call) bool { return c.route == route+"/resume" })
		p.calls = slices.Insert(p.calls, 0, &call{Exchange: &record.Exchange{Status: 200, Ended: 1}, route: route + "/pause"})
	}},
	{"privacy", "names a customer", func(p *patient) { p.ledgers = append(p.ledgers, []byte(p.call(balance).firm+"-c1")) }},
	{"audit", "ended with", func(p *patient) { p.outcome(ofAudit).Code ^= 1 }},
	{"progress", "not enough", func(p *patient) { p.Overdue = []string{"something"} }},
	{"progress", "by itself", func(p *patient) { p.outcome(ofBooks).Of = record.OfNoCause }},
	{"progress", "no final answer", func(p *patient) { c := p.repeat(p.call(expired)); c.key, c.got = "new", reply{Status: "pending"} }},
}
