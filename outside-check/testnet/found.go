package testnet

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"trellis/outside-check/protocol"
)

type Network struct {
	*File
	Hash  protocol.Hash
	Nodes []*Node

	bin, dir string
}

// The least workload that `trellis-lab plan` takes. It is never run.
const idleWorkload = `seed = 1
wallets = { count = 100, outputs = 2, businesses = 1, business_outputs = 2, assets = { USD = 1 } }
traffic = { shapes = { 1x1 = 1 } }
phase = [{ name = "idle", duration_s = 1, rate = 1 }]
`

// Found makes every node's folder under dir. `money` is the assets and funds of terms.toml. All paths are absolute.
func Found(file *File, bin, dir, money string, firstPort int) (*Network, error) {
	n := &Network{File: file, bin: bin, dir: dir}
	terms := "name = \"outside-check\"\n[charter]\n"
	for key, value := range file.Charter {
		terms += fmt.Sprintf("%s = %d\n", key, value)
	}
	for name, text := range map[string]string{"terms.toml": terms + money, "idle.toml": idleWorkload, "hosts.txt": "127.0.0.1 both all\n"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
			return nil, err
		}
	}
	n.placeNodes(firstPort)
	for _, step := range []func() error{n.borrowKeys, n.assemble, n.initNodes} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return n, nil
}

// Run gives what one of the two programs printed.
func (n *Network) Run(program string, arguments ...string) (string, error) {
	var complaints bytes.Buffer
	command := exec.Command(filepath.Join(n.bin, program), arguments...)
	command.Dir, command.Stderr = n.dir, &complaints
	out, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s %s: %w: %s", program, arguments[0], err, &complaints)
	}
	return strings.TrimSpace(string(out)), err
}

// placeNodes gives the network a loopback address of its own, so that no other takes a node's port while it is down.
func (n *Network) placeNodes(firstPort int) {
	host := fmt.Sprintf("127.%d.%d.%d:", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
	for _, firm := range n.Firms {
		for i := range firm.validators + firm.watchers {
			port := firstPort + 2*len(n.Nodes)
			node := &Node{Name: fmt.Sprintf("%s-%d", firm.Name, i+1), Firm: firm.Name, Watcher: i >= firm.validators,
				API: fmt.Sprint(host, port), address: fmt.Sprint(host, port+1), number: len(n.Nodes), network: n}
			if node.Watcher {
				node.Name = fmt.Sprintf("%s-w%d", firm.Name, i+1-firm.validators)
			}
			node.folder = node.Name
			node.Indexed = node.Watcher || node.number%4 == 2
			firm.Nodes, n.Nodes = append(firm.Nodes, node), append(n.Nodes, node)
		}
	}
}

// borrowKeys takes the nodes' keys from a founding of the lab's, because `trellis-lab node` knows its peers by those.
func (n *Network) borrowKeys() error {
	if _, err := n.Run("trellis-lab", "plan", "--network", n.Path, "--workload", "idle.toml", "--hosts", "hosts.txt", "--out", "lab"); err != nil {
		return err
	}
	if _, err := n.Run("trellis-lab", "prepare", "--plan", "lab/plan.json", "--host", "0", "--data", "lab"); err != nil {
		return err
	}
	for _, node := range n.Nodes {
		if err := os.MkdirAll(node.path(""), 0o755); err != nil {
			return err
		}
		if err := os.Rename(filepath.Join(n.dir, "lab/trellis-lab-data", node.Name, "node.key"), node.path("node.key")); err != nil {
			return err
		}
	}
	return os.RemoveAll(filepath.Join(n.dir, "lab"))
}

func (n *Network) assemble() error {
	genesis := []string{"genesis", "terms.toml"}
	for _, firm := range n.Firms {
		arguments := []string{"firm", firm.Name, "--dir", firm.Name, "--trust", strings.Join(firm.Trusts, ","), "--need", strconv.Itoa(firm.Need)}
		for _, node := range firm.Nodes {
			arguments = append(arguments, map[bool]string{false: "--validator", true: "--watcher"}[node.Watcher], node.address)
		}
		if _, err := n.Run("trellis", arguments...); err != nil {
			return err
		}
		genesis = append(genesis, filepath.Join(firm.Name, firm.Name+".firm.json"))
	}
	out, err := n.Run("trellis", genesis...)
	if err != nil {
		return err
	}
	return n.Hash.UnmarshalText([]byte(out[strings.LastIndex(out, "\n")+1:]))
}

func (n *Network) initNodes() error {
	return Each(n.Nodes, func(node *Node) error {
		arguments := []string{"init", node.path(""), "--api", node.API}
		if node.Indexed {
			arguments = append(arguments, "--indexes")
		}
		if _, err := n.Run("trellis", arguments...); err != nil {
			return err
		}
		// The lab's nodes would otherwise offer a version that the shipped program cannot run.
		return errors.Join(node.reconfigure("# newest_protocol = 1", "newest_protocol = 4"), node.scheduleSnapshots())
	})
}

func (n *Node) scheduleSnapshots() error {
	if n.network.SnapshotEvery == 0 {
		return nil
	}
	return n.reconfigure("\nevery_ledgers = 8192", fmt.Sprint("\nevery_ledgers = ", n.network.SnapshotEvery))
}
