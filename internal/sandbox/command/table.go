package command

import (
	"cmp"
	"context"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/spool"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/chunk"
)

// What a sandbox remembers for retries. A key outlives its command's result by
// far, so that a late retry gets an error and never a second run.
const (
	// The last keptKeys are kept, and all of the last keyLife on the sandbox's
	// clock, which stands still while it is paused.
	keptKeys = 4096
	keyLife  = 10 * time.Minute
	// maxOpenCommands bounds the daemon's descriptors that one sandbox can tie up.
	maxOpenCommands = 256
)

// A Table has a sandbox's commands and idempotency keys. It is the
// daemon's end of their pipes, and outlasts any one jail.
type Table struct {
	Config
	Numbers    Numbers
	Containers Containers
	Tally      Tally
	Resets     Resets
	host       *Host
	late       lateWork
	// resent is the last time that requests to services have lost. mu guards it.
	resent span
	// waitingBodies is its part of the Host's.
	waitingBodies atomic.Int64
	// turns and loosening are for inTurn.
	turns     chan struct{}
	loosening atomic.Bool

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
	marks      []*Mark // none of them ever changes
	run        *Run    // nil when parked
	forks      forkCounts
	debt       debt
	// earlier has the sandbox's losses that Stalls does not count, and reported those of all its losses that callers have been told.
	earlier, reported losses
	// suspicions has the reason of each Suspect that has not been withdrawn.
	suspicions []*string
	// told has when each file call was last told of marks, and is not saved.
	told map[uint64]telling
	// toldPorts is what a PortWatch has last reported, and is not saved.
	toldPorts portNews
	// hoardedAt is when a fork was last refused while it was near its own limit, or had most of the host's threads.
	hoardedAt time.Time
	// earlierKills and earlierRefusals are what LimitsMet counts of earlier jails.
	earlierKills, earlierRefusals uint64
	// disconnects counts the jails that it has outlasted.
	disconnects int
	// While held, no pipe is read or written, and exits wait in deferred.
	pipesStopped bool
	deferred     []exit
	// transfers counts the reads, writes and closes of pipes that are under way. A capture waits for them.
	// stirred says that there were some when the table was last held.
	transfers int
	stirred   bool
	// results is the table's part of Host.results.
	results int
	tidying *time.Timer
	// denied is why the last wake failed, if no other will be tried unasked, or why the sandbox is stuck.
	denied error
	// overdue is for FailWaitsAfter.
	overdue error
}

type exit struct {
	pid    int
	status unix.WaitStatus
	used   jail.Usage
}

type command struct {
	*CommandState
	outputs [2]output
	input   *os.File
	// pending is its input from fed on. Stdin.Pending is set only in a saved state.
	pending *spool.Buffer
	fed     uint64
	feeding bool
	// fedAt is when it was last left with no input to come, and wantedInput says that it ended long after that.
	fedAt       time.Time
	wantedInput bool
	// relievedAt is when input last arrived while it had none.
	relievedAt time.Time
	readers    map[*reader]bool
	// awaited is until when output is kept for a caller that is not there.
	awaited time.Time
	// left says that its last caller has gone on purpose, which one last said at leftAt.
	left   bool
	leftAt time.Time
	// leftToldNs is when a caller that was leaving was last told that it is interrupted, or zero.
	leftToldNs int64
	// cutAt is when the call that started it was cut off, until that is repeated.
	cutAt    time.Time
	order    order
	oomKills uint64 // the jail's count when the command began in it
	// earlierCPU is what it had used before it was restored in that jail.
	earlierCPU time.Duration
	// refusedForks is the jail's count of those, as last read before then.
	refusedForks uint64
	// timer is for its deadline, and then for its ending.
	timer   *time.Timer
	account *stall.Account // nil once it has ended
	// lastHeard is how much of its time it had had when its ending last showed life.
	lastHeard time.Duration
	// While it is ending: filtered says that a filter is at work on its output, and lastCall that only what its pipes hold is awaited.
	filtered, lastCall bool
	// inputPipe is the inode of its input, if that has been closed.
	inputPipe uint64
	forgotten bool
	// Once it has ended on this host: covers is the sandbox's losses until then, and endingUs is as in api.Exit.
	covers   losses
	endingUs *int64
}

