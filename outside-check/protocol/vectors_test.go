package protocol

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"testing"
)

type vectors struct {
	Genesis struct {
		Bytes   string
		Hash    Hash
		Outputs []struct {
			Owner  string
			Asset  uint16
			Amount uint64 `json:",string"`
		}
	}
	Ledgers []struct {
		Bytes string
		Hash  Hash
	}
	Restart struct {
		ID     Hash
		Ledger string
	}
	MoreApprovals []string `json:"more_approvals"`
	Occasion      Hash
	Precedents    []string
	Keys          []struct {
		Public  Key
		Address string
	}
	Signatures []struct {
		What        string
		Key, Digest Hash
		Signature   Signature
		Valid       bool
	}
	Receipts []struct {
		What, Firm string
		Receipt    Receipt
		Valid      bool
	}
	Proofs []struct {
		What, Firm string
		Known      []SealedMap
		Proof      Proof
		Valid      bool
	}
	MissingSeals struct {
		Genesis string
		Ledger  string
		Proofs  []struct {
			What, Firm string
			Proof      Proof
			Valid      bool
		}
	} `json:"missing_seals"`
	Edits []struct {
		Edit    Edit
		ID, Map Hash
	}
	Accounts accountVectors
	Guards   accountVectors
	Ceilings struct {
		Genesis, Ledger string
		Rulebook        Rulebook
	}
}

func readVectors(t *testing.T) (v vectors, genesis Genesis) {
	text, err := os.ReadFile("../../docs/vectors.json")
	if err == nil {
		err = json.Unmarshal(text, &v)
	}
	if bytes, _ := hex.DecodeString(v.Genesis.Bytes); err != nil || Decode(bytes, &genesis) != nil {
		t.Fatal("cannot read the vectors or their genesis: ", err)
	}
	return v, genesis
}

func atGenesis(t *testing.T) (vectors, *Chain) {
	v, genesis := readVectors(t)
	return v, v.found(t, genesis)
}

// found makes a chain whose first outputs are those of the main genesis.
func (v vectors) found(t *testing.T, genesis Genesis) *Chain {
	keys := map[string]Key{}
	for _, k := range v.Keys {
		keys[k.Address] = k.Public
	}
	var outputs []Output
	for _, output := range v.Genesis.Outputs {
		outputs = append(outputs, Output{keys[output.Owner], output.Asset, output.Amount})
	}
	chain, err := NewChain(H("genesis", genesis), Encode(genesis), [][]byte{EndToEnd(outputs)})
	if err != nil || len(v.Ledgers) == 0 {
		t.Fatal("no genesis, or no ledgers: ", err)
	}
	return chain
}

func TestAMotionGivesFirmsTheirOwnCeilings(t *testing.T) {
	v, _ := readVectors(t)
	var genesis Genesis
	if bytes, _ := hex.DecodeString(v.Ceilings.Genesis); Decode(bytes, &genesis) != nil {
		t.Fatal("cannot read the genesis")
	}
	chain := v.found(t, genesis)
	raw, _ := hex.DecodeString(v.Ceilings.Ledger)
	if err := chain.Append(raw); err != nil {
		t.Fatal("the ledger is refused: ", err)
	}
	rules := chain.Rulebooks[1]
	if rules.Hash() != v.Ceilings.Rulebook.Hash() || rules.ceilingOf("north") != 3<<20 || rules.ceilingOf("east") != 2<<20 {
		t.Errorf("it leaves the ceilings %v", rules.Ceilings)
	}
}

func TestARestartReplaysOnlyIfItWasAccepted(t *testing.T) {
	for _, accepted := range []bool{false, true} {
		v, chain := atGenesis(t)
		if accepted {
			chain.Restarts = []Hash{v.Restart.ID}
		}
		raw, _ := hex.DecodeString(v.Restart.Ledger)
		if err := chain.Append(raw); (err == nil) != accepted {
			t.Errorf("accepted: %v, but: %v", accepted, err)
		}
	}
}

