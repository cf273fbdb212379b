package host

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/forkyard/forkyard/internal/ledger"
)

// A holdCall is one call of Yard.Hold.
type holdCall struct {
	key    string
	labels map[string]string
}

// appliesTo is false if the call was a late try, or the sandbox has lost its labels.
func (c holdCall) appliesTo(record *ledger.Sandbox) bool { return record.AwaitsPause(c.key, c.labels) }

func (c holdCall) equals(other holdCall) bool {
	return c.key == other.key && maps.Equal(c.labels, other.labels)
}

// An owedPause is the holds that the host has accepted for one sandbox, and not yet committed. Its lock is taken last.
//
// Invariant: a call is accepted either before a pause's commit reads the calls, or after that commit has failed.
// Calls are dropped only under the box's lock.
type owedPause struct {
	mu    sync.Mutex
	calls []holdCall
	// carrier is set while there are calls, and a little longer.
	carrier *carrier
	// failures counts the tries that have failed for a reason of the sandbox's own.
	failures int
	// committing is set while any pause of the sandbox is being committed, and closed after that.
	committing chan struct{}
}

// acceptHold returns nil if the sandbox does not run here. carries says that c has become its carrier.
func (b *box) acceptHold(ctx context.Context, call holdCall, c *carrier) (in *instance, carries bool) {
	o := &b.hold
	for o.mu.Lock(); o.committing != nil; o.mu.Lock() {
		committed := o.committing
		o.mu.Unlock()
		select {
		case <-committed:
		case <-ctx.Done():
			return nil, false
		}
	}
	defer o.mu.Unlock()
	if in = b.live.Load(); in == nil || in.Err() != nil {
		return nil, false
	}
	if !slices.ContainsFunc(o.calls, call.equals) {
		o.calls = append(o.calls, call)
	}
	if carries = o.carrier == nil; carries {
		o.carrier = c
	}
	return in, carries
}

// awaitHold returns once the sandbox has left, or any hold has had its first try at it.
func (b *box) awaitHold(ctx context.Context) {
	b.hold.mu.Lock()
	in, c := b.live.Load(), b.hold.carrier
	b.hold.mu.Unlock()
	if in == nil || c == nil {
		return
	}
	ended := make(chan struct{})
	defer in.AfterEnd(func() { close(ended) })()
	select {
	case <-ended:
	case <-c.tried:
	case <-ctx.Done():
	}
}

func (o *owedPause) list() []holdCall {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Clone(o.calls)
}

// drop returns how many calls are left.
func (o *owedPause) drop(calls []holdCall) (left int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.calls = slices.DeleteFunc(o.calls, func(call holdCall) bool { return slices.ContainsFunc(calls, call.equals) })
	if len(o.calls) == 0 {
		o.failures = 0
	}
	return len(o.calls)
}

// beginCommit returns the calls, and makes any others wait for endCommit. It may be called again.
func (o *owedPause) beginCommit() []holdCall {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.committing == nil {
		o.committing = make(chan struct{})
	}
	return slices.Clone(o.calls)
}

func (o *owedPause) endCommit(landed bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if landed {
		o.calls, o.failures = nil, 0
	}
	if o.committing != nil {
		close(o.committing)
		o.committing = nil
	}
}

// noteFailure returns how many there have been, or zero if no pause is owed.
func (o *owedPause) noteFailure() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.calls) > 0 {
		o.failures++
	}
	return o.failures
}

func (o *owedPause) hasFailed() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.failures > 0
}

// dismissCarrier reports whether no pause is owed. The next call then brings its own carrier.
func (o *owedPause) dismissCarrier() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.calls) == 0 {
		o.carrier = nil
	}
	return o.carrier == nil
}
