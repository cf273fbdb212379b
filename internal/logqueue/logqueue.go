// Package logqueue keeps a log that nobody reads from holding up whoever writes to it.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// patience is how long a line is waited for, so that a log which is being read has it before whatever follows, even a crash.
	patience = 100 * time.Millisecond
	// maxQueued bounds the bytes that wait. Further lines are dropped, and counted.
	maxQueued = 1 << 20
)

// A Writer passes lines on in order. It is safe for concurrent use.
type Writer struct {
	to io.Writer

	mu      sync.Mutex
	queued  [][]byte
	bytes   int
	dropped int
	// emptied is nil while nothing is being written, and is closed once all has been.
	emptied chan struct{}
	// waitUntil is patience after the queue was last empty.
	waitUntil time.Time
}

// New returns a Writer.
func New(to io.Writer) *Writer { return &Writer{to: to} }

// Write never fails. All writes together wait for no longer than patience, until the log has caught up.
func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	if w.bytes < maxQueued {
		w.queued, w.bytes = append(w.queued, bytes.Clone(line)), w.bytes+len(line)
	} else {
		w.dropped++
	}
	if w.emptied == nil {
		w.emptied, w.waitUntil = make(chan struct{}), time.Now().Add(patience)
		go w.drain()
	}
	wait := time.Until(w.waitUntil)
	w.mu.Unlock()
	w.Flush(wait)
	return len(line), nil
}

// Flush waits, for at most that long, until all has been written.
func (w *Writer) Flush(atMost time.Duration) {
	w.mu.Lock()
	emptied := w.emptied
	w.mu.Unlock()
	if emptied != nil {
		select {
		case <-emptied:
		case <-time.After(atMost):
		}
	}
}

func (w *Writer) drain() {
	w.mu.Lock()
	for len(w.queued) > 0 {
		lines := w.queued
		w.queued, w.bytes = nil, 0
		w.mu.Unlock()
		for _, line := range lines { // singly, as other processes write to the same pipe
			_, _ = w.to.Write(line) // there is nowhere to report that
		}
		w.mu.Lock()
	}
	dropped := w.dropped
	close(w.emptied)
	w.emptied, w.dropped = nil, 0
	w.mu.Unlock()
	if dropped > 0 {
		slog.Warn("the log was not being read, so some of it has been dropped", "lines", dropped)
	}
}
