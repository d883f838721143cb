package clients

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"trellis/outside-check/protocol"
	"trellis/outside-check/record"
	"trellis/outside-check/testnet"
)

const (
	accountCount       = 3
	accountErrandsPerS = 20
)

// holder has one settlement account.
type holder struct {
	address protocol.Key
	origin  protocol.Origin
	admin   ed25519.PrivateKey

	lock sync.Mutex
	// What the ledgers that have been read say of it.
	mandate protocol.Mandate
	log     []posted
	// Steps for its next append.
	todo []protocol.Step
	// Its writer, a clone of that, and a backup of it.
	writer, clone, backup writer
}

func (c *Clients) newHolder(sponsor *testnet.Firm) (*holder, error) {
	admin, err := c.network.AdminSecret(sponsor)
	origin := protocol.Origin{Sponsor: sponsor.Name}
	return &holder{address: origin.Address(c.network.Hash), origin: origin, admin: admin}, err
}

// Sponsor gives some firms an account each, which Pay opens and keeps busy.
func (c *Clients) Sponsor() error {
	for _, firm := range c.network.Firms[:accountCount] {
		h, err := c.newHolder(firm)
		if err != nil {
			return err
		}
		c.holders = append(c.holders, h)
	}
	return nil
}

// holderOf is nil unless the address is an account's.
func (c *Clients) holderOf(address protocol.Key) *holder {
	if i := slices.IndexFunc(c.holders, func(h *holder) bool { return h.address == address }); i >= 0 {
		return c.holders[i]
	}
	return nil
}

func (c *Clients) isCredited(output protocol.Output) bool { return c.holderOf(output.Owner) != nil }

// mandateFor names a wallet's key as the account's.
func (c *Clients) mandateFor(h *holder, serial uint32) protocol.Mandate {
	m := protocol.Mandate{Name: h.origin.Sponsor, Serial: serial, Key: pick(c.wallets.keys), Admin: protocol.Key(h.admin.Public().(ed25519.PublicKey))}
	digest := m.Digest(h.address)
	m.Signature = protocol.Signature(ed25519.Sign(h.admin, digest[:]))
	return m
}

func (c *Clients) keepAccounts(stop, giveUp context.Context) {
	reading, stopReading := context.WithCancel(giveUp)
	defer stopReading()
	go c.post(reading)
	var openings []func()
	for _, h := range c.holders {
		openings = append(openings, func() { c.openAccount(giveUp, h) })
	}
	together(openings...)
	c.byTheClock(stop, accountErrandsPerS, func() { c.accountErrand(giveUp, pick(c.holders)) })
}

func (c *Clients) openAccount(ctx context.Context, h *holder) {
	open := &protocol.Opening{Origin: h.origin, Mandate: c.mandateFor(h, 0), URLs: []string{"https://" + h.origin.Sponsor + ".example"}}
	for status := "expired"; status == "expired"; {
		p := protocol.Action{Account: h.address, Act: protocol.Act{Open: open}}.Draft(c.expiry(c.lifetime()/2), open.Mandate.Key)
		status = c.persist(ctx, p, nil, waitQuery).Status
	}
}

func (c *Clients) accountErrand(ctx context.Context, h *holder) {
	switch roll := rand.IntN(200); {
	case roll < 1:
		c.rekey(ctx, h)
	case roll < 12:
		c.deposit(ctx, h)
	case roll < 30:
		// A transfer is written as a payment that no ledger applies. Once it has settled, no node may call it refused.
		select {
		case written := <-c.transfers:
			c.settle(ctx, written, nil)
		default:
		}
	default:
		c.write(ctx, h)
	}
}

func (c *Clients) rekey(ctx context.Context, h *holder) {
	h.lock.Lock()
	old := h.mandate
	h.lock.Unlock()
	next := c.mandateFor(h, old.Serial+1)
	c.settle(ctx, protocol.Action{Account: h.address, Act: protocol.Act{Rekey: &next}}.Draft(c.expiry(c.lifetime()/2), old.Key, next.Key), nil)
}

// deposit pays half of a wallet's output to the account. The change is numbered after an output that is born spent.
func (c *Clients) deposit(ctx context.Context, h *holder) {
	coins := c.wallets.take(1)
	if coins == nil {
		return
	}
	p, held := c.wallets.draft(coins, c.expiry(c.lifetime()/2)), coins[0].Output
	if half := held.Amount / 2; half > 0 {
		held.Amount -= half
		p.Outputs = []protocol.Output{{Owner: h.address, Asset: held.Asset, Amount: half}, held}
	}
	c.settle(ctx, p, coins)
}

// post reads every ledger in order, as a holder's books would. What it reads is not recorded: Collect fetches it again.
func (c *Clients) post(ctx context.Context) {
	for next := uint64(1); ctx.Err() == nil; {
		var ledger protocol.Ledger
		if next > c.Newest() || protocol.Decode(c.rawLedger(ctx, next), &ledger) != nil {
			time.Sleep(20 * time.Millisecond)
			continue
		}
		effects, _ := ledger.Effects() // the checker minds a ledger that does not parse
		for _, effect := range effects {
			if effect.Leaf != nil {
				c.postLeaf(effect.Leaf)
			}
		}
		next++
	}
}

// rawLedger is empty if the node that is drawn does not give it soon.
func (c *Clients) rawLedger(ctx context.Context, sequence uint64) []byte {
	limited, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return c.exchangeWithin(limited, c.anyNode(false), fmt.Sprintf("/v1/ledgers/%d/raw", sequence), nil).Bytes
}

func (c *Clients) postLeaf(leaf *protocol.Applied) {
	if leaf.IsTransfer() {
		select {
		case c.transfers <- leaf.Payment: // The errand that takes it gives its outputs to the wallets.
		default:
			c.wallets.receive(leaf.Outputs, leaf.FirstOutput)
		}
	}
	action := leaf.Action()
	if action == nil {
		return
	}
	h := c.holderOf(action.Account)
	h.lock.Lock()
	defer h.lock.Unlock()
	if mandate := action.Mandate(); mandate != nil {
		h.mandate = *mandate
		return
	}
	accepted := action.Act.Append
	h.log = append(h.log, posted{decision{leaf.ID, record.OrderOf(accepted)}, h.basis(len(h.log)).After(leaf.ID, accepted.Names)})
}
