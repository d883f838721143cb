package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"trellis/outside-check/protocol"
	"trellis/outside-check/testnet"
)

// docs/internals/progress.md gives a healed network two minutes.
const lifetime, patience = 20 * time.Second, 2 * time.Minute

// The assets' numbers. Amounts are in cents, and KES is freezable.
const usd, kes, coinAmount = 0, 1, 1_000_000_00

var (
	// The owner has all the money of the genesis, and is the issuer.
	owner, thief = secretOf(1), secretOf(2)
	client       = &http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 100}}
)

type (
	node   = testnet.Node
	object = map[string]any
)

func secretOf(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, 32))
}

func public(secret ed25519.PrivateKey) protocol.Key { return protocol.Key(secret[32:]) }

type coin struct {
	protocol.Output
	number uint64
}

type trial struct {
	*testnet.Network
	dir   string
	undo  []func()
	notes []string
	// Nodes that may be accused, because they lie or have been overridden.
	excused []*node
	// Whether a restart has been installed, which the chain may then carry.
	restarted bool
	// Whether the SDK verifies receipts, and not `trellis wallet`.
	usesSDK bool
	// Whether the trial has compared the ledgers itself, since they would not fit in memory.
	tooLongToReplay bool
	// The owner's outputs that no payment is under way for, by asset.
	coins [2]chan coin
	// The ledger that was named for each confirmed payment, by its id.
	confirmed sync.Map
}

// layout is a network whose firms are named a, b, c and so on. Each has one validator, and all nodes keep indexes.
type layout struct {
	firms, need, coins, roundTripMs int
	// If this is set, nobody relies on the last firm, and it needs so many of the others.
	lastNeeds int
	// Whether firm a has a watcher too.
	watcher bool
	charter map[string]int
}

var four = layout{firms: 4, need: 3}

func (t *trial) note(format string, arguments ...any) {
	t.notes = append(t.notes, fmt.Sprintf(format, arguments...))
}

// found makes the nodes' folders. They run as the shipped program, unless the layout has a distance.
func (t *trial) found(l layout) { t.foundWith(*bin, l) }

func (t *trial) foundWith(programs string, l layout) {
	names := strings.Split("abcdefg"[:l.firms], "")
	text := "[charter]\n"
	if programs == *bin {
		// Four firms have no room for a restored machine. Older programs lack the setting.
		text += "rollback_margin = 0\n"
	}
	text += fmt.Sprintf("ledger_ms = 0\nsafety_margin = 1\nliveness_margin = 1\nmax_lifetime_ms = %d\n[round_trip_ms]\nwithin_region = %d\n",
		lifetime.Milliseconds(), l.roundTripMs)
	for i, name := range names {
		trusts, need := names, l.need
		if l.lastNeeds > 0 {
			if trusts = names[:l.firms-1]; i == l.firms-1 {
				need = l.lastNeeds
			}
		}
		text += fmt.Sprintf("[[firm]]\nname = %q\nvalidators = 1\ntrusts = %s\nneed = %d\n", name, value(json.Marshal(trusts)), need)
		if name == "a" && l.watcher {
			text += "watchers = 1\n"
		}
	}
	file := value(testnet.ReadFile(t.write("network.toml", text)))
	for key, number := range l.charter {
		file.Charter[key] = number
	}
	funds := "[[funds]]\nowner = '%s'\nasset = '%s'\namount = '1000000'\n"
	address := protocol.Address(public(owner))
	terms := fmt.Sprintf("[[asset]]\ncode = 'USD'\ndecimals = 2\nissuer = %q\n[[asset]]\ncode = 'KES'\ndecimals = 2\nissuer = %[1]q\nfreezable = true\n", address) +
		strings.Repeat(fmt.Sprintf(funds, address, "USD"), max(l.coins, 500)) + strings.Repeat(fmt.Sprintf(funds, address, "KES"), 10)
	t.Network = value(testnet.Found(file, programs, t.dir, terms, 15000))
	t.undo = append(t.undo, func() { testnet.Each(t.Nodes, (*node).Kill) })
	for _, n := range t.Nodes {
		if must(n.Configure("indexes", true)); l.roundTripMs == 0 {
			n.Ship(programs)
		}
	}
}

