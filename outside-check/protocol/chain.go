package protocol

import (
	"errors"
	"fmt"
	"slices"
)

// Chain replays ledgers, and remembers how things stood after each.
type Chain struct {
	Network Hash
	Genesis Genesis
	// The ids of the restarts that it accepts.
	Restarts []Hash

	// By sequence number.
	Headers   []Header
	Maps      []*TrustMap
	Rulebooks []*Rulebook
	Supplies  [][]uint64
	// The leaves: applied payments and settled transfers.
	Payments [][]*Applied
	Accounts [][]AccountState

	Outputs []Output
	Applied map[Hash]*Applied
	Edits   Edits
	// The first rule that a payment broke, for each time that a ledger passed over it.
	PassedOver map[Hash][]Rejection
	Overlap    Overlap

	spentIn map[uint64]uint64
	spent   Bits
	pages   []page
	// The total of each asset's unspent outputs.
	unspent  map[uint16]uint64
	lanes    lanes
	buckets  buckets
	frozen   frozen
	accounts accounts
	// Empty before protocol 4.
	lastFreezes lastFreezes
}

// carried is a payment in a ledger, with the firm whose lane it is in.
type carried struct {
	*Payment
	firm string
}

// Overlap counts the cases that arise only because validators agree on several ledgers at once.
type Overlap struct{ StaleEntries, TakenOutOfOrder, CloseTimesRaised int }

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
	c := &Chain{Network: network, Applied: map[Hash]*Applied{}, Edits: Edits{Motions: Motions{}}, PassedOver: map[Hash][]Rejection{},
		spentIn: map[uint64]uint64{}, unspent: map[uint16]uint64{}, lanes: lanes{}, buckets: buckets{}, frozen: frozen{}, accounts: accounts{},
		lastFreezes: lastFreezes{}}
	g := &c.Genesis
	if HashBytes("genesis", genesis) != network || Decode(genesis, g) != nil || len(chunks) != len(g.Chunks) || !g.Map.wellFormed() {
		return nil, errors.New("the genesis is not the network's, or not well formed")
	}
	for i, chunk := range chunks {
		outputs, err := ParseOutputs(chunk)
		if err != nil || HashBytes("outputs", chunk) != g.Chunks[i] || i+1 < len(chunks) && len(outputs) != 16384 {
			return nil, fmt.Errorf("chunk %d is not the genesis'", i)
		}
		c.create(outputs)
	}
	var supplies []uint64
	for _, asset := range g.Assets {
		supplies = append(supplies, asset.Supply)
	}
	c.Maps, c.Supplies, c.Payments = []*TrustMap{&g.Map}, [][]uint64{supplies}, [][]*Applied{nil}
	c.Rulebooks, c.Accounts = []*Rulebook{g.firstRulebook()}, [][]AccountState{nil}
	state, err := c.state(0)
	c.Headers = []Header{{Parent: network, CloseTime: g.CloseTime, Results: H("results", Results{}), Created: H("outputs"),
		OutputCount: g.OutputCount, State: state, TrustMap: g.Map.Hash(), Rulebook: c.Rulebooks[0].Hash()}}
	return c, err
}

func (c *Chain) Tip() uint64 { return uint64(len(c.Headers) - 1) }

func (c *Chain) HasBatchOf(lane Key) bool {
	_, has := c.lanes[lane]
	return has
}

// Spent says whether a ledger up to `asOf` has spent the output.
func (c *Chain) Spent(output, asOf uint64) bool {
	ledger, spent := c.spentIn[output]
	return spent && ledger <= asOf
}

// CloseTimeOf gives the close time of the next ledger, if it has this value.
func (c *Chain) CloseTimeOf(v Value) uint64 { return max(v.CloseTime, c.Headers[c.Tip()].CloseTime+1) }

