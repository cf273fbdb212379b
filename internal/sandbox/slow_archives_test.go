package sandbox

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
)

// BH-1. The archive's names are more than their pool has, and its reader takes nothing.
func TestSlowArchivesHoldUpNoListing(t *testing.T) {
	b := newYard(t).another(t, 1<<30, Config{StreamMemory: 1 << 20}).create(t, nil)
	b.sh("mkdir /d; cd /d; seq -f %0200g 4000 | xargs touch")
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Second)
	var reader sync.WaitGroup
	defer reader.Wait()
	defer cancel()
	stuck := make(chan error, 2)
	reader.Go(func() {
		stuck <- b.Files().ReadArchive(ctx, &api.PathRequest{Path: "/d"}, func([]byte) error {
			stuck <- nil
			<-ctx.Done()
			return ctx.Err()
		})
	})
	check(t, <-stuck)
	_, err := b.Files().ListDir(ctx, &api.PathRequest{Path: "/d"})
	check(t, err)
}
