package sandbox

import (
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/internal/sandbox/jail"
)

// This is how the command table takes part in a capture, and moves from one jail to the next.

// hold stops all use of the pipes, until release or connect.
func (t *commands) hold() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.held = true
}

func (t *commands) release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.held = false
	t.settleLocked()
	t.notifyLocked()
}

// save returns a copy of a held table, for a snapshot.
func (t *commands) save() *CommandTable {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.settleLocked()
	saved := &CommandTable{
		Owner: t.sandbox.id, Keys: slices.Clone(t.keys), OldKeys: uint64(t.oldKeys), AgedAtNs: t.agedAt, LastStream: t.lastStream,
		Log: t.log.encoded, LogDropped: t.log.dropped,
	}
	budget := keptSentOutput
	for _, c := range slices.Backward(t.list) {
		state := proto.CloneOf(c.CommandState)
		if c.Exit == nil {
			state.Stalled = c.stalled()
			state.EarlierOomKills = t.killsDuring(c)
			saved.SavedAtUnixNs = time.Now().UnixNano()
		}
		for _, o := range []*OutputState{state.Stdout, state.Stderr} {
			replay := savedReplay
			if c.Exit != nil {
				replay = min(budget, len(o.Data))
				budget -= replay
			}
			o.dropBefore(o.Sent - min(o.Sent, uint64(replay)))
		}
		saved.Commands = append(saved.Commands, state)
	}
	slices.Reverse(saved.Commands)
	return saved
}

// streams returns the daemon's ends of all pipes and terminals.
func (t *commands) streams() map[uint64]*os.File {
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

// flowing reports whether bytes would move if the table were not held.
func (t *commands) flowing() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.list, func(c *command) bool {
		return c.feeding && ready(c.input, unix.POLLOUT) || ready(c.outputs[0].file, unix.POLLIN) || ready(c.outputs[1].file, unix.POLLIN)
	})
}

// connect takes over the streams of a jail in which the commands were restored, and releases the table.
func (t *commands) connect(j *jail.Jail, streams map[uint64]*os.File) (err error) {
	for id, f := range streams {
		if streams[id], err = adopt(f); err != nil {
			for _, f := range streams {
				closeFile(f)
			}
			return err
		}
	}
	t.mu.Lock()
	t.jail = j
	for _, c := range t.list {
		c.oomKills = 0
		if c.input = streams[c.Stdin.Stream]; c.input == nil {
			c.closeInput()
		}
		for i := range c.outputs {
			o := &c.outputs[i]
			if o.file, o.atEOF = streams[o.Stream], false; o.file == nil {
				o.Stream = 0
			}
		}
		t.serveLocked(c)
	}
	t.mu.Unlock()
	t.release()
	return nil
}

// disconnect closes the streams of a jail that has been killed, and holds the table.
func (t *commands) disconnect() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.list {
		if c.Exit == nil {
			c.EarlierOomKills = t.killsDuring(c)
		}
	}
	t.jail, t.held, t.deferred = nil, true, nil
	t.disconnects++
	for _, c := range t.list {
		closeFile(c.input)
		c.input, c.feeding = nil, false
		for i := range c.outputs {
			closeFile(c.outputs[i].file)
			c.outputs[i].file = nil
		}
		if t.sandbox.life.Err() != nil {
			c.stopTiming()
		}
	}
	t.notifyLocked()
}
