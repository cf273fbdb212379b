package command

import (
	"context"
	"maps"
	"os"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// This is how output reaches a command's callers, and what is kept for them.
//
// That a byte has been sent does not mean that it has arrived, so it is kept for a while longer. A caller that finds
// bytes gone is interrupted (rule 9), unless nobody had ever asked for them. A command runs far ahead of a caller
// that is slow or away. If it must wait all the same, that is time that it has lost.

const (
	// A command waits once it is window ahead of its slowest caller, and all of its
	// sandbox's together are mostAhead, or less on a small host.
	window    = 1 << 20
	mostAhead = 32 << 20
	// Output is kept this far back from what has been sent, or from its end if no caller is expected.
	replay = 8 << 20
	// A snapshot, unlike a pause, keeps no more of each output than snapshotReplay that has been sent, and snapshotOutput in all.
	snapshotReplay = 1 << 20
	snapshotOutput = 3 << 20
	// callerGrace is how long all output is kept for a caller that has gone, and firstCallerGrace for one who has yet to attach.
	callerGrace      = time.Minute
	firstCallerGrace = 3 * time.Second
	// A wait for a caller to take one event is lost time from slowCaller on, and a fault from stuckCaller on.
	slowCaller  = 20 * time.Millisecond
	stuckCaller = 4 * time.Second
)

// A reader is a caller's place in a command's two outputs.
type reader struct {
	offsets [2]uint64
	// owner is set for Exec. Its retry takes its place, as it may be stuck on a dead connection.
	owner bool
	// resumes is set for the retry of an Exec that had begun.
	resumes bool
	// fromNow skips the output so far. cut says that it has skipped some that it had asked for.
	fromNow, cut bool
	// leaves is set for one that takes only the first event, as it gives the command up.
	leaves bool
	// heard is when it attached, or last took an event.
	heard time.Time
}

// back returns the offset that is n before offset, or zero.
func back(offset, n uint64) uint64 { return offset - min(offset, n) }

func (c *command) offsetIn(o *output, r *reader) uint64 {
	if o == &c.outputs[0] {
		return r.offsets[0]
	}
	return r.offsets[1]
}

// needed returns the first offset of o that some caller, there or not, has yet to be sent.
func (c *command) needed(o *output) uint64 {
	needed := o.Sent
	for r := range c.readers {
		needed = min(needed, c.offsetIn(o, r))
	}
	return min(needed, o.end())
}

// unsent is how much of o is held for callers that are there, or are expected.
func (c *command) unsent(o *output) uint64 {
	if len(c.readers) == 0 && !time.Now().Before(c.awaited) {
		return 0
	}
	return back(o.end(), max(c.needed(o), o.kept.Start()))
}

// trim drops what lies too far back in o, and tells the spool what must still be sent.
func (c *command) trim(o *output) {
	o.kept.Want(c.needed(o))
	if from := o.end() - c.unsent(o); c.Followed {
		o.kept.DropBefore(back(from, replay))
	} else {
		o.dropUnwanted(back(from, replay))
	}
}

func (o *output) dropUnwanted(offset uint64) {
	o.Unwanted = max(o.Unwanted, offset)
	o.kept.DropBefore(offset)
}

// keepLast drops all but the last n bytes of each output.
func (c *command) keepLast(n uint64) {
	for i := range c.outputs {
		if o := &c.outputs[i]; c.Followed {
			o.kept.DropBefore(back(o.end(), n))
		} else {
			o.dropUnwanted(back(o.end(), n))
		}
	}
}

func (c *command) dropOutput() { c.keepLast(0) }

// tooFarAheadLocked reports whether o must wait for a caller. The limit leaves a pause room to save all that is unsent.
func (t *Table) tooFarAheadLocked(c *command, o *output) bool {
	if !c.running() && !c.filtered || c.unsent(o) < window {
		return false
	}
	if !c.Followed && !c.left && c.unsent(o) >= replay { // that caller may never come
		return true
	}
	var unsent uint64
	for _, other := range t.list {
		unsent += other.unsent(&other.outputs[0]) + other.unsent(&other.outputs[1])
	}
	return unsent >= min(mostAhead, uint64(t.host.streamMemory)/2)
}

// awaitCallerLocked waits while o is too far ahead, and charges the command for that.
func (t *Table) awaitCallerLocked(c *command, o *output, file *os.File) {
	began, charged, endCharge := time.Now(), stall.Own, func() {}
	defer func() { endCharge() }()
	for o.file == file && t.tooFarAheadLocked(c, o) {
		waited := time.Since(began)
		if waited >= stuckCaller && c.leaveStuckBehind(o) {
			continue
		}
		if waited >= stall.Tolerated/2 && c.leftAlone() && !c.MayReturn { // one that only polls would be back
			c.awaited = time.Time{}
			continue
		}
		cause, reason := stall.Queue, "its caller is slow to take its output"
		if c.Followed && len(c.readers) == 0 || waited >= stuckCaller {
			cause, reason = stall.Host, "its output could not be passed to its caller"
		}
		if cause != charged && waited >= slowCaller {
			endBefore := endCharge
			charged, endCharge = cause, c.account.Begin(cause, reason)
			endBefore()
		}
		// That caller may never hear, and another may await its work. After a cancel, any program could earn the mark by printing.
		if charged == stall.Host && waited > stall.Tolerated && !c.leftAlone() {
			t.markLocked(t.MarksFor(began, []uint32{c.session()}, reason))
		}
		// These times pass with no change to tell of it.
		ctx, cancel := context.WithTimeout(context.Background(), min(max(waited, slowCaller), stall.Tolerated/4))
		_ = t.waitLocked(ctx)
		cancel()
	}
}

// leaveStuckBehind stops waiting for callers that take nothing, if there is another. That may be their retry.
func (c *command) leaveStuckBehind(o *output) bool {
	stuck := func(r *reader) bool { return c.offsetIn(o, r) < o.end() && time.Since(r.heard) >= stuckCaller }
	before := len(c.readers)
	for r := range c.readers {
		if !stuck(r) {
			maps.DeleteFunc(c.readers, func(other *reader, _ bool) bool { return other != r && stuck(other) })
			break
		}
	}
	return len(c.readers) < before
}

// attach registers r, so that nothing that it has yet to be sent is dropped.
func (t *Table) attach(c *command, r *reader) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if c.readers == nil {
		c.readers = map[*reader]bool{}
	}
	for other := range c.readers {
		if other.owner && r.owner {
			delete(c.readers, other)
		}
	}
	if r.resumes {
		c.reviewInput()
	}
	if r.owner {
		c.cutAt = time.Time{}
	}
	c.readers[r], c.Followed, r.heard, c.left, c.leftAt = true, true, time.Now(), false, time.Time{}
	for i := range c.outputs {
		o := &c.outputs[i]
		if r.fromNow {
			r.offsets[i] = o.end()
		} else if r.offsets[i] < o.Unwanted && !r.owner {
			r.offsets[i], r.cut = o.Unwanted, true
		}
		o.Sent = max(o.Sent, min(r.offsets[i], o.end()))
		o.kept.Want(c.needed(o))
	}
	t.notifyLocked()
}

