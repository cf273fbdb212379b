package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/embedded"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func wantErr(t testing.TB, what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

// tapped lets a test stand between the ledger and etcd.
type tapped struct {
	kv.Store
	tap atomic.Pointer[func(context.Context, kv.Txn) (kv.Result, error)]
}

func (s *tapped) Txn(ctx context.Context, txn kv.Txn) (kv.Result, error) {
	if writes := len(txn.Then) > 0 && txn.Then[0].Kind == kv.KindTxn; writes {
		if tap := s.tap.Swap(nil); tap != nil {
			return (*tap)(ctx, txn)
		}
	}
	return s.Store.Txn(ctx, txn)
}

func (s *tapped) onNextWrite(tap func(context.Context, kv.Txn) (kv.Result, error)) { s.tap.Store(&tap) }

// fixture is a ledger on a real etcd with default limits, two hosts and an image.
type fixture struct {
	*Ledger
	ctx   context.Context
	etcd  *tapped
	a, b  *Incarnation
	image *Image
}

func setUp(t testing.TB) *fixture {
	server := must(embedded.Start(t.Context(), embedded.Config{Dir: t.TempDir(), NoSync: true}))
	t.Cleanup(server.Close)
	return setUpOn(t, must(kv.Dial(server.Endpoints(), nil)))
}

func setUpOn(t testing.TB, etcd kv.Store) *fixture {
	f := &fixture{ctx: t.Context(), etcd: &tapped{Store: etcd}}
	f.Ledger = must(OpenStore(f.ctx, f.etcd))
	t.Cleanup(func() { f.Close() })
	f.a, f.b = must(f.Register(f.ctx, Member{Name: "a", Role: Host})), must(f.Register(f.ctx, Member{Name: "b", Role: Host}))
	upload := must(f.Uploads.OpenUpload(f.ctx, f.a))
	f.image = &Image{Name: "base", Root: rootIn(upload)}
	wantErr(t, "import", f.Commit(f.ctx, Commit{By: f.a, Upload: upload, CloseUpload: true, Put: []Record{f.image}}), nil)
	return f
}

func rootIn(upload pack.UploadID, more ...pack.ID) snapshot.Root {
	id := pack.ID{Upload: upload}
	return snapshot.Root{
		Manifest: pack.Ref{Hash: chunk.Sum(upload[:]), Location: pack.Location{Pack: id, Offset: 8, Length: 9, Lead: 7}},
		Packs:    slices.SortedFunc(slices.Values(append([]pack.ID{id}, more...)), pack.ID.Compare),
	}
}

func like(n int, s Sandbox) []*Sandbox {
	children := make([]*Sandbox, n)
	for i := range children {
		child := s
		children[i] = &child
	}
	return children
}

func (f *fixture) fork(n int, s Sandbox) []*Sandbox {
	children, _, err := f.Fork(f.ctx, randomName(), f.image, like(n, s))
	return must(children, err)
}

func (f *fixture) put(by *Incarnation, r Record) error {
	return f.Commit(f.ctx, Commit{By: by, Put: []Record{r}})
}

func (f *fixture) count(prefix string) int {
	return must(f.conn.readOne(f.ctx, kv.Prefix(prefix).Count())).Count
}

func ids(sandboxes []*Sandbox) (ids []string) {
	for _, s := range sandboxes {
		ids = append(ids, s.ID)
	}
	return ids
}

func TestCommitRefersOnlyToHeldPacks(t *testing.T) {
	f := setUp(t)
	upload := must(f.Uploads.OpenUpload(f.ctx, f.a))
	s := &Snapshot{ID: "s", Root: rootIn(upload, f.image.Root.Packs...)}
	c := Commit{By: f.a, Upload: upload, Put: []Record{s}}
	wantErr(t, "no holder", f.Commit(f.ctx, c), ErrInvalid)

	stale := *f.image
	wantErr(t, "touching the image", f.put(nil, f.image), nil)
	c.Holders = []Record{&stale}
	if conflict, ok := errors.AsType[*ConflictError](f.Commit(f.ctx, c)); !ok || conflict.Record != &stale {
		t.Fatalf("a changed holder: %v", conflict)
	}
	stale.Rev = f.image.Rev
	wantErr(t, "a forged revision", f.Commit(f.ctx, c), ErrInvalid)

	c.Holders, c.By = []Record{f.image}, f.b
	wantErr(t, "another's upload", f.Commit(f.ctx, c), ErrUploadClosed)
	c.By, c.CloseUpload = f.a, true
	wantErr(t, "a good commit", f.Commit(f.ctx, c), nil)
	if got := must(f.GetSnapshot(f.ctx, "s")); !got.Root.Equal(s.Root) || got.Rev != s.Rev {
		t.Fatalf("read back %+v, want %+v", got, s)
	}
	c.Put = []Record{&Snapshot{ID: "late", Root: s.Root}}
	wantErr(t, "a closed upload", f.Commit(f.ctx, c), ErrUploadClosed)
}

