package command

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox/hostend"
	"github.com/forkyard/forkyard/internal/sandbox/spool"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// This is the daemon's end of commands' pipes and terminals.

const (
	// maxDrain is the most that a program can make a pipe hold.
	maxDrain = 1 << 20
	// floodPause after each read slows a leftover process that floods output which nobody will see, and a command that
	// outruns its caller. On a host that serves others it also slows a command beyond floodAfter, as carrying output
	// costs far more than writing it.
	floodPause = 2 * time.Millisecond
	floodAfter = 8 << 20
	// streamDisk is how many times its memory the spool may have on disk.
	streamDisk = 64
	// A call that waits for a pipe's lock keeps a thread of ours, so a sandbox has only pipeTurns under way.
	// One that has waited for its turn for turnPatience has the pipes loosened.
	pipeTurns, turnPatience = 4, 500 * time.Millisecond
)

var (
	le          = binary.LittleEndian
	readBuffers = sync.Pool{New: func() any { return new([spool.PieceSize]byte) }}
)

// An output is a command's stdout or stderr.
type output struct {
	// Its Data is only the tail that the log shows. The bytes for callers are in kept.
	*OutputState
	kept *spool.Buffer
	// withheld stands for its WithheldTail.
	withheld *spool.Buffer
	file     *os.File
	reading  bool
	atEOF    bool
	// late counts the bytes read since the command's first process ended, and drained says that all of its own are among them.
	late    uint64
	drained bool
	// carried counts all bytes read, whether or not they were kept.
	carried uint64
}

func (o *OutputState) end() uint64 { return o.Start + uint64(len(o.Data)) }

// keepTail advances o by more. The bytes of Data never change, so a log entry can share them.
func (o *OutputState) keepTail(more []byte) {
	end, tail := o.end()+uint64(len(more)), more[max(0, len(more)-failedLogTail):]
	o.Data = slices.Concat(o.tail(failedLogTail-len(tail)), tail)
	o.Start = end - uint64(len(o.Data))
}

// transferLocked gives up mu while it runs f, which uses a pipe.
func (t *Table) transferLocked(f func()) {
	t.transfers++
	t.mu.Unlock()
	defer func() {
		t.mu.Lock()
		t.transfers--
		t.notifyLocked()
	}()
	f()
}

// inTurn runs f, which makes a call on a pipe. The caller does not hold mu.
func (t *Table) inTurn(f func()) {
	for !t.awaitTurn() {
		if !t.loosening.Swap(true) {
			go func() {
				defer t.loosening.Store(false)
				t.loosenPipes(func() bool { return len(t.turns) > 0 })
			}()
		}
	}
	defer func() { <-t.turns }()
	f()
}

func (t *Table) awaitTurn() bool {
	select {
	case t.turns <- struct{}{}:
		return true
	default: // nearly always there is one, and no timer is needed
	}
	select {
	case t.turns <- struct{}{}:
		return true
	case <-time.After(turnPatience):
		return false
	}
}

// closeLocked has f run soon, which closes pipes.
func (t *Table) closeLocked(f func()) {
	t.transfers++
	go func() {
		t.inTurn(f)
		t.mu.Lock()
		defer t.mu.Unlock()
		t.transfers--
		t.notifyLocked()
	}()
}

func (t *Table) closeFileLocked(f *os.File) {
	if f != nil {
		t.closeLocked(func() { closeFile(f) })
	}
}

// pump reads one output for as long as file is its pipe. After the command has
// ended it reads on and discards, so that what was left running never blocks.
func (t *Table) pump(c *command, o *output, file *os.File) {
	defer panics.Recover(t.Sandbox.LoseTo)
	for hostend.Await(file, unix.POLLIN) != 0 {
		more, flooding := t.read(c, o, file)
		if !more {
			return
		}
		if flooding {
			time.Sleep(floodPause)
		}
	}
}

// read takes up to a piece of what o's pipe holds, once it may.
func (t *Table) read(c *command, o *output, file *os.File) (more, flooding bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.awaitCallerLocked(c, o, file); o.file == file && (t.pipesStopped || c.hasHadEnough(o)); {
		_ = t.waitLocked(context.Background()) // fails only with its context
	}
	if o.file != file {
		return false, false
	}
	var buf *[spool.PieceSize]byte
	var n int
	var err error
	account := c.account
	o.reading = true
	t.transferLocked(func() {
		if pool := t.host.spool; account != nil && !pool.TryMakeRoom() {
			end := account.Begin(stall.Queue, "its output waits for its host's disk")
			pool.MakeRoom()
			end()
		}
		buf = readBuffers.Get().(*[spool.PieceSize]byte)
		t.inTurn(func() { n, err = tryIO(file, unix.Read, buf[:]) })
	})
	defer readBuffers.Put(buf)
	if o.file != file {
		return false, false
	}
	o.reading = false
	o.carried += uint64(max(n, 0))
	if n <= 0 {
		o.atEOF = !errors.Is(err, unix.EAGAIN) // a terminal says EIO
		t.closeIfSpentLocked(c, o)
	} else if c.Exit == nil {
		t.keepLocked(c, o, buf[:n])
	}
	if c.Ending != nil {
		t.noteLateLocked(c, o, max(n, 0))
	}
	outruns := len(c.readers) > 0 && c.unsent(o) > window
	return !o.atEOF, n > 0 && (c.Exit != nil || outruns || o.written() > floodAfter && t.host.slowFloods.Load())
}