func (t *Table) detach(c *command, r *reader) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(c.readers, r)
	c.awaited, c.left = time.Now().Add(callerGrace), time.Since(c.leftAt) < stuckCaller
	if r.owner && len(c.readers) == 0 {
		c.cutAt = time.Now()
	}
	t.reviewCallersLocked(c)
}

// leave may come just before the detach of the caller that it speaks for.
func (t *Table) leave(c *command, mayReturn bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	c.left, c.leftAt, c.MayReturn = true, time.Now(), mayReturn
	t.reviewCallersLocked(c)
}

// leftAlone reports whether it has no caller, and the last has gone on purpose.
func (c *command) leftAlone() bool { return c.left && len(c.readers) == 0 }

func (t *Table) reviewCallersLocked(c *command) {
	if c.leftAlone() && !c.MayReturn && c.Exit == nil {
		c.Followed = false
	}
	for i := range c.outputs {
		c.outputs[i].kept.Want(c.needed(&c.outputs[i]))
	}
	if c.Exit != nil {
		t.tidyLocked()
	}
	t.notifyLocked()
}

// started returns r's first event.
func (t *Table) started(c *command, r *reader) *api.ExecEvent {
	t.mu.Lock()
	defer t.mu.Unlock()
	started := &api.Started{Command: c.Info.Command, Pid: c.Info.Pid, StdoutOffset: r.offsets[0], StderrOffset: r.offsets[1], Cut: r.cut}
	started.Gone = r.offsets[0] < c.outputs[0].kept.Start() || r.offsets[1] < c.outputs[1].kept.Start()
	started.Unsent = len(c.readers) > 0 && c.unsent(&c.outputs[0])+c.unsent(&c.outputs[1]) > 0
	if started.Stalled = proto.CloneOf(c.Exit.GetStalled()); c.Exit == nil {
		// It is interrupted if its end would be, as a caller with a timer of its own never hears that end.
		if reason := t.Sandbox.TakeServiceHarm(); reason != "" {
			t.harmLocked(reason)
		}
		started.Stalled = t.stalledLocked(c)
		if i := slices.IndexFunc(t.marks, func(m *Mark) bool { return !wasToldOnLeaving(m, t.list, c) }); i >= 0 {
			interrupt(started.Stalled, jobHarmed+t.marks[i].Reason)
		}
		if r.leaves && started.Stalled.Interrupted {
			c.leftToldNs = t.now()
		}
	}
	return &api.ExecEvent{Event: &api.ExecEvent_Started{Started: started}}
}

