package command

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/level"
)

// From level 4 a sandbox numbers the calls that change it, and saves the count. So a client that recovers it can tell which of its
// calls the saved state has, whoever made that save, and whether there were calls that it does not know of. Each id counts from 1.

type numberKey struct{}

// A Number is that of one call. Own is zero if it has failed or is a repeat. First is as api.GuestResponse.FirstNumber.
type Number struct{ Own, First uint64 }

// Numbered returns a context for one call, and where its number will be.
func Numbered(ctx context.Context) (context.Context, *Number) {
	number := new(Number)
	return context.WithValue(ctx, numberKey{}, number), number
}

// Numbers counts one sandbox's calls.
type Numbers struct {
	last atomic.Uint64
	// These are from the saved table.
	formerOwner   string
	formerCount   uint64
	formerHarmed  bool
	formerRunning []string
	// latest has the numbers of the latest keys, and no other key has had a higher one than older. Table.mu guards both.
	latest []numberedKey
	older  uint64
}

type numberedKey struct{ hash, number uint64 }

// give is for a call that has just changed the sandbox, and still keeps captures out.
func (n *Numbers) give(ctx context.Context, at level.Level) uint64 {
	number, ok := ctx.Value(numberKey{}).(*Number)
	if !ok || at < level.Four {
		return 0
	}
	number.Own = n.last.Add(1)
	return number.Own
}

// rememberLocked is for a call with a key, and what give has returned.
func (n *Numbers) rememberLocked(hash, number uint64) {
	if n.latest = append(n.latest, numberedKey{hash, number}); len(n.latest) > keptKeys {
		n.older, n.latest = max(n.older, n.latest[0].number), n.latest[1:]
	}
}

// recallLocked is for a repeat. Until the table's keys have its hash, the first try has yet to be given a number.
func (n *Numbers) recallLocked(ctx context.Context, keys []uint64, hash uint64) {
	number, ok := ctx.Value(numberKey{}).(*Number)
	if !ok || !slices.Contains(keys, hash) {
		return
	}
	number.First = n.older
	for _, key := range n.latest {
		if key.hash == hash {
			number.First = key.number
		}
	}
}

// Skip is for a change that no client can make again, such as a connection to a port.
func (n *Numbers) Skip() { n.last.Add(1) }

// StartedFrom describes the state that the sandbox was last restored from.
func (n *Numbers) StartedFrom() *api.SavedCalls {
	return &api.SavedCalls{Sandbox: n.formerOwner, Count: n.formerCount, Harmed: n.formerHarmed, Running: n.formerRunning}
}

func (n *Numbers) restore(saved *CommandTable, owner string) {
	n.formerOwner, n.formerCount, n.formerHarmed = saved.GetOwner(), saved.GetCalls(), len(saved.GetMarks()) > 0
	for _, c := range saved.GetCommands() {
		if c.Exit == nil {
			n.formerRunning = append(n.formerRunning, c.Info.GetCommand())
		}
	}
	if n.formerOwner == owner {
		n.last.Store(n.formerCount)
		n.older = n.formerCount
	}
}
