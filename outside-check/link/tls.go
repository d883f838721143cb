// Package link speaks on the links between nodes, as "Links" in docs/node.md describes them, for whoever has a node's key.
package link

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"

	"trellis/outside-check/protocol"
)

// Go's own TLS has no raw public keys (RFC 7250). So this is the one handshake of RFC 8446 that nodes make. It checks nothing
// that the other side proves, and is fit only for tests.

// The types of records and of handshake messages, and the numbers of extensions.
const (
	changeCipher, handshake, application                        = 20, 22, 23
	clientHello, serverHello, encryptedExtensions               = 1, 2, 8
	certificate, certificateRequest, certificateProof, finished = 11, 13, 15, 20
	groups, algorithms, clientKeyType, serverKeyType            = 10, 13, 19, 20
	versions, keyShare                                          = 43, 51
)

var (
	tls12, tls13, aes128, x25519, ed25519Scheme = []byte{3, 3}, []byte{3, 4}, []byte{0x13, 1}, []byte{0, 29}, []byte{8, 7}
	rawKey, none                                = []byte{2}, []byte{0}
	keyPrefix                                   = []byte("\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00")
	errHandshake                                = errors.New("not the handshake of a node")
)

// Conn is one connection of a link. One goroutine may read while another writes.
type Conn struct {
	net.Conn
	Peer protocol.Key

	in, out            *direction
	unread, transcript []byte
}

type direction struct {
	cipher  cipher.AEAD
	iv      []byte
	records uint64
}

// sized puts the length, in this many bytes, before the parts.
func sized(width int, parts ...[]byte) []byte {
	body := slices.Concat(parts...)
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(body)))[4-width:], body...)
}

func extension(number byte, parts ...[]byte) []byte {
	return append([]byte{0, number}, sized(2, parts...)...)
}

func expand(secret []byte, label string, context []byte, length int) []byte {
	info := slices.Concat([]byte{0, byte(length)}, sized(1, []byte("tls13 "+label)), sized(1, context))
	key, _ := hkdf.Expand(sha256.New, secret, string(info), length)
	return key
}

func digest(text []byte) []byte { sum := sha256.Sum256(text); return sum[:] }

// mix takes the schedule of keys one stage further. The first stage has no secret before it.
func mix(before, material []byte) []byte {
	if before != nil {
		before = expand(before, "derived", digest(nil), 32)
	}
	secret, _ := hkdf.Extract(sha256.New, material, before)
	return secret
}

func keyed(secret []byte) *direction {
	block, _ := aes.NewCipher(expand(secret, "key", nil, 16))
	gcm, _ := cipher.NewGCM(block)
	return &direction{cipher: gcm, iv: expand(secret, "iv", nil, 12)}
}

func (d *direction) nonce() []byte {
	nonce := slices.Clone(d.iv)
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^d.records)
	d.records++
	return nonce
}

func (c *Conn) write(kind byte, data []byte) error {
	var records []byte
	for part := range slices.Chunk(data, 1<<14) {
		if c.out == nil {
			records = slices.Concat(records, []byte{kind}, tls12, sized(2, part))
			continue
		}
		head := binary.BigEndian.AppendUint16([]byte{application, 3, 3}, uint16(len(part)+17))
		records = c.out.cipher.Seal(append(records, head...), c.out.nonce(), append(slices.Clone(part), kind), head)
	}
	_, err := c.Conn.Write(records)
	return err
}

func (c *Conn) Write(data []byte) (int, error) { return len(data), c.write(application, data) }

