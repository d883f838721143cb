package main

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"trellis/outside-check/protocol"
)

type operation struct{ method, path, description string }

// operations lists the routes of /openapi.json, with a 1 for each part that varies.
func operations(base string) (all []operation) {
	var schema struct {
		Paths map[string]map[string]struct{ Description string }
	}
	must(json.Unmarshal(ask("GET", base+"/openapi.json", nil).Body, &schema))
	for path, methods := range schema.Paths {
		for method, o := range methods {
			all = append(all, operation{strings.ToUpper(method), regexp.MustCompile(`\{\w+\}`).ReplaceAllString(path, "1"), o.Description})
		}
	}
	staged(len(all) > 20, "the schema has only %d operations", len(all))
	return all
}

func bearer(token string) []string { return []string{"Authorization", "Bearer " + token} }

// follow opens a stream of ledgers, and gives a channel that is closed when it ends.
func follow(n *node, token string) chan struct{} {
	request, ended := value(http.NewRequest("GET", url(n)+"/v1/ledgers/stream?from=1", nil)), make(chan struct{})
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response := value(http.DefaultClient.Do(request))
	staged(response.StatusCode == http.StatusOK, "a stream got %d", response.StatusCode)
	go func() { io.Copy(io.Discard, response.Body); response.Body.Close(); close(ended) }()
	return ended
}

// This is "Who may ask, and how much" and "Errors" in docs/api.md.
func theAPIEnforcesItsRules(t *trial) {
	t.found(four)
	d := t.Nodes[3]
	must(d.Configure("allow_origins", `["https://wallet.example"]`))
	t.open()
	open := string(value(os.ReadFile(d.Path("node.toml"))))
	admit := func(rates map[string]int) {
		must(os.WriteFile(d.Path("node.toml"), []byte(open), 0o644))
		for name, rate := range rates {
			appendTo(d.Path("node.toml"), fmt.Sprintf("[[api.clients]]\nname = %q\ntoken_sha256 = '%x'\nrequests_per_s = %d\n", name, sha256.Sum256([]byte(name)), rate))
		}
		must(d.Reload())
	}
	ends := func(whose string, stream chan struct{}) {
		select {
		case <-stream:
		case <-time.After(patience):
			require(false, "the stream of %s goes on", whose)
		}
	}
	expect := func(what string, r reply, status int, code string, retry bool) {
		require(r.HTTP == status && r.Code == code && r.Retry == retry, "%s got %v, and not %d %s", what, r, status, code)
	}
	as := func(token, method, path string, body any, headers ...string) reply {
		return ask(method, url(d)+path, body, append(bearer(token), headers...)...)
	}
	expect("a foreign host", ask("GET", url(d)+"/v1/node", nil, "Host", "evil.example"), 400, "bad_request", false)

	strangers := follow(d, "")
	admit(map[string]int{"calm": 100_000, "hog": 10, "leaver": 100})
	await("the node asked for tokens", func() reply { return status(d) }, func(r reply) bool { return r.HTTP == 401 })
	for _, o := range operations(url(d)) {
		if !slices.Contains([]string{"/health", "/ready", "/openapi.json"}, o.path) {
			expect(o.path+" without a token", ask(o.method, url(d)+o.path, nil), 401, "unauthorized", false)
			expect(o.path+" with a wrong token", as("guess", o.method, o.path, nil), 401, "unauthorized", false)
		}
	}
	require(isOK(get(d, "/health")), "/health needs a token")
	for origin, allowed := range map[string]string{"https://wallet.example": "https://wallet.example", "https://evil.example": ""} {
		r := as("calm", "GET", "/v1/network", nil, "Origin", origin)
		require(r.Header.Get("Access-Control-Allow-Origin") == allowed, "a page of %s got %v", origin, r.Header)
	}
	expect("a route that is none", as("calm", "GET", "/v1/nothing", nil), 404, "not_found", false)
	expect("a ledger to come", as("calm", "GET", "/v1/ledgers/99999999", nil), 404, "not_yet", true)
	expect("a wrong method", as("calm", "DELETE", "/v1/node", nil), 405, "method_not_allowed", false)
	expect("bytes that are no payment", as("calm", "POST", "/v1/payments", object{"payment": []byte{1}}), 400, "malformed_payment", false)
	expect("a form", as("calm", "POST", "/v1/payments", []byte("{}"), "Content-Type", "text/plain"), 415, "unsupported_media_type", false)
	// A node may close the connection before the whole body has been sent.
	large := await("a long body was answered", func() reply { return as("calm", "POST", "/v1/submissions", make([]byte, 2<<20+1)) }, func(r reply) bool { return r.HTTP != 0 })
	expect("a body of over 2 MiB", large, 413, "too_large", false)

	served, began := 0, time.Now()
	for refused := 0; refused < 50; {
		if r := as("hog", "GET", "/v1/node", nil); isOK(r) {
			served++
		} else {
			expect("a client over its rate", r, 429, "rate_limited", true)
			refused++
		}
		require(float64(served) <= 10*time.Since(began).Seconds()+11, "a rate of 10 a second let %d through in %v", served, time.Since(began))
		require(isOK(as("calm", "GET", "/v1/node", nil)), "one client's excess held up another")
	}
	leavers := follow(d, "leaver")
	admit(map[string]int{"calm": 100_000})
	await("a token was revoked", func() reply { return as("leaver", "GET", "/v1/node", nil) }, func(r reply) bool { return r.HTTP == 401 })
	ends("a revoked token", leavers)
	ends("a stranger who came before the tokens", strangers)
	admit(nil)
	await("the last token was revoked", func() reply { return as("calm", "GET", "/v1/node", nil) }, func(r reply) bool { return r.HTTP == 401 })
	expect("a stranger, once the last token is revoked,", status(d), 401, "unauthorized", false)
	t.kill(d)
	t.start(d)
	again := await("the node listened again", func() reply { return status(d) }, func(r reply) bool { return r.HTTP != 0 })
	expect("a stranger, after a restart,", again, 401, "unauthorized", false)
	t.kill(d)
	for _, mark := range append(value(filepath.Glob(d.Path("*/*.tokens"))), d.Path("node.tokens"), d.Path("data/tokens")) {
		must(os.Remove(mark))
	}
	t.start(d)
}

