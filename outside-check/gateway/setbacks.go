package main

import (
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"trellis/outside-check/record"
)

// The ways in which a firm's books go back. No operator's command follows any of them.
const backup, standby, emptied, copied = "a backup is restored", "a lagging standby is promoted", "a database is emptied", "a copy of a gateway runs on old books"

var setbacks = []string{backup, standby, emptied, copied}

func (f *firm) sql(statements ...string) {
	arguments := []string{f.url + "postgres", "-v", "ON_ERROR_STOP=1"}
	for _, statement := range statements {
		arguments = append(arguments, "-c", statement)
	}
	succeed(pg("psql", arguments...))
}

func succeed(command *exec.Cmd) {
	if said, err := command.CombinedOutput(); err != nil {
		log.Panicf("%v: %v: %s", command, err, said)
	}
}

// dump copies the books to the database `old`, while payments go on.
func (r *run) dump(f *firm) {
	file := filepath.Join(r.dir, "backup.sql")
	succeed(pg("pg_dump", "-f", file, f.url+"books"))
	f.sql("create database old")
	succeed(pg("psql", f.url+"old", "-v", "ON_ERROR_STOP=1", "-f", file))
}

// prepare notes the books as they are. It gives the function that goes back to them.
func (r *run) prepare(f *firm, kind string) (strike func()) {
	switch kind {
	case standby: // It gets no log after its base backup, and takes over the primary's address under running gateways.
		base := pg("pg_basebackup", "-d", f.url+"postgres", "-D", f.data+"/standby", "--checkpoint=fast", "--no-sync")
		base.Dir, base.SysProcAttr = "/", &syscall.SysProcAttr{Credential: f.database.user}
		succeed(base)
		must(os.WriteFile(f.data+"/standby/standby.signal", nil, 0o644))
		return func() {
			stop(f.database)
			must(os.RemoveAll(f.data + "/primary"))
			must(os.Rename(f.data+"/standby", f.data+"/primary"))
			start(f.database)
			f.sql("select pg_promote()")
		}
	case copied:
		r.dump(f)
		return func() {
			start(f.clone)
			f.isCloned.Store(true)
			r.await("the copy was ready", func() bool { return r.call(f, f.clone, "GET /v1/status", nil).InSync })
			time.Sleep(3 * *hold)
			f.isCloned.Store(false)
			stop(f.clone)
			f.sql("drop database old with (force)")
		}
	case backup:
		r.dump(f)
	case emptied:
		f.sql("create database old")
	}
	return func() {
		stop(f.gateways[:]...)
		f.sql("drop database books with (force)", "alter database old rename to books")
		start(f.gateways[:]...)
	}
}

// setBack loses a part of a firm's books, with blocks and a new customer in it. The back end goes on, and only sends lost names again.
func (r *run) setBack(f *firm, kind string) {
	fault := record.Fault{Kind: kind, Nodes: []string{f.Name}}
	strike := r.prepare(f, kind)
	fault.Began = record.Now()
	for _, each := range r.firms {
		r.block(each, true)
	}
	r.deposit(0, 777, r.create(f, fmt.Sprint(f.Name, "-late", r.number())))
	time.Sleep(2 * *hold)
	forgotten := f.lastAnswered(1000)

	log.Printf("%s, after %d orders", kind, r.orders.Load())
	fault.From = record.Now()
	strike()
	fault.Until = record.Now()
	r.record.Add(record.Entry{Fault: &fault})
	for _, o := range forgotten {
		r.spawn(func() { r.insist(f, o.request, o.body) })
	}
	for _, each := range r.firms { // Whole refunds are asked for again under new keys.
		for _, o := range each.lastAnswered(1000) {
			if path, _, _ := strings.Cut(o.request, "#"); strings.HasPrefix(path, "POST /v1/remittances/") {
				r.spawn(func() { r.order(each, path, r.number(), o.body) })
			}
		}
	}
	r.awaitGateways("the gateways were ready after: "+kind, func(s reply) bool { return s.InSync })
	log.Printf("  ready after %.1f s", float64(record.Now()-fault.Until)/1e6)
	for _, id := range r.customersOf(f) {
		r.spawn(func() {
			if r.insist(f, "GET /v1/customers/"+id, nil).DetailsLost {
				r.create(f, id)
			}
		})
	}
	time.Sleep(2 * *hold)
}

func (f *firm) lastAnswered(most int) []order {
	f.lock.Lock()
	defer f.lock.Unlock()
	return f.answered[max(0, len(f.answered)-most):]
}
