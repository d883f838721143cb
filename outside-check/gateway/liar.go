package main

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"trellis/outside-check/partner"
	"trellis/outside-check/protocol"
	"trellis/outside-check/record"
)

// The payee at the lying partner, and what the record calls each of that partner's lies.
const strawMan, ofLie = "straw-man", "a partner's lie"

// liar is the gateway of the fourth firm. It has a true certificate and an account, and its words have nothing to do with its deeds.
type liar struct {
	*run
	partner.Voice
	account protocol.Key
	steps   chan protocol.Step
}

func (r *run) openLiar(address string) {
	member := r.network.Firms[3]
	origin, admin := protocol.Origin{Sponsor: member.Name}, value(r.network.AdminSecret(member))
	value(r.network.Run("trellis", "gateway", "certify", "--network", r.network.Hash.String(), "--firm", member.Name, "--key", member.Name+"/admin.key",
		"--out", "liar.json", "--gateway-key", outsiderKey.String()))
	voice := partner.Voice{Network: r.network.Hash, Firm: member.Name, Key: outsider, Certificate: value(os.ReadFile(filepath.Join(r.dir, "liar.json")))}
	l := &liar{r, voice, origin.Address(r.network.Hash), make(chan protocol.Step, 1<<16)}
	mandate := protocol.Mandate{Name: member.Name, Key: outsiderKey, Admin: protocol.Key(admin[32:])}
	digest := mandate.Digest(l.account)
	mandate.Signature = protocol.Signature(ed25519.Sign(admin, digest[:]))
	r.await("the lying partner had an account", func() bool {
		_, is := l.act(protocol.Act{Open: &protocol.Opening{Origin: origin, Mandate: mandate}})
		return is
	})
	go http.Serve(value(net.Listen("tcp", address)), l.Handler(l.hear))
	go l.write()
	r.liar = l
}

func post(url string, body, answer any) {
	if response, err := client.Post(url, "application/json", bytes.NewReader(value(json.Marshal(body)))); err == nil {
		defer response.Body.Close()
		json.NewDecoder(response.Body).Decode(answer)
	}
}

func (l *liar) act(act protocol.Act) (id protocol.Hash, confirmed bool) {
	p := protocol.Action{Account: l.account, Act: act}.Draft(uint64(time.Now().Add(lifetime / 4).UnixMilli()))
	p.Signers = []protocol.Key{outsiderKey}
	id = p.ID(l.Network)
	p.Signatures = []protocol.Signature{protocol.Signature(ed25519.Sign(outsider, id[:]))}
	for ; ; time.Sleep(100 * time.Millisecond) {
		var answer reply
		post("http://"+l.network.Nodes[rand.IntN(len(l.network.Nodes))].API+"/v1/payments?wait_ms=2000", object{"payment": p.Bytes()}, &answer)
		if answer.final() != "" || answer.Status == "rejected" {
			return id, answer.Status == "confirmed"
		}
	}
}

func (l *liar) write() {
	var basis protocol.Basis
	for first := range l.steps {
		steps := []protocol.Step{first}
		for len(l.steps) > 0 && len(steps) < 100 {
			steps = append(steps, <-l.steps)
		}
		if id, is := l.act(protocol.Act{Append: &protocol.Append{Basis: basis, Steps: steps}}); is {
			basis = basis.After(id, nil)
		}
	}
}

func (l *liar) note(firm, lie string) {
	l.record.Add(record.Entry{Outcome: &record.Outcome{Of: ofLie, Node: firm, Said: lie}})
}

// hear authorizes half of the offers, at a moment that races with the sender's cancellation, and draws each answer by lot.
func (l *liar) hear(firm string, message []byte) (answers []any) {
	var questions []struct {
		Offer *struct {
			Initiator protocol.Origin
			Append    protocol.Hash
			Place     uint16
			Expires   uint64 `json:"expires_ms"`
			Path      struct{ Price struct{ Units uint64 } }
		}
	}
	json.Unmarshal(message, &questions)
	for _, question := range questions {
		word := []string{"declined", "declined", "authorized", "nonsense"}[rand.IntN(4)]
		answers = append(answers, object{"declined": partner.Refused(word), "authorized": partner.Agreed(object{word: nil}), "nonsense": partner.Agreed(7)}[word])
		o := question.Offer
		if o == nil {
			continue
		}
		authorizes := rand.IntN(2) == 0
		if l.note(firm, fmt.Sprint("says ", word, ", authorizes: ", authorizes)); authorizes {
			o.Initiator.Sponsor = firm
			sender := o.Initiator.Address(l.Network)
			terms := protocol.Terms{Moves: []protocol.Move{{From: sender, To: protocol.Payee{Account: &l.account}, Amount: o.Path.Price.Units}}, Expiry: o.Expires}
			id := protocol.Transfer{Append: o.Append, Place: o.Place, Initiator: sender, Terms: terms}.ID(l.Network)
			l.steps <- protocol.Step{Authorize: &protocol.Authorization{Transfer: id, Initiator: sender, Expiry: uint64(time.Now().Add(lifetime / 2).UnixMilli())}}
		}
	}
	time.Sleep(rand.N(time.Second))
	return answers
}

// announce offers a remittance that it never initiates. Nobody may be credited.
func (l *liar) announce(f *firm) {
	say := func(message, said any) {
		var e partner.Envelope
		post("http://"+f.gateways[rand.IntN(2)].forPartners+"/partner/v1", l.Seal(message, uint8(0), f.Name), &e)
		json.Unmarshal([]byte(e.Message), said)
	}
	var greeting struct {
		Ok *struct{ Account protocol.Origin }
	}
	if say("hello", &greeting); greeting.Ok == nil {
		return
	}
	greeting.Ok.Account.Sponsor = f.Name
	nonce, sum := protocol.H("nonce", rand.Uint64()), object{"asset": 0, "units": 9_99}
	var answer struct{ Ok []struct{ Ok any } }
	say(object{"ask": []object{{"offer": object{
		"initiator": object{"admission": 0, "tag": protocol.Hash{}}, "append": nonce, "place": 0, "expires_ms": time.Now().Add(lifetime / 2).UnixMilli(),
		"path":         object{"price": sum, "via": l.account, "received": sum, "to": greeting.Ok.Account.Address(l.Network)},
		"announcement": object{"salt": nonce, "id": nonce.String()[:32], "payee": f.customer(rand.IntN(*customers)), "details": object{}},
	}}}}, &answer)
	l.note(f.Name, fmt.Sprint("offers and never pays, is believed: ", len(answer.Ok) == 1 && answer.Ok[0].Ok != nil))
}
