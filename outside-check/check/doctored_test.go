package check

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"trellis/outside-check/protocol"
	"trellis/outside-check/record"
)

// specimen is the record of a real run, for one test to spoil. README.md says how it was made.
type specimen struct {
	*record.Record
	t *testing.T
}

var original = sync.OnceValues(func() (*record.Record, error) { return record.Read("testdata/record.jsonl.gz") })

func load(t *testing.T) specimen { return copyOf(t, original) }

// copyOf copies every part that a test changes in place.
func copyOf(t *testing.T, read func() (*record.Record, error)) specimen {
	shared, err := read()
	if err != nil {
		t.Fatal(err)
	}
	r := *shared
	r.Exchanges, r.Faults = slices.Clone(r.Exchanges), slices.Clone(r.Faults)
	r.Disks, r.Submissions = slices.Clone(r.Disks), slices.Clone(r.Submissions)
	for i := range r.Exchanges {
		r.Exchanges[i].Bytes = bytes.Clone(r.Exchanges[i].Bytes)
	}
	for i := range r.Submissions {
		r.Submissions[i].Lines = slices.Clone(r.Submissions[i].Lines)
	}
	return specimen{&r, t}
}

type exchange = record.Exchange

// last finds the latest exchange, with a node that was not lying, that has `path` in its path and `text` in its reply.
func (s specimen) last(path, text string, also ...func(*exchange) bool) *exchange {
	for i := range slices.Backward(s.Exchanges) {
		e := &s.Exchanges[i]
		if strings.Contains(e.Path, path) && (bytes.Contains(e.JSON, []byte(text)) || bytes.Contains(e.Bytes, []byte(text))) &&
			!(&judge{record: s.Record}).lied(e.Node, e.Began, e.Ended) && (also == nil || also[0](e)) {
			return e
		}
	}
	s.t.Fatalf("the record has no %s with %s", path, text)
	return nil
}

// firstPage matters because a wrong page after it counts against paging.
func firstPage(e *exchange) bool {
	return !strings.Contains(e.Path, "from=") && !strings.Contains(e.Path, "cursor=")
}

// longSubmission has several payments.
func (s specimen) longSubmission() *record.Submission {
	return &s.Submissions[slices.IndexFunc(s.Submissions, func(it record.Submission) bool {
		return it.Payments > 1 && !(&judge{record: s.Record}).lied(it.Node, it.Ended, it.Ended)
	})]
}

func (s specimen) retirement() *record.Fault {
	return &s.Faults[slices.IndexFunc(s.Faults, func(f record.Fault) bool { return f.Kind == record.RetiredKey })]
}

func (s specimen) drop(unwanted func(exchange) bool) {
	s.Exchanges = slices.DeleteFunc(s.Exchanges, unwanted)
}

// set changes the value at a dotted path in a reply.
func set(e *exchange, path string, value any) {
	var body any
	decoder := json.NewDecoder(bytes.NewReader(e.JSON))
	decoder.UseNumber()
	decoder.Decode(&body)
	at, steps := body, strings.Split(path, ".")
	for _, step := range steps[:len(steps)-1] {
		if at = at.(map[string]any)[step]; fmt.Sprintf("%T", at) == "[]interface {}" {
			at = at.([]any)[0]
		}
	}
	at.(map[string]any)[steps[len(steps)-1]] = value
	e.JSON, _ = json.Marshal(body)
}

// change sets a value in the last reply of some kind.
func change(path, text, field string, value any) func(specimen) {
	return func(s specimen) { set(s.last(path, text), field, value) }
}

