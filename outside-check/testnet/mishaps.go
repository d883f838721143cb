package testnet

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"trellis/outside-check/record"
)

// Archiving gives the firms whose nodes have archives. They are only the first ten, so that a large network fits on one disk.
func (n *Network) Archiving() []*Firm { return n.Firms[:min(10, len(n.Firms))] }

// Equip gives a node that is not running a wall clock that SetClock can change, and its archive.
func (n *Node) Equip() error {
	libraries, _ := filepath.Glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
	if len(libraries) == 0 {
		return errors.New("wrong clocks need libfaketime; install the package faketime")
	}
	n.environment = []string{"LD_PRELOAD=" + libraries[0], "FAKETIME_TIMESTAMP_FILE=" + n.path("clock"), "FAKETIME_CACHE_DURATION=1",
		"FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_DISABLE_SHM=1", "NO_FAKE_STAT=1"}
	if !slices.ContainsFunc(n.network.Archiving(), func(f *Firm) bool { return f.Name == n.Firm }) {
		return n.SetClock(0)
	}
	return errors.Join(n.SetClock(0), os.Mkdir(n.Archive(), 0o755), n.Configure("location", `"archive"`), n.Configure("every_s", 2))
}

func (n *Node) Data() string    { return n.path("data") }
func (n *Node) Archive() string { return n.path("archive") }

// Configure gives a value to the setting of node.toml, or to the comment that shows it, for the next start.
func (n *Node) Configure(key string, value any) error {
	text, err := os.ReadFile(n.path("node.toml"))
	line := regexp.MustCompile(`\n(# )?` + key + ` = .*`).Find(text)
	if line == nil {
		return errors.Join(err, fmt.Errorf("node.toml has no %s", key))
	}
	return n.reconfigure(string(line), fmt.Sprintf("\n%s = %v", key, value))
}

// SetClock takes effect within a second or two, also on a running node.
func (n *Node) SetClock(ahead time.Duration) error {
	err := os.WriteFile(n.path("clock.new"), fmt.Appendf(nil, "%+d\n", int(ahead.Seconds())), 0o644)
	return errors.Join(err, os.Rename(n.path("clock.new"), n.path("clock")))
}

func (n *Node) HasEnded() bool {
	select {
	case <-n.ended:
		return n.process != nil
	default:
		return false
	}
}

// AwaitEnd gives the node this long to end by itself, and then kills it.
func (n *Node) AwaitEnd(of string, limit time.Duration) *record.Outcome {
	select {
	case <-n.ended:
	case <-time.After(limit):
	}
	process := n.process
	n.Kill() // Its error is that the node has ended by itself.
	log, _ := os.ReadFile(n.path("log"))
	return &record.Outcome{Of: of, Node: n.Name, Code: process.ProcessState.ExitCode(), Said: string(log[max(0, len(log)-600):])}
}

// Stop is the orderly way, in which the node first brings its archive up to date.
func (n *Node) Stop() error {
	err := n.process.Process.Signal(syscall.SIGTERM)
	if end := n.AwaitEnd("", time.Minute); end.Code != 0 {
		return errors.Join(err, fmt.Errorf("it did not stop in good order: %s", end.Said))
	}
	return err
}

func (n *Node) command(of string, arguments ...string) *record.Outcome {
	out, err := n.network.Run("trellis", arguments...)
	outcome, exit := &record.Outcome{Of: of, Node: n.Name, Said: out}, &exec.ExitError{}
	if err != nil {
		errors.As(err, &exit)
		outcome.Code, outcome.Said = exit.ExitCode(), out+err.Error()
	}
	return outcome
}

func (n *Node) AuditArchive(of string) *record.Outcome {
	return n.command(of, "audit", n.Archive(), "--json", "--network", n.network.Hash.String())
}

// RestoreFrom drops all of a stopped node's data but its vote journal, and rebuilds it from that node's archive.
func (n *Node) RestoreFrom(source *Node) *record.Outcome {
	os.RemoveAll(n.path("data/index"))
	for _, path := range Files(n.Data(), "store/") {
		if !strings.HasPrefix(filepath.Base(path), "votes-") {
			os.Remove(path)
		}
	}
	return n.command(record.OfRestore, "archive", "restore", n.path("node.toml"), "--from", source.Archive())
}

// Init does what docs/operating/lost-disk.md forbids: it records in an empty folder that the key has never voted.
func (n *Node) Init() error { return n.initFrom("genesis.json") }

