package main

import (
	"encoding/json"
	"slices"
	"time"

	"trellis/outside-check/protocol"
)

type money struct {
	Asset uint16 `json:"asset"`
	Units uint64 `json:"units"`
}

// A course is where a remittance's money goes. Without an exchange, `Via` is the sender's own account.
type course struct {
	Price    money        `json:"price"`
	Via      protocol.Key `json:"via"`
	Received money        `json:"received"`
	To       protocol.Key `json:"to"`
}

type accountTag struct {
	Admission uint32        `json:"admission"`
	Tag       protocol.Hash `json:"tag"`
}

func (a accountTag) address(t *trial, firm string) protocol.Key {
	return protocol.Origin{Sponsor: firm, Admission: a.Admission, Tag: a.Tag}.Address(t.Hash)
}

// An offer is a transfer, as its initiator describes it to the other parties.
type offer struct {
	Initiator    accountTag     `json:"initiator"`
	Append       protocol.Hash  `json:"append"`
	Place        uint16         `json:"place"`
	Path         course         `json:"path"`
	Expires      uint64         `json:"expires_ms"`
	Binding      *protocol.Hash `json:"binding,omitempty"`
	Quote        object         `json:"quote,omitempty"`
	Announcement object         `json:"announcement,omitempty"`
}

func as[T any](message any) (typed T) {
	must(json.Unmarshal(value(json.Marshal(message)), &typed))
	return typed
}

func (o offer) terms(sender protocol.Key) protocol.Terms {
	moves := []protocol.Move{
		{From: sender, To: protocol.Payee{Account: &o.Path.Via}, Asset: o.Path.Price.Asset, Amount: o.Path.Price.Units},
		{From: o.Path.Via, To: protocol.Payee{Account: &o.Path.To}, Asset: o.Path.Received.Asset, Amount: o.Path.Received.Units},
	}
	return protocol.Terms{Moves: slices.DeleteFunc(moves, func(m protocol.Move) bool { return m.From == *m.To.Account }), Expiry: o.Expires}
}

// transferOf gives what firm a has offered.
func (t *trial) transferOf(o offer) protocol.Transfer {
	sender := o.Initiator.address(t, "a")
	terms := o.terms(sender)
	if o.Binding != nil {
		reference := protocol.H("gateway-reference", "a", *o.Binding)
		terms.Reference = reference[:]
	}
	return protocol.Transfer{Append: o.Append, Place: o.Place, Initiator: sender, Terms: terms}
}

// of makes the question that passes a transfer off as this offer's.
func (o offer) of(x protocol.Transfer) object {
	o.Append, o.Place = x.Append, x.Place
	return object{"offer": o}
}

func announcement(payee string) object {
	return object{"salt": nonce(), "id": nonce().String()[:32], "payee": payee, "originator": nil, "beneficiary": nil, "details": object{}}
}

var (
	authorized = agreed(object{"authorized": nil})
	aDollar    = object{"quote": object{"price": money{usd, 1_00}, "payee_asset": kes}}
)

func (c *partner) accountOf(g *gateway) protocol.Key {
	var greeting any
	require(within(patience, func() bool { greeting, _ = c.say(g, "hello"); return greeting != nil }), "%s greets no partner", g.firm)
	return as[accountTag](greeting.(object)["account"]).address(c.t, g.firm)
}

// remittance is the honest offer of one without an exchange.
func (c *partner) remittance(to *gateway, announcement object, amount money) offer {
	return offer{Path: course{amount, c.account, amount, c.accountOf(to)}, Expires: expiry(lifetime / 2), Announcement: announcement}
}

// trade is the honest offer of a dollar for the desk's shillings, with a new quote.
func (c *partner) trade(desk *gateway) offer {
	quote, code := c.insist(desk, aDollar)
	require(code == "", "an honest partner's request for a quote got %s", code)
	return offer{Path: course{money{usd, 1_00}, c.accountOf(desk), money{kes, 100_00}, c.account}, Expires: number(quote.(object)["expires_ms"]), Quote: quote.(object)}
}

// propose repeats an offer until the gateway has made up its mind or the offer has expired, and says whether it was authorized.
func (c *partner) propose(g *gateway, o offer, x protocol.Transfer) bool {
	var result any
	within(time.Until(time.UnixMilli(int64(o.Expires))), func() bool {
		var code string
		result, code = c.try(g, o.of(x))
		return code != "try_later"
	})
	_, is := result.(object)
	return is
}

// remit sends an honest remittance, and tries again if it expires, as it may on a busy machine.
func (c *partner) remit(to *gateway, announcement object, amount money) (x protocol.Transfer) {
	require(within(patience, func() bool {
		o := c.remittance(to, announcement, amount)
		x = c.initiate(o.terms(c.account))[0]
		c.propose(to, o, x)
		return c.settles(x)
	}), "no honest remittance was paid")
	return x
}

// race initiates the same terms that many times, offers all at once, and gives how many settle. It goes on until some do.
func (c *partner) race(g *gateway, rivals int, next func() offer) (settled int) {
	require(within(patience, func() bool {
		o := next()
		transfers := c.initiate(slices.Repeat([]protocol.Terms{o.terms(c.account)}, rivals)...)
		var offers []func()
		for _, x := range transfers {
			offers = append(offers, func() { c.propose(g, o, x) })
		}
		together(offers...)
		c.t.awaitBooks(g)
		together(offers...) // Now the books know of the winner.
		settled = c.countSettled(transfers...)
		return settled > 0
	}), "no honest offer was taken")
	return settled
}
