// Package clients sends a network every kind of request that the documents speak of, and records it. It judges nothing.
package clients

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"trellis/outside-check/protocol"
	"trellis/outside-check/record"
	"trellis/outside-check/testnet"
)

const (
	// A request outlasts a pause of its node now and then, so that late replies are in the record too.
	requestLimit = 8 * time.Second
	waitQuery    = "?wait_ms=5000"
)

type Clients struct {
	*shared
	http *http.Client
	// Its connections never say which payments are retries.
	silent bool
}

type shared struct {
	// Gets a value, if anyone is waiting for one, when a client is the first to hear of a ledger by a "confirmed".
	FreshConfirmation chan struct{}

	network *testnet.Network
	wallets *Wallets
	record  *record.Writer
	holders []*holder
	// Settled transfers that no client has asked about yet.
	transfers chan *protocol.Payment

	newest, newestConfirmed atomic.Uint64
	// Whether close times may leap, and if so the latest that a stream has shown.
	MindLeaps atomic.Bool
	closeTime atomic.Uint64
	// How many errands have begun and not ended, and whether no more may begin.
	underWay atomic.Int64
	stopped  atomic.Bool
	// When each node last failed to answer.
	failed sync.Map

	lock sync.Mutex
	// Payments that have had their final answer, for copies and look-ups.
	past []settled
}

func New(network *testnet.Network, wallets *Wallets, writer *record.Writer) *Clients {
	return &Clients{shared: &shared{FreshConfirmation: make(chan struct{}), network: network, wallets: wallets, record: writer,
		transfers: make(chan *protocol.Payment, 8)}, http: connections()}
}

// Silent gives the same clients on new connections, on which they never mark a retry.
func (c *Clients) Silent() *Clients { return &Clients{c.shared, connections(), true} }

func connections() *http.Client {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: &http.Transport{Protocols: protocols, MaxConnsPerHost: 8}}
}

// marked is the query of a request whose first payments, this many, are retries.
func (c *Clients) marked(retried int) string {
	if c.silent {
		return waitQuery
	}
	return fmt.Sprint(waitQuery, "&retried=", retried)
}

// Newest is the highest ledger that any reply has reflected.
func (c *Clients) Newest() uint64 { return c.newest.Load() }

func raise(highest *atomic.Uint64, to uint64) bool {
	for old := highest.Load(); old < to; old = highest.Load() {
		if highest.CompareAndSwap(old, to) {
			return true
		}
	}
	return false
}

func pick[T any](items []T) T { return items[rand.IntN(len(items))] }

// anyNode leans towards nodes that have not just failed, but leaves none out.
func (c *Clients) anyNode(indexed bool) *testnet.Node {
	for {
		node := pick(c.network.Nodes)
		at, failed := c.failed.Load(node)
		if (node.Indexed || !indexed) && (!failed || time.Since(at.(time.Time)) > 2*time.Second || rand.IntN(8) == 0) {
			return node
		}
	}
}

// open sends a request, which is a POST if it has a body. The response is nil if none came.
func (c *Clients) open(ctx context.Context, node *testnet.Node, path, contentType string, body []byte) (record.Exchange, *http.Response) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	e := record.Exchange{Node: node.Name, Path: path, Began: record.Now(), Silent: c.silent}
	request, err := http.NewRequestWithContext(ctx, method, "http://"+node.API+path, bytes.NewReader(body))
	if err != nil {
		return e, nil
	}
	request.Header.Set("Content-Type", contentType)
	response, err := c.http.Do(request)
	if err != nil {
		c.failed.Store(node, time.Now())
		return e, nil
	}
	if asOf, err := strconv.ParseUint(response.Header.Get("Trellis-As-Of"), 10, 64); err == nil {
		e.AsOf = &asOf
	}
	e.Status = response.StatusCode
	return e, response
}

// exchange makes a request that has one reply. With a payment, it is a submission.
func (c *Clients) exchange(node *testnet.Node, path string, payment []byte) record.Exchange {
	ctx, cancel := context.WithTimeout(context.Background(), requestLimit)
	defer cancel()
	return c.exchangeWithin(ctx, node, path, payment)
}

func (c *Clients) exchangeWithin(ctx context.Context, node *testnet.Node, path string, payment []byte) record.Exchange {
	var body []byte
	if payment != nil {
		body, _ = json.Marshal(map[string][]byte{"payment": payment})
	}
	e := c.roundTrip(ctx, node, path, body)
	e.Sent = payment
	return e
}

// SendEdit sends a signed edit until the node takes it on or refuses it for good.
func (c *Clients) SendEdit(node *testnet.Node, edit []byte, limit time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		if e := c.roundTrip(ctx, node, "/v1/trust/edits", edit); !c.keep(e).Retry && e.Status != 0 {
			return
		}
	}
}

func (c *Clients) roundTrip(ctx context.Context, node *testnet.Node, path string, body []byte) record.Exchange {
	e, response := c.open(ctx, node, path, "application/json", body)
	if response != nil {
		defer response.Body.Close()
		switch reply, err := io.ReadAll(response.Body); {
		case err != nil:
			e.Status, e.AsOf = 0, nil
		case strings.Contains(response.Header.Get("Content-Type"), "json"):
			e.JSON = reply
		default:
			e.Bytes = reply
		}
	}
	e.Ended = record.Now()
	return e
}

// keep records an exchange, unless it is a read that got no reply.
func (c *Clients) keep(e record.Exchange) record.Reply {
	reply, _ := e.Reply() // the checker minds a reply that does not parse
	if e.Status != 0 || e.Sent != nil {
		c.record.Add(record.Entry{Exchange: &e})
	}
	if reply.AsOf != nil && !e.Closing {
		raise(&c.newest, *reply.AsOf)
	}
	if reply.Status == "confirmed" && raise(&c.newestConfirmed, reply.Ledger) {
		select {
		case c.FreshConfirmation <- struct{}{}:
		default:
		}
	}
	return reply
}

func (c *Clients) Get(node *testnet.Node, path string) record.Reply {
	return c.keep(c.exchange(node, path, nil))
}

func (c *Clients) submit(node *testnet.Node, payment []byte) record.Reply {
	return c.keep(c.exchange(node, "/v1/payments"+waitQuery, payment))
}

// lines hands over each line of a reply as an exchange of its own, and says whether the reply came whole. A refusal is
// one line.
func lines(e record.Exchange, response *http.Response, each func(record.Exchange)) bool {
	if response == nil {
		return false
	}
	defer response.Body.Close()
	for body := bufio.NewReader(response.Body); ; {
		line, err := body.ReadBytes('\n')
		if json.Valid(line) {
			e.JSON, e.Ended = line, record.Now()
			each(e)
		}
		if err != nil {
			return err == io.EOF
		}
	}
}
