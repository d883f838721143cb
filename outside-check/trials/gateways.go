package main

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"trellis/outside-check/protocol"
)

// The gateway's only node serves ledgers with too few seals, or with other contents, and makes up answers to payments.
func aGatewayBelievesOnlySeals(t *trial) {
	a, b, _, _ := t.begin()
	f := t.front(url(a))
	g := t.gateway(a, f.url, "")
	g.open()
	maria, juan := g.funded("maria", b), g.create("juan", object{})
	reseal := func(choose func(seals []any) []any) lie {
		return lie{rewrite: func(path string, body []byte) []byte {
			if !strings.HasSuffix(path, "/seals") {
				return body
			}
			reply := parse(body)
			for _, kind := range []string{"seals", "early_seals"} {
				held, _ := reply[kind].([]any)
				reply[kind] = append([]any{}, choose(held)...)
			}
			return value(json.Marshal(reply))
		}}
	}
	// It only ever shows two validators' true seals, so that they do not add up over several replies.
	two := func(seals []any) []any {
		shown := []string{public(value(a.Secret())).String(), public(value(b.Secret())).String()}
		return slices.DeleteFunc(slices.Clone(seals), func(seal any) bool { return !slices.Contains(shown, seal.(object)["signer"].(string)) })
	}
	lies := []lie{
		reseal(func(seals []any) []any { return slices.Repeat(two(seals), 2) }),
		reseal(func(seals []any) (forged []any) {
			for _, n := range t.Nodes[2:] {
				forged = append(forged, object{"signer": public(value(n.Secret())), "signature": t.seals(protocol.Header{}, thief)[0]["signature"]})
			}
			return append(forged, two(seals)...)
		}),
		swap("/raw", string(maria[:]), string(juan[:])),
	}
	for i, l := range lies {
		f.tell(l)
		t.pay(b, maria, usd, 1_00)
		t.advance(b, 3)
		staged(within(patience, func() bool { return f.told.Load() > 0 }), "the node had no chance to lie")
		within(2*time.Second, func() bool {
			if i == 2 { // The true seals show the gateway that its books are behind, so it may give no balance at all.
				r := g.call("GET /v1/customers/maria/balances", nil)
				require(r.Code == "try_later", "with other contents under true seals, the books give maria %v", r)
				return false
			}
			hers, his := g.balance("maria", "USD").Amount, g.balance("juan", "USD").Amount
			require(hers == fmt.Sprint(100+i, ".00") && his == "0.00", "under lie %d the books give maria %s and juan %s", i, hers, his)
			return false
		})
		f.tell(lie{})
		g.awaitBalance("maria", "USD", fmt.Sprint(101+i, ".00"))
	}
	for i, answer := range []object{{"status": "confirmed", "ledger": 1, "first_output": 1}, {"status": "expired"},
		{"status": "rejected", "rejection": object{"reason": "wrong_owner"}}} {
		f.tell(lie{swallow: func(_ string, body []byte) (lines []byte) {
			payments, _ := protocol.ParsePayments(body)
			for index, p := range payments {
				said := parse(value(json.Marshal(answer)))
				said["id"], said["as_of"] = p.ID(t.Hash), 1
				lines = append(append(lines, value(json.Marshal(object{"index": index, "answer": said}))...), '\n')
			}
			return lines
		}})
		request, body := fmt.Sprint("POST /v1/payments?wait_ms=1000#lie-", i), order("maria", public(owner), "1.00")
		staged(within(patience, func() bool { g.call(request, body); return f.told.Load() > 0 }), "the gateway sent no payment")
		r := g.call(request, body)
		var payment struct {
			Expires uint64 `json:"expires_ms"`
		}
		must(json.Unmarshal(r.Body, &payment))
		require(r.Retry || r.Status == "pending" || r.Status == "expired" && payment.Expires < expiry(0), "its node said %v, and the gateway %v", answer, r)
		f.tell(lie{})
		g.insist(request, body)
	}
	g.reconciles()
}

func (g *gateway) reconciles() {
	said, err := g.t.Run("trellis", g.command("reconcile")...)
	require(err == nil, "the books differ from the ledger: %s %v", said, err)
}

