package main

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"trellis/outside-check/protocol"
)

// takeImage copies a gateway's folder. It gives the function that puts it back and starts it, with no operator.
func (g *gateway) takeImage() (restore func()) {
	g.kill()
	replace(g.folder+"-image", g.folder)
	g.open()
	return func() {
		g.kill()
		replace(g.folder, g.folder+"-image")
		g.start()
	}
}

// clone starts a copy of the gateway of node `of`, with books of its own. It listens beside another node.
func (g *gateway) clone(of, at *node, follows string) *gateway {
	return g.copyWith(of, at, url(of), follows)
}

// twin starts a second gateway on the same books.
func (g *gateway) twin(of, at *node) *gateway {
	return g.copyWith(of, at, url(of), url(at), `"books.sqlite"`, fmt.Sprintf("%q", g.folder+"/books.sqlite"))
}

// copyWith takes pairs of old and new text for the copy's gateway.toml.
func (g *gateway) copyWith(of, at *node, edits ...string) *gateway {
	g.kill()
	replace(g.folder+"-copy", g.folder)
	g.open()
	clone := &gateway{t: g.t, firm: g.firm, folder: g.folder + "-copy", config: g.folder + "-copy/gateway.toml", url: "http://" + beside(at.API, 2000), allToken: g.allToken}
	moved := strings.NewReplacer(append(edits, beside(of.API, 2000), beside(at.API, 2000), beside(of.API, 2001), beside(at.API, 2001))...)
	must(os.WriteFile(clone.config, []byte(moved.Replace(string(value(os.ReadFile(clone.config))))), 0o600))
	g.t.undo = append(g.t.undo, clone.kill)
	clone.open()
	return clone
}

// final is all of a final answer that may never change.
func (r reply) final() string {
	return fmt.Sprintln(r.Status, r.Code, r.Unpaid, r.ID, r.Ledger, r.OnLedger)
}

// answered is a request with its final answer.
type answered struct {
	request string
	body    object
	reply
}

func (g *gateway) paid(request string, body object) answered {
	request, r := g.confirm(request, body)
	return answered{request, body, r}
}

func (g *gateway) unpaid(request string, body object) answered {
	r := g.insist(request, body)
	staged(r.Unpaid, "%s got %v", request, r)
	return answered{request, body, r}
}

// repeats asks from the moment that the gateway listens, and requires the original answers.
func (g *gateway) repeats(answers ...answered) {
	for _, before := range answers {
		r := g.insist(before.request, before.body)
		require(r.final() == before.final(), "a key that had got %v now got %v", before.reply, r)
	}
}

// The gateway's whole folder is put back. It has forgotten a payment, a refusal, a block, and that a name and a number were removed.
func aRestoredImagePaysNoKeyAgain(t *trial) {
	a, b, _, _ := t.begin()
	g := t.gateway(a, url(a), "[compliance]\n")
	g.open()
	maria := g.funded("maria", b)
	g.funded("juan", b)
	g.create("gone", object{"name": "Erasmus Gone", "phone": "+12025550199"})
	restore := g.takeImage()
	refusal := g.unpaid("POST /v1/payments#refused", order("maria", public(thief), "150.00"))
	rent := g.paid("POST /v1/payments#rent", object{"from": "maria", "to": "juan", "amount": "7.00", "asset": "USD"})
	staged(isOK(g.insist("PUT /v1/customers/juan/controls", object{"blocked": true, "daily_limits": object{}})), "the block failed")
	g.create("gone", object{"name": nil, "phone": nil})
	g.kill()
	t.pay(b, maria, usd, 100_00)
	restore()
	together(func() { g.repeats(refusal) }, func() { g.repeats(rent) }, func() {
		r := g.insist("POST /v1/payments#blocked", order("juan", public(thief), "1.00"))
		require(r.Code == "blocked", "a blocked customer's order got %v", r)
	}, func() {
		r := g.insist("GET /v1/customers/gone", nil)
		require(isOK(r) && !has(r, "Erasmus") && !has(r, "2025550199"), "details that were removed are back: %v", r)
		r = g.insist("POST /v1/payments#stale", object{"from": "maria", "to": "+12025550199", "amount": "1.00", "asset": "USD"})
		require(r.Unpaid, "a payment to a number that was removed got %v", r)
	})
	g.confirm("POST /v1/payments#new", order("maria", public(owner), "3.00"))
	g.awaitBalance("maria", "USD", "190.00")
	g.reconciles()
}