// Append closes the next ledger anew from its body. After an error the chain is of no further use.
func (c *Chain) Append(raw []byte) error {
	var ledger Ledger
	if err := Decode(raw, &ledger); err != nil {
		return err
	}
	if err := c.admitValue(&ledger); err != nil {
		return err
	}
	fresh, err := c.admitManifest(&ledger)
	if err != nil {
		return err
	}
	payments, err := c.admitBatches(ledger.Batches, fresh)
	if err != nil {
		return err
	}
	parent, closeTime := c.Headers[c.Tip()], c.CloseTimeOf(ledger.Value)
	if now := (inForce{c.Maps[c.Tip()], c.Rulebooks[c.Tip()]}); c.Edits.carriesRestart(c.Network, now, ledger.Batches, closeTime) {
		c.lastFreezes.noteAll(now.rules, closeTime)
	}
	if err := c.apply(payments, ledger.Results.Applied, closeTime); err != nil {
		return err
	}
	c.Accounts = append(c.Accounts, c.accounts.states())
	at := moment{ledger.Value.Sequence, closeTime}
	next := c.Edits.advance(c.Network, inForce{c.Maps[parent.Sequence], c.Rulebooks[parent.Sequence]}, ledger.Batches, at)
	c.Maps, c.Rulebooks = append(c.Maps, next.TrustMap), append(c.Rulebooks, next.rules)
	if next.rules.Junk.GrowthPerS == 0 {
		clear(c.buckets)
	}
	if len(next.rules.Assets) > len(c.Supplies[at.sequence]) {
		c.Supplies[at.sequence] = append(c.Supplies[at.sequence], 0)
	}
	header, err := c.header(parent, &ledger)
	if err != nil {
		return err
	}
	if header != ledger.Header {
		return fmt.Errorf("%w: it has %+v, and should have %+v", ErrHeader, ledger.Header, header)
	}
	if closeTime > ledger.Value.CloseTime {
		c.Overlap.CloseTimesRaised++
	}
	c.Headers = append(c.Headers, header)
	return nil
}

func (c *Chain) admitValue(ledger *Ledger) error {
	v, parent := ledger.Value, c.Headers[c.Tip()]
	_, byValidator := c.Maps[c.Tip()].Validators()[v.Proposer]
	switch {
	case v.Network != c.Network || v.Sequence != parent.Sequence+1 || v.TrustMap != parent.TrustMap:
		return errors.New("its value does not follow the header before")
	case len(v.Avoid) > len(c.Maps[c.Tip()].Nodes()):
		return errors.New("its value advises against more nodes than there are")
	case !byValidator || !v.isSigned():
		return errors.New("no validator signed its value")
	case v.Manifest != H("manifest", ledger.Manifest) || len(ledger.Manifest) > 8192:
		return errors.New("its manifest is not that of its value, or is too long")
	}
	return nil
}

// admitManifest gives the entries that the ledger must take.
func (c *Chain) admitManifest(ledger *Ledger) (fresh []Entry, err error) {
	nodes, last, taken := c.Maps[c.Tip()].Nodes(), map[uint16]uint64{}, newBits(len(ledger.Manifest))
	for i, entry := range ledger.Manifest {
		if int(entry.Lane) >= len(nodes) || nodes[entry.Lane].Role != Validator || entry.Number <= last[entry.Lane] {
			return nil, fmt.Errorf("entry %d is of no validator, or its number does not rise", i)
		}
		if last[entry.Lane] = entry.Number; c.lanes.stale(nodes[entry.Lane].Key, entry.Number) {
			c.Overlap.StaleEntries++
			continue
		}
		if above := c.lanes[nodes[entry.Lane].Key].Above; len(above) > 0 && entry.Number < slices.Max(above) {
			c.Overlap.TakenOutOfOrder++
		}
		taken.Set(i)
		fresh = append(fresh, entry)
	}
	if !slices.Equal(taken, ledger.Results.Taken) {
		return nil, fmt.Errorf("%w: it takes the entries %x, and should take %x", ErrResults, ledger.Results.Taken, taken)
	}
	return fresh, nil
}

