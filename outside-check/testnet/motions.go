package testnet

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"os"
	"path/filepath"

	"trellis/outside-check/protocol"
)

// Motion is the file of `trellis trust plan --out`.
type Motion struct {
	network *Network
	path    string
}

// Draft plans a motion of the firm's at the first node.
func (n *Network) Draft(name string, firm *Firm, change ...string) (Motion, error) {
	m := Motion{n, filepath.Join(n.dir, name+".json")}
	_, err := n.Run("trellis", append([]string{"trust", "plan", "--firm", firm.Name, "--node", "http://" + n.Nodes[0].API, "--out", m.path}, change...)...)
	return m, err
}

// Sign adds every firm's admin key, and gives the file.
func (m Motion) Sign() ([]byte, error) {
	for _, firm := range m.network.Firms {
		if _, err := m.network.Run("trellis", "trust", "sign", m.path, "--key", firm.Name+"/admin.key"); err != nil {
			return nil, err
		}
	}
	return os.ReadFile(m.path)
}

// Pass signs the motion, and returns when it is in force.
func (m Motion) Pass() error {
	if _, err := m.Sign(); err != nil {
		return err
	}
	_, err := m.network.Run("trellis", "trust", "propose", "--edit", m.path, "--node", "http://"+m.network.Nodes[0].API, "--wait-s", "120")
	return err
}

// Rewrite changes the text of a motion that nobody has signed, to make one that `trust plan` would refuse.
func (m Motion) Rewrite(old, new string) error { return replaceIn(m.path, old, new) }

// AdminSecret reads the firm's key file, which has the seed in hexadecimal.
func (n *Network) AdminSecret(firm *Firm) (ed25519.PrivateKey, error) {
	var seed protocol.Hash
	text, err := os.ReadFile(filepath.Join(n.dir, firm.Name, "admin.key"))
	if err == nil {
		err = seed.UnmarshalText(bytes.TrimSpace(text))
	}
	return ed25519.NewKeyFromSeed(seed[:]), err
}

// AdminKey is the public half, in hexadecimal.
func (n *Network) AdminKey(firm *Firm) (string, error) {
	var public struct{ Admin string }
	text, err := os.ReadFile(filepath.Join(n.dir, firm.Name, firm.Name+".firm.json"))
	if err == nil {
		err = json.Unmarshal(text, &public)
	}
	return public.Admin, err
}
