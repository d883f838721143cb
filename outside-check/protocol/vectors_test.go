package protocol

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"testing"
)

type vectors struct {
	Genesis struct {
		Bytes string
		Hash  Hash
	}
	Keys []struct {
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
	Edits []struct {
		Edit    Edit
		ID, Map Hash
	}
}

// A run makes only one kind of edit, and hears of no bad receipt. The vectors have the rest.
func TestTheVectorsAgreeWithTheText(t *testing.T) {
	var v vectors
	var genesis Genesis
	text, err := os.ReadFile("../../docs/vectors.json")
	if err == nil {
		err = json.Unmarshal(text, &v)
	}
	if bytes, _ := hex.DecodeString(v.Genesis.Bytes); err != nil || Decode(bytes, &genesis) != nil {
		t.Fatal("cannot read the vectors or their genesis: ", err)
	}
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
