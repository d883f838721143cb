// Package check judges a record against the promises of PROMISES.md. It reads nothing but the record.
package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Promise is a name in PROMISES.md.
type Promise string

const (
	Agreement    Promise = "agreement"
	Durability   Promise = "durability"
	OnDisk       Promise = "on-disk"
	SingleSpend  Promise = "single-spend"
	Order        Promise = "order"
	Stall        Promise = "stall"
	Ledgers      Promise = "ledgers"
	Rules        Promise = "rules"
	Headers      Promise = "headers"
	FinalAnswers Promise = "final-answers"
	Reasons      Promise = "reasons"
	BadBytes     Promise = "bad-bytes"
	TryLater     Promise = "try-later"
	CutOff       Promise = "cut-off"
	Kept         Promise = "kept"
	NotCutOff    Promise = "not-cut-off"
	Rest         Promise = "rest"
	Retries      Promise = "retries"
	Seeds        Promise = "seeds"
	Submissions  Promise = "submissions"
	Paging       Promise = "paging"
	Members      Promise = "members"
	Indexes      Promise = "indexes"
	Reads        Promise = "reads"
	Streams      Promise = "streams"
	Receipts     Promise = "receipts"
	TrustEdits   Promise = "trust-edits"
	Spans        Promise = "spans"
	Motions      Promise = "motions"
	HandOn       Promise = "hand-on"
	Evidence     Promise = "evidence"
	Replies      Promise = "replies"
	Progress     Promise = "progress"

	Appends   Promise = "appends"
	Transfers Promise = "transfers"

	FullDisks Promise = "full-disks"
	Damage    Promise = "damage"
	Clocks    Promise = "clocks"
	Archives  Promise = "archives"
	Mistakes  Promise = "mistakes"
)

var Promises = []Promise{Agreement, Durability, OnDisk, SingleSpend, Order, Stall, Ledgers, Rules, Headers, FinalAnswers, Reasons,
	BadBytes, TryLater, CutOff, Kept, NotCutOff, Rest, Retries, Submissions, Indexes, Reads, Paging, Streams, Receipts, TrustEdits, Members, Seeds,
	Spans, Motions, HandOn, Evidence, Replies, Progress}

// PromisesUnderMishaps are those that the second schedule must put to the test.
var PromisesUnderMishaps = []Promise{Agreement, Durability, OnDisk, SingleSpend, Order, Stall, Ledgers, Rules, Headers, FinalAnswers,
	Reasons, BadBytes, TryLater, NotCutOff, Submissions, Indexes, Reads, Paging, Streams, Receipts, TrustEdits, Spans, Evidence, Replies,
	Progress, FullDisks, Damage, Clocks, Archives, Mistakes}

// PromisesOfAccounts are due as well in a run that has accounts.
var PromisesOfAccounts = []Promise{Appends, Transfers}

const examplesShown = 5

type Report struct {
	// How often each promise was put to the test, and what broke it.
	Tested map[Promise]int
	Broken map[Promise][]string
	Counts map[string]int
	// The promises of the run's schedule.
	due []Promise
}

// NewReport and Require are for a judge of other promises.
func NewReport(due []Promise) *Report {
	return &Report{map[Promise]int{}, map[Promise][]string{}, map[string]int{}, due}
}

func (r *Report) Require(promise Promise, holds bool, format string, arguments ...any) bool {
	return r.require(promise, holds, format, arguments...)
}

// Passed is false too if the record never put some promise to the test.
func (r *Report) Passed() bool {
	return len(r.Broken) == 0 && !slices.ContainsFunc(r.due, func(p Promise) bool { return r.Tested[p] == 0 })
}

func (r *Report) require(promise Promise, holds bool, format string, arguments ...any) bool {
	if r.Tested[promise]++; !holds {
		r.Broken[promise] = append(r.Broken[promise], fmt.Sprintf(format, arguments...))
	}
	return holds
}

func (r *Report) String() string {
	var out strings.Builder
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(&out, "%9d  %s\n", r.Counts[name], name)
	}
	for _, promise := range r.due {
		broken, verdict := r.Broken[promise], "held"
		if len(broken) > 0 {
			verdict = fmt.Sprint("BROKEN ", len(broken), " times")
		} else if r.Tested[promise] == 0 {
			verdict = "NOT TESTED"
		}
		fmt.Fprintf(&out, "%-14s %9d checks  %s\n", promise, r.Tested[promise], verdict)
		for _, example := range broken[:min(len(broken), examplesShown)] {
			fmt.Fprintf(&out, "    %.900s\n", example)
		}
	}
	return out.String()
}
