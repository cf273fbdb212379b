package sandbox

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// heapServer holds 32 MiB. Each call of dirtyHeap writes half a page of random bytes to every third page, and digestHeap only reads.
const (
	heapServer = `python3 -c '
import hashlib, os, socket
heap = bytearray(os.urandom(32 << 20))
server = socket.create_server(("127.0.0.1", 7000))
while True:
    with server.accept()[0] as c:
        if c.recv(1) == b"w":
            for at in range(0, len(heap), 3 << 12):
                heap[at:at + 4096] = os.urandom(2048) + bytes(2048)
        c.sendall(hashlib.sha256(heap).hexdigest().encode())
' >/dev/null 2>&1 &
until (` + digestHeap + `) 2>/dev/null; do sleep 0.05; done`
	dirtyHeap    = `exec 3<>/dev/tcp/127.0.0.1/7000 && printf w >&3 && cat <&3`
	digestHeap   = `exec 3<>/dev/tcp/127.0.0.1/7000 && printf r >&3 && cat <&3`
	dirtiedBytes = 32 << 20 / 3
)

// store moves a capture to the store. The base image stays in scratch packs, as if every host had it.
func (y *yard) store(t *testing.T, root snapshot.Root) snapshot.Root {
	t.Helper()
	upload := pack.NewUploader(y.env.Store, pack.NewUploadID(), nil)
	moves := func(id pack.ID) bool { return id.IsScratch() && !slices.Contains(y.base.Packs, id) }
	root, err := snapshot.NewRewriter(y.env.Chunks, upload, moves).Rewrite(t.Context(), root)
	check(t, err)
	check(t, upload.Flush(t.Context()))
	return root
}

func TestAWarmResumeFetchesTheOwnPagesOfASandboxInUse(t *testing.T) {
	y := newYard(t)
	parent := y.create(t, nil)
	parent.sh(heapServer)
	child := y.start(t, y.store(t, parent.snapshot()), Options{Child: true, Spec: &api.Spec{}})
	want := child.sh(dirtyHeap)
	inUse := y.store(t, child.snapshot())
	parent.Destroy()
	child.Destroy()

	manifest, err := snapshot.Open(t.Context(), y.env.Chunks, inUse)
	check(t, err)
	idle := withState(t, y, manifest, func(state *State) {
		for _, c := range state.Commands.Commands {
			c.StartedNs, c.EndedNs = c.StartedNs-int64(activeWithin), c.EndedNs-int64(activeWithin)
		}
	})

	// fetchedLater returns the bytes that the first call still has to read from the store.
	fetchedLater := func(root snapshot.Root) int64 {
		check(t, y.env.Chunks.Evict(cache.Eviction{}))
		y.DropUnusedShared()
		resumed := y.start(t, root, Options{Spec: &api.Spec{}})
		defer resumed.Destroy()
		resumed.AwaitWarm(t.Context())
		before := y.env.Chunks.Stats().StoreReadBytes
		equal(t, resumed.sh(digestHeap), want)
		return y.env.Chunks.Stats().StoreReadBytes - before
	}
	if bytes := fetchedLater(inUse); bytes > dirtiedBytes/8 {
		t.Errorf("a sandbox that was in use has read %d bytes after its resume", bytes)
	}
	if bytes := fetchedLater(idle); bytes < dirtiedBytes/4 {
		t.Errorf("an idle sandbox had only %d bytes left to read", bytes)
	}
}

// withState returns a snapshot that differs from manifest's by what change does.
func withState(t *testing.T, y *yard, manifest *snapshot.Manifest, change func(*State)) snapshot.Root {
	t.Helper()
	state, err := decodeState(manifest.State)
	check(t, err)
	change(state)
	changed := *manifest
	changed.State, err = proto.Marshal(state)
	check(t, err)
	root, err := snapshot.Write(t.Context(), y.env.Sink, &changed)
	check(t, err)
	return root
}

func TestASnapshotCompressesItsMemoryForTheStoreAtOnce(t *testing.T) {
	y := newYard(t)
	parent := y.create(t, nil)
	parent.sh(heapServer)
	family := y.store(t, parent.snapshot())
	for _, offloaded := range []bool{false, true} {
		child := y.start(t, family, Options{Child: true, Spec: &api.Spec{}})
		want := child.sh(dirtyHeap)
		if offloaded {
			check(t, child.OffloadNow(t.Context()))
		}
		root := child.snapshot()
		if size := child.Scratch.size(root.Packs); size > dirtiedBytes*7/8 {
			t.Errorf("%d bytes of pages, which are half empty, take %d of scratch", dirtiedBytes, size)
		}
		// The next capture builds on those packs, and a wake reads them.
		check(t, child.Park(t.Context()))
		equal(t, child.sh(digestHeap), want)
		equal(t, y.start(t, y.store(t, root), Options{Child: true, Spec: &api.Spec{}}).sh(digestHeap), want)
	}
}
