package blob

import (
	"bytes"
	"errors"
	"io"
	"sync"
)

// A loan is the data of a Put. A try that has lost may outlast the call, whose caller may then use the data for something else.
type loan struct {
	size int64

	mu    sync.RWMutex
	data  []byte
	ended bool
}

var errLoanEnded = errors.New("the put is over")

func lend(data []byte) *loan { return &loan{size: int64(len(data)), data: data} }

// end waits for those that are using the data, and lets no more have it.
func (l *loan) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ended = true
}

// use calls f, which must not wait, unless the loan has ended.
func (l *loan) use(f func(data []byte) error) error {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if l.ended {
		return errLoanEnded
	}
	return f(l.data)
}

func (l *loan) ReadAt(p []byte, off int64) (n int, err error) {
	err = l.use(func(data []byte) (err error) {
		n, err = bytes.NewReader(data).ReadAt(p, off)
		return err
	})
	return n, err
}

func (l *loan) reader() io.Reader { return io.NewSectionReader(l, 0, l.size) }
