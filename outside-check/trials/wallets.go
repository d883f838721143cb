package main

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"trellis/outside-check/protocol"
)

// A front passes requests on to a node's API, and may lie about what comes back.
type front struct {
	url string
	lie atomic.Pointer[lie]
	// How many replies the present lie has changed, and how many payments it has swallowed.
	told atomic.Int64
}

type lie struct {
	// Changes the body of a true reply.
	rewrite func(path string, body []byte) []byte
	// Answers a submission, which then goes nowhere.
	swallow func(path string, body []byte) []byte
}

func (t *trial) front(behind string) *front {
	f := &front{}
	f.tell(lie{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		sent, _ := io.ReadAll(q.Body)
		if l := f.lie.Load(); l.swallow != nil && q.Method == "POST" {
			f.told.Add(1)
			w.Write(l.swallow(q.URL.Path, sent))
			return
		}
		request, _ := http.NewRequestWithContext(q.Context(), q.Method, behind+q.RequestURI, bytes.NewReader(sent))
		request.Header = q.Header
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		defer response.Body.Close()
		maps.Copy(w.Header(), response.Header)
		w.Header().Del("Content-Length")
		w.WriteHeader(response.StatusCode)
		if strings.HasSuffix(q.URL.Path, "/stream") {
			io.Copy(writer(func(line []byte) (int, error) { defer w.(http.Flusher).Flush(); return w.Write(line) }), response.Body)
			return
		}
		body, _ := io.ReadAll(response.Body)
		if l := f.lie.Load(); l.rewrite != nil && response.StatusCode == http.StatusOK {
			if told := l.rewrite(q.URL.Path, body); !bytes.Equal(told, body) {
				f.told.Add(1)
				body = told
			}
		}
		w.Write(body)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.undo = append(t.undo, func() { server.CloseClientConnections(); server.Listener.Close() })
	f.url = server.URL
	return f
}

func (f *front) tell(l lie) { f.lie.Store(&l); f.told.Store(0) }

// swap is the lie that puts one text for another in the replies whose paths have a part.
func swap(part, old, new string) lie {
	return lie{rewrite: func(path string, body []byte) []byte {
		if !strings.Contains(path, part) {
			return body
		}
		return bytes.ReplaceAll(body, []byte(old), []byte(new))
	}}
}

type wallet struct {
	t         *trial
	home, url string
}

func (t *trial) wallet(name, url string) wallet {
	w := wallet{t, filepath.Join(t.dir, name), url}
	w.do("connect", url, "--network", t.Hash.String(), "--firm", "b")
	return w
}

func (w wallet) try(arguments ...string) (string, error) {
	return w.t.Run("trellis", append([]string{"wallet", "--home", w.home}, arguments...)...)
}

func (w wallet) do(arguments ...string) string { return value(w.try(arguments...)) }

// verifies checks a receipt. If it is to update its map, it first asks its node for the changes.
func (w wallet) verifies(receipt object, update bool) bool {
	file := w.t.write("forged.json", string(value(json.Marshal(receipt))))
	if w.t.usesSDK {
		_, err := finish(w.t.sdk(w.url, map[bool]string{true: "verify", false: "verify-offline"}[update], file), func() {})
		return err == nil
	}
	arguments := []string{"verify", file}
	if update {
		arguments = append(arguments, "--update")
	}
	_, err := w.try(arguments...)
	return err == nil
}

// keyIn gives the key of the first address in a text.
func keyIn(text string) (key protocol.Key) {
	address := regexp.MustCompile(`trl1\w{58}`).FindString(text)
	for bit := range 256 {
		key[bit/8] |= byte(strings.IndexByte("qpzry9x8gf2tvdw0s3jn54khce6mua7l", address[4+bit/5])) >> (4 - bit%5) & 1 << (7 - bit%8)
	}
	return key
}

func parse(text []byte) (parsed object) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	must(decoder.Decode(&parsed))
	return parsed
}

func (t *trial) seals(header protocol.Header, secrets ...ed25519.PrivateKey) (seals []object) {
	for _, secret := range secrets {
		sealed := protocol.H("seal", t.Hash, header.Sequence, header.Hash())
		seals = append(seals, object{"signer": public(secret), "signature": hex.EncodeToString(ed25519.Sign(secret, sealed[:]))})
	}
	return seals
}

// The forger has the keys of a validator and a watcher of firm a, of the validator of b, and a key that d has retired.
func aWalletAcceptsOnlyWhatSealsProve(t *trial) {
	t.found(layout{firms: 4, need: 3, watcher: true})
	t.open()
	var secrets []ed25519.PrivateKey
	for _, n := range t.Nodes {
		secrets = append(secrets, value(n.Secret()))
	}
	a, watcher, b, c, retired := secrets[0], secrets[1], secrets[2], secrets[3], secrets[4]
	honest := t.Nodes[2]
	f := t.front(url(honest))
	w := t.wallet("wallet", f.url)
	payee := keyIn(w.do("new", "payee"))
	paid := t.pay(honest, payee, usd, 5_00)
	require(within(patience, func() bool { _, err := w.try("receipt", paid.ID, "--out", "receipt.json"); return err == nil }), "there is no receipt")
	text := value(os.ReadFile(filepath.Join(t.dir, "receipt.json")))

	// This ledger was never closed. Its one payment gives the payee a fortune.
	var receipt protocol.Receipt
	must(json.Unmarshal(text, &receipt))
	fortune := t.draft(<-t.coins[usd], nil, protocol.Output{Owner: payee, Amount: 999_00})
	header := receipt.Header
	header.ConfirmedCount, header.Confirmed = 1, protocol.H("merkle-leaf", fortune.ID(t.Hash), receipt.FirstOutput)
	forged := func(sealers ...ed25519.PrivateKey) object {
		return object{"payment": fortune.Bytes(), "first_output": receipt.FirstOutput, "index": 0, "path": []any{}, "header": header,
			"seals": t.seals(header, sealers...)}
	}
	verifies := func(file object) bool { return w.verifies(file, true) }
	with := func(file object, field string, to any) object { file[field] = to; return file }
	staged(verifies(parse(text)) && verifies(forged(a, b, retired)), "a receipt that a quorum has sealed does not verify")
	next := value(t.Nodes[4].Successor(honest))
	must(t.Propose(t.Firms[3], honest, patience, "--put-node", value(next.Entry())))
	t.kill(t.Nodes[4])
	t.Nodes[4] = next
	t.start(next)
	// The wallet can follow the change once its node has the seals on it.
	require(within(patience, func() bool { return !verifies(forged(a, b, retired)) }), "a retired key's seal still counts")
	staged(verifies(forged(a, b, c)), "a receipt that a quorum of the new map has sealed does not verify")

	// In this map the forger's key is all that any firm needs.
	captured := parse(t.fetch(honest, "/v1/trust/map"))["map"].(object)
	for _, firm := range captured["firms"].([]any) {
		firm.(object)["trusts"] = object{"need": 1, "members": []object{{"firm": "a"}}}
	}
	var trustMap protocol.TrustMap
	must(json.Unmarshal(value(json.Marshal(captured)), &trustMap))
	change := header
	change.Sequence, change.TrustMap = 1<<20, trustMap.Hash()
	forgeries := map[string]object{
		"another payment":        with(parse(text), "payment", fortune.Bytes()),
		"another first output":   with(parse(text), "first_output", receipt.FirstOutput+1),
		"another ledger's seals": with(forged(a), "seals", parse(text)["seals"]),
		"too few seals":          forged(a, b),
		"one seal twice":         forged(a, b, b),
		"a watcher's seal":       forged(a, b, watcher),
		"a stranger's seal":      forged(a, b, thief),
		"a retired key's seal":   forged(a, b, retired),
		"a true later header":    with(with(forged(a), "later", []any{receipt.Header}), "seals", t.seals(receipt.Header, a, b, c)),
		"a map without a quorum": with(forged(a), "maps", []object{{"header": change, "seals": t.seals(change, a, b), "map": captured}}),
		"a retired key's map":    with(forged(a), "maps", []object{{"header": change, "seals": t.seals(change, a, b, retired), "map": captured}}),
	}
	for _, what := range slices.Sorted(maps.Keys(forgeries)) {
		require(!verifies(forgeries[what]), "a receipt with %s verifies", what)
	}

	// A node says that an asset which the firms have added has other decimals, so that 1.00 would be 100.00.
	mint := t.write("mint.key", hex.EncodeToString(owner.Seed())+"\n")
	motion := value(t.Draft("motion", t.Firms[0], "--add-asset", "EUR", "--decimals", "2", "--issuer", public(owner).String()))
	t.trellis("trust", "sign", "motion.json", "--key", mint)
	must(motion.Pass())

	issue := t.draft(<-t.coins[usd], nil)
	issue.Outputs, issue.Changes = append(issue.Outputs, protocol.Output{Owner: payee, Asset: 2, Amount: 500_00}), []protocol.SupplyChange{{Asset: 2, Issued: 500_00}}
	t.sign(issue, owner)
	await("the new asset was issued", func() reply { return t.send(honest, issue) }, func(r reply) bool { return r.Status == "confirmed" })
	f.tell(swap("/v1/", `"code":"EUR","decimals":2`, `"code":"EUR","decimals":4`))
	w.try("pay", "payee", protocol.Address(public(secretOf(3))), "1.00", "EUR", "--timeout", "5")
	staged(f.told.Load() > 0, "the wallet asked for no rulebook")
	f.tell(lie{})
	got := get(honest, "/v1/addresses/"+protocol.Address(public(secretOf(3)))+"/balances")
	require(isOK(got) && !has(got, `"10000"`), "a false rulebook made 1.00 into %v", got)
}

// The wallet's only node says that its outputs are the thief's, or are smaller than they are.
func aLyingNodeTakesNoMoney(t *trial) {
	_, b, _, _ := t.begin()
	f := t.front(url(b))
	w := t.wallet("wallet", f.url)
	treasury := keyIn(w.do("new", "treasury"))
	mint, address := t.write("mint.key", hex.EncodeToString(owner.Seed())+"\n"), protocol.Address(treasury)
	t.pay(b, treasury, usd, 7777_77)
	issue := func() error {
		os.Remove(filepath.Join(t.dir, "payment.json"))
		for _, command := range [][]string{{"draft", "issue", "treasury", "1.00", "KES", "--signers", "treasury," + protocol.Address(public(owner))},
			{"sign", "payment.json", "treasury"}, {"sign", "payment.json", mint}, {"send", "payment.json"}} {
			if _, err := w.try(command...); err != nil {
				return err
			}
		}
		return nil
	}
	staged(within(patience, func() bool { return issue() == nil }), "nothing can be issued through an honest node")
	disown := lie{rewrite: func(_ string, body []byte) []byte {
		return regexp.MustCompile(`"owner":"\w+"`).ReplaceAll(body, fmt.Appendf(nil, `"owner":%q`, protocol.Address(public(thief))))
	}}
	for _, l := range []lie{swap("/outputs", `"777777"`, `"900"`), disown} {
		f.tell(l)
		issue()
		w.try("pay", "treasury", "treasury", "1.00", "USD", "--timeout", "5")
		staged(f.told.Load() > 0, "the node had no chance to lie")
	}
	got := get(b, "/v1/addresses/"+address+"/balances")
	require(has(got, `"777777"`), "the treasury paid only itself, and is left with %v", got)
}

// Whoever drafts a payment from a joint address slips one of the co-signer's own outputs into it.
func aDrafterSpendsNoCosignersMoney(t *trial) {
	_, b, _, _ := t.begin()
	drafter, cosigner := t.wallet("drafter", url(b)), t.wallet("cosigner", url(b))
	own := keyIn(cosigner.do("new", "own"))
	keys := fmt.Sprintf("2 of (%s, %s)", protocol.Address(own), protocol.Address(public(thief)))
	joint := keyIn(drafter.do("joint", "shared", keys))
	cosigner.do("joint", "shared", keys)
	t.pay(b, joint, usd, 10_00)
	savings := t.pay(b, own, usd, 5000_00).FirstOutput
	drafter.do("draft", "pay", "shared", protocol.Address(public(owner)), "1.00", "USD", "--signers", protocol.Address(own)+","+protocol.Address(public(thief)))
	text := value(os.ReadFile(filepath.Join(t.dir, "payment.json")))
	var draft struct{ Payment []byte }
	must(json.Unmarshal(text, &draft))
	cosigner.do("sign", "payment.json", "own")

	p, file := value(protocol.ParsePayment(draft.Payment)), parse(text)
	p.Inputs, p.Spans = append(p.Inputs, savings), nil
	p.Outputs = append(p.Outputs, protocol.Output{Owner: public(thief), Amount: 5000_00})
	file["payment"] = p.Bytes()
	for _, proofs := range []string{"with", "without"} {
		_, err := cosigner.try("sign", t.write("hostile.json", string(value(json.Marshal(file)))), "own")
		require(err != nil, "the co-signer signed for its own savings, in a draft %s the proofs of the other inputs", proofs)
		delete(file, "origins")
	}
}

// Firm a withholds its seal on d's new key, so nodes prove that change with the votes for it. A forger has those votes, and the
// keys of b and c, as if they had been retired since. The reader still holds the first map.
func twoRetiredKeysMisleadNoReader(t *trial) {
	t.found(four)
	a, b, c, d := t.Nodes[0], t.Nodes[1], t.Nodes[2], t.Nodes[3]
	tap := t.tap(a, hoard)
	t.open()
	w, control := t.wallet("wallet", url(b)), t.wallet("control", url(b))
	t.kill(d)
	tap.lying.Store(true)
	next := value(d.Successor(b))
	tap.cover(next)
	t.Nodes[3] = next
	t.Propose(t.Firms[3], b, 10*time.Second, "--put-node", value(next.Entry()))
	listed := await("the change was proved", func() reply { return get(b, "/v1/trust/changes?after=0") }, func(r reply) bool { return has(r, `"commits":[{`) })
	trueMap := t.fetch(b, "/v1/trust/map")
	tap.lying.Store(false)
	t.start(next)

	stolen := []ed25519.PrivateKey{value(b.Secret()), value(c.Secret())}
	fortune := t.draft(<-t.coins[usd], nil, protocol.Output{Owner: public(thief), Amount: 999_00})
	// This gives a receipt of a ledger that was never closed, under the map that the change is made to name.
	forged := func(trustMap object, changeSealers, receiptSealers []ed25519.PrivateKey, commitToo bool) object {
		change := parse(listed.Body)["changes"].([]any)[0].(object)
		var header protocol.Header
		var decoded protocol.TrustMap
		must(json.Unmarshal(value(json.Marshal(change["header"])), &header))
		must(json.Unmarshal(value(json.Marshal(trustMap)), &decoded))
		header.TrustMap = decoded.Hash()
		commits := change["commits"].([]any)
		if commitToo {
			commits[len(commits)-1].(object)["header"] = header
		}
		later := header
		later.Sequence, later.ConfirmedCount, later.Confirmed = header.Sequence+100, 1, protocol.H("merkle-leaf", fortune.ID(t.Hash), uint64(1))
		return object{"payment": fortune.Bytes(), "first_output": 1, "index": 0, "path": []any{}, "header": later, "seals": t.seals(later, receiptSealers...),
			"maps": []object{{"header": header, "seals": t.seals(header, changeSealers...), "commits": commits, "map": trustMap}}}
	}
	captured := parse(trueMap)["map"].(object)
	for _, firm := range captured["firms"].([]any) {
		firm.(object)["trusts"] = object{"need": 2, "members": []object{{"firm": "b"}, {"firm": "c"}}}
	}
	for _, commitToo := range []bool{true, false} {
		require(!w.verifies(forged(captured, stolen, stolen, commitToo), false), "two keys of four led the reader to a false map")
	}
	staged(control.verifies(forged(captured, append(stolen, value(a.Secret())), stolen, true), false), "not even a quorum's keys can forge the change")
	require(w.verifies(forged(parse(trueMap)["map"].(object), stolen, append(stolen, value(next.Secret())), true), false), "the reader does not get past the true change")
}
