package partner

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"math/big"
	"math/bits"
	"slices"
)

// converse reads the first message of a Noise_NK_25519_ChaChaPoly_SHA256 handshake, and gives the function that writes the second.
// It checks no tag, and is fit only for tests. The standard library does not export that cipher.
func converse(static *ecdh.PrivateKey, prologue string, message []byte) (request []byte, respond func([]byte) []byte) {
	hash := []byte("Noise_NK_25519_ChaChaPoly_SHA256")
	chain := hash
	note := func(data []byte) { sum := sha256.Sum256(slices.Concat(hash, data)); hash = sum[:] }
	theirs := value(ecdh.X25519().NewPublicKey(message[:32]))
	agree := func(own *ecdh.PrivateKey) []byte {
		keys := value(hkdf.Key(sha256.New, value(own.ECDH(theirs)), chain, "", 64))
		chain = keys[:32]
		return keys[32:]
	}
	for _, data := range [][]byte{[]byte(prologue), static.PublicKey().Bytes(), message[:32], message[32:]} {
		note(data)
	}
	_, request = chacha(agree(static), message[32:len(message)-16])
	return request, func(reply []byte) []byte {
		own := value(ecdh.X25519().GenerateKey(rand.Reader))
		note(own.PublicKey().Bytes())
		tagKey, hidden := chacha(agree(own), reply)
		lengths := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, 32), uint64(len(hidden)))
		return slices.Concat(own.PublicKey().Bytes(), hidden, poly1305(tagKey, slices.Concat(hash, hidden, make([]byte, -len(hidden)&15), lengths)))
	}
}

// chacha encrypts or decrypts with a nonce of zero, and also gives the key for the tag (RFC 8439).
func chacha(key, text []byte) (tagKey, other []byte) {
	var start [16]uint32
	value(binary.Decode(slices.Concat([]byte("expand 32-byte k"), key, make([]byte, 16)), binary.LittleEndian, &start))
	var stream []byte
	for ; len(stream) < 64+len(text); start[12]++ {
		x := start
		for quarter := range 80 {
			a, slant := quarter%4, quarter/4%2
			b, c, d := 4+(a+slant)%4, 8+(a+2*slant)%4, 12+(a+3*slant)%4
			for _, turn := range [][2]int{{16, 12}, {8, 7}} {
				x[a] += x[b]
				x[d] = bits.RotateLeft32(x[d]^x[a], turn[0])
				x[c] += x[d]
				x[b] = bits.RotateLeft32(x[b]^x[c], turn[1])
			}
		}
		for i := range x {
			stream = binary.LittleEndian.AppendUint32(stream, x[i]+start[i])
		}
	}
	for i, b := range text {
		other = append(other, b^stream[64+i])
	}
	return stream[:32], other
}

// poly1305 takes whole blocks only.
func poly1305(key, blocks []byte) []byte {
	reversed := func(bytes []byte) []byte { bytes = slices.Clone(bytes); slices.Reverse(bytes); return bytes }
	number := func(bytes []byte) *big.Int { return new(big.Int).SetBytes(reversed(bytes)) }
	r, _ := new(big.Int).SetString("0ffffffc0ffffffc0ffffffc0fffffff", 16)
	prime, _ := new(big.Int).SetString("3fffffffffffffffffffffffffffffffb", 16)
	r.And(r, number(key[:16]))
	sum := new(big.Int)
	for block := range slices.Chunk(blocks, 16) {
		sum.Add(sum, number(slices.Concat(block, []byte{1}))).Mul(sum, r).Mod(sum, prime)
	}
	return reversed(sum.Add(sum, number(key[16:])).FillBytes(make([]byte, 17)))[:16]
}
