package protocol

import (
	"encoding/hex"
	"fmt"
	"sync"

	"github.com/hdevalence/ed25519consensus"
	"lukechampine.com/blake3"
)

type (
	Hash      [32]byte
	Key       = Hash
	Signature [64]byte
)

func (h Hash) String() string                        { return hex.EncodeToString(h[:]) }
func (h Hash) MarshalText() ([]byte, error)          { return []byte(h.String()), nil }
func (h *Hash) UnmarshalText(text []byte) error      { return fromHex(h[:], text) }
func (s *Signature) UnmarshalText(text []byte) error { return fromHex(s[:], text) }

func fromHex(into, text []byte) error {
	if len(text) != 2*len(into) {
		return fmt.Errorf("%q is not %d bytes of hexadecimal", text, len(into))
	}
	_, err := hex.Decode(into, text)
	return err
}

// hashers has a pool for each name, since making a hasher costs more than hashing a header.
var hashers sync.Map

// HashBytes is H(name, x) for bytes laid end to end.
func HashBytes(name string, bytes []byte) Hash {
	pool, known := hashers.Load(name)
	if !known {
		var key [32]byte
		copy(key[:], "trellis/"+name)
		pool, _ = hashers.LoadOrStore(name, &sync.Pool{New: func() any { return blake3.New(32, key[:]) }})
	}
	hasher := pool.(*sync.Pool).Get().(*blake3.Hasher)
	defer pool.(*sync.Pool).Put(hasher)
	hasher.Reset()
	hasher.Write(bytes)
	return Hash(hasher.Sum(nil))
}

// H is H(name, x) for a structure with these fields.
func H(name string, fields ...any) Hash { return HashBytes(name, Encode(fields...)) }

type signedMessage struct {
	key       Key
	message   Hash
	signature Signature
}

// verdicts saves checking a signature again: a record has each payment as it was sent and as a ledger took it.
var verdicts sync.Map

// Verify follows ZIP 215.
func Verify(key Key, message Hash, signature Signature) bool {
	signed := signedMessage{key, message, signature}
	valid, known := verdicts.Load(signed)
	if !known {
		valid = ed25519consensus.Verify(key[:], message[:], signature[:])
		verdicts.Store(signed, valid)
	}
	return valid.(bool)
}

// Address is the key in Bech32m.
func Address(key Key) string {
	const prefix, alphabet, bech32m = "trl", "qpzry9x8gf2tvdw0s3jn54khce6mua7l", 0x2bc830a3
	groups := make([]byte, 52, 58)
	for bit := range 256 {
		groups[bit/5] |= (key[bit/8] >> (7 - bit%8) & 1) << (4 - bit%5)
	}
	expanded := []byte{prefix[0] >> 5, prefix[1] >> 5, prefix[2] >> 5, 0, prefix[0] & 31, prefix[1] & 31, prefix[2] & 31}
	sum := uint32(1)
	for _, group := range append(append(expanded, groups...), 0, 0, 0, 0, 0, 0) {
		top := sum >> 25
		sum = (sum&0x1ffffff)<<5 ^ uint32(group)
		for i, generator := range []uint32{0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3} {
			sum ^= generator * (top >> i & 1)
		}
	}
	for i := range 6 {
		groups = append(groups, byte((sum^bech32m)>>(5*(5-i))&31))
	}
	for i, group := range groups {
		groups[i] = alphabet[group]
	}
	return prefix + "1" + string(groups)
}
