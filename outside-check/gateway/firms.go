package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"trellis/outside-check/record"
	"trellis/outside-check/testnet"
)

type run struct {
	dir            string
	network        *testnet.Network
	record         *record.Writer
	draw           *rand.Rand
	firms          []*firm
	addresses      sync.Map
	numbers, coins atomic.Int64
	underWay       atomic.Int64
	calm, closed   atomic.Bool
}

type firm struct {
	*testnet.Firm
	gateways          [2]*program
	database          *program
	url, data, config string
	backEnd, staff    string // tokens
	deaf              atomic.Bool
	// The back end gives up every order that it began before this time and that has no answer yet.
	restored atomic.Int64
	// Orders numbered above this have met no books but the restored ones, and are sent with their key prefix once it is known.
	lastOld  atomic.Int64
	prefix   atomic.Value
	lock     sync.Mutex
	answered []order
}

// program is a gateway or a database. `crash` is the signal that ends it without any tidying up.
type program struct {
	name, address string
	arguments     []string
	crash         syscall.Signal
	user          *syscall.Credential
	ready         func() bool
	run           *run
	process       *exec.Cmd
}

func start(programs ...*program) {
	for _, p := range programs {
		file := value(os.OpenFile(filepath.Join(p.run.dir, p.name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644))
		p.process = exec.Command(p.arguments[0], p.arguments[1:]...)
		p.process.Dir, p.process.Stderr, p.process.SysProcAttr = "/", file, &syscall.SysProcAttr{Pdeathsig: p.crash, Credential: p.user}
		must(p.process.Start())
		if file.Close(); p.ready != nil {
			p.run.await(p.name+" started", p.ready)
		}
	}
}

func stop(programs ...*program) {
	for _, p := range programs {
		if p == nil || p.process == nil {
			continue
		}
		p.process.Process.Signal(p.crash)
		if p.process.Wait(); p.crash == syscall.SIGKILL && p.process.ProcessState.Sys().(syscall.WaitStatus).Signal() != p.crash {
			p.run.record.Add(record.Entry{Outcome: &record.Outcome{Of: record.OfNoCause, Node: p.name, Said: p.process.ProcessState.String()}})
		}
		p.process = nil
	}
}

func (p *program) pause()  { must(p.process.Process.Signal(syscall.SIGSTOP)) }
func (p *program) resume() { must(p.process.Process.Signal(syscall.SIGCONT)) }

func (r *run) await(what string, done func() bool) {
	for end := time.Now().Add(patience); !done(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(end) {
			log.Print("overdue: ", what)
			r.record.Add(record.Entry{Overdue: what})
			return
		}
	}
}

func pg(name string, arguments ...string) *exec.Cmd {
	return exec.Command(filepath.Join(*postgres, name), arguments...)
}

// setUp follows docs/gateway.md. The third firm is the desk.
func (r *run) setUp(index int, f *firm) {
	host, _, _ := net.SplitHostPort(f.Nodes[0].API)
	at := func(firm, place int) string { return fmt.Sprint(host, ":", *firstPort+1000+10*firm+place) }
	f.url = "postgres://trellis@" + at(index, 4) + "/"
	f.database = &program{name: f.Name + ".postgres", crash: syscall.SIGQUIT, run: r,
		arguments: pg("postgres", "-D", f.data, "-k", "", "-h", host, "-p", at(index, 4)[len(host)+1:], "-c", "max_wal_size=256MB").Args,
		ready:     func() bool { return pg("pg_isready", "-d", f.url+"postgres").Run() == nil }}
	if os.Getuid() == 0 { // PostgreSQL refuses to run as root.
		owner := value(user.Lookup("postgres"))
		uid, gid := value(strconv.Atoi(owner.Uid)), value(strconv.Atoi(owner.Gid))
		f.database.user = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
		must(os.Chown(f.data, uid, gid))
	}
	initdb := pg("initdb", "-D", f.data, "-U", "trellis", "-A", "trust", "-E", "UTF8", "--no-sync")
	initdb.Dir, initdb.SysProcAttr = "/", &syscall.SysProcAttr{Credential: f.database.user}
	must(initdb.Run())
	start(f.database)
	must(pg("psql", f.url+"postgres", "-c", "create database books").Run())
	go http.Serve(value(net.Listen("tcp", at(index, 5))), r.backEnd(f))

	gateway := func(arguments ...string) string {
		return value(r.network.Run("trellis", append([]string{"gateway"}, arguments...)...))
	}
	indexed := slices.DeleteFunc(slices.Clone(r.network.Nodes), func(n *testnet.Node) bool { return !n.Indexed })
	folder, network := filepath.Join(r.dir, f.Name, "gateway"), r.network.Hash.String()
	said := gateway("init", folder+"0", "--network", network, "--firm", f.Name, "--database", f.url+"books", "--listen", at(index, 0),
		"--node", "http://"+f.Nodes[0].API, "--node", "http://"+indexed[len(indexed)-1].API)
	gateway("certify", "--network", network, "--firm", f.Name, "--key", f.Name+"/admin.key", "--out", folder+"0/certificate.json",
		"--gateway-key", regexp.MustCompile(`--gateway-key (\w+)`).FindStringSubmatch(said)[1])
	f.config = folder + "0/gateway.toml"
	text := string(value(os.ReadFile(f.config))) + fmt.Sprintf("allow_plain_http = true\n[webhook]\nurl = 'http://%s/webhook'\nsecret = 'whsec_%s'\n"+
		"[compliance]\nscreening_url = 'http://%[1]s/screening'\n[remittances]\nlisten = \"%[3]s\"\ncertificate_file = 'certificate.json'\n"+
		"default_desk = '%s'\n%s[remittances.partners]\n", at(index, 5), secret, at(index, 2), r.network.Firms[2].Name,
		map[int]string{2: "desk_customer = 'desk'\n"}[index])
	for i, partner := range r.network.Firms[:3] {
		text += fmt.Sprintf("%s = ['http://%s', 'http://%s']\n", partner.Name, at(i, 2), at(i, 3))
	}
	must(os.WriteFile(f.config, []byte(text), 0o600))
	f.backEnd, f.staff = gateway("token", f.config, "back-end", "read", "customers", "pay", "desk"), gateway("token", f.config, "staff", "read", "review")
	must(exec.Command("cp", "-a", folder+"0", folder+"1").Run())
	second := strings.NewReplacer(`"`+at(index, 0), `"`+at(index, 1), `"`+at(index, 2), `"`+at(index, 3))
	must(os.WriteFile(folder+"1/gateway.toml", []byte(second.Replace(string(value(os.ReadFile(f.config))))), 0o600))
	for i := range f.gateways {
		f.gateways[i] = &program{name: fmt.Sprint(f.Name, ".", i), address: at(index, i), crash: syscall.SIGKILL, run: r,
			arguments: []string{filepath.Join(*bin, "trellis"), "gateway", fmt.Sprint(folder, i, "/gateway.toml")}}
	}
	start(f.gateways[:]...)
}

// operate runs an operator's command on a firm's books, and records how it ended.
func (r *run) operate(f *firm, of, verb string, arguments ...string) string {
	command := exec.Command(filepath.Join(*bin, "trellis"), append([]string{"gateway", verb, f.config}, arguments...)...)
	said, _ := command.CombinedOutput()
	r.record.Add(record.Entry{Outcome: &record.Outcome{Of: of, Node: f.Name, Code: command.ProcessState.ExitCode(), Said: string(said)}})
	return string(said)
}

// restore loses some seconds of a firm's books, with blocks and a new customer in them, and follows "After a restore".
func (r *run) restore(f *firm) {
	f.lock.Lock()
	old := max(0, len(f.answered)-300)
	f.lock.Unlock()
	backup, ids := filepath.Join(r.dir, "backup.sql"), filepath.Join(r.dir, "ids.csv")
	ledger := r.insist(f, "GET /v1/status", nil).Ledger
	must(pg("pg_dump", "-f", backup, f.url+"books").Run())
	fault := record.Fault{Kind: record.Restored, Nodes: []string{f.Name}, Began: record.Now()}
	for _, each := range r.firms {
		r.block(each, true)
	}
	r.deposit(0, 777, r.create(f, f.Name+"-late"))
	time.Sleep(2 * *hold)

	log.Print("a database is restored")
	f.restored.Store(int64(record.Now()))
	stop(f.gateways[:]...)
	f.lastOld.Store(r.numbers.Load())
	time.Sleep(time.Second) // Each older order has been sent once by then.
	fault.From = record.Now()
	must(pg("psql", f.url+"postgres", "-c", "drop database books with (force)", "-c", "create database books").Run())
	must(pg("psql", f.url+"books", "-v", "ON_ERROR_STOP=1", "-f", backup).Run())
	time.Sleep(lifetime)
	catchUp := func() {
		start(f.gateways[0])
		since := record.Now()
		r.await("the restored books caught up", func() bool { return r.call(f, 0, "GET /v1/status", nil).closed() > since })
	}
	catchUp()
	stop(f.gateways[0])
	must(os.WriteFile(ids, []byte("id,phone,name\n"+f.Name+"-late,,Late\n"), 0o644))
	r.operate(f, ofStep, "import", ids)
	r.operate(f, ofStep, "rescan", "--after", fmt.Sprint(ledger))
	catchUp()
	r.operate(f, ofAlarmedBooks, "reconcile", "--customers", ids, "--json")
	r.block(f, true)
	code := regexp.MustCompile(`--seen (\w+)|$`).FindStringSubmatch(r.operate(f, ofForgotten, "resume"))[1]
	fault.Until = record.Now()
	r.record.Add(record.Entry{Fault: &fault})
	r.operate(f, ofStep, "resume", "--seen", code, "--controls-set")
	f.prefix.Store(r.insist(f, "GET /v1/status", nil).KeyPrefix)
	start(f.gateways[1])
	r.awaitGateways("the gateways were ready after the restore", func(s reply) bool { return s.InSync })

	f.lock.Lock()
	for _, o := range f.answered[old:] { // The backup has the first 300 of these keys, and has forgotten most of the others.
		r.spawn(func() { r.insist(f, o.request, o.body) })
	}
	f.lock.Unlock()
	for _, each := range r.firms { // Refunds are asked for again under new keys, also those that the books have forgotten.
		each.lock.Lock()
		for _, o := range each.answered[max(0, len(each.answered)-1000):] {
			if path, _, _ := strings.Cut(o.request, "#"); strings.HasSuffix(path, "/refund") {
				r.spawn(func() { r.order(each, path, r.numbers.Add(1), o.body) })
			}
		}
		each.lock.Unlock()
	}
	time.Sleep(2 * *hold)
}
