package main

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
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

// A deal is one remittance through the lying desk. Its sender has two outputs of 50.00 USD, and the desk one of 5,000.00 KES.
type deal struct {
	sender []coin
	desk   coin
}

// Firm c is the desk for remittances from a to b. It tells each sender another lie, and submits whatever it gets signed.
func aLyingDeskTakesNoMoney(t *trial) {
	const received = 1000_00
	var neighbour coin
	set := func(field string, to any) func(object, deal) { return func(o object, _ deal) { o[field] = to } }
	lies := []struct {
		name         string
		quote, lease func(object, deal)
		// Changes the payment before the desk signs it, and says whether to submit it.
		settle func(*protocol.Payment) bool
		says   string
		pays   bool
	}{
		{name: "no lie", pays: true},
		{name: "it declines, and submits", says: "declined", pays: true},
		{name: "it says that the quote has expired, and submits", says: "quote_expired", pays: true},
		{name: "its quote never expires", quote: set("expires_ms", uint64(math.MaxUint64)), pays: true},
		{name: "its quote never expires, and it submits nothing", quote: set("expires_ms", uint64(math.MaxUint64)), settle: func(*protocol.Payment) bool { return false }},
		{name: "its quote has expired", quote: set("expires_ms", 1)},
		{name: "it quotes a higher price", quote: set("price", money(usd, 50_00))},
		{name: "it quotes another asset", quote: set("received", money(usd, received))},
		{name: "it quotes too little", quote: set("received", money(kes, received-1))},
		{name: "its fee is over the price", quote: set("fee", 50_00)},
		{name: "it gives less than it quoted", lease: func(leg object, _ deal) { leg["received"], leg["change"] = money(kes, 1), []string{"499999"} }},
		{name: "it keeps the payee's money as change", lease: set("change", []string{"500000"})},
		{name: "its change overflows", lease: set("change", []string{"18446744073709551615", "400001"})},
		{name: "it lists the sender's outputs", lease: func(leg object, d deal) {
			leg["inputs"] = []uint64{d.desk.number, d.sender[0].number, d.sender[1].number}
		}},
		{name: "it lists the sender's shillings as its own", lease: func(leg object, d deal) { leg["inputs"] = []uint64{d.sender[2].number} }},
		{name: "it is the sender, whose signature it copies", lease: func(leg object, d deal) {
			leg["inputs"], leg["address"] = []uint64{d.sender[2].number}, protocol.Address(d.sender[0].Owner)
		}},
		{name: "it is another customer of the sender's firm", lease: func(leg object, _ deal) {
			leg["inputs"], leg["address"] = []uint64{neighbour.number}, protocol.Address(neighbour.Owner)
		}},
		{name: "it has no inputs", lease: set("inputs", []uint64{})},
		{name: "it has too many inputs", lease: set("inputs", make([]uint64, 255))},
		{name: "it pays a thief instead", settle: func(p *protocol.Payment) bool { p.Outputs[0].Owner = public(thief); return true }},
		{name: "it submits too late", settle: func(p *protocol.Payment) bool {
			time.Sleep(time.Until(time.UnixMilli(int64(p.Expiry))) + 2*time.Second)
			return true
		}},
	}
	// The price tells which lie is meant.
	const firstPrice = 10_00
	var deals sync.Map
	var told [64]atomic.Bool
	a, b, _ := t.withPartner(four, func(kind string, request object) any {
		quote := request
		if kind != "quote" && request["quote"] == nil {
			return nil
		} else if kind != "quote" {
			quote = decodeQuote(request["quote"])
		}
		i := int(number(quote["price"].(object)["units"]) - firstPrice)
		found, _ := deals.Load(i)
		l, d := lies[i], found.(deal)
		told[i].Store(true)
		switch kind {
		case "quote":
			quote = object{"nonce": nonce(), "desk": "c", "firm": "a", "price": request["price"], "fee": 0, "received": money(kes, received),
				"expires_ms": expiry(lifetime / 2), "tag": nonce()}
			if l.quote != nil {
				l.quote(quote, d)
			}
			return agreed(encodeQuote(quote))
		case "lease":
			leg := object{"quote": request["quote"], "received": quote["received"], "address": protocol.Address(public(crook)),
				"inputs": []uint64{d.desk.number}, "change": []string{fmt.Sprint(d.desk.Amount - number(quote["received"].(object)["units"]))}}
			if l.lease != nil {
				l.lease(leg, d)
			}
			return agreed(leg)
		}
		p := value(protocol.ParsePayment(value(base64.StdEncoding.DecodeString(request["payment"].(string)))))
		if p.Signatures[1] = p.Signatures[0]; l.settle == nil || l.settle(p) {
			t.send(t.Nodes[2], t.signAs(p, crook))
		}
		if l.says != "" {
			return refused(l.says)
		}
		return agreed(nil)
	})
	neighbour = t.give(a.create("neighbour", object{}), kes, 5000_00, 1)[0]
	desks, paid := t.give(public(crook), kes, 5000_00, len(lies)), make([]uint64, len(lies))
	var remittances []func()
	for i, l := range lies {
		remittances = append(remittances, func() {
			id := fmt.Sprint("c-", i)
			b.create(id, object{})
			sender := a.create(id, object{})
			deals.Store(i, deal{append(t.give(sender, usd, 50_00, 2), t.give(sender, kes, 5000_00, 1)...), desks[i]})
			a.awaitBalance(id, "KES", "5000.00")
			request, body := "POST /v1/remittances#"+id, object{"from": id, "amount": cents(uint64(firstPrice + i)), "asset": "USD", "firm": "b", "to": id,
				"desk": "c", "payee_asset": "KES", "min_received": cents(received)}
			if l.pays {
				a.confirm(request, body)
				paid[i] = 1
				return
			}
			r := await("a remittance ended, though "+l.name, func() reply { return a.call(request, body) }, func(r reply) bool { return hasEnded(r) && told[i].Load() })
			require(r.Status != "confirmed", "%s, and the sender got %v", l.name, r)
		})
	}
	together(remittances...)
	t.awaitBooks(a, b)
	for i, l := range lies {
		id := fmt.Sprint("c-", i)
		a.requireBalance(id, "USD", 100_00-paid[i]*uint64(firstPrice+i), l.name)
		a.requireBalance(id, "KES", 5000_00, l.name)
		b.requireBalance(id, "KES", paid[i]*received, l.name)
		require(b.count(id, "remittance_received") == int(paid[i]), "%s, and the payee's history is wrong", l.name)
	}
	a.requireBalance("neighbour", "KES", 5000_00, "after all lies")
	together(a.isSound, b.isSound)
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

// openDesk gives a gateway's desk 100 outputs of 1,000.00 KES, which it sells at 100 to the dollar.
func (g *gateway) openDesk() []coin {
	coins := g.t.give(g.create("desk", object{}), kes, 1000_00, 100)
	staged(isOK(g.insist("PUT /v1/rates/USD/KES", object{"rate": "100"})), "the desk took no rate")
	g.awaitBalance("desk", "KES", "100000.00")
	return coins
}

var aDollar = object{"quote": object{"price": money(usd, 1_00), "payee_asset": kes}}

// trade gets a quote for a dollar and its lease, and drafts the honest payment, whose outputs are the payee's, the price and the change.
func (c *partner) trade(desk *gateway, with coin) (quote string, p *protocol.Payment) {
	var leg object
	require(within(patience, func() bool {
		if text, code := c.try(desk, aDollar); code == "" {
			lease, _ := c.try(desk, object{"lease": object{"quote": text}})
			quote, leg = text.(string), nil
			leg, _ = lease.(object)
		}
		return leg != nil
	}), "the desk gave an honest partner no lease")
	key := keyIn(leg["address"].(string))
	p = &protocol.Payment{Expiry: number(decodeQuote(quote)["expires_ms"]), Inputs: []uint64{with.number}, Signers: []protocol.Key{public(crook), key},
		Outputs: []protocol.Output{{Owner: public(crook), Asset: kes, Amount: 100_00}, {Owner: key, Asset: usd, Amount: 1_00}}}
	for _, input := range leg["inputs"].([]any) {
		p.Inputs = append(p.Inputs, number(input))
	}
	for _, change := range leg["change"].([]any) {
		p.Outputs = append(p.Outputs, protocol.Output{Owner: key, Asset: kes, Amount: number(change)})
	}
	p.Spans = []protocol.Span{{Start: 0, End: 1}, {Start: 1, End: uint8(len(p.Inputs))}}
	return quote, p
}

func settlement(quote string, p *protocol.Payment) object {
	return object{"settle": object{"quote": quote, "payment": p.Bytes()}}
}

func announcement(payee string, received object) object {
	return object{"nonce": nonce(), "payer": protocol.Address(public(crook)), "payee": payee, "received": received, "originator": nil, "beneficiary": nil,
		"details": object{}, "expires_ms": expiry(lifetime * 3 / 4)}
}

// inOrder writes an announcement as a gateway does.
func inOrder(terms object) string {
	text := "{"
	for _, field := range []string{"nonce", "payer", "payee", "id", "refund_of", "received", "originator", "beneficiary", "details", "expires_ms"} {
		if v, given := terms[field]; given {
			text += fmt.Sprintf("%q:%s,", field, value(json.Marshal(v)))
		}
	}
	return text[:len(text)-1] + "}"
}

// referenceOf is what the payment of an announcement carries.
func referenceOf(terms object) []byte {
	own := protocol.H("remittance", "c", inOrder(terms))
	returned, _ := terms["refund_of"].([16]byte)
	if terms["refund_of"] == nil {
		return own[:16]
	}
	return slices.Concat(own[:16], returned[:])
}

// spend pays all of a coin, and says whether that was confirmed before these terms expired.
func (c *partner) spend(from coin, to protocol.Key, terms object) bool {
	secret := map[protocol.Key][]byte{public(crook): crook, public(owner): owner}[from.Owner]
	p := c.t.signAs(&protocol.Payment{Expiry: terms["expires_ms"].(uint64), Inputs: []uint64{from.number}, Signers: []protocol.Key{from.Owner},
		Outputs: []protocol.Output{{Owner: to, Asset: from.Asset, Amount: from.Amount}}, Reference: referenceOf(terms)}, secret)
	final := func(r reply) bool { return r.Status == "confirmed" || r.Status == "expired" }
	return await("a partner's payment ended", func() reply { return c.t.send(c.t.Nodes[2], p) }, final).Status == "confirmed"
}

// Firm c sends: it asks b's desk to sign other trades than it leased, and pays b's customers other than it announced.
func aLyingSenderGetsOnlyWhatWasAgreed(t *trial) {
	_, b, c := t.withPartner(four, nil)
	desks := b.openDesk()
	purse := t.give(public(crook), usd, 1_00, 200)
	next := func() coin { taken := purse[0]; purse = purse[1:]; return taken }
	steal := func(p *protocol.Payment, asset uint16, amount uint64) {
		p.Outputs = append(p.Outputs, protocol.Output{Owner: public(thief), Asset: asset, Amount: amount})
	}
	another := func(p *protocol.Payment) uint64 {
		return desks[slices.IndexFunc(desks, func(c coin) bool { return !slices.Contains(p.Inputs, c.number) })].number
	}
	crooked := map[string]func(p *protocol.Payment){
		"a lower price":         func(p *protocol.Payment) { p.Outputs[1].Amount--; steal(p, usd, 1) },
		"the price to another":  func(p *protocol.Payment) { p.Outputs[1].Owner = public(thief) },
		"less change":           func(p *protocol.Payment) { p.Outputs[2].Amount--; steal(p, kes, 1) },
		"the change to another": func(p *protocol.Payment) { p.Outputs[2].Owner = public(thief) },
		"one more of its outputs": func(p *protocol.Payment) {
			p.Inputs = append(p.Inputs, another(p))
			p.Spans[1].End++
			steal(p, kes, 1000_00)
		},
		"a span over all inputs": func(p *protocol.Payment) { p.Inputs[0], p.Spans[1].Start = another(p), 0 },
		"the desk as first signer": func(p *protocol.Payment) {
			slices.Reverse(p.Signers)
			slices.Reverse(p.Spans)
		},
		"a later expiry": func(p *protocol.Payment) { p.Expiry++ },
		"an issue": func(p *protocol.Payment) {
			p.Changes = []protocol.SupplyChange{{Asset: kes, Issued: 1}}
			steal(p, kes, 1)
		},
		"an extension": func(p *protocol.Payment) {
			p.Later = &protocol.Later{Format: 2, Extension: protocol.Encode([]protocol.KeySet{})}
		},
		"a hundred crumbs": func(p *protocol.Payment) {
			p.Outputs[0].Amount -= 100
			for range 100 {
				steal(p, kes, 1)
			}
		},
	}
	for name, change := range crooked {
		quote, p := c.trade(b, next())
		change(p)
		_, code := c.insist(b, settlement(quote, t.signAs(p, crook)))
		require(code != "", "the desk signed a trade with %s", name)
	}
	for field, better := range map[string]any{"price": money(usd, 1), "received": money(kes, 900_00), "expires_ms": expiry(time.Hour), "nonce": nonce()} {
		quote, _ := c.trade(b, coin{})
		forged := decodeQuote(quote)
		forged[field] = better
		_, code := c.insist(b, object{"lease": object{"quote": encodeQuote(forged)}})
		require(code != "", "the desk took a quote with another %s", field)
	}

	// Eight rivals ask for one quote at once, which is spelled in two ways. On a slow machine all may expire.
	for traded := false; !traded; {
		quote, honest := c.trade(b, coin{})
		var signed atomic.Int64
		var rivals []func()
		for i := range 8 {
			p := *honest
			p.Inputs = append([]uint64{next().number}, p.Inputs[1:]...)
			request := settlement([]string{quote, encodeQuote(decodeQuote(quote))}[i%2], t.signAs(&p, crook))
			rivals = append(rivals, func() {
				if _, code := c.insist(b, request); code == "" {
					signed.Add(1)
				}
			})
		}
		together(rivals...)
		require(signed.Load() <= 1, "the desk signed %d trades for one quote", signed.Load())
		r := await("the trade ended", func() reply { return b.call("GET /v1/payments?customer=desk", nil) }, func(r reply) bool { return isOK(r) && !has(r, `"pending"`) })
		if traded = has(r, `"confirmed"`); traded {
			_, code := c.insist(b, object{"lease": object{"quote": quote}})
			require(code != "", "a quote that has been used got another lease")
		}
	}

	// Each payee is announced one dollar from the crook, and is paid these. Only one payment that is exactly that is a remittance.
	for name, pays := range map[string][]protocol.Output{
		"once": {{Owner: public(crook), Amount: 1_00}}, "thrice": slices.Repeat([]protocol.Output{{Owner: public(crook), Amount: 1_00}}, 3),
		"less": {{Owner: public(crook), Amount: 99}}, "more": {{Owner: public(crook), Amount: 1_01}},
		"shillings": {{Owner: public(crook), Asset: kes, Amount: 1_00}}, "stranger": {{Owner: public(owner), Amount: 1_00}},
	} {
		payee, confirmed := b.create(name, object{}), 0
		for confirmed == 0 {
			coins := t.give(pays[0].Owner, pays[0].Asset, pays[0].Amount, len(pays))
			terms := announcement(name, money(usd, 1_00))
			for _, from := range coins {
				_, code := c.insist(b, object{"announce": terms})
				require(code == "" || confirmed > 0 || terms["expires_ms"].(uint64) < expiry(0), "an honest announcement got %s", code)
				if c.spend(from, payee, terms) {
					confirmed++
				}
			}
		}
		t.awaitBooks(b)
		due := map[string]int{"once": 1, "thrice": 1}[name]
		require(b.count(name, "remittance_received") == due && b.count(name, "deposit") == confirmed-due, "the payee %q has %v", name, b.insist("GET /v1/customers/"+name+"/history", nil))
	}
	b.requireBalance("desk", "KES", 99_900_00, "after one trade")
	b.requireBalance("desk", "USD", 1_00, "after one trade")
	b.isSound()
}

// Firm c is the payee's: it gives copies of a request different answers, names addresses that it should not, and refunds falsely.
func aLyingPayeeBeliesNoAnswer(t *trial) {
	var turn atomic.Int64
	var heard sync.Map
	a, b, c := t.withPartner(four, func(kind string, request object) any {
		if kind != "announce" {
			return nil
		}
		payee, address := request["payee"].(string), any(protocol.Address(public(crook)))
		heard.Store(payee, true)
		switch payee {
		case "fickle":
			if turn.Add(1)%2 == 0 {
				return refused("declined")
			}
		case "mirror":
			address = request["payer"]
		case "nobody":
			address = protocol.Address(protocol.Key{})
		case "insufficient_funds", "blocked", "key_reused":
			return refused(payee)
		}
		return agreed(object{"address": address, "beneficiary": nil})
	})
	b.openDesk()
	maria := a.create("maria", object{})
	t.give(maria, usd, 10_00, 100)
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
			require(r.Status == answers[0].Status && r.Unpaid == (r.Status == ""), "copies of a request got %v and %v", answers[0], r)
		}
		if answers[0].Status == "confirmed" {
			left -= 1_00
		}
	}
	for _, payee := range []string{"mirror", "nobody", "insufficient_funds", "blocked", "key_reused"} {
		r := await("a remittance ended", func() reply { return a.call("POST /v1/remittances#"+payee, remittance(payee)) },
			func(r reply) bool { _, asked := heard.Load(payee); return asked && hasEnded(r) })
		require(r.Status == "" && r.Code != payee, "the lie %q got %v", payee, r)
	}

	// The refunds are of 1.00 USD, which the payee got as 100.00 KES.
	exchanged := remittance("honest")
	exchanged["payee_asset"] = "KES"
	_, sent := a.confirm("POST /v1/remittances#exchanged", exchanged)
	t.awaitBooks(a)
	left -= 1_00
	a.requireBalance("maria", "USD", left, "after the remittances")
	var history struct {
		Entries []struct{ Payment, Reference string }
	}
	must(json.Unmarshal(a.insist("GET /v1/customers/maria/history?limit=1", nil).Body, &history))
	staged(history.Entries[0].Payment == sent.ID, "the newest entry is %v", history)
	reference := [16]byte(value(hex.DecodeString(history.Entries[0].Reference)))
	refund := func(id string, of [16]byte, amount object) (terms object, code string) {
		terms = announcement(id, amount)
		terms["refund_of"] = of
		_, code = c.insist(a, object{"announce": terms})
		return terms, code
	}
	for _, amount := range []object{money(kes, 1), money(kes, 99_99), money(kes, 100_01), money(usd, 1), money(usd, 99), money(usd, 100_00)} {
		_, code := refund(sent.ID, reference, amount)
		require(code != "", "a refund of %v was accepted", amount)
	}
	_, code := refund(sent.ID, [16]byte{1}, money(kes, 100_00))
	require(code != "", "a refund with another reference was accepted")
	confirmed := 0
	for confirmed == 0 {
		coins := t.give(public(crook), kes, 100_00, 2)
		first, code := refund(sent.ID, reference, money(kes, 100_00))
		require(code == "", "an honest refund got %s", code)
		second, _ := refund(sent.ID, reference, money(kes, 100_00))
		for i, terms := range []object{first, second} {
			if c.spend(coins[i], maria, terms) {
				confirmed++
			} else {
				break
			}
		}
	}
	t.awaitBooks(a)
	require(a.count("maria", "refund_received") == 1, "%d refunds were paid, and the history has %d", confirmed, a.count("maria", "refund_received"))
	_, code = refund(sent.ID, reference, money(kes, 100_00))
	require(code != "", "a remittance that has been refunded was refunded again")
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
	honest := func(kind string, price, quote any) any {
		return plain(map[string]object{
			"quote":    {"nonce": nonce(), "desk": "c", "firm": "a", "price": price, "fee": 0, "received": money(kes, 1), "expires_ms": expiry(lifetime / 2), "tag": nonce()},
			"lease":    {"quote": quote, "received": money(kes, 1), "address": protocol.Address(public(crook)), "inputs": []any{1}, "change": []any{"1"}},
			"announce": {"address": protocol.Address(public(crook)), "beneficiary": person},
			"refusal":  {"code": "declined", "message": "no", "retry": false, "unpaid": false},
		}[kind])
	}
	type nonsense struct {
		kind  string
		place int
	}
	a, b, c := t.withPartner(four, func(kind string, request object) any {
		// The price tells which nonsense is meant, and so does the payee.
		var price any = money(usd, number(request["payee"]))
		if kind == "quote" {
			price = request["price"]
		} else if kind == "lease" {
			price = decodeQuote(request["quote"])["price"]
		} else if kind != "announce" {
			return nil
		}
		said := honest(kind, price, request["quote"])
		if found, is := spoiled.Load(number(price.(object)["units"])); is && found.(nonsense).kind == kind {
			said = spoil(said)[found.(nonsense).place]
		} else if is && found.(nonsense).kind == "refusal" {
			return object{"Err": spoil(honest("refusal", nil, nil))[found.(nonsense).place]}
		}
		if kind == "quote" {
			said = encodeQuote(said)
		}
		return agreed(said)
	})
	b.openDesk()
	b.create("wanjiru", object{})
	maria := a.create("maria", object{})
	t.give(maria, usd, 10_00, 250)
	t.give(maria, usd, 10_00, 250)
	a.awaitBalance("maria", "USD", "5000.00")
	units := uint64(1)
	for _, kind := range []string{"quote", "lease", "announce", "refusal"} {
		for place := range spoil(honest(kind, money(usd, 1), "")) {
			units++
			spoiled.Store(units, nonsense{kind, place})
			r := await("nonsense was answered", func() reply {
				return a.call(fmt.Sprint("POST /v1/remittances?wait_ms=0#", units), object{"from": "maria", "amount": cents(units), "asset": "USD", "firm": "c",
					"to": fmt.Sprint(units), "desk": "c", "payee_asset": "KES"})
			}, func(r reply) bool { return hasEnded(r) || r.Status == "pending" })
			require(r.Status != "confirmed", "nonsense got %v", r)
		}
	}
	terms := announcement("wanjiru", money(usd, 1))
	terms["id"], terms["beneficiary"], terms["details"] = "1", person, object{"purpose": "fees"}
	refund := maps.Clone(terms)
	refund["refund_of"] = [16]byte{}
	quote, p := c.trade(b, coin{})
	asked := 0
	for _, request := range []object{{"look_up": object{"payee": "wanjiru"}}, {"announce": terms}, {"announce": refund}, aDollar, {"private": "AAAA"},
		{"quote": object{"asset": usd, "received": money(kes, 1)}}, {"lease": object{"quote": quote}}, settlement(quote, p)} {
		for _, spoiled := range spoil(plain(request)) {
			c.insist(b, spoiled)
			asked++
		}
	}
	t.note("%d replies and %d requests were spoiled", units-1, asked)
	await("the remittances had expired", func() reply { return a.call("GET /v1/payments?status=pending", nil) }, func(r reply) bool { return isOK(r) && !has(r, `"pending"`) })
	a.requireBalance("maria", "USD", 5000_00, "after the nonsense")
	b.requireBalance("desk", "KES", 100_000_00, "after the nonsense")
	together(a.isSound, b.isSound)
}

// The desk's firm has customers who pay 50 times a second, while a partner asks all that it can and finishes nothing.
func aPartnersFloodHoldsUpNoCustomer(t *trial) {
	_, b, c := t.withPartner(layout{firms: 4, need: 3, roundTripMs: 50}, nil)
	b.openDesk()
	p99 := b.customersPay(t.Nodes[2])
	var over atomic.Bool
	var flooded time.Duration
	var requests atomic.Int64
	before := p99("before")
	tasks := []func(){func() { defer over.Store(true); flooded = p99("flood") }}
	for i := range 90 {
		tasks = append(tasks, func() {
			for ; !over.Load(); requests.Add(1) {
				request := []object{aDollar, {"announce": announcement("c-1", money(usd, 1))}, {"look_up": object{"payee": "c-2"}}}[i%3]
				if quote, code := c.try(b, request); i%3 == 0 && code == "" {
					c.try(b, object{"lease": object{"quote": quote}})
				}
			}
		})
	}
	together(tasks...)
	after := p99("after")
	t.note("p99 was %v before, %v beside %d of a partner's requests, and %v after", before, flooded, requests.Load(), after)
	require(flooded < 2*max(before, after), "the flood doubled the customers' p99")
}
