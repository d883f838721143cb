package check

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"testing"

	"trellis/outside-check/protocol"
	"trellis/outside-check/record"
)

var withAccounts = sync.OnceValues(func() (*record.Record, error) { return record.Read("testdata/accounts.jsonl.gz") })

// judgeAccounts has the checks that need no more of a record than that specimen has.
func judgeAccounts(s specimen) *Report {
	j := newJudge(s.Record)
	if j.listen(); j.replay() {
		j.answers()
		j.proofs()
	}
	j.accounts()
	return j.Report
}

// inEvents rewrites the events of the first ledger that has one which `wanted` takes.
func inEvents(wanted func(protocol.Happening) bool, spoil func(protocol.Event) []protocol.Event) func(specimen) {
	return inLedger(func(l *protocol.Ledger, _ *protocol.Chain) bool {
		_, events, _ := l.AppliedAndEvents()
		i := slices.IndexFunc(events, func(e protocol.Event) bool { return wanted(e.What) })
		if i >= 0 {
			bits := l.Results.Applied[:len(l.Results.Applied)-len(protocol.EndToEnd(events))]
			l.Results.Applied = slices.Concat(bits, protocol.EndToEnd(slices.Concat(events[:i], spoil(events[i]), events[i+1:])))
		}
		return i >= 0
	})
}

// inAppend rewrites the first accepted append that `spoil` takes.
func inAppend(spoil func(*protocol.Payment, *protocol.Append) bool) func(specimen) {
	return inLedger(func(l *protocol.Ledger, _ *protocol.Chain) bool {
		applied, _, _ := l.AppliedAndEvents()
		for _, p := range applied {
			if action, honest := p.Action(), p.Bytes(); action != nil && action.Act.Append != nil && spoil(p, action.Act.Append) {
				p.Later.Extension = protocol.Encode(*action)
				for i := range l.Batches {
					l.Batches[i].Payments = bytes.ReplaceAll(l.Batches[i].Payments, honest, p.Bytes())
				}
				return true
			}
		}
		return false
	})
}

func isSettled(what protocol.Happening) bool { return what.Settled != nil }

func isLapse(what protocol.Happening) bool {
	return what.Ended != nil && what.Ended.Outcome == protocol.Lapsed
}

func twice(e protocol.Event) []protocol.Event { return []protocol.Event{e, e} }

func never(protocol.Event) []protocol.Event { return nil }

// settleAlone has a ledger settle a transfer between accounts as soon as it is initiated, when no other party has had a say.
func settleAlone(l *protocol.Ledger, c *protocol.Chain) bool {
	applied, events, _ := l.AppliedAndEvents()
	if len(applied) != 1 || len(events) > 0 || applied[0].Action() == nil || applied[0].Action().Act.Append == nil {
		return false
	}
	for _, transfer := range applied[0].Action().Transfers(applied[0].ID(c.Network)) {
		l.Results.Applied = slices.Concat(l.Results.Applied, protocol.Encode(protocol.Event{After: 1, What: protocol.Happening{Settled: transfer.Payment()}}))
		return true
	}
	return false
}

func isTransfer(e *exchange) bool {
	p, _ := protocol.ParsePayment(e.Sent)
	return p != nil && p.IsTransfer()
}

func isAction(e *exchange) bool { return len(e.Sent) > 0 && e.Sent[0] == 4 }

// Each must also be caught for the reason that `words` gives, since one spoiled ledger breaks much that follows it.
var doctoringsOfAccounts = []struct {
	doctoring
	words string
}{
	{doctoring{Transfers, "a transfer settles twice", inEvents(isSettled, twice)}, "again"},
	{doctoring{Transfers, "a transfer settles without a party", inLedger(settleAlone)}, "settled of transfer"},
	{doctoring{Transfers, "a transfer settles with other moves", inEvents(isSettled, func(e protocol.Event) []protocol.Event {
		transfer := e.What.Settled.Transfer()
		transfer.Terms.Moves[0].Amount++
		return []protocol.Event{{After: e.After, What: protocol.Happening{Settled: transfer.Payment()}}}
	})}, "no append initiated it"},
	{doctoring{Transfers, "an entry gets no result", inEvents(isLapse, never)}, "never got a result"},
	{doctoring{Transfers, "an entry gets two results", inEvents(isLapse, twice)}, "no open consent"},
	{doctoring{Rules, "an output to an account is not credited", inEvents(func(what protocol.Happening) bool { return what.Credited != nil }, never)}, "events"},
	{doctoring{Appends, "an order is decided twice", inAppend(func(_ *protocol.Payment, a *protocol.Append) bool {
		a.Records = record.Deciding(0, 0)
		return a.Basis.Count > 20
	})}, "both decide order 0"},
	{doctoring{Appends, "another key signs an append", inAppend(func(p *protocol.Payment, _ *protocol.Append) bool {
		p.Signers[0] = zeros
		return true
	})}, "did not sign"},
	{doctoring{Appends, "no stale copy is ever refused", func(s specimen) {
		s.drop(func(e exchange) bool { return strings.Contains(string(e.JSON), `"reason":"conflict"`) })
	}}, "has none"},
	{doctoring{FinalAnswers, "a settled transfer is called expired", func(s specimen) {
		set(s.last(submission, confirmed, isTransfer), "status", "expired")
	}}, "a ledger applied it"},
	{doctoring{FinalAnswers, "an accepted append is called rejected", func(s specimen) {
		set(s.last(submission, confirmed, isAction), "status", "rejected")
	}}, "a ledger applied it"},
	{doctoring{Receipts, "a transfer's receipt gives other outputs", func(s specimen) {
		set(s.last("/receipt", `"payment":"AgA`), "receipt.first_output", 1)
	}}, "path"},
	{doctoring{Reads, "sealed accounts leave one out", change("/sealed-accounts", "seals", "sealed.accounts", "00000000")}, "other accounts"},
	{doctoring{Reads, "sealed accounts have no seals", change("/sealed-accounts", "seals", "sealed.seals", []any{})}, "prove nothing"},
	{doctoring{Reasons, "a conflict with an append that is none", change(submission, `"reason":"conflict"`, "rejection.append", 0)}, "bear"},
}

func TestTheRecordOfAccountsAsItWasMadePasses(t *testing.T) {
	if report := judgeAccounts(copyOf(t, withAccounts)); len(report.Broken) > 0 {
		t.Fatal(report.Broken)
	}
}

func TestEachDoctoredRecordOfAccountsBreaksItsPromise(t *testing.T) {
	for _, d := range doctoringsOfAccounts {
		t.Run(d.what, func(t *testing.T) {
			t.Parallel()
			s := copyOf(t, withAccounts)
			d.doctor(s)
			if broken := judgeAccounts(s).Broken; !strings.Contains(strings.Join(broken[d.promise], "\n"), d.words) {
				t.Fatal(broken)
			}
		})
	}
}

func TestARunWhoseAccountsDidNothingDoesNotPass(t *testing.T) {
	s := load(t)
	s.Setup.Accounts = true
	if report := Judge(s.Record); report.Passed() || len(report.Broken[Appends]) == 0 || len(report.Broken[Transfers]) == 0 {
		t.Fatal(report)
	}
}
