package record

import (
	"encoding/binary"

	"trellis/outside-check/protocol"
)

// Deciding is the records of an append in which a client decides the order with this number.
func Deciding(order uint64, padding int) []byte {
	return append(protocol.Encode(order), make([]byte, padding)...)
}

// OrderOf reads that number back.
func OrderOf(a *protocol.Append) uint64 {
	var number [8]byte
	copy(number[:], a.Records)
	return binary.LittleEndian.Uint64(number[:])
}
