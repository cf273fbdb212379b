// Package budget shares out the daemon's memory among captures. A sandbox can make
// its capture cost the daemon far more than it costs the sandbox, and so can all at once.
//
// Invariants:
//   - Beyond an allowance for each sandbox, captures and what they leave behind take no
//     more than the pool, but for one capture that runs alone with twice that to itself.
//   - Spending never waits. A capture that finds the pool empty fails, and may try again alone.
package budget

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
)

// allowance is what a sandbox needs no pool for, so that greedy ones cannot hold up ordinary ones.
const allowance = 1 << 20

var (
	// ErrShort says that other sandboxes have the memory for now.
	ErrShort = errors.New("the host is short of memory for captures")
	// ErrTooLarge says that not even a capture that is alone can have so much.
	ErrTooLarge = errors.New("its descriptors, mappings and new files' names need more memory than its host has for a capture")
)

// A Pool is safe for concurrent use.
type Pool struct {
	size int64
	free atomic.Int64
	turn chan struct{}
}

// NewPool returns a pool of that many bytes.
func NewPool(bytes int64) *Pool {
	p := &Pool{size: bytes, turn: make(chan struct{}, 1)}
	p.free.Store(bytes)
	return p
}

type (
	aloneKey   struct{}
	accountKey struct{}
)

// Alone waits for the turn to capture outside the pool. Accounts opened with the result have it, until done.
func (p *Pool) Alone(ctx context.Context) (_ context.Context, done func(), err error) {
	select {
	case p.turn <- struct{}{}:
		return context.WithValue(ctx, aloneKey{}, true), func() { <-p.turn }, nil
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
}

// IsAlone reports whether ctx comes from Alone.
func IsAlone(ctx context.Context) bool { return ctx.Value(aloneKey{}) != nil }

// An Account is one capture's spending.
type Account struct {
	pool  *Pool
	alone bool

	mu           sync.Mutex
	spent, drawn int64
	spare        int64 // what TrySpend has drawn
	err          error
}

// Open returns an account, and a context by which Spend finds it.
func (p *Pool) Open(ctx context.Context) (context.Context, *Account) {
	a := &Account{pool: p, alone: IsAlone(ctx)}
	return context.WithValue(ctx, accountKey{}, a), a
}

// Spend charges ctx's account, if it has one.
func Spend(ctx context.Context, bytes int) error {
	a, _ := ctx.Value(accountKey{}).(*Account)
	if a == nil {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.spent += int64(bytes)
	switch more := a.spent - allowance - a.drawn; {
	case a.err != nil:
	case a.alone && a.spent/2 > a.pool.size:
		a.err = ErrTooLarge
	case !a.alone && more > 0:
		if a.drawn += more; a.pool.free.Add(-more) < 0 {
			// At once, so that not all who ran out together fail.
			a.pool.free.Add(a.drawn)
			a.drawn, a.err = 0, ErrShort
		}
	}
	return a.err
}

// TrySpend is Spend for what a capture can do without. It returns how much of that may be had, leaves half the pool
// to other uses, and never makes the account fail.
func TrySpend(ctx context.Context, bytes int) int {
	a, _ := ctx.Value(accountKey{}).(*Account)
	if a == nil {
		return bytes
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.err != nil {
		return 0
	}
	granted := min(int64(bytes), max(0, a.pool.free.Load()-a.pool.size/2, allowance-a.spare))
	a.spare += granted
	a.pool.free.Add(-granted)
	return int(granted)
}

// Restart gives back what ctx's account has spent, for a capture that begins again.
func Restart(ctx context.Context) {
	if a, _ := ctx.Value(accountKey{}).(*Account); a != nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.pool.free.Add(a.drawn + a.spare)
		a.spent, a.drawn, a.spare = 0, 0, 0
	}
}

// Close gives back all that was spent, and returns why spending failed, if it did.
func (a *Account) Close() (failure error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.pool.free.Add(a.drawn + a.spare)
	failure = a.err
	a.drawn, a.spare, a.err = 0, 0, context.Canceled // for readers that outlive a failed capture
	return failure
}

// Kept is memory that a capture has left behind. The zero value is none.
type Kept struct{ drawn int64 }

// Keep sets k to bytes, even if that overdraws the pool.
func (p *Pool) Keep(k *Kept, bytes int64) {
	drawn := max(0, bytes-allowance)
	p.free.Add(k.drawn - drawn)
	k.drawn = drawn
}

// TryKeep is Keep for what can be done without. It leaves half the pool to captures, or else sets k to nothing.
func (p *Pool) TryKeep(k *Kept, bytes int64) bool {
	if p.Keep(k, bytes); k.drawn > 0 && p.free.Load() < p.size/2 {
		p.Keep(k, 0)
		return false
	}
	return true
}