// A firm may send about 530 long payments a second. Two firms each offer 700, and a third offers 20.
func anOverloadIsRefusedAndShared(t *trial) {
	const seconds, longestHold = 10, 4400*time.Millisecond + 300*time.Millisecond // with time for the request to be read
	t.found(layout{firms: 4, need: 3, coins: 15_000, charter: map[string]int{"max_firm_bytes": 1 << 20, "max_ledger_bytes": 1 << 20}})
	t.open()
	var lock sync.Mutex
	var longest time.Duration
	said := [3]map[string]int{{}, {}, {}}
	submit := func(firm, count int) {
		var body []byte
		for range count {
			body = append(body, t.draft(<-t.coins[usd], &protocol.Later{Format: 2, Extension: make([]byte, 1792)}).Bytes()...)
		}
		began := time.Now()
		response := value(client.Post(url(t.Nodes[firm])+"/v1/submissions?wait_ms=20000&retried=0", "application/octet-stream", bytes.NewReader(body)))
		defer response.Body.Close()
		for lines := bufio.NewScanner(response.Body); lines.Scan(); count-- {
			var line struct{ Answer reply }
			must(json.Unmarshal(lines.Bytes(), &line))
			lock.Lock()
			said[firm][line.Answer.Status+line.Answer.Reason]++
			longest = max(longest, time.Since(began))
			lock.Unlock()
		}
		require(count == 0, "%d payments got no line", count)
	}
	var requests []func()
	for tick := range seconds * 10 {
		for firm, count := range []int{70, 70, 2} {
			requests = append(requests, func() { time.Sleep(time.Duration(tick) * 100 * time.Millisecond); submit(firm, count) })
		}
	}
	together(requests...)
	t.note("the firms' clients heard %v, and the longest was held for %v", said, longest)
	staged(said[0]["try_lateroverloaded"] > 0, "nothing was refused")
	require(longest <= longestHold, "a client was held for %v", longest)
	for firm, counts := range said {
		require(counts["confirmed"]+counts["try_lateroverloaded"] == []int{700, 700, 20}[firm]*seconds, "an overload got other answers")
	}
	first, second := said[0]["confirmed"], said[1]["confirmed"]
	require(min(first, second)*2 >= max(first, second), "two equal firms got %d and %d", first, second)
	require(said[2]["confirmed"] >= 20*seconds*9/10, "a firm far below its share got only %d of %d", said[2]["confirmed"], 20*seconds)
}