func TestSandboxMovesOnlyWhenFenced(t *testing.T) {
	f := setUp(t)
	s := f.fork(1, Sandbox{Incarnation: f.a.ID})[0]
	taken := *s
	taken.Incarnation, taken.Epoch = f.b.ID, 2
	wantErr(t, "a silent rollback", f.put(f.b, &taken), ErrInvalid)
	taken.Generation++
	wantErr(t, "from a live host", f.put(f.b, &taken), ErrOwned)
	wantErr(t, "deleting it", f.Commit(f.ctx, Commit{Delete: []Record{s}}), ErrOwned)

	members := f.NewMembers()
	silent := must(members.Owner(f.ctx, s))
	wantErr(t, "a late renewal", f.Renew(f.ctx, f.a, nil), nil)
	wantErr(t, "marking after it", f.MarkDead(f.ctx, silent), nil)
	wantErr(t, "renewing still", f.Renew(f.ctx, f.a, nil), nil)
	wantErr(t, "refresh", members.Refresh(f.ctx), nil)
	wantErr(t, "marking", f.MarkDead(f.ctx, must(members.Owner(f.ctx, s))), nil)
	wantErr(t, "renewing when dead", f.Renew(f.ctx, f.a, nil), ErrDead)
	wantErr(t, "committing when dead", f.put(f.a, s), ErrDead)
	wantErr(t, "from a dead host", f.put(f.b, &taken), ErrOwned)

	wantErr(t, "fencing", f.Fence(f.ctx, must(f.GetMember(f.ctx, f.a.ID))), nil)
	wantErr(t, "from a fenced host", f.put(f.b, &taken), nil)
	if a, b := must(f.OwnedBy(f.ctx, f.a.ID)), must(f.OwnedBy(f.ctx, f.b.ID)); len(a) != 0 || !slices.Equal(b, []string{s.ID}) {
		t.Fatalf("a owns %v and b owns %v", a, b)
	}
}

func TestLostReplyIsSettledAfterTheRecordIsGone(t *testing.T) {
	f := setUp(t)
	s := f.fork(1, Sandbox{Incarnation: f.a.ID})[0]
	f.etcd.onNextWrite(func(ctx context.Context, txn kv.Txn) (kv.Result, error) {
		must(f.etcd.Store.Txn(f.ctx, txn))
		must(f.Destroy(f.ctx, []string{s.ID}))
		return kv.Result{}, context.DeadlineExceeded
	})
	s.Incarnation = ""
	wantErr(t, "a pause that landed", f.put(f.a, s), nil)
}

func TestDelayedTryCannotLandAgain(t *testing.T) {
	f := setUp(t)
	var delayed kv.Txn
	f.etcd.onNextWrite(func(_ context.Context, txn kv.Txn) (kv.Result, error) {
		delayed = txn
		return kv.Result{}, context.DeadlineExceeded
	})
	named := &Image{Name: "named", Root: f.image.Root}
	wantErr(t, "naming", f.Commit(f.ctx, Commit{Holders: []Record{f.image}, Put: []Record{named}}), nil)
	wantErr(t, "deleting", f.Commit(f.ctx, Commit{Delete: []Record{named}}), nil)
	must(f.etcd.Store.Txn(f.ctx, delayed))
	_, err := f.GetImage(f.ctx, "named")
	wantErr(t, "after the first try arrived", err, ErrNotFound)
}

func TestMergedCommitsFailAlone(t *testing.T) {
	// It takes 17 transactions while etcd is quick, and 42 if it is so slow that the window never grows.
	testMergedCommits(t, setUp(t), 45)
	synctest.Test(t, func(t *testing.T) {
		testMergedCommits(t, setUpOn(t, &queued{Store: kvtest.New(), lag: time.Millisecond}), 18)
	})
}

