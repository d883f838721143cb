package check

import (
	"bytes"
	"maps"
	"slices"

	"trellis/outside-check/protocol"
	"trellis/outside-check/record"
)

// audit holds what ledgers say that they did to the promises about accounts. It has none of the replay's rules, so it would
// also notice if those rules allowed too much.
type audit struct {
	*judge
	now      protocol.Header
	mandates map[protocol.Key]protocol.Mandate
	// The append that decided each order of each account.
	decided  map[order]protocol.Hash
	consents map[party][]consent
	// True once it has settled.
	initiated map[protocol.Hash]bool
	balances  map[purse]uint64
	// The outputs that transfers made.
	paidOut map[uint64]bool
}

type order struct {
	account protocol.Key
	number  uint64
}

type party struct{ account, transfer protocol.Hash }

// consent is an initiation or an authorization that has had no result yet.
type consent struct {
	serial uint32
	expiry uint64
}

type purse struct {
	account protocol.Key
	asset   uint16
}

// accounts reads the ledgers as they were served, also those that the replay refuses.
func (j *judge) accounts() {
	a := &audit{judge: j, mandates: map[protocol.Key]protocol.Mandate{}, decided: map[order]protocol.Hash{}, consents: map[party][]consent{},
		initiated: map[protocol.Hash]bool{}, balances: map[purse]uint64{}, paidOut: map[uint64]bool{}}
	for _, h := range j.on("ledgers/*/raw") {
		var ledger protocol.Ledger
		if h.Digest != nil || h.number() != a.now.Sequence+1 || protocol.Decode(h.Bytes, &ledger) != nil {
			continue
		}
		effects, err := ledger.Effects()
		j.require(Ledgers, err == nil, "ledger %d of %s: %v", h.number(), h.Node, err)
		a.now = ledger.Header
		for _, effect := range effects {
			a.take(effect)
		}
		a.compareBalances()
	}
	for who, open := range a.consents {
		j.require(Transfers, !slices.ContainsFunc(open, func(c consent) bool { return c.expiry < a.now.CloseTime }),
			"%s never got a result for transfer %s", who.account, who.transfer)
	}
	if a.chain != nil {
		j.sealedAccounts()
	}
	j.accountCases()
}

func (a *audit) take(effect protocol.Effect) {
	if ended := effect.Ended; ended != nil {
		a.Counts["transfers: results that were "+ended.Outcome.String()] += len(ended.Accounts)
		for _, account := range ended.Accounts {
			a.conclude(party{account, ended.Transfer}, ended.Outcome)
		}
	}
	leaf := effect.Leaf
	if leaf == nil {
		return
	}
	for _, output := range leaf.Outputs {
		if _, isAccount := a.mandates[output.Owner]; isAccount {
			a.balances[purse{output.Owner, output.Asset}] += output.Amount
		}
	}
	if slices.ContainsFunc(leaf.Inputs, func(input uint64) bool { return a.paidOut[input] }) {
		a.Counts[spentPayouts]++
	}
	switch action := leaf.Action(); {
	case effect.Settled != nil:
		a.settle(leaf)
	case action != nil && action.Mandate() != nil:
		a.mandates[action.Account] = *action.Mandate()
		a.Counts["accounts: openings and new keys"]++
	case action != nil:
		a.accept(leaf, action)
	}
}

func (a *audit) accept(leaf *protocol.Applied, action *protocol.Action) {
	mandate, accepted := a.mandates[action.Account], action.Act.Append
	a.Counts["accounts: appends accepted"]++
	a.require(Appends, slices.Contains(leaf.Signers, mandate.Key) && leaf.WellSigned(leaf.ID), "the account's key did not sign append %s", leaf.ID)
	what := order{action.Account, record.OrderOf(accepted)}
	earlier, twice := a.decided[what]
	a.require(Appends, !twice, "appends %s and %s both decide order %d", earlier, leaf.ID, what.number)
	a.decided[what] = leaf.ID
	for _, change := range leaf.Changes {
		a.balances[purse{action.Account, change.Asset}] += change.Issued
		a.debit(purse{action.Account, change.Asset}, change.Redeemed)
	}
	give := func(transfer protocol.Hash, expiry uint64) {
		who := party{action.Account, transfer}
		a.consents[who] = append(a.consents[who], consent{mandate.Serial, expiry})
	}
	for _, step := range accepted.Steps {
		if step.Authorize != nil {
			give(step.Authorize.Transfer, step.Authorize.Expiry)
		}
	}
	for _, transfer := range action.Transfers(leaf.ID) {
		id := transfer.ID(a.record.Setup.Network)
		a.initiated[id] = false
		give(id, transfer.Terms.Expiry)
	}
}

