package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"trellis/outside-check/protocol"
)

// An erased customer is in no reply, row or ledger, also once an image from before the erasure is put back.
func anErasureOutlastsARestore(t *trial) {
	a, b, _, _ := t.begin()
	g, other := t.gateway(a, url(a), "[compliance]\n"+partnership(a, b, "")), t.gateway(b, url(b), partnership(b, a, ""))
	together(g.open, other.open)
	const name, phone, earlier = "Erasmus Gone", "+12025550199", "+12025550198"
	g.funded("gone", b)
	g.funded("maria", b)
	other.funded("juan", b)
	g.create("gone", object{"name": name, "phone": earlier})
	g.paid("POST /v1/payments#earlier", object{"from": "maria", "to": earlier, "amount": "1.00", "asset": "USD"})
	g.create("gone", object{"phone": phone})
	dollar := func(fields object) object { fields["amount"], fields["asset"] = "1.00", "USD"; return fields }
	g.paid("POST /v1/payments#within", dollar(object{"from": phone, "to": "maria"}))
	sent := g.paid("POST /v1/remittances#out", dollar(object{"from": "gone", "firm": "b", "to": "juan", "details": object{"note": name}}))
	other.paid("POST /v1/remittances#in", dollar(object{"from": "juan", "firm": "a", "to": phone}))
	g.unpaid("POST /v1/remittances#refused", dollar(object{"from": phone, "firm": "b", "to": "nobody", "details": object{"note": name}}))
	for request, body := range map[string]object{
		"POST /v1/payment-requests#request": dollar(object{"to": phone}),
		"POST /v1/holds#hold":               dollar(object{"from": phone, "to": "maria"}),
		"POST /v1/payouts#payout":           {"from": phone, "asset": "USD", "rows": []object{{"to": "maria", "amount": "1", "note": name}}},
		"POST /v1/orders":                   {"orders": []object{{"key": "bulk", "remittance": dollar(object{"from": phone, "firm": "b", "to": "juan"})}}},
	} {
		r := g.insist(request, body)
		staged(isOK(r), "%s got %v", request, r)
	}
	traces := func() (found []string) {
		dump := "import sqlite3, sys; print(*sqlite3.connect(sys.argv[1]).iterdump(), sep='\\n')"
		var lines []string
		for _, file := range value(filepath.Glob(g.folder + "/*.sqlite")) {
			lines = append(lines, strings.Split(string(value(exec.Command("python3", "-c", dump, file).Output())), "\n")...)
		}
		for _, path := range []string{"customers/gone", "customers/gone/history", "payments/" + sent.ID, "incoming", "refusals", "holds", "payment-requests", "payouts"} {
			lines = append(lines, string(g.insist("GET /v1/"+path, nil).Body))
		}
		for _, line := range lines {
			for _, detail := range []string{"Erasmus", phone[1:]} {
				if strings.Contains(line, detail) || strings.Contains(line, fmt.Sprintf("%X", detail)) {
					found = append(found, line)
				}
			}
		}
		return found
	}
	restore := g.takeImage()
	staged(len(traces()) > 0, "the search finds nothing even before the erasure")
	staged(isOK(g.insist("POST /v1/customers/gone/erasure", object{})), "the erasure failed")
	left := traces()
	require(len(left) == 0, "after the erasure there is still %q", left)
	restore()
	r := g.insist("GET /v1/customers/gone", nil)
	require(!has(r, "Erasmus") && !has(r, phone), "the first reply after a restore is %v", r)
	require(within(patience/4, func() bool { left = traces(); return len(left) == 0 }), "restored books keep %q", left)
	g.repeats(sent)
	_, ledgers := t.replay(b)
	require(!bytes.Contains(bytes.Join(ledgers, nil), []byte(phone[1:])), "the ledger has the number")
	records := t.trellis(g.command("records")...)
	require(!strings.Contains(records, "Erasmus") && !strings.Contains(records, "202555019"), "a record has a detail")
}

// A hold keeps its money, also in books that never saw it placed.
func heldMoneyStaysPut(t *trial) {
	a, b, _, _ := t.begin()
	g := t.gateway(a, url(a), "")
	restore := g.takeImage()
	g.funded("maria", b)
	g.create("hotel", object{})
	hold := g.insist("POST /v1/holds#stay", object{"from": "maria", "to": "hotel", "amount": "80.00", "asset": "USD"})
	staged(hold.Status == "open", "the hold got %v", hold)
	restore()
	for request, body := range map[string]object{
		"POST /v1/payments#out":    order("maria", public(thief), "20.01"),
		"POST /v1/payments#within": {"from": "maria", "to": "hotel", "amount": "20.01", "asset": "USD"},
		"POST /v1/holds#second":    {"from": "maria", "to": "hotel", "amount": "20.01", "asset": "USD"},
		"POST /v1/payouts#payout":  {"from": "maria", "asset": "USD", "rows": []object{{"to": "hotel", "amount": "20.01"}}},
	} {
		r := g.insist(request, body)
		require(r.Code == "insufficient_funds", "%s got %v", request, r)
	}
	g.confirm("POST /v1/holds/"+hold.ID+"/capture#checkout", object{"amount": "30.00"})
	g.confirm("POST /v1/payments#rest", order("maria", public(owner), "70.00"))
	g.reconciles()
}

