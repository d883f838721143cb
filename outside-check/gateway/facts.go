package main

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"trellis/outside-check/protocol"
	"trellis/outside-check/record"
)

// What a command was run for, after the last fault.
const ofRecords, ofViewKey, ofBooks, ofAudit, ofView = "the records", "the audit with the view key", "the books", "the audit log", "the SQL view of balances"

// reply has the fields of all the gateway's requests, replies and events that the check reads.
type reply struct {
	ID, Status, Code, Address, Next, Type, Kind, Verdict, Note string
	From, To, Customer, Direction, Amount, Asset, Held         string
	Reference, Quote, QR, Firm                                 string
	Retry, Unpaid, Blocked, Allow                              bool
	Ledger                                                     uint64
	OnLedger                                                   string `json:"ledger_payment"`
	PayeeAsset                                                 string `json:"payee_asset"`
	DetailsLost                                                bool   `json:"details_lost"`
	Alarms                                                     int
	InSync                                                     bool  `json:"in_sync"`
	CloseTime                                                  int64 `json:"close_time_ms"`
	Created                                                    int64 `json:"created_ms"`
	Payments                                                   int   `json:"pending_payments"`
	Deposits                                                   int   `json:"pending_deposits"`
	Webhooks                                                   int   `json:"pending_webhooks"`
	Expires                                                    int64 `json:"expires_ms"`
	PauseCause                                                 any   `json:"pause_cause"`
	Rows                                                       rows
	Data, Proposal                                             *reply
	Entries, Balances, Reviews                                 []reply
}

// rows are a list in a request and in a page. In a payout they are counts, which the check does not read.
type rows []reply

func (r *rows) UnmarshalJSON(text []byte) error {
	if text[0] != '[' {
		return nil
	}
	return json.Unmarshal(text, (*[]reply)(r))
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

// call is an exchange between a back end and a gateway, in either direction.
type call struct {
	*record.Exchange
	firm, route, key string
	sent, got        reply
	// One event of a batch, which is a call too.
	inBatch bool
	// What made the request, hold or payment that this pays, captures or refunds in part.
	of *call
}

// batched gives the events of a webhook's body, if that is a batch.
func batched(body []byte) []reply {
	var batch struct{ Data []reply }
	json.Unmarshal(body, &batch)
	return batch.Data
}

// facts are a record, parsed. The moves come from the ledgers and the view keys, and from no database.
type facts struct {
	*record.Record
	calls  []*call
	firmOf map[string]string
	moves  []*move
	// By ledger, what each firm has in its account and in unswept deposits.
	held    []map[purse]int64
	ledgers [][]byte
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
		if c.sent.Type == "batch" {
			for _, event := range batched(c.Sent) {
				f.calls = append(f.calls, &call{Exchange: c.Exchange, firm: c.firm, route: c.route, key: "id=" + event.ID, sent: event, inBatch: true})
			}
		}
	}
	for _, e := range ofNodes {
		if e.Digest != nil && (e.Status != 200 || *e.Digest != record.Digest(raw[e.Path])) {
			f.flaws = append(f.flaws, e.Node+" differs at "+e.Path)
		}
	}
	chain := value(protocol.NewChain(r.Setup.Network, raw["/v1/genesis"], [][]byte{raw["/v1/genesis/chunks/0"]}))
	for n := uint64(1); raw[fmt.Sprintf("/v1/ledgers/%d/raw", n)] != nil; n++ {
		if err := chain.Append(raw[fmt.Sprintf("/v1/ledgers/%d/raw", n)]); err != nil {
			f.flaws = append(f.flaws, fmt.Sprint("ledger ", n, ": ", err))
			break
		}
		f.ledgers = append(f.ledgers, raw[fmt.Sprintf("/v1/ledgers/%d/raw", n)])
	}
	f.follow(chain, owners)
	f.link()
	return f
}