// inLedger spoils the first ledger that `spoil` takes, which is shown the chain before it.
func inLedger(spoil func(*protocol.Ledger, *protocol.Chain) bool) func(specimen) {
	return func(s specimen) {
		chain, _ := protocol.NewChain(s.Setup.Network, s.last("genesis", "outside-check").Bytes, [][]byte{s.last("chunks", "").Bytes})
		for i, e := range s.Exchanges {
			var ledger protocol.Ledger
			if strings.HasSuffix(e.Path, "/raw") && protocol.Decode(bytes.Clone(e.Bytes), &ledger) == nil {
				if spoil(&ledger, chain) {
					s.Exchanges[i].Bytes = protocol.Encode(ledger)
					return
				}
				chain.Append(e.Bytes)
			}
		}
		s.t.Fatal("the record has no such ledger")
	}
}

func inHeader(spoil func(*protocol.Header)) func(specimen) {
	return inLedger(func(l *protocol.Ledger, _ *protocol.Chain) bool { spoil(&l.Header); return true })
}

// applyAnyway sets the bit of a well-signed payment that a ledger passed over for this reason.
func applyAnyway(reason string) func(specimen) {
	return inLedger(func(l *protocol.Ledger, c *protocol.Chain) bool {
		i := 0
		for _, batch := range l.Batches {
			payments, _ := protocol.ParsePayments(batch.Payments)
			for _, p := range payments {
				if faults := c.Faults(p, c.Tip(), c.Tip(), c.CloseTimeOf(l.Value)); faults != nil && faults[0].Reason == reason &&
					p.WellSigned(p.ID(c.Network)) {
					l.Results.Applied.Set(i)
					return true
				}
				i++
			}
		}
		return false
	})
}

func inEvidence(spoil func(a, b *protocol.Envelope)) func(specimen) {
	return func(s specimen) {
		e := s.last("/evidence", `"kind":"statements"`)
		var body struct{ Evidence []accusation }
		var proof protocol.Evidence
		json.Unmarshal(e.JSON, &body)
		raw, _ := hex.DecodeString(body.Evidence[0].Proof)
		protocol.Decode(raw, &proof)
		spoil(&proof.Statements.A, &proof.Statements.B)
		set(e, "evidence.proof", hex.EncodeToString(protocol.Encode(proof)))
	}
}

func isJoint(e *exchange) bool { return len(e.Sent) > 0 && e.Sent[0] == 2 }

const confirmed, submission = `"status":"confirmed"`, "/v1/payments?"

var zeros protocol.Hash

type doctoring struct {
	promise Promise
	what    string
	doctor  func(specimen)
}