// The gateway's only node is away for 600 ledgers.
func aGatewayOutlastsItsNodesAbsence(t *trial) {
	a, b, _, _ := t.begin()
	g := t.gateway(a, url(a), "")
	g.open()
	maria := g.funded("maria", b)
	t.kill(a)
	first := t.pay(b, maria, usd, 1_00).Ledger
	for t.advance(b, 1) < first+600 {
	}
	last := t.pay(b, maria, usd, 2_00).Ledger
	t.start(a)
	g.awaitLedger(last)
	g.awaitBalance("maria", "USD", "103.00")
	g.confirm("POST /v1/payments#after", order("maria", public(owner), "3.00"))
	g.reconciles()
}

// Two firms of four stop. An idle network owes a ledger every 5 s, and a gateway gives that one 30 s more.
func aGatewayTakesOnNothingInAStall(t *trial) {
	a, b, c, d := t.begin()
	g := t.gateway(a, url(a), "")
	g.open()
	g.funded("maria", b)
	t.kill(c, d)
	time.Sleep(2 * time.Second) // For a ledger that was under way.
	g.awaitLedger(status(a).Applied)
	time.Sleep(lifetime/4 + 31*time.Second)
	refuses := func(when string) {
		require(g.ready().HTTP == http.StatusServiceUnavailable, "the gateway is ready %s", when)
		r := g.call("POST /v1/payments?wait_ms=0#stalled", order("maria", public(owner), "1.00"))
		require(r.Code == "try_later", "a new payment got %v %s", r, when)
	}
	refuses("after its ledger was 30 s overdue")
	await("a stalled node failed /ready", func() reply { return get(a, "/ready") }, func(r reply) bool { return r.HTTP == http.StatusServiceUnavailable })
	require(isOK(get(a, "/v1/ledgers/latest")), "a stalled node answers no read")
	g.kill()
	g.start()
	await("the gateway listened", g.ready, func(r reply) bool { return r.HTTP != 0 })
	refuses("after a start in a stall")
	t.start(c, d)
	g.confirm("POST /v1/payments#after", order("maria", public(owner), "1.00"))
	g.awaitBalance("maria", "USD", "99.00")
}

// A shop is paid 101,600 single cents, and withdraws them all at once.
func aShopWithdrawsAllItsTakings(t *trial) {
	a, b, _, _ := t.begin()
	g := t.gateway(a, url(a), "")
	g.open()
	takings := slices.Repeat([]protocol.Output{{Owner: g.create("shop", object{}), Amount: 1}}, 254)
	for range 400 {
		t.settle(b, "to the shop", usd, nil, slices.Clip(takings)...)
	}
	g.awaitBalance("shop", "USD", "1016.00")
	g.confirm("POST /v1/payments#all", order("shop", public(owner), "1016.00"))
	g.requireBalance("shop", "USD", 0, "after the withdrawal")
	g.reconciles()
}

// A customer was frozen while the firm had no books. New ones must show that, and sign nothing of that asset for her.
func firstBooksKnowOfEarlierFreezes(t *trial) {
	a, b, _, _ := t.begin()
	g := t.gateway(a, url(a), "")
	replace(g.folder+"-keys", g.folder)
	g.open()
	maria := g.create("maria", object{}) // This is only to learn her address.
	g.kill()
	t.settle(b, "that freezes", kes, &protocol.Later{Format: 3, Extension: protocol.Encode([]protocol.KeySet{}, []protocol.Freeze{{Asset: kes, Owner: maria, Frozen: 1}})})
	t.advance(a, 30)
	replace(g.folder, g.folder+"-keys")
	g.open()
	staged(g.create("maria", object{}) == maria, "she has another address")
	t.pay(b, maria, kes, 40_00)
	g.awaitBalance("maria", "KES", "40.00")
	r := g.insist("POST /v1/payments#frozen", object{"from": "maria", "to": protocol.Address(public(owner)), "amount": "1.00", "asset": "KES"})
	require(r.Code == "frozen" && g.balance("maria", "KES").Frozen, "a customer who was frozen before the books began got %v", r)
}

