package protocol

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strings"
)

// ownKeysProtocol is the version from which the rules of this file hold.
const ownKeysProtocol = 3

// The y of each point of small order, in each of its encodings.
var smallOrder = []string{
	"00" + strings.Repeat("00", 31), "01" + strings.Repeat("00", 31),
	"ec" + strings.Repeat("ff", 30) + "7f", "ed" + strings.Repeat("ff", 30) + "7f", "ee" + strings.Repeat("ff", 30) + "7f",
	"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
	"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
}

func (p *Payment) hasAnybodysKey() bool {
	keys := slices.Clone(p.Signers)
	for _, output := range p.Outputs {
		keys = append(keys, output.Owner)
	}
	if p.format() == actionFormat && p.Action().Act.Append != nil {
		for _, step := range p.Action().Act.Append.Steps {
			if step.Initiate == nil {
				continue
			}
			for _, move := range step.Initiate.Moves {
				if move.To.Address != nil {
					keys = append(keys, *move.To.Address)
				}
			}
		}
	}
	return slices.ContainsFunc(keys, func(key Key) bool {
		key[31] &= 0x7f
		return slices.Contains(smallOrder, hex.EncodeToString(key[:]))
	})
}

func (o *Opening) isForOtherHolder() bool {
	const reserving = "firstkey"
	own := H("account-tag", o.Mandate.Key)
	return bytes.HasPrefix(o.Origin.Tag[4:], []byte(reserving)) && !bytes.Equal(o.Origin.Tag[12:], own[12:])
}

// An account must be silent for this many milliseconds after a notice, and the notice lasts as long again.
const noticeTime = 30 * 24 * 60 * 60 * 1000

// actingAdmins gives the admins among these signers, if they may act for an account.
func (m *TrustMap) actingAdmins(signers []Key) (admins []Key) {
	for _, firm := range m.Firms {
		if slices.Contains(signers, firm.Admin) {
			admins = append(admins, firm.Admin)
		}
	}
	if len(admins) < 2 || !m.adminsHoldAQuorum(admins) {
		return nil
	}
	return admins
}

func (a *account) noticeID() Hash { return H("account-notice", a.basis(len(a.log))) }

// lacksNoKey says whether acting admins are all that an action needs: it is a notice, or a recovery that one allows.
func (a *account) lacksNoKey(p *Payment, closeTime uint64) bool {
	hasNotice := a.isLive(a.noticeID(), closeTime)
	if next := p.Action().Act.Append; next != nil {
		isEmpty := bytes.Equal(Encode(*next), Encode(Append{Basis: a.basis(len(a.log))}))
		return isEmpty && !hasNotice && len(p.Inputs)+len(p.Outputs)+len(p.Changes) == 0
	}
	return hasNotice && a.entries[a.noticeID()].expiry-noticeTime <= closeTime
}