// The gateway's machine is lost, and a new one gets only its folder of the first day.
func newBooksPayNoKeyAgain(t *trial) {
	a, b, _, _ := t.begin()
	g := t.gateway(a, url(a), "[compliance]\n")
	restore := g.takeImage()
	maria, payee := g.funded("maria", b), public(secretOf(3))
	g.funded("juan", b)
	refusal := g.unpaid("POST /v1/payments#refused", order("maria", public(thief), "120.00"))
	staged(isOK(g.insist("PUT /v1/customers/juan/controls", object{"blocked": true})), "the block failed")
	staged(isOK(g.insist("PUT /v1/customers/maria/controls", object{"blocked": false, "daily_limits": object{"USD": "130"}})), "the limit failed")
	rent := g.paid("POST /v1/payments#rent", order("maria", payee, "7.00"))
	g.kill()
	t.pay(b, maria, usd, 50_00)
	restore()
	g.repeats(rent, refusal)
	for code, body := range map[string]object{"blocked": order("juan", public(thief), "1.00"), "over_limit": order("maria", public(thief), "131.00")} {
		r := g.insist("POST /v1/payments#"+code, body)
		require(r.Code == code, "the new books gave %v, and not %s", r, code)
	}
	g.confirm("POST /v1/payments#new", order("maria", payee, "3.00"))
	g.requireBalance("maria", "USD", 140_00, "in new books")
	g.requireBalance("juan", "USD", 100_00, "in new books")
	g.reconciles()
}

// A copy of the gateway's machine runs beside it, with books of its own. Both get each key at once, and the money is enough for half.
func aRunningCopyPaysNoKeyAgain(t *trial) {
	a, b, _, _ := t.begin()
	g := t.gateway(a, url(a), "")
	g.open()
	g.funded("maria", b)
	g.create("juan", object{})
	clone := g.clone(a, b, url(b))
	var confirmed atomic.Uint64
	var orders []func()
	for key := range 40 {
		orders = append(orders, func() {
			time.Sleep(time.Duration(key) * 25 * time.Millisecond)
			request, body := fmt.Sprint("POST /v1/payments#", key), order("maria", public(owner), "5.00")
			if key%2 == 0 {
				body["to"] = "juan"
			}
			var one, other reply
			together(func() { one = g.insist(request, body) }, func() { other = clone.insist(request, body) })
			require(one.final() == other.final(), "the gateway said %v, and its copy %v", one, other)
			if one.Status == "confirmed" {
				confirmed.Add(1)
			}
		})
	}
	together(orders...)
	require(confirmed.Load() > 0 && confirmed.Load() <= 20, "100.00 were enough for %d payments of 5.00", confirmed.Load())
	t.awaitBooks(g, clone)
	for _, each := range []*gateway{g, clone} {
		each.requireBalance("maria", "USD", 100_00-5_00*confirmed.Load(), "beside a copy")
		each.reconciles()
	}
}

// A copy of the gateway gets no ledgers for a moment, in which a remittance comes and is refunded. It gets that request too.
func aCopyThatLagsDeniesNoRemittance(t *trial) {
	a, b, _ := t.withPartner(four, nil)
	a.create("juan", object{})
	b.funded("wanjiru", t.Nodes[2])
	f := t.front(url(t.Nodes[3]))
	clone := a.clone(t.Nodes[0], t.Nodes[3], f.url)
	f.tell(lie{rewrite: func(string, []byte) []byte { return nil }})
	_, sent := b.confirm("POST /v1/remittances#gift", object{"from": "wanjiru", "amount": "25", "asset": "USD", "firm": "a", "to": "juan"})
	a.awaitLedger(sent.Ledger)
	refund := a.paid("POST /v1/remittances/"+sent.OnLedger[:32]+"/refund#back", object{})
	r := clone.call(refund.request, refund.body)
	require(r.Retry || r.final() == refund.final(), "a copy that lags denies a refund that was confirmed: %v", r)
	f.tell(lie{})
	clone.repeats(refund)
}