func (c *Conn) Read(into []byte) (int, error) {
	for len(c.unread) == 0 {
		head := make([]byte, 5)
		if _, err := io.ReadFull(c.Conn, head); err != nil {
			return 0, err
		}
		kind, body := head[0], make([]byte, binary.BigEndian.Uint16(head[3:]))
		_, err := io.ReadFull(c.Conn, body)
		if err == nil && kind == application && c.in != nil {
			if body, err = c.in.cipher.Open(nil, c.in.nonce(), body, head); err == nil {
				kind, body = body[len(body)-1], body[:len(body)-1]
			}
		}
		switch {
		case err != nil:
			return 0, err
		case kind == handshake || kind == application:
			c.unread = body
		case kind != changeCipher:
			return 0, io.EOF
		}
	}
	count := copy(into, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

// say leaves a failure for the next read to find.
func (c *Conn) say(kind byte, parts ...[]byte) {
	message := append([]byte{kind}, sized(3, parts...)...)
	c.transcript = append(c.transcript, message...)
	c.write(handshake, message)
}

// hear reads up to a message of this kind, and notes the peer's key on the way.
func (c *Conn) hear(kind byte) ([]byte, error) {
	for head := make([]byte, 4); ; {
		if _, err := io.ReadFull(c, head); err != nil {
			return nil, err
		}
		body := make([]byte, binary.BigEndian.Uint32(head)&0xffffff)
		if _, err := io.ReadFull(c, body); err != nil {
			return nil, err
		}
		c.transcript = slices.Concat(c.transcript, head, body)
		if _, key, found := bytes.Cut(body, keyPrefix); found && head[0] == certificate {
			copy(c.Peer[:], key)
		}
		if head[0] == kind {
			return body, nil
		}
	}
}

// agree finds the other side's share in its hello.
func agree(own *ecdh.PrivateKey, hello []byte) ([]byte, error) {
	_, share, found := bytes.Cut(hello[min(35+int(hello[34]), len(hello)):], []byte{0, 29, 0, 32})
	if !found || len(share) < 32 {
		return nil, errHandshake
	}
	public, _ := ecdh.X25519().NewPublicKey(share[:32])
	shared, err := own.ECDH(public)
	return mix(mix(nil, make([]byte, 32)), shared), err
}

func (c *Conn) secrets(stage []byte, label string) (client, server []byte) {
	hash := digest(c.transcript)
	return expand(stage, "c "+label+" traffic", hash, 32), expand(stage, "s "+label+" traffic", hash, 32)
}

func (c *Conn) prove(key ed25519.PrivateKey, side string, secret []byte) {
	c.say(certificate, none, sized(3, sized(3, keyPrefix, key[32:]), sized(2)))
	signed := slices.Concat(bytes.Repeat([]byte{' '}, 64), []byte("TLS 1.3, "+side+" CertificateVerify\x00"), digest(c.transcript))
	c.say(certificateProof, ed25519Scheme, sized(2, ed25519.Sign(key, signed)))
	mac := hmac.New(sha256.New, expand(secret, "finished", nil, 32))
	mac.Write(digest(c.transcript))
	c.say(finished, mac.Sum(nil))
}

// Client makes the handshake of the side that dialled.
func Client(socket net.Conn, key ed25519.PrivateKey) (*Conn, error) {
	c := &Conn{Conn: socket}
	own, _ := ecdh.X25519().GenerateKey(rand.Reader)
	share := own.PublicKey().Bytes()
	c.say(clientHello, tls12, digest(share), none, sized(2, aes128), sized(1, none), sized(2,
		extension(versions, sized(1, tls13)), extension(groups, sized(2, x25519)), extension(algorithms, sized(2, ed25519Scheme)),
		extension(clientKeyType, sized(1, rawKey)), extension(serverKeyType, sized(1, rawKey)), extension(keyShare, sized(2, x25519, sized(2, share)))))
	hello, err := c.hear(serverHello)
	if err != nil {
		return nil, err
	}
	stage, err := agree(own, hello)
	if err != nil {
		return nil, err
	}
	early, theirs := c.secrets(stage, "hs")
	c.out, c.in = keyed(early), keyed(theirs)
	_, err = c.hear(finished)
	ours, theirs := c.secrets(mix(stage, make([]byte, 32)), "ap")
	c.prove(key, "client", early)
	c.out, c.in = keyed(ours), keyed(theirs)
	return c, err
}

// Server makes the handshake of the side that was dialled.
func Server(socket net.Conn, key ed25519.PrivateKey) (*Conn, error) {
	c := &Conn{Conn: socket}
	own, _ := ecdh.X25519().GenerateKey(rand.Reader)
	hello, err := c.hear(clientHello)
	if err != nil {
		return nil, err
	}
	stage, err := agree(own, hello)
	if err != nil {
		return nil, err
	}
	share, session := own.PublicKey().Bytes(), hello[34:35+hello[34]]
	c.say(serverHello, tls12, digest(share), session, aes128, none, sized(2, extension(versions, tls13), extension(keyShare, x25519, sized(2, share))))
	theirs, early := c.secrets(stage, "hs")
	c.out, c.in = keyed(early), keyed(theirs)
	c.say(encryptedExtensions, sized(2, extension(clientKeyType, rawKey), extension(serverKeyType, rawKey)))
	c.say(certificateRequest, none, sized(2, extension(algorithms, sized(2, ed25519Scheme))))
	c.prove(key, "server", early)
	theirs, ours := c.secrets(mix(stage, make([]byte, 32)), "ap")
	_, err = c.hear(finished)
	c.out, c.in = keyed(ours), keyed(theirs)
	return c, err
}
