// Package record is what a run leaves behind: all that clients sent and got back, and what was done to the nodes.
package record

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"trellis/outside-check/protocol"
)

// Micros is a time on the clock that the clients, the faults and the nodes share: microseconds since 1970.
type Micros int64

func Now() Micros { return Micros(time.Now().UnixMicro()) }

// Exchange is a request and its reply, or one line of a reply that has many.
type Exchange struct {
	Node         string
	Began, Ended Micros
	Path         string
	// The payment's bytes, for a submission.
	Sent []byte `json:",omitempty"`
	// The HTTP status, or 0 if no reply came.
	Status int
	// The header Trellis-As-Of.
	AsOf *uint64 `json:",omitempty"`
	// A reply is kept as JSON or as bytes. Of a raw ledger that the record has already, only the digest is kept.
	JSON   json.RawMessage `json:",omitempty"`
	Bytes  []byte          `json:",omitempty"`
	Digest *protocol.Hash  `json:",omitempty"`
	// Made after the load, to collect the chain. Its as_of may lie beyond the last ledger collected.
	Closing bool `json:",omitempty"`
	// Made on a connection that never says which payments are retries.
	Silent bool `json:",omitempty"`
	// One order of a gateway's POST /v1/orders, under the path of its single route.
	InBulk bool `json:",omitempty"`
}

func Digest(raw []byte) protocol.Hash { return protocol.HashBytes("outside-check", raw) }

// Fault had taken hold by From, and had not begun to end before Until. Began is before anything was done.
type Fault struct {
	Kind               string
	Nodes              []string
	Began, From, Until Micros
	// A cut at whose nodes clients waited all through, and which lasted until they had been answered.
	Attended bool `json:",omitempty"`
}

// The kinds of fault. Every kill loses what the node had not synced.
const (
	Kill, Pause, OldDisk, EmptyDisk, PowerLoss = "kill", "pause", "old_disk", "empty_disk", "power_loss"
	Cut, OneWayCut, Lossy                      = "cut", "one_way_cut", "lossy"
	NewKey, Demotion, Rush                     = "new_key", "demotion", "rush"
	// A rush whose clients never mark a retry; and the moment for which a node is frozen while its folder is copied.
	SilentRush, BackUp = "silent_rush", "back_up"
	// A node runs on under its old key. By From, every other node had the ledger that retired it.
	RetiredKey = "retired_key"
	// No fault: one payment is sent to this node of a network that has been idle.
	Rest = "rest"
	// No fault of its own: every validator of this watcher's firm is down.
	Alone = "alone"
	// Followed by the way of lying.
	Lie = "lie_"
	// The mishaps. Rot is followed by the way of damage and the files.
	FullDisk, Rot, WrongClock, Leap    = "full_disk", "rot_", "wrong_clock", "leap"
	LostArchive, Restored, WrongFolder = "lost_archive", "restored", "wrong_folder"
	// These two count as lies, by docs/safety.md.
	Twin, Override = Lie + "twin", Lie + "override"
)

// LinksClosed is how long after an edit the key that it retired has no links: the five seconds of docs/operating/keys.md, and two
// for a busy machine.
const LinksClosed = 7 * time.Second

// Rested is how long a network must have closed no ledger to count as idle: docs/protocol.md gives a rest a
// quarter of the lifetime, which is 5 s here.
const Rested = 2 * time.Second

// Disk is what `trellis audit` made of a node's folder after a loss of power.
type Disk struct {
	Node    string
	At      Micros
	Sound   bool
	Ledgers uint64
	Said    string
}

// Outcome is how a node or a command ended, and its last words. Code is -1 if it was killed or did not end.
type Outcome struct {
	Of, Node string
	Code     int
	Said     string
}

// What an outcome is of.
const (
	// A node whose disk is full; one that was started on a folder that is not its own; and one that had no cause to end.
	OfFullDisk, OfWrongFolder, OfNoCause = "a full disk", "a wrong folder", "no cause"
	// `trellis audit` of an archive, and `trellis archive restore`.
	OfSoundArchive, OfDamagedArchive, OfRestore = "the audit of a sound archive", "the audit of a damaged archive", "a restore"
	// Said lists what a node wrote to an empty folder that stood in for its archive.
	OfEmptyArchive = "an archive without its mark"
)

// Submission is a request to /v1/submissions whose reply came whole. Lines has each line's index.
type Submission struct {
	Node     string
	Ended    Micros
	Payments int
	Lines    []int
}

// Setup names the network. Its hash is the one printed at the founding, not a node's word.
type Setup struct {
	Network protocol.Hash
	Indexed []string
	// How long a request may wait at a node that is cut off.
	CutOffWithin time.Duration
	// What the founding asked for, or 0 if it left that to the default.
	LedgerMs uint64
	// The run had the second schedule of faults.
	Mishaps bool `json:",omitempty"`
	// Its clients had accounts, as in every run under protocol 2.
	Accounts bool `json:",omitempty"`
}

type Record struct {
	Setup       Setup
	Exchanges   []Exchange
	Faults      []Fault
	Disks       []Disk
	Submissions []Submission
	Outcomes    []Outcome
	// What had not happened two minutes after a fault ended.
	Overdue []string
}

// Entry is one line of a record's file, with one field set.
type Entry struct {
	Setup      *Setup      `json:",omitempty"`
	Exchange   *Exchange   `json:",omitempty"`
	Fault      *Fault      `json:",omitempty"`
	Disk       *Disk       `json:",omitempty"`
	Submission *Submission `json:",omitempty"`
	Outcome    *Outcome    `json:",omitempty"`
	Overdue    string      `json:",omitempty"`
}

// Writer makes a file of gzipped lines of JSON.
type Writer struct {
	lock sync.Mutex
	file *os.File
	zip  *gzip.Writer
	err  error
}

func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	zip, err := gzip.NewWriterLevel(file, gzip.BestSpeed)
	return &Writer{file: file, zip: zip}, err
}

// Add keeps its first error for Close.
func (w *Writer) Add(entry Entry) {
	line, err := json.Marshal(entry)
	w.lock.Lock()
	defer w.lock.Unlock()
	if err == nil {
		_, err = w.zip.Write(append(line, '\n'))
	}
	if w.err == nil {
		w.err = err
	}
}

func (w *Writer) Close() error {
	w.lock.Lock()
	defer w.lock.Unlock()
	return errors.Join(w.err, w.zip.Close(), w.file.Close())
}

func Read(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	for r, lines := (&Record{}), json.NewDecoder(zip); ; {
		var entry Entry
		switch err := lines.Decode(&entry); {
		case err == io.EOF:
			return r, nil
		case err != nil:
			return nil, err
		case entry.Setup != nil:
			r.Setup = *entry.Setup
		case entry.Exchange != nil:
			r.Exchanges = append(r.Exchanges, *entry.Exchange)
		case entry.Fault != nil:
			r.Faults = append(r.Faults, *entry.Fault)
		case entry.Disk != nil:
			r.Disks = append(r.Disks, *entry.Disk)
		case entry.Submission != nil:
			r.Submissions = append(r.Submissions, *entry.Submission)
		case entry.Outcome != nil:
			r.Outcomes = append(r.Outcomes, *entry.Outcome)
		default:
			r.Overdue = append(r.Overdue, entry.Overdue)
		}
	}
}
