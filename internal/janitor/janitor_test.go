package janitor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/embedded"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// yard is a janitor that is not running, a host's incarnation and an image.
type yard struct {
	*Janitor
	t     testing.TB
	ctx   context.Context
	host  *ledger.Incarnation
	image *ledger.Image
}

func realEtcd(t *testing.T) kv.Store {
	server := must(embedded.Start(t.Context(), embedded.Config{Dir: t.TempDir(), NoSync: true}))
	t.Cleanup(server.Close)
	return must(kv.Dial(server.Endpoints(), nil))
}

func newJanitor(t testing.TB, etcd kv.Store, store blob.Store) *Janitor {
	l := must(ledger.OpenStore(t.Context(), etcd))
	t.Cleanup(func() { l.Close() })
	j := must(New(Config{Ledger: l, Store: store, Hosts: func(string) apiconnect.HostClient { return mute{} }}))
	j.doubt = 0
	// Most tests' hosts never renew, so every start would be cold. The simulation and cold_start_test.go judge theirs.
	j.start.judged.Store(true)
	return j
}

func newYard(t testing.TB, etcd kv.Store, store blob.Store) *yard {
	y := &yard{Janitor: newJanitor(t, etcd, store), t: t, ctx: t.Context(), image: &ledger.Image{Name: "base"}}
	check(t, y.renew(y.ctx))
	y.host = must(y.ledger.Register(y.ctx, ledger.Member{Role: ledger.Host}))
	y.save(y.image, nil, map[string][]byte{"sh": noise(0, 100<<10)})
	return y
}

// save commits r as base with these files changed.
func (y *yard) save(r, base ledger.Record, files map[string][]byte) {
	c := ledger.Commit{By: y.host, Upload: must(y.ledger.Uploads.OpenUpload(y.ctx, y.host)), CloseUpload: true, Put: []ledger.Record{r}}
	var from snapshot.Root
	if base != nil {
		from, c.Holders = *ledger.RootOf(base), []ledger.Record{base}
	}
	uploader := pack.NewUploader(y.store, c.Upload, nil)
	*ledger.RootOf(r) = must(edit(y.ctx, direct{y.store}, uploader, from, r.String(), files))
	check(y.t, errors.Join(uploader.Flush(y.ctx), y.ledger.Commit(y.ctx, c)))
}

func (y *yard) snapshot(id string, base ledger.Record, files map[string][]byte) *ledger.Snapshot {
	s := &ledger.Snapshot{ID: id, Created: time.Now()}
	y.save(s, base, files)
	return s
}

func (y *yard) remove(records ...ledger.Record) {
	for _, r := range records {
		check(y.t, y.ledger.Commit(y.ctx, ledger.Commit{Delete: []ledger.Record{must(y.ledger.Reread(y.ctx, r))}}))
	}
}

// settle collects, and wants a clean store within the bound that another round would not change.
func (y *yard) settle() *api.FsckResponse {
	y.t.Helper()
	must(y.Collect(y.ctx, nil))
	res := must(y.Fsck(y.ctx, new(api.FsckRequest)))
	if len(res.Missing)+len(res.Damaged)+len(res.Leaked) > 0 || float64(res.StoredBytes) > 1.3*float64(res.LiveBytes) {
		y.t.Fatalf("fsck: %v", res)
	}
	if again := must(y.Collect(y.ctx, nil)); again.RewrittenBytes+again.DeletedBytes > 0 {
		y.t.Fatalf("a second collection found work: %v", again)
	}
	return res
}

func (y *yard) wantFile(r ledger.Record, name string, want []byte) {
	y.t.Helper()
	now, reader := *ledger.RootOf(must(y.ledger.Reread(y.ctx, r))), direct{y.store}
	entry := must(snapshot.Lookup(y.ctx, reader, must(snapshot.Open(y.ctx, reader, now)).Files, name))
	got := make([]byte, entry.Data.Size())
	must(entry.Data.ReadAt(y.ctx, reader, got, 0))
	if !bytes.Equal(got, want) || now.Digest() != ledger.RootOf(r).Digest() {
		y.t.Fatalf("%v: %s is not what was saved", r, name)
	}
}

