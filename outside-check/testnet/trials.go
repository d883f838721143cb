package testnet

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"trellis/outside-check/protocol"
)

// Path is that of a file in the node's folder.
func (n *Node) Path(name string) string { return n.path(name) }

// Address is where the trust map tells peers to dial.
func (n *Node) Address() string { return n.address }

// Secret is what a thief of the node's folder would have.
func (n *Node) Secret() (ed25519.PrivateKey, error) {
	var seed protocol.Hash
	text, err := os.ReadFile(n.path("node.key"))
	if err == nil {
		err = seed.UnmarshalText([]byte(strings.TrimSpace(string(text))))
	}
	return ed25519.NewKeyFromSeed(seed[:]), err
}

// Ship makes the node run as the `trellis node` of this folder from its next start. With no folder, it runs as the lab's.
func (n *Node) Ship(bin string) { n.shipped, n.bin = bin != "", bin }

// SetEnvironment takes effect at the next start.
func (n *Node) SetEnvironment(variables ...string) { n.environment = variables }

// Reload has the node read its tokens again.
func (n *Node) Reload() error { return n.process.Process.Signal(syscall.SIGHUP) }

func (n *Node) program() string {
	if n.bin != "" {
		return filepath.Join(n.bin, "trellis")
	}
	return filepath.Join(n.network.bin, "trellis")
}
