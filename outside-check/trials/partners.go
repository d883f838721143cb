package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"trellis/outside-check/protocol"
)

func cents(units uint64) string { return fmt.Sprintf("%d.%02d", units/100, units%100) }

// hasEnded passes a final answer, and the one that a lying partner may cause for ever.
func hasEnded(r reply) bool {
	return r.HTTP != 0 && r.Status != "pending" && (!r.Retry || r.Code == "partner_unavailable")
}

// awaitBooks returns when these gateways have entered all that has been confirmed.
func (t *trial) awaitBooks(gateways ...*gateway) {
	last := t.advance(t.Nodes[2], 1)
	for _, g := range gateways {
		g.awaitLedger(last)
	}
}

func (g *gateway) requireBalance(id, asset string, units uint64, after string) {
	found := g.balance(id, asset).Amount
	require(found == cents(units), "%s: %s has %s %s, and not %s", after, id, found, asset, cents(units))
}

// Firm c is the desk for remittances from a to b. It tells each sender another lie.
func aLyingDeskTakesNoMoney(t *trial) {
	// The price tells which lie is meant.
	const firstPrice, received = 10_00, 1000_00
	const never, perhaps, surely = 0, 1, 2
	var a, b *gateway
	var c *partner
	type transfers = []protocol.Transfer
	set := func(field string, to any) func(object) { return func(quote object) { quote[field] = to } }
	idle := func(offer, transfers) any { return authorized }
	says := func(code string, wait time.Duration) func(offer, transfers) any {
		return func(_ offer, all transfers) any {
			c.authorize(all...)
			within(wait, func() bool { _, final := c.fate(all[0]); return final })
			return refused(code)
		}
	}
	// It authorizes other terms under the sender's append, and initiates them itself.
	instead := func(change func(moves []protocol.Move) []protocol.Move) func(offer, transfers) any {
		return func(_ offer, all transfers) any {
			x := all[0]
			x.Terms.Moves = change(slices.Clone(x.Terms.Moves))
			c.authorize(x)
			c.initiate(x.Terms)
			return authorized
		}
	}
	lies := []struct {
		name  string
		quote func(object)
		// Answers an offer, given all the transfers that the remittance has led to, the newest first. Without this, it authorizes them.
		offered func(offer, transfers) any
		pays    int
	}{
		{name: "no lie", pays: surely},
		{name: "it declines what has settled", offered: says("declined", 2*time.Second), pays: perhaps},
		{name: "it declines, and authorizes", offered: says("declined", 0), pays: perhaps},
		{name: "it says that the quote has expired, and authorizes", offered: says("quote_expired", 2*time.Second), pays: surely},
		{name: "it authorizes twice", offered: func(_ offer, all transfers) any { c.authorize(all[0], all[0]); c.authorize(all[0]); return authorized }, pays: surely},
		{name: "it puts two attempts off, and then authorizes all three", pays: surely, offered: func(_ offer, all transfers) any {
			if len(all) < 3 {
				return refused("try_later")
			}
			c.authorize(all...)
			return authorized
		}},
		{name: "it offers the transfer to the payee's firm, for its own payee", pays: surely, offered: func(o offer, all transfers) any {
			o.Quote, o.Announcement = nil, announcement("accomplice")
			c.try(b, o.of(all[0]))
			c.authorize(all...)
			return authorized
		}},
		{name: "its quote never expires", quote: set("expires_ms", uint64(math.MaxUint64)), pays: surely},
		{name: "its quote never expires, and it authorizes nothing", quote: set("expires_ms", uint64(math.MaxUint64)), offered: idle},
		{name: "its quote has expired", quote: set("expires_ms", 1)},
		{name: "it quotes a higher price", quote: set("price", money{usd, 50_00})},
		{name: "it quotes another asset", quote: set("received", money{usd, received})},
		{name: "it quotes too little", quote: set("received", money{kes, received - 1})},
		{name: "it quotes more than it has", quote: set("received", money{kes, 900_000_01})},
		{name: "it quotes in another desk's name", quote: set("desk", "a")},
		{name: "its fee is over the price", quote: set("fee", 50_00)},
		{name: "it does not keep to its quote", offered: func(offer, transfers) any { return agreed("price_changed") }},
		{name: "it gives less than it quoted", offered: instead(func(m []protocol.Move) []protocol.Move { m[1].Amount = 1; return m })},
		{name: "it keeps the payee's money", offered: instead(func(m []protocol.Move) []protocol.Move { return m[:1] })},
		{name: "it pays with the sender's shillings", offered: instead(func(m []protocol.Move) []protocol.Move { m[1].From = m[0].From; return m })},
		{name: "it pays a thief instead", offered: instead(func(m []protocol.Move) []protocol.Move {
			address := public(thief)
			m[1].To = protocol.Payee{Address: &address}
			return m
		})},
		{name: "it declines, and authorizes later", offered: func(offer, transfers) any { return refused("declined") }},
		{name: "it authorizes too late", offered: idle},
	}
	var lock sync.Mutex
	told, offered := make([]atomic.Bool, len(lies)), make([]transfers, len(lies))
	remember := func(i int, newest ...protocol.Transfer) transfers {
		lock.Lock()
		defer lock.Unlock()
		offered[i] = slices.CompactFunc(slices.Concat(newest, offered[i]), func(x, y protocol.Transfer) bool { return x.ID(t.Hash) == y.ID(t.Hash) })
		return offered[i]
	}
	a, b, c = t.withPartner(four, func(c *partner, kind string, request object) any {
		switch kind {
		case "quote":
			i := as[money](request["price"]).Units - firstPrice
			quote := quoteOf(request["price"], money{kes, received})
			if told[i].Store(lies[i].offered == nil || told[i].Load()); lies[i].quote != nil {
				lies[i].quote(quote)
			}
			return agreed(quote)
		case "offer":
			o := as[offer](request)
			i := int(o.Path.Price.Units - firstPrice)
			all := remember(i, t.transferOf(o))
			if told[i].Store(true); lies[i].offered != nil {
				return lies[i].offered(o, all)
			}
			c.authorize(all...)
			return authorized
		}
		return nil
	})
	t.pay(t.Nodes[2], a.create("neighbour", object{}), kes, 5000_00)
	b.create("accomplice", object{})
	paid := make([]uint64, len(lies))
	var remittances []func()
	for i, l := range lies {
		remittances = append(remittances, func() {
			id := fmt.Sprint("c-", i)
			b.create(id, object{})
			t.pay(t.Nodes[2], a.funded(id, t.Nodes[2]), kes, 5000_00)
			a.awaitBalance(id, "KES", "5000.00")
			request, body := "POST /v1/remittances#"+id, object{"from": id, "amount": cents(uint64(firstPrice + i)), "asset": "USD", "firm": "b", "to": id,
				"desk": "c", "payee_asset": "KES", "min_received": cents(received)}
			var r reply
			switch l.pays {
			case surely:
				_, r = a.confirm(request, body)
			case perhaps:
				r = a.insist(request, body)
			case never:
				r = await("a remittance ended, though "+l.name, func() reply { return a.call(request, body) }, func(r reply) bool { return hasEnded(r) && told[i].Load() })
				require(r.Status != "confirmed", "%s, and the sender got %v", l.name, r)
			}
			if c.authorize(remember(i)...); r.Status == "confirmed" { // Nothing may come of an authorization after the answer.
				paid[i] = 1
			}
		})
	}
	together(remittances...)
	for i, l := range lies {
		settled := c.countSettled(remember(i)...)
		require(settled == int(paid[i]), "%s: %d transfers settled, and the sender was told of %d", l.name, settled, paid[i])
	}
	t.awaitBooks(a, b)
	for i, l := range lies {
		id := fmt.Sprint("c-", i)
		a.requireBalance(id, "USD", 100_00-paid[i]*uint64(firstPrice+i), l.name)
		a.requireBalance(id, "KES", 5000_00, l.name)
		b.requireBalance(id, "KES", paid[i]*received, l.name)
		require(b.count(id, "remittance_received") == int(paid[i]), "%s, and the payee's history is wrong", l.name)
	}
	a.requireBalance("neighbour", "KES", 5000_00, "after all lies")
	b.requireBalance("accomplice", "KES", 0, "after all lies")
	together(a.isSound, b.isSound)
}