// open starts the nodes, and returns when each has confirmed a payment.
func (t *trial) open() {
	t.start(t.Nodes...)
	outputs := value(protocol.ParseOutputs(t.fetch(t.Nodes[0], "/v1/genesis/chunks/0")))
	t.coins = [2]chan coin{make(chan coin, 1<<16), make(chan coin, 1<<16)}
	for i, output := range outputs {
		if output.Amount == coinAmount {
			t.coins[output.Asset] <- coin{output, uint64(i)}
		}
	}
	t.progress("at the start", t.Nodes...)
}

// begin founds and opens four firms that each need three.
func (t *trial) begin() (a, b, c, d *node) {
	t.found(four)
	t.open()
	return t.Nodes[0], t.Nodes[1], t.Nodes[2], t.Nodes[3]
}

func (t *trial) write(name, text string) string {
	path := filepath.Join(t.dir, name)
	must(os.WriteFile(path, []byte(text), 0o600))
	return path
}

func appendTo(path, text string) {
	must(os.WriteFile(path, append(value(os.ReadFile(path)), text...), 0o600))
}

// sizeOf is 0 for a file that does not exist.
func sizeOf(path string) int64 {
	if info, err := os.Stat(path); err == nil {
		return info.Size()
	}
	return 0
}

// replace makes one folder a copy of another, or removes it if there is no other.
func replace(folder, by string) {
	must(os.RemoveAll(folder))
	if _, err := os.Stat(by); err == nil {
		must(testnet.Copy(by, folder))
	}
}

func (t *trial) start(nodes ...*node) { must(testnet.Each(nodes, (*node).Start)) }

func (t *trial) kill(nodes ...*node) {
	err := testnet.Each(nodes, (*node).Kill)
	require(err == nil, "%v", err)
}

func (t *trial) trellis(arguments ...string) string { return value(t.Run("trellis", arguments...)) }

// reply is what came back, with the fields of nodes and of gateways that the trials read. HTTP is 0 if nothing came.
type reply struct {
	HTTP   int         `json:"-"`
	Body   []byte      `json:"-"`
	Header http.Header `json:"-"`

	ID, Status, Code, Reason, Stage, Address, Kind, Amount, Asset, Name string
	MaskedName                                                          string `json:"masked_name"`
	Retry, Unpaid, Serving, Frozen                                      bool
	Ledger, Applied, Fence                                              uint64
	FirstOutput                                                         uint64 `json:"first_output"`
	OnLedger                                                            string `json:"ledger_payment"`
	Slot                                                                struct {
		Override uint64 `json:"override_amnesia_from"`
	}
	Balances, Entries, Orders, Payees []reply
	PayeeToken                        string `json:"payee_token"`
	Ivms101                           any
}

func (r reply) String() string { return fmt.Sprintf("%d %.400s", r.HTTP, r.Body) }

// ask sends bytes as they are, and any other body as JSON. Headers come as a name and a value.
func ask(method, url string, body any, headers ...string) (r reply) {
	sent, isBytes := body.([]byte)
	if !isBytes && body != nil {
		sent = value(json.Marshal(body))
	}
	request := value(http.NewRequest(method, url, bytes.NewReader(sent)))
	request.Header.Set("Content-Type", "application/json")
	for header := range slices.Chunk(headers, 2) {
		if request.Header.Set(header[0], header[1]); header[0] == "Host" {
			request.Host = header[1]
		}
	}
	response, err := client.Do(request)
	if err != nil {
		return reply{Body: []byte(err.Error())}
	}
	defer response.Body.Close()
	if r.Body, err = io.ReadAll(response.Body); err == nil {
		json.Unmarshal(r.Body, &r) // Not every reply is JSON, and the trials compare those that are.
		r.HTTP, r.Header = response.StatusCode, response.Header
	}
	return r
}

