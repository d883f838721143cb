package protocol

import (
	"errors"
	"fmt"
)

type Receipt struct {
	Payment     []byte
	FirstOutput uint64 `json:"first_output"`
	Index       uint32
	Path        []Hash
	Header      Header
	Seals       []Signed
	// Only a receipt file has these.
	Later []Header
}

func merkleRoot(level []Hash) Hash {
	if len(level) == 0 {
		return Hash{}
	}
	for len(level) > 1 {
		var above []Hash
		for i := 0; i+1 < len(level); i += 2 {
			above = append(above, H("merkle-node", level[i], level[i+1]))
		}
		if len(level)%2 == 1 {
			above = append(above, level[len(level)-1])
		}
		level = above
	}
	return level[0]
}

// Proves says whether the seals prove a header to a reader who relies on `firm`, which need not be in the map.
func (m *TrustMap) Proves(network Hash, header Header, seals []Signed, firm string) bool {
	return m.convinces(m.sealers(network, header, seals), firm)
}

func (m *TrustMap) convinces(signers Keys, firm string) bool {
	quorum, own := m.LargestQuorum(signers), m.Firm(firm)
	return len(quorum) > 0 && (own == nil || m.Satisfies(quorum, own.Trusts))
}

func (m *TrustMap) sealers(network Hash, header Header, seals []Signed) Keys {
	message, seen, signers := H("seal", network, header.Sequence, header.Hash()), Keys{}, Keys{}
	for _, seal := range seals {
		if !seen[seal.Signer] && Verify(seal.Signer, message, seal.Signature) {
			signers[seal.Signer] = true
		}
		seen[seal.Signer] = true
	}
	return signers
}

// Verify takes the steps of section 7, and gives the id of the payment that the receipt proves.
func (r *Receipt) Verify(network Hash, m *TrustMap, firm string) (Hash, error) {
	payment, err := ParsePayment(r.Payment)
	if err != nil {
		return Hash{}, err
	}
	id := payment.ID(network)
	hash, path, index, count := H("merkle-leaf", id, r.FirstOutput), r.Path, r.Index, r.Header.ConfirmedCount
	if index >= count {
		return id, errors.New("its index is beyond the ledger's payments")
	}
	for ; count > 1; index, count = index/2, (count+1)/2 {
		switch {
		case index%2 == 0 && index+1 == count:
		case len(path) == 0:
			return id, errors.New("its path is too short")
		case index%2 == 1:
			hash, path = H("merkle-node", path[0], hash), path[1:]
		default:
			hash, path = H("merkle-node", hash, path[0]), path[1:]
		}
	}
	if len(path) > 0 || hash != r.Header.Confirmed {
		return id, errors.New("its path does not lead to the header")
	}
	chain := append([]Header{r.Header}, r.Later...)
	if !isChain(chain) {
		return id, errors.New("its later headers do not follow from its own")
	}
	if m.Firm(firm) == nil || !m.Proves(network, chain[len(chain)-1], r.Seals, firm) {
		return id, errors.New("its seals are no quorum for the reader's firm")
	}
	return id, nil
}

type SealedMap struct {
	Backed
	Map TrustMap
}

// Proof is a receipt file.
type Proof struct {
	Receipt
	Maps []SealedMap
}

// Verify checks the file for a reader whose newest map is `m`, which ledger `since` left.
func (p *Proof) Verify(network Hash, m *TrustMap, since uint64, firm string) (Hash, error) {
	last := since
	for _, next := range p.Maps {
		if next.Header.Sequence <= since {
			continue
		}
		if next.Header.Sequence <= last || !m.ProvesChange(network, next.Backed, firm) ||
			next.Map.Hash() != next.Header.TrustMap || !next.Map.wellFormed() {
			return Hash{}, fmt.Errorf("the map of ledger %d is not proved", next.Header.Sequence)
		}
		m, last = &next.Map, next.Header.Sequence
	}
	return p.Receipt.Verify(network, m, firm)
}
