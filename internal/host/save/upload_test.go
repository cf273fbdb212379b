package save

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/snapshot"
	"github.com/forkyard/forkyard/internal/store/snapshot/snapshottest"
)

// RK-2. The state is that of a sandbox whose saves have each left a file, and whose list of packs no record has room for.
func TestASaveAfterTwentyThousandFitsARecord(t *testing.T) {
	ctx, earlier := t.Context(), new(snapshottest.Memory)
	entries := make([]snapshot.Entry, 20000)
	for i := range entries {
		earlier.NextPack()
		data, err := snapshot.WriteBytes(ctx, earlier, fmt.Append(nil, i))
		if err != nil {
			t.Fatal(err)
		}
		entries[i] = snapshot.Entry{Name: fmt.Sprintf("%05d", i), Mode: 0o100644, Data: data}
	}
	files, dirErr := snapshot.WriteDir(ctx, earlier, entries)
	root, writeErr := snapshot.Write(ctx, earlier, &snapshot.Manifest{Files: files})
	records, openErr := ledger.OpenStore(ctx, kvtest.New())
	if err := errors.Join(dirErr, writeErr, openErr); err != nil {
		t.Fatal(err)
	}
	defer records.Close()
	self, registerErr := records.Register(ctx, ledger.Member{Role: ledger.Host})
	store := &slowDisks{delay: func(int64) time.Duration { return 0 }}
	p := New(Config{Ledger: hostLedger{records, self}, Store: store, Chunks: earlier, Check: context.Context.Err, Written: func(uint64) {}})
	up, beginErr := p.Begin(ctx, Options{})
	saved, addErr := up.Add(ctx, root, root)
	if err := errors.Join(registerErr, beginErr, addErr, up.Flush(ctx)); err != nil {
		t.Fatal(err)
	}
	defer up.Close()
	if saved.Root.Digest() != root.Digest() || len(saved.Root.Packs) > mostUploads {
		t.Errorf("the save needs %d packs, and has the digest %v for %v", len(saved.Root.Packs), saved.Root.Digest(), root.Digest())
	}
}
