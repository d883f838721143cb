package main

import (
	"fmt"
	"os"
	"regexp"
	"strings"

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

// Firm c pays what it never announced, and to another customer than it announced. Restored books must not take its word for either.
func restoredBooksTakeNoPartnersWord(t *trial) {
	var claims []string
	a, _, c := t.withPartner(four, func(kind string, _ object) any {
		if kind != "recall" {
			return nil
		}
		return agreed(parse([]byte(`{"all":[` + strings.Join(claims, ",") + `]}`))["all"])
	})
	payees := map[string]protocol.Key{"closed": a.create("closed", object{"accepts_remittances": false}), "other": a.create("other", object{})}
	a.create("named", object{})
	restore := a.takeImage()
	for id, announced := range map[string]string{"closed": "closed", "other": "named"} {
		for paid := false; !paid; {
			from, terms := t.give(public(crook), usd, 1_00, 1)[0], announcement(announced, money(usd, 1_00))
			_, code := c.insist(a, object{"announce": terms})
			staged((code == "declined") == (id == "closed"), "the announcement for %s got %q", announced, code)
			claims, paid = append(claims, inOrder(terms)), c.spend(from, payees[id], terms)
		}
	}
	t.awaitBooks(a)
	staged(a.count("closed", "deposit") == 1 && a.count("other", "deposit") == 1, "the credits were no deposits")
	restore()
	var changed []string
	for id := range payees {
		if a.count(id, "deposit") != 1 {
			changed = append(changed, id)
		}
	}
	require(changed == nil, "the deposits of %v are now told as remittances", changed)
}