func url(n *node) string             { return "http://" + n.API }
func get(n *node, path string) reply { return ask("GET", url(n)+path, nil) }
func status(n *node) reply           { return get(n, "/v1/node") }

func within(limit time.Duration, done func() bool) bool {
	for end := time.Now().Add(limit); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}

// await asks until a reply passes the test.
func await(what string, question func() reply, passes func(reply) bool) (last reply) {
	done := within(patience, func() bool { last = question(); return passes(last) })
	require(done, "two minutes were not enough until %s; the last reply was %v", what, last)
	return last
}

func has(r reply, text string) bool { return bytes.Contains(r.Body, []byte(text)) }

func isOK(r reply) bool { return r.HTTP == http.StatusOK }

func awaitStatus(n *node, what string, passes func(reply) bool) reply {
	return await(n.Name+" "+what, func() reply {
		require(!n.HasEnded(), "%s ended by itself: %s", n.Name, lastWords(n))
		return status(n)
	}, passes)
}

func lastWords(n *node) string {
	log, _ := os.ReadFile(n.Path("log"))
	return string(log[max(0, len(log)-400):])
}

func votes(r reply) bool { return r.Stage == "voting" }

func (t *trial) fetch(n *node, path string) []byte {
	return await(n.Name+" served "+path, func() reply { return get(n, path) }, isOK).Body
}

func expiry(from time.Duration) uint64 { return uint64(time.Now().Add(from).UnixMilli()) }

func (t *trial) sign(p *protocol.Payment, secret ed25519.PrivateKey) *protocol.Payment {
	p.Signers, p.Reference = []protocol.Key{public(secret)}, []byte(rand.Text()[:8])
	id := p.ID(t.Hash)
	p.Signatures = []protocol.Signature{protocol.Signature(ed25519.Sign(secret, id[:]))}
	return p
}

// draft spends a coin on these outputs, and gives the rest back to the owner in a last one.
func (t *trial) draft(c coin, later *protocol.Later, outputs ...protocol.Output) *protocol.Payment {
	for _, output := range outputs {
		c.Amount -= output.Amount
	}
	return t.sign(&protocol.Payment{Expiry: expiry(lifetime / 2), Inputs: []uint64{c.number}, Outputs: append(outputs, c.Output), Later: later}, owner)
}

func (t *trial) send(n *node, p *protocol.Payment) reply {
	answer := ask("POST", url(n)+"/v1/payments?wait_ms=2000", object{"payment": p.Bytes()})
	if answer.Status == "confirmed" {
		t.confirmed.Store(p.ID(t.Hash), answer.Ledger)
	}
	return answer
}

// settle has this node alone confirm a new payment of the owner's. One that expires is signed anew.
func (t *trial) settle(n *node, when string, asset uint16, later *protocol.Later, outputs ...protocol.Output) reply {
	c := <-t.coins[asset]
	p := t.draft(c, later, outputs...)
	answer := await(n.Name+" confirmed a payment "+when, func() reply {
		require(!n.HasEnded(), "%s ended by itself: %s", n.Name, lastWords(n))
		answer := t.send(n, p)
		require(answer.Status != "rejected", "%s refused a sound payment %s: %v", n.Name, when, answer)
		if answer.Status == "expired" {
			p = t.draft(c, later, outputs...)
		}
		return answer
	}, func(r reply) bool { return r.Status == "confirmed" })
	t.coins[asset] <- coin{p.Outputs[len(outputs)], answer.FirstOutput + uint64(len(outputs))}
	return answer
}

func (t *trial) pay(n *node, to protocol.Key, asset uint16, amount uint64) reply {
	return t.settle(n, "to "+protocol.Address(to), asset, nil, protocol.Output{Owner: to, Asset: asset, Amount: amount})
}

func (t *trial) progress(when string, nodes ...*node) {
	for _, n := range nodes {
		t.settle(n, when, usd, nil)
	}
}