var doctorings = []doctoring{
	{Agreement, "another header at a poll", change("/latest", "header", "header.state", zeros)},
	{Agreement, "another tip", change("/v1/node", `"state"`, "tip.value", zeros)},
	{Agreement, "another body at one node", func(s specimen) {
		s.last("/raw", "", func(e *exchange) bool { return e.Digest != nil }).Digest = &zeros
	}},
	{Durability, "confirmed in another ledger", change(submission, confirmed, "ledger", 1)},
	{Durability, "confirmed with other outputs", change(submission, confirmed, "first_output", 1)},
	{Durability, "confirmed but never applied", change(submission, `"status":"expired"`, "status", "confirmed")},
	{Durability, "a node ends without a ledger", func(s specimen) { s.last("/raw", "", func(e *exchange) bool { return e.Digest != nil }).Status = 0 }},
	{Durability, "a ledger that was served is gone", change("/v1/network", "charter", "as_of", 1_000_000)},
	{OnDisk, "the disk lacks a confirmed ledger", func(s specimen) {
		for i := range s.Disks {
			s.Disks[i].Ledgers--
		}
	}},
	{OnDisk, "the disk is unsound", func(s specimen) { s.Disks[0].Sound = false }},
	{SingleSpend, "a second spend is applied", applyAnyway("spent_input")},
	{Order, "a read goes backward", change("/v1/outputs/", "status", "as_of", 1)},
	{Order, "an answer goes backward", change(submission, `"status":"expired"`, "as_of", 1)},
	{Stall, "ledgers close across a cut", func(s specimen) {
		s.Faults = append(s.Faults, record.Fault{Kind: record.Cut, Nodes: []string{"west-1"}, From: s.Faults[0].From, Until: s.Faults[5].Until})
	}},
	{Ledgers, "another network", func(s specimen) { s.Setup.Network = zeros }},
	{Ledgers, "an altered first output", func(s specimen) { s.last("chunks", "").Bytes[40]++ }},
	{Ledgers, "a forged value", inLedger(func(l *protocol.Ledger, _ *protocol.Chain) bool { l.Value.Signature[0]++; return true })},
	{Ledgers, "an altered batch", inLedger(func(l *protocol.Ledger, _ *protocol.Chain) bool {
		if len(l.Batches) > 0 {
			l.Batches[0].Number++
		}
		return len(l.Batches) > 0
	})},
	{Rules, "an expired payment is applied", applyAnyway("expired")},
	{Rules, "a valid payment is passed over", inLedger(func(l *protocol.Ledger, _ *protocol.Chain) bool {
		clear(l.Results.Applied)
		return l.Header.ConfirmedCount > 0
	})},
	{Rules, "a fresh batch is left out", inLedger(func(l *protocol.Ledger, _ *protocol.Chain) bool {
		if len(l.Batches) == 0 {
			return false
		}
		clear(l.Results.Taken)
		l.Batches, l.Results.Applied = nil, nil
		return true
	})},
	{Rules, "a stale entry is taken again", inLedger(func(l *protocol.Ledger, _ *protocol.Chain) bool {
		for i := range l.Manifest {
			l.Results.Taken.Set(i)
		}
		return len(l.Batches) < len(l.Manifest)
	})},
	{Headers, "a wrong close time", inHeader(func(h *protocol.Header) { h.CloseTime++ })},
	{Headers, "a wrong state hash", inHeader(func(h *protocol.Header) { h.State[0]++ })},
	{Headers, "a wrong Merkle root", inHeader(func(h *protocol.Header) { h.Confirmed[0]++ })},
	{Headers, "a wrong trust map", inHeader(func(h *protocol.Header) { h.TrustMap[0]++ })},
	{FinalAnswers, "an applied payment is called rejected", change(submission, confirmed, "status", "rejected")},
	{FinalAnswers, "an applied payment is called expired", change(submission, confirmed, "status", "expired")},
	{Reasons, "a false reason", func(s specimen) {
		// Of a payment with several signers, both reasons may be true.
		set(s.last(submission, `"reason":"spent_input"`, func(e *exchange) bool { return e.Sent[4] == 1 }), "rejection.reason", "wrong_owner")
	}},
	{Reasons, "expired too soon", change(submission, `"status":"expired"`, "as_of", 0)},
	{Reasons, "a reason that need not last", func(s specimen) {
		e := s.last(submission, "output 1099511627776 does not exist")
		set(e, "status", "rejected")
		set(e, "rejection", map[string]any{"reason": "unknown_input", "input": uint64(1) << 40})
	}},
	{BadBytes, "a damaged copy spoils the real payment", func(s specimen) {
		e := s.last(submission, confirmed)
		e.Status, e.JSON = 400, []byte(`{"code":"bad_signature","retry":false}`)
	}},
	{BadBytes, "malformed bytes get an answer", func(s specimen) { s.last(submission, confirmed).Sent = []byte{1} }},
	{TryLater, "a confirmed payment is put off", func(s specimen) {
		e := s.last(submission, confirmed, func(e *exchange) bool { return e.Ended-e.Began > 100_000 })
		set(e, "status", "try_later")
		set(e, "reason", "overloaded")
	}},
	{TryLater, "a confirmed payment is called pending", func(s specimen) {
		set(s.last(submission, confirmed, func(e *exchange) bool { return e.Ended-e.Began > 100_000 }), "status", "pending")
	}},
	{TryLater, "a reason of its own", change(submission, `"status":"try_later"`, "reason", "tired")},
	{TryLater, "a node that is not in sync names a ledger", change(submission, `"reason":"not_in_sync"`, "as_of", 0)},
	{Submissions, "a payment gets no line", func(s specimen) { s.longSubmission().Lines = s.longSubmission().Lines[1:] }},
	{Submissions, "a payment gets another's line", func(s specimen) { s.longSubmission().Lines[0] = s.longSubmission().Lines[1] }},
	{Paging, "next skips an output", change("/outputs?", `"next":1`, "next", 1<<40)},
	{Paging, "a later page of outputs is empty", change("/outputs?limit=3&from", "number", "outputs", []any{})},
	{Paging, "a later page of history is empty", change("&cursor=", "movements", "entries", []any{})},
	{Paging, "history ends too soon", change("/history", `"more":true`, "more", false)},
	{Paging, "a cursor means two things", func(s specimen) {
		e := s.last("/history?limit=2", `"more":true`)
		var body historyPage
		json.Unmarshal(e.JSON, &body)
		set(e, "entries.cursor", body.Entries[1].Cursor)
	}},
	{Paging, "a ledger's payments end too soon", change("/payments?limit", `"next":3`, "next", nil)},
	{Paging, "a wrong page of headers", change("/v1/ledgers?", "sequence", "headers.state", zeros)},
	{Reads, "a wrong trust map", change("/trust-map", "firms", "firms.admin", zeros)},
	{Reads, "a route never answers", func(s specimen) { s.drop(func(e exchange) bool { return strings.Contains(e.Path, "/balances") }) }},
	{TrustEdits, "another edit is shown", change("/trust/changes", "seals", "changes.edit.firm", "north")},
	{TrustEdits, "a node never lists the changes", func(s specimen) { s.last("/trust/changes", "seals").Status = 0 }},
	{Members, "a key stays", func(s specimen) {
		s.Faults = append(s.Faults, record.Fault{Kind: record.NewKey, Nodes: []string{"west-1"}})
	}},
	{Members, "a validator stays one", func(s specimen) {
		s.Faults = append(s.Faults, record.Fault{Kind: record.Demotion, Nodes: []string{"west-1"}})
	}},
	{Members, "a retired key reads on", func(s specimen) {
		f := s.retirement()
		set(s.last("/v1/node", "applied", func(e *exchange) bool { return e.Node == f.Nodes[0] && e.Ended < f.Until }), "applied", 1_000_000)
	}},
	{Members, "a retired key is stopped too soon to tell", func(s specimen) { s.retirement().Until = s.retirement().From }},
	{Indexes, "a node with indexes does not know", func(s specimen) {
		set(s.last(submission, confirmed, func(e *exchange) bool { return slices.Contains(s.Setup.Indexed, e.Node) }), "status", "unknown")
	}},
	{Reads, "a wrong balance", change("/balances", "amount", "balances.amount", "7")},
	{Reads, "a wrong list of outputs", func(s specimen) { set(s.last("/outputs?", "number", firstPage), "outputs", []any{}) }},
	{Reads, "a wrong history", func(s specimen) { set(s.last("/history", "movements", firstPage), "entries.movements.received", "7") }},
	{Reads, "a wrong statement", func(s specimen) { s.last("/statement", "closing").Bytes = nil }},
	{Reads, "a spent output is called unspent", change("/v1/outputs/", `"spent"`, "status", "unspent")},
	{Reads, "a wrong supply", change("/v1/network", "charter", "assets.supply", "7")},
	{Reads, "wrong details", change("/details", "inputs", "payment.outputs.amount", "7")},
	{Reads, "a wrong page of payments", func(s specimen) { set(s.last("/payments?limit", "inputs", firstPage), "payments.id", zeros) }},
	{Streams, "a gap", func(s specimen) { s.last("/stream", `"sequence":2,`).Status = 0 }},
	{Receipts, "too few seals", change("/receipt", "seals", "receipt.seals", []any{})},
	{Receipts, "other outputs", change("/receipt", "seals", "receipt.first_output", 1)},
	{Receipts, "none to be had", func(s specimen) { s.drop(func(e exchange) bool { return strings.Contains(e.Path, "/receipt") }) }},
	{TrustEdits, "a change is hidden", change("/trust/changes", "seals", "changes", []any{})},
	{TrustEdits, "a change is not proved", change("/trust/changes", "seals", "changes.seals", []any{})},
	{Evidence, "an honest node is accused", func(s specimen) {
		s.Faults = slices.DeleteFunc(s.Faults, func(f record.Fault) bool { return strings.HasPrefix(f.Kind, record.Lie) })
		set(s.last("/evidence", "evidence"), "evidence", []any{map[string]any{"liar": zeros}})
	}},
	{Evidence, "a proof has a forged signature", inEvidence(func(a, b *protocol.Envelope) { b.Signature[0]++ })},
	{Evidence, "a proof has one statement twice", inEvidence(func(a, b *protocol.Envelope) { *b = *a })},
	{Spans, "a payment outside its spans is confirmed", func(s specimen) {
		set(s.last(submission, `"wrong_owner"`, isJoint), "status", "confirmed")
	}},
	{Spans, "no joint address is spent", func(s specimen) { s.drop(func(e exchange) bool { return isJoint(&e) }) }},
	{Motions, "a node takes the motion that was kept back", func(s specimen) {
		e := s.last("/trust/edits", "bad_edit")
		e.Status, e.JSON = 200, []byte("{}")
	}},
	{Motions, "another rulebook is shown", change("/rulebook", "seals", "sealed.rulebook.charter.protocol", 3)},
	{Motions, "the rulebook is not proved", change("/rulebook", "seals", "sealed.seals", []any{})},
	{Motions, "the pace is not the one that was asked for", func(s specimen) { s.Setup.LedgerMs = 500 }},
	{HandOn, "a watcher without validators refuses", func(s specimen) {
		f := s.Faults[slices.IndexFunc(s.Faults, func(f record.Fault) bool { return f.Kind == record.Alone })]
		s.rewrite(during(f), confirmed, `"status":"try_later","reason":"no_validator"`)
	}},
	{Replies, "an answer about another id", change(submission, confirmed, "id", zeros)},
	{Replies, "a read that names no ledger", change("/balances", "amount", "as_of", nil)},
	{Replies, "a passing error is called lasting", change("", `"code":"try_later"`, "retry", false)},
	{Progress, "a node does not come back", func(s specimen) { s.Overdue = []string{"west-1 is back"} }},
	{Progress, "a payment gets no final answer", func(s specimen) {
		reply, _ := s.last(submission, confirmed).Reply()
		for i, e := range s.Exchanges {
			if bytes.Contains(e.JSON, []byte(reply.ID.String())) {
				s.Exchanges[i].Status = 0
			}
		}
	}},
}

func TestTheRecordAsItWasMadePasses(t *testing.T) {
	if report := Judge(load(t).Record); !report.Passed() {
		t.Fatal(report)
	}
}

func TestARecordWithoutFaultsDoesNotPass(t *testing.T) {
	s := load(t)
	s.Faults = slices.DeleteFunc(s.Faults, func(f record.Fault) bool { return !strings.HasPrefix(f.Kind, record.Lie) })
	if report := Judge(s.Record); report.Passed() || report.Tested[Stall] > 0 {
		t.Fatal(report)
	}
}

func TestEachDoctoredRecordBreaksItsPromise(t *testing.T) {
	untried := slices.Clone(Promises)
	for _, d := range slices.Concat(doctorings, doctoringsOfCuts) {
		untried = slices.DeleteFunc(untried, func(p Promise) bool { return p == d.promise })
		t.Run(fmt.Sprint(d.promise, ": ", d.what), func(t *testing.T) {
			t.Parallel()
			s := load(t)
			d.doctor(s)
			if report := Judge(s.Record); report.Passed() || len(report.Broken[d.promise]) == 0 {
				t.Fatal(report)
			}
		})
	}
	if len(untried) > 0 {
		t.Errorf("no record is doctored to break %v", untried)
	}
}