// Each scope opens only its own routes. On the partners' port a stranger gets nothing, and a partner only its share of names.
func scopesAndPartnersAreEnforced(t *trial) {
	a, b, c, _ := t.begin()
	var lock sync.Mutex
	var overheard []byte
	wiretap := beside(b.API, 3000)
	t.serve(wiretap, func(near net.Conn) {
		if far, err := net.Dial("tcp", beside(b.API, 2001)); err == nil {
			defer far.Close()
			overhear := writer(func(data []byte) (int, error) {
				lock.Lock()
				defer lock.Unlock()
				overheard = append(overheard, data...)
				return len(data), nil
			})
			go func() { io.Copy(near, io.TeeReader(far, overhear)); near.Close() }()
			io.Copy(far, io.TeeReader(near, overhear))
		}
	})
	sender := t.gateway(a, url(a), partnership(a, b, "http://"+wiretap))
	receiver := t.gateway(b, url(b), partnership(b, a, "")+"[remittances.limits]\nlook_ups_per_day = 5\n")
	outsider := t.gateway(c, url(c), partnership(c, b, ""))
	lacking := map[string]string{}
	for _, scope := range scopes {
		lacking[scope] = sender.token("no-"+scope, slices.DeleteFunc(slices.Clone(scopes), func(s string) bool { return s == scope })...)
	}
	together(sender.open, receiver.open, outsider.open)
	// A malformed request may be refused as such first.
	queries := map[string]string{"statement.xml": "?asset=USD&first_day=2027-01-01&last_day=2027-01-01"}
	bodies := map[string]any{"quotes": object{"amount": "1", "asset": "USD", "payee_asset": "KES"}, "payments": order("1", public(thief), "1"),
		"remittances": object{"from": "1", "amount": "1", "asset": "USD", "firm": "b", "to": "1"}, "refund": object{}, "replay": object{"id": "1"},
		"freezes": object{"asset": "KES", "owner": protocol.Address(public(thief)), "frozen": true}, "decision": object{"allow": true, "note": "1"},
		"payment-requests": object{"to": "1", "amount": "1", "asset": "USD"}, "pay": object{"from": "1", "qr": "1", "amount": "1", "asset": "USD"},
		"holds": order("1", public(thief), "1"), "capture": object{}, "void": object{}, "cancel": object{}, "orders": object{"orders": []object{}},
		"erasure": object{}, "approve": object{}, "reject": object{}, "pause": object{}, "resume": object{}, "retry": object{},
		"controls": object{"blocked": false, "daily_limits": object{}}, "1": object{}, "KES": object{"rate": "1"}, "complete": object{"note": "1"}, "USD": object{"below": "1"},
		"recalls": object{"reason": "FRAD"}, "withdraw": object{}, "lock": object{}, "extend": object{}, "return": object{"amount": "1"}, "refuse": object{"code": "AM04"}}
	for _, o := range operations(sender.url) {
		o.path = strings.NewReplacer("/days/1", "/days/2027-01-01", "/rates/1/1", "/rates/USD/KES", "/thresholds/1/1", "/thresholds/1/USD").Replace(o.path)
		if o.path == "/ready" {
			continue
		}
		scope := regexp.MustCompile("Scope: `(\\w+)`").FindStringSubmatch(o.description)
		require(scope != nil, "%s %s names no scope", o.method, o.path)
		body := bodies[path.Base(o.path)]
		switch o.path { // These end as other routes do.
		case "/v1/treasury/orders":
			body = object{"kind": "funding", "issuer": "b", "customer": "1", "amount": "1", "asset": "USD", "bank_reference": "1"}
		case "/v1/treasury/orders/1/reject":
			body = bodies["complete"]
		}
		for token, status := range map[string]int{"": 401, "guess": 401, lacking[scope[1]]: 403} {
			r := ask(o.method, sender.url+o.path+queries[path.Base(o.path)], body, append(bearer(token), "Idempotency-Key", "scopes")...)
			require(r.HTTP == status, "%s %s without the scope %s got %v", o.method, o.path, scope[1], r)
		}
	}
	phone := func(i int) string { return fmt.Sprintf("+2547000001%02d", i) }
	for i := range 10 {
		receiver.create(fmt.Sprint("payee-", i), object{"phone": phone(i), "name": "Wanjiru Kamau"})
	}
	lookUp := func(g *gateway, i int) reply { return g.call("GET /v1/firms/b/payees/"+phone(i), nil) }
	sender.funded("maria", a)
	sender.confirm("POST /v1/remittances#fees", object{"from": "maria", "amount": "25", "asset": "USD", "firm": "b", "to": phone(0),
		"details": object{"purpose": "school fees"}})
	receiver.awaitBalance("payee-0", "USD", "25.00")
	stranger := lookUp(outsider, 0)
	require(stranger.Name+stranger.MaskedName == "", "a firm that is no partner got a name")
	named := 0
	for i := 1; i < 10; i++ {
		found := lookUp(sender, i)
		require(found.Name == "", "a partner got a whole name that it had not paid for")
		if found.MaskedName != "" {
			named++
		}
	}
	require(named > 0 && named <= 5, "a partner whose share is five names got %d", named)
	_, ledgers := t.replay(a)
	lock.Lock()
	seen := slices.Concat(append(ledgers, overheard)...)
	lock.Unlock()
	for _, secret := range []string{"Wanjiru", phone(0)[1:], "school fees"} {
		require(!bytes.Contains(seen, []byte(secret)), "%q is on the wire or the ledger", secret)
	}
	for _, secret := range []string{"maria", "payee-0", "fees+"} {
		require(!bytes.Contains(slices.Concat(ledgers...), []byte(secret)), "%q is on the ledger", secret)
	}

	// Firm c's admin vouches for a gateway that calls itself firm a's.
	sender.kill()
	var certificate struct {
		Key string `json:"gateway_key"`
	}
	file := sender.folder + "/certificate.json"
	must(json.Unmarshal(value(os.ReadFile(file)), &certificate))
	must(os.Remove(file))
	t.trellis("gateway", "certify", "--network", t.Hash.String(), "--firm", "a", "--key", "c/admin.key", "--out", file, "--gateway-key", certificate.Key)
	sender.start()
	await("only its certificate kept the gateway from being ready", sender.ready, func(r reply) bool { return has(r, "not signed by the admin key") })
	uncertified := lookUp(sender, 0)
	require(uncertified.Name+uncertified.MaskedName == "", "a gateway that its firm has not certified got a name")
}