func testMergedCommits(t *testing.T, f *fixture, most int64) {
	children := f.fork(500, Sandbox{Incarnation: f.a.ID})
	upload := must(f.Uploads.OpenUpload(f.ctx, f.a))
	var commits []Commit
	for i, s := range children {
		if touched := *s; i%50 == 0 {
			wantErr(t, "touching", f.put(nil, &touched), nil)
		}
		s.Incarnation, s.Root = "", rootIn(upload, s.Root.Packs...)
		commits = append(commits, Commit{By: f.a, Upload: upload, Put: []Record{s}})
	}
	before := must(f.Revision(f.ctx))
	for i, err := range f.CommitEach(f.ctx, commits) {
		if i%50 == 0 {
			wantErr(t, "a touched one", err, ErrConflict)
		} else {
			wantErr(t, "an untouched one", err, nil)
		}
	}
	if used := must(f.Revision(f.ctx)) - before; used > most {
		t.Errorf("500 commits took %d transactions", used)
	}
	if owned := must(f.OwnedBy(f.ctx, f.a.ID)); len(owned) != 10 {
		t.Errorf("%d are still on the host", len(owned))
	}
}

func TestOnlyOneClaimWins(t *testing.T) { aloneAndInGroups(t, testOnlyOneClaimWins) }

func testOnlyOneClaimWins(t *testing.T, setUp func(testing.TB) *fixture) {
	f := setUp(t)
	var commits []Commit
	for _, s := range f.fork(20, Sandbox{}) {
		for _, host := range []*Incarnation{f.a, f.b, f.a} {
			claim := *s
			claim.Incarnation, claim.Epoch = host.ID, 2
			commits = append(commits, Commit{By: host, Put: []Record{&claim}})
		}
	}
	errs := f.CommitEach(f.ctx, commits)
	owned := len(must(f.OwnedBy(f.ctx, f.a.ID))) + len(must(f.OwnedBy(f.ctx, f.b.ID)))
	if lost := slices.DeleteFunc(errs, func(err error) bool { return !errors.Is(err, ErrConflict) }); len(lost) != 40 || owned != 20 {
		t.Fatalf("%d conflicts and %d owned, want 40 and 20", len(lost), owned)
	}
}

func TestForkHappensOncePerKey(t *testing.T) { aloneAndInGroups(t, testForkHappensOncePerKey) }

func testForkHappensOncePerKey(t *testing.T, setUp func(testing.TB) *fixture) {
	for _, n := range []int{16, 2000} {
		f := setUp(t)
		child := Sandbox{Incarnation: f.a.ID, Labels: map[string]string{"run": "1"}}
		var calls sync.WaitGroup
		var firsts atomic.Int32
		for range 3 {
			calls.Go(func() {
				children, repeated, err := f.Fork(f.ctx, "key", f.image, like(n, child))
				if err != nil || len(children) != n {
					t.Errorf("%d children, %v", len(children), err)
				}
				if !repeated {
					firsts.Add(1)
				}
			})
		}
		if calls.Wait(); firsts.Load() != 1 || must(f.Count(f.ctx)).Sandboxes != n {
			t.Fatalf("%d calls made %d children", firsts.Load(), must(f.Count(f.ctx)).Sandboxes)
		}
		_, _, err := f.Fork(f.ctx, "key", f.image, like(n+1, child))
		wantErr(t, "the key for another fork", err, ErrInvalid)

		wantErr(t, "retiring", f.Retire(f.ctx, f.a.ID), nil)
		must(f.Destroy(f.ctx, ids(must(f.Forked(f.ctx, "key")))))
		wantErr(t, "tidying", f.Tidy(f.ctx, kvtest.At(time.Now())), nil)
		wantErr(t, "tidying later", f.Tidy(f.ctx, kvtest.At(time.Now().Add(ForkMemory-time.Minute))), nil)
		child.Incarnation = f.b.ID
		children, repeated, err := f.Fork(f.ctx, "key", f.image, like(n, child))
		if err != nil || !repeated || !children[n-1].Destroyed || f.count(sandboxPrefix)+f.count(familyLabelPrefix) != 0 {
			t.Fatalf("after destroying them: repeated %v, %v, %d records", repeated, err, f.count(sandboxPrefix))
		}
		wantErr(t, "tidying much later", f.Tidy(f.ctx, kvtest.At(time.Now().Add(2*ForkMemory))), nil)
		if left := f.count("fy/") - f.count(lanePrefix); left != 8 { // cluster, level, bar, roster, the image and its stamp, and b's two
			t.Fatalf("%d keys are left", left)
		}
	}
}

