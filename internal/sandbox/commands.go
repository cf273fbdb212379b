package sandbox

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/chunk"
)

// What a sandbox remembers for retries. A key outlives its command's result by
// far, so that a late retry gets an error and never a second run.
const (
	// The last keptKeys are kept, and all of the last keyLife on the sandbox's
	// clock, which stands still while it is paused.
	keptKeys    = 4096
	keyLife     = 10 * time.Minute
	keptResults = 64
	// Finished commands' output is kept up to keptOutput while it is fresh or has
	// not been sent, and up to keptSentOutput after that and in snapshots.
	keptOutput     = 32 << 20
	keptSentOutput = 128 << 10
	freshFor       = 30 * time.Second
	// maxOpenCommands bounds the daemon's descriptors that one sandbox can tie up.
	maxOpenCommands = 256
)

// commands is a sandbox's table of commands and idempotency keys. It is the
// daemon's end of their pipes, and outlasts any one jail.
type commands struct {
	sandbox *Sandbox

	mu      sync.Mutex
	changed chan struct{} // closed at the next change, if anybody waits
	list    []*command
	keys    []uint64
	// The first oldKeys of them were there at agedAt.
	oldKeys    int
	agedAt     int64
	claimed    map[uint64]bool // keys of calls in progress
	lastStream uint64
	log        commandLog
	jail       *jail.Jail // nil when parked
	// disconnects counts the jails that it has outlasted.
	disconnects int
	// While held, no pipe is read or written, and exits wait in deferred.
	held     bool
	deferred []exit
	tidying  *time.Timer
	// denied is why the last wake failed, if no other will be tried unasked.
	denied error
}

type exit struct {
	pid    int
	status unix.WaitStatus
}

type command struct {
	*CommandState
	outputs  [2]output
	input    *os.File
	feeding  bool
	readers  map[*reader]bool
	awaited  time.Time // until when output is kept for a caller that has gone
	oomKills uint64    // the jail's count when the command began in it
	timeout  *time.Timer
	account  *stall.Account // nil once it has ended
}

func newCommand(state *CommandState) *command {
	c := &command{CommandState: state}
	c.outputs[0].OutputState, c.outputs[1].OutputState = state.Stdout, state.Stderr
	if c.Keyed && !c.Background {
		c.awaited = time.Now().Add(callerGrace)
	}
	return c
}

// open reports whether the command runs, or something that it left behind holds its output.
func (c *command) open() bool { return c.Exit == nil || c.Stdout.Stream != 0 || c.Stderr.Stream != 0 }

func newCommands(s *Sandbox, saved *CommandTable, child bool) *commands {
	t := &commands{sandbox: s, held: true, lastStream: saved.GetLastStream(), claimed: map[uint64]bool{}}
	t.log = commandLog{encoded: saved.GetLog(), dropped: saved.GetLogDropped()}
	if t.agedAt = t.now(); !child && saved != nil {
		t.keys, t.oldKeys, t.agedAt = saved.Keys, min(int(saved.OldKeys), len(saved.Keys)), saved.AgedAtNs
	}
	for _, state := range saved.GetCommands() {
		state.Keyed = state.Keyed && !child
		c := newCommand(state)
		if child && c.Exit != nil {
			c.dropOutput()
		}
		if !child || c.open() {
			t.list = append(t.list, c)
		}
	}
	return t
}

func (t *commands) now() int64 { return int64(t.sandbox.clocks().Monotonic) }

func (t *commands) notifyLocked() {
	if t.changed != nil {
		close(t.changed)
		t.changed = nil
	}
}

