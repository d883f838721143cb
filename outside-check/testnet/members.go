package testnet

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"
)

// Propose sends an edit of the firm's, and returns when it is in force. It asks the first node, whose key is never replaced:
// one whose key is stops answering.
func (n *Network) Propose(firm *Firm, through *Node, wait time.Duration, edit ...string) error {
	out, err := n.Run("trellis", append([]string{"trust", "propose", "--firm", firm.Name, "--key", firm.Name + "/admin.key",
		"--node", "http://" + through.API, "--wait-s", fmt.Sprint(int(wait.Seconds()))}, edit...)...)
	if err != nil {
		return errors.Join(err, errors.New(out))
	}
	return nil
}

// Entry writes the file for --put-node that describes the node, and gives its path.
func (n *Node) Entry() (string, error) {
	arguments := []string{"trust", "node-entry", n.Name, "--firm", n.Firm, "--address", n.address, "--key", n.path("node.key"),
		"--out", n.path("entry.json")}
	if n.Watcher {
		arguments = append(arguments, "--watcher")
	}
	_, err := n.network.Run("trellis", arguments...)
	return n.path("entry.json"), err
}

// Successor sets up a node of the same name with a new key, a new address and no data. It is not started.
// Its second seed is the old node, so that at least one peer goes on dialling the retired key.
func (n *Node) Successor(seed *Node) (*Node, error) {
	host, _, _ := strings.Cut(n.API, ":")
	next := &Node{Name: n.Name, Firm: n.Firm, API: host + ":14998", Indexed: n.Indexed, address: host + ":14999",
		folder: n.folder + "-next", number: n.number, network: n.network, shipped: true}
	arguments := []string{"join", next.path(""), "--network", n.network.Hash.String(), "--seed", seed.address, "--api", next.API}
	if n.Indexed {
		arguments = append(arguments, "--indexes")
	}
	if _, err := n.network.Run("trellis", arguments...); err != nil {
		return nil, err
	}
	return next, errors.Join(next.scheduleSnapshots(), next.reconfigure(seed.address, seed.address+`", "`+n.address))
}

func (n *Node) reconfigure(old, new string) error { return replaceIn(n.path("node.toml"), old, new) }

func replaceIn(path, old, new string) error {
	text, err := os.ReadFile(path)
	if err != nil || !bytes.Contains(text, []byte(old)) {
		return errors.Join(err, fmt.Errorf("%s lacks %s", path, old))
	}
	return os.WriteFile(path, bytes.Replace(text, []byte(old), []byte(new), 1), 0o644)
}

// GiveWayTo ends the node for good, and restarts its successor where its clients are.
func (n *Node) GiveWayTo(next *Node) error {
	if err := errors.Join(n.Kill(), next.Kill(), next.reconfigure(next.API, n.API)); err != nil {
		return err
	}
	n.address, n.folder, n.shipped = next.address, next.folder, next.shipped
	return n.Start()
}
