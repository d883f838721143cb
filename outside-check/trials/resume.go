package main

import (
	"fmt"
	"os"
	"regexp"
	"sync/atomic"

	"trellis/outside-check/protocol"
	"trellis/outside-check/testnet"
)

// takeImage copies a gateway's folder, and gives the function that puts it back by "After a restore" in docs/gateway.md.
func (g *gateway) takeImage() (restore func()) {
	g.kill()
	replace(g.folder+"-image", g.folder)
	g.open()
	return func() {
		g.kill()
		must(os.RemoveAll(g.folder))
		must(testnet.Copy(g.folder+"-image", g.folder))
		must(os.RemoveAll(g.memory))
		g.t.trellis(g.command("restored")...)
		g.start()
		g.t.awaitBooks(g)
		var said string
		require(within(patience, func() bool {
			text, err := g.t.Run("trellis", g.command("resume")...)
			said = fmt.Sprintln(text, err)
			if code := regexp.MustCompile(`--seen (\w+)`).FindStringSubmatch(said); code != nil {
				text, err = g.t.Run("trellis", g.command("resume", "--seen", code[1])...)
				said = fmt.Sprintln(text, err)
			}
			return err == nil && isOK(g.ready())
		}), "the books did not resume: %s", said)
	}
}

// The books lose keys that were refused and that paid, and a remittance. The operator resumes, and the back end sends all again.
func resumedBooksBelieNoAnswer(t *trial) {
	a, b, _ := t.withPartner(four, nil)
	maria, payee := a.funded("maria", t.Nodes[2]), public(secretOf(3))
	a.funded("juan", t.Nodes[2])
	b.funded("wanjiru", t.Nodes[2])
	restore := a.takeImage()
	const refusedKey = "POST /v1/payments#refused"
	staged(a.insist(refusedKey, order("maria", public(thief), "150.00")).Unpaid, "an order above the balance was not refused")
	rent, _ := a.confirm("POST /v1/payments#rent", order("maria", payee, "7.00"))
	b.confirm("POST /v1/remittances#gift", object{"from": "wanjiru", "amount": "25", "asset": "USD", "firm": "a", "to": "juan", "details": object{"purpose": "a gift"}})
	t.pay(t.Nodes[2], maria, usd, 100_00)
	a.awaitBalance("maria", "USD", "193.00")
	restore()
	for _, again := range []struct {
		request string
		body    object
	}{{refusedKey, order("maria", public(thief), "150.00")}, {rent, order("maria", payee, "7.00")}, {rent, order("maria", payee, "8.00")}, {rent, order("juan", payee, "7.00")}} {
		r := a.insist(again.request, again.body)
		require(r.Status == "" && (again.request == refusedKey || !r.Unpaid), "after the restore, %s with %v got %v", again.request, again.body, r)
	}
	history := a.insist("GET /v1/customers/juan/history", nil)
	require(a.count("juan", "remittance_received") == 1 && has(history, "a gift"), "a remittance is now told as %v", history)
	prefix, _ := parse(a.insist("GET /v1/status", nil).Body)["key_prefix"].(string)
	a.confirm("POST /v1/payments#"+prefix+"new", order("maria", payee, "3.00"))
	a.awaitBalance("maria", "USD", "190.00")
	a.reconciles()
}

// Firm c pays what was declined, what it announced for another customer, and what it announces only afterwards. Restored books
// must tell each as a deposit again, though c recalls all as remittances.
func restoredBooksTakeNoPartnersWord(t *trial) {
	var claims atomic.Value
	a, _, c := t.withPartner(four, func(kind string, _ object) any {
		if kind != "recall" {
			return nil
		}
		return agreed(claims.Load())
	})
	announced := map[string]string{"honest": "honest", "closed": "closed", "other": "honest", "late": "late"}
	payees := map[string]protocol.Key{}
	for id := range announced {
		payees[id] = a.create(id, object{"accepts_remittances": id != "closed"})
	}
	restore := a.takeImage()
	var all []object
	for id, payee := range payees {
		for paid := false; !paid; {
			from, terms := t.give(public(crook), usd, 1_00, 1)[0], announcement(announced[id], money(usd, 1_00))
			if id == "late" {
				paid = c.spend(from, payee, terms)
				t.awaitBooks(a)
			}
			claim := object{"terms": terms, "receipt": nonce()}
			if acceptance, code := c.insist(a, object{"announce": terms}); code == "" {
				claim["receipt"] = acceptance.(object)["receipt"]
			}
			if all = append(all, claim); id != "late" {
				paid = c.spend(from, payee, terms)
			}
		}
	}
	claims.Store(all)
	untrue := func() (ids []string) {
		for id := range payees {
			if (a.count(id, "remittance_received") == 1) != (id == "honest") {
				ids = append(ids, id)
			}
		}
		return ids
	}
	t.awaitBooks(a)
	staged(untrue() == nil, "before the restore, the credits of %v are of the wrong kind", untrue())
	restore()
	require(untrue() == nil, "the credits of %v are now of another kind", untrue())
}