// newCommand moves state's input and output to the spool, and so may wait for the disk.
func (t *Table) newCommand(state *CommandState) *command {
	pool := t.host.spool
	c := &command{CommandState: state, order: state.takeOrder(), pending: pool.NewBuffer(0), fedAt: time.Now()}
	c.pending.Fill(c.Stdin.Pending)
	c.Stdin.Pending = nil
	for i, saved := range []*OutputState{state.Stdout, state.Stderr} {
		o := &c.outputs[i]
		o.OutputState, o.kept = saved, pool.NewBuffer(saved.Start)
		o.kept.Want(o.Sent)
		o.kept.Fill(o.Data)
		o.keepTail(nil)
		o.withheld = pool.NewBuffer(back(o.Withheld, uint64(len(o.WithheldTail))))
		o.withheld.Fill(o.WithheldTail)
		o.WithheldTail = nil
	}
	switch {
	case c.Awaited && c.Followed:
		c.awaited = time.Now().Add(callerGrace)
	case c.Awaited:
		c.awaited = time.Now().Add(firstCallerGrace)
	}
	return c
}

// running reports whether its first process has yet to end.
func (c *command) running() bool { return c.Exit == nil && c.Ending == nil }

// open reports whether the command runs, or something that it left behind holds its output.
func (c *command) open() bool { return c.Exit == nil || c.Stdout.Stream != 0 || c.Stderr.Stream != 0 }

// NewTable returns one that is held until Connect. It takes saved, which may be nil. A child takes none of the keys for its own.
func (h *Host) NewTable(cfg Config, saved *CommandTable, child bool) *Table {
	t := &Table{Config: cfg, host: h, pipesStopped: true, lastStream: saved.GetLastStream(), marks: saved.GetMarks(), claimed: map[uint64]bool{}}
	t.debt.owed = time.Duration(saved.GetOwedNs())
	t.earlier = saved.GetUnreported().losses()
	t.Containers.table, t.Containers.ended = t, saved.GetEndedContainers()
	t.Numbers.restore(saved, t.ID)
	t.Resets.restore(saved, child)
	t.turns = make(chan struct{}, pipeTurns)
	t.log = commandLog{encoded: saved.GetLog(), dropped: saved.GetLogDropped()}
	if t.agedAt = t.now(); !child && saved != nil {
		t.keys, t.oldKeys, t.agedAt = saved.Keys, min(int(saved.OldKeys), len(saved.Keys)), saved.AgedAtNs
		t.earlierKills, t.earlierRefusals = saved.OomKills, saved.RefusedForks
	} else {
		t.keys = saved.KeysFor(cfg.ID)
	}
	for _, state := range saved.GetCommands() {
		restoreTotals(state.Exit.GetStalled())
		state.Keyed = state.Keyed && !child
		left := state.Awaited && !state.Followed && !state.Background
		state.Followed = state.Followed || !state.Background && !left
		if child {
			// Whether a job has ended just before the snapshot or just after must make no difference to one who waits for it.
			spent := state.Exit != nil && (!state.Background || state.ToldNs != 0)
			if spent && state.Stdout.Stream == 0 && state.Stderr.Stream == 0 {
				continue
			}
			state.Followed, state.Awaited, state.MayReturn = false, false, false
			for _, o := range []*OutputState{state.Stdout, state.Stderr} {
				if spent {
					o.Start, o.Data = o.end(), nil
				}
				o.Unwanted = o.Start
			}
		}
		c := t.newCommand(state)
		c.left, t.list = left || state.MayReturn, append(t.list, c)
	}
	return t
}

func (t *Table) now() int64 { return t.Sandbox.Now() }

func (t *Table) notifyLocked() {
	if t.changed != nil {
		close(t.changed)
		t.changed = nil
	}
}

// waitLocked gives up mu until the table changes or ctx ends.
func (t *Table) waitLocked(ctx context.Context) error {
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

// SetDenied ends the calls that wait for a command, since nothing else would.
func (t *Table) SetDenied(err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.denied = err
	t.notifyLocked()
}

// WhyDenied returns what SetDenied was last given.
func (t *Table) WhyDenied() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.denied
}

// awaitProgramLocked is waitLocked for a change that only the sandbox's programs can make.
func (t *Table) awaitProgramLocked(ctx context.Context) error {
	if err := cmp.Or(t.Sandbox.LostMemory(), t.denied, t.overdue); err != nil {
		return err
	}
	return t.waitLocked(ctx)
}

// Once is Sandbox.Inside for a change: f is skipped if it has succeeded under this key before.
func (t *Table) Once(ctx context.Context, key string, f func(*Run) error) error {
	return t.Sandbox.Inside(ctx, func(r *Run) error { return t.once(ctx, key, func() error { return f(r) }) })
}

