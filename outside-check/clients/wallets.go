package clients

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"trellis/outside-check/protocol"
)

var assetCodes = []string{"USD", "KES", "PHP"}

// Wallets holds every key, and the outputs that no payment is under way for.
type Wallets struct {
	keys    []protocol.Key
	issuer  protocol.Key
	secrets map[protocol.Key]ed25519.PrivateKey

	lock sync.Mutex
	free []coin
}

type coin struct {
	protocol.Output
	number uint64
}

func NewWallets(count int) *Wallets {
	w := &Wallets{secrets: map[protocol.Key]ed25519.PrivateKey{}}
	for range count + 1 {
		public, secret, _ := ed25519.GenerateKey(nil)
		w.keys, w.secrets[protocol.Key(public)] = append(w.keys, protocol.Key(public)), secret
	}
	w.issuer, w.keys = w.keys[0], w.keys[1:]
	return w
}

// Terms gives the assets and this many opening balances, for terms.toml.
func (w *Wallets) Terms(outputs int) string {
	var terms strings.Builder
	for _, code := range assetCodes {
		fmt.Fprintf(&terms, "[[asset]]\ncode = %q\ndecimals = 0\nissuer = %q\n", code, protocol.Address(w.issuer))
	}
	for i := range outputs {
		// The first asset's supply is beyond what a JSON number can hold.
		amount := []uint64{1<<54/uint64(outputs)*6 + 1, 1_000_000, 1_000_000}[i%3]
		fmt.Fprintf(&terms, "[[funds]]\nowner = %q\nasset = %q\namount = \"%d\"\n", protocol.Address(w.keys[i%len(w.keys)]), assetCodes[i%3], amount)
	}
	return terms.String()
}

func (w *Wallets) give(coins ...coin) {
	w.lock.Lock()
	defer w.lock.Unlock()
	w.free = append(w.free, coins...)
}

func (w *Wallets) receive(outputs []protocol.Output, first uint64) {
	for i, output := range outputs {
		if w.secrets[output.Owner] != nil { // A joint address is spent by the errand that paid it.
			w.give(coin{output, first + uint64(i)})
		}
	}
}

// take sets outputs aside, or none if too few are free. Half are new ones, which a lagging node does not know yet.
func (w *Wallets) take(count int) (coins []coin) {
	w.lock.Lock()
	defer w.lock.Unlock()
	for len(coins) < count && len(coins)+len(w.free) >= count {
		last := len(w.free) - 1
		i := pick([]int{last, rand.IntN(last + 1)})
		coins = append(coins, w.free[i])
		w.free[i] = w.free[last]
		w.free = w.free[:last]
	}
	return coins
}

// draft spends the coins, each to one or two others.
func (w *Wallets) draft(coins []coin, expiry uint64) *protocol.Payment {
	p := &protocol.Payment{Expiry: expiry, Reference: fmt.Appendf(nil, "%x", rand.Uint32())}
	for _, coin := range coins {
		p.Inputs = append(p.Inputs, coin.number)
		if !slices.Contains(p.Signers, coin.Owner) {
			p.Signers = append(p.Signers, coin.Owner)
		}
		if part := rand.Uint64N(coin.Amount); part > 0 && rand.IntN(3) == 0 {
			p.Outputs = append(p.Outputs, protocol.Output{Owner: coin.Owner, Asset: coin.Asset, Amount: part})
			coin.Amount -= part
		}
		p.Outputs = append(p.Outputs, protocol.Output{Owner: pick(w.keys), Asset: coin.Asset, Amount: coin.Amount})
	}
	return p
}

// sign gives a key that it has no secret for the signature that ZIP 215 accepts of a key of small order: R = 0, S = 0.
func (w *Wallets) sign(network protocol.Hash, p *protocol.Payment) {
	id := p.ID(network)
	p.Signatures = make([]protocol.Signature, len(p.Signers))
	for i, signer := range p.Signers {
		if p.Signatures[i][0] = 1; w.secrets[signer] != nil {
			p.Signatures[i] = protocol.Signature(ed25519.Sign(w.secrets[signer], id[:]))
		}
	}
}