// InitElsewhere gives the node the data folder that it would have in another network with the same firms.
func (n *Node) InitElsewhere() error { return n.initFrom("other-genesis.json") }

func (n *Node) initFrom(genesis string) error {
	if err := errors.Join(n.Wipe(), os.Rename(n.path("node.toml"), n.path("kept.toml"))); err != nil {
		return err
	}
	_, err := n.network.Run("trellis", "init", n.path(""), "--genesis", genesis)
	return errors.Join(err, os.Rename(n.path("kept.toml"), n.path("node.toml")))
}

// FoundAnother makes the genesis for InitElsewhere.
func (n *Network) FoundAnother() error {
	arguments := []string{"genesis", "terms.toml", "--out", "other-genesis.json"}
	for _, firm := range n.Firms {
		arguments = append(arguments, filepath.Join(firm.Name, firm.Name+".firm.json"))
	}
	if err := replaceIn(filepath.Join(n.dir, "terms.toml"), "outside-check", "another"); err != nil {
		return err
	}
	_, err := n.Run("trellis", arguments...)
	return err
}

// Twin copies a stopped node, key and votes included, as if to a second machine.
func (n *Node) Twin() (*Node, error) {
	host, _, _ := strings.Cut(n.API, ":")
	twin := &Node{Name: n.Name + "-twin", Firm: n.Firm, folder: n.folder + "-twin", number: n.number, network: n.network}
	// No network is drawn an address in 127.0.
	elsewhere := "127.0" + host[strings.LastIndex(host[:strings.LastIndex(host, ".")], "."):]
	twin.API = strings.Replace(n.API, host, elsewhere, 1)
	return twin, errors.Join(Copy(n.path(""), twin.path("")), twin.reconfigure(n.API, twin.API),
		twin.reconfigure(`# listen = "0.0.0.0:7400"`, fmt.Sprintf("listen = %q", strings.Replace(n.address, host, elsewhere, 1))))
}

// Copy puts a copy of a folder's contents into another. It keeps sparse files sparse.
func Copy(from, to string) error {
	if out, err := exec.Command("cp", "-aT", from, to).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

// MountDisk moves a stopped node's data to a file system of its own, and UnmountDisk moves it back. They need root.
func (n *Node) MountDisk() error {
	if err := errors.Join(os.Rename(n.Data(), n.path("moved")), os.Mkdir(n.Data(), 0o755), syscall.Mount("trellis", n.Data(), "tmpfs", 0, "size=1g")); err != nil {
		return err
	}
	return errors.Join(Copy(n.path("moved"), n.Data()), os.RemoveAll(n.path("moved")))
}

func (n *Node) UnmountDisk() error {
	if err := errors.Join(Copy(n.Data(), n.path("moved")), syscall.Unmount(n.Data(), syscall.MNT_DETACH)); err != nil {
		return err
	}
	return errors.Join(os.Remove(n.Data()), os.Rename(n.path("moved"), n.Data()))
}

// FillDisk shrinks that file system to what is in use, and 64 KiB more.
func (n *Node) FillDisk() (err error) {
	for range 10 { // It cannot shrink below what has been written meanwhile.
		var disk syscall.Statfs_t
		if err = syscall.Statfs(n.Data(), &disk); err == nil {
			err = syscall.Mount("", n.Data(), "", syscall.MS_REMOUNT, fmt.Sprint("nr_blocks=", disk.Blocks-disk.Bfree+16))
		}
		if err == nil {
			break
		}
	}
	return err
}

// Files lists those that are not empty, and whose path within the folder begins with the prefix.
func Files(folder, prefix string) (paths []string) {
	filepath.Walk(folder, func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() && info.Size() > 0 && strings.HasPrefix(path, folder+"/"+prefix) {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

// The ways of damage.
const Flip, Truncate, Delete = "flip", "truncate", "delete"

// Damage spares the zeros at a file's end, where nothing has been written yet.
func Damage(path, how string, random *rand.Rand) error {
	bytes, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // A running node has replaced it.
	}
	written := len(strings.TrimRight(string(bytes), "\x00"))
	switch {
	case err != nil || written == 0:
		return err
	case how == Delete:
		return os.Remove(path)
	case how == Truncate:
		return os.Truncate(path, int64(random.IntN(written)))
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	for i := 0; i < 3 && err == nil; i++ {
		at := random.IntN(written)
		_, err = file.WriteAt([]byte{bytes[at] ^ 1<<random.IntN(8)}, int64(at))
	}
	return errors.Join(err, file.Close())
}
