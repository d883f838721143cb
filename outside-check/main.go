// The outside check: runs a network under load and faults, records what its clients are told, and judges the record.
// PROMISES.md has what it looks for. It exits with 0 if all holds, 1 if not, and 2 on bad input.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"trellis/outside-check/check"
	"trellis/outside-check/clients"
	"trellis/outside-check/record"
	"trellis/outside-check/testnet"
)

type options struct {
	networkFile, bin, out                          string
	rate, reads, outputs, atOnce, ledgerMs, repeat int
	snapshotEvery, firstPort                       int
	hold, cutOffWithin                             time.Duration
	mishaps                                        bool
	seed                                           uint64
}

func main() {
	var o options
	flag.StringVar(&o.networkFile, "network", "../networks/small.toml", "the firms and whom they trust")
	flag.StringVar(&o.bin, "bin", "../target/release", "the folder of trellis and trellis-lab")
	flag.StringVar(&o.out, "out", "../out/outside-check", "each run makes a folder in this one")
	flag.IntVar(&o.rate, "rate", 300, "payments a second, before rivals, copies and retries")
	flag.IntVar(&o.reads, "reads", 300, "reads a second")
	flag.IntVar(&o.outputs, "outputs", 120_000, "outputs in the genesis; at 131,072 the state hash takes a second page")
	flag.IntVar(&o.atOnce, "at-once", 2, "firms under a fault together; fewer than can split or halt the network")
	flag.IntVar(&o.ledgerMs, "ledger-ms", 0, "the charter's longest gap between ledgers, whatever the network's file says")
	flag.IntVar(&o.repeat, "repeat", 1, "how often to go through the rounds of faults and the losses of power")
	flag.IntVar(&o.snapshotEvery, "snapshot-every", 0, "ledgers between snapshots; 0 leaves the default, which few runs reach")
	flag.IntVar(&o.firstPort, "first-port", 15000, "each node takes two ports from here on, on a loopback address drawn for the run")
	flag.DurationVar(&o.hold, "hold", 7*time.Second, "how long a fault lasts")
	flag.DurationVar(&o.cutOffWithin, "cut-off-within", 4*time.Second,
		"how long a request may wait at a node that is cut off: the two seconds of docs/api.md, and two for a busy machine")
	flag.Uint64Var(&o.seed, "seed", rand.Uint64N(1<<32), "draws the firms that faults strike")
	flag.BoolVar(&o.mishaps, "mishaps", false, "the second schedule: full disks, rotten files, wrong clocks, lost archives and operators' mistakes")
	path := flag.String("record", "", "judge this record, and run nothing")
	flag.Parse()
	if flag.NArg() > 0 || min(o.rate, o.reads, o.outputs, o.atOnce, o.repeat) < 1 || min(o.ledgerMs, o.snapshotEvery) < 0 {
		flag.Usage()
		os.Exit(2)
	}

	var err error
	if *path != "" {
		err = judge(*path)
	} else {
		err = runAndJudge(o)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func judge(path string) error {
	r, err := record.Read(path)
	if err != nil {
		return err
	}
	report := check.Judge(r)
	if fmt.Print(report); !report.Passed() {
		return fmt.Errorf("the check failed; the record is %s", path)
	}
	return nil
}

// runAndJudge keeps the record. After a failure it also keeps the nodes' folders and logs.
func runAndJudge(o options) (err error) {
	for _, path := range []*string{&o.networkFile, &o.bin, &o.out} {
		if *path, err = filepath.Abs(*path); err != nil {
			return err
		}
	}
	dir := filepath.Join(o.out, fmt.Sprint(time.Now().Format("20060102-150405-"), o.seed))
	path, nodes := filepath.Join(dir, "record.jsonl.gz"), filepath.Join(dir, "nodes")
	if err := os.MkdirAll(nodes, 0o755); err != nil {
		return err
	}
	writer, err := record.Create(path)
	if err != nil {
		return err
	}
	log.Printf("seed %d, in %s", o.seed, dir)
	if err := errors.Join(run(o, nodes, writer), writer.Close(), judge(path)); err != nil {
		return err
	}
	return os.RemoveAll(nodes)
}

func run(o options, dir string, writer *record.Writer) (err error) {
	file, err := testnet.ReadFile(o.networkFile)
	if err != nil {
		return err
	}
	// So short that validators forget ids, and payments expire in a stall, within one run.
	file.Charter["max_lifetime_ms"] = 20_000
	// The least allowed, so that a rush which one machine can make overloads a firm.
	file.Charter["max_firm_bytes"] = 1 << 20
	// Without the flag the terms do not name it, and the network must set its own pace.
	if delete(file.Charter, "ledger_ms"); o.ledgerMs > 0 {
		file.Charter["ledger_ms"] = o.ledgerMs
	}
	file.SnapshotEvery = o.snapshotEvery
	wallets := clients.NewWallets(max(o.outputs/10, 10))
	network, err := testnet.Found(file, o.bin, dir, wallets.Terms(o.outputs), o.firstPort)
	if err != nil {
		return err
	}
	setup := &record.Setup{Network: network.Hash, CutOffWithin: o.cutOffWithin, LedgerMs: uint64(o.ledgerMs), Mishaps: o.mishaps, Accounts: true}
	for _, node := range network.Nodes {
		if node.Indexed {
			setup.Indexed = append(setup.Indexed, node.Name)
		}
	}
	writer.Add(record.Entry{Setup: setup})
	if o.mishaps {
		if err := testnet.Each(network.Nodes, (*testnet.Node).Equip); err != nil {
			return err
		}
	}
	defer func() { err = errors.Join(err, testnet.Each(network.Nodes, (*testnet.Node).Kill)) }()
	if err := testnet.Each(network.Nodes, (*testnet.Node).Start); err != nil {
		return err
	}
	return underLoad(&storm{o, network, clients.New(network, wallets, writer), writer, rand.New(rand.NewPCG(o.seed, 0))})
}

func inBackground(task func()) (wait func()) {
	done := make(chan struct{})
	go func() { task(); close(done) }()
	return func() { <-done }
}

func underLoad(s *storm) error {
	starting, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if err := s.clients.ReadGenesis(starting); err != nil {
		return err
	}
	if err := s.clients.Sponsor(); err != nil {
		return err
	}
	paying, stopPaying := context.WithCancel(context.Background())
	asking, stopAsking := context.WithCancel(context.Background())
	awaitPayers := inBackground(func() { s.clients.Pay(paying, asking, s.rate) })
	awaitReaders := inBackground(func() { s.clients.Read(asking, s.reads) })

	err := s.run()
	stopPaying()
	left := patience
	if err != nil {
		left = 10 * time.Second // Enough to collect what there is.
	}
	time.AfterFunc(left, stopAsking)
	awaitPayers()
	stopAsking()
	awaitReaders()

	log.Printf("collecting %d ledgers from every node", s.clients.Newest())
	collecting, cancel := context.WithTimeout(context.Background(), left)
	defer cancel()
	s.clients.Collect(collecting)
	return err
}