// conclude gives the consent that a result is for: the earliest, unless the result is that it repeated one.
func (a *audit) conclude(who party, outcome protocol.Outcome) (ended consent) {
	open := a.consents[who]
	if !a.require(Transfers, len(open) > 0, "ledger %d tells %s %s of transfer %s, to which it has no open consent", a.now.Sequence, who.account, outcome, who.transfer) {
		return consent{}
	}
	i := 0
	if outcome == protocol.Repeated {
		i = len(open) - 1
	}
	ended, a.consents[who] = open[i], slices.Delete(slices.Clone(open), i, i+1)
	return ended
}

func (a *audit) settle(leaf *protocol.Applied) {
	settled, initiated := a.initiated[leaf.ID]
	if !a.require(Transfers, initiated && !settled, "ledger %d settles transfer %s again, or though no append initiated it", a.now.Sequence, leaf.ID) {
		return
	}
	a.initiated[leaf.ID] = true
	terms := leaf.Transfer().Terms
	for _, account := range terms.Parties() {
		given := a.conclude(party{account, leaf.ID}, protocol.Settled)
		a.require(Transfers, a.now.CloseTime <= given.expiry && given.serial == a.mandates[account].Serial,
			"transfer %s settles after the consent of %s has ended", leaf.ID, account)
	}
	for _, move := range terms.Moves {
		if a.debit(purse{move.From, move.Asset}, move.Amount); move.To.Account != nil {
			a.balances[purse{*move.To.Account, move.Asset}] += move.Amount
		}
	}
	for i := range leaf.Outputs {
		a.paidOut[leaf.FirstOutput+uint64(i)] = true
	}
	a.Counts[settledBy(len(terms.Parties()))]++
}

func (a *audit) debit(from purse, amount uint64) {
	a.require(Transfers, amount <= a.balances[from], "ledger %d overdraws %s in asset %d", a.now.Sequence, from.account, from.asset)
	a.balances[from] -= amount
}

// compareBalances requires whole transfers to add up to the balances that the header commits to.
func (a *audit) compareBalances() {
	if a.chain == nil || a.now.Sequence > a.chain.Tip() {
		return
	}
	committed := map[purse]uint64{}
	for _, state := range a.chain.Accounts[a.now.Sequence] {
		for _, held := range state.Balances {
			committed[purse{state.Address, held.Asset}] = held.Amount
		}
	}
	maps.DeleteFunc(a.balances, func(_ purse, amount uint64) bool { return amount == 0 })
	a.require(Transfers, maps.Equal(a.balances, committed), "after ledger %d the moves add up to %v, and not %v", a.now.Sequence, a.balances, committed)
}

// sealedAccounts requires each to be the chain's accounts as of its header, with seals that prove that to the firm which asked.
func (j *judge) sealedAccounts() {
	for _, h := range j.on("sealed-accounts") {
		sealed := parse[struct{ Sealed protocol.SealedAccounts }](j, h).Sealed
		if sequence := sealed.Header.Sequence; j.isTrue(h, sealed.Header) {
			j.Counts[sealedReads]++
			states, err := sealed.Open()
			j.require(Reads, err == nil && bytes.Equal(protocol.Encode(states), protocol.Encode(j.chain.Accounts[sequence])), "other accounts: %v", h)
			// Ledger 0 has no seals, since it follows from the genesis.
			j.require(Reads, sequence == 0 || slices.ContainsFunc(j.chain.Maps[sequence-1:sequence+1], func(m *protocol.TrustMap) bool {
				return m.Proves(j.chain.Network, sealed.Header, sealed.Seals, h.query.Get("firm"))
			}), "the seals prove nothing: %v", h)
		}
	}
}

const sealedReads = "reads: sealed-accounts"

const spentPayouts = "transfers: payments that spent their outputs"

func settledBy(parties int) string {
	return "transfers: settled, with " + []string{"one party", "two parties", "three or more parties"}[min(parties, 3)-1]
}

// accountCases requires the run to have come upon each case that the promises are about.
func (j *judge) accountCases() {
	for _, h := range j.heard {
		if h.reply.Status == "rejected" && h.payment != nil && h.payment.Action() != nil {
			j.Counts["accounts: answers that were "+h.reply.Rejection.Reason]++
		}
	}
	for promise, cases := range map[Promise][]string{
		Appends: {"accounts: appends accepted", "accounts: answers that were conflict"},
		Transfers: {settledBy(1), settledBy(2), settledBy(3), spentPayouts, "transfers: results that were lapsed",
			"transfers: results that were cancelled", "transfers: results that were unfunded"},
		Reads:    {sealedReads},
		Receipts: {"receipts: of actions", "receipts: of transfers"},
	} {
		for _, name := range cases {
			j.require(promise, j.Counts[name] > 0, "the run has none of these: %s", name)
		}
	}
}
