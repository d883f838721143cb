package main

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"time"

	"trellis/outside-check/protocol"
	"trellis/outside-check/record"
)

// Of each firm's customers the first few are blocked halfway, and the next has a daily limit. Amounts are in cents.
const (
	blocked, dailyLimit = 4, 500_00
	fee, deskRate       = 1_00, 2
	coin, coins         = 1_000_000_000_00, 16000
	mostUnderWay        = 6000
	secret              = "b3V0c2lkZS1jaGVjay1zZWNyZXQtMDAw"
)

var (
	outsider    = ed25519.NewKeyFromSeed(make([]byte, 32))
	outsiderKey = protocol.Key(outsider.Public().(ed25519.PublicKey))
	client      = &http.Client{Timeout: 15 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 1000}}
)

type object = map[string]any

// order is a request such as "POST /v1/payments#77", whose idempotency key follows the #.
type order struct {
	request string
	body    object
}

// terms gives an outsider many outputs, one for each deposit. The first is in KES, for the desk. It is output 2, after one
// that the founding gives the issuer of each asset.
func terms() string {
	owner := protocol.Address(outsiderKey)
	funds := func(asset string) string {
		return fmt.Sprintf("[[funds]]\nowner = %q\nasset = %q\namount = %q\n", owner, asset, cents(coin))
	}
	return fmt.Sprintf("[[asset]]\ncode = 'USD'\ndecimals = 2\nissuer = %q\n[[asset]]\ncode = 'KES'\ndecimals = 2\nissuer = %[1]q\n", owner) +
		funds("KES") + strings.Repeat(funds("USD"), coins)
}

func (r *run) spawn(task func()) {
	r.underWay.Add(1)
	go func() { defer r.underWay.Add(-1); task() }()
}

// call makes one request of one gateway, and records it.
func (r *run) call(f *firm, gateway *program, request string, body object) (answer reply) {
	e := record.Exchange{Node: gateway.name, Path: request, Began: record.Now()}
	if body != nil {
		e.Sent = value(json.Marshal(body))
	}
	route, key, _ := strings.Cut(request, "#")
	if e.InBulk = bulkField[route] != "" && rand.IntN(2) == 0; e.InBulk {
		e.Status, e.JSON = gateway.inBulk(f, object{"key": key, bulkField[route]: body})
	} else {
		e.Status, e.JSON = gateway.send(f, request, e.Sent)
	}
	if e.Status != 0 {
		must(json.Unmarshal(e.JSON, &answer))
	}
	e.Ended, answer.Retry = record.Now(), answer.Retry || e.Status == 0 || answer.Status == "pending"
	r.record.Add(record.Entry{Exchange: &e})
	return answer
}

// send gives the status 0 if no whole reply came.
func (p *program) send(f *firm, request string, body []byte) (status int, answer []byte) {
	method, path, _ := strings.Cut(request, " ")
	path, key, _ := strings.Cut(path, "#")
	q := value(http.NewRequest(method, "http://"+p.address+path, bytes.NewReader(body)))
	q.Header = http.Header{"Authorization": {"Bearer " + f.backEnd}, "Content-Type": {"application/json"}, "Idempotency-Key": {key}}
	if strings.Contains(path, "/reviews") || strings.HasSuffix(path, "/controls") {
		q.Header.Set("Authorization", "Bearer "+f.staff)
	}
	if response, err := client.Do(q); err == nil {
		defer response.Body.Close()
		if text, err := io.ReadAll(response.Body); err == nil {
			return response.StatusCode, text
		}
	}
	return 0, nil
}

// insist repeats a request, at either gateway, for as long as "What a reply means" says to.
func (r *run) insist(f *firm, request string, body object) reply {
	for pause := 100 * time.Millisecond; ; pause = min(2*pause, 4*time.Second) {
		if answer := r.call(f, f.anyGateway(), request, body); !answer.Retry {
			return answer
		}
		time.Sleep(pause/2 + rand.N(pause))
	}
}

