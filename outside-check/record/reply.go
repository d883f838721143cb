package record

import (
	"encoding/json"

	"trellis/outside-check/protocol"
)

// Reply has the fields of an answer, of an error, and of the replies that say how far a node is.
type Reply struct {
	AsOf *uint64 `json:"as_of"`

	ID          protocol.Hash
	Status      string
	Ledger      uint64
	FirstOutput uint64 `json:"first_output"`
	Rejection   protocol.Rejection
	Reason      string

	Code  string
	Retry bool

	Header, Tip *protocol.Header
	Stage       string
	// The ranges of ledgers that a snapshot let the node skip, and that it has yet to fetch.
	Lacks []json.RawMessage

	Slot *struct {
		// The slot from which a node that has lost its votes could be told to vote anyway.
		Override uint64 `json:"override_amnesia_from"`
	}

	// In a line from /v1/submissions.
	Answer, Error *Reply
}

func (r Reply) Final() bool {
	return r.Status == "confirmed" || r.Status == "rejected" || r.Status == "expired"
}

// Reply is empty where the node sent no JSON. Its AsOf is taken from wherever the node put it.
func (e *Exchange) Reply() (reply Reply, err error) {
	if e.JSON != nil {
		err = json.Unmarshal(e.JSON, &reply)
	}
	switch {
	case reply.Answer != nil:
		reply = *reply.Answer
	case reply.Error != nil:
		reply = *reply.Error
	case reply.Tip != nil:
		reply.AsOf = &reply.Tip.Sequence
	case reply.AsOf == nil:
		reply.AsOf = e.AsOf
	}
	return reply, err
}
