package clients

import (
	"math/rand/v2"
	"slices"

	"trellis/outside-check/protocol"
)

// How long a transfer or an authorization stays open.
const openMs = 3000

func anyAsset() uint16 { return uint16(rand.IntN(len(assetCodes))) }

// drawSteps mostly initiates a transfer.
func (c *Clients) drawSteps(h *holder) (steps []protocol.Step) {
	others := slices.DeleteFunc(slices.Clone(c.holders), func(other *holder) bool { return other == h })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	desk, payee, wallet := others[0].address, others[1].address, pick(c.wallets.keys)
	move := func(from protocol.Key, to protocol.Payee) protocol.Move {
		return protocol.Move{From: from, To: to, Asset: anyAsset(), Amount: 1 + rand.Uint64N(1000)}
	}
	toDesk, toWallet := move(h.address, protocol.Payee{Account: &desk}), protocol.Payee{Address: &wallet}
	var moves []protocol.Move
	switch roll := rand.IntN(100); {
	case roll < 1: // more entries than one leaf of their tree holds, for transfers that nobody initiates
		for i := range 40 {
			steps = append(steps, c.authorization(protocol.H("outside-check", rand.Uint64(), uint8(i)), desk))
		}
		return steps
	case roll < 30:
		return nil
	case roll < 50:
		moves = []protocol.Move{toDesk}
	case roll < 70: // an exchange
		moves = []protocol.Move{toDesk, move(desk, pick([]protocol.Payee{{Account: &payee}, toWallet}))}
	case roll < 75: // the first move could be made, and the second cannot
		moves = []protocol.Move{toDesk, {From: desk, To: toWallet, Amount: 1 << 62}}
	case roll < 85: // an output that is born spent, and one that is not
		moves = []protocol.Move{move(h.address, protocol.Payee{Address: &payee}), move(h.address, toWallet)}
	default:
		moves = []protocol.Move{move(h.address, toWallet)}
	}
	return []protocol.Step{{Initiate: &protocol.Terms{Moves: moves, Expiry: c.expiry(openMs)}}}
}

func (c *Clients) authorization(transfer protocol.Hash, initiator protocol.Key) protocol.Step {
	return protocol.Step{Authorize: &protocol.Authorization{Transfer: transfer, Initiator: initiator, Expiry: c.expiry(openMs)}}
}

// tellParties has most of the other parties authorize the append's transfers, and some twice. Now and then a party cancels.
func (c *Clients) tellParties(action *protocol.Action, id protocol.Hash) {
	for _, transfer := range action.Transfers(id) {
		transferID := transfer.ID(c.network.Hash)
		for _, party := range transfer.Terms.Parties() {
			var steps []protocol.Step
			if party != action.Account {
				steps = slices.Repeat([]protocol.Step{c.authorization(transferID, action.Account)}, pick([]int{0, 1, 1, 1, 1, 1, 1, 2}))
			}
			if rand.IntN(8) == 0 {
				steps = append(steps, protocol.Step{Cancel: &transferID})
			}
			h := c.holderOf(party)
			h.lock.Lock()
			h.todo = append(h.todo, steps...)
			h.lock.Unlock()
		}
	}
}