// A remittance leaves one record at both firms, a freeze is shown and obeyed, a large payment needs a second approver, and a
// change of seed moves all the money.
func seedsFreezesAndRecordsHold(t *trial) {
	a, b, _, _ := t.begin()
	g := t.gateway(a, url(a), partnership(a, b, "")+"[compliance]\napproval_above = { USD = '50' }\n")
	partner := t.gateway(b, url(b), partnership(b, a, ""))
	approver := g.token("approver", "review")
	together(g.open, partner.open)
	maria := g.funded("maria", a)
	partner.create("wanjiru", object{"phone": "+254700000001", "name": "Wanjiru Kamau"})
	name := object{"primaryIdentifier": "Lopez", "secondaryIdentifier": "Maria", "naturalPersonNameIdentifierType": "LEGL"}
	_, sent := g.confirm("POST /v1/remittances#fees", object{"from": "maria", "amount": "25", "asset": "USD", "firm": "b", "to": "+254700000001",
		"originator": object{"naturalPerson": object{"name": object{"nameIdentifier": []object{name}},
			"dateAndPlaceOfBirth": object{"dateOfBirth": "1985-03-14", "placeOfBirth": "Puebla"}}}})
	partner.awaitBalance("wanjiru", "USD", "25.00")
	received := partner.insist("GET /v1/customers/wanjiru/history", nil)
	require(has(sent, "Lopez") && has(sent, "Kamau") && reflect.DeepEqual(sent.Ivms101, received.Entries[0].Ivms101), "the firms keep %v and %v", sent.Ivms101, received.Entries[0].Ivms101)

	large := order("maria", public(owner), "60.00")
	await("a large payment was held", func() reply { return g.call("POST /v1/payments?wait_ms=0#large", large) }, func(r reply) bool {
		require(r.Status == "", "a payment above the threshold got %v", r)
		return r.Code == "held"
	})
	var held struct{ Reviews []reply }
	must(json.Unmarshal(g.insist("GET /v1/reviews?state=held", nil).Body, &held))
	decision := "/v1/reviews/" + held.Reviews[0].ID + "/decision"
	require(!isOK(g.call("PUT "+decision, object{"allow": true, "note": "my own"})), "a token allowed its own payment")
	await("the approver refused", func() reply {
		return ask("PUT", g.url+decision, object{"allow": false, "note": "too much"}, bearer(approver)...)
	}, isOK)
	require(g.insist("POST /v1/payments#large", large).Unpaid, "a payment that was refused in review is not called unpaid")

	t.pay(a, maria, kes, 40_00)
	freeze := func(frozen uint8) {
		t.settle(a, "that freezes or thaws", kes, &protocol.Later{Format: 3, Extension: protocol.Encode([]protocol.KeySet{}, []protocol.Freeze{{Asset: kes, Owner: maria, Frozen: frozen}})})
		await("the books showed the issuer's order", func() reply { return g.balance("maria", "KES") }, func(r reply) bool { return r.Frozen == (frozen == 1) })
	}
	freeze(1)
	shillings := object{"from": "maria", "to": protocol.Address(public(owner)), "amount": "1.00", "asset": "KES"}
	r := g.insist("POST /v1/payments#frozen", shillings)
	require(r.Code == "frozen", "a frozen customer's payment got %v", r)

	for range 20 {
		t.pay(a, maria, usd, 1_00)
	}
	g.awaitBalance("maria", "USD", "95.00")
	t.trellis("key", "new", g.folder+"/seed.key.1")
	_, refusal := t.Run("trellis", g.command("rotate")...)
	require(refusal != nil, "the account's key was replaced without the admin key")
	g.certify(refusal.Error())
	t.trellis(g.command("rotate")...)
	g.awaitLedger(t.pay(a, maria, usd, 5_00).Ledger)
	steady := func() reply {
		dollars, shillings := g.balance("maria", "USD").Amount, g.balance("maria", "KES").Amount
		require(dollars == "100.00" && shillings == "40.00", "a change of seed left %s USD and %s KES", dollars, shillings)
		return get(a, "/v1/addresses/"+protocol.Address(maria)+"/balances")
	}
	await("all but the frozen money was swept", steady, func(r reply) bool { return isOK(r) && !has(r, `"asset":0`) })
	freeze(0)
	await("the thawed money was swept", steady, func(r reply) bool { return isOK(r) && !has(r, `"asset"`) })
	g.confirm("POST /v1/payments#thawed", shillings)
	g.awaitBalance("maria", "KES", "39.00")
	g.reconciles()
	g.statementShows("maria", "USD", 100_00)
	g.statementShows("maria", "KES", 39_00)
}