func TestAMotionComesBackWithMoreApprovals(t *testing.T) {
	v, chain := atGenesis(t)
	if len(v.MoreApprovals) == 0 {
		t.Fatal("no ledgers")
	}
	for i, ledger := range v.MoreApprovals {
		raw, _ := hex.DecodeString(ledger)
		if err := chain.Append(raw); err != nil {
			t.Fatalf("ledger %d is refused: %v", i+1, err)
		}
	}
	if chain.Edits.occasion() != v.Occasion {
		t.Error("these ledgers leave another occasion")
	}
}

func TestMotionsThatGiveTheirPrecedentsReplay(t *testing.T) {
	v, chain := atGenesis(t)
	if len(v.Precedents) == 0 {
		t.Fatal("no ledgers")
	}
	for i, ledger := range v.Precedents {
		raw, _ := hex.DecodeString(ledger)
		if err := chain.Append(raw); err != nil {
			t.Fatalf("ledger %d is refused: %v", i+1, err)
		}
	}
}

func TestTheVectorsLedgersReplayByTheText(t *testing.T) {
	v, chain := atGenesis(t)
	for i, ledger := range v.Ledgers {
		raw, _ := hex.DecodeString(ledger.Bytes)
		if err := chain.Append(raw); err != nil || chain.Headers[chain.Tip()].Hash() != ledger.Hash {
			t.Fatalf("ledger %d is refused, or has another hash: %v", i+1, err)
		}
	}
}

// A run makes only one kind of edit, and hears of no bad receipt. The vectors have the rest.
func TestTheVectorsAgreeWithTheText(t *testing.T) {
	v, genesis := readVectors(t)
	if min(len(v.Keys), len(v.Signatures), len(v.Receipts), len(v.Proofs), len(v.Edits)) == 0 {
		t.Fatal("some kind of vector is missing")
	}
	for _, k := range v.Keys {
		if Address(k.Public) != k.Address {
			t.Errorf("%s, not %s", Address(k.Public), k.Address)
		}
	}
	for _, s := range v.Signatures {
		if Verify(s.Key, s.Digest, s.Signature) != s.Valid {
			t.Errorf("signature: %s", s.What)
		}
	}
	for _, r := range v.Receipts {
		if _, err := r.Receipt.Verify(v.Genesis.Hash, &genesis.Map, r.Firm); (err == nil) != r.Valid {
			t.Errorf("receipt: %s: %v", r.What, err)
		}
	}
	for _, p := range v.Proofs {
		newest := SealedMap{Map: genesis.Map}
		if len(p.Known) > 0 {
			newest = p.Known[len(p.Known)-1]
		}
		if _, err := p.Proof.Verify(v.Genesis.Hash, &newest.Map, newest.Header.Sequence, p.Firm); (err == nil) != p.Valid {
			t.Errorf("proof: %s: %v", p.What, err)
		}
	}
	m := &genesis.Map
	for i, e := range v.Edits {
		if m = m.Changed(e.Edit); H("trust-edit", e.Edit) != e.ID || m == nil || m.Hash() != e.Map {
			t.Fatalf("edit %d has another id, or leaves another map", i)
		}
	}
}

func TestMissingSealsAreMadeUpForByTheText(t *testing.T) {
	v, _ := readVectors(t)
	var genesis Genesis
	if bytes, _ := hex.DecodeString(v.MissingSeals.Genesis); Decode(bytes, &genesis) != nil || len(v.MissingSeals.Proofs) == 0 {
		t.Fatal("no genesis, or no proofs")
	}
	var l Ledger
	if bytes, _ := hex.DecodeString(v.MissingSeals.Ledger); Decode(bytes, &l) != nil || l.Value.Outcome == nil {
		t.Fatal("no ledger whose value names an outcome")
	}
	if l.Value.Hash() != l.Header.Value || *l.Value.Outcome != l.Header.Outcome() || !l.Value.isSigned() {
		t.Error("the value does not name its header")
	}
	for _, p := range v.MissingSeals.Proofs {
		if _, err := p.Proof.Verify(H("genesis", genesis), &genesis.Map, 0, p.Firm); (err == nil) != p.Valid {
			t.Errorf("%s: %v", p.What, err)
		}
	}
}
