package protocol

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// Chain replays ledgers, and remembers how things stood after each.
type Chain struct {
	Network Hash
	Genesis Genesis

	// By sequence number.
	Headers  []Header
	Maps     []*TrustMap
	Supplies [][]uint64
	Payments [][]*Applied

	Outputs []Output
	Applied map[Hash]*Applied
	Motions Motions
	// How many payments ledgers passed over, by the first rule that they broke.
	PassedOver map[string]int

	spentIn map[uint64]uint64
	lanes   map[Key]uint64
}

type Applied struct {
	*Payment
	ID                  Hash
	Ledger, FirstOutput uint64
}

// The ways in which a ledger can be wrong, besides being invalid by section 4.
var (
	ErrDoubleSpend = errors.New("it spends an output a second time")
	ErrResults     = errors.New("its results are not what the rules give")
	ErrHeader      = errors.New("its header is not the one that follows from its body")
)

// NewChain checks the genesis against the network's hash, and makes ledger 0.
func NewChain(network Hash, genesis []byte, chunks [][]byte) (*Chain, error) {
	c := &Chain{Network: network, Applied: map[Hash]*Applied{}, Motions: Motions{}, PassedOver: map[string]int{},
		spentIn: map[uint64]uint64{}, lanes: map[Key]uint64{}}
	g := &c.Genesis
	if HashBytes("genesis", genesis) != network || Decode(genesis, g) != nil || len(chunks) != len(g.Chunks) || !g.Map.wellFormed() {
		return nil, errors.New("the genesis is not the network's, or not well formed")
	}
	for i, chunk := range chunks {
		outputs, err := ParseOutputs(chunk)
		if err != nil || HashBytes("outputs", chunk) != g.Chunks[i] || i+1 < len(chunks) && len(outputs) != 16384 {
			return nil, fmt.Errorf("chunk %d is not the genesis'", i)
		}
		c.Outputs = append(c.Outputs, outputs...)
	}
	var supplies []uint64
	for _, asset := range g.Assets {
		supplies = append(supplies, asset.Supply)
	}
	c.Maps, c.Supplies, c.Payments = []*TrustMap{&g.Map}, [][]uint64{supplies}, [][]*Applied{nil}
	state, err := c.state(0)
	c.Headers = []Header{{Parent: network, CloseTime: g.CloseTime, Results: H("results"), Created: H("outputs"),
		OutputCount: g.OutputCount, State: state, TrustMap: g.Map.Hash()}}
	return c, err
}

func (c *Chain) Tip() uint64 { return uint64(len(c.Headers) - 1) }

func (c *Chain) HasBatchOf(lane Key) bool { return c.lanes[lane] > 0 }

// Spent says whether a ledger up to `asOf` has spent the output.
func (c *Chain) Spent(output, asOf uint64) bool {
	ledger, spent := c.spentIn[output]
	return spent && ledger <= asOf
}

// Append closes the next ledger anew from its body. After an error the chain is of no further use.
func (c *Chain) Append(raw []byte) error {
	var ledger Ledger
	if err := Decode(raw, &ledger); err != nil {
		return err
	}
	if err := c.admitValue(&ledger); err != nil {
		return err
	}
	payments, err := c.admitBatches(&ledger)
	if err != nil {
		return err
	}
	parent := c.Headers[c.Tip()]
	c.Supplies, c.Payments = append(c.Supplies, slices.Clone(c.Supplies[parent.Sequence])), append(c.Payments, nil)
	if err := c.apply(payments, &ledger); err != nil {
		return err
	}
	c.Maps = append(c.Maps, c.Motions.advance(c.Network, c.Maps[parent.Sequence], &ledger))
	header, err := c.header(parent, &ledger)
	if err != nil {
		return err
	}
	if header != ledger.Header {
		return fmt.Errorf("%w: it has %+v, and should have %+v", ErrHeader, ledger.Header, header)
	}
	c.Headers = append(c.Headers, header)
	return nil
}

func (c *Chain) admitValue(ledger *Ledger) error {
	v, parent := ledger.Value, c.Headers[c.Tip()]
	_, byValidator := c.Maps[c.Tip()].Validators()[v.Proposer]
	switch {
	case v.Sequence != parent.Sequence+1 || v.Parent != parent.Hash() || v.CloseTime <= parent.CloseTime:
		return errors.New("its value does not follow the header before")
	case !byValidator || !Verify(v.Proposer, H("value-signed", v.Sequence, v.Parent, v.CloseTime, v.Manifest, v.Proposer), v.Signature):
		return errors.New("no validator signed its value")
	case v.Manifest != H("manifest", ledger.Manifest) || len(ledger.Manifest) != len(ledger.Batches) || len(ledger.Batches) > 8192:
		return errors.New("its manifest is not that of its value and its batches")
	}
	return nil
}