func (c *Chain) admitBatches(batches []Batch, fresh []Entry) (all []carried, err error) {
	if len(batches) != len(fresh) {
		return nil, fmt.Errorf("it has %d batches for %d fresh entries", len(batches), len(fresh))
	}
	nodes, charter, total, byFirm := c.Maps[c.Tip()].Nodes(), c.Rulebooks[c.Tip()].Charter, uint64(0), map[*Firm]uint64{}
	for i, b := range batches {
		p, size, author := HashBytes("batch-payments", b.Payments), uint64(len(Encode(b))), nodes[fresh[i].Lane]
		total, byFirm[author.Firm] = total+size, byFirm[author.Firm]+size
		payments, err := ParsePayments(b.Payments)
		switch {
		case err != nil || b.Lane != author.Key || b.Number != fresh[i].Number ||
			H("batch", b.Lane, b.Number, b.Notices, p, b.Signature) != fresh[i].Hash:
			return nil, fmt.Errorf("batch %d is malformed, or not the manifest's", i)
		case !Verify(b.Lane, H("batch-signed", c.Network, b.Lane, b.Number, b.Notices, p), b.Signature):
			return nil, fmt.Errorf("its validator did not sign batch %d", i)
		case len(b.Notices) > 64 || len(b.Payments)+len(EndToEnd(b.Notices)) > 262144 ||
			total > charter.MaxLedgerBytes || byFirm[author.Firm] > c.Rulebooks[c.Tip()].ceilingOf(author.Firm.Name):
			return nil, fmt.Errorf("batch %d goes over a limit", i)
		case charter.Protocol < 2 && slices.ContainsFunc(payments, (*Payment).isLong):
			return nil, fmt.Errorf("batch %d has a payment that is too long for protocol 1", i)
		case charter.Protocol < 2 && slices.ContainsFunc(b.Notices, Notice.setsCeilings):
			return nil, fmt.Errorf("batch %d has an amendment that protocol 1 lacks", i)
		}
		for _, notice := range b.Notices {
			if e := notice.Edit; e != nil && e.Edit.Change.Restart != nil && !slices.Contains(c.Restarts, H("trust-edit", e.Edit)) {
				return nil, fmt.Errorf("batch %d carries a restart that was not accepted", i)
			}
		}
		c.lanes.take(b.Lane, b.Number, charter.Window())
		for _, payment := range payments {
			all = append(all, carried{payment, author.Firm.Name})
		}
	}
	return all, nil
}

func (c *Chain) create(outputs []Output) {
	c.Outputs = append(c.Outputs, outputs...)
	for _, output := range outputs {
		c.unspent[output.Asset] += output.Amount
	}
	for 8*len(c.spent) < len(c.Outputs) {
		start := uint64(8 * len(c.spent))
		c.pages = append(c.pages, page{start: start, end: start + pageBits})
		c.spent = append(c.spent, newBits(pageBits)...)
	}
}

func (c *Chain) spend(number, ledger uint64) {
	c.spentIn[number] = ledger
	c.spent.Set(int(number))
	c.unspent[c.Outputs[number].Asset] -= c.Outputs[number].Amount
}

func (c *Chain) header(parent Header, ledger *Ledger) (Header, error) {
	n := parent.Sequence + 1
	var leaves []Hash
	for _, p := range c.Payments[n] {
		leaves = append(leaves, H("merkle-leaf", p.ID, p.FirstOutput))
	}
	c.lastFreezes.begin(c.Rulebooks[n-1], c.Rulebooks[n], c.CloseTimeOf(ledger.Value))
	state, err := c.state(n)
	trustMap := parent.TrustMap
	if c.Maps[n] != c.Maps[n-1] {
		trustMap = c.Maps[n].Hash()
	}
	return Header{n, parent.Hash(), ledger.Value.Hash(), c.CloseTimeOf(ledger.Value), H("results", ledger.Results),
		uint32(len(leaves)), merkleRoot(leaves), HashBytes("outputs", EndToEnd(c.Outputs[parent.OutputCount:])),
		uint64(len(c.Outputs)), state, trustMap, c.Rulebooks[n].Hash()}, err
}

// state is section 8. The unspent outputs and the balances must come to the supplies, which only issuing and redeeming change.
func (c *Chain) state(n uint64) (Hash, error) {
	for asset, supply := range c.Supplies[n] {
		total := c.unspent[uint16(asset)]
		for _, a := range c.accounts {
			total += a.balances[uint16(asset)]
		}
		if total != supply {
			return Hash{}, fmt.Errorf("the unspent outputs and balances of asset %d come to %d, but its supply is %d", asset, total, supply)
		}
	}
	var pages []Hash
	for _, p := range c.pages {
		pages = append(pages, c.pageHash(p))
	}
	parts := []any{holdings(c.lastFreezes.with(HashBytes("spent", EndToEnd(pages))), c.Accounts[n]), c.Supplies[n], c.lanes.inOrder(), c.Edits.hash()}
	if len(c.buckets) > 0 || len(c.frozen) > 0 {
		parts = append(parts, c.buckets.inOrder())
	}
	if len(c.frozen) > 0 {
		parts = append(parts, c.frozen.inOrder())
	}
	return H("state", parts...), nil
}
