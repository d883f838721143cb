// Package partner speaks as a gateway's partner, with a true certificate, and says whatever its user wants.
package partner

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"trellis/outside-check/protocol"
)

type Voice struct {
	Network     protocol.Hash
	Firm        string
	Key         ed25519.PrivateKey
	Certificate json.RawMessage
}

type Envelope struct {
	Certificate json.RawMessage `json:"certificate"`
	Sent        uint64          `json:"sent_ms"`
	Message     string          `json:"message"`
	Signature   string          `json:"signature"`
}

func value[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func Agreed(what any) map[string]any { return map[string]any{"Ok": what} }

func Refused(code string) map[string]any {
	return map[string]any{"Err": map[string]any{"code": code, "message": "so says c", "retry": false, "unpaid": true}}
}

func (v Voice) Seal(message any, context ...any) Envelope {
	text, now := string(value(json.Marshal(message))), uint64(time.Now().UnixMilli())
	digest := protocol.H("gateway-message", append(append([]any{v.Network, v.Firm}, context...), now, text)...)
	return Envelope{v.Certificate, now, text, hex.EncodeToString(ed25519.Sign(v.Key, digest[:]))}
}

// Handler greets gateways, and gives each list of questions to `hear`, which returns as many answers. Its account has the zero tag.
func (v Voice) Handler(hear func(firm string, questions []byte) []any) http.HandlerFunc {
	static := value(ecdh.X25519().GenerateKey(rand.Reader))
	return func(w http.ResponseWriter, q *http.Request) {
		var e Envelope
		var asker struct{ Firm string }
		var message struct {
			Private []byte
			Ask     json.RawMessage
		}
		if body, err := io.ReadAll(q.Body); err != nil || json.Unmarshal(body, &e) != nil || json.Unmarshal(e.Certificate, &asker) != nil {
			return
		}
		var said any
		switch {
		case e.Message == `"hello"`:
			said = map[string]any{"key": hex.EncodeToString(static.PublicKey().Bytes()), "account": map[string]any{"admission": 0, "tag": protocol.Hash{}}, "version": 1}
		case json.Unmarshal([]byte(e.Message), &message) != nil:
			return
		case message.Private != nil:
			request, respond := converse(static, asker.Firm, message.Private)
			said = respond(value(json.Marshal(hear(asker.Firm, request))))
		default:
			said = hear(asker.Firm, value(json.Marshal(message.Ask)))
		}
		w.Write(value(json.Marshal(v.Seal(Agreed(said), uint8(1), protocol.Signature(value(hex.DecodeString(e.Signature)))))))
	}
}