func (c *Chain) admitBatches(ledger *Ledger) (all []*Payment, err error) {
	validators, charter, total, byFirm := c.Maps[c.Tip()].Validators(), c.Genesis.Charter, uint64(0), map[*Firm]uint64{}
	for i, b := range ledger.Batches {
		p, size := HashBytes("batch-payments", b.Payments), uint64(len(Encode(b)))
		author, byValidator := validators[b.Lane]
		total, byFirm[author.Firm] = total+size, byFirm[author.Firm]+size
		payments, err := ParsePayments(b.Payments)
		switch {
		case err != nil || H("batch", b.Lane, b.Number, b.Notices, p, b.Signature) != ledger.Manifest[i]:
			return nil, fmt.Errorf("batch %d is malformed, or not the manifest's", i)
		case !byValidator || !Verify(b.Lane, H("batch-signed", c.Network, b.Lane, b.Number, b.Notices, p), b.Signature):
			return nil, fmt.Errorf("no validator signed batch %d", i)
		case b.Number <= c.lanes[b.Lane]:
			return nil, fmt.Errorf("the number of batch %d does not rise", i)
		case len(b.Notices) > 64 || len(b.Payments)+len(EndToEnd(b.Notices)) > 262144 ||
			total > charter.MaxLedgerBytes || byFirm[author.Firm] > charter.MaxFirmBytes:
			return nil, fmt.Errorf("batch %d goes over a limit", i)
		}
		c.lanes[b.Lane], all = b.Number, append(all, payments...)
	}
	return all, nil
}

func (c *Chain) apply(payments []*Payment, ledger *Ledger) error {
	n, results := ledger.Value.Sequence, make([]byte, (len(payments)+7)/8)
	for i, p := range payments {
		id, faults := p.ID(c.Network), c.Faults(p, n-1, n, ledger.Value.CloseTime)
		if !p.WellSigned(id) {
			faults = slices.Insert(faults, 0, Rejection{Reason: "bad_signature"})
		}
		if len(faults) > 0 {
			if claimed := i/8 < len(ledger.Results) && ledger.Results[i/8]>>(i%8)&1 == 1; claimed && faults[0].Reason == "spent_input" {
				return fmt.Errorf("%w: payment %s, output %d", ErrDoubleSpend, id, faults[0].Input)
			}
			c.PassedOver[faults[0].Reason]++
			continue
		}
		results[i/8] |= 1 << (i % 8)
		c.Applied[id] = &Applied{p, id, n, uint64(len(c.Outputs))}
		c.Payments[n], c.Outputs = append(c.Payments[n], c.Applied[id]), append(c.Outputs, p.Outputs...)
		for _, input := range p.Inputs {
			c.spentIn[input] = n
		}
		for _, change := range p.Changes {
			c.Supplies[n][change.Asset] += change.Issued - change.Redeemed
		}
	}
	if !slices.Equal(results, ledger.Results) {
		return fmt.Errorf("%w: it has %x, and should have %x", ErrResults, ledger.Results, results)
	}
	return nil
}

func (c *Chain) header(parent Header, ledger *Ledger) (Header, error) {
	n := parent.Sequence + 1
	var leaves []Hash
	for _, p := range c.Payments[n] {
		leaves = append(leaves, H("merkle-leaf", p.ID, p.FirstOutput))
	}
	state, err := c.state(n)
	return Header{n, parent.Hash(), H("value", ledger.Value), ledger.Value.CloseTime, HashBytes("results", ledger.Results),
		uint32(len(leaves)), merkleRoot(leaves), HashBytes("outputs", EndToEnd(c.Outputs[parent.OutputCount:])),
		uint64(len(c.Outputs)), state, c.Maps[n].Hash()}, err
}

// state is section 8. On the way it adds up the unspent outputs, which must come to the supplies.
func (c *Chain) state(n uint64) (Hash, error) {
	const page = 16384
	bits, totals := make([]byte, (len(c.Outputs)+8*page-1)/(8*page)*page), make([]uint64, len(c.Genesis.Assets))
	for i, output := range c.Outputs {
		if c.Spent(uint64(i), n) {
			bits[i/8] |= 1 << (i % 8)
		} else if int(output.Asset) < len(totals) {
			totals[output.Asset] += output.Amount
		}
	}
	if !slices.Equal(totals, c.Supplies[n]) {
		return Hash{}, fmt.Errorf("the unspent outputs come to %v, but the supplies are %v", totals, c.Supplies[n])
	}
	var pages []Hash
	for bytes := range slices.Chunk(bits, page) {
		pages = append(pages, HashBytes("spent-page", bytes))
	}
	type lane struct {
		Key  Key
		Last uint64
	}
	var lanes []lane
	for _, key := range slices.SortedFunc(maps.Keys(c.lanes), compareKeys) {
		lanes = append(lanes, lane{key, c.lanes[key]})
	}
	return H("state", HashBytes("spent", EndToEnd(pages)), totals, lanes, c.Motions.hash()), nil
}
