package protocol

type Genesis struct {
	Name        string
	CloseTime   uint64
	Charter     Charter
	Assets      []Asset
	Map         TrustMap
	OutputCount uint64
	Chunks      []Hash
}

type Charter struct {
	LedgerMs       uint64 `json:"ledger_ms"`
	SafetyMargin   uint32 `json:"safety_margin"`
	LivenessMargin uint16 `json:"liveness_margin"`
	RollbackMargin uint16 `json:"rollback_margin"`
	MaxLifetime    uint64 `json:"max_lifetime_ms"`
	MaxLedgerBytes uint64 `json:"max_ledger_bytes"`
	MaxFirmBytes   uint64 `json:"max_firm_bytes"`
	MaxOpenSlots   uint32 `json:"max_open_slots"`
	Protocol       uint16
}

// Window is W of section 4: how many ledgers validators may agree on at once.
func (c Charter) Window() uint64 {
	window := uint64(c.MaxOpenSlots)
	if c.Protocol == 1 && c.LedgerMs > 0 {
		window = min(window, 1000/c.LedgerMs)
	}
	return max(window, 1)
}

type Asset struct {
	Code     string
	Decimals uint8
	Issuer   Key
	Supply   uint64
}

type Batch struct {
	Lane      Key
	Number    uint64
	Notices   []Notice
	Payments  []byte
	Signature Signature
}

type Value struct {
	Network, TrustMap Hash
	Sequence          uint64
	// The proposer's. The ledger's own close time may be later.
	CloseTime uint64
	Interval  uint32
	Avoid     []uint16
	Manifest  Hash
	Proposer  Key
	Signature Signature
	// It is no `Option`: the top bit of the encoded Sequence says that it follows.
	Outcome *Hash
}

const hasOutcome = 1 << 63

func (v Value) encoded() []byte {
	sequence, outcome := v.Sequence, []byte(nil)
	if v.Outcome != nil {
		sequence, outcome = sequence|hasOutcome, v.Outcome[:]
	}
	return append(Encode(v.Network, v.TrustMap, sequence, v.CloseTime, v.Interval, v.Avoid, v.Manifest, v.Proposer, v.Signature), outcome...)
}

func (v *Value) read(r *reader) {
	for _, field := range []any{&v.Network, &v.TrustMap, &v.Sequence, &v.CloseTime, &v.Interval, &v.Avoid, &v.Manifest, &v.Proposer, &v.Signature} {
		r.read(field)
	}
	if v.Sequence&hasOutcome != 0 {
		v.Sequence, v.Outcome = v.Sequence&^hasOutcome, new(Hash)
		r.read(v.Outcome)
	}
}

func (v Value) Hash() Hash {
	if v.Outcome == nil {
		return H("value", v)
	}
	return H("value-with-outcome", H("value", v), *v.Outcome)
}

func (v Value) isSigned() bool {
	fields := []any{v.Network, v.TrustMap, v.Sequence, v.CloseTime, v.Interval, v.Avoid, v.Manifest, v.Proposer}
	if v.Outcome != nil {
		fields = append(fields, *v.Outcome)
	}
	return Verify(v.Proposer, H("value-signed", fields...), v.Signature)
}

// Entry lists a batch in a manifest. Lane is a node's number in the trust map.
type Entry struct {
	Lane   uint16
	Number uint64
	Hash   Hash
}

// Results has a bit for each entry of the manifest, and one for each payment of the batches that were taken.
type Results struct{ Taken, Applied Bits }

// Bits counts from the lowest bit of the first byte.
type Bits []byte

func newBits(count int) Bits { return make(Bits, (count+7)/8) }

func (b Bits) Has(i int) bool { return i/8 < len(b) && b[i/8]>>(i%8)&1 == 1 }

func (b Bits) Set(i int) { b[i/8] |= 1 << (i % 8) }

type Ledger struct {
	Header   Header
	Value    Value
	Manifest []Entry
	Batches  []Batch
	Results  Results
}

type Header struct {
	Sequence       uint64 `json:"sequence"`
	Parent         Hash   `json:"parent"`
	Value          Hash   `json:"value"`
	CloseTime      uint64 `json:"close_time_ms"`
	Results        Hash   `json:"results"`
	ConfirmedCount uint32 `json:"confirmed_count"`
	Confirmed      Hash   `json:"confirmed"`
	Created        Hash   `json:"created"`
	OutputCount    uint64 `json:"output_count"`
	State          Hash   `json:"state"`
	TrustMap       Hash   `json:"trust_map"`
	Rulebook       Hash   `json:"rulebook"`
}

func (h Header) Hash() Hash { return H("header", h) }

// Outcome is all of the header but its value.
func (h Header) Outcome() Hash {
	h.Value = Hash{}
	return H("outcome", h)
}

// Signed is a seal, or the approval of an edit.
type Signed struct {
	Signer    Key
	Signature Signature
}
