package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"

	"trellis/outside-check/protocol"
)

var scopes = []string{"read", "customers", "pay", "desk", "office", "review", "issuer", "erase", "metrics", "treasury"}

// A gateway has its books in SQLite.
type gateway struct {
	t                              *trial
	firm, folder, config           string
	url, partnersAddress, allToken string
	process                        *exec.Cmd
}

// gateway sets one up for the firm of a node. `settings` go at the end of gateway.toml.
func (t *trial) gateway(of *node, follows, settings string) *gateway {
	folder, listen := filepath.Join(t.dir, of.Firm, "gateway"), beside(of.API, 2000)
	g := &gateway{t: t, firm: of.Firm, folder: folder, config: folder + "/gateway.toml", url: "http://" + listen,
		partnersAddress: beside(listen, 1)}
	said := t.trellis("gateway", "init", folder, "--network", t.Hash.String(), "--firm", g.firm, "--listen", listen, "--node", follows)
	g.certify(said)
	appendTo(g.config, "allow_plain_http = true\n"+settings)
	g.allToken = g.token("all", scopes...)
	t.undo = append(t.undo, g.kill)
	return g
}

// certify has the firm's admin key sign what a command has asked for.
func (g *gateway) certify(asked string) {
	g.t.trellis("gateway", "certify", "--network", g.t.Hash.String(), "--firm", g.firm, "--key", g.firm[strings.Index(g.firm, ".")+1:]+"/admin.key", "--out", g.folder+"/certificate.json",
		"--gateway-key", regexp.MustCompile(`--gateway-key (\w+)`).FindStringSubmatch(asked)[1])
}

// partnership is the settings of a gateway that deals with one other firm, at a URL.
func partnership(own, partner *node, url string) string {
	if url == "" {
		url = "http://" + beside(partner.API, 2001)
	}
	return fmt.Sprintf("[remittances]\nlisten = %q\ncertificate_file = 'certificate.json'\n[remittances.partners]\n%q = [%q]\n",
		beside(own.API, 2001), partner.Firm, url)
}

// withSetting adds a line under [remittances] to a partnership.
func withSetting(partnership, line string) string {
	return strings.Replace(partnership, "[remittances.partners]", line+"\n[remittances.partners]", 1)
}

func (g *gateway) command(verb string, arguments ...string) []string {
	return append([]string{"gateway", verb, g.config}, arguments...)
}

func (g *gateway) token(name string, scopes ...string) string {
	return g.t.trellis(g.command("token", append([]string{name}, scopes...)...)...)
}

func (g *gateway) start() {
	log := value(os.OpenFile(g.folder+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644))
	defer log.Close()
	g.process = exec.Command(filepath.Join(*bin, "trellis"), "gateway", g.config)
	g.process.Stderr = log
	g.process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(g.process.Start())
}

func (g *gateway) open() {
	g.start()
	await("the gateway was ready", g.ready, isOK)
}

func (g *gateway) kill() {
	if g.process != nil {
		g.process.Process.Kill()
		g.process.Wait()
		g.process = nil
	}
}

func (g *gateway) ready() reply { return ask("GET", g.url+"/ready", nil) }

// call makes a request such as "POST /v1/payments#77", whose idempotency key follows the #.
func (g *gateway) call(request string, body any) reply {
	method, path, _ := strings.Cut(request, " ")
	path, key, _ := strings.Cut(path, "#")
	return ask(method, g.url+path, body, append(bearer(g.allToken), "Idempotency-Key", key)...)
}

// insist repeats a request for as long as "What a reply means" in docs/gateway/payments.md says to.
func (g *gateway) insist(request string, body any) reply {
	return await(request+" had its answer", func() reply { return g.call(request, body) },
		func(r reply) bool { return r.HTTP != 0 && !r.Retry && r.Status != "pending" })
}

// confirm tries again under a new key if a payment expires, as it may on a busy machine.
func (g *gateway) confirm(request string, body any) (key string, answer reply) {
	for answer.Status = "expired"; answer.Status == "expired"; {
		request += "+"
		answer = g.insist(request, body)
	}
	require(answer.Status == "confirmed", "%s got %v", request, answer)
	return request, answer
}

func (g *gateway) create(id string, fields object) protocol.Key {
	created := g.insist("PUT /v1/customers/"+id, fields)
	staged(created.Address != "", "a new customer got %v", created)
	return keyIn(created.Address)
}

func (g *gateway) balance(id, asset string) reply {
	for _, balance := range g.insist("GET /v1/customers/"+id+"/balances", nil).Balances {
		if balance.Asset == asset {
			balance.Body, _ = json.Marshal(object{"amount": balance.Amount, "frozen": balance.Frozen})
			return balance
		}
	}
	return reply{Amount: "0.00"}
}

func (g *gateway) awaitBalance(id, asset, amount string) {
	await(fmt.Sprint(id, " had ", amount, " ", asset), func() reply { return g.balance(id, asset) }, func(r reply) bool { return r.Amount == amount })
}

// awaitLedger returns when the books have a ledger.
func (g *gateway) awaitLedger(sequence uint64) {
	await("the books caught up", func() reply { return g.call("GET /v1/status", nil) }, func(r reply) bool { return r.Ledger >= sequence })
}

// funded creates a customer, and deposits 100.00 USD.
func (g *gateway) funded(id string, through *node) protocol.Key {
	key := g.create(id, object{})
	g.t.pay(through, key, usd, 100_00)
	g.awaitBalance(id, "USD", "100.00")
	return key
}

func order(from string, to protocol.Key, amount string) object {
	return object{"from": from, "to": protocol.Address(to), "amount": amount, "asset": "USD"}
}
