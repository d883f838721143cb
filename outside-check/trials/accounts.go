package main

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"trellis/outside-check/protocol"
)

// sponsored is firm a's accounts, with a replay that follows the network.
type sponsored struct {
	*trial
	admin ed25519.PrivateKey
	chain *protocol.Chain
}

// Long enough for an append to wait while 512 others are accepted, on a busy machine.
const longLifetime = 10 * time.Minute

// The vectors reach none of the bounds of section 12. Here real nodes reach each, and the replay must get their headers.
func accountsKeepTheirBounds(t *trial) {
	// The largest ledgers leave the least room for events, which is 1 MiB.
	t.found(layout{firms: 4, need: 3, charter: map[string]int{"max_lifetime_ms": int(longLifetime.Milliseconds()), "max_ledger_bytes": 48 << 20}})
	t.open()
	s := &sponsored{trial: t, admin: value(t.AdminSecret(t.Firms[0]))}
	s.chain, _ = t.replay(t.Nodes[0])
	var openings []*protocol.Payment
	for i := range 33 {
		origin := protocol.Origin{Sponsor: "a", Tag: protocol.Hash{byte(i)}}
		open := &protocol.Opening{Origin: origin, Mandate: s.mandate(origin.Address(t.Hash), fmt.Sprint("account-", i), 0)}
		openings = append(openings, s.act(origin.Address(t.Hash), protocol.Act{Open: open}))
	}
	s.confirm(openings[:32]...)
	s.refuse(openings[32], "too_many_accounts")
	account := func(i int) protocol.Key { return openings[i].Action().Account }
	s.outlastTheLog(account(0))
	s.fillLedgersWithEvents(account(1))
	s.fillEntries(account(2), account(3), account(4))
	s.lapseEntries(account(2), account(4))
}

func (s *sponsored) mandate(account protocol.Key, name string, serial uint32) protocol.Mandate {
	m := protocol.Mandate{Name: name, Serial: serial, Key: public(owner), Admin: public(s.admin)}
	digest := m.Digest(account)
	m.Signature = protocol.Signature(ed25519.Sign(s.admin, digest[:]))
	return m
}

func (s *sponsored) act(account protocol.Key, act protocol.Act) *protocol.Payment {
	return s.sign(protocol.Action{Account: account, Act: act}.Draft(expiry(longLifetime/2)), owner)
}

func (s *sponsored) state(account protocol.Key) protocol.AccountState {
	states := s.chain.Accounts[s.chain.Tip()]
	return states[slices.IndexFunc(states, func(state protocol.AccountState) bool { return state.Address == account })]
}

func (s *sponsored) follow(upTo uint64) {
	for s.chain.Tip() < upTo {
		err := s.chain.Append(s.fetch(s.Nodes[0], fmt.Sprintf("/v1/ledgers/%d/raw", s.chain.Tip()+1)))
		require(err == nil, "ledger %d: %.600v", s.chain.Tip()+1, err)
	}
}

func (s *sponsored) answer(n *node, p *protocol.Payment) reply {
	return await(n.Name+" gave an action its final answer", func() reply { return s.send(n, p) }, func(r reply) bool {
		return slices.Contains([]string{"confirmed", "rejected", "expired"}, r.Status)
	})
}

// confirm sends them all at once, in one request to each node, and replays the ledgers that take them.
func (s *sponsored) confirm(actions ...*protocol.Payment) {
	var all sync.WaitGroup
	bodies := make([][]byte, len(s.Nodes))
	for i, p := range actions {
		bodies[i%len(bodies)] = append(bodies[i%len(bodies)], p.Bytes()...)
	}
	for i, body := range bodies {
		all.Add(1)
		go func() {
			defer all.Done()
			ask("POST", url(s.Nodes[i])+"/v1/submissions?wait_ms=5000", body, "Content-Type", "application/octet-stream")
		}()
	}
	all.Wait()
	for i, p := range actions {
		answer := s.answer(s.Nodes[i%len(s.Nodes)], p)
		require(answer.Status == "confirmed", "a sound action was refused: %v", answer)
		s.follow(answer.Ledger)
	}
}

