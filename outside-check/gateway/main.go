// The check through the gateway: three firms run two gateways each on PostgreSQL, under load and faults, and what their back
// ends are told is judged by the nodes' ledgers. ../PROMISES.md has the promises. It exits with 0 only if all were tested and held.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"trellis/outside-check/clients"
	"trellis/outside-check/record"
	"trellis/outside-check/testnet"
)

const lifetime, patience = 20 * time.Second, 2 * time.Minute

var (
	networkFile = flag.String("network", "../networks/small.toml", "the firms and whom they trust; the first three get gateways")
	bin         = flag.String("bin", "../target/release", "the folder of trellis and trellis-lab")
	postgres    = flag.String("postgres", "/usr/lib/postgresql/15/bin", "the folder of PostgreSQL's programs")
	out         = flag.String("out", "../out/outside-check", "each run makes a folder in this one")
	rate        = flag.Int("rate", 60, "orders a second, before copies, retries and refunds")
	orders      = flag.Int64("orders", 0, "repeats the faults, with the setbacks at each firm in turn, until this many orders are made")
	customers   = flag.Int("customers", 100, "customers of each firm, from 10 to 250")
	hold        = flag.Duration("hold", 4*time.Second, "how long a short fault lasts, and the time between faults")
	firstPort   = flag.Int("first-port", 15000, "the nodes' ports begin here, and the gateways' a thousand higher")
	seed        = flag.Uint64("seed", rand.Uint64N(1<<32), "draws the order of the faults, and whom they strike")
	recordFile  = flag.String("record", "", "judge this record, and run nothing")
)

// must ends a run that cannot go on. Its processes end with it.
func must(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func value[T any](v T, err error) T { must(err); return v }

func main() {
	flag.Parse()
	dir := value(filepath.Abs(filepath.Join(*out, fmt.Sprint(time.Now().Format("gateway-20060102-150405-"), *seed))))
	if *recordFile == "" {
		log.Printf("seed %d, in %s", *seed, dir)
		*recordFile = filepath.Join(dir, "record.jsonl.gz")
		must(os.MkdirAll(filepath.Join(dir, "firms"), 0o755))
		runAll(filepath.Join(dir, "firms"))
	}
	report := judge(read(value(record.Read(*recordFile))))
	if fmt.Print(report); !report.Passed() {
		log.Fatalf("the check failed; the record is %s", *recordFile)
	}
	must(os.RemoveAll(filepath.Join(dir, "firms")))
}

func runAll(dir string) {
	*bin = value(filepath.Abs(*bin))
	r := &run{dir: dir, record: value(record.Create(*recordFile)), draw: rand.New(rand.NewPCG(*seed, 0))}
	defer func() { must(r.record.Close()) }()
	file := value(testnet.ReadFile(value(filepath.Abs(*networkFile))))
	file.Charter["max_lifetime_ms"] = int(lifetime.Milliseconds())
	r.network = value(testnet.Found(file, *bin, dir, terms(), *firstPort))
	r.record.Add(record.Entry{Setup: &record.Setup{Network: r.network.Hash}})
	must(testnet.Each(r.network.Nodes, (*testnet.Node).Start))
	defer func() { must(testnet.Each(r.network.Nodes, (*testnet.Node).Kill)) }()
	for i, member := range file.Firms[:3] {
		f := &firm{Firm: member, data: value(os.MkdirTemp("", "trellis-books-"))}
		defer func() { stop(f.gateways[0], f.gateways[1], f.clone, f.database); os.RemoveAll(f.data) }()
		r.setUp(i, f)
		r.firms = append(r.firms, f)
	}
	r.open()
	stopLoad := r.load()
	for first, round := r.draw.IntN(3), 0; round == 0 || r.orders.Load() < *orders; round++ {
		r.faults(r.firms[(first+round)%3])
	}
	stopLoad()
	r.close()

	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	readers := clients.New(r.network, clients.NewWallets(0), r.record)
	must(readers.ReadGenesis(ctx))
	for _, node := range r.network.Nodes {
		readers.Get(node, "/v1/node")
	}
	readers.Collect(ctx)
	must(testnet.Each(r.network.Nodes, (*testnet.Node).Kill))
	for _, f := range r.firms {
		r.inspect(f, ofViewKey, "audit", f.Nodes[0].Path("data"), "--network", r.network.Hash.String(), "--view-key", f.viewKey(), "--json")
	}
}

// fault does something, waits, and undoes it. Then every gateway must be ready again.
func (r *run) fault(kind string, lasts time.Duration, do, undo func()) {
	log.Printf("%s, after %d orders", kind, r.orders.Load())
	fault := record.Fault{Kind: kind, Began: record.Now()}
	do()
	fault.From = record.Now()
	time.Sleep(lasts)
	fault.Until = record.Now()
	undo()
	r.record.Add(record.Entry{Fault: &fault})
	r.awaitGateways("the gateways were ready after: "+kind, func(s reply) bool { return s.InSync })
	time.Sleep(*hold)
}

func (r *run) kill(kind string, lasts time.Duration, nodes []*testnet.Node, programs ...*program) {
	r.fault(kind, lasts, func() { must(testnet.Each(nodes, (*testnet.Node).Kill)); stop(programs...) },
		func() { must(testnet.Each(nodes, (*testnet.Node).Start)); start(programs...) })
}

// faults sets back only one firm's books, so that the others' audit logs must be whole.
func (r *run) faults(unlucky *firm) {
	shortFaults := func() {
		for _, i := range r.draw.Perm(18) {
			f, one := r.firms[i/6], r.draw.IntN(2)
			switch i % 6 {
			case 0:
				r.kill("a gateway is killed", *hold/4, nil, f.gateways[one])
			case 1:
				r.kill("both gateways of a firm are killed", *hold, nil, f.gateways[:]...)
			case 2:
				r.kill("a database crashes", *hold/4, nil, f.database)
			case 3:
				r.kill("a firm's nodes are killed", *hold, f.Nodes)
			case 4:
				r.fault("a gateway is paused", *hold, f.gateways[one].pause, f.gateways[one].resume)
			case 5:
				r.fault("a back end refuses all calls", *hold, func() { f.deaf.Store(true) }, func() { f.deaf.Store(false) })
			}
		}
	}
	time.Sleep(*hold)
	most, wake := r.network.Nodes[:len(r.network.Nodes)*3/4], r.strand()
	r.fault("most nodes are killed, for longer than a payment lives", lifetime+*hold,
		func() { must(testnet.Each(most, (*testnet.Node).Kill)); wake() }, func() { must(testnet.Each(most, (*testnet.Node).Start)) })
	shortFaults()
	liars := slices.DeleteFunc(slices.Clone(r.firms[r.draw.IntN(3)].Nodes), func(n *testnet.Node) bool { return n.Watcher })
	set := func(conditions testnet.Conditions) {
		must(testnet.Each(liars, func(n *testnet.Node) error { return n.Set(conditions) }))
	}
	for turn, i := range r.draw.Perm(len(setbacks)) {
		lie := []string{"bad_history", "equivocate", "invalid", "withhold"}[turn]
		r.fault("a firm's validators lie: "+lie, 0, func() {
			set(testnet.Conditions{"lie": lie, "seed": *seed})
			r.setBack(unlucky, setbacks[i])
		}, func() { set(testnet.Conditions{}) })
	}
	var all []*program
	for _, f := range r.firms {
		all = append(all, f.database, f.gateways[0], f.gateways[1])
	}
	r.kill("a blackout of nodes, gateways and databases", *hold, r.network.Nodes, all...)
}
