package command

import (
	"context"
	"sync/atomic"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/level"
)

// From level 4 a sandbox numbers the calls that change it, and saves the count. So a client that recovers it can tell which of its
// calls the saved state has, whoever made that save, and whether there were calls that it does not know of. Each id counts from 1.

type numberKey struct{}

// Numbered returns a context for one call, and where its number will be. That stays zero if the call fails or is a repeat.
func Numbered(ctx context.Context) (context.Context, *uint64) {
	number := new(uint64)
	return context.WithValue(ctx, numberKey{}, number), number
}

// Numbers counts one sandbox's calls.
type Numbers struct {
	last atomic.Uint64
	// formerOwner and formerCount are from the saved table.
	formerOwner string
	formerCount uint64
}

// give is for a call that has just changed the sandbox, and still keeps captures out.
func (n *Numbers) give(ctx context.Context, at level.Level) {
	if number, ok := ctx.Value(numberKey{}).(*uint64); ok && at >= level.Four {
		*number = n.last.Add(1)
	}
}

// Skip is for a change that no client can make again, such as a connection to a port.
func (n *Numbers) Skip() { n.last.Add(1) }

// StartedFrom describes the state that the sandbox was last restored from.
func (n *Numbers) StartedFrom() *api.SavedCalls {
	return &api.SavedCalls{Sandbox: n.formerOwner, Count: n.formerCount}
}

func (n *Numbers) restore(saved *CommandTable, owner string) {
	n.formerOwner, n.formerCount = saved.GetOwner(), saved.GetCalls()
	if n.formerOwner == owner {
		n.last.Store(n.formerCount)
	}
}
