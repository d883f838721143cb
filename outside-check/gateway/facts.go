package main

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"trellis/outside-check/protocol"
	"trellis/outside-check/record"
)

// What an operator's command was run for.
const ofStep, ofAlarmedBooks, ofForgotten, ofBooks, ofAudit = "a step of the restore", "alarmed books", "the forgotten", "the books", "the audit log"

// reply has the fields of all the gateway's requests, replies and events that the check reads.
type reply struct {
	ID, Status, Code, Address, Next, Type, Kind, Verdict, Note string
	From, To, Customer, Direction, Amount, Asset, Held         string
	Reference                                                  string
	Retry, Unpaid, Blocked, Allow                              bool
	Ledger                                                     uint64
	OnLedger                                                   string `json:"ledger_payment"`
	PayeeAsset                                                 string `json:"payee_asset"`
	KeyPrefix                                                  string `json:"key_prefix"`
	InSync                                                     bool   `json:"in_sync"`
	CloseTime                                                  int64  `json:"close_time_ms"`
	Created                                                    int64  `json:"created_ms"`
	Payments                                                   int    `json:"pending_payments"`
	Deposits                                                   int    `json:"pending_deposits"`
	Webhooks                                                   int    `json:"pending_webhooks"`
	Data, Proposal                                             *reply
	Entries, Balances, Reviews                                 []reply
}

// final is all of a final answer that may never change, or empty if the answer is not final.
func (r reply) final() string {
	if r.Unpaid || r.Status == "confirmed" || r.Status == "expired" {
		return fmt.Sprintln(r.Status, r.Code, r.ID, r.OnLedger, r.Ledger)
	}
	return ""
}

func (r reply) closed() record.Micros { return record.Micros(r.CloseTime * 1000) }
func (r reply) subject() string {
	return fmt.Sprint(r.Direction, purse{r.Customer, r.Asset}, amountOf(r.Amount))
}
func cents(amount int64) string { return fmt.Sprintf("%d.%02d", amount/100, amount%100) }

func amountOf(text string) int64 {
	amount, _ := strconv.ParseInt(strings.Replace(text, ".", "", 1), 10, 64)
	return amount
}

// keyOf undoes protocol.Address.
func keyOf(address string) (key protocol.Key) {
	for bit := range 256 {
		key[bit/8] |= byte(strings.IndexByte("qpzry9x8gf2tvdw0s3jn54khce6mua7l", address[4+bit/5])) >> (4 - bit%5) & 1 << (7 - bit%8)
	}
	return key
}

// purse is one owner's money in one asset. The owner is a customer's id, or else an address.
type purse struct{ owner, asset string }

// move is a payment that a ledger applied: what it did to each purse, and which moves made its inputs.
type move struct {
	id, reference string
	ledger        uint64
	at            record.Micros
	change        map[purse]int64
	inputs        map[*move]purse
}

// call is an exchange between a back end and a gateway, in either direction.
type call struct {
	*record.Exchange
	firm, route, key string
	sent, got        reply
}

// facts are a record, parsed. The moves come from the nodes alone.
type facts struct {
	*record.Record
	calls   []*call
	firmOf  map[string]string
	moves   []*move
	restore record.Fault
	// Why the ledgers are not one valid chain that every node has.
	flaws []string
}

func read(r *record.Record) *facts {
	f := &facts{Record: r, firmOf: map[string]string{}}
	owners, raw, ofNodes := map[protocol.Key]string{}, map[string][]byte{}, []*record.Exchange{}
	for i := range r.Exchanges {
		c := &call{Exchange: &r.Exchanges[i]}
		if c.Path[0] == '/' {
			if ofNodes = append(ofNodes, c.Exchange); c.Status == 200 && c.Bytes != nil {
				raw[c.Path] = c.Bytes
			}
			continue
		}
		c.firm, _, _ = strings.Cut(c.Node, ".")
		c.route, c.key, _ = strings.Cut(c.Path, "#")
		json.Unmarshal(c.Sent, &c.sent)
		json.Unmarshal(c.JSON, &c.got)
		if f.calls = append(f.calls, c); c.got.Address != "" {
			owners[keyOf(c.got.Address)], f.firmOf[c.got.ID] = c.got.ID, c.firm
		}
	}
	for _, e := range ofNodes {
		if e.Digest != nil && (e.Status != 200 || *e.Digest != record.Digest(raw[e.Path])) {
			f.flaws = append(f.flaws, e.Node+" differs at "+e.Path)
		}
	}
	for _, fault := range r.Faults {
		if fault.Kind == record.Restored {
			f.restore = fault
		}
	}
	chain := value(protocol.NewChain(r.Setup.Network, raw["/v1/genesis"], [][]byte{raw["/v1/genesis/chunks/0"]}))
	purseOf := func(o protocol.Output) purse {
		if owners[o.Owner] == "" {
			return purse{protocol.Address(o.Owner), chain.Genesis.Assets[o.Asset].Code}
		}
		return purse{owners[o.Owner], chain.Genesis.Assets[o.Asset].Code}
	}
	makers := map[uint64]*move{}
	for n := uint64(1); raw[fmt.Sprintf("/v1/ledgers/%d/raw", n)] != nil; n++ {
		if err := chain.Append(raw[fmt.Sprintf("/v1/ledgers/%d/raw", n)]); err != nil {
			f.flaws = append(f.flaws, fmt.Sprint("ledger ", n, ": ", err))
			break
		}
		for _, p := range chain.Payments[n] {
			m := &move{p.ID.String(), hex.EncodeToString(p.Reference), n, record.Micros(chain.Headers[n].CloseTime * 1000), map[purse]int64{}, map[*move]purse{}}
			for _, input := range p.Inputs {
				if m.change[purseOf(chain.Outputs[input])] -= int64(chain.Outputs[input].Amount); makers[input] != nil {
					m.inputs[makers[input]] = purseOf(chain.Outputs[input])
				}
			}
			for i, output := range p.Outputs {
				m.change[purseOf(output)] += int64(output.Amount)
				makers[p.FirstOutput+uint64(i)] = m
			}
			f.moves = append(f.moves, m)
		}
	}
	return f
}
