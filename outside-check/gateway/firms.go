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
	dir                    string
	network                *testnet.Network
	record                 *record.Writer
	draw                   *rand.Rand
	firms                  []*firm
	liar                   *liar
	addresses, taken       sync.Map
	numbers, coins, orders atomic.Int64
	underWay               atomic.Int64
	calm, closed           atomic.Bool
}

type firm struct {
	*testnet.Firm
	gateways          [2]*program
	database, clone   *program
	url, data, config string
	backEnd, staff    string // tokens
	deaf, isCloned    atomic.Bool
	lock              sync.Mutex
	lastQuestions     []string
	answered          []order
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
	forPartners   string
	lock          sync.Mutex
	gathered      []*bulkOrder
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

// setUp follows docs/gateway/setup.md. The third firm is the desk, and all but the first take their webhooks in batches.
func (r *run) setUp(index int, f *firm) {
	host, _, _ := net.SplitHostPort(f.Nodes[0].API)
	at := func(firm, place int) string { return fmt.Sprint(host, ":", *firstPort+1000+10*firm+place) }
	if index == 0 {
		r.openLiar(at(3, 2))
	}
	f.url = "postgres://trellis@" + at(index, 4) + "/"
	f.database = &program{name: f.Name + ".postgres", crash: syscall.SIGQUIT, run: r,
		arguments: pg("postgres", "-D", f.data+"/primary", "-k", "", "-h", host, "-p", at(index, 4)[len(host)+1:], "-c", "max_wal_size=256MB").Args,
		ready:     func() bool { return pg("pg_isready", "-d", f.url+"postgres").Run() == nil }}
	if os.Getuid() == 0 { // PostgreSQL refuses to run as root.
		owner := value(user.Lookup("postgres"))
		uid, gid := value(strconv.Atoi(owner.Uid)), value(strconv.Atoi(owner.Gid))
		f.database.user = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
		must(os.Chown(f.data, uid, gid))
	}
	initdb := pg("initdb", "-D", f.data+"/primary", "-U", "trellis", "-A", "trust", "-E", "UTF8", "--no-sync")
	initdb.Dir, initdb.SysProcAttr = "/", &syscall.SysProcAttr{Credential: f.database.user}
	must(initdb.Run())
	start(f.database)
	f.sql("create database books")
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
	text := string(value(os.ReadFile(f.config))) + fmt.Sprintf("allow_plain_http = true\n[webhook]\nurl = 'http://%s/webhook'\nsecret = 'whsec_%s'\n%[6]s"+
		"[compliance]\nscreening_url = 'http://%[1]s/screening'\n[remittances]\nlisten = \"%[3]s\"\ncertificate_file = 'certificate.json'\n"+
		"default_desk = '%s'\n%s[remittances.partners]\n", at(index, 5), secret, at(index, 2), r.network.Firms[2].Name,
		map[int]string{2: "desk_customer = 'desk'\n"}[index], map[bool]string{true: "batch_size = 200\n"}[index > 0])
	for i, partner := range r.network.Firms[:4] {
		text += fmt.Sprintf("%s = ['http://%s', 'http://%s']\n", partner.Name, at(i, 2), at(i, 3))
	}
	must(os.WriteFile(f.config, []byte(text), 0o600))
	f.backEnd, f.staff = gateway("token", f.config, "back-end", "read", "customers", "pay", "desk"), gateway("token", f.config, "staff", "read", "review")
	from := func(number, api, partners int, database string) *program {
		config := fmt.Sprint(folder, number, "/gateway.toml")
		if number > 0 {
			must(exec.Command("cp", "-a", folder+"0", filepath.Dir(config)).Run())
			moved := strings.NewReplacer(`"`+at(index, 0), `"`+at(index, api), `"`+at(index, 2), `"`+at(index, partners), f.url+"books", f.url+database)
			must(os.WriteFile(config, []byte(moved.Replace(string(value(os.ReadFile(config))))), 0o600))
		}
		return &program{name: fmt.Sprint(f.Name, ".", number), address: at(index, api), forPartners: at(index, partners), crash: syscall.SIGKILL, run: r,
			arguments: []string{filepath.Join(*bin, "trellis"), "gateway", config}}
	}
	f.gateways, f.clone = [2]*program{from(0, 0, 2, "books"), from(1, 1, 3, "books")}, from(2, 6, 7, "old")
	start(f.gateways[:]...)
}

// anyGateway is the firm's load balancer.
func (f *firm) anyGateway() *program {
	if f.isCloned.Load() && rand.IntN(3) == 0 {
		return f.clone
	}
	return f.gateways[rand.IntN(2)]
}

// inspect records what a command for auditors says of a firm. None of those changes its books.
func (r *run) inspect(f *firm, of string, arguments ...string) {
	command, complaints := exec.Command(filepath.Join(*bin, "trellis"), arguments...), &strings.Builder{}
	command.Stderr = complaints
	said, err := command.Output()
	if err != nil {
		said = append(said, complaints.String()...)
	}
	r.record.Add(record.Entry{Outcome: &record.Outcome{Of: of, Node: f.Name, Code: command.ProcessState.ExitCode(), Said: string(said)}})
}

func (f *firm) viewKey() string { return filepath.Join(filepath.Dir(f.config), "view.json") }
