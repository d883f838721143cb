package main

import (
	"cmp"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"trellis/outside-check/check"
	"trellis/outside-check/record"
)

// shopper is a customer who is never blocked or limited, and is not `other`.
func (f *firm) shopper(other string) string {
	for {
		if id := f.customer(blocked + 1 + rand.IntN(*customers-blocked-1)); id != other {
			return id
		}
	}
}

// number gives an order its key, and by `amountFor` an amount that no other order has.
func (r *run) number() int64 {
	for {
		if n := r.numbers.Add(1); r.reserve(n) {
			return n
		}
	}
}

func (r *run) reserve(number int64) bool { _, was := r.taken.LoadOrStore(number, true); return !was }
func amountFor(number int64) string      { return cents(2*fee + number) }

// race starts each task at once or within three seconds, and waits for all.
func race(tasks ...func()) {
	var all sync.WaitGroup
	for _, task := range tasks {
		all.Add(1)
		time.AfterFunc(rand.N(3*time.Second)*time.Duration(rand.IntN(2)), func() { defer all.Done(); task() })
	}
	all.Wait()
}

// contest makes a request or a hold, and has rivals pay it while it expires or is ended. Then it asks for its fate.
func (r *run) contest(f *firm, path, ending string, body object, rivals func(made reply) []func()) {
	body["asset"], body["expires_in_s"] = "USD", []int{2, 4, 600, 600}[rand.IntN(4)]
	made := r.insist(f, "POST "+path+"#"+amountFor(r.number()), body)
	if made.ID == "" {
		return
	}
	end := func() { r.insist(f, "POST "+path+"/"+made.ID+ending, object{}) }
	race(append(rivals(made), []func(){end, func() {}}[rand.IntN(2)])...)
	end()
	r.askAtTheEnd(f, "GET "+path+"/"+made.ID+"#last")
}

func (r *run) askAtTheEnd(f *firm, request string) {
	f.lock.Lock()
	defer f.lock.Unlock()
	f.lastQuestions = append(f.lastQuestions, request)
}

func (r *run) invoice(f *firm) {
	shop, amount := f.shopper(""), amountFor(r.number())
	r.contest(f, "/v1/payment-requests", "/cancel", object{"to": shop, "amount": amount}, func(made reply) (rivals []func()) {
		for _, other := range r.firms {
			body := object{"from": other.shopper(shop), "qr": made.QR, "amount": amount, "asset": "USD"}
			rivals = append(rivals, func() { r.order(other, "POST /v1/payment-requests/pay", r.number(), body) })
		}
		return rivals
	})
}

// stay tries to capture less than the hold, all of it, and more.
func (r *run) stay(f *firm) {
	hotel, numbers := f.shopper(""), []int64{r.number(), r.number(), r.number()}
	r.contest(f, "/v1/holds", "/void", object{"from": f.shopper(hotel), "to": hotel, "amount": amountFor(numbers[1])}, func(made reply) (rivals []func()) {
		for _, n := range numbers {
			rivals = append(rivals, func() { r.order(f, "POST /v1/holds/"+made.ID+"/capture", n, object{"amount": amountFor(n)}) })
		}
		return rivals
	})
}

// returns pays a shop, which refunds three parts at once. Only two fit.
func (r *run) returns(f *firm) {
	other, parts := r.firms[rand.IntN(3)], []int64{r.number(), r.number(), r.number()}
	shop, whole := other.shopper(""), 2*fee+parts[1]+parts[2]
	path, body := "POST /v1/payments", object{"from": f.shopper(shop), "to": shop, "amount": amountFor(whole), "asset": "USD"}
	if !r.reserve(whole) {
		return
	} else if other != f {
		path, body["firm"] = "POST /v1/remittances", other.Name
	}
	paid := r.order(f, path, whole, body)
	if paid.Status != "confirmed" {
		return
	} else if other != f {
		paid.ID = paid.OnLedger[:32]
	}
	for _, n := range parts {
		r.spawn(func() { r.order(other, "POST /v1/incoming/"+paid.ID+"/refund", n, object{"amount": amountFor(n)}) })
	}
}

// link gives each payment of a request, each capture and each partial refund the parties that its route implies.
func (f *facts) link() {
	made := map[string]*call{}
	for _, c := range f.calls {
		if strings.HasPrefix(c.route, "POST ") && c.sent.To != "" && c.got.ID != "" {
			if made[c.got.ID] = c; c.got.Status == "confirmed" && c.route == "POST /v1/remittances" {
				made[c.got.OnLedger[:32]] = c
			}
		}
	}
	for _, c := range f.calls {
		switch {
		case c.sent.QR != "":
			c.of = made[strings.Split(c.sent.QR, "/")[1]]
			c.sent.To = c.of.sent.To
		case strings.HasSuffix(c.route, "/capture"):
			c.of = made[strings.Split(c.route, "/")[3]]
			c.sent.From, c.sent.To, c.sent.Asset = c.of.sent.From, c.of.sent.To, "USD"
		case strings.HasPrefix(c.route, "POST /v1/incoming/"):
			c.of = made[strings.Split(c.route, "/")[3]]
			c.sent.From, c.sent.To, c.sent.Asset = c.of.sent.To, c.of.sent.From, "USD"
		}
	}
}

func (r reply) isRequestOrHold() bool {
	return strings.HasPrefix(r.ID, "req_") || strings.HasPrefix(r.ID, "hold_")
}

// merchants holds the ledger to the four promises of docs/gateway/merchants.md, and every reply and event to the ledger.
func (t *trial) merchants() {
	paid, sums := map[string]int{}, map[string]int64{}
	promiseOf := func(id string) check.Promise {
		prefix, _, _ := strings.Cut(id, "_")
		return cmp.Or(map[string]check.Promise{"req": "requests", "hold": "holds"}[prefix], "part-refunds")
	}
	for m, w := range t.wishOf {
		if of := w.first.of; of != nil {
			id := of.got.ID
			paid[id]++
			sums[id] += w.amount
			t.Require(promiseOf(id), sums[id] <= amountOf(of.sent.Amount), "%d was paid for %v", sums[id], of)
			if of.got.isRequestOrHold() {
				t.Require(promiseOf(id), paid[id] == 1 && m.at <= record.Micros(of.got.Expires*1000), "%s paid it again or too late: %v", m.id, of)
			}
		}
	}
	fates, taken := map[string]string{}, map[string]bool{}
	for _, c := range t.calls {
		if c.key == "last" {
			t.Require("books", c.Status == 0 || c.Status == 200 || c.got.Retry, "it is gone: %v", c)
		}
		said := c.got
		if strings.HasPrefix(c.sent.Type, "payment_request.") || strings.HasPrefix(c.sent.Type, "hold.") {
			said = *c.sent.Data
			taken[said.ID] = taken[said.ID] || said.Status != "open" && c.Status == 200
		}
		if !said.isRequestOrHold() || c.key != "last" && (said.Status == "open" || said.Status == "") {
			continue
		}
		isTrue := (said.Status == "paid" || said.Status == "captured") == (paid[said.ID] > 0)
		t.Require(promiseOf(said.ID), isTrue && (fates[said.ID] == "" || fates[said.ID] == said.Status), "paid %d times, once %q, and now: %v", paid[said.ID], fates[said.ID], c)
		fates[said.ID] = said.Status
	}
	for id, fate := range fates {
		t.Counts[string(promiseOf(id))+": "+fate]++
		t.Require(promiseOf(id), taken[id], "no event says that %s is %s", id, fate)
	}
}
