package check

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"trellis/outside-check/protocol"
	"trellis/outside-check/record"
)

const stalled = `"reason":"stalled"`

// attended is the last such cut of one validator.
func (s specimen) attended(kind string) record.Fault {
	for _, f := range slices.Backward(s.Faults) {
		if f.Attended && f.Kind == kind && len(f.Nodes) == 1 && !strings.Contains(f.Nodes[0], "-w") {
			return f
		}
	}
	s.t.Fatalf("the record has no attended %s", kind)
	return record.Fault{}
}

// calmAnswer is one about a payment, ten seconds after any fault that struck a node, from a node whose ledgers came on time.
func (s specimen) calmAnswer() *exchange {
	j := newJudge(s.Record)
	j.listen()
	j.replay()
	arrivals := j.arrivals()
	for _, h := range j.heard {
		isNear := func(f record.Fault) bool {
			return slices.Contains(f.Nodes, h.Node) && f.Began <= h.Ended && h.Ended <= f.Until+10_000*millisecond
		}
		if h.Sent != nil && h.reply.AsOf != nil && !h.stalled() && j.onTime(arrivals[h.Node], h.Ended) && !slices.ContainsFunc(s.Faults, isNear) {
			return h.Exchange
		}
	}
	s.t.Fatal("the record has no calm moment")
	return nil
}

func during(f record.Fault) func(*exchange) bool {
	return func(e *exchange) bool { return e.Node == f.Nodes[0] && f.From < e.Ended && e.Ended < f.Until }
}

func (s specimen) rewrite(which func(*exchange) bool, old, new string) {
	for i := range s.Exchanges {
		if e := &s.Exchanges[i]; which(e) && e.JSON != nil {
			e.JSON = bytes.ReplaceAll(e.JSON, []byte(old), []byte(new))
		}
	}
}

// neverSaysStalled also rewrites the answers to requests that waited during the cut and ended just after it, since those count.
func neverSaysStalled(kind string) func(specimen) {
	return func(s specimen) {
		f := s.attended(kind)
		overlaps := func(e *exchange) bool { return e.Node == f.Nodes[0] && f.From < e.Ended && e.Began < f.Until }
		s.rewrite(overlaps, stalled, `"reason":"overloaded"`)
	}
}

// atWatcher picks the replies of a watcher that is cut off alone.
func (s specimen) atWatcher() func(*exchange) bool {
	return during(s.Faults[slices.IndexFunc(s.Faults, func(f record.Fault) bool { return f.Attended && strings.Contains(f.Nodes[0], "-w") })])
}

// leftWaiting has one request wait until the cut ends, under a bound that all the true answers meet.
func leftWaiting(path string) func(specimen) {
	return func(s specimen) {
		i := slices.IndexFunc(s.Faults, func(f record.Fault) bool { return f.Attended })
		f := s.Faults[i]
		s.Faults = slices.DeleteFunc(s.Faults, func(other record.Fault) bool { return other.Attended && other.From != f.From })
		if s.Setup.CutOffWithin = 2 * time.Second; len(Judge(s.Record).Broken[CutOff]) > 0 {
			s.t.Fatal("the bound is too tight for the true record")
		}
		s.last(path, stalled, func(e *exchange) bool { return during(f)(e) && e.Began < f.From+300*millisecond }).Ended = f.Until
	}
}

func (s specimen) rest() *record.Fault {
	return &s.Faults[slices.IndexFunc(s.Faults, func(f record.Fault) bool { return f.Kind == record.Rest })]
}

func (s specimen) firstAfterRest() *exchange {
	return s.last(submission, confirmed, func(e *exchange) bool { return during(*s.rest())(e) && e.Path != submission+"wait_ms=5000" })
}

func isSilent(e *exchange) bool { return e.Silent }

