package main

import (
	"math/rand/v2"
	"strings"
	"time"

	"trellis/outside-check/record"
)

// payroll orders a payout to all three firms. It pauses a third of them for a while, and cancels a third. It sends lost rows again.
func (r *run) payroll(f *firm) {
	payer, rows := f.shopper(""), []object{}
	for range 100 {
		other := r.firms[rand.IntN(3)]
		row := object{"to": other.shopper(payer), "firm": other.Name, "amount": amountFor(r.number())}
		if rows = append(rows, row); other != f && rand.IntN(2) == 0 {
			row["payee_asset"] = "KES"
		}
	}
	request, body := "POST /v1/payouts#"+amountFor(r.number()), object{"from": payer, "asset": "USD", "rows": rows}
	r.spawn(func() { r.insist(f, request, body) })
	payout := r.insist(f, request, body)
	if payout.ID == "" {
		return
	}
	r.orders.Add(int64(len(rows)))
	path := "/v1/payouts/" + payout.ID
	if action := []string{"", "/pause", "/cancel"}[rand.IntN(3)]; action != "" {
		time.Sleep(rand.N(2 * time.Second))
		r.insist(f, "POST "+path+action, object{})
		time.Sleep(2 * *hold)
	}
	for now := payout; now.Status != "completed" && now.Status != "cancelled"; time.Sleep(time.Second) {
		if now = r.insist(f, "GET "+path, nil); now.DetailsLost {
			r.insist(f, request, body)
		} else if now.Status == "paused" {
			r.insist(f, "POST "+path+map[bool]string{true: "/resume", false: "/cancel"}[now.PauseCause == nil], object{})
		}
	}
	r.askAtTheEnd(f, "GET "+path+"/rows?limit=100#last")
}

// wishForRows makes a wish of each row of a payout.
func (t *trial) wishForRows(c *call) {
	for _, row := range c.sent.Rows {
		row.From, row.Asset = c.sent.From, c.sent.Asset
		t.wishFor(&call{Exchange: c.Exchange, firm: c.firm, sent: row}, debit{purse{row.From, row.Asset}, amountOf(row.Amount)}, row.To)
	}
}

// payouts holds each row's last status to the ledger, and demands that no row is paid once a pause or cancellation has been answered.
func (t *trial) payouts() {
	ids, orders := map[string]string{}, map[string]*call{}
	stopped, resumed := map[string]record.Micros{}, map[string]record.Micros{}
	for _, c := range t.calls {
		_, rest, _ := strings.Cut(c.route, " /v1/payouts/")
		switch id, action, _ := strings.Cut(rest, "/"); {
		case c.route == "POST /v1/payouts" && (c.got.ID != "" || c.got.Unpaid):
			t.Require("payouts", ids[c.key] == "" || ids[c.key] == c.got.ID+c.got.Code, "%v, after %s", c, ids[c.key])
			ids[c.key], orders[c.got.ID] = c.got.ID+c.got.Code, c
		case (action == "pause" || action == "cancel") && c.Status == 200 && stopped[id] == 0:
			stopped[id] = c.Ended
		case action == "resume" && resumed[id] == 0:
			resumed[id] = c.Began
		case strings.HasPrefix(action, "rows") && c.Status == 200:
			sent := orders[id].sent
			t.Require("payouts", len(c.got.Rows) == len(sent.Rows), "rows are missing: %v", c)
			for i, row := range c.got.Rows {
				t.Counts["rows: "+row.Status]++
				paid := t.wishes[debit{purse{sent.From, sent.Asset}, amountOf(sent.Rows[i].Amount)}].paid
				times, hasEnded := map[string]int{"paid": 1, "failed": 0, "cancelled": 0}[row.Status]
				t.Require("payouts", hasEnded && len(paid) == times, "row %d of %s is %s, and was paid %d times", i+1, id, row.Status, len(paid))
				for _, m := range paid {
					t.Require("payouts", stopped[id] == 0 || m.at < stopped[id] || resumed[id] != 0 && resumed[id] < m.at+slack, "row %d of %s was paid after it had stopped", i+1, id)
				}
			}
		}
	}
}
