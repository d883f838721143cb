package protocol

import "errors"

type Receipt struct {
	Payment     []byte
	FirstOutput uint64 `json:"first_output"`
	Index       uint32
	Path        []Hash
	Header      Header
	Seals       []Signed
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

// Proves says whether the seals prove a header to a reader who relies on `trusts`, under the map before it.
func (m *TrustMap) Proves(network Hash, header Header, seals []Signed, trusts TrustSet) bool {
	message, seen, signers := H("seal", network, header.Sequence, header.Hash()), Keys{}, Keys{}
	for _, seal := range seals {
		if !seen[seal.Signer] && Verify(seal.Signer, message, seal.Signature) {
			signers[seal.Signer] = true
		}
		seen[seal.Signer] = true
	}
	return m.Satisfies(signers, trusts)
}

// Verify takes the steps of section 7, and gives the id of the payment that the receipt proves.
func (r *Receipt) Verify(network Hash, before *TrustMap, trusts TrustSet) (Hash, error) {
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
	if !before.Proves(network, r.Header, r.Seals, trusts) {
		return id, errors.New("its seals do not satisfy the reader's trust set")
	}
	return id, nil
}