// order sends a third of its orders twice at once, and a third again after their answer, some of those with another body.
func (r *run) order(f *firm, path string, key int64, body object) reply {
	o := order{fmt.Sprint(path, "#", key), body}
	r.orders.Add(1)
	if rand.IntN(3) == 0 {
		r.spawn(func() { r.insist(f, o.request, body) })
	}
	answer := r.insist(f, o.request, body)
	if answer.final() == "" {
		return answer
	} else if answer.Status == "confirmed" && rand.IntN(8) == 0 {
		r.call(f, f.gateways[rand.IntN(2)], "GET /v1/payments/"+answer.ID, nil)
	}
	f.lock.Lock()
	f.answered = append(f.answered, o)
	f.lock.Unlock()
	if time.Sleep(rand.N(2 * *hold)); rand.IntN(3) == 0 {
		if body = maps.Clone(body); path == "POST /v1/payments" && rand.IntN(3) == 0 {
			body["reference"] = "another"
		}
		r.insist(f, o.request, body)
	}
	return answer
}

// deposit pays each of the customers from outside. Whether it arrives is for the ledger to say.
func (r *run) deposit(asset uint16, amount uint64, to ...string) {
	p := &protocol.Payment{Expiry: uint64(time.Now().Add(lifetime / 2).UnixMilli()), Inputs: []uint64{2}, Signers: []protocol.Key{outsiderKey},
		Outputs: []protocol.Output{{Owner: outsiderKey, Asset: asset, Amount: coin - amount*uint64(len(to))}}}
	if asset == 0 {
		p.Inputs[0] = 2 + uint64(r.coins.Add(1))
	}
	for _, customer := range to {
		key, _ := r.addresses.Load(customer)
		p.Outputs = append(p.Outputs, protocol.Output{Owner: key.(protocol.Key), Asset: asset, Amount: amount})
	}
	id := p.ID(r.network.Hash)
	p.Signatures = []protocol.Signature{protocol.Signature(ed25519.Sign(outsider, id[:]))}
	node, body := r.network.Nodes[rand.IntN(len(r.network.Nodes))], value(json.Marshal(object{"payment": p.Bytes()}))
	if response, err := client.Post("http://"+node.API+"/v1/payments?wait_ms=10000", "application/json", bytes.NewReader(body)); err == nil {
		response.Body.Close()
	}
}

func (f *firm) customer(number int) string { return fmt.Sprint(f.Name, "-c", number) }

func (r *run) customersOf(f *firm) (ids []string) {
	for id := range r.addresses.Range {
		if id := id.(string); strings.HasPrefix(id, f.Name+"-") || id == "desk" && f == r.firms[2] {
			ids = append(ids, id)
		}
	}
	return ids
}

func (r *run) create(f *firm, id string) string {
	r.addresses.Store(id, keyOf(r.insist(f, "PUT /v1/customers/"+id, object{"name": "Customer " + id}).Address))
	return id
}

func (r *run) block(f *firm, is bool) {
	for i := range blocked {
		r.insist(f, "PUT /v1/customers/"+f.customer(i)+"/controls", object{"blocked": is, "daily_limits": object{}})
	}
}

func (r *run) awaitGateways(what string, done func(status reply) bool) {
	for _, f := range r.firms {
		r.await(what, func() bool {
			return done(r.call(f, f.gateways[0], "GET /v1/status", nil)) && done(r.call(f, f.gateways[1], "GET /v1/status", nil))
		})
	}
}

func (r *run) open() {
	r.awaitGateways("the gateways were ready", func(s reply) bool { return s.InSync })
	for _, f := range r.firms {
		var all []string
		for i := range *customers {
			all = append(all, f.customer(i))
			r.spawn(func() { r.create(f, f.customer(i)) })
		}
		r.await("the customers were created", func() bool { return r.underWay.Load() == 0 })
		for range 4 {
			r.deposit(0, 10_000_00*uint64(1+*orders/20_000), all...) // Amounts grow with the orders' numbers.
		}
		r.insist(f, "PUT /v1/customers/"+f.customer(blocked)+"/controls", object{"blocked": false, "daily_limits": object{"USD": cents(dailyLimit)}})
	}
	r.deposit(1, coin/200, strings.Fields(strings.Repeat(r.create(r.firms[2], "desk")+" ", 100))...)
	r.insist(r.firms[2], "PUT /v1/rates/USD/KES", object{"rate": fmt.Sprint(deskRate), "fee": cents(fee)})
}