func TestForkOntoADeadHostLeavesNothing(t *testing.T) {
	aloneAndInGroups(t, testForkOntoADeadHostLeavesNothing)
}

func testForkOntoADeadHostLeavesNothing(t *testing.T, setUp func(testing.TB) *fixture) {
	f := setUp(t)
	wantErr(t, "retiring", f.Retire(f.ctx, f.b.ID), nil)
	for _, n := range []int{16, 2500} {
		children := like(n, Sandbox{Incarnation: f.a.ID, TTL: time.Hour})
		children[n-1].Incarnation = f.b.ID
		_, _, err := f.Fork(f.ctx, "key", f.image, children)
		if dead, ok := errors.AsType[*DeadError](err); !ok || dead.Incarnation != f.b.ID {
			t.Fatal(err)
		}
		for _, prefix := range []string{sandboxPrefix, ownerPrefix, sandboxExpiryPrefix, pendingPrefix, familyPrefix} {
			if left := f.count(prefix); left != 0 {
				t.Errorf("%d keys under %s", left, prefix)
			}
		}
	}
}

func TestListingsAndScansMissNothing(t *testing.T) {
	aloneAndInGroups(t, testListingsAndScansMissNothing)
}

func testListingsAndScansMissNothing(t *testing.T, setUp func(testing.TB) *fixture) {
	f := setUp(t)
	var all []*Sandbox
	for i := range 200 {
		labels := map[string]string{"run": fmt.Sprint(i % 2), "task": fmt.Sprint(i % 7)}
		all = append(all, f.fork([]int{1, 1, 2, 16, 90}[i%5], Sandbox{Incarnation: f.a.ID, Labels: labels})...)
		snap := &Snapshot{ID: randomName(), Labels: labels, Root: f.image.Root}
		wantErr(t, "snapshot", f.Commit(f.ctx, Commit{Holders: []Record{f.image}, Put: []Record{snap}}), nil)
	}
	visited := map[string]bool{}
	must(f.ReadRoots(f.ctx, 0, func(r Record) { visited[r.String()] = true }))
	if len(visited) != len(all)+201 || len(all) <= scanPage {
		t.Fatalf("the scan saw %d of %d", len(visited), len(all)+201)
	}
	must(f.Destroy(f.ctx, ids(all[:300])))
	for _, labels := range []map[string]string{nil, {"run": "1"}, {"run": "0", "task": "3"}, {"run": "2"}} {
		want := ids(slices.DeleteFunc(slices.Clone(all[300:]), func(s *Sandbox) bool { return !matches(s.Labels, labels) }))
		slices.Sort(want)
		for _, limit := range []int{37, MaxPage} {
			var got []string
			for page, more := "", true; more; more = page != "" {
				found, next, err := f.ListSandboxes(f.ctx, labels, page, limit)
				if err != nil || len(found) > limit {
					t.Fatal(len(found), err)
				}
				got, page = append(got, ids(found)...), next
			}
			if !slices.Equal(got, want) {
				t.Errorf("%v by %d: listed %d, want %d", labels, limit, len(got), len(want))
			}
		}
	}
	snapshots := 0
	for page, more := "", true; more; more = page != "" {
		found, next, err := f.ListSnapshots(f.ctx, map[string]string{"run": "0", "task": "0"}, page, 4)
		wantErr(t, "listing snapshots", err, nil)
		snapshots, page = snapshots+len(found), next
	}
	if snapshots != 15 {
		t.Errorf("listed %d snapshots, want 15", snapshots)
	}
}

