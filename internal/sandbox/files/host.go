package files

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/forkyard/forkyard/internal/quota"
)

const (
	// A read sends large pieces while the host has room for them, and else small ones, which are about what any call costs.
	// So a caller that does not take its pieces holds up no other.
	smallPiece, largePiece = 16 << 10, 1 << 20
	// pieceCopies is how many there are of a piece until it has been sent.
	pieceCopies = 2
	// sharedTurns is how many calls may be in the kernel at once, beyond one for each sandbox. Each has a thread meanwhile.
	sharedTurns = 128
)

// A Host is what the file calls of all sandboxes share (rule 11). It is safe for concurrent use.
type Host struct {
	pieces, bodies *semaphore.Weighted
	// An archive holds its names for as long as its reader takes, so listings have a pool of their own.
	names, packedNames *quota.Pool
	turns              chan struct{}
}

// NewHost returns one that has that much memory for pieces of files, as much for what is being written, and half as much each for listings and for archives' names.
func NewHost(memory int64) *Host {
	names := func(what string) *quota.Pool {
		return &quota.Pool{What: what, Size: memory / 2, Allowance: 4 * smallPiece, Patience: time.Minute}
	}
	return &Host{
		pieces: semaphore.NewWeighted(memory), bodies: semaphore.NewWeighted(max(memory, 2*MaxWrite)), turns: make(chan struct{}, sharedTurns),
		names: names("memory for a directory's entries"), packedNames: names("memory for an archive's names"),
	}
}

// takePieces returns the size, of at most want, that count pieces may have until giveBack is called. It never waits.
func (h *Host) takePieces(count, want int64) (size int64, giveBack func()) {
	size = min(want, largePiece)
	if cost := pieceCopies * count * size; size > smallPiece && h.pieces.TryAcquire(cost) {
		return size, func() { h.pieces.Release(cost) }
	}
	return min(want, smallPiece), func() {}
}

// AwaitRoom waits until the host has room for a write of that many bytes, which may then wait for the store or the disk.
func (c *Calls) AwaitRoom(ctx context.Context, bytes int) (giveBack func(), err error) {
	cost := int64(min(bytes, 2*MaxWrite))
	if cost <= 4*smallPiece {
		return func() {}, nil
	}
	if err := c.Sandbox.Wake(ctx); err != nil { // first, or a wait for memory would keep the room from others
		return func() {}, err
	}
	if err := c.Host.bodies.Acquire(ctx, cost); err != nil {
		return func() {}, err
	}
	return func() { c.Host.bodies.Release(cost) }, nil
}

// A Turn is one sandbox's own, so that others' calls cannot hold up all of its. The zero value is ready for use.
type Turn struct {
	once  sync.Once
	taken chan struct{}
}

// inTurn runs f in own turn or in a shared one.
func (h *Host) inTurn(ctx context.Context, own *Turn, f func() error) error {
	own.once.Do(func() { own.taken = make(chan struct{}, 1) })
	taken := own.taken
	select {
	case own.taken <- struct{}{}:
	case h.turns <- struct{}{}:
		taken = h.turns
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	defer func() { <-taken }()
	return f()
}
