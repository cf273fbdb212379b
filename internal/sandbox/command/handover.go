package command

import (
	"cmp"
	"context"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/sandbox/hostend"
	"github.com/forkyard/forkyard/internal/sandbox/spool"
)

// This is how the command table takes part in a capture, and moves from one jail to the next.

// StopPipes stops all new use of the pipes, until StartPipes or Connect.
func (t *Table) StopPipes() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.pipesStopped, t.stirred = true, t.transfers > 0
}

// StartPipes undoes StopPipes.
func (t *Table) StartPipes() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.pipesStopped = false
	t.settleLocked()
	for _, c := range slices.Clone(t.list) { // an end tidies the list
		if c.Ending != nil {
			t.endIfOverLocked(c)
		}
	}
	t.notifyLocked()
}

// transferPatience is how long a capture waits for transfers. With the programs frozen, only a slow disk holds one up.
const transferPatience = time.Minute

// Settle waits until no pipe of a held table is in use. The sandbox must be frozen or parked: a program may hold up a transfer until then.
func (t *Table) Settle(ctx context.Context) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.awaitTransfersLocked(ctx)
}

func (t *Table) awaitTransfersLocked(ctx context.Context) error {
	patient, cancel := context.WithTimeout(ctx, transferPatience)
	defer cancel()
	for t.settleLocked(); t.transfers > 0; {
		if err := t.waitLocked(patient); err != nil {
			return cmp.Or(ctx.Err(), api.Errorf(api.Unavailable, "a transfer of a command's input or output has not ended"))
		}
	}
	return nil
}

// Save is Settle, and returns a copy of the table. leaves says that it is for a pause, and not for a snapshot.
func (t *Table) Save(ctx context.Context, leaves bool) (*CommandTable, error) {
	saved, parts, err := t.describe(ctx, leaves)
	if err != nil {
		return nil, err
	}
	// What has yet to be passed on comes first. What has been sent may be left out, oldest first, and refuses no capture.
	room := uint64(t.host.streamMemory)
	for i := range parts {
		part := &parts[i]
		size := min(room, back(part.end, max(part.worthFrom, part.unsentFrom, part.buffer.Start())))
		if err := budget.Spend(ctx, int(size)); err != nil {
			return nil, err
		}
		part.from, room = part.end-size, room-size
	}
	for i := range parts {
		part := &parts[i]
		size := uint64(budget.TrySpend(ctx, int(min(room, back(part.from, max(part.worthFrom, part.buffer.Start()))))))
		part.from, room = part.from-size, room-size
	}
	for _, part := range parts {
		part.put(part.buffer.Copy(part.from, part.end))
	}
	return saved, nil
}

// A savedPart is the end of one stream, on its way into a saved table.
type savedPart struct {
	buffer                           *spool.Buffer
	worthFrom, unsentFrom, from, end uint64
	put                              func([]byte)
}

// describe returns the table without its streams' bytes, and where those are: latest first, but last what nobody has asked for.
func (t *Table) describe(ctx context.Context, leaves bool) (saved *CommandTable, parts []savedPart, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := t.awaitTransfersLocked(ctx); err != nil {
		return nil, nil, err
	}
	t.reviewHarmLocked()
	saved = &CommandTable{
		Owner: t.ID, Keys: slices.Clone(t.keys), OldKeys: uint64(t.oldKeys), AgedAtNs: t.agedAt, LastStream: t.lastStream,
		Log: t.log.encoded, LogDropped: t.log.dropped, Marks: slices.Clone(t.marks), OwedNs: int64(t.debt.left(t.now())),
		SavedAtUnixNs: time.Now().UnixNano(), Unreported: t.unreportedLocked(), Calls: t.Numbers.last.Load(),
	}
	saved.OomKills, saved.RefusedForks = t.limitsMetLocked()
	saved.ForkResets = t.Resets.toSave(t.Level)
	for _, ended := range t.Containers.ended {
		saved.EndedContainers = append(saved.EndedContainers, proto.CloneOf(ended))
	}
	var unfollowed []savedPart
	turnRoom := savedTurns
	now, staleRoom := t.now(), uint64(keptStaleOutput)
	for _, c := range slices.Backward(t.list) {
		state := proto.CloneOf(c.CommandState)
		if !c.stale(now) && len(c.order) > 1 && len(c.order) <= turnRoom {
			state.Turns, turnRoom = c.order.encode(), turnRoom-len(c.order)
		}
		state.Awaited = len(c.readers) > 0 || time.Now().Before(c.awaited)
		state.MayReturn = c.leftAlone() && c.MayReturn
		if c.Exit == nil {
			state.Stalled = c.stalledToSave()
			state.EarlierOomKills = t.killsDuring(c)
		}
		if unfed := c.unfed(); unfed > 0 {
			parts = append(parts, savedPart{buffer: c.pending, worthFrom: c.fed, end: c.pending.End(), put: func(data []byte) {
				if uint64(len(data)) == unfed {
					state.Stdin.Pending = data
				} else if state.Stdin.Closing = false; state.Failure == nil {
					state.Failure = &api.Failure{Kind: api.Interrupted, Message: inputLost}
				}
			}})
		}
		for i, copied := range []*OutputState{state.Stdout, state.Stderr} {
			o := &c.outputs[i]
			if o.Withheld > 0 {
				parts = append(parts, savedPart{buffer: o.withheld, end: o.Withheld, put: func(tail []byte) {
					copied.WithheldTail = tail
					state.checkTail(copied, tail)
				}})
			}
			part := savedPart{buffer: o.kept, unsentFrom: c.needed(o), end: o.end()}
			// Callers come back for what a pause has saved. A snapshot is for forks and rollbacks, which they do not follow.
			if !leaves || c.stale(now) {
				sent, all := uint64(snapshotReplay), uint64(snapshotOutput)
				if c.Exit != nil {
					sent = min(staleRoom, back(o.Sent, o.kept.Start()))
					staleRoom -= sent
				}
				if !c.Followed { // such as a server's log, which every fork would carry
					all = snapshotReplay
					copied.Unwanted = max(copied.Unwanted, back(o.end(), all))
				}
				part.worthFrom = max(back(o.Sent, sent), back(o.end(), all))
			}
			part.put = func(data []byte) { copied.Start, copied.Data = part.end-uint64(len(data)), data }
			if c.Followed {
				parts = append(parts, part)
			} else {
				unfollowed = append(unfollowed, part)
			}
		}
		saved.Commands = append(saved.Commands, state)
	}
	slices.Reverse(saved.Commands)
	return saved, append(parts, unfollowed...), nil
}

