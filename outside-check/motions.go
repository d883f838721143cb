package main

import (
	"errors"

	"trellis/outside-check/testnet"
)

// passMotions has all the firms sign three. One adds an asset. One for the charter is signed before that, and sent only after
// it. The third asks for a version of the protocol that no node can run. Their firms make no other edit until after the rushes.
func (s *storm) passMotions() error {
	firms := s.network.Firms
	const charter = "max_ledger_bytes=16777216"
	keptBack, err := s.network.Draft("kept-back", firms[0], "--charter", charter)
	if err != nil {
		return err
	}
	issuer, err := s.network.AdminKey(firms[0])
	if err != nil {
		return err
	}
	asset, err := s.network.Draft("asset", firms[len(firms)-2], "--add-asset", "EUR", "--decimals", "2", "--issuer", issuer)
	if err != nil {
		return err
	}
	if err := asset.Pass(); err != nil {
		return err
	}
	if err := s.awaitAll("a new asset"); err != nil {
		return err
	}
	upgrade, err := s.network.Draft("upgrade", firms[1], "--charter", charter)
	if err != nil {
		return err
	}
	if err := upgrade.Rewrite(`"protocol": 4`, `"protocol": 5`); err != nil {
		return err
	}
	return errors.Join(s.sendMotion(keptBack, s.network.Nodes), s.sendMotion(upgrade, s.network.Nodes[:1]))
}

func (s *storm) sendMotion(motion testnet.Motion, nodes []*testnet.Node) error {
	signed, err := motion.Sign()
	if err != nil {
		return err
	}
	return testnet.Each(nodes, func(n *testnet.Node) error { s.clients.SendEdit(n, signed, patience); return nil })
}