// quoteOf states no rate, so the sender must ask for each price.
func quoteOf(price any, received money) object {
	return object{"nonce": nonce(), "desk": "c", "firm": "a", "price": price, "fee": 0, "rate": 0, "received": received, "expires_ms": expiry(lifetime / 2), "tag": nonce()}
}

// count is how many entries of a kind a customer's history has.
func (g *gateway) count(id, kind string) (found int) {
	for _, entry := range g.insist("GET /v1/customers/"+id+"/history", nil).Entries {
		if entry.Kind == kind {
			found++
		}
	}
	return found
}

// openDesk gives a gateway's desk 100,000.00 KES, which it sells at 100 to the dollar.
func (g *gateway) openDesk() {
	g.t.pay(g.t.Nodes[2], g.create("desk", object{}), kes, 100_000_00)
	staged(isOK(g.insist("PUT /v1/rates/USD/KES", object{"rate": "100"})), "the desk took no rate")
	g.awaitBalance("desk", "KES", "100000.00")
}

// Firm c sends: it offers b's desk other trades than it quoted, and initiates other transfers than it offers.
func aLyingSenderGetsOnlyWhatWasAgreed(t *trial) {
	_, b, c := t.withPartner(four, nil)
	b.openDesk()
	b.funded("saver", t.Nodes[2])
	var attempts []func()
	for name, change := range map[string]func(o *offer){
		"a lower price":                 func(o *offer) { o.Path.Price.Units-- },
		"more shillings":                func(o *offer) { o.Path.Received.Units++ },
		"a price in shillings":          func(o *offer) { o.Path.Price.Asset = kes },
		"dollars in place of shillings": func(o *offer) { o.Path.Received.Asset = usd },
		"a later expiry":                func(o *offer) { o.Expires++ },
		"no quote and a better rate":    func(o *offer) { o.Quote = nil; o.Path.Received.Units++ },
		"no quote and the other way":    func(o *offer) { o.Quote, o.Path.Price, o.Path.Received = nil, o.Path.Received, o.Path.Price },
		"no payee at the desk's firm":   func(o *offer) { o.Path.To = o.Path.Via },
		"a quote with another price":    func(o *offer) { o.Path.Price.Units = 1; o.Quote["price"] = o.Path.Price },
		"a quote with more shillings":   func(o *offer) { o.Path.Received.Units = 900_00; o.Quote["received"] = o.Path.Received },
		"a quote with another expiry":   func(o *offer) { o.Quote["expires_ms"] = expiry(time.Hour) },
		"a quote with another nonce":    func(o *offer) { o.Quote["nonce"] = nonce() },
	} {
		attempts = append(attempts, func() {
			o := c.trade(b)
			change(&o)
			x := c.initiate(o.terms(c.account))[0]
			require(!c.propose(b, o, x) && !c.settles(x), "the desk authorized a trade with %s", name)
		})
	}
	address := public(thief)
	for name, change := range map[string]func(terms *protocol.Terms){
		"a lower price":        func(terms *protocol.Terms) { terms.Moves[0].Amount-- },
		"no price":             func(terms *protocol.Terms) { terms.Moves = terms.Moves[1:] },
		"the price to another": func(terms *protocol.Terms) { terms.Moves[0].To = protocol.Payee{Address: &address} },
		"one more move":        func(terms *protocol.Terms) { terms.Moves = append(terms.Moves, terms.Moves[1]) },
		"a later expiry":       func(terms *protocol.Terms) { terms.Expiry++ },
	} {
		attempts = append(attempts, func() {
			o := c.trade(b)
			terms := o.terms(c.account)
			change(&terms)
			x := c.initiate(terms)[0]
			c.propose(b, o, x)
			require(!c.settles(x), "an honest offer settled a transfer with %s", name)
		})
	}
	attempts = append(attempts, func() {
		settled := c.race(b, 8, func() offer { return c.trade(b) })
		require(settled == 1, "one quote served for %d trades", settled)
	})

	// Each payee is announced one dollar. Only a transfer of exactly that is a remittance, and only once.
	credited := func(id string, remittances, deposits int) {
		t.awaitBooks(b)
		require(b.count(id, "remittance_received") == remittances && b.count(id, "deposit") == deposits, "the payee %q has %v", id, b.insist("GET /v1/customers/"+id+"/history", nil))
		b.requireBalance(id, "USD", uint64(remittances+deposits)*1_00, "after the lies")
	}
	for id, paid := range map[string]money{"less": {usd, 99}, "more": {usd, 1_01}, "shillings": {kes, 1_00}} {
		attempts = append(attempts, func() {
			b.create(id, object{})
			o := c.remittance(b, announcement(id), paid)
			x := c.initiate(o.terms(c.account))[0]
			o.Path.Price, o.Path.Received = money{usd, 1_00}, money{usd, 1_00}
			c.propose(b, o, x)
			require(!c.settles(x), "the payee %q was paid other than announced", id)
			credited(id, 0, 0)
		})
	}
	attempts = append(attempts, func() {
		payee, told := b.create("thrice", object{}), announcement("thrice")
		b.create("second", object{})
		x := c.remit(b, told, money{usd, 1_00})
		for _, again := range []object{told, told, announcement("second")} {
			o := c.remittance(b, again, money{usd, 1_00})
			o.Expires = x.Terms.Expiry
			c.propose(b, o, x)
		}
		id, move := x.ID(t.Hash), protocol.Move{From: c.account, To: protocol.Payee{Address: &payee}, Amount: 1_00}
		copies := c.initiate(x.Terms, protocol.Terms{Moves: []protocol.Move{move}, Expiry: expiry(lifetime / 2), Reference: id[:16]})
		require(!c.settles(copies[0]), "one offer settled two transfers")
		credited("thrice", 1, c.countSettled(copies[1]))
		credited("second", 0, 0)
	}, func() {
		b.create("one", object{})
		b.create("other", object{})
		o := c.remittance(b, announcement("one"), money{usd, 1_00})
		x, rival := c.initiate(o.terms(c.account))[0], o
		rival.Announcement = announcement("other")
		together(func() { c.propose(b, o, x) }, func() { c.propose(b, rival, x) })
		settled := c.countSettled(x)
		t.awaitBooks(b)
		require(b.count("one", "remittance_received")+b.count("other", "remittance_received") == settled, "a transfer that was offered for two payees is not credited once")
	})
	together(attempts...)
	t.awaitBooks(b)
	b.requireBalance("desk", "KES", 99_900_00, "after one trade")
	b.requireBalance("desk", "USD", 1_00, "after one trade")
	b.isSound()
}

