package main

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// meanwhile has clients repeat a task, each time with a new number, for as long as the changes take.
func meanwhile(clients int, task func(number uint64), changes func()) {
	var done atomic.Bool
	var numbers atomic.Uint64
	tasks := []func(){func() { defer done.Store(true); changes() }}
	for range clients {
		tasks = append(tasks, func() {
			for !done.Load() {
				task(numbers.Add(1))
			}
		})
	}
	together(tasks...)
}

const movingNumber = "+254700000001"

// A number goes back and forth between two customers, at either of two twins, while both twins and a partner pay it.
func moneyFollowsANumberAtOnce(t *trial) {
	a, b, c, _ := t.begin()
	sender, g := t.gateway(a, url(a), partnership(a, b, "")), t.gateway(b, url(b), partnership(b, a, ""))
	together(sender.open, g.open)
	sender.funded("maria", c)
	g.funded("maria", c)
	twins, holders := []*gateway{g, g.twin(b, c)}, []string{"ann", "bea"}
	pay := func(way uint64, key, amount string) reply {
		body := object{"from": "maria", "to": movingNumber, "amount": amount, "asset": "USD"}
		if way%3 < 2 {
			return twins[way%3].insist("POST /v1/payments#"+key, body)
		}
		body["firm"] = "b"
		return sender.insist("POST /v1/remittances#"+key, body)
	}
	meanwhile(6, func(n uint64) { pay(n, fmt.Sprint(n), "0.01"); time.Sleep(200 * time.Millisecond) }, func() {
		for turn := range uint64(24) {
			at, loses, gains := twins[turn/2%2], holders[turn%2], holders[1-turn%2]
			at.create(loses, object{"phone": nil})
			r := pay(turn, fmt.Sprint("nobody-", turn), "0.02")
			require(r.Status != "confirmed", "a number that is nobody's was paid: %v", r)
			at.create(gains, object{"phone": movingNumber})
			amount := cents(1_00 + turn)
			r = pay(turn, "moved-"+amount, amount)
			require(!r.Unpaid, "a number that was just given out got %v", r)
			if g.awaitLedger(r.Ledger); r.Status == "confirmed" {
				require(g.moves(gains, amount) == 1 && g.moves(loses, amount) == 0, "%s did not reach the number's new holder", amount)
			}
		}
	})
	g.reconciles()
}

// A saved payee's number changes hands under load, its name changes, and both firms' books are put back. Firm c claims no numbers.
func aTokenPaysItsPersonOrNobody(t *trial) {
	var overheard atomic.Bool
	a, b, _ := t.withPartner(four, func(_ *partner, _ string, request object) any {
		if strings.Contains(fmt.Sprint(request), movingNumber[1:]) {
			overheard.Store(true)
		}
		return nil
	})
	b.edit(func(text string) string { return withSetting(text, "phone_prefixes = ['+2547']") })
	a.funded("maria", t.Nodes[2])
	wanjiru := object{"name": "Wanjiru Kamau", "phone": movingNumber}
	b.create("saved", wanjiru)
	restoreB, restoreA := b.takeImage(), a.takeImage()
	found := await("the number was found", func() reply { return a.call("GET /v1/payees/"+movingNumber+"?from=maria", nil) }, isOK)
	require(len(found.Payees) == 1 && has(found, "Wa*** K***") && !has(found, "Wanjiru") && !has(found, "saved"), "the look-up gave %v", found)
	body := object{"from": "maria", "amount": "0.01", "asset": "USD", "firm": "b", "to": movingNumber, "payee_token": found.Payees[0].PayeeToken}
	var confirmed atomic.Uint64
	pay := func(key any) answered {
		request := fmt.Sprint("POST /v1/remittances#", key)
		r := a.insist(request, body)
		if r.Status == "confirmed" {
			confirmed.Add(1)
		}
		return answered{request, body, r}
	}
	var answers []answered
	gets := func(code, when string) {
		r := pay(when)
		require(r.Code == code && r.Unpaid == (code != ""), "%s, the token got %v", when, r.reply)
		answers = append(answers, r)
	}
	meanwhile(4, func(n uint64) { pay(n); time.Sleep(100 * time.Millisecond) }, func() {
		gets("", "at first")
		b.create("saved", object{"phone": nil})
		gets("payee_changed", "with no holder")
		b.create("namesake", wanjiru)
		gets("payee_changed", "with a new holder")
		restoreB()
		r := await("the restored firm answered", func() reply { return a.call("POST /v1/remittances#lost", body) }, hasEnded)
		require(r.Status != "confirmed", "restored books paid a number's old holder")
		b.create("saved", object{"name": wanjiru["name"], "phone": nil})
		b.create("namesake", wanjiru)
		gets("payee_changed", "lost")
		b.create("namesake", object{"phone": nil})
		b.create("saved", object{"name": "Wanjiru Kamau-Otieno", "phone": movingNumber})
		gets("payee_changed", "with a new name")
		b.create("saved", wanjiru)
		restoreA()
		gets("", "after both restores")
	})
	a.repeats(answers...)
	t.awaitBooks(a, b)
	b.requireBalance("saved", "USD", confirmed.Load(), "in the end")
	b.requireBalance("namesake", "USD", 0, "in the end")
	require(!overheard.Load(), "a partner that serves no numbers heard one")
}

