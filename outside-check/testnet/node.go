package testnet

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"trellis/outside-check/record"
)

// Node runs as `trellis-lab node`, which is the shipped node with delayed links, a disk that loses what was not synced,
// and faults on request. It ends when this program does, since that closes its standard input.
type Node struct {
	Name, Firm, API  string
	Watcher, Indexed bool

	address, folder string
	number          int
	// It runs as `trellis node`, since the lab does not know its key. It can only be killed and paused.
	shipped     bool
	bin         string
	environment []string
	network     *Network
	process     *exec.Cmd
	input       io.Writer
	ended       chan struct{}
}

// Each does something to all the nodes at once.
func Each(nodes []*Node, do func(*Node) error) error {
	var all sync.WaitGroup
	errs := make([]error, len(nodes))
	for i, node := range nodes {
		all.Add(1)
		go func() {
			defer all.Done()
			if err := do(node); err != nil {
				errs[i] = fmt.Errorf("%s: %w", node.Name, err)
			}
		}()
	}
	all.Wait()
	return errors.Join(errs...)
}

func (n *Node) path(name string) string { return filepath.Join(n.network.dir, n.Firm, n.folder, name) }

func (n *Node) Start() error {
	log, err := os.OpenFile(n.path("log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	process, ended := exec.Command(filepath.Join(n.network.bin, "trellis-lab"), "node", "--volatile-disk",
		"--config", n.path("node.toml"), "--network", n.network.Path), make(chan struct{})
	if n.shipped {
		process = exec.Command(n.program(), "node", n.path("node.toml"))
		process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	}
	process.Stderr, process.Env = log, append(os.Environ(), n.environment...)
	if n.input, err = process.StdinPipe(); err != nil {
		return err
	}
	if err := process.Start(); err != nil {
		return err
	}
	n.process, n.ended = process, ended
	go func() { process.Wait(); close(ended) }()
	return nil
}

// Kill fails if the node has ended by itself.
func (n *Node) Kill() error {
	process := n.process
	if n.process = nil; process == nil {
		return nil
	}
	process.Process.Kill()
	<-n.ended
	if process.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
		return fmt.Errorf("it ended by itself with %s; see %s", process.ProcessState, n.path("log"))
	}
	return nil
}

func (n *Node) Pause() error  { return n.process.Process.Signal(syscall.SIGSTOP) }
func (n *Node) Resume() error { return n.process.Process.Signal(syscall.SIGCONT) }

// Conditions replace those given before; docs/lab.md lists them.
type Conditions map[string]any

// TakesConditions is false for a node whose key has been replaced.
func (n *Node) TakesConditions() bool { return !n.shipped }

func (n *Node) Set(conditions Conditions) error {
	if !n.TakesConditions() {
		return errors.New("it runs as the shipped program, which cannot be cut off or made to lie")
	}
	return json.NewEncoder(n.input).Encode(conditions)
}

// CutOff leaves a node only the others of its side.
func CutOff(side []*Node, oneWay bool) Conditions {
	var numbers []int
	for _, node := range side {
		numbers = append(numbers, node.number)
	}
	return Conditions{"cuts": []any{map[string]any{"side": numbers, "one_way": oneWay}}}
}

// BackUp copies the data folder of a running node, which is frozen meanwhile.
func (n *Node) BackUp() error {
	if err := errors.Join(os.RemoveAll(n.path("backup")), n.Pause()); err != nil {
		return err
	}
	time.Sleep(50 * time.Millisecond) // for its threads to stop
	return errors.Join(os.CopyFS(n.path("backup"), os.DirFS(n.path("data"))), n.Resume())
}

func (n *Node) Wipe() error { return os.RemoveAll(n.path("data")) }

func (n *Node) Restore() error {
	return errors.Join(n.Wipe(), os.Rename(n.path("backup"), n.path("data")))
}

// Audit asks how many ledgers a dead node has on its disk. It reads a copy, so that it cannot mend anything.
func (n *Node) Audit() (*record.Disk, error) {
	defer os.RemoveAll(n.path("audited"))
	if err := os.CopyFS(n.path("audited"), os.DirFS(n.path("data"))); err != nil {
		return nil, err
	}
	out, err := n.network.Run("trellis", "audit", n.path("audited"), "--json", "--network", n.network.Hash.String())
	disk := &record.Disk{Node: n.Name, At: record.Now()}
	if err = errors.Join(err, json.Unmarshal([]byte(out), disk)); err != nil {
		disk.Said = out + err.Error()
	}
	return disk, nil
}
