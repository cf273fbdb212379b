package service

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/forkyard/forkyard/internal/sandbox/spool"
)

var (
	errTooLarge = fmt.Errorf("a sandbox's open requests and their answers may take %d MiB together", maxBytes>>20)
	errLost     = errors.New("its host had no space to keep a request to a service, or the answer")
)

// A message is a request or an answer as it is on the wire. It counts against its table's limit until it is dropped.
type message struct {
	*spool.Buffer
	table   *Table
	counted atomic.Int64
	// sent is how much of an answer has been passed on.
	sent uint64
}

func (t *Table) newMessage() *message { return &message{Buffer: t.host.spool.NewBuffer(0), table: t} }

// count reports whether the table is still within its limit.
func (m *message) count(bytes int) bool {
	m.counted.Add(int64(bytes))
	return m.table.bytes.Add(int64(bytes)) <= maxBytes
}

func (m *message) fill(data []byte) (fits bool) {
	m.Fill(data)
	return m.count(len(data))
}

func (m *message) Write(data []byte) (int, error) {
	if !m.fill(data) {
		return 0, errTooLarge
	}
	return len(data), nil
}

// drop may be called again, and on nil.
func (m *message) drop() {
	if m != nil {
		m.DropBefore(m.End())
		m.table.bytes.Add(-m.counted.Swap(0))
	}
}

// A messageReader reads a message from its start. At the end it calls more, if that is set, to make the message longer.
type messageReader struct {
	message *message
	more    func() error
	offset  uint64
	piece   []byte
}

func (r *messageReader) Read(p []byte) (int, error) {
	if len(r.piece) == 0 {
		if r.offset == r.message.End() {
			if r.more == nil {
				return 0, io.EOF
			}
			if err := r.more(); err != nil {
				return 0, err
			}
		}
		if r.piece = r.message.Read(r.offset); r.piece == nil {
			return 0, errLost
		}
	}
	n := copy(p, r.piece)
	if r.piece, r.offset = r.piece[n:], r.offset+uint64(n); len(r.piece) == 0 {
		r.piece = nil // or a wait for more would keep it in memory
	}
	return n, nil
}
