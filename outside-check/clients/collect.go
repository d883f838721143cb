package clients

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"trellis/outside-check/protocol"
	"trellis/outside-check/record"
	"trellis/outside-check/testnet"
)

// fetch repeats a request until it succeeds or time is up. The checker notices what is missing.
func (c *Clients) fetch(ctx context.Context, node *testnet.Node, path string) record.Exchange {
	for {
		e := c.exchange(node, path, nil)
		if e.Closing = true; e.Status == http.StatusOK || ctx.Err() != nil {
			return e
		}
		c.keep(e)
		time.Sleep(200 * time.Millisecond)
	}
}

// ReadGenesis records it, and gives the wallets their opening balances.
func (c *Clients) ReadGenesis(ctx context.Context) error {
	var genesis protocol.Genesis
	e := c.fetch(ctx, c.anyNode(false), "/v1/genesis")
	if c.keep(e); protocol.Decode(e.Bytes, &genesis) != nil {
		return fmt.Errorf("%s gave no genesis that section 5 describes", e.Node)
	}
	for i := range genesis.Chunks {
		e := c.fetch(ctx, c.anyNode(false), fmt.Sprint("/v1/genesis/chunks/", i))
		c.keep(e)
		outputs, err := protocol.ParseOutputs(e.Bytes)
		if err != nil {
			return err
		}
		c.wallets.receive(outputs, uint64(i)*16384)
	}
	return nil
}

// Collect ends a run: from every node it takes each ledger that any client has heard of, and the evidence that it holds;
// and for each ledger with a confirmed payment, a receipt from some node, and so for actions and for transfers.
func (c *Clients) Collect(ctx context.Context) {
	tip, inFull := c.Newest(), c.anyNode(false)
	var tasks []func()
	for _, node := range c.network.Nodes {
		tasks = append(tasks, func() {
			for sequence := uint64(1); sequence <= tip; sequence++ {
				e := c.fetch(ctx, node, fmt.Sprintf("/v1/ledgers/%d/raw", sequence))
				if digest := record.Digest(e.Bytes); node != inFull {
					e.Bytes, e.Digest = nil, &digest
				}
				c.keep(e)
			}
			c.keep(c.fetch(ctx, node, "/v1/ledgers/0"))
			c.keep(c.fetch(ctx, node, "/v1/trust/changes?after=0"))
			c.keep(c.fetch(ctx, node, "/v1/evidence"))
			c.keep(c.fetch(ctx, node, "/v1/rulebook?firm="+pick(c.network.Firms).Name))
		})
	}
	asked := map[[3]any]bool{}
	for _, old := range c.past {
		if kind := [3]any{old.ledger, old.IsTransfer(), old.Action() != nil}; old.ledger > 0 && !asked[kind] {
			asked[kind] = true
			path := fmt.Sprintf("/v1/payments/%s/receipt?firm=%s&ledger=%d", old.ID(c.network.Hash), pick(c.network.Firms).Name, old.ledger)
			tasks = append(tasks, func() { c.keep(c.fetch(ctx, c.anyNode(false), path)) })
		}
	}
	together(tasks...)
}