// load gives each order an amount of its own, by which the judge finds it in the ledger without taking a gateway's word.
func (r *run) load() (stop func()) {
	every := func(period time.Duration, task func(*firm)) {
		r.spawn(func() {
			for ticks := time.Tick(period); !r.calm.Load(); <-ticks {
				if r.underWay.Load() < mostUnderWay {
					r.spawn(func() { task(r.firms[rand.IntN(3)]) })
				}
			}
		})
	}
	anyone := func(f *firm) string { return f.customer(rand.IntN(*customers)) }
	every(time.Second/time.Duration(*rate), func(f *firm) {
		number, other := r.number(), r.firms[rand.IntN(3)]
		path, body := "POST /v1/payments", object{"from": anyone(f), "to": anyone(other), "amount": amountFor(number), "asset": "USD"}
		switch luck := rand.IntN(20); {
		case body["to"] == body["from"] || luck == 0:
			body["to"] = protocol.Address(outsiderKey)
		case rand.IntN(50) == 0:
			path, body["firm"], body["to"] = "POST /v1/remittances", r.liar.Firm, strawMan
		case other != f:
			path, body["firm"], body["payee_asset"] = "POST /v1/remittances", other.Name, []string{"USD", "KES"}[luck%2]
		}
		if rand.IntN(40) == 0 {
			body["amount"] = cents(coin + number)
		} else if body["payee_asset"] == "KES" && rand.IntN(8) == 0 {
			r.quote(f, body)
		}
		r.order(f, path, number, body)
	})
	every(20*time.Second/time.Duration(*rate), func(f *firm) { r.deposit(0, 1+rand.Uint64N(500_00), anyone(f)) })
	every(50*time.Second/time.Duration(*rate), r.liar.announce)
	for _, task := range []func(*firm){r.invoice, r.stay, r.returns} {
		every(60*time.Second/time.Duration(*rate), task)
	}
	every(1000*time.Second/time.Duration(max(*rate, 50)), r.payroll)
	every(5**hold, func(f *firm) { // Bulk, and a deposit for a customer who is blocked or will be.
		for range 4 {
			r.spawn(func() {
				r.deposit(0, 1+rand.Uint64N(50_00), strings.Fields(strings.Repeat(anyone(f)+" "+anyone(f)+" ", 80))...)
			})
		}
		r.deposit(0, 1+rand.Uint64N(500_00), f.customer(rand.IntN(blocked)))
	})
	for _, f := range r.firms {
		go r.review(f)
	}
	return func() {
		r.calm.Store(true)
		r.await("every order had its answer", func() bool { return r.underWay.Load() == 0 })
	}
}

// quote gives a remittance a quote of the back end's choice, if the desk has one. The remittance then expires with it.
func (r *run) quote(f *firm, body object) {
	wanted := object{"amount": body["amount"], "asset": "USD", "payee_asset": "KES"}
	if quote := r.call(f, f.anyGateway(), "POST /v1/quotes", wanted).Quote; quote != "" {
		body["quote"] = quote
	}
}

// strand leaves some remittances open, since the payee's gateways are paused, and returns the function that wakes them.
func (r *run) strand() (wake func()) {
	f, other := r.firms[0], r.firms[1]
	for _, gateway := range f.gateways { // A gateway initiates nothing until it has met the partner.
		r.call(f, gateway, "GET /v1/firms/"+other.Name+"/payees/"+other.customer(*customers-1), nil)
	}
	other.gateways[0].pause()
	other.gateways[1].pause()
	for range 5 {
		number := r.number()
		body := object{"from": f.customer(*customers - 1), "to": other.customer(*customers - 1), "amount": amountFor(number), "asset": "USD",
			"firm": other.Name, "payee_asset": "KES"}
		r.spawn(func() { r.quote(f, body); r.order(f, "POST /v1/remittances", number, body) })
	}
	time.Sleep(2 * time.Second)
	return func() { other.gateways[0].resume(); other.gateways[1].resume() }
}

// verdict refuses one in a hundred, and holds two, of which the staff allow one.
func verdict(p reply) (service string, staff bool) {
	switch last := (amountOf(p.Amount) + map[string]int64{"in": 10}[p.Direction]) % 100; last {
	case 3:
		return "refuse", false
	case 4, 5:
		return "hold", last == 4
	}
	return "allow", true
}

