package protocol

// Evidence is section 11: two things that no honest validator could both have signed.
type Evidence struct {
	Statements *struct{ A, B Envelope }
	Seals      *struct{ A, B SealedHeader }
}

func (Evidence) isChoice() {}

type SealedHeader struct {
	Header Header
	Seal   Signed
}

type Envelope struct {
	Node      Key
	Slot      uint64
	Lead      uint8
	Serial    uint32
	Statement Statement
	Signature Signature
}

type Ballot struct {
	Round uint32
	Value Hash
}

type Statement struct {
	Request         *struct{ Round, LockedIn uint32 }
	Prepare, Commit *Ballot
	Accept, Attest  *Hash
}

func (Statement) isChoice() {}

// Convicts gives the liar and the slot, if the evidence holds.
func (e Evidence) Convicts(network Hash) (liar Key, slot uint64, holds bool) {
	if pair := e.Seals; pair != nil {
		a, b := pair.A, pair.B
		return a.Seal.Signer, a.Header.Sequence, a.Seal.Signer == b.Seal.Signer && a.Header.Sequence == b.Header.Sequence &&
			a.Header != b.Header && a.isSigned(network) && b.isSigned(network)
	}
	a, b := e.Statements.A, e.Statements.B
	differ := string(Encode(a.Statement)) != string(Encode(b.Statement))
	clash := a.Lead == b.Lead && a.Serial == b.Serial || a.Statement.clashes(b.Statement) || b.Statement.clashes(a.Statement)
	return a.Node, a.Slot, a.Node == b.Node && a.Slot == b.Slot && differ && clash && a.isSigned(network) && b.isSigned(network)
}

func (s SealedHeader) isSigned(network Hash) bool {
	return Verify(s.Seal.Signer, H("seal", network, s.Header.Sequence, s.Header.Hash()), s.Seal.Signature)
}

func (e Envelope) isSigned(network Hash) bool {
	return Verify(e.Node, H("statement", network, e.Node, e.Slot, e.Lead, e.Serial, e.Statement), e.Signature)
}

// clashes is for two statements that differ.
func (a Statement) clashes(b Statement) bool {
	sameRound := func(a, b *Ballot) bool { return a != nil && b != nil && a.Round == b.Round }
	if a.Request != nil {
		return b.Request != nil && a.Request.Round == b.Request.Round ||
			b.Commit != nil && a.Request.LockedIn < b.Commit.Round && b.Commit.Round < a.Request.Round
	}
	return sameRound(a.Prepare, b.Prepare) || sameRound(a.Commit, b.Commit) || a.Accept != nil && b.Accept != nil ||
		a.Attest != nil && b.Attest != nil
}
