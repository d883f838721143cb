package protocol

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"testing"
)

type hexBytes []byte

func (b *hexBytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.DecodeString(string(text))
	return err
}

type accountVectors struct {
	Genesis hexBytes
	Ledgers []struct {
		Bytes   hexBytes
		Hash    Hash
		Changed []hexBytes
		Effects []listedEffect
	}
	Refusals []struct {
		ID        Hash
		Rejection Rejection
	}
	Opening struct {
		Origin          Origin
		Mandate         Mandate
		Address, Digest Hash
	}
	Exchange struct {
		Append struct {
			ID           Hash
			Basis        Basis
			BasisAfter   Basis `json:"basis_after"`
			PublicDigest Hash  `json:"public_digest"`
			Receipt      Receipt
		}
		Transfer struct {
			ID      Hash
			Bytes   hexBytes
			Receipt Receipt
		}
	}
	Sealed SealedAccounts
}

type listedEffect struct {
	Applied, Settled, Ended, Expelled, Account Hash
	FirstOutput                                uint64 `json:"first_output"`
	Credited                                   uint64
	Outcome                                    string
}

// withAccounts replays the first ledgers of the vectors' chain, or all if `count` is negative.
func withAccounts(t *testing.T, v vectors, count int) *Chain {
	var genesis Genesis
	if Decode(v.Accounts.Genesis, &genesis) != nil || len(v.Accounts.Ledgers) == 0 {
		t.Fatal("no genesis, or no ledgers")
	}
	chain := v.found(t, genesis)
	for i, ledger := range v.Accounts.Ledgers {
		if i == count {
			break
		}
		if err := chain.Append(ledger.Bytes); err != nil || chain.Headers[i+1].Hash() != ledger.Hash {
			t.Fatalf("ledger %d is refused, or has another hash: %v", i+1, err)
		}
	}
	return chain
}

func decodeLedger(t *testing.T, raw []byte) (ledger Ledger) {
	if err := Decode(bytes.Clone(raw), &ledger); err != nil {
		t.Fatal(err)
	}
	return ledger
}

func TestAChainWithAccountsReplaysByTheText(t *testing.T) {
	v, _ := readVectors(t)
	replayAccounts(t, v)
}

func TestAChainWithGuardsReplaysByTheText(t *testing.T) {
	v, _ := readVectors(t)
	v.Accounts = v.Guards
	replayAccounts(t, v)
}

func replayAccounts(t *testing.T, v vectors) {
	chain := withAccounts(t, v, -1)
	for i, ledger := range v.Accounts.Ledgers {
		var changed []hexBytes
		for _, state := range chain.Accounts[i+1] {
			if !slices.ContainsFunc(chain.Accounts[i], func(old AccountState) bool { return bytes.Equal(Encode(old), Encode(state)) }) {
				changed = append(changed, Encode(state))
			}
		}
		if fmt.Sprint(changed) != fmt.Sprint(ledger.Changed) {
			t.Errorf("ledger %d changes other accounts", i+1)
		}
	}
	for _, refusal := range v.Accounts.Refusals {
		if got := chain.PassedOver[refusal.ID]; !slices.Contains(got, refusal.Rejection) {
			t.Errorf("%s is passed over for %+v, not %+v", refusal.ID, got, refusal.Rejection)
		}
	}
}

func listEffects(effects []Effect) (listed []listedEffect) {
	var last *Applied
	for _, effect := range effects {
		ended := effect.Ended
		switch {
		case effect.Settled != nil:
			last, ended = effect.Leaf, &Ended{effect.Leaf.ID, Settled, effect.Settled.Transfer().Terms.Parties()}
			listed = append(listed, listedEffect{Settled: last.ID, FirstOutput: last.FirstOutput})
		case effect.Leaf != nil:
			last = effect.Leaf
			listed = append(listed, listedEffect{Applied: last.ID, FirstOutput: last.FirstOutput})
		case effect.Credited != nil:
			listed = append(listed, listedEffect{Credited: last.FirstOutput + uint64(*effect.Credited)})
		case effect.Expelled != nil:
			listed = append(listed, listedEffect{Expelled: *effect.Expelled})
		}
		for i := 0; ended != nil && i < len(ended.Accounts); i++ {
			listed = append(listed, listedEffect{Ended: ended.Transfer, Account: ended.Accounts[i], Outcome: ended.Outcome.String()})
		}
	}
	return listed
}

