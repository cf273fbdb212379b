package ledger

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// aloneAndInGroups runs a test without groups, and with them. A fork of thousands takes several transactions in both.
func aloneAndInGroups(t *testing.T, test func(*testing.T, func(testing.TB) *fixture)) {
	for name, grouped := range map[string]bool{"alone": false, "groups": true} {
		t.Run(name, func(t *testing.T) {
			test(t, func(t testing.TB) *fixture {
				f := setUp(t)
				f.ungrouped = !grouped
				if grouped {
					f.conn.batchBytes /= GroupSize
				}
				return f
			})
		})
	}
}

func (f *fixture) putEach(by *Incarnation, upload pack.UploadID, all []*Sandbox, edit func(*Sandbox)) []error {
	commits := make([]Commit, len(all))
	for i, s := range all {
		edit(s)
		commits[i] = Commit{By: by, Upload: upload, Put: []Record{s}}
	}
	return f.CommitEach(f.ctx, commits)
}

// wantStored compares by the encoding that a record has alone.
func (f *fixture) wantStored(t *testing.T, all []*Sandbox) {
	t.Helper()
	for i, got := range must(f.GetSandboxes(f.ctx, ids(all))) {
		if want := all[i]; got == nil || got.Rev != want.Rev || !slices.Equal(must(got.encode()), must(want.encode())) {
			t.Fatalf("read %#v, want %#v", got, want)
		}
	}
}

func TestDeepSiblingsShareOneRecordThroughAPreemption(t *testing.T) {
	f := setUpOn(t, kvtest.New())
	for range 200 {
		upload := must(f.Uploads.OpenUpload(f.ctx, f.a))
		f.image.Root = rootIn(upload, f.image.Root.Packs...)
		wantErr(t, "deepening", f.Commit(f.ctx, Commit{By: f.a, Upload: upload, Put: []Record{f.image}}), nil)
	}
	children := f.fork(16, Sandbox{Incarnation: f.a.ID, TTL: time.Hour, Labels: map[string]string{"run": "1"}})
	check := func(step string, errs ...error) {
		wantErr(t, step, errors.Join(errs...), nil)
		f.wantStored(t, children)
		pairs := must(f.conn.readOne(f.ctx, kv.Prefix(sandboxPrefix))).Pairs
		if alone := len(must(children[0].encode())); len(pairs) != 1 || len(pairs[0].Value) > 2*alone {
			t.Fatalf("after %s: %d records, the first of %d bytes; one child has %d", step, len(pairs), len(pairs[0].Value), alone)
		}
	}
	check("the fork")
	upload := must(f.Uploads.OpenUpload(f.ctx, f.a))
	check("the pause", f.putEach(f.a, upload, children, func(s *Sandbox) {
		n, _ := childNumber(s.ID)
		s.Incarnation, s.Root = "", rootIn(upload, append(s.Root.Packs, pack.ID{Upload: upload, Seq: uint32(1 + n)})...)
	})...)
	for i, host := range []*Incarnation{f.a, f.b} {
		half := children[8*i:][:8]
		check("a resume", f.putEach(host, pack.UploadID{}, half, func(s *Sandbox) { s.Incarnation, s.Epoch = host.ID, 2 })...)
		if got := must(f.OwnedBy(f.ctx, host.ID)); !slices.Equal(got, ids(half)) {
			t.Fatalf("%s owns %v", host.Name, got)
		}
	}
}

func TestOnlyAMembersOwnChangeConflicts(t *testing.T) {
	f := setUpOn(t, kvtest.New())
	children := f.fork(6, Sandbox{Incarnation: f.a.ID})
	others := must(f.GetSandboxes(f.ctx, ids(children)))
	touch := func(s *Sandbox) { s.TTL++ }
	wantErr(t, "a split", f.put(nil, others[0]), nil)
	wantErr(t, "in place", errors.Join(f.putEach(nil, pack.UploadID{}, others[1:3], touch)...), nil)
	wantErr(t, "a deletion", f.Commit(f.ctx, Commit{By: f.a, Delete: []Record{others[3]}}), nil)
	f.etcd.onNextWrite(func(ctx context.Context, txn kv.Txn) (kv.Result, error) { // the refusal is lost
		must(f.etcd.Store.Txn(ctx, txn))
		return kv.Result{}, context.DeadlineExceeded
	})
	for i, err := range f.putEach(nil, pack.UploadID{}, children, touch) {
		if conflict, ok := errors.AsType[*ConflictError](err); i < 4 && (!ok || conflict.Record != children[i]) || i >= 4 && err != nil {
			t.Errorf("child %d: %v", i, err)
		}
	}
	f.wantStored(t, slices.Concat(others[:3], children[4:]))
}

func TestMembersLeaveAGroupThatTheyWouldOverfill(t *testing.T) {
	f := setUp(t)
	children := f.fork(GroupSize, Sandbox{Incarnation: f.a.ID})
	wantErr(t, "growing", errors.Join(f.putEach(nil, pack.UploadID{}, children, func(s *Sandbox) {
		s.Spec = &api.Spec{Workdir: strings.Repeat(s.ID, 10_000)}
	})...), nil)
	f.wantStored(t, children)
}