func TestCompactionRemovesDuplicatesAndDeadChunks(t *testing.T) {
	store := newBucket()
	y := newYard(t, realEtcd(t), store)
	imagePacks := store.names(pack.Prefix)
	library := noise(1, 300<<10)
	var all []ledger.Record
	// Tasks arrive in waves, so later ones must share what compaction wrote before.
	for wave := range 3 {
		for i := range 6 {
			seed := uint64(100*wave + 10*i + 10)
			setUp := y.snapshot(fmt.Sprint("setup", seed), y.image, map[string][]byte{
				"library": library, "own": noise(seed, 40<<10), "build": noise(seed+1, 100<<10),
			})
			task := y.snapshot(fmt.Sprint("task", seed), setUp, map[string][]byte{"build": nil})
			children, _, err := y.ledger.Fork(y.ctx, task.ID, task, []*ledger.Sandbox{{}, {}})
			check(t, err)
			y.remove(setUp)
			all = append(all, task, children[0], children[1])
		}
		before := must(y.Measure(y.ctx, nil)).StoredBytes
		res := y.settle()
		t.Logf("wave %d: %d bytes became %d, for %d live", wave, before, res.StoredBytes, res.LiveBytes)
	}
	for i, r := range all {
		y.wantFile(r, "library", library)
		if !ledger.RootOf(must(y.ledger.Reread(y.ctx, r))).Equal(*ledger.RootOf(must(y.ledger.Reread(y.ctx, all[i-i%3])))) {
			t.Errorf("%v no longer shares its parent's locations", r)
		}
	}
	y.remove(all...)
	y.settle()
	if left := store.names(""); len(left) != len(imagePacks)+1 || !slices.Equal(store.names(pack.Prefix), imagePacks) {
		t.Fatalf("the bucket holds %v, and the image was %v", left, imagePacks)
	}
}

func TestCompactionGathersADeepChainUnderItsForks(t *testing.T) {
	y := newYard(t, kvtest.New(), newBucket())
	var chain []ledger.Record
	var running *ledger.Sandbox
	for i, tip := 0, ledger.Record(y.image); i < 100; i++ {
		tip = y.snapshot(fmt.Sprint(i), tip, map[string][]byte{fmt.Sprint(i): noise(uint64(i+1), 40<<10)})
		if chain = append(chain, tip); i == 50 {
			running = &ledger.Sandbox{Incarnation: y.host.ID}
			_, _, err := y.ledger.Fork(y.ctx, "key", tip, []*ledger.Sandbox{running})
			check(t, err)
		}
	}
	y.remove(chain[:90]...)
	must(y.Collect(y.ctx, nil))
	y.wantFile(running, "50", noise(51, 40<<10))
	if tip := must(y.ledger.GetSnapshot(y.ctx, "99")); len(tip.Root.Packs) > 4 {
		t.Errorf("the tip is in %d packs", len(tip.Root.Packs))
	}
	check(t, y.ledger.Retire(y.ctx, y.host.ID))
	y.remove(running)
	y.settle()
	y.wantFile(chain[99], "3", noise(4, 40<<10))
}

func TestFsckNamesWhatIsWrong(t *testing.T) {
	store := newBucket()
	y := newYard(t, kvtest.New(), store)
	own := func(id string) string {
		return y.snapshot(id, y.image, map[string][]byte{id: noise(uint64(len(id)), 9000)}).Root.Manifest.Pack.String()
	}
	gone, flipped, leaked := own("a"), own("bb"), own("ccc")
	store.Delete(y.ctx, gone)
	store.objects[flipped].data[100] ^= 1
	y.remove(&ledger.Snapshot{ID: "ccc"})
	res := must(y.Fsck(y.ctx, new(api.FsckRequest)))
	if want := []string{gone + ", held by snapshot a and 0 more"}; len(res.Missing) != 2 || !slices.Equal(res.Missing[:1], want) ||
		len(res.Damaged) != 1 || !bytes.HasPrefix([]byte(res.Damaged[0]), []byte(flipped)) || !slices.Equal(res.Leaked, []string{leaked}) {
		t.Fatal(res)
	}
	if quick := must(y.Fsck(y.ctx, &api.FsckRequest{Quick: true})); len(quick.Missing) != 2 || len(quick.Damaged) != 0 {
		t.Fatal(quick)
	}
}

