package main

import (
	"encoding/json"
	"net/http"
	"time"
)

// The field of POST /v1/orders that stands for each single route.
var bulkField = map[string]string{"POST /v1/payments": "payment", "POST /v1/remittances": "remittance"}

type bulkOrder struct {
	order  object
	status int
	answer []byte
	done   chan struct{}
}

// inBulk sends an order with all others that come within 50 ms, and gives its part of the reply as if it had been sent alone.
func (p *program) inBulk(f *firm, order object) (status int, answer []byte) {
	own := &bulkOrder{order: order, done: make(chan struct{})}
	p.lock.Lock()
	if p.gathered = append(p.gathered, own); len(p.gathered) == 1 {
		time.AfterFunc(50*time.Millisecond, func() { p.sendGathered(f) })
	}
	p.lock.Unlock()
	<-own.done
	return own.status, own.answer
}

func (p *program) sendGathered(f *firm) {
	p.lock.Lock()
	all := p.gathered
	p.gathered = nil
	p.lock.Unlock()
	var orders []object
	for _, o := range all {
		orders = append(orders, o.order)
	}
	status, text := p.send(f, "POST /v1/orders", value(json.Marshal(object{"orders": orders})))
	var whole struct {
		Answers []struct{ Payment, Error json.RawMessage }
	}
	json.Unmarshal(text, &whole)
	for i, o := range all {
		if o.status, o.answer = status, text; status == http.StatusOK {
			if o.answer = whole.Answers[i].Payment; o.answer == nil {
				o.status, o.answer = http.StatusUnprocessableEntity, whole.Answers[i].Error
			}
		}
		close(o.done)
	}
}
