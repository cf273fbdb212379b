package pack

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/internal/store/blob"
)

// A store that has been silent may have been put back from a backup, so an upload then asks for the packs that it has stored.
// One slow disk must not hold that up. So where late packs are passed over, so is one whose read others have overtaken:
// it no longer counts as stored, and its chunks are written again.

// ErrLost means that the store no longer has a pack that it had taken. The upload is then of no use.
var ErrLost = errors.New("the store has lost part of an upload, as if it was put back from a backup")

func (u *Uploader) lookFor(ctx context.Context, id ID) error {
	_, err := u.store.Get(ctx, id.String(), 0, 1)
	if errors.Is(err, blob.ErrNotFound) { // which would say that something saved is damaged
		return fmt.Errorf("%w: %v", ErrLost, id)
	}
	return err
}

// checkLatest fails if the store has been silent, and has come back without the pack that it took before just.
// A restore loses the latest packs, so any that is found vouches for those before it.
func (u *Uploader) checkLatest(ctx context.Context, just ID) error {
	u.mu.Lock()
	var asked []ID
	if len(u.inOrder) > 0 && time.Since(u.latestAt) >= shortestRestore {
		asked = slices.Clone(u.inOrder)
	}
	u.mu.Unlock()
	if len(asked) == 0 {
		return nil
	}
	slices.Reverse(asked)
	if u.renames == nil {
		return u.lookFor(ctx, asked[0])
	}
	asked = append(asked, just) // which vouches for none, but shows that the store answers reads
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		at  int
		err error
	}
	answers := make(chan answer, len(asked))
	for next := 0; ; next++ {
		if next < len(asked) {
			go func() { answers <- answer{next, u.lookFor(ctx, asked[next])} }()
		}
		select {
		case first := <-answers:
			if first.err == nil {
				u.distrust(asked[:first.at]...)
			}
			return first.err
		case <-time.After(shortestRestore):
		}
	}
}

// Verify asks the store for every pack that it has taken. It fails with ErrLost.
func (u *Uploader) Verify(ctx context.Context) error {
	u.mu.Lock()
	stored := slices.Clone(u.inOrder)
	u.mu.Unlock()
	var slowest atomic.Int64 // of the answers, or zero before the first
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(4 * maxPuts)
	for _, id := range stored {
		all.Go(func() error {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			began, answer := time.Now(), make(chan error, 1)
			go func() { answer <- u.lookFor(ctx, id) }()
			for {
				select {
				case err := <-answer:
					slowest.Store(max(slowest.Load(), int64(time.Since(began)), 1))
					return err
				case <-time.After(shortestRestore):
				}
				if u.renames != nil && u.isOvertaken(ctx, time.Since(began), time.Duration(slowest.Load())) {
					u.distrust(id)
					return nil
				}
			}
		})
	}
	return all.Wait()
}

// isOvertaken judges a read that has waited so long. If no other has been answered, all packs may be on the slow disk.
func (u *Uploader) isOvertaken(ctx context.Context, waited, slowest time.Duration) bool {
	const factor = 4
	if slowest > 0 {
		return waited > factor*slowest
	}
	return waited > factor*shortestRestore && blob.Probe(ctx, u.store) == nil
}

func (u *Uploader) distrust(ids ...ID) {
	if len(ids) == 0 {
		return
	}
	defer u.noteChange()
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, id := range ids {
		delete(u.stored, id)
		u.late[id] = true
	}
	u.inOrder = slices.DeleteFunc(u.inOrder, func(id ID) bool { return !u.stored[id] })
}