// A desk's price rises again and again, at either of two twins, while remittances without a quote go through it.
func anOldPriceEndsWithItsChange(t *trial) {
	a, b, _ := t.withPartner(four, nil)
	b.openDesk()
	a.funded("maria", t.Nodes[2])
	b.create("crowd", object{})
	twins := []*gateway{b, b.twin(t.Nodes[1], t.Nodes[3])}
	to := func(payee, amount string) object {
		return object{"from": "maria", "amount": amount, "asset": "USD", "firm": "b", "to": payee, "payee_asset": "KES"}
	}
	meanwhile(6, func(n uint64) {
		a.insist(fmt.Sprint("POST /v1/remittances#", n), to("crowd", "0.01"))
		time.Sleep(100 * time.Millisecond)
	}, func() {
		for rate := uint64(99); rate > 91; rate-- {
			payee := fmt.Sprint("at-", rate)
			b.create(payee, object{})
			staged(isOK(twins[rate%2].insist("PUT /v1/rates/USD/KES", object{"rate": fmt.Sprint(rate)})), "the desk took no rate")
			_, r := a.confirm("POST /v1/remittances#"+payee, to(payee, "1.00"))
			b.awaitLedger(r.Ledger)
			b.requireBalance(payee, "KES", rate*100, "just after a change of price")
		}
	})
	b.reconciles()
}

func (g *gateway) edit(change func(text string) string) {
	must(os.WriteFile(g.config, []byte(change(string(value(os.ReadFile(g.config))))), 0o600))
}

func (g *gateway) reload() { must(g.process.Process.Signal(syscall.SIGHUP)) }

// Tokens are added and revoked by SIGHUP: under load, beside bad files, in a stall, and before an old image is put back.
func aReloadRevokesAndDropsNothing(t *trial) {
	a, b, c, d := t.begin()
	g := t.gateway(a, url(a), partnership(a, b, ""))
	tokens := map[string]string{}
	for _, name := range []string{"calm", "beside-junk", "stalled"} {
		tokens[name] = g.token(name, "read")
	}
	g.open()
	g.funded("maria", b)
	twin := g.twin(a, b)
	restore := g.takeImage()
	awaitHTTP := func(at *gateway, name string, status int) {
		await(fmt.Sprint("the token ", name, " got ", status), func() reply { return ask("GET", at.url+"/v1/customers/maria", nil, bearer(tokens[name])...) },
			func(r reply) bool { return r.HTTP == status })
	}
	revoke := func(name string) {
		g.edit(func(text string) string {
			return regexp.MustCompile(`\[\[token\]\]\nname = "`+name+`"\n.*\n.*\n`).ReplaceAllString(text, "")
		})
		g.reload()
		awaitHTTP(g, name, 401)
	}
	awaitFailed := func(is string) {
		await("reload_failed was "+is, func() reply { return g.call("GET /metrics", nil) }, func(r reply) bool { return has(r, "\ntrellis_gateway_reload_failed "+is) })
	}
	meanwhile(4, func(n uint64) {
		r := g.call(fmt.Sprint("POST /v1/payments#", n), order("maria", public(owner), "0.01"))
		require(isOK(r) || r.Code == "try_later", "beside a reload, a payment got %v", r)
		time.Sleep(50 * time.Millisecond)
	}, func() {
		tokens["added"] = g.token("added", "read")
		revoke("calm")
		awaitHTTP(g, "added", 200)
		awaitHTTP(twin, "calm", 401)
		awaitHTTP(twin, "added", 401)
		staged(within(patience, func() bool {
			return strings.Contains(string(value(os.ReadFile(g.folder+".log"))), "reloaded gateway.toml")
		}), "the log has no reload")

		g.edit(func(text string) string { return text + "[[junk" })
		g.reload()
		awaitFailed("1")
		awaitHTTP(g, "added", 200)
		g.edit(func(text string) string { return strings.TrimSuffix(text, "[[junk") })
		g.reload()
		awaitFailed("0")

		must(os.WriteFile(g.folder+"/certificate.json", []byte("junk"), 0o600))
		revoke("beside-junk")
		awaitHTTP(twin, "beside-junk", 401)
		awaitFailed("1")
		await("the gateway was ready beside a bad certificate", g.ready, isOK)
	})
	t.kill(c, d)
	revoke("stalled")
	t.start(c, d)
	awaitHTTP(twin, "stalled", 401)
	restore()
	for _, name := range []string{"stalled", "calm", "beside-junk"} {
		r := await("the image answered", func() reply { return ask("GET", g.url+"/v1/customers/maria", nil, bearer(tokens[name])...) },
			func(r reply) bool { return r.HTTP != 0 && r.Code != "try_later" })
		require(r.HTTP == 401, "an old image brought the token %s back: %v", name, r)
	}
}
