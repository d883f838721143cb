package check

import (
	"encoding/json"
	"fmt"

	"trellis/outside-check/protocol"
)

type outputInfo struct {
	Number uint64
	Owner  string
	Asset  uint16
	Amount uint64 `json:",string"`
}

type paymentInfo struct {
	ID      protocol.Hash
	Expiry  uint64 `json:"expiry_ms"`
	Inputs  []uint64
	Outputs []outputInfo
}

// parse is the reply as a T, and the zero T if it is none.
func parse[T any](j *judge, h *heard) (body T) {
	err := json.Unmarshal(h.JSON, &body)
	j.require(Replies, err == nil, "%v: %v", h, err)
	return body
}

// reads compares each with what the chain had at the ledger that it names.
func (j *judge) reads() {
	books := j.books()
	for route, compare := range map[string]func(h *heard, asOf uint64) (got, want any){
		"network": j.network, "outputs/*": j.output, "payments/*/details": j.details, "ledgers/*/payments": j.paymentPage,
		"ledgers": j.headerPage, "ledgers/*/trust-map": j.trustMap,
		"ledgers/latest": j.ledgerInfo, "ledgers/*": j.ledgerInfo, "ledgers/stream": j.ledgerInfo,
		"addresses/*/balances": books.balances, "addresses/*/outputs": books.outputs, "addresses/*/history": books.history,
		"addresses/*/statement": books.statement,
	} {
		// Else a route that always said "try later" would pass.
		j.require(Reads, len(j.on(route)) > 0, "no node ever answered on %s", route)
		for _, h := range j.on(route) {
			if j.require(Replies, h.reply.AsOf != nil, "it names no ledger: %v", h) {
				j.Counts["reads: "+route]++
				got, want := compare(h, min(*h.reply.AsOf, j.chain.Tip()))
				j.require(promiseOf(h), fmt.Sprint(got) == fmt.Sprint(want), "%v, not %v: %v", got, want, h)
			}
		}
	}
}

func (j *judge) network(h *heard, asOf uint64) (got, want any) {
	body := parse[struct {
		Network   protocol.Hash
		CloseTime uint64 `json:"close_time_ms"`
		Assets    []struct {
			Supply uint64 `json:",string"`
		}
	}](j, h)
	var supplies []uint64
	for _, asset := range body.Assets {
		supplies = append(supplies, asset.Supply)
	}
	return []any{body.Network, body.CloseTime, supplies}, []any{j.chain.Network, j.chain.Headers[asOf].CloseTime, j.chain.Supplies[asOf]}
}

func (j *judge) ledgerInfo(h *heard, asOf uint64) (got, want any) {
	body := parse[struct {
		Hash   protocol.Hash
		Header protocol.Header
	}](j, h)
	asked := map[string]uint64{"ledgers/latest": asOf, "ledgers/*": h.number(), "ledgers/stream": body.Header.Sequence}[h.route]
	return []any{body.Hash, body.Header.Sequence}, []any{body.Header.Hash(), asked}
}

func (j *judge) outputInfo(number uint64) outputInfo {
	output := j.chain.Outputs[number]
	return outputInfo{number, protocol.Address(output.Owner), output.Asset, output.Amount}
}

func (j *judge) output(h *heard, asOf uint64) (got, want any) {
	type status struct {
		Status string
		Output outputInfo
	}
	switch got = parse[status](j, h); {
	case h.number() >= j.chain.Headers[asOf].OutputCount:
		return got, status{Status: "not_yet"}
	case j.chain.Spent(h.number(), asOf):
		return got, status{Status: "spent"}
	}
	return got, status{"unspent", j.outputInfo(h.number())}
}

func (j *judge) paymentInfo(p *protocol.Applied) paymentInfo {
	info := paymentInfo{ID: p.ID, Expiry: p.Expiry, Inputs: p.Inputs}
	for i := range p.Outputs {
		info.Outputs = append(info.Outputs, j.outputInfo(p.FirstOutput+uint64(i)))
	}
	return info
}

func (j *judge) details(h *heard, asOf uint64) (got, want any) {
	type details struct {
		Ledger  uint64
		Payment paymentInfo
	}
	if p := j.chain.Applied[h.id]; p != nil && p.Ledger <= asOf {
		want = details{p.Ledger, j.paymentInfo(p)}
	}
	return parse[details](j, h), want
}

func (j *judge) trustMap(h *heard, asOf uint64) (got, want any) {
	m := parse[protocol.TrustMap](j, h)
	return m.Hash(), j.chain.Headers[min(h.number(), asOf)].TrustMap
}
