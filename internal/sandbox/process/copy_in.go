package process

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A chore is work on a stopped process that needs no ptrace, and so can go on beside others.
type chore func(context.Context) error

// doChores stops at the first failure. It does several at once, also because each may wait for the store.
func doChores(ctx context.Context, chores []chore) error {
	const workers = 8
	if len(chores) == 1 {
		return chores[0](ctx)
	}
	group, ctx := errgroup.WithContext(ctx)
	var taken atomic.Int64
	for range min(workers, len(chores)) {
		group.Go(func() error {
			return panics.Catch(func() (err error) {
				for n := taken.Add(1); err == nil && n <= int64(len(chores)); n = taken.Add(1) {
					if err = ctx.Err(); err == nil {
						err = chores[n-1](ctx)
					}
				}
				return err
			})
		})
	}
	return group.Wait()
}

// copyIn gives a process the pages of its blob that are copied, with their deltas.
func (r *restorer) copyIn(pid int, blob snapshot.Blob, l *layout, deltas []pager.Delta) []chore {
	given := l.fromTemplates()
	own := r.readPages(blob, l.copied.minus(given), func(part pages, data []byte) error {
		applyDeltas(deltas, part, data)
		return tracee.WriteRanges(pid, part, data)
	})
	return append(own, r.readPages(blob, given, func(part pages, data []byte) error {
		applyDeltas(deltas, part, data)
		return writeChanged(pid, part, data)
	})...)
}

// readPages passes pages of a blob to use, in parts.
func (r *restorer) readPages(blob snapshot.Blob, where pages, use func(part pages, data []byte) error) (chores []chore) {
	reader := r.options.Reader
	switch { // each sibling would unpack the same chunks
	case where.bytes() > resumeLoadBudget:
	case r.options.Occasion == Forking:
		reader = snapshot.Retaining(reader)
	case r.options.Occasion == Resuming:
		reader = snapshot.RetainingInherited(reader, blob)
	}
	const partSize, partRuns, mostChores = 256 << 10, 16, 256
	for share := range where.batches((where.bytes()/(partSize*mostChores)+1)*partSize, partRuns) {
		chores = append(chores, func(ctx context.Context) error {
			buffer, free := borrowBuffer(bufferSize)
			defer free()
			for part := range share.batches(partSize, partRuns) {
				data := buffer[:part.bytes()]
				if _, err := (snapshot.Excerpt{Blob: blob, Selection: snapshot.Select(part.ranges())}).ReadAt(ctx, reader, data, 0); err != nil {
					return fmt.Errorf("reading memory at %#x: %w", part[0].Start, err)
				}
				snapshot.NoteProgress(ctx)
				if err := cmp.Or(use(part, data), ctx.Err()); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return chores
}