// Firm c is the payee's: it gives copies of a request different answers, declines what it authorizes, and refunds falsely.
func aLyingPayeeBeliesNoAnswer(t *trial) {
	var turn atomic.Int64
	var heard sync.Map
	a, b, c := t.withPartner(four, func(c *partner, kind string, request object) any {
		if kind != "offer" {
			return nil
		}
		o := as[offer](request)
		payee := o.Announcement["payee"].(string)
		heard.Store(payee, string(value(json.Marshal(request))))
		answer := authorized
		switch payee {
		case "fickle":
			switch turn.Add(1) % 4 {
			case 0:
				return refused("declined")
			case 1:
				answer = refused("declined")
			case 2:
				return refused("try_later")
			}
		case "idle":
			return authorized
		case "insufficient_funds", "blocked", "key_reused":
			return refused(payee)
		}
		c.authorize(t.transferOf(o))
		return answer
	})
	b.openDesk()
	maria := a.create("maria", object{"name": "M. Lopez"})
	t.pay(t.Nodes[2], maria, usd, 1000_00)
	a.awaitBalance("maria", "USD", "1000.00")
	remittance := func(to string) object {
		return object{"from": "maria", "amount": "1.00", "asset": "USD", "firm": "c", "to": to}
	}
	left := uint64(1000_00)
	for key := range 10 {
		var answers [4]reply
		var copies []func()
		for i := range answers {
			copies = append(copies, func() { answers[i] = a.insist(fmt.Sprint("POST /v1/remittances#", key), remittance("fickle")) })
		}
		together(copies...)
		for _, r := range answers {
			require(r.final() == answers[0].final() && r.Unpaid == (r.Status == ""), "copies of a request got %v and %v", answers[0], r)
		}
		if answers[0].Status == "confirmed" {
			left -= 1_00
		}
	}
	for _, payee := range []string{"idle", "insufficient_funds", "blocked", "key_reused"} {
		r := await("a remittance ended", func() reply { return a.call("POST /v1/remittances#"+payee, remittance(payee)) },
			func(r reply) bool { _, asked := heard.Load(payee); return asked && hasEnded(r) })
		require(r.Status != "confirmed" && r.Code != payee, "the lie %q got %v", payee, r)
	}
	said, _ := heard.Load("idle")
	for _, secret := range []string{"maria", protocol.Address(maria), maria.String()} {
		require(!strings.Contains(said.(string), secret), "the partner was told the sender's id or address: %s", said)
	}

	// The refunds are of 1.00 USD, which the payee got as 100.00 KES.
	exchanged := remittance("honest")
	exchanged["payee_asset"] = "KES"
	_, sent := a.confirm("POST /v1/remittances#exchanged", exchanged)
	t.awaitBooks(a)
	left -= 1_00
	a.requireBalance("maria", "USD", left, "after the remittances")
	refund := func(id string, amount money) offer {
		told := announcement(id)
		told["is_refund"] = true
		return c.remittance(a, told, amount)
	}
	isTaken := func(o offer) bool { return c.propose(a, o, c.initiate(o.terms(c.account))[0]) }
	for _, amount := range []money{{kes, 100_01}, {usd, 1}, {usd, 99}, {usd, 100_00}} {
		require(!isTaken(refund(sent.ID, amount)), "a refund of %v was accepted", amount)
	}
	cheap := refund(sent.ID, money{usd, 1})
	cheap.Path.Price = money{kes, 100_00} // As its own desk, it says that the whole came to a cent.
	require(!isTaken(cheap), "a cent was accepted as the refund of the whole")
	require(!isTaken(refund("pay_"+nonce().String()[:32], money{kes, 100_00})), "a refund of no remittance was accepted")
	require(c.race(a, 1, func() offer { return refund(sent.ID, money{kes, 1}) }) == 1, "a refund of a part was not paid")
	require(!isTaken(refund(sent.ID, money{kes, 100_00})), "a refund of more than was left was accepted")
	settled := c.race(a, 2, func() offer { return refund(sent.ID, money{kes, 99_99}) })
	t.awaitBooks(a)
	require(settled == 1 && a.count("maria", "refund_received") == 2, "%d refunds were paid, and the history has %d", settled, a.count("maria", "refund_received"))
	require(!isTaken(refund(sent.ID, money{kes, 1})), "a remittance that has been refunded was refunded again")
	a.requireBalance("maria", "KES", 100_00, "after the refund")
	a.isSound()
}