// Streams returns the daemon's ends of all pipes and terminals.
func (t *Table) Streams() map[uint64]*os.File {
	t.mu.Lock()
	defer t.mu.Unlock()
	streams := map[uint64]*os.File{}
	for _, c := range t.list {
		for _, o := range c.outputs {
			if o.file != nil {
				streams[o.Stream] = o.file
			}
		}
		if c.input != nil {
			streams[c.Stdin.Stream] = c.input
		}
	}
	return streams
}

// Flowing reports whether bytes would move if the table were not held, or may have since it was.
func (t *Table) Flowing() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.stirred || slices.ContainsFunc(t.list, func(c *command) bool {
		return c.Ending != nil || c.feeding && hostend.Ready(c.input, unix.POLLOUT) || hostend.Ready(c.outputs[0].file, unix.POLLIN) || hostend.Ready(c.outputs[1].file, unix.POLLIN)
	})
}

// Connect takes over the streams of a jail in which the commands were restored, and releases the table.
func (t *Table) Connect(r *Run, streams map[uint64]*os.File) (err error) {
	for id, f := range streams {
		if streams[id], err = hostend.Adopt(f); err != nil {
			for _, f := range streams {
				closeFile(f)
			}
			return err
		}
	}
	t.mu.Lock()
	t.run, t.forks = r, t.host.countForks(r.Jail)
	for _, c := range t.list {
		if c.oomKills = 0; c.running() {
			c.earlierCPU = r.Processes.CPUBeforeRestore(int32(c.session()))
		}
		if c.input = streams[c.Stdin.Stream]; c.input == nil {
			t.closeInputLocked(c)
		}
		for i := range c.outputs {
			o := &c.outputs[i]
			if o.file, o.reading, o.atEOF = streams[o.Stream], false, false; o.file == nil {
				o.Stream = 0
			}
		}
		t.serveLocked(c)
	}
	for _, ended := range t.Containers.ended {
		t.Containers.followUpLocked(ended)
	}
	t.applyWeightLocked()
	t.tidyLocked()
	t.mu.Unlock()
	t.StartPipes()
	return nil
}

// Disconnect closes the streams of a jail that has been killed, and holds the table.
func (t *Table) Disconnect() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.list {
		if c.Exit == nil {
			c.EarlierOomKills = t.killsDuring(c)
		}
	}
	t.earlierKills, t.earlierRefusals = t.limitsMetLocked()
	t.run, t.pipesStopped, t.deferred = nil, true, nil
	t.disconnects++
	t.Resets.unwatch(false)
	for _, c := range t.list {
		if !c.Info.Pty {
			t.closeFileLocked(c.input)
		}
		c.input, c.feeding = nil, false
		for i := range c.outputs {
			t.closeFileLocked(c.outputs[i].file)
			c.outputs[i].file = nil
		}
		if c.Ending != nil {
			c.stopTimer()
		}
	}
	t.notifyLocked()
}

// Close is Disconnect for a sandbox that has ended. It gives back the table's part of the host's pools.
func (t *Table) Close() {
	t.Disconnect()
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.list {
		c.stopTiming()
		c.dropOutput()
		for _, o := range c.outputs {
			o.withheld.DropBefore(o.Withheld)
		}
		t.closeInputLocked(c)
	}
	t.host.results.Add(int64(-t.results))
	t.list, t.results = nil, 0
	if t.tidying != nil {
		t.tidying.Stop()
	}
}