func (t *Table) keepLocked(c *command, o *output, data []byte) {
	if room := c.MaxOutput - min(c.MaxOutput, c.Stdout.written()+c.Stderr.written()); uint64(len(data)) > room {
		t.condemnLocked(c, api.LimitExceeded, fmt.Sprintf("the command was killed for writing more than %d bytes of output", c.MaxOutput))
		data = data[:room]
	}
	if data = o.withhold(c.Keep, data); len(data) == 0 {
		return
	}
	o.kept.Append(data)
	o.keepTail(data)
	c.noteTurn(o)
	c.trim(o)
}

// closeIfSpentLocked closes an output that nothing writes to. A terminal stays open
// while its command runs, as closing it would hang the command up.
func (t *Table) closeIfSpentLocked(c *command, o *output) {
	if o.atEOF && (!c.Info.Pty || c.Exit != nil) {
		t.closeFileLocked(o.file)
		o.file, o.Stream = nil, 0
	}
}

func (t *Table) closeInputLocked(c *command) {
	if info, err := c.input.Stat(); err == nil {
		c.inputPipe = info.Sys().(*syscall.Stat_t).Ino
	}
	if !c.Info.Pty {
		t.closeFileLocked(c.input)
	}
	c.input, c.feeding, c.Stdin = nil, false, &InputState{Closing: true}
	c.fed = c.pending.End()
	c.pending.DropBefore(c.fed)
}

// unfed is how much input waits to be written.
func (c *command) unfed() uint64 { return c.pending.End() - c.fed }

// feedLocked sees to it that a command's pending input is written.
func (t *Table) feedLocked(c *command) {
	if c.input != nil && !c.feeding && (c.unfed() > 0 || c.Stdin.Closing) {
		c.feeding = true
		go t.feed(c, c.input)
	}
}

func (t *Table) feed(c *command, file *os.File) {
	defer panics.Recover(t.Sandbox.LoseTo)
	t.mu.Lock()
	defer t.mu.Unlock()
	defer t.notifyLocked()
	for c.input == file {
		switch {
		case t.pipesStopped:
			_ = t.waitLocked(context.Background()) // fails only with its context
		case c.unfed() == 0 && c.Stdin.Closing:
			t.closeInputLocked(c)
		case c.unfed() == 0:
			c.feeding, c.fedAt = false, time.Now()
			return
		case c.fed < c.pending.Start():
			t.condemnLocked(c, api.Interrupted, inputLost)
			c.feeding = false
			return
		default:
			t.writeLocked(c, file)
		}
	}
}

const inputLost = "the command was killed, as its host had no space to keep its input"

// writeLocked writes some of a command's pending input, or else waits until its pipe has room.
func (t *Table) writeLocked(c *command, file *os.File) {
	var n int
	var err error
	fed := c.fed
	t.transferLocked(func() {
		if data := c.pending.Read(fed); data != nil {
			t.inTurn(func() { n, err = tryIO(file, unix.Write, data) })
		}
	})
	switch {
	case c.input != file:
	case errors.Is(err, unix.EAGAIN):
		t.mu.Unlock()
		events := hostend.Await(file, unix.POLLOUT) // the caller notices a close
		t.mu.Lock()
		if events == unix.POLLHUP && c.input == file && !t.pipesStopped {
			t.closeInputLocked(c)
		}
	case err != nil:
		t.closeInputLocked(c) // nobody reads it any more
	default:
		c.fed += uint64(n)
		c.pending.DropBefore(c.fed)
	}
}

// tryIO reads or writes once. It waits for no data or room, but may for the lock of a pipe.
func tryIO(f *os.File, op func(int, []byte) (int, error), p []byte) (n int, err error) {
	err = hostend.Try(f, func(fd int) (err error) { n, err = op(fd, p); return err })
	return n, err
}

// closeFile closes f, which may be nil or closed already.
func closeFile(f *os.File) { _ = f.Close() }

func closeAll(fds ...int) {
	for _, fd := range fds {
		_ = unix.Close(fd) // nothing is buffered in these
	}
}
