package clients

import (
	"bytes"
	"context"
	"slices"

	"trellis/outside-check/protocol"
)

// payTogether has each owner sign for its own input alone. First a stranger drafts the same payment so that it claims the
// first owner's input as its own, in one of two ways, and has everybody sign that.
func (c *Clients) payTogether(ctx context.Context, coins []coin) {
	draft := func() *protocol.Payment {
		p := c.wallets.draft(coins, c.expiry(c.lifetime()/2))
		p.Signers = nil
		for i, coin := range coins {
			p.Signers, p.Spans = append(p.Signers, coin.Owner), append(p.Spans, protocol.Span{Start: uint8(i), End: uint8(i + 1)})
		}
		return p
	}
	theft, all := draft(), protocol.Span{End: uint8(len(coins))}
	theft.Signers, theft.Spans = append(theft.Signers, c.wallets.issuer), append(theft.Spans, all)
	if theft.Spans[0] = (protocol.Span{Start: 1, End: all.End}); pick([]bool{false, true}) {
		theft.Signers, theft.Spans = append(theft.Signers, coins[0].Owner), append(theft.Spans, all)
	}
	c.settle(ctx, theft, nil)
	c.settle(ctx, draft(), coins)
}

// payThroughJoint pays to an address that needs two keys of three. It spends that first with a second key whose span is
// empty, and then rightly.
func (c *Clients) payThroughJoint(ctx context.Context, from coin) {
	keys := slices.Clone(c.wallets.keys[:3])
	slices.SortFunc(keys, func(a, b protocol.Key) int { return bytes.Compare(a[:], b[:]) })
	set := protocol.KeySet{Need: 2, Keys: keys}
	in := c.wallets.draft([]coin{from}, c.expiry(c.lifetime()/2))
	in.Outputs = []protocol.Output{{Owner: protocol.Key(protocol.H("joint-address", set)), Asset: from.Asset, Amount: from.Amount}}
	reply := c.persist(ctx, in, []coin{from}, waitQuery)
	if reply.Status != "confirmed" {
		return
	}
	for _, second := range []protocol.Span{{}, {End: 1}} {
		out := c.wallets.draft([]coin{{in.Outputs[0], reply.FirstOutput}}, c.expiry(c.lifetime()/2))
		out.Later = &protocol.Later{Format: 2, Extension: protocol.Encode([]protocol.KeySet{set})}
		out.Signers, out.Spans = []protocol.Key{keys[0], keys[2]}, []protocol.Span{{End: 1}, second}
		c.settle(ctx, out, nil)
	}
}