// statementShows requires that a customer's entries since yesterday lead from nothing to this many cents.
func (g *gateway) statementShows(id, asset string, cents int) {
	type line struct{ Amt, CdtDbtInd string }
	var statement struct {
		Balances []line `xml:"BkToCstmrStmt>Stmt>Bal"`
		Entries  []line `xml:"BkToCstmrStmt>Stmt>Ntry"`
	}
	sum := func(lines ...line) (total int) {
		for _, l := range lines {
			total += map[string]int{"CRDT": 1, "DBIT": -1}[l.CdtDbtInd] * value(strconv.Atoi(strings.Replace(l.Amt, ".", "", 1)))
		}
		return total
	}
	day := func(from int) string { return time.Now().UTC().AddDate(0, 0, from).Format(time.DateOnly) }
	r := g.insist(fmt.Sprintf("GET /v1/customers/%s/statement.xml?asset=%s&first_day=%s&last_day=%s", id, asset, day(-1), day(0)), nil)
	require(xml.Unmarshal(r.Body, &statement) == nil && len(statement.Balances) == 2, "a statement is %v", r)
	require(sum(statement.Balances[0]) == 0 && sum(statement.Entries...) == cents && sum(statement.Balances[1]) == cents, "%s has %d cents, and the statement %v", id, cents, statement)
}