// review is the staff. They allow nothing of a customer who is to be blocked. Their note tells the judge what they decided on.
func (r *run) review(f *firm) {
	for ; !r.closed.Load(); time.Sleep(time.Second) {
		for _, review := range r.call(f, f.anyGateway(), "GET /v1/reviews?state=held&limit=200", nil).Reviews {
			_, allow := verdict(*review.Proposal)
			for i := range blocked {
				allow = allow && review.Proposal.Customer != f.customer(i)
			}
			go r.call(f, f.anyGateway(), "PUT /v1/reviews/"+review.ID+"/decision", object{"allow": allow, "note": review.Proposal.subject()})
		}
	}
}

// backEnd takes webhooks and screens, and fails one call in twenty. It refunds some remittances, under two keys at once.
func (r *run) backEnd(f *firm) http.HandlerFunc {
	return func(w http.ResponseWriter, q *http.Request) {
		signed := url.Values{"id": q.Header["Webhook-Id"], "at": q.Header["Webhook-Timestamp"], "by": q.Header["Webhook-Signature"]}
		e := record.Exchange{Node: f.Name, Path: "IN " + q.URL.Path + "#" + signed.Encode(), Began: record.Now(), Status: http.StatusOK}
		if e.Sent, _ = io.ReadAll(q.Body); !json.Valid(e.Sent) {
			return // Its gateway was killed.
		}
		events := batched(e.Sent)
		if events == nil {
			events = make([]reply, 1)
			json.Unmarshal(e.Sent, &events[0])
		}
		if f.deaf.Load() || !r.calm.Load() && rand.IntN(20) == 0 {
			e.Status = http.StatusServiceUnavailable
		}
		if q.URL.Path == "/screening" { // Even a failure says "allow", which must not count.
			service, _ := verdict(*events[0].Data)
			e.JSON = value(json.Marshal(object{"verdict": map[bool]string{true: service, false: "allow"}[e.Status == http.StatusOK]}))
		}
		for _, event := range events {
			if e.Status == http.StatusOK && event.Type == "remittance.received" && rand.IntN(8) == 0 && !r.calm.Load() {
				for range 2 {
					r.spawn(func() { r.order(f, "POST /v1/remittances/"+event.Data.Reference+"/refund", r.number(), object{}) })
				}
			}
		}
		r.record.Add(record.Entry{Exchange: &e})
		w.WriteHeader(e.Status)
		w.Write(e.JSON)
	}
}

// close lifts the blocks and tries to spend what they held, and more than the limit. Once nothing can be under way, it reads all the books.
func (r *run) close() {
	for _, f := range r.firms {
		r.block(f, false)
		for i := range blocked + 1 {
			for _, b := range r.insist(f, "GET /v1/customers/"+f.customer(i)+"/balances", nil).Balances {
				body := object{"from": f.customer(i), "to": protocol.Address(outsiderKey), "amount": b.Amount, "asset": b.Asset}
				r.spawn(func() { r.order(f, "POST /v1/payments", r.number(), body) })
			}
		}
	}
	r.await("the last orders had their answers", func() bool { return r.underWay.Load() == 0 })
	r.closed.Store(true)
	end := record.Now() + record.Micros(lifetime.Microseconds())
	r.awaitGateways("nothing was pending", func(s reply) bool { return s.closed() > end && s.Payments+s.Deposits+s.Webhooks == 0 })
	for _, f := range r.firms {
		for _, request := range f.lastQuestions {
			r.insist(f, request, nil)
		}
		for _, id := range r.customersOf(f) {
			r.insist(f, "GET /v1/customers/"+id+"/balances#last", nil)
			for page := r.insist(f, "GET /v1/customers/"+id+"/history?limit=100", nil); page.Next != ""; {
				page = r.insist(f, "GET /v1/customers/"+id+"/history?limit=100&cursor="+url.QueryEscape(page.Next), nil)
			}
		}
		value(r.network.Run("trellis", "gateway", "view-key", f.config, "--out", f.viewKey()))
		view := value(pg("psql", f.url+"books", "-At", "-c", "select customer, asset, amount from balances").Output())
		r.record.Add(record.Entry{Outcome: &record.Outcome{Of: ofView, Node: f.Name, Said: string(view)}})
		r.inspect(f, ofBooks, "gateway", "reconcile", f.config)
		r.inspect(f, ofAudit, "gateway", "audit", f.config)
		r.inspect(f, ofRecords, "gateway", "records", "--view-key", f.viewKey(), "--node", "http://"+f.Nodes[0].API)
		log.Print("the books of ", f.Name, " are read")
	}
}