// advance closes at least this many ledgers, each with a payment, and gives the last.
func (t *trial) advance(n *node, ledgers int) (last uint64) {
	for range ledgers {
		last = t.settle(n, "in a healthy network", usd, nil).Ledger
	}
	return last
}

// load keeps payments going through these nodes, until the trial ends or calls stop. It passes over all that is not confirmed.
func (t *trial) load(clients int, nodes ...*node) (stop func()) {
	var all sync.WaitGroup
	stopped := make(chan struct{})
	for i := range clients {
		all.Add(1)
		go func() {
			defer all.Done()
			for c := <-t.coins[usd]; ; {
				select {
				case <-stopped:
					return
				case <-time.After(20 * time.Millisecond):
				}
				switch answer := t.send(nodes[i%len(nodes)], t.draft(c, nil)); {
				case answer.Status == "confirmed":
					c.number = answer.FirstOutput
				case answer.Status == "rejected" && len(t.coins[usd]) > 100: // An earlier one has spent it after all.
					c = <-t.coins[usd]
				}
			}
		}()
	}
	stop = sync.OnceFunc(func() { close(stopped); all.Wait() })
	t.undo = append(t.undo, stop)
	return stop
}

// replay gives the chain by docs/protocol.md, from one node's bytes.
func (t *trial) replay(n *node) (*protocol.Chain, [][]byte) {
	tip := t.settle(n, "at the end", usd, nil).Ledger
	t.confirmed.Range(func(_, ledger any) bool { tip = max(tip, ledger.(uint64)); return true })
	chain := value(protocol.NewChain(t.Hash, t.fetch(n, "/v1/genesis"), [][]byte{t.fetch(n, "/v1/genesis/chunks/0")}))
	var ledgers [][]byte
	for chain.Tip() < tip {
		ledgers = append(ledgers, t.fetch(n, fmt.Sprintf("/v1/ledgers/%d/raw", len(ledgers)+1)))
		if t.restarted {
			chain.Restarts = append(chain.Restarts, restartsIn(ledgers[len(ledgers)-1])...)
		}
		err := chain.Append(ledgers[len(ledgers)-1])
		require(err == nil, "ledger %d of %s: %v", len(ledgers), n.Name, err)
	}
	return chain, ledgers
}

func restartsIn(raw []byte) (ids []protocol.Hash) {
	var ledger protocol.Ledger
	must(protocol.Decode(raw, &ledger))
	for _, batch := range ledger.Batches {
		for _, notice := range batch.Notices {
			if e := notice.Edit; e != nil && e.Edit.Change.Restart != nil {
				ids = append(ids, protocol.H("trust-edit", e.Edit))
			}
		}
	}
	return ids
}

// judge ends every trial. All nodes have one valid chain, which has every confirmed payment and nothing for the thief, and no
// honest node is accused.
func (t *trial) judge() {
	chain, ledgers := t.replay(t.Nodes[0])
	t.confirmed.Range(func(id, ledger any) bool {
		applied := chain.Applied[id.(protocol.Hash)]
		require(applied != nil && applied.Ledger == ledger, "%s was confirmed in ledger %d, and is not there", id, ledger)
		return true
	})
	for number, output := range chain.Outputs {
		require(output.Owner != public(thief), "output %d gives the thief %d", number, output.Amount)
	}
	for _, n := range t.Nodes {
		awaitStatus(n, "had the last ledger", func(r reply) bool { return r.Applied >= chain.Tip() })
		for i, raw := range ledgers {
			require(bytes.Equal(raw, t.fetch(n, fmt.Sprintf("/v1/ledgers/%d/raw", i+1))), "%s has another ledger %d", n.Name, i+1)
		}
		var held struct{ Evidence []struct{ Proof string } }
		must(json.Unmarshal(t.fetch(n, "/v1/evidence"), &held))
		for _, e := range held.Evidence {
			require(slices.ContainsFunc(t.excused, func(liar *node) bool { return strings.Contains(e.Proof, public(value(liar.Secret())).String()) }),
				"%s holds evidence against an honest node: %s", n.Name, e.Proof)
		}
	}
	t.kill(t.Nodes...)
}