// follow sends a command's output from r's offsets on, and then its end.
func (t *Table) follow(ctx context.Context, c *command, r *reader, send func(*api.ExecEvent) error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	for {
		i, end := c.next(r.offsets)
		var err error
		switch o, at := &c.outputs[i], r.offsets[i]; {
		case at < o.kept.Start() && (c.Exit != nil || !r.owner):
			return outputLost(c, at)
		case at >= o.kept.Start() && at < o.end():
			err = t.sendOutputLocked(c, r, i, end, send)
		case c.Exit != nil:
			return t.sendEndLocked(c, r, send)
		default:
			if at < o.kept.Start() { // it only waits to say how the command ended
				delete(c.readers, r)
				c.awaited = time.Time{}
			}
			err = t.awaitProgramLocked(ctx)
		}
		if err != nil {
			return err
		}
	}
}

func outputLost(c *command, at uint64) error {
	failure := api.FailureOf(api.Errorf(api.Interrupted, "command %s has run, but its output from byte %d on is no longer kept", c.Info.Command, at))
	return api.Verdict(proto.CloneOf(c.Exit), failure)
}

// sendOutputLocked sends r's next event of output i, up to end, unless the spool has just dropped that.
func (t *Table) sendOutputLocked(c *command, r *reader, i int, end uint64, send func(*api.ExecEvent) error) (err error) {
	o, at := &c.outputs[i], r.offsets[i]
	data := func() []byte {
		t.mu.Unlock()
		defer t.mu.Lock()
		data := o.kept.Read(at)
		data = data[:min(uint64(len(data)), end-at)]
		if data != nil && i == 0 {
			err = send(&api.ExecEvent{Event: &api.ExecEvent_Stdout{Stdout: data}})
		} else if data != nil {
			err = send(&api.ExecEvent{Event: &api.ExecEvent_Stderr{Stderr: data}})
		}
		return data
	}()
	if err != nil {
		return err
	}
	c.readers[r], r.heard = true, time.Now() // it may have been left behind
	r.offsets[i] += uint64(len(data))
	o.Sent = max(o.Sent, r.offsets[i])
	o.kept.Want(c.needed(o))
	t.notifyLocked()
	return nil
}

func (t *Table) sendEndLocked(c *command, r *reader, send func(*api.ExecEvent) error) error {
	c.ToldNs = t.now()
	t.noteReportedLocked(c)
	t.setMarksLocked(slices.DeleteFunc(t.marks, c.hasTold))
	exit, failure := proto.CloneOf(c.Exit), c.Failure
	exit.WantedInput, exit.EndingUs = c.wantedInput, c.endingUs
	if failure == nil && r.cut {
		failure = api.FailureOf(api.Errorf(api.LimitExceeded,
			"command %s ended with exit code %d, but the start of its output is gone: only the last 8 MiB are kept until somebody attaches", c.Info.Command, exit.Code))
	}
	if failure != nil {
		return api.Verdict(exit, failure)
	}
	t.mu.Unlock()
	defer t.mu.Lock()
	return send(&api.ExecEvent{Event: &api.ExecEvent_Exit{Exit: exit}})
}