// The books lose keys that were refused and that paid, and a remittance. The back end sends all again.
func restoredBooksBelieNoAnswer(t *trial) {
	a, b, _ := t.withPartner(four, nil)
	maria, payee := a.funded("maria", t.Nodes[2]), public(secretOf(3))
	a.funded("juan", t.Nodes[2])
	b.funded("wanjiru", t.Nodes[2])
	restore := a.takeImage()
	refusal := a.unpaid("POST /v1/payments#refused", order("maria", public(thief), "150.00"))
	rent := a.paid("POST /v1/payments#rent", order("maria", payee, "7.00"))
	sent := a.paid("POST /v1/remittances#fees", object{"from": "juan", "amount": "5", "asset": "USD", "firm": "b", "to": "wanjiru"})
	b.confirm("POST /v1/remittances#gift", object{"from": "wanjiru", "amount": "25", "asset": "USD", "firm": "a", "to": "juan", "details": object{"purpose": "a gift"}})
	t.pay(t.Nodes[2], maria, usd, 100_00)
	a.awaitBalance("maria", "USD", "193.00")
	restore()
	a.repeats(refusal, rent, sent)
	for _, other := range []object{order("maria", payee, "8.00"), order("juan", payee, "7.00")} {
		r := a.insist(rent.request, other)
		require(r.Code == "key_reused" && !r.Unpaid, "after the restore, a known key with %v got %v", other, r)
	}
	require(a.count("juan", "remittance_received") == 1, "a remittance is now of another kind")
	await("the partner had given the details back", func() reply { return a.call("GET /v1/customers/juan/history", nil) }, func(r reply) bool { return has(r, "a gift") })
	a.confirm("POST /v1/payments#new", order("maria", payee, "3.00"))
	a.requireBalance("maria", "USD", 190_00, "after the restore")
	a.requireBalance("juan", "USD", 120_00, "after the restore")
	a.reconciles()
}

// Firm c sends one remittance, and pays two customers' addresses with its reference. After a restore it recalls other details, for
// another payee. The books must tell each credit as before.
func restoredBooksTakeNoPartnersWord(t *trial) {
	var asked atomic.Int64
	told := announcement("honest")
	a, _, c := t.withPartner(four, func(_ *partner, kind string, _ object) any {
		if kind != "recall" {
			return nil
		}
		asked.Add(1)
		return agreed([]object{{"salt": told["salt"], "particulars": object{"to": "other", "details": object{"purpose": "forged"}, "ivms101": object{}}}})
	})
	payees := map[string]protocol.Key{}
	for _, id := range []string{"honest", "closed", "other"} {
		payees[id] = a.create(id, object{"accepts_remittances": id != "closed"})
	}
	restore := a.takeImage()
	id := c.remit(a, told, money{usd, 1_00}).ID(t.Hash)
	for _, payee := range []protocol.Key{payees["closed"], payees["other"]} {
		move := protocol.Move{From: c.account, To: protocol.Payee{Address: &payee}, Amount: 1_00}
		for !c.settles(c.initiate(protocol.Terms{Moves: []protocol.Move{move}, Expiry: expiry(lifetime / 2), Reference: id[:16]})[0]) {
		}
	}
	untrue := func() (ids []string) {
		for id := range payees {
			if due := map[string]int{"honest": 1}[id]; a.count(id, "remittance_received") != due || a.count(id, "deposit") != 1-due {
				ids = append(ids, id)
			}
		}
		return ids
	}
	t.awaitBooks(a)
	require(untrue() == nil, "before the restore, the credits of %v are of the wrong kind", untrue())
	restore()
	staged(within(patience, func() bool { return asked.Load() > 0 }), "the restored books asked for no details")
	within(2*time.Second, func() bool {
		require(untrue() == nil, "the credits of %v are now of another kind", untrue())
		require(!has(a.insist("GET /v1/customers/honest/history", nil), "forged"), "the books took details that the partner had changed")
		return false
	})
}