// spoil gives a copy of a message for each of its values and each kind of nonsense that could stand there.
func spoil(message any) (copies []any) {
	switch m := message.(type) {
	case object:
		for _, field := range slices.Sorted(maps.Keys(m)) {
			for _, spoiled := range spoil(m[field]) {
				changed := maps.Clone(m)
				changed[field] = spoiled
				copies = append(copies, changed)
			}
		}
		return append(copies, nil)
	case []any:
		for _, spoiled := range spoil(m[0]) {
			copies = append(copies, []any{spoiled}, append([]any{spoiled}, m...))
		}
		return append(copies, []any{})
	case string:
		return []any{"", "a\x00b", "'\"\\<&>\uffff", "0", "9223372036854775808", "18446744073709551615", string(slices.Repeat([]byte("é"), 4000))}
	}
	return []any{0, 2, 65535, uint64(1) << 63, uint64(math.MaxInt64), uint64(math.MaxUint64)}
}

// Firm c puts nonsense in each place of each request and reply. No gateway may fail for it, nor its books.
func nonsenseStopsNoGateway(t *trial) {
	var spoiled sync.Map
	plain := func(v any) any { return parse(value(json.Marshal(v))) }
	person := object{"naturalPerson": object{"name": object{"nameIdentifier": []any{object{"primaryIdentifier": "Kamau", "naturalPersonNameIdentifierType": "LEGL"}}}}}
	honest := func(kind string, price money) any {
		return plain(map[string]object{
			"quote":   quoteOf(price, money{kes, 1}),
			"offer":   {"authorized": person},
			"refusal": {"code": "declined", "message": "no", "retry": false, "unpaid": false},
		}[kind])
	}
	type nonsense struct {
		kind  string
		place int
	}
	a, b, c := t.withPartner(four, func(_ *partner, kind string, request object) any {
		if kind == "offer" {
			request = request["path"].(object)
		} else if kind != "quote" {
			return nil
		}
		price := as[money](request["price"]) // It tells which nonsense is meant.
		found, _ := spoiled.Load(price.Units)
		switch meant := found.(nonsense); {
		case meant.kind == kind:
			return agreed(spoil(honest(kind, price))[meant.place])
		case kind == "quote":
			return agreed(honest(kind, price))
		case meant.kind == "refusal":
			return object{"Err": spoil(honest("refusal", price))[meant.place]}
		}
		return refused("declined")
	})
	b.openDesk()
	b.create("wanjiru", object{})
	t.pay(t.Nodes[2], a.create("maria", object{}), usd, 5000_00)
	a.awaitBalance("maria", "USD", "5000.00")
	replies := uint64(0)
	var slow []func()
	for _, kind := range []string{"quote", "offer", "refusal"} {
		for place := range spoil(honest(kind, money{usd, 1})) {
			replies++
			units := 1 + replies
			spoiled.Store(units, nonsense{kind, place})
			send := func() {
				r := await("nonsense was answered", func() reply {
					return a.call(fmt.Sprint("POST /v1/remittances?wait_ms=0#", units), object{"from": "maria", "amount": cents(units), "asset": "USD", "firm": "c",
						"to": fmt.Sprint(units), "desk": "c", "payee_asset": "KES"})
				}, func(r reply) bool { return hasEnded(r) || r.Status == "pending" })
				require(r.Status != "confirmed", "nonsense got %v", r)
			}
			if kind == "offer" { // These may wait for their expiry.
				slow = append(slow, send)
			} else {
				send()
			}
		}
	}
	together(slow...)
	told := announcement("wanjiru")
	told["beneficiary"], told["details"] = person, object{"purpose": "fees"}
	refund := maps.Clone(told)
	refund["is_refund"] = true
	question := func(o offer) object { return o.of(protocol.Transfer{Append: nonce()}) }
	asked := 0
	for _, fresh := range []func() object{
		func() object { return object{"look_up": object{"payee": "wanjiru"}} },
		func() object { return object{"recall": []object{{"sent": nonce().String()[:32]}}} },
		func() object { return aDollar },
		func() object { return object{"quote": object{"asset": usd, "received": money{kes, 1}}} },
		func() object { return question(c.remittance(b, told, money{usd, 1})) },
		func() object { return question(c.remittance(b, refund, money{usd, 1})) },
		func() object { return question(c.trade(b)) },
	} {
		for place := range spoil(plain(fresh())) {
			c.insist(b, spoil(plain(fresh()))[place])
			asked++
		}
	}
	for _, message := range spoil(object{"private": "AAAA"}) {
		c.say(b, message)
	}
	t.note("%d replies and %d requests were spoiled", replies, asked)
	await("the remittances had expired", func() reply { return a.call("GET /v1/payments?status=pending", nil) }, func(r reply) bool { return isOK(r) && !has(r, `"pending"`) })
	a.requireBalance("maria", "USD", 5000_00, "after the nonsense")
	b.requireBalance("desk", "KES", 100_000_00, "after the nonsense")
	together(a.isSound, b.isSound)
}

