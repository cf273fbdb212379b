// Package quota shares a process's memory or disk among pieces of work whose size somebody else chooses, and which
// learn it only as they go (rule 11). Captures, which can begin again, use sandbox/budget.
//
// Invariants:
//   - Beyond an allowance for each, the accounts of a pool hold no more than its size, but for the one that has the turn.
//   - The account that has the turn waits for no other, so accounts that wait while they hold a part cannot deadlock.
package quota

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
)

// allowance is what an account needs no pool for, so that large work cannot hold up ordinary work.
const allowance = 1 << 20

// A Pool is safe for concurrent use. Its exported fields must not change once it is in use.
type Pool struct {
	// What names it in errors, as in "memory for one build".
	What string
	// Size is the bytes that all accounts share, and Most those that one may hold. A Most of zero is no limit.
	Size, Most int64
	// Patience is how long an account waits while nothing is given back. Zero is for ever.
	Patience time.Duration
	// Allowance, if it is not zero, replaces the usual one, for work of which there may be thousands at once.
	Allowance int64

	mu    sync.Mutex // guards the rest, and all accounts
	drawn int64
	turn  *Account
	freed chan struct{} // if any account waits; closed when something is given back
}

// An Account is what one piece of work holds. It is safe for concurrent use. A nil one has no limit.
type Account struct {
	pool        *Pool
	held, drawn int64
}

// Open returns an account, which must be closed.
func (p *Pool) Open() *Account { return &Account{pool: p} }

// Take adds to what a holds. If the pool is empty it waits for room, or for the turn to go on outside the pool.
// It fails as LimitExceeded if the sum is too much for one account, and as Refused if its patience runs out.
func (a *Account) Take(ctx context.Context, bytes int64) error {
	for a != nil {
		freed, err := a.try(bytes)
		if freed == nil {
			return err
		}
		var tired <-chan time.Time
		if a.pool.Patience > 0 {
			tired = time.After(a.pool.Patience)
		}
		select {
		case <-freed:
		case <-tired:
			return api.Errorf(api.Refused, "there is no %s now, as others hold the %d MiB that all share", a.pool.What, a.pool.Size>>20)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// try takes bytes, or fails, or returns what to wait for.
func (a *Account) try(bytes int64) (<-chan struct{}, error) {
	p := a.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	switch more := a.held + bytes - cmp.Or(p.Allowance, allowance) - a.drawn; {
	case p.Most > 0 && bytes > p.Most-a.held:
		return nil, api.Errorf(api.LimitExceeded, "it needs more than the limit of %d MiB of %s", p.Most>>20, p.What)
	case more <= 0 || p.turn == a:
	case more <= p.Size-p.drawn:
		p.drawn += more
		a.drawn += more
	case p.turn == nil:
		p.turn = a
	default:
		if p.freed == nil {
			p.freed = make(chan struct{})
		}
		return p.freed, nil
	}
	a.held += bytes
	return nil, nil
}

// Return gives back some of what has been taken.
func (a *Account) Return(bytes int64) {
	if a == nil {
		return
	}
	p := a.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	a.held -= min(bytes, a.held)
	needed := max(0, a.held-cmp.Or(p.Allowance, allowance))
	if needed > a.drawn || needed == a.drawn && p.turn != a {
		return
	}
	p.drawn -= a.drawn - needed
	a.drawn = needed
	if p.turn == a {
		p.turn = nil
	}
	if p.freed != nil {
		close(p.freed)
		p.freed = nil
	}
}

// Close gives everything back. The account may be used again.
func (a *Account) Close() { a.Return(1 << 62) }