func TestDiff(t *testing.T) {
	y := newYard(t, kvtest.New(), newBucket())
	a := y.snapshot("a", y.image, map[string][]byte{"edited": []byte("1"), "removed": []byte("22")})
	y.snapshot("b", a, map[string][]byte{"edited": []byte("333"), "removed": nil, "added\xff": []byte("4444")})
	var got []string
	send := func(res *api.DiffResponse) error {
		for _, c := range res.Changes {
			got = append(got, fmt.Sprint(c.Kind, " ", c.Path, " ", c.Size))
		}
		return nil
	}
	check(t, y.diff(y.ctx, &api.DiffRequest{From: "a", To: "b"}, send))
	if want := []string{"ADDED /added\uFFFD 4", "MODIFIED /edited 3", "REMOVED /removed 2"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
	if err := y.diff(y.ctx, &api.DiffRequest{From: "base", To: "c"}, send); api.KindOf(err) != api.NotFound {
		t.Error(err)
	}
}

func wantNothingDeleted(t *testing.T, j *Janitor, store *bucket, want error) {
	t.Helper()
	before := store.names("")
	if _, err := j.Collect(t.Context(), nil); !errors.Is(err, want) || !slices.Equal(store.names(""), before) {
		t.Fatalf("got %v, want %v; the bucket went from %v to %v", err, want, before, store.names(""))
	}
}

func TestRestoredEtcdStopsCollectionUntilFsck(t *testing.T) {
	memory, store := kvtest.New(), newBucket()
	etcd := kvtest.NewSwappable(memory)
	y := newYard(t, etcd, store)
	old := y.snapshot("old", y.image, map[string][]byte{"f": noise(1, 100)})
	upload := must(y.ledger.Uploads.OpenUpload(y.ctx, y.host))
	backup := memory.Backup()
	y.remove(old)
	y.snapshot("new", y.image, map[string][]byte{"f": noise(2, 100)})
	y.settle()

	etcd.Store(backup)
	wantNothingDeleted(t, y.Janitor, store, errRestored)
	if err := y.ledger.Commit(y.ctx, ledger.Commit{By: y.host, Upload: upload}); !errors.Is(err, ledger.ErrDead) {
		t.Fatalf("an old incarnation committed: %v", err)
	}
	if res := must(y.Fsck(y.ctx, &api.FsckRequest{TakeOver: true})); len(res.Missing) == 0 || len(res.Leaked) != 1 {
		t.Fatal(res)
	}
	wantNothingDeleted(t, y.Janitor, store, errRestored)
	y.remove(old)
	must(y.Fsck(y.ctx, &api.FsckRequest{TakeOver: true}))
	check(t, y.renew(y.ctx))
	y.settle()
}

func TestAHostNoticesARestoreThatTheMarkDoesNot(t *testing.T) {
	memory, store := kvtest.New(), newBucket()
	etcd := kvtest.NewSwappable(memory)
	y := newYard(t, etcd, store)
	backup := memory.Backup()
	check(t, y.ledger.Renew(y.ctx, y.host, nil))
	y.snapshot("new", y.image, nil)
	etcd.Store(backup)
	if err := y.ledger.Renew(y.ctx, y.host, nil); !errors.Is(err, ledger.ErrDead) {
		t.Fatal(err)
	}
	wantNothingDeleted(t, y.Janitor, store, errRestored)
}

func TestEmptyEtcdDeletesNothing(t *testing.T) {
	etcd, store := kvtest.NewSwappable(kvtest.New()), newBucket()
	y := newYard(t, etcd, blob.Prefixed(store, "old"))
	etcd.Store(kvtest.New())
	fresh := newJanitor(t, etcd.Load(), newBucket())
	wantNothingDeleted(t, y.Janitor, store, ledger.ErrWrongCluster)
	if _, err := y.Fsck(y.ctx, new(api.FsckRequest)); !errors.Is(err, ledger.ErrWrongCluster) || fresh.ledger.ClusterID() == y.ledger.ClusterID() {
		t.Fatal(err)
	}
	if err := y.Run(y.ctx); !errors.Is(err, ledger.ErrWrongCluster) {
		t.Fatal(err)
	}
}

func TestWrongBucketDeletesNothing(t *testing.T) {
	etcd, store, stale := kvtest.New(), newBucket(), newBucket()
	y := newYard(t, etcd, store)
	y.snapshot("s", y.image, nil)
	y.settle()
	for _, name := range store.names("") {
		stale.objects[name] = store.objects[name]
	}
	y.remove(&ledger.Snapshot{ID: "s"})
	y.settle()
	wantNothingDeleted(t, newJanitor(t, etcd, stale), stale, errWrongStore)
}

func TestAJanitorWithTheWrongBucketSaysSo(t *testing.T) {
	etcd := kvtest.New()
	y := newYard(t, etcd, newBucket())
	y.snapshot("s", y.image, nil)
	y.settle()
	for j, wrong := range map[*Janitor]bool{y.Janitor: false, newJanitor(t, etcd, newBucket()): true} {
		report := must(j.Fsck(y.ctx, &api.FsckRequest{Quick: true}))
		if report.WrongStore != wrong || (len(report.Missing) > 0) != wrong || (len(j.load().Problems) > 0) != wrong {
			t.Errorf("where the store is wrong: %v, the report is %v, and the load %v", wrong, report, j.load())
		}
	}
}

func TestUnreadableRootDeletesNothing(t *testing.T) {
	etcd, store := kvtest.New(), newBucket()
	y := newYard(t, etcd, store)
	y.snapshot("s", y.image, nil)
	must(etcd.Txn(y.ctx, kv.Txn{Then: []kv.Op{kv.Put("fy/n/s", []byte("from a later version"))}}))
	if _, err := y.Collect(y.ctx, nil); !errors.Is(err, ledger.ErrDamaged) || len(store.names(pack.Prefix)) != 2 {
		t.Fatal(err, store.names(""))
	}
}
