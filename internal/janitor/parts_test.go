package janitor

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/pack"
)

func TestThePartsOfACompactionCoverEveryRecord(t *testing.T) {
	y := newYard(t, kvtest.New(), newBucket())
	var tasks []ledger.Record
	for i := range uint64(12) {
		setUp := y.snapshot(fmt.Sprint("setup", i), y.image, map[string][]byte{"own": noise(2*i+1, 40<<10), "build": noise(2*i+2, 200<<10)})
		tasks = append(tasks, y.snapshot(fmt.Sprint("task", i), setUp, map[string][]byte{"build": nil}))
		y.remove(setUp)
	}
	var parts sync.WaitGroup
	for i := range uint32(3) {
		parts.Go(func() {
			if res, err := y.Compact(y.ctx, &api.CompactRequest{Part: i, Parts: 3}); err != nil || res.WrittenBytes == 0 {
				t.Errorf("part %d: %v, %v", i, res, err)
			}
		})
	}
	parts.Wait()
	must(y.collect(y.ctx, new(api.CollectResponse)))
	if res := must(y.Fsck(y.ctx, new(api.FsckRequest))); len(res.Missing)+len(res.Damaged) > 0 || res.StoredBytes > res.LiveBytes*13/10 {
		t.Error(res)
	}
	for i, task := range tasks {
		y.wantFile(task, "own", noise(uint64(2*i+1), 40<<10))
	}
}

// colleagues gives y two more janitors, and one that is registered but does not answer.
func (y *yard) colleagues(etcd kv.Store) { y.colleaguesOn(etcd, y.store) }

func (y *yard) colleaguesOn(etcd kv.Store, store blob.Store) {
	for _, answers := range []bool{true, true, false} {
		j := newJanitor(y.t, etcd, store)
		_, handler := apiconnect.NewJanitorHandler(j)
		server := httptest.NewServer(handler)
		y.t.Cleanup(server.Close)
		if j.config.Self.Address = server.URL; !answers {
			server.Close()
		}
		check(y.t, j.renew(y.ctx))
	}
	y.config.Janitors = func(url string) apiconnect.JanitorClient { return apiconnect.NewJanitorClient(http.DefaultClient, url) }
	check(y.t, y.members.Refresh(y.ctx))
}

func TestFsckInPartsFindsWhatItFindsAlone(t *testing.T) {
	etcd, store := kvtest.New(), newBucket()
	y := newYard(t, etcd, store)
	y.colleagues(etcd)
	var records []ledger.Record
	for i := range uint64(12) {
		records = append(records, y.snapshot(fmt.Sprint("task", i), y.image, map[string][]byte{"own": noise(i+2, 40<<10), "same": noise(1, 40<<10)}))
	}
	compare := func(findings int) {
		t.Helper()
		y.partBytes = 1 << 40
		alone := must(y.Fsck(y.ctx, new(api.FsckRequest)))
		y.partBytes = 1
		together := must(y.Fsck(y.ctx, new(api.FsckRequest)))
		if len(y.helpers(alone.StoredBytes)) != 4 || !proto.Equal(alone, together) || len(alone.Missing)+len(alone.Damaged) < findings {
			t.Fatalf("alone: %v\ntogether: %v", alone, together)
		}
	}
	compare(0)
	for i, r := range append(records, y.image) {
		name := ledger.RootOf(r).Manifest.Pack.String()
		data := bytes.Clone(must(store.Get(y.ctx, name, 0, blob.ToEnd)))
		data[len(data)/2] ^= 1
		check(t, store.Put(y.ctx, name, data))
		compare(i + 1)
	}
}

func TestFsckDoesNotBelieveAJanitorWithTheWrongStore(t *testing.T) {
	etcd, store := kvtest.New(), newBucket()
	y := newYard(t, etcd, store)
	for i := range uint64(12) {
		y.snapshot(fmt.Sprint("task", i), y.image, map[string][]byte{"own": noise(i+2, 40<<10)})
	}
	must(y.collect(y.ctx, new(api.CollectResponse))) // which marks the store
	y.colleaguesOn(etcd, newBucket())
	y.partBytes = 1
	if res := must(y.Fsck(y.ctx, new(api.FsckRequest))); len(y.helpers(res.StoredBytes)) != 4 || len(res.Missing)+len(res.Damaged) > 0 {
		t.Error(res)
	}
}

// tally counts what listings return.
type tally struct {
	blob.Store
	listed atomic.Int64
}

func (s *tally) List(ctx context.Context, prefix string, fn func(blob.Info) error) error {
	return s.Store.List(ctx, prefix, func(info blob.Info) error {
		if strings.HasPrefix(info.Name, pack.Prefix) {
			s.listed.Add(1)
		}
		return fn(info)
	})
}

func TestALargeStoreIsListedASliceAtATime(t *testing.T) {
	store := &tally{Store: &haunted{bucket: newBucket()}}
	y := newYard(t, kvtest.New(), store)
	y.stock.large = 10
	add := func(from, to uint64) (added []ledger.Record) {
		for i := from; i < to; i++ {
			added = append(added, y.snapshot(fmt.Sprint("task", i), y.image, map[string][]byte{"own": noise(i+1, 1<<10)}))
		}
		return added
	}
	collect, known := y.collectInBackground(), add(0, 60)
	check(t, collect(y.ctx))
	y.remove(slices.Concat(known[:10], add(60, 70))...)
	add(70, 80)

	store.listed.Store(0)
	check(t, collect(y.ctx))
	for _, r := range known[:10] {
		if _, err := store.Get(y.ctx, ledger.RootOf(r).Manifest.Pack.String(), 0, 1); err == nil {
			t.Errorf("the pack of %v had been listed, and is not collected at once", r)
		}
	}
	for range 2*len(sliceDigits) - 1 {
		check(t, collect(y.ctx))
	}
	if listed := store.listed.Load(); listed > 2*81 {
		t.Errorf("two rounds of slices listed %d packs, of 81", listed)
	}
	if res := must(y.Fsck(y.ctx, new(api.FsckRequest))); len(res.Missing)+len(res.Damaged)+len(res.Leaked) > 0 {
		t.Error(res)
	}
}

// OV-5.
func TestJanitorsInPartsAlsoCompactWhatAnImageReaches(t *testing.T) {
	etcd := kvtest.New()
	y := newYard(t, etcd, newBucket())
	y.colleagues(etcd)
	y.partBytes = 1
	kept := noise(1, 40<<10)
	setUp := y.snapshot("setup", y.image, map[string][]byte{"kept": kept, "build": noise(2, 400<<10)})
	task := y.snapshot("task", setUp, map[string][]byte{"build": nil})
	published := &ledger.Image{Name: "published", Root: task.Root}
	check(t, y.ledger.Commit(y.ctx, ledger.Commit{Holders: []ledger.Record{task}, Put: []ledger.Record{published}}))
	y.remove(setUp, task)
	go y.repeat(y.ctx, chore{interval: markInterval, do: y.markOnDemand})
	y.settle()
	y.wantFile(published, "kept", kept)
}
