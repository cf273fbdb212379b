// Package record is the file that a fault run leaves: one JSON line for each
// call that a client made, each fault, and each sign of life from inside a
// sandbox. The checker reads nothing else.
package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// Kind says what an Op is.
type Kind string

// Calls to one sandbox.
const (
	Step     Kind = "step"    // a command that changes heap and files, and reports them
	Look     Kind = "look"    // a command that only reports
	Hog      Kind = "hog"     // a command that fills memory, holds it and verifies it
	Command  Kind = "command" // one of the main job's, which knows the right answer
	Scored   Kind = "scored"  // a command whose outcome a trainer would score; Want says what that is when nothing disturbs it
	Write    Kind = "write"
	Commands Kind = "commands"
	Snapshot Kind = "snapshot"
	Rollback Kind = "rollback"
	Pause    Kind = "pause"
	Park     Kind = "park"
	Resume   Kind = "resume"
	Destroy  Kind = "destroy"
)

// Other calls.
const (
	Fork    Kind = "fork"    // of the image, if it names no snapshot
	Abandon Kind = "abandon" // a fork that its caller gave up undecided
	Delete  Kind = "delete"
	Census  Kind = "census" // lists the run's sandboxes and snapshots
	Collect Kind = "collect"
	Evict   Kind = "evict"
	Fsck    Kind = "fsck"
	Status  Kind = "status"
)

// What is not a call.
const (
	Begin    Kind = "begin" // Bytes is what the store held before the run
	Finish   Kind = "finish"
	Fault    Kind = "fault"
	Shortage Kind = "shortage" // a time in which a host, or the whole cluster, is known to have no room for Count sandboxes
	Failover Kind = "failover" // from a host's death until one of its sandboxes answered elsewhere
	Instance Kind = "instance" // one running copy of a sandbox, from its first heartbeat to its last
	Job      Kind = "job"      // a run of the main job, which compared Count answers with its model
	Verdict  Kind = "verdict"  // something that the main job counted as failed or wrong
)

// Op is one line of the record. A call's retries with one key are one Op.
type Op struct {
	Kind  Kind      `json:"kind"`
	Start time.Time `json:"start,omitzero"`
	End   time.Time `json:"end,omitzero"`

	// What was sent.
	Sandbox    string `json:"sandbox,omitempty"`
	Generation uint64 `json:"generation,omitempty"`
	// Token is unique to the call. A step's writes derive from it, and forks and snapshots carry it as a label.
	Token    string `json:"token,omitempty"`
	Snapshot string `json:"snapshot,omitempty"` // to fork, roll back to or delete; or the one taken
	// State is the chain that the client believes it is snapshotting. The checker verifies that.
	State string `json:"state,omitempty"`
	Count int    `json:"count,omitempty"`
	Host  string `json:"host,omitempty"`
	// Script is the main job's command, or the path that it writes.
	Script string `json:"script,omitempty"`
	// Want is how a scored command ends when it is left alone.
	Want *Outcome `json:"want,omitempty"`
	// Followed says of a fork that nobody but one caller will pause or resume its children, so their hosts are known.
	Followed bool `json:"followed,omitempty"`

	// What came back.
	Error   string `json:"error,omitempty"` // the name of an api.Failure_Kind
	Message string `json:"message,omitempty"`
	// Named is the snapshot that a SANDBOX_LOST said the sandbox would return to.
	Named    string            `json:"named,omitempty"`
	Answered uint64            `json:"answered,omitempty"` // the generation in the answer
	IDs      []string          `json:"ids,omitempty"`
	Hosts    map[string]string `json:"hosts,omitempty"` // of a fork's children, by id
	Exit     int32             `json:"exit,omitempty"`
	Output   string            `json:"output,omitempty"`
	// Interrupted says that a command was. The other fields have what it gave, which is judged like any answer.
	Interrupted bool `json:"interrupted,omitempty"`
	// Stalled is the time that a command is said to have lost.
	Stalled time.Duration `json:"stalled,omitempty"`
	// Timing is where a resume's time went, for whoever looks into a slow one.
	Timing string `json:"timing,omitempty"`
	// Listed maps the ids in a census to their tokens.
	Listed map[string]string `json:"listed,omitempty"`
	Broken []string          `json:"broken,omitempty"` // missing or damaged
	Leaked []string          `json:"leaked,omitempty"`
	Bytes  uint64            `json:"bytes,omitempty"`
	Limit  uint64            `json:"limit,omitempty"`

	// Lossy says that a fault may cost a host its sandboxes.
	Lossy bool `json:"lossy,omitempty"`
	// Timed says that a fault is a host's failure from its Start on, so what it loses must come back in time.
	Timed bool `json:"timed,omitempty"`
}

// An Outcome is what a trainer would score.
type Outcome struct {
	// Error is set for a command that passes a limit of its own. The rest is then not compared.
	Error  string `json:"error,omitempty"`
	Exit   int32  `json:"exit,omitempty"`
	Output string `json:"output,omitempty"`
	// OwnTimer says that the command runs under timeout(1), which no host can stop.
	OwnTimer bool `json:"own_timer,omitempty"`
	// Unaffected says that it needs nothing that the faults around it break.
	Unaffected bool `json:"unaffected,omitempty"`
}

// Failure kinds that the checker tells apart.
const (
	Refused      = "REFUSED"
	Unavailable  = "UNAVAILABLE"
	Lost         = "SANDBOX_LOST"
	NotFound     = "NOT_FOUND"
	Invalid      = "INVALID"
	Corrupt      = "CORRUPT"
	OutOfMemory  = "OUT_OF_MEMORY"
	Uncapturable = "UNCAPTURABLE"
	// These are the caller's own: it stopped waiting, as at a preemption; or it found an answer wrong.
	GivenUp = "GIVEN_UP"
	Wrong   = "WRONG"
)

func (o Op) String() string {
	const clock = "15:04:05.000"
	start, end := o.Start.Format(clock), o.End.Format(clock)
	o.Start, o.End, o.Listed = time.Time{}, time.Time{}, nil
	text, _ := json.Marshal(o) // it has no field that can fail
	return fmt.Sprintf("%s-%s %s", start, end, text)
}

var epoch = time.Now()

// Now is the wall clock as it would be had it never been set since the program began.
func Now() time.Time { return epoch.Add(time.Since(epoch)).Round(0) }

// Drift is how far the wall clock has been set since the program began.
func Drift() time.Duration {
	now := time.Now()
	return now.Round(0).Sub(epoch.Round(0)) - now.Sub(epoch)
}

// Writer appends to a record. It is safe for concurrent use.
type Writer struct {
	mu   sync.Mutex
	file *os.File
	err  error
}

// Create starts a record.
func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	return &Writer{file: file}, err
}

// Add writes op, which ends now unless it says otherwise, and returns it. Close reports any failure.
func (w *Writer) Add(op Op) Op {
	if op.End.IsZero() {
		op.End = Now()
	}
	if op.Start.IsZero() {
		op.Start = op.End
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.err = json.NewEncoder(w.file).Encode(op)
	}
	return op
}

// Close ends the record.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.file.Close())
}

// Read returns a whole record.
func Read(path string) ([]Op, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	var ops []Op
	for lines := json.NewDecoder(file); ; {
		var op Op
		if err := lines.Decode(&op); errors.Is(err, io.EOF) {
			return ops, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, len(ops)+1, err)
		}
		ops = append(ops, op)
	}
}
