package sandbox

import (
	"fmt"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/pagecache"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

func TestWorkingSetSparesAColdStartItsMisses(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	const ask = `exec 3<>/dev/tcp/127.0.0.1/7000 && cat <&3`
	parent := y.create(t, nil)
	parent.sh(`python3 -c '
import hashlib, mmap, os, socket
heap = os.urandom(32 << 20)
# Unlike the objects of the runtime, these cannot be guessed.
spots = [mmap.mmap(-1, 2 << 20, flags=mmap.MAP_PRIVATE) for _ in range(24)]
for spot in spots:
    spot.write(os.urandom(8192))
server = socket.create_server(("127.0.0.1", 7000))
while True:
    with server.accept()[0] as c:
        c.sendall(hashlib.sha256(heap[:9999] + b"".join(spot[:9] for spot in spots)).hexdigest().encode())
' >/dev/null 2>&1 &
until (` + ask + `) 2>/dev/null; do sleep 0.05; done`)
	// The base image stays in scratch packs, as if every host had it.
	inBase := map[pack.ID]bool{}
	for _, id := range y.base.Packs {
		inBase[id] = true
	}
	save := func(b box) snapshot.Root {
		defer b.Destroy()
		upload := pack.NewUploader(y.env.Store, pack.NewUploadID(), nil)
		root, err := snapshot.NewRewriter(y.env.Chunks, upload, func(id pack.ID) bool { return !inBase[id] }).Rewrite(ctx, b.snapshot())
		check(t, err)
		check(t, upload.Flush(ctx))
		return root
	}
	child := y.start(t, save(parent), Options{Child: true, Spec: &api.Spec{}})
	want := child.sh(ask)
	root := save(child)
	manifest, err := snapshot.Open(ctx, y.env.Chunks, root)
	check(t, err)
	hints := manifest.WorkingSet
	manifest.WorkingSet = nil
	root, err = snapshot.Write(ctx, y.env.Sink, manifest)
	check(t, err)

	misses := func(hints []snapshot.Hint) int64 {
		check(t, y.env.Chunks.Evict(cache.Eviction{}))
		y.DropUnusedShared()
		check(t, y.env.Files.Evict(ctx, cache.Eviction{}))
		check(t, snapshot.Prefetch(ctx, y.env.Chunks, manifest, hints))
		before, err := y.env.Files.Stats(ctx)
		check(t, err)
		cold := y.start(t, root, Options{})
		defer cold.Destroy()
		equal(t, cold.sh(ask), want)
		after, err := y.env.Files.Stats(ctx)
		check(t, err)
		return after.Cache.StoreReads - before.Cache.StoreReads
	}
	without, with := misses(nil), misses(hints)
	t.Logf("%d reads of the store without hints, %d with", without, with)
	if with*2 >= without {
		t.Error("the hints did not halve them")
	}
}

func TestAnUnchangedSandboxKeepsItsMemoryAndFiles(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	parent := y.create(t, nil)
	parent.sh(`python3 -c '
import os, signal
heap = os.urandom(8 << 20)
open("/ready", "w").close()
signal.pause()
' >/dev/null 2>&1 &
until [ -e /ready ] && grep -q '^State:.S' /proc/$!/status; do sleep 0.05; done; sleep 0.2`)
	var manifests [2]*snapshot.Manifest
	for i := range manifests {
		var err error
		manifests[i], err = snapshot.Open(ctx, y.env.Chunks, parent.snapshot())
		check(t, err)
	}
	equal(t, manifests[1].Files.Hash(), manifests[0].Files.Hash())
	equal(t, len(manifests[1].Memory), len(manifests[0].Memory))
	for i, blob := range manifests[1].Memory {
		changed, err := snapshot.Diff(ctx, y.env.Chunks, manifests[0].Memory[i], blob)
		check(t, err)
		// The kernel tells a thread in its rseq area which processor it has woken on.
		if t.Log(changed); len(changed) > 1 || len(changed) == 1 && changed[0].Length > snapshot.PageSize {
			t.Error("more than a page has changed")
		}
	}
}

func TestAChildIsGivenTheFilesThatItsParentRead(t *testing.T) {
	const size = 100000
	y := newYard(t)
	parent := y.create(t, nil)
	parent.sh(fmt.Sprintf(`mkdir /d; for f in a k t other z; do head -c %d /dev/urandom >/d/$f; done`, size))
	want := parent.sh(`cat /d/{a,k,t} >/dev/null; sha256sum /d/z`)
	child := y.start(t, parent.snapshot(), Options{Child: true, Spec: &api.Spec{}})
	deadline := time.Now().Add(2 * time.Minute)
	await := func(what string, done func() bool) {
		for ; !done(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal(what)
			}
		}
	}
	lower := child.Disks.main.Lower()
	await("no file is expected", func() bool { usual, _ := lower.Usual(t.Context()); return len(usual["d"]) > 0 })
	child.sh(`cat /d/{a,k,t} >/dev/null`)
	await("the last file was never warmed", func() bool { return pagecache.Cached(lower.Path+"/d/z", 0, 0) >= size })
	equal(t, pagecache.Cached(lower.Path+"/d/other", 0, 0), 0)
	equal(t, child.sh(`sha256sum /d/z`), want)
}
