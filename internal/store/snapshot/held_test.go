package snapshot

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/quota"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot/snapshottest"
)

func TestRewritesOfLargeDirectoriesTakeTurns(t *testing.T) {
	defer func(pool *quota.Pool) { heldPool = pool }(heldPool)
	heldPool = new(quota.Pool)
	chunks := new(snapshottest.Memory)
	rewrite := func(names int, patience time.Duration) error {
		entries := make([]Entry, names)
		for i := range entries {
			entries[i].Name = fmt.Sprintf("%0200d", i)
		}
		root := must(Write(t.Context(), chunks, &Manifest{Files: must(WriteDir(t.Context(), chunks, entries))}))
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		_, err := NewRewriter(chunks, new(snapshottest.Memory), func(pack.ID) bool { return true }).Rewrite(ctx, root)
		return err
	}
	other := heldPool.Open()
	check(other.Take(t.Context(), 1<<30))
	small, large := rewrite(100, time.Minute), rewrite(10_000, 500*time.Millisecond)
	other.Close()
	if small != nil || !errors.Is(large, context.DeadlineExceeded) {
		t.Errorf("while another has the turn, a small one got %v and a large one %v", small, large)
	}
	for range 2 { // the turn is given back
		check(rewrite(10_000, time.Minute))
	}
}
