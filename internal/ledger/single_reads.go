package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// Callers can ask for any number of records at once. So a process has at most openSingles reads of one sandbox open, and
// openReads of other records, which are therefore never behind those. Reads of one sandbox that have to wait share a transaction.
const (
	openSingles = 16
	openReads   = 64
	// sharedSingles is as many as surely fit in one.
	sharedSingles = kv.MaxOps/2 - 1
)

type singleReads struct {
	// getInto is the ledger's.
	getInto func(ctx context.Context, ids []string, records []*Sandbox) error

	mu      sync.Mutex
	open    int
	waiting []*singleRead
}

type singleRead struct {
	ctx  context.Context
	id   string
	done chan struct{}
	// Set before done is closed.
	record *Sandbox
	err    error
}

// get returns nil if there is no such record. Its read is sent after it was called, and so is linearizable.
func (s *singleReads) get(ctx context.Context, id string) (*Sandbox, error) {
	r := &singleRead{ctx: ctx, id: id, done: make(chan struct{})}
	if s.enter(r) {
		defer s.leave()
		s.read(ctx, []*singleRead{r})
		return r.record, r.err
	}
	select {
	case <-r.done:
		return r.record, r.err
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	}
}

// enter reports whether r may be sent at once, and otherwise queues it.
func (s *singleReads) enter(r *singleRead) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open < openSingles {
		s.open++
		return true
	}
	s.waiting = append(s.waiting, r)
	return false
}

// leave passes the place of a read that has ended to the oldest that wait.
func (s *singleReads) leave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	var batch []*singleRead
	for len(s.waiting) > 0 && len(batch) < sharedSingles {
		if r := s.waiting[0]; r.ctx.Err() == nil {
			batch = append(batch, r)
		}
		s.waiting[0], s.waiting = nil, s.waiting[1:]
	}
	if len(batch) == 0 {
		s.open--
		return
	}
	go func() {
		defer s.leave()
		ctx, cancel := whileWanted(context.Background(), batch)
		defer cancel()
		s.read(ctx, slices.SortedFunc(slices.Values(batch), func(a, b *singleRead) int { return strings.Compare(a.id, b.id) }))
	}()
}

func (s *singleReads) read(ctx context.Context, batch []*singleRead) {
	ids, records := make([]string, len(batch)), make([]*Sandbox, len(batch))
	for i, r := range batch {
		ids[i] = r.id
	}
	err := s.getInto(ctx, ids, records)
	for i, r := range batch {
		if err != nil && len(batch) > 1 && !errors.Is(err, ErrUnavailable) { // a damaged record fails only its own reader
			s.read(ctx, batch[i:i+1])
			continue
		}
		r.record, r.err = records[i], err
		close(r.done)
	}
}

func (r *singleRead) wanted() <-chan struct{} { return r.ctx.Done() }

// readInTurn is read for what callers can multiply.
func (conn *connection) readInTurn(ctx context.Context, ops ...kv.Op) (kv.Result, error) {
	select {
	case conn.reads <- struct{}{}:
		defer func() { <-conn.reads }()
		return conn.read(ctx, ops...)
	case <-ctx.Done():
		return kv.Result{}, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	}
}
