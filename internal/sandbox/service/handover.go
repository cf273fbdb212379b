package service

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/sandbox/hostend"
)

// This is how a table takes part in a capture, and moves from one jail to the next.

const (
	// firstStream is beyond the ids of commands' streams.
	firstStream = 1 << 62
	acceptRetry = 100 * time.Millisecond
)

// StopSockets stops all use of the sockets, until StartSockets or Connect. The programs must be frozen: it first accepts what they have
// connected, as the listener is not captured.
func (t *Table) StopSockets() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, listener := range t.listeners {
		for !t.held && t.acceptLocked(listener) == nil {
		}
	}
	t.held = true
}

// StartSockets undoes StopSockets.
func (t *Table) StartSockets() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.held = false
	close(t.released)
	t.released = make(chan struct{})
}

// Streams returns the daemon's ends of the connections.
func (t *Table) Streams() map[uint64]*os.File {
	t.mu.Lock()
	defer t.mu.Unlock()
	streams := map[uint64]*os.File{}
	for _, x := range t.open {
		streams[x.stream] = x.file
	}
	return streams
}

// Flowing reports whether bytes would move if the table were not held, or are about to.
func (t *Table) Flowing() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.open, func(x *exchange) bool {
		beating := x.streaming && x.answer == nil && x.trouble == ""
		return beating || hostend.Ready(x.file, unix.POLLIN) || x.answer != nil && !x.answered && hostend.Ready(x.file, unix.POLLOUT)
	})
}

// Save returns the open requests of a held table. leaves says that it is for a pause, which also keeps the answers that have come.
func (t *Table) Save(ctx context.Context, leaves bool) ([]*OpenRequest, error) {
	var saved []*OpenRequest
	copies := map[*[]byte]*message{}
	t.mu.Lock()
	for _, x := range t.open {
		s := &OpenRequest{Stream: x.stream, Id: x.id, Continued: x.continued, Answering: x.answering, Streaming: x.streaming, WaitedNs: int64(x.waited)}
		if !x.triedAt.IsZero() {
			s.WaitedNs = int64(time.Since(x.triedAt))
		}
		if x.idle.Load() {
			s.WaitedNs = 0
		}
		if !x.answering {
			copies[&s.Request] = x.request
		}
		if x.answer != nil && (x.answering || leaves) {
			copies[&s.Answer] = x.answer
		}
		saved = append(saved, s)
	}
	t.mu.Unlock()
	for to, m := range copies {
		var err error
		if *to, err = rest(ctx, m); err != nil {
			return nil, err
		}
	}
	return saved, nil
}

func rest(ctx context.Context, m *message) ([]byte, error) {
	size := m.End() - m.sent
	if err := budget.Spend(ctx, int(size)); err != nil {
		return nil, err
	}
	data := m.Copy(m.sent, m.End())
	if uint64(len(data)) != size {
		return nil, api.Errorf(api.Unavailable, "it cannot be captured until a request has ended: %v", errLost)
	}
	return data, nil
}

// Connect takes its own out of the streams of a jail in which the sandbox was restored, and releases the table.
// It takes over listeners too, of which a sandbox with no services has none.
func (t *Table) Connect(listeners []*os.File, streams map[uint64]*os.File) (err error) {
	t.mu.Lock()
	t.listeners = listeners
	for _, x := range slices.Clone(t.open) {
		var failed error
		if stream := streams[x.stream]; stream != nil {
			delete(streams, x.stream)
			x.file, failed = hostend.Adopt(stream)
		}
		if err = errors.Join(err, failed); x.file == nil {
			x.endLocked()
		} else {
			x.startLocked()
		}
	}
	t.mu.Unlock()
	t.StartSockets()
	for _, listener := range listeners {
		go t.acceptAll(listener)
	}
	return err
}

// Disconnect closes the sockets of a jail that has been killed, and holds the table. Requests that have been sent stay open.
func (t *Table) Disconnect() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.held = true
	for _, listener := range t.listeners {
		_ = listener.Close() // it has nothing to flush
	}
	t.listeners = nil
	for _, x := range t.open {
		reset(x.file)
		x.file = nil
	}
}

// Close is Disconnect for a sandbox that has ended, or has no processes for good.
func (t *Table) Close() {
	t.Disconnect()
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, x := range slices.Clone(t.open) {
		x.reviewed = true // it is not the program that gives up
		x.endLocked()
	}
}

// acceptAll lasts until listener is closed.
func (t *Table) acceptAll(listener *os.File) {
	defer panics.Recover(t.sandbox.LoseTo)
	for hostend.Await(listener, unix.POLLIN) != 0 {
		var err error
		t.mu.Lock()
		held, released := t.held || !slices.Contains(t.listeners, listener), t.released
		if !held {
			err = t.acceptLocked(listener)
		}
		t.mu.Unlock()
		if held || err != nil && !errors.Is(err, unix.EAGAIN) { // short of descriptors
			select {
			case <-released:
			case <-time.After(acceptRetry):
			}
		}
	}
}

func (t *Table) acceptLocked(listener *os.File) error {
	var fd int
	err := hostend.Try(listener, func(listener int) (err error) {
		fd, _, err = unix.Accept4(listener, unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK)
		return err
	})
	if err != nil {
		return err
	}
	file := os.NewFile(uintptr(fd), "service")
	switch {
	case len(t.open) >= maxConnections:
		reset(file)
	case len(t.open) >= fewConnections && t.host.connections.Load() >= maxHostConnections:
		t.harm = "its host had too many connections with services, and reset one"
		reset(file)
	default:
		x := t.addLocked(t.lastStream + 1)
		x.file = file
		x.startLocked()
	}
	return nil
}

// reset closes a socket, which may be nil, so that its peer cannot take that for the end of an answer.
func reset(socket *os.File) {
	_ = hostend.Try(socket, func(fd int) error { // these fail only if it is closed already
		return unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	})
	_ = socket.Close()
}
