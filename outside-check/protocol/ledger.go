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
	LedgerMs                                  uint64
	SafetyMargin, LivenessMargin              uint32
	MaxLifetime, MaxLedgerBytes, MaxFirmBytes uint64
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
	Sequence  uint64
	Parent    Hash
	CloseTime uint64
	Manifest  Hash
	Proposer  Key
	Signature Signature
}

type Ledger struct {
	Header   Header
	Value    Value
	Manifest []Hash
	Batches  []Batch
	Results  []byte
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
}

func (h Header) Hash() Hash { return H("header", h) }

// Signed is a seal, or the approval of an edit.
type Signed struct {
	Signer    Key
	Signature Signature
}