// waitLocked gives up mu until the table changes or ctx ends.
func (t *commands) waitLocked(ctx context.Context) error {
	if t.changed == nil {
		t.changed = make(chan struct{})
	}
	changed := t.changed
	t.mu.Unlock()
	defer t.mu.Lock()
	select {
	case <-changed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// setDenied ends the calls that wait for a command, since nothing else would.
func (t *commands) setDenied(err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.denied = err
	t.notifyLocked()
}

// awaitProgramLocked is waitLocked for a change that only the sandbox's programs can make.
func (t *commands) awaitProgramLocked(ctx context.Context) error {
	if t.denied != nil {
		return t.denied
	}
	return t.waitLocked(ctx)
}

// once runs f, unless it has succeeded under this key before. An empty key is always new.
func (t *commands) once(ctx context.Context, key string, f func() error) (err error) {
	if key == "" {
		return f()
	}
	sum := chunk.Sum([]byte(key))
	hash := le.Uint64(sum[:])
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.claimed[hash] {
		if err := t.waitLocked(ctx); err != nil {
			return err
		}
	}
	if slices.Contains(t.keys, hash) {
		return nil
	}
	t.claimed[hash] = true
	t.mu.Unlock()
	err = f()
	t.mu.Lock()
	delete(t.claimed, hash)
	if err == nil {
		t.ageKeysLocked()
		t.keys = append(t.keys, hash)
	}
	t.notifyLocked()
	return err
}

func (t *commands) ageKeysLocked() {
	if now := t.now(); now-t.agedAt > int64(keyLife) {
		t.keys = slices.Clone(t.keys[min(t.oldKeys, max(0, len(t.keys)-keptKeys)):])
		t.oldKeys, t.agedAt = len(t.keys), now
	}
}

// find returns the latest command with that id, or nil.
func (t *commands) find(id string) *command {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range slices.Backward(t.list) {
		if c.Info.Command == id {
			return c
		}
	}
	return nil
}

// add enters a command that has just started.
func (t *commands) add(c *command) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range c.outputs {
		if o := &c.outputs[i]; o.file != nil {
			t.lastStream++
			o.Stream = t.lastStream
		}
	}
	if c.Info.Pty {
		c.Stdin.Stream = c.Stdout.Stream
	} else if c.input != nil {
		t.lastStream++
		c.Stdin.Stream = t.lastStream
	}
	t.list = append(t.list, c)
	t.serveLocked(c)
}

// serveLocked starts moving a command's bytes, and watching its deadline.
func (t *commands) serveLocked(c *command) {
	for i := range c.outputs {
		if o := &c.outputs[i]; o.file != nil {
			go t.pump(c, o, o.file)
		}
	}
	t.feedLocked(c)
	t.openAccountLocked(c)
	switch {
	case c.Exit != nil:
	case c.Failure != nil:
		go t.kill(c)
	case c.DeadlineNs != 0 && c.timeout == nil:
		t.watchDeadlineLocked(c)
	}
}

// condemnLocked has a running command killed, for a reason that its callers get as an error.
func (t *commands) condemnLocked(c *command, kind api.Failure_Kind, message string) {
	if c.Exit == nil && c.Failure == nil {
		c.Failure = &api.Failure{Kind: kind, Message: message}
		go t.kill(c)
	}
}

func (t *commands) kill(c *command) {
	s := t.sandbox
	err := s.call(context.Background(), func(ctx context.Context) error {
		return s.inside(ctx, func(r *run) error { return t.signal(ctx, r, c, unix.SIGKILL) })
	})
	if err != nil && s.Parked() {
		s.wakeSoon() // which goes on trying; serveLocked then calls us again
	}
}

// signal signals a command's process group, unless the command has ended.
func (t *commands) signal(ctx context.Context, r *run, c *command, signal unix.Signal) error {
	t.mu.Lock()
	ended, pid := c.Exit != nil, int(c.Info.Pid)
	t.mu.Unlock()
	if ended {
		return nil
	}
	if err := r.jail.Signal(ctx, -pid, signal); !errors.Is(err, unix.ESRCH) {
		return err
	}
	return nil
}

// hearExits returns the next jail's OnExit. That can still be under way when its jail has been
// disconnected, with the death of a process that we have captured and that will live on.
func (t *commands) hearExits() func(pid int, status unix.WaitStatus) {
	t.mu.Lock()
	defer t.mu.Unlock()
	before := t.disconnects
	return func(pid int, status unix.WaitStatus) {
		defer panics.Recover(t.sandbox.loseTo)
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.disconnects != before {
			return
		}
		t.deferred = append(t.deferred, exit{pid, status})
		if !t.held {
			t.settleLocked()
		}
	}
}

// settleLocked ends the commands whose first process has exited.
func (t *commands) settleLocked() {
	for _, e := range t.deferred {
		i := slices.IndexFunc(t.list, func(c *command) bool { return c.Exit == nil && int(c.Info.Pid) == e.pid })
		// A death that the sandbox's own end brought about is no result.
		if i >= 0 && t.sandbox.life.Err() == nil {
			t.endLocked(t.list[i], e.status)
		}
	}
	t.deferred = nil
}

func (t *commands) endLocked(c *command, status unix.WaitStatus) {
	for i := range c.outputs {
		t.drainLocked(c, &c.outputs[i])
	}
	c.EndedNs = t.now()
	c.Exit = &api.Exit{Code: int32(status.ExitStatus()), Timing: &api.Timing{RunUs: (c.EndedNs - c.StartedNs) / 1000}}
	if status.Signaled() {
		c.Exit.Signal = int32(status.Signal())
		c.Exit.Code = 128 + c.Exit.Signal
	}
	c.Exit.Stalled = c.stalled()
	c.stopTiming()
	c.Exit.OomKills = t.killsDuring(c)
	// With any other code the victim was some other process, or the command got over its death.
	if c.Failure == nil && c.Exit.OomKills > 0 && c.Exit.Code == killedCode {
		c.Failure = t.sandbox.outOfMemory()
	}
	c.Exit.Hint = t.sandbox.hintFor(c.CommandState)
	if c.Entry != nil {
		t.log.add(c.logEntry())
		c.Entry = nil
	}
	c.Info = &api.CommandInfo{Command: c.Info.Command, Pid: c.Info.Pid, Pty: c.Info.Pty}
	c.closeInput()
	for i := range c.outputs {
		c.closeIfSpent(&c.outputs[i])
	}
	t.tidyLocked()
	t.notifyLocked()
}

// killedCode is the exit code of a process that was killed, and of a shell that passes that on.
const killedCode = 128 + int32(unix.SIGKILL)

// kills counts the processes of the present jail that were killed for memory. The caller holds mu.
func (t *commands) kills() uint64 {
	if t.jail == nil {
		return 0
	}
	return t.jail.Cgroup().OOMKills() + t.sandbox.limitKills.Load()
}

// killsDuring counts those since c began, in any jail. The caller holds mu.
func (t *commands) killsDuring(c *command) uint32 {
	return c.EarlierOomKills + uint32(max(t.kills(), c.oomKills)-c.oomKills)
}

// tidyLocked forgets old results, and looks again later if fresh ones are large.
func (t *commands) tidyLocked() {
	results, all, stale, now := 0, 0, 0, t.now()
	for i, c := range slices.Backward(t.list) {
		if c.Exit == nil || len(c.readers) > 0 {
			continue
		}
		results++
		size := len(c.Stdout.Data) + len(c.Stderr.Data)
		old := c.allSent() && now-c.EndedNs > int64(freshFor)
		switch {
		case results > keptResults && !c.open() && (c.allSent() || results > 16*keptResults):
			t.list = slices.Delete(t.list, i, i+1)
		case all+size > keptOutput || old && stale+size > keptSentOutput:
			c.dropOutput()
		case old:
			all, stale = all+size, stale+size
		default:
			all += size
		}
	}
	if all > keptSentOutput && t.tidying == nil && slices.ContainsFunc(t.list, func(c *command) bool { return now-c.EndedNs <= int64(freshFor) }) {
		t.tidying = time.AfterFunc(freshFor, func() {
			defer panics.Recover(t.sandbox.loseTo)
			t.mu.Lock()
			defer t.mu.Unlock()
			t.tidying = nil
			t.tidyLocked()
		})
	}
}
