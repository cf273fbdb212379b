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

// countingReader counts the chunks that are read.
type countingReader struct {
	Reader
	reads *int
}

func (r countingReader) Get(ctx context.Context, ref pack.Ref) ([]byte, error) {
	*r.reads++
	return r.Reader.Get(ctx, ref)
}

func TestADiffHoldsAPageAtATime(t *testing.T) {
	chunks, entries := new(snapshottest.Memory), make([]Entry, 10_000)
	for i := range entries {
		entries[i].Name = fmt.Sprintf("%05d", i)
	}
	var reads, changes int
	all, half := must(WriteDir(t.Context(), chunks, entries)), must(WriteDir(t.Context(), chunks, entries[5000:]))
	check(DiffTrees(t.Context(), countingReader{chunks, &reads}, all, half, func(string, *Entry, *Entry) error {
		if changes++; changes == 1 && reads > 4 {
			t.Errorf("%d nodes were read for the first change", reads)
		}
		return nil
	}))
	if changes != 5000 {
		t.Errorf("%d changes", changes)
	}
}