func TestPausedSandboxesDoNotExpire(t *testing.T) {
	f := setUp(t)
	s := f.fork(3, Sandbox{Incarnation: f.a.ID, TTL: time.Minute})
	s[0].Incarnation, s[1].Expires = "", time.Now().Add(24*time.Hour)
	snap := &Snapshot{ID: "s", Root: f.image.Root, Expires: time.Now().Add(time.Minute)}
	wantErr(t, "commit", f.Commit(f.ctx, Commit{By: f.a, Put: []Record{s[0], s[1], snap}}), nil)
	wantErr(t, "early", errors.Join(f.Expire(f.ctx, kvtest.At(time.Now()), allOf), f.ExpireSnapshots(f.ctx, kvtest.At(time.Now()))), nil)
	if counts := must(f.Count(f.ctx)); counts.Sandboxes != 3 || counts.Snapshots != 1 {
		t.Fatalf("before their time: %+v", counts)
	}
	wantErr(t, "late", errors.Join(f.Expire(f.ctx, kvtest.At(time.Now().Add(12*time.Hour)), allOf), f.ExpireSnapshots(f.ctx, kvtest.At(time.Now().Add(12*time.Hour)))), nil)
	if waiting := must(f.Tombstones(f.ctx)); !slices.Equal(waiting[f.a.ID], []string{s[2].ID}) {
		t.Fatalf("tombstones: %v", waiting)
	}
	wantErr(t, "retiring", f.Retire(f.ctx, f.a.ID), nil)
	must(f.Tombstones(f.ctx))
	if counts := must(f.Count(f.ctx)); counts != (Counts{Sandboxes: 2, Images: 1}) {
		t.Fatalf("after their time: %+v", counts)
	}
}

func TestReservationsNeverOverdraw(t *testing.T) {
	f := setUp(t)
	wantErr(t, "without a capacity", f.Accounts.Reserve(f.ctx, f.a, 1<<60, 0), nil)
	wantErr(t, "capacity", f.Accounts.SetCapacity(f.ctx, 1000), nil)
	wantErr(t, "the first", f.Accounts.Reserve(f.ctx, f.a, 600, 0), nil)
	wantErr(t, "the second", f.Accounts.Reserve(f.ctx, f.b, 600, 0), ErrFull)
	wantErr(t, "a save", f.Accounts.Reserve(f.ctx, f.a, 0, 500), nil)
	wantErr(t, "before it is measured", f.Accounts.Reserve(f.ctx, f.b, 600, 0), ErrFull)
	wantErr(t, "measuring", f.Accounts.Measure(f.ctx, func() (uint64, error) { return 300, nil }), nil)
	if s := must(f.Accounts.GetStorage(f.ctx)); s != (Storage{Capacity: 1000, Stored: 300}) {
		t.Fatalf("%+v", s)
	}
	var calls sync.WaitGroup
	var granted atomic.Int32
	for range 20 {
		host := must(f.Register(f.ctx, Member{}))
		calls.Go(func() {
			if f.Accounts.Reserve(f.ctx, host, 100, 0) == nil {
				granted.Add(1)
			}
		})
	}
	if calls.Wait(); granted.Load() > 7 || must(f.Accounts.GetStorage(f.ctx)).Reserved != 100*uint64(granted.Load()) {
		t.Fatalf("%d granted: %+v", granted.Load(), must(f.Accounts.GetStorage(f.ctx)))
	}
}

func TestEmbeddedKeepsRecords(t *testing.T) {
	dir := t.TempDir()
	var clusters []string
	for range 2 {
		server := must(embedded.Start(t.Context(), embedded.Config{Dir: dir}))
		l := must(Open(t.Context(), Config{Endpoints: server.Endpoints()}))
		mark := must(l.Guard.GetStoreMark(t.Context()))
		if must(l.Guard.MarkStore(t.Context(), must(blob.Open(t.Context(), t.TempDir())), Marks{StoreMark: mark, Top: mark.Count})); mark.Moved {
			t.Error("a restart looks like a restore")
		}
		clusters = append(clusters, l.ClusterID())
		l.Close()
		server.Close()
	}
	if clusters[0] != clusters[1] {
		t.Fatal(clusters)
	}
}

func FuzzDecodeRecord(f *testing.F) {
	root := rootIn(pack.UploadID{1}, pack.ID{Seq: 1 << 30})
	f.Add(must((&Sandbox{Root: root, Running: root.Packs[:1]}).encode()))
	f.Fuzz(func(t *testing.T, value []byte) {
		for _, prefix := range []string{sandboxPrefix, snapshotPrefix, imagePrefix} {
			if r, err := decodeRecord(kv.Pair{Key: prefix + "x", Value: value, Rev: 1}); err == nil {
				must(decodeRecord(kv.Pair{Key: prefix + "x", Value: must(r.encode()), Rev: 1}))
			} else {
				wantErr(t, "decoding", err, ErrDamaged)
			}
		}
	})
}
