package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"trellis/outside-check/check"
	"trellis/outside-check/record"
)

// decidedAt is the ledger's time by which the firm says that it counted the payment. Its word counts only up to the payment's ledger,
// and from as long before the first request as a gateway goes on without ledgers.
func (w *wish) decidedAt() record.Micros {
	if len(w.paid) == 1 && w.first.Began-40*slack < w.paid[0].decided && w.paid[0].decided <= w.paid[0].at {
		return w.paid[0].decided
	}
	return w.first.Began
}

// spares demands that each debit leaves all the credits that are not free yet. `freeFrom` gives 0 for one that never is.
// A refund may return its own remittance, if `returnable`.
func (t *trial) spares(promise check.Promise, returnable bool, freeFrom func(*move, purse) record.Micros) {
	balances, locked := map[purse]int64{}, map[purse]map[*move]record.Micros{}
	for _, m := range t.moves {
		for p, change := range m.change {
			if balances[p] += change; locked[p] == nil {
				locked[p] = map[*move]record.Micros{}
			}
			if change > 0 {
				locked[p][m] = freeFrom(m, p)
				continue
			} else if w := t.wishOf[m]; w != nil && returnable {
				delete(locked[p], w.returns)
			}
			maps.DeleteFunc(locked[p], func(_ *move, from record.Micros) bool { return from != 0 && from < m.at+slack })
			due := int64(0)
			for credit := range locked[p] {
				due += credit.change[p]
			}
			t.Require(promise, balances[p] >= due, "%s spent credits of %v that were not free", m.id, p)
		}
	}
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
		if day := fmt.Sprint(w.owner, w.decidedAt()/86_400_000_000); limited[w.owner] && w.asset == "USD" {
			spent[day] += w.amount * int64(len(w.paid))
			t.Require("limits", spent[day] <= dailyLimit, "%s paid %d in a day", w.owner, spent[day])
		}
	}
	t.spares("blocks", false, func(m *move, p purse) record.Micros {
		if isBlocked(p.owner, m.at-slack) {
			t.Counts["credits during a block"]++
			return 0
		}
		return 1
	})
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
	for m := range t.wishOf {
		for p, change := range m.change {
			if at := allowed[fmt.Sprint("out", p, -change)]; change < 0 {
				t.Require("screening", at != 0 && at < m.at+slack, "%s, though nobody had allowed %d out of %v", m.id, -change, p)
			}
		}
	}
	t.spares("screening", true, func(m *move, p purse) record.Micros { return allowed[fmt.Sprint("in", p, m.change[p])] })
}