// A webhook is replayed, and then someone changes one letter of the audit log in the database's file.
func replaysAreTheSameAndTamperingShows(t *trial) {
	a, _, _, _ := t.begin()
	events := make(chan [2]string, 1000)
	backEnd := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, q *http.Request) {
		body, _ := io.ReadAll(q.Body)
		events <- [2]string{q.Header.Get("Webhook-Id"), string(body)}
	}))
	t.undo = append(t.undo, backEnd.Close)
	g := t.gateway(a, url(a), fmt.Sprintf("[compliance]\n[webhook]\nurl = %q\nsecret = 'whsec_b3V0c2lkZS1jaGVjay1zZWNyZXQtMDAw'\n", backEnd.URL))
	g.open()
	g.funded("maria", a)
	next := func() [2]string {
		require(within(patience, func() bool { return len(events) > 0 }), "no webhook came")
		return <-events
	}
	first := next()
	await("the webhook was replayed", func() reply { return g.call("POST /v1/webhooks/replay", object{"id": first[0]}) },
		func(reply) bool { return len(events) > 0 })
	again := next()
	require(again == first, "the webhook %v was replayed as %v", first, again)

	g.create("juan", object{"name": "Juan Tamperwell"})
	require(has(g.insist("GET /v1/audit", nil), "Tamperwell"), "the audit log lacks a new customer")
	g.kill()
	books := g.folder + "/books.sqlite"
	t.trellis(g.command("audit")...)
	must(exec.Command("sqlite3", books, "PRAGMA wal_checkpoint(TRUNCATE)").Run()) // SQLite's log would hide what the file says.
	staged(bytes.Contains(value(os.ReadFile(books)), []byte("Tamperwell")), "the entry never reached the file")
	must(os.WriteFile(books, bytes.ReplaceAll(value(os.ReadFile(books)), []byte("Tamperwell"), []byte("Temperwell")), 0o600))
	said, err := t.Run("trellis", g.command("audit")...)
	require(err != nil && strings.Contains(said, "has been altered"), "a changed audit log checks: %s", said)
}

// Customers pay 50 times a second: in peace, beside strangers at both ports and payments of dust, and in peace again.
func floodsHoldUpNoCustomer(t *trial) {
	t.found(layout{firms: 4, need: 3, roundTripMs: 50})
	t.open()
	a, b := t.Nodes[0], t.Nodes[1]
	g := t.gateway(a, url(a), partnership(a, b, ""))
	g.open()
	p99 := g.customersPay(b)
	dust := slices.Repeat([]protocol.Output{{Owner: g.create("target", object{}), Amount: 1}}, 254)
	var over atomic.Bool
	var flooded time.Duration
	var requests, outputs atomic.Int64
	before := p99("before")
	tasks := []func(){func() { defer over.Store(true); flooded = p99("flood") }}
	for i := range 40 {
		tasks = append(tasks, func() {
			for ; !over.Load(); time.Sleep(20 * time.Millisecond) {
				ask("POST", []string{g.url, "http://" + g.partnersAddress}[i%2]+"/v1/payments", make([]byte, 2000))
				requests.Add(1)
			}
		})
	}
	for range 4 {
		tasks = append(tasks, func() {
			for !over.Load() {
				t.settle(b, "of dust", usd, nil, slices.Clip(dust)...)
				outputs.Add(254)
			}
		})
	}
	together(tasks...)
	after := p99("after")
	t.note("p99 was %v before, %v beside %d strangers' requests and %d outputs of dust, and %v after", before, flooded, requests.Load(), outputs.Load(), after)
	require(flooded < 2*max(before, after), "the floods doubled the customers' p99")
}

// customersPay funds 50 customers. It gives a function that has them pay 50 times a second for 10 s, and gives the p99 of their waits.
func (g *gateway) customersPay(through *node) func(phase string) time.Duration {
	for i := range 50 {
		g.funded(fmt.Sprint("c-", i), through)
	}
	return func(phase string) time.Duration {
		waits := make([]time.Duration, 500)
		var payments []func()
		for i := range waits {
			payments = append(payments, func() {
				time.Sleep(time.Duration(i) * 20 * time.Millisecond)
				began := time.Now()
				g.confirm(fmt.Sprint("POST /v1/payments#", phase, i), order(fmt.Sprint("c-", i%50), public(owner), "0.01"))
				waits[i] = time.Since(began)
			})
		}
		together(payments...)
		slices.Sort(waits)
		return waits[len(waits)*99/100]
	}
}
