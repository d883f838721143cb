package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

func isFinalOrder(r reply) bool {
	return slices.Contains([]string{"completed", "rejected", "cancelled", "expired", "failed"}, r.Status)
}

// moves counts the credits and debits of an amount in a customer's history.
func (g *gateway) moves(id, amount string) (found int) {
	for _, entry := range g.insist("GET /v1/customers/"+id+"/history?limit=100", nil).Entries {
		if strings.TrimPrefix(entry.Amount, "-") == amount {
			found++
		}
	}
	return found
}

// Firm a places fundings, two for each bank reference, and redemptions with the issuer b. A copy with books of its own runs beside each
// gateway. Completions, rejections and cancellations race, while both gateways are put back to old images again and again.
func treasuryOrdersArePaidOnce(t *trial) {
	a, b, c, d := t.begin()
	firm := t.gateway(a, url(a), withSetting(partnership(a, b, ""), "treasury_customers = ['float']"))
	issuer := t.gateway(b, url(b), withSetting(partnership(b, a, ""), "reserve_customer = 'reserve'"))
	together(firm.open, issuer.open)
	const funds = 10_000_00
	t.pay(c, firm.create("float", object{"name": "Float"}), usd, funds)
	t.pay(c, issuer.create("reserve", object{"name": "Reserve"}), usd, funds)
	t.awaitBooks(firm, issuer)
	firms, issuers := []*gateway{firm, firm.clone(a, c, url(c))}, []*gateway{issuer, issuer.clone(b, d, url(d))}
	restores := []func(){firm.takeImage(), issuer.takeImage()}

	var finals sync.Map
	call := func(at []*gateway, request string, body any) reply {
		r := at[rand.IntN(len(at))].insist(request, body)
		if isFinalOrder(r) {
			before, _ := finals.LoadOrStore(r.ID, r.Status)
			require(r.Status == before, "an order that was %s is now %v", before, r)
		}
		return r
	}
	const orders = "/v1/treasury/orders"
	var gained, ended atomic.Int64
	var funded sync.Map
	var lock sync.Mutex
	outcomes := map[string]int{}
	var tasks []func()
	for i := range int64(60) {
		tasks = append(tasks, func() {
			defer ended.Add(1)
			time.Sleep(rand.N(10 * time.Second))
			kind, units := []string{"funding", "funding", "redemption"}[i%3], 10_00+i
			amount, reference := cents(uint64(units)), fmt.Sprint(kind, "-", i/3)
			body := object{"kind": kind, "issuer": "b", "customer": "float", "amount": amount, "asset": "USD", "bank_reference": reference}
			var own, again reply
			request := "POST " + orders + "#" + amount
			together(func() { own = firms[0].insist(request, body) }, func() { again = firms[1].insist(request, body) })
			require(own.ID == again.ID && own.Code == again.Code, "one key got %v and %v", own, again)
			status, theirs := own.Code, ""
			if cancels := rand.IntN(4) == 0; own.ID != "" {
				at := rand.IntN(2)
				status = await("an order had ended", func() reply {
					time.Sleep(rand.N(500 * time.Millisecond))
					asked := issuers[rand.IntN(2)]
					var racing []func()
					for _, o := range asked.insist("GET "+orders+"?bank_reference="+reference, nil).Orders {
						if o.Amount != amount {
							continue
						}
						theirs = o.ID
						require(kind == "funding" || asked.moves("reserve", amount) > 0, "the issuer heard of the redemption of %s before it had the money", amount)
						for range 2 {
							path := orders + "/" + o.ID + []string{"/complete", "/complete", "/reject"}[rand.IntN(3)]
							racing = append(racing, func() { call(issuers, "POST "+path, object{"note": "FT1"}) })
						}
					}
					if cancels {
						racing = append(racing, func() { call(firms, "POST "+orders+"/"+own.ID+"/cancel", object{}) })
					}
					together(racing...)
					return call(firms[at:at+1], "GET "+orders+"/"+own.ID, nil)
				}, isFinalOrder).Status
				due := map[string]int{"funding completed": 1, "redemption completed": 1, "redemption rejected": 2}[kind+" "+status]
				found := firms[at].moves("float", amount)
				require(found == due, "a %s of %s is %s, and its money has moved %d times", kind, amount, status, found)
			}
			if theirs != "" {
				r := await("the issuer's order had ended", func() reply { return call(issuers, "GET "+orders+"/"+theirs, nil) }, isFinalOrder)
				require((r.Status == "completed") == (status == "completed"), "the firm says %s, and the issuer %v", status, r)
			}
			if status == "completed" {
				_, twice := funded.LoadOrStore(reference, true)
				require(!twice, "the bank reference %s was paid twice", reference)
				gained.Add(map[string]int64{"funding": units, "redemption": -units}[kind])
			}
			lock.Lock()
			defer lock.Unlock()
			outcomes[kind+" "+status]++
		})
	}
	all, restored := int64(len(tasks)), 0
	together(append(tasks, func() {
		for ; restored < 8 && ended.Load() < all; restored++ {
			time.Sleep(time.Second + rand.N(2*time.Second))
			restores[restored%2]()
		}
	})...)
	t.note("%d restores; %v", restored, outcomes)
	staged(outcomes["funding completed"] > 0 && outcomes["redemption completed"] > 0, "too few orders were completed")

	together(restores...)
	time.Sleep(lifetime / 4) // For a payment that restored books might still make.
	t.awaitBooks(slices.Concat(firms, issuers)...)
	for id, status := range finals.Range {
		knowing := 0
		for _, g := range slices.Concat(firms, issuers) {
			for _, o := range g.insist("GET "+orders+"?limit=100", nil).Orders {
				if o.ID == id && o.Status == status {
					knowing++
				}
			}
		}
		require(knowing == 2, "%s was %s, and %d of its firm's two gateways now say so", id, status, knowing)
	}
	for i := range 2 {
		firms[i].requireBalance("float", "USD", uint64(funds+gained.Load()), "in the end")
		issuers[i].requireBalance("reserve", "USD", uint64(funds-gained.Load()), "in the end")
	}
	firm.reconciles()
	issuer.reconciles()
}