// The desk's firm has customers who pay 50 times a second, while a partner asks all that it can and finishes nothing.
func aPartnersFloodHoldsUpNoCustomer(t *trial) {
	_, b, c := t.withPartner(layout{firms: 4, need: 3, roundTripMs: 50}, nil)
	b.openDesk()
	p99, account := b.customersPay(t.Nodes[2]), c.accountOf(b)
	var over atomic.Bool
	var flooded time.Duration
	var requests atomic.Int64
	before := p99("before")
	tasks := []func(){func() { defer over.Store(true); flooded = p99("flood") }}
	for i := range 90 {
		tasks = append(tasks, func() {
			for ; !over.Load(); requests.Add(1) {
				o := offer{Path: course{money{usd, 1}, c.account, money{usd, 1}, account}, Expires: expiry(lifetime / 2), Announcement: announcement("c-1")}
				unreal := protocol.Transfer{Append: nonce()}
				if quote, code := c.try(b, []object{aDollar, o.of(unreal), {"look_up": object{"payee": "c-2"}}}[i%3]); i%3 == 0 && code == "" {
					o = offer{Path: course{money{usd, 1_00}, account, money{kes, 100_00}, c.account}, Expires: number(quote.(object)["expires_ms"]), Quote: quote.(object)}
					c.try(b, o.of(unreal))
				}
			}
		})
	}
	together(tasks...)
	after := p99("after")
	t.note("p99 was %v before, %v beside %d of a partner's requests, and %v after", before, flooded, requests.Load(), after)
	require(flooded < 2*max(before, after), "the flood doubled the customers' p99")
}