// refuse requires a node and the text to agree on the reason.
func (s *sponsored) refuse(p *protocol.Payment, reason string) {
	tip := s.chain.Tip()
	faults, answer := s.chain.Faults(p, tip, tip, s.chain.Headers[tip].CloseTime), s.answer(s.Nodes[0], p)
	require(slices.Equal(faults, []protocol.Rejection{{Reason: reason}}), "by the text it breaks %v, and not %s", faults, reason)
	require(answer.Status == "rejected" && has(answer, reason), "it should be rejected for %s: %v", reason, answer)
}

// appends drafts some that are in flight together. Each names those before it, and the `late` ones.
func (s *sponsored) appends(account protocol.Key, count int, steps func() []protocol.Step, late ...*protocol.Payment) (drafted []*protocol.Payment) {
	var names []protocol.ShortID
	for _, p := range late {
		names = append(names, protocol.Short(p.ID(s.Hash)))
	}
	for range count {
		slices.SortFunc(names, protocol.CompareShort)
		p := s.act(account, protocol.Act{Append: &protocol.Append{Basis: s.state(account).Basis, Names: names, Steps: steps()}})
		drafted, names = append(drafted, p), append(names, protocol.Short(p.ID(s.Hash)))
	}
	return drafted
}

func noSteps() []protocol.Step { return nil }

// authorizing gives steps for so many transfers, which nobody initiates and no other step names.
func authorizing(count int, expiryMs uint64) func() []protocol.Step {
	calls := uint32(0)
	return func() (steps []protocol.Step) {
		calls++
		for i := range uint32(count) {
			id := protocol.H("outside-check", uint32(count), calls, i)
			steps = append(steps, protocol.Step{Authorize: &protocol.Authorization{Transfer: id, Expiry: expiryMs}})
		}
		return steps
	}
}

// An append is still accepted after 512 that name it, and not after 513.
func (s *sponsored) outlastTheLog(account protocol.Key) {
	late := s.appends(account, 2, noSteps)
	for range 4 {
		s.confirm(s.appends(account, 128, noSteps, late...)...)
	}
	s.confirm(late[0])
	s.refuse(late[1], "basis_too_old")
}

// Each authorization that has already expired takes 74 bytes of events. Appends that a ledger passes over must still be accepted.
func (s *sponsored) fillLedgersWithEvents(account protocol.Key) {
	s.confirm(s.appends(account, 64, authorizing(512, 1))...)
	full := strings.Count(fmt.Sprint(s.chain.PassedOver), "no_room_for_events")
	s.note("ledgers passed over an append %d times for want of room", full)
}

// Two accounts reach their own bounds, and so their sponsor's. A third is still sure of 2,048 entries.
func (s *sponsored) fillEntries(first, second, third protocol.Key) {
	fill := func(account protocol.Key, allowed uint32) {
		s.confirm(s.appends(account, int(allowed)/512+1, authorizing(512, expiry(longLifetime/2)))...)
		require(s.state(account).OpenEntries == allowed, "an account has %d entries, and should have %d", s.state(account).OpenEntries, allowed)
	}
	fill(first, 65536)
	fill(second, 65536)
	fill(third, 2048)
}

// A new key ends all entries at once, of which one ledger lapses only 1,024, in equal shares.
func (s *sponsored) lapseEntries(full, other protocol.Key) {
	var rekeys []*protocol.Payment
	for _, account := range []protocol.Key{full, other} {
		next := s.mandate(account, s.state(account).Name, 1)
		rekeys = append(rekeys, s.act(account, protocol.Act{Rekey: &next}))
	}
	s.confirm(rekeys...)
	s.follow(s.advance(s.Nodes[0], 5))
	require(s.state(other).OpenEntries == 0 && s.state(full).OpenEntries < 65536, "after five more ledgers they have %d and %d entries",
		s.state(other).OpenEntries, s.state(full).OpenEntries)
}