func TestNoWriteToAGroupIsLostOrRepeated(t *testing.T) {
	f := setUp(t)
	other := must(OpenStore(f.ctx, f.etcd))
	all := slices.Concat(ids(f.fork(40, Sandbox{})), ids(f.fork(24, Sandbox{Incarnation: f.a.ID}))) // paused ones never leave
	acknowledged := make([]atomic.Int64, len(all))
	var spent sync.Map
	var writers sync.WaitGroup
	for n := range 12 {
		writers.Go(func() {
			l := []*Ledger{f.Ledger, other}[n%2]
			for range 20 {
				at := rand.N(len(all) - 3)
				var commits []Commit
				for _, s := range must(l.GetSandboxes(f.ctx, all[at:][:1+rand.N(4)])) {
					s.TTL++
					commits = append(commits, Commit{Once: DeriveID(childID("", rand.N(1000))), Put: []Record{s}})
				}
				for i, err := range l.CommitEach(f.ctx, commits) {
					if err == nil {
						acknowledged[at+i].Add(1)
						if _, twice := spent.LoadOrStore(commits[i].Once, true); twice {
							t.Error("a key was spent twice")
						}
					} else if !errors.Is(err, ErrConflict) && (!errors.Is(err, ErrRepeated) || !must(l.Keys.Spent(f.ctx, commits[i].Once))) {
						t.Error(err)
					}
				}
			}
		})
	}
	writers.Wait()
	for i, s := range must(f.GetSandboxes(f.ctx, all)) {
		if want := acknowledged[i].Load(); int64(s.TTL) != want {
			t.Errorf("%v has %d writes, of %d", s, s.TTL, want)
		}
	}
}

func TestPagesRunThroughGroupsAndThoseThatLeft(t *testing.T) {
	f := setUpOn(t, kvtest.New())
	labels := map[string]string{"run": "1"}
	var want []string
	for i, n := range []int{1, 2, 33, 100, 130} {
		for _, s := range f.fork(n, Sandbox{Incarnation: f.a.ID, Labels: labels}) {
			if want = append(want, s.ID); rand.N(9) < 2*i {
				wantErr(t, "a split", f.put(nil, s), nil)
			}
		}
	}
	slices.Sort(want)
	for _, labels := range []map[string]string{nil, labels} {
		for _, limit := range []int{3, 31, 32, 50, 1000} {
			var got []string
			for page := ""; len(got) == 0 || page != ""; {
				found, next, err := f.ListSandboxes(f.ctx, labels, page, limit)
				if got, page = append(got, ids(must(found, err))...), next; len(found) > limit {
					t.Fatalf("a page of %d, for %d", len(found), limit)
				}
			}
			if !slices.Equal(got, want) {
				t.Fatalf("labels %v, pages of %d: listed %d of %d", labels, limit, len(got), len(want))
			}
		}
	}
	if n := must(f.Count(f.ctx)).Sandboxes; n != len(want) {
		t.Fatalf("counted %d of %d", n, len(want))
	}
	if found := must(f.GetSandboxes(f.ctx, []string{groupOf(want[0]), Family(want[0]), ""})); slices.ContainsFunc(found, func(s *Sandbox) bool { return s != nil }) {
		t.Fatalf("found %v by names that are no ids", found)
	}
}

// overUpTo is a clock by which only lives that began by a revision are over.
type overUpTo int64

func (overUpTo) Now() time.Time                                      { return time.Now().Add(2 * time.Hour) }
func (overUpTo) IsFenced(string) bool                                { return false }
func (c overUpTo) Over(rev int64, _ time.Duration, _ time.Time) bool { return rev <= int64(c) }

func TestOnlyARenewalLengthensAMembersLife(t *testing.T) {
	f := setUpOn(t, kvtest.New())
	children := f.fork(7, Sandbox{Incarnation: f.a.ID, TTL: time.Hour})
	forked := overUpTo(children[0].Rev)
	renew := func(s *Sandbox) { s.Expires = s.Expires.Add(time.Second) }
	wantErr(t, "in place", errors.Join(f.putEach(nil, pack.UploadID{}, children[:2], func(*Sandbox) {})...), nil)
	wantErr(t, "splits", errors.Join(f.put(nil, children[1]), f.put(nil, children[2]), f.put(nil, children[2])), nil)
	wantErr(t, "renewals", errors.Join(slices.Concat(f.putEach(nil, pack.UploadID{}, children[4:6], renew), f.putEach(nil, pack.UploadID{}, children[6:], renew))...), nil)
	var overdue []string
	wantErr(t, "expiry", f.Expire(f.ctx, forked, func(all []*Sandbox) []*Sandbox { overdue = ids(all); return nil }), nil)
	if want := ids(children[:4]); !slices.Equal(overdue, want) {
		t.Fatalf("overdue: %v, want %v", overdue, want)
	}
}

func TestARestoreRaisesEveryMembersGeneration(t *testing.T) {
	f := setUpOn(t, kvtest.New())
	children := f.fork(3, Sandbox{Incarnation: f.a.ID})
	wantErr(t, "declaring", f.Guard.DeclareRestore(f.ctx, ""), nil)
	for i, s := range must(f.GetSandboxes(f.ctx, ids(children))) {
		if s.Generation == 1 || !s.FromBackup {
			t.Errorf("%#v", s)
		}
		wantErr(t, "a write from before", f.put(nil, children[i]), ErrConflict)
	}
}

func TestGroupsKeepRoomForTheirMembersToLeave(t *testing.T) {
	f := setUp(t)
	children := f.fork(GroupSize, Sandbox{Incarnation: f.a.ID, Spec: &api.Spec{Workdir: strings.Repeat("x", 5000)}})
	f.Space.WatchSpace(f.ctx)
	f.Space.mu.Lock()
	defer f.Space.mu.Unlock()
	if least := int64((GroupSize - 1) * len(must(children[0].encode()))); f.Space.spared < least || f.Space.spared > 2*least {
		t.Fatalf("room for %d bytes, and they need %d", f.Space.spared, least)
	}
}
