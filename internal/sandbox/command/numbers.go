package command

import (
	"context"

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

// numberLocked is for a call that has just changed the sandbox, and still keeps captures out.
func (t *Table) numberLocked(ctx context.Context) {
	if number, ok := ctx.Value(numberKey{}).(*uint64); ok && t.Level >= level.Four {
		t.calls++
		*number = t.calls
	}
}

// SkipNumber is for a change that no client can make again, such as a connection to a port.
func (t *Table) SkipNumber() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.calls++
}

// StartedFrom describes the state that the sandbox was last restored from.
func (t *Table) StartedFrom() *api.SavedCalls {
	return &api.SavedCalls{Sandbox: t.formerOwner, Count: t.formerCalls}
}

func (t *Table) restoreCount(saved *CommandTable) {
	t.formerOwner, t.formerCalls = saved.GetOwner(), saved.GetCalls()
	if t.formerOwner == t.ID {
		t.calls = t.formerCalls
	}
}
