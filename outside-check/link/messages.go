package link

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
)

// Channel is one of a link's three connections.
type Channel byte

const Votes, Lanes, History Channel = 0, 1, 2

// The first byte of the messages that the trials forge or withhold. No document has these, so they are from the code.
const Closed, Seals, Waiting, Batch, Handoff, Snapshots = 4, 5, 6, 16, 17, 28

// Greeting is what each side says first.
type Greeting [2 + 32 + 8 + 1 + 1]byte

func (g Greeting) Channel() Channel { return Channel(g[42]) }

// The bit of a message's length that marks it as compressed.
const compressed = 1 << 31

func (c *Conn) Send(message []byte) error {
	_, err := c.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(message))), message...))
	return err
}

func (c *Conn) Receive() ([]byte, error) {
	var length uint32
	if err := binary.Read(c, binary.LittleEndian, &length); err != nil {
		return nil, err
	}
	message := make([]byte, length&^compressed)
	if _, err := io.ReadFull(c, message); err != nil || length&compressed == 0 {
		return message, err
	}
	return decompress(message, c.Peer[:])
}

// decompress reads a block of LZ4, whose dictionary is the sender's key.
func decompress(block, dictionary []byte) ([]byte, error) {
	out := slices.Clone(dictionary)
	length := func(count int) int {
		for more := count == 15; more && len(block) > 0; block = block[1:] {
			count, more = count+int(block[0]), block[0] == 255
		}
		return count
	}
	for len(block) > 0 {
		token := int(block[0])
		block = block[1:]
		literals := min(length(token>>4), len(block))
		if out, block = append(out, block[:literals]...), block[literals:]; len(block) < 2 {
			break
		}
		back := int(binary.LittleEndian.Uint16(block))
		if block = block[2:]; back == 0 || back > len(out) {
			return nil, errors.New("a compressed message refers to nothing")
		}
		for range length(token&15) + 4 {
			out = append(out, out[len(out)-back])
		}
	}
	return out[len(dictionary):], nil
}
