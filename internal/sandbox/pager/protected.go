package pager

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// readEach is eachPiece for work that begins by reading a stopped process, and is called on its tracer's thread. Some
// kernels let no other thread read a page that is PROT_NONE.
func readEach(ctx context.Context, batches []batch, work func(context.Context, batch) error) error {
	var mu sync.Mutex
	var protected []batch
	err := eachPiece(ctx, batches, func(ctx context.Context, b batch) error {
		if err := work(ctx, b); !errors.Is(err, unix.EIO) || tracee.AnybodyOverrides() {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		protected = append(protected, b)
		return nil
	})
	for ; err == nil && len(protected) > 0; protected = protected[1:] {
		err = work(ctx, protected[0])
	}
	return err
}
