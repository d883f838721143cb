package main

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"net"
	"strconv"
	"sync"
	"sync/atomic"

	"trellis/outside-check/link"
	"trellis/outside-check/protocol"
)

// A tap stands between all nodes, with their keys, so that one shipped node can be made to say what a liar would.
type tap struct {
	t *trial
	// Gives what that node sends in place of a message, or nil for nothing.
	lie  func(link.Channel, []byte) []byte
	liar protocol.Key
	// Nodes' secrets by their keys, and the route of each connection on which the liar speaks.
	secrets, mouths sync.Map
	lying           atomic.Bool
}

type route struct {
	to      protocol.Key
	channel link.Channel
}

type mouth struct {
	sync.Mutex
	*link.Conn
}

func (m *mouth) say(message []byte) error {
	m.Lock()
	defer m.Unlock()
	return m.Send(message)
}

// beside is an address of the same host, some ports higher.
func beside(address string, ports int) string {
	host, port, _ := net.SplitHostPort(address)
	return fmt.Sprint(host, ":", value(strconv.Atoi(port))+ports)
}

// serve handles each connection to an address, and closes all when the trial ends or calls stop.
func (t *trial) serve(address string, handle func(net.Conn)) (stop func()) {
	listener := value(net.Listen("tcp", address))
	var open sync.Map
	stop = func() {
		listener.Close()
		open.Range(func(socket, _ any) bool { socket.(net.Conn).Close(); return true })
	}
	t.undo = append(t.undo, stop)
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			open.Store(socket, nil)
			go func() { defer open.Delete(socket); defer socket.Close(); handle(socket) }()
		}
	}()
	return stop
}

func (t *trial) tap(liar *node, lie func(link.Channel, []byte) []byte) *tap {
	p := &tap{t: t, lie: lie, liar: public(value(liar.Secret()))}
	for _, n := range t.Nodes {
		p.cover(n)
	}
	return p
}

// cover takes the listed address of a node that has not started.
func (p *tap) cover(n *node) {
	secret, behind := value(n.Secret()), beside(n.Address(), 1000)
	p.secrets.Store(public(secret), secret)
	must(n.Configure("listen", strconv.Quote(behind)))
	p.t.serve(n.Address(), func(socket net.Conn) {
		far, err := net.Dial("tcp", behind)
		if err != nil {
			return
		}
		defer far.Close()
		dialler, err := link.Server(socket, secret)
		if err != nil {
			return
		}
		theirs, _ := p.secrets.Load(dialler.Peer)
		dialled, err := link.Client(far, theirs.(ed25519.PrivateKey))
		if err != nil {
			return
		}
		var greeting link.Greeting
		if _, err := io.ReadFull(io.TeeReader(dialler, dialled), greeting[:]); err != nil {
			return
		}
		if _, err := io.CopyN(dialler, dialled, int64(len(greeting))); err == nil {
			go p.carry(dialler, dialled, greeting.Channel())
			p.carry(dialled, dialler, greeting.Channel())
		}
	})
}

func (p *tap) carry(from, to *link.Conn, channel link.Channel) {
	defer to.Close()
	if from.Peer != p.liar {
		io.Copy(to, from)
		return
	}
	m := &mouth{Conn: to}
	p.mouths.Store(m, route{to.Peer, channel})
	defer p.mouths.Delete(m)
	for message, err := from.Receive(); err == nil; message, err = from.Receive() {
		if p.lying.Load() {
			message = p.lie(channel, message)
		}
		if message != nil && m.say(message) != nil {
			return
		}
	}
}

// forge sends a message in the liar's name, if it has a link to that node.
func (p *tap) forge(to *node, channel link.Channel, fields ...any) {
	p.say(to, channel, protocol.Encode(fields...))
}

func (p *tap) say(to *node, channel link.Channel, message []byte) {
	wanted := route{public(value(to.Secret())), channel}
	for m, leads := range p.mouths.Range {
		if leads == wanted {
			m.(*mouth).say(message)
		}
	}
}