func TestALedgerListsItsEffectsWithoutAnyState(t *testing.T) {
	v, _ := readVectors(t)
	for i, want := range v.Accounts.Ledgers {
		ledger := decodeLedger(t, want.Bytes)
		if effects, err := ledger.Effects(); err != nil || !slices.Equal(listEffects(effects), want.Effects) {
			t.Errorf("ledger %d has the effects %+v: %v", i+1, listEffects(effects), err)
		}
	}
}

func TestAnOpeningAnAppendAndATransferHashByTheText(t *testing.T) {
	v, _ := readVectors(t)
	chain, opening, exchange := withAccounts(t, v, 0), v.Accounts.Opening, v.Accounts.Exchange
	if opening.Origin.Address(chain.Network) != opening.Address || opening.Mandate.Digest(opening.Address) != opening.Digest {
		t.Error("the opening has another address or digest")
	}
	for want, receipt := range map[Hash]Receipt{exchange.Append.ID: exchange.Append.Receipt, exchange.Transfer.ID: exchange.Transfer.Receipt} {
		if id, err := receipt.Verify(chain.Network, chain.Maps[0], "north"); err != nil || id != want {
			t.Errorf("the receipt of %s: %v", want, err)
		}
	}
	payment, _ := ParsePayment(exchange.Append.Receipt.Payment)
	account, a := payment.Action().Account, payment.Action().Act.Append
	if a.Basis != exchange.Append.Basis || a.Basis.After(exchange.Append.ID, a.Names) != exchange.Append.BasisAfter ||
		H("append-public-part", account, a.Basis, a.Names, a.Steps, a.Freezes, a.URLs) != exchange.Append.PublicDigest {
		t.Error("the append has another basis or public digest")
	}
	if written, _ := ParsePayment(exchange.Transfer.Receipt.Payment); !bytes.Equal(Encode(*written.Transfer()), exchange.Transfer.Bytes) {
		t.Error("the receipt is of another transfer")
	}
}

func TestSealedAccountsOpenOnlyAsTheyWere(t *testing.T) {
	v, _ := readVectors(t)
	chain, sealed := withAccounts(t, v, -1), v.Accounts.Sealed
	states, err := sealed.Open()
	if err != nil || !bytes.Equal(Encode(states), Encode(chain.Accounts[chain.Tip()])) {
		t.Fatal("they are not the chain's: ", err)
	}
	states[0].Balances[0].Amount++
	sealed.Accounts = hex.EncodeToString(Encode(states))
	if _, err := sealed.Open(); err == nil {
		t.Error("a false balance opens")
	}
}

// Each payment's bit is flipped in turn, each event is left out and repeated, and one is made up.
func TestALedgerWithOtherResultsIsRefused(t *testing.T) {
	v, _ := readVectors(t)
	for i, next := range v.Accounts.Ledgers {
		t.Run(fmt.Sprint("ledger ", i+1), func(t *testing.T) {
			t.Parallel()
			ledger := decodeLedger(t, next.Bytes)
			applied, events, _ := ledger.AppliedAndEvents()
			honest := ledger.Results.Applied
			bits := len(honest) - len(EndToEnd(events))
			lies := []Bits{append(slices.Clone(honest), Encode(Event{uint32(len(applied)), Happening{Expelled: &Key{}}})...)}
			for bit := range 8 * bits {
				lies = append(lies, slices.Clone(honest))
				lies[len(lies)-1][bit/8] ^= 1 << (bit % 8)
			}
			for left := range events {
				lies = append(lies, slices.Concat(honest[:bits], EndToEnd(slices.Delete(slices.Clone(events), left, left+1))),
					slices.Concat(honest[:bits], EndToEnd(slices.Insert(slices.Clone(events), left, events[left]))))
			}
			for _, lie := range lies {
				ledger.Results.Applied, ledger.Header.Results = lie, H("results", Results{ledger.Results.Taken, lie})
				if err := withAccounts(t, v, i).Append(Encode(ledger)); !errors.Is(err, ErrResults) && !errors.Is(err, ErrDoubleSpend) {
					t.Fatalf("with the results %x: %v", lie, err)
				}
			}
		})
	}
}