// once runs f, unless it has succeeded under this key before. An empty key is always new.
func (t *Table) once(ctx context.Context, key string, f func() error) (err error) {
	if key == "" {
		if err = f(); err == nil {
			t.Numbers.give(ctx, t.Level)
		}
		return err
	}
	hash := hashKey(key)
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.claimed[hash] {
		if err := t.waitLocked(ctx); err != nil {
			return err
		}
	}
	if slices.Contains(t.keys, hash) {
		t.Numbers.recallLocked(ctx, t.keys, hash)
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
		t.Numbers.rememberLocked(hash, t.Numbers.give(ctx, t.Level))
	}
	t.notifyLocked()
	return err
}

func hashKey(key string) uint64 {
	sum := chunk.Sum([]byte(key))
	return le.Uint64(sum[:])
}

// knows reports whether a call has succeeded under this key.
func (t *Table) knows(key string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Contains(t.keys, hashKey(key))
}

func (t *Table) ageKeysLocked() {
	if now := t.now(); now-t.agedAt > int64(keyLife) {
		aged := min(t.oldKeys, max(0, len(t.keys)-keptKeys))
		t.keys = slices.Concat(shellKeysOf(t.keys[:aged]), t.keys[aged:])
		t.oldKeys, t.agedAt = len(t.keys), now
	}
}

// find returns the latest command with that id, or nil.
func (t *Table) find(id string) *command {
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
func (t *Table) add(c *command) {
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
	t.applyWeightLocked()
}

// serveLocked starts moving a command's bytes, and watching its deadline.
func (t *Table) serveLocked(c *command) {
	for i := range c.outputs {
		if o := &c.outputs[i]; o.file != nil {
			go t.pump(c, o, o.file)
		}
	}
	t.feedLocked(c)
	t.openAccountLocked(c)
	switch {
	case c.Exit != nil:
	case c.Ending != nil:
		c.lastHeard = t.usedLocked(c)
		t.watchEndingLocked(c)
	case c.Failure != nil:
		go t.kill(c)
	case c.DeadlineNs != 0 && c.timer == nil:
		t.watchDeadlineLocked(c)
	}
}

// HearExits returns the next jail's OnExit. That can still be under way when its jail has been
// disconnected, with the death of a process that we have captured and that will live on.
func (t *Table) HearExits() jail.OnExit {
	t.mu.Lock()
	defer t.mu.Unlock()
	before := t.disconnects
	return func(pid int, status unix.WaitStatus, used jail.Usage) {
		defer panics.Recover(t.Sandbox.LoseTo)
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.disconnects != before {
			return
		}
		t.reviewExitLocked(pid)
		t.deferred = append(t.deferred, exit{pid, status, used})
		if !t.pipesStopped {
			t.settleLocked()
		}
	}
}

// settleLocked begins the ending of the commands whose first process has exited.
func (t *Table) settleLocked() {
	for _, e := range t.deferred {
		i := slices.IndexFunc(t.list, func(c *command) bool { return c.running() && int(c.session()) == e.pid })
		// A death that the sandbox's own end brought about is no result.
		if i >= 0 && t.Life.Err() == nil && t.Sandbox.LostMemory() == nil {
			t.beginEndingLocked(t.list[i], e.status, e.used)
		}
	}
	t.deferred = nil
}

// killedCode is the exit code of a process that was killed, and of a shell that passes that on.
const killedCode = 128 + int32(unix.SIGKILL)

// kills counts the processes of the present jail that were killed for memory. The caller holds mu.
func (t *Table) kills() uint64 {
	if t.run == nil {
		return 0
	}
	return t.run.Limiter.Kills()
}

// killsDuring counts those since c began, in any jail. The caller holds mu.
func (t *Table) killsDuring(c *command) uint32 {
	return c.EarlierOomKills + uint32(max(t.kills(), c.oomKills)-c.oomKills)
}

// FailWaitsAfter is for a hold with no end in sight. From that long on, until undo is called, a call that has to wait for
// the sandbox's programs ends with err. They lose nothing by that.
func (t *Table) FailWaitsAfter(patience time.Duration, err error) (undo func()) {
	undone := false
	timer := time.AfterFunc(patience, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if !undone {
			t.overdue = err
			t.notifyLocked()
		}
	})
	return func() {
		timer.Stop()
		t.mu.Lock()
		defer t.mu.Unlock()
		undone, t.overdue = true, nil
	}
}