var doctoringsOfCuts = []doctoring{
	{CutOff, "a node that is cut off never says so", neverSaysStalled(record.Cut)},
	{CutOff, "a node that is not heard never says so", neverSaysStalled(record.OneWayCut)},
	{CutOff, "a watcher only ever says that it has no validator", func(s specimen) { s.rewrite(s.atWatcher(), stalled, `"reason":"no_validator"`) }},
	{CutOff, "a watcher says that to one waiting request", func(s specimen) {
		set(s.last("/v1/payments/", stalled, waitedByID(s.atWatcher())), "reason", "no_validator")
	}},
	{CutOff, "a payment is left waiting", leftWaiting("/v1/payments?")},
	{CutOff, "a submission is left waiting", leftWaiting("/v1/submissions?")},
	{CutOff, "a request by id is left waiting", leftWaiting("/v1/payments/")},
	{CutOff, "a node does not serve again", func(s specimen) {
		f := s.attended(record.Cut)
		s.rewrite(func(e *exchange) bool { return e.Node == f.Nodes[0] && e.Began > f.Until }, confirmed, `"status":"try_later",`+stalled)
	}},
	{Kept, "a payment is forgotten", func(s specimen) {
		f := s.attended(record.Cut)
		set(s.last("/v1/payments/"+s.sentAway(f), `"pending"`, askedAgain(f)), "status", "unknown")
	}},
	{Kept, "a request by id is turned away when it asks again", func(s specimen) {
		s.rewrite(askedAgain(s.attended(record.OneWayCut)), `"status":"pending"`, `"status":"try_later",`+stalled)
	}},
	{Kept, "a client who sends a payment again is told to wait", func(s specimen) {
		s.rewrite(askedAgain(s.attended(record.OneWayCut)), `"status":"try_later",`+stalled, `"status":"pending"`)
	}},
	{Kept, "a payment that was kept reaches no ledger", func(s specimen) {
		e := s.last("/v1/payments", s.sentAway(s.attended(record.Cut)), func(e *exchange) bool { return e.Sent != nil })
		s.replacePayment(e.Sent)
	}},
	{NotCutOff, "a node that no fault touches says that it is cut off", func(s specimen) {
		e := s.calmAnswer()
		set(e, "status", "try_later")
		set(e, "reason", "stalled")
	}},
	{Rest, "an idle node is not ready", func(s specimen) { s.last("/ready", "").Status = 503 }},
	{Rest, "an idle node takes the quiet for a stall", func(s specimen) {
		e := s.firstAfterRest()
		set(e, "status", "try_later")
		set(e, "reason", "stalled")
	}},
	{Rest, "a payment waits for the idle network's next ledger", func(s specimen) {
		e := s.firstAfterRest()
		e.Ended += 4000 * millisecond
		s.rest().Until = e.Ended
	}},
	{CutOff, "an idle node does not notice its cut", func(s specimen) {
		f := &s.Faults[len(s.Faults)-1]
		e := s.last(submission, stalled, during(*f))
		e.Ended, f.Until = e.Began+5000*millisecond, e.Began+5001*millisecond
	}},
	{CutOff, "an idle node is never cut off", func(s specimen) {
		s.rewrite(during(s.Faults[len(s.Faults)-1]), stalled, `"reason":"overloaded"`)
	}},
	{Retries, "unmarked retries are put off for good", func(s specimen) { s.rewrite(isSilent, confirmed, `"status":"pending"`) }},
	{Retries, "an unmarked retry is refused", func(s specimen) {
		for i := range s.Exchanges {
			if e := &s.Exchanges[i]; e.Silent && e.Ended-e.Began < 20*millisecond {
				e.Status, e.JSON = 400, []byte(`{"code":"bad_request","retry":false}`)
			}
		}
	}},
	{Seeds, "a seed outside the map is sent payments", func(s specimen) {
		e := s.last("/metrics", "trellis_received_bytes")
		e.Bytes = fmt.Appendf(e.Bytes, "trellis_received_bytes_total{channel=\"lanes\"} 4000\n")
	}},
	{Seeds, "a seed outside the map hears votes", func(s specimen) {
		f := s.retirement()
		set(s.last("/v1/node", "present", during(*f)), "present", []string{"west-1"})
	}},
	{Seeds, "nobody looks", func(s specimen) { s.last("/metrics", "trellis_received_bytes").Status = 0 }},
}

// sentAway is the id of a payment that the node had called pending, and whose client it then sent away.
func (s specimen) sentAway(f record.Fault) string {
	reply, _ := s.last("/v1/payments/", stalled, waitedByID(during(f))).Reply()
	return reply.ID.String()
}

func waitedByID(also func(*exchange) bool) func(*exchange) bool {
	return func(e *exchange) bool {
		return also(e) && strings.Contains(e.Path, "wait_ms") && e.Ended-e.Began > 500*millisecond
	}
}

// askedAgain picks the requests made in a cut after the clients had stopped paying.
func askedAgain(f record.Fault) func(*exchange) bool {
	return func(e *exchange) bool {
		return during(f)(e) && e.Began > f.From+2000*millisecond && !strings.Contains(e.Path, "wait_ms")
	}
}

// replacePayment makes every request and reply about a payment be about another, which a key of small order has signed.
func (s specimen) replacePayment(sent []byte) {
	p, _ := protocol.ParsePayment(sent)
	old := p.ID(s.Setup.Network).String()
	p.Signers, p.Signatures = []protocol.Key{{}}, []protocol.Signature{{1}}
	new := p.ID(s.Setup.Network).String()
	s.rewrite(func(*exchange) bool { return true }, old, new)
	for i := range s.Exchanges {
		e := &s.Exchanges[i]
		if e.Path = strings.ReplaceAll(e.Path, old, new); bytes.Equal(e.Sent, sent) {
			e.Sent = p.Bytes()
		}
	}
}