// A gateway's receipt verifies offline, shows nothing of the other payments of its append, and if it is changed fails or proves the same.
func aReceiptProvesOnePayment(t *trial) {
	a, b, _, _ := t.begin()
	g := t.gateway(a, url(a), "")
	g.open()
	g.funded("maria", b)
	g.funded("bystander", b)
	g.create("juan", object{})
	var rent, out answered
	together(func() {
		rent = g.paid("POST /v1/payments#rent", object{"from": "maria", "to": "juan", "amount": "7.25", "asset": "USD"})
	},
		func() { out = g.paid("POST /v1/payments#out", order("bystander", public(owner), "3.15")) })
	verify := func(receipt []byte, firm string) (string, error) {
		return t.Run("trellis", "wallet", "verify", t.write("receipt.json", string(receipt)), "--genesis", "genesis.json", "--firm", firm)
	}
	for amount, paid := range map[string]answered{"7.25": rent, "3.15": out} {
		receipt := g.insist("GET /v1/payments/"+paid.ID+"/receipt", nil)
		truth, err := verify(receipt.Body, "a")
		require(err == nil && strings.Contains(truth, amount), "the receipt %v proves %q: %v", receipt, truth, err)
		require(!has(receipt, "bystander") && !strings.Contains(truth, "bystander"), "the receipt names another customer")
		for i := 0; i < len(receipt.Body); i += len(receipt.Body)/150 + 1 {
			forged := bytes.Clone(receipt.Body)
			forged[i] ^= 1
			said, err := verify(forged, "a")
			require(err != nil || said == truth, "with byte %d changed, it proves %q, and not %q", i, said, truth)
		}
	}
}

// A firm with no validator deals under its sponsor's name. Then it fails, and is paid out from its seed alone, twice.
func aSponsoredFirmIsWoundUp(t *trial) {
	a, b, c, _ := t.begin()
	shop := &node{Firm: "shop.a", API: a.API}
	g, other := t.gateway(shop, url(a), partnership(a, b, "")), t.gateway(b, url(b), partnership(b, shop, ""))
	together(g.open, other.open)
	g.funded("maria", b)
	g.funded("ann", b)
	juan := other.funded("juan", b)
	g.confirm("POST /v1/remittances#out", object{"from": "maria", "firm": "b", "to": "juan", "amount": "30.00", "asset": "USD"})
	other.confirm("POST /v1/remittances#in", object{"from": "juan", "firm": "shop.a", "to": "ann", "amount": "5.00", "asset": "USD"})
	g.kill()
	estate := &gateway{t: t, config: t.dir + "/estate/gateway.toml"}
	t.trellis("gateway", "init", "estate", "--network", t.Hash.String(), "--firm", "shop.a", "--node", url(c), "--listen", beside(c.API, 2000))
	t.write("estate/seed.key", string(value(os.ReadFile(g.folder+"/seed.key"))))
	must(os.RemoveAll(g.folder))
	estate.token("liquidator", "read", "pay", "review")
	settings := regexp.MustCompile(`(?m)^revision = .*`).ReplaceAllString(string(value(os.ReadFile(estate.config))), "")
	t.write("estate/gateway.toml", "revision = 100\n"+settings+"\n[compliance]\n")
	windUp := func(lines string) (string, error) {
		return t.Run("trellis", estate.command("wind-up", t.write("claims.csv", "id,address\n"+lines), "--token", "liquidator")...)
	}
	first := "maria," + protocol.Address(juan) + "\n"
	said, err := windUp(first + "ann,nowhere\n")
	require(err != nil && !strings.Contains(said, "confirmed"), "a bad line gave %q", said)
	said, err = windUp(first)
	require(err != nil && strings.Contains(said, "70.00"), "with a customer still owed, it said %q and %v", said, err)
	said, err = windUp(first + "ann," + protocol.Address(juan) + "\n")
	require(err == nil, "it said %q and %v", said, err)
	other.awaitLedger(t.advance(b, 2))
	other.requireBalance("juan", "USD", 300_00, "after the wind-up")
}

// A payout moves nothing while it is unsound or lacks its approval, also in books that never saw it ordered.
func aPayoutWaitsForASecondToken(t *trial) {
	a, b, _, _ := t.begin()
	g := t.gateway(a, url(a), "[compliance]\napproval_above = { USD = '50' }\n")
	staff := &gateway{url: g.url, allToken: g.token("staff", "review")}
	g.open()
	g.funded("acme", b)
	g.create("ann", object{})
	restore := g.takeImage()
	payout := func(second, amount string) object {
		return object{"from": "acme", "asset": "USD", "rows": []object{{"to": "ann", "amount": "10"}, {"to": second, "amount": amount}}}
	}
	for code, body := range map[string]object{"bad_request": payout("ann", "1,5"), "unknown_customer": payout("nobody", "1"), "insufficient_funds": payout("ann", "91")} {
		r := g.insist("POST /v1/payouts#"+code, body)
		require(r.Code == code, "an unsound payout got %v, and not %s", r, code)
	}
	path := "/v1/payouts/" + g.insist("POST /v1/payouts#wages", payout("ann", "45")).ID
	for range 2 {
		r := g.insist("POST /v1/payouts#wages", payout("ann", "45"))
		require(r.Status == "awaiting_approval", "a large payout is %v", r)
		for _, action := range []string{"/approve", "/pause", "/resume", "/retry"} {
			g.call("POST "+path+action, object{})
		}
		g.awaitLedger(t.advance(b, 10))
		g.requireBalance("acme", "USD", 100_00, "before the approval")
		restore()
	}
	staged(isOK(staff.insist("POST "+path+"/approve", object{})), "the approval failed")
	await("the payout was completed", func() reply { return g.call("POST /v1/payouts#wages", payout("ann", "45")) }, func(r reply) bool { return r.Status == "completed" })
	g.requireBalance("ann", "USD", 55_00, "after the approval")
}
