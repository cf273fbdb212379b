package ledger

import (
	"context"

	"github.com/forkyard/forkyard/api"
)

// A fork of a sandbox's own record starts one new sandbox from its last acknowledged state, and destroys it in the same transaction.
// The new one has another id, so it waits for no lease: the old one may run on until its host hears of the tombstone, or is fenced.

// startOfHeir is what the sandbox that replaces was inherits of its record.
func startOfHeir(was *Sandbox) Sandbox {
	saved := &api.Saved{Snapshot: was.Saved.GetSnapshot(), At: was.Saved.GetAt(), FilesOnly: was.Saved.GetFilesOnly(), Untried: was.Saved.GetUntried()}
	return Sandbox{Needs: was.Needs, Parent: was.Parent, Line: was.Line, Saved: saved, OpenFileBytes: was.OpenFileBytes}
}

// replace is tryFork for a fork of old.
func (f *fork) replace(ctx context.Context, l *Ledger, old *Sandbox) error {
	fenced, err := l.fencedOwners(ctx, []*Sandbox{old})
	if err != nil {
		return err
	}
	orders, err := Holds{l}.Read(ctx, []*Sandbox{old})
	if err != nil {
		return err
	}
	if orders.Held(old) {
		return &ConflictError{old} // the caller looks again, and finds the hold
	}
	doomed := *old
	c := Commit{also: f.publish(f.withFreeKey().with(f.parts[0]).with(*orders.unchanged(old, &ConflictError{old})))}
	if old.Paused() || fenced[old.Incarnation] {
		c.Delete = []Record{&doomed}
	} else {
		doomed.Destroyed = true
		c.Put = []Record{&doomed}
	}
	if err := l.Commit(ctx, c); err != nil {
		return err
	}
	// Only etcd knows its revision.
	heirs, err := l.GetSandboxes(ctx, []string{f.children[0][0].ID})
	if err == nil && heirs[0] != nil {
		*f.children[0][0] = *heirs[0]
	}
	return err
}
