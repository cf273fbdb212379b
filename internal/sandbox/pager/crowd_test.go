package pager

import (
	"context"
	"crypto/rand"
	"errors"
	"math"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// PAG-3. Each read under way has buffers, and perhaps a thread.
func TestFewOfManyFaultsReadAtOnce(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	const processes, most = 2000, 256
	store := &meetingStore{wanted: math.MaxInt32}
	store.met, store.meet = context.WithCancel(t.Context())
	defer store.meet()
	page := make([]byte, pageSize)
	_, _ = rand.Read(page)
	blob, err := snapshot.WriteBytes(t.Context(), store, page)
	must(err)
	p, err := New(Config{Dir: t.TempDir(), Chunks: store})
	must(err)
	defer func() { must(p.Close()) }()
	var faults sync.WaitGroup
	fault := func(g *Group) {
		fd, err := unix.IoctlRetInt(int(g.Device().Fd()), NewRequest)
		must(errors.Join(err, handshake(fd)))
		s, err := g.newSpace(fd, newUserfault(fd))
		must(err)
		s.table = table{leaves: map[uint64]*leaf{}}
		s.table.replaceRegions(pageAt(0), region{pageAt(0), backing{own: NewSource(blob)}})
		e := editor{table: &s.table}
		e.fill(pageAt(0), inOwnBlob)
		e.finish()
		faults.Go(func() {
			defer s.closeDescriptor()
			_ = s.resolve(0) // there is no such page to install
		})
	}
	settled := func() int32 {
		for last := int32(0); ; time.Sleep(300 * time.Millisecond) {
			now := store.waiting.Load()
			if now > 0 && now == last {
				return now
			}
			last = now
		}
	}
	crowd, neighbour := p.NewGroup(func(error) {}), p.NewGroup(func(error) {})
	defer crowd.Close()
	defer neighbour.Close()
	for range processes {
		fault(crowd)
	}
	before := settled()
	if before > most {
		t.Errorf("%d faults read at once", before)
	}
	fault(neighbour)
	for deadline := time.Now().Add(10 * time.Second); store.waiting.Load() <= before; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a neighbour's fault waits behind the crowd")
		}
	}
	store.meet()
	faults.Wait()
}
