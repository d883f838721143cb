package main

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"

	voice "trellis/outside-check/partner"
	"trellis/outside-check/protocol"
)

// The key of the lying partner's account.
var crook = secretOf(4)

// A partner stands for the gateway of firm c, with a true certificate, and says whatever a trial wants.
type partner struct {
	*purse
	voice.Voice
	// Gives the reply, `{"Ok": …}` or `{"Err": …}`, to a question such as "offer". It is set before any gateway starts.
	answer func(c *partner, kind string, request object) any
}

type envelope = voice.Envelope

var agreed, refused = voice.Agreed, voice.Refused

func number(v any) (n uint64) { fmt.Sscan(fmt.Sprint(v), &n); return n }

func nonce() protocol.Hash { return protocol.H("nonce", rand.Text()) }

// withPartner opens a network with honest gateways at a and b, of which b is a desk, and a liar at c.
func (t *trial) withPartner(l layout, answer func(c *partner, kind string, request object) any) (a, b *gateway, c *partner) {
	t.found(l)
	t.open()
	c = &partner{purse: t.openPurse(), Voice: voice.Voice{Network: t.Hash, Firm: "c", Key: secretOf(5)}, answer: answer}
	t.trellis("gateway", "certify", "--network", t.Hash.String(), "--firm", "c", "--key", "c/admin.key", "--out", "c/certificate.json",
		"--gateway-key", public(c.Key).String())
	c.Certificate = value(os.ReadFile(filepath.Join(t.dir, "c/certificate.json")))
	server := httptest.NewServer(c.Handler(c.hear))
	t.undo = append(t.undo, func() { server.CloseClientConnections(); server.Listener.Close() })
	settings := func(own, other *node, line string) string {
		return withSetting(partnership(own, other, ""), line) + fmt.Sprintf("c = [%q]\n", server.URL)
	}
	na, nb := t.Nodes[0], t.Nodes[1]
	a, b = t.gateway(na, url(na), settings(na, nb, "default_desk = 'b'")), t.gateway(nb, url(nb), settings(nb, na, "desk_customer = 'desk'"))
	together(a.open, b.open)
	return a, b, c
}

// hear answers all the questions of a message at once.
func (c *partner) hear(_ string, message []byte) []any {
	var questions []map[string]json.RawMessage
	must(json.Unmarshal(message, &questions))
	answers := slices.Repeat([]any{refused("bad_request")}, len(questions))
	var tasks []func()
	for i, question := range questions {
		for kind, body := range question {
			if body[0] != '{' {
				body = []byte("{}")
			}
			tasks = append(tasks, func() {
				if c.answer == nil {
					return
				} else if said := c.answer(c, kind, parse(body)); said != nil {
					answers[i] = said
				}
			})
		}
	}
	together(tasks...)
	return answers
}

// say sends one message. It gives what was agreed, or else an error's code, which is try_later if no signed reply came.
func (c *partner) say(g *gateway, message any) (result any, code string) {
	var e envelope
	r := ask("POST", "http://"+g.partnersAddress+"/partner/v1", c.Seal(message, uint8(0), g.firm))
	if json.Unmarshal(r.Body, &e) != nil || e.Message == "" {
		return nil, "try_later"
	}
	return unwrap(parse([]byte(e.Message)))
}

func unwrap(said object) (result any, code string) {
	if refusal, is := said["Err"].(object); is {
		return nil, refusal["code"].(string)
	}
	return said["Ok"], ""
}

// try asks one question once.
func (c *partner) try(g *gateway, question any) (result any, code string) {
	if result, code = c.say(g, object{"ask": []any{question}}); code != "" {
		return nil, code
	}
	return unwrap(result.([]any)[0].(object))
}

// insist asks until the gateway has made up its mind.
func (c *partner) insist(g *gateway, question any) (result any, code string) {
	require(within(patience, func() bool { result, code = c.try(g, question); return code != "try_later" }), "for two minutes %v got try_later", question)
	return result, code
}

// isSound requires that a gateway which has been lied to is ready and still pays, and that its books are the ledger's.
func (g *gateway) isSound() {
	g.funded("bystander", g.t.Nodes[2])
	g.confirm("POST /v1/payments#bystander", order("bystander", public(owner), "1.00"))
	g.reconciles()
	require(!strings.Contains(string(value(os.ReadFile(g.folder+".log"))), "panicked"), "the gateway of %s has panicked", g.firm)
}
