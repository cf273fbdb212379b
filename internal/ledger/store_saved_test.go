package ledger

import (
	"context"
	"errors"
	"os"
	"path"
	"sync/atomic"
	"testing"

	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// A replaceableStore can be copied, and replaced by a copy. It counts its reads.
type replaceableStore struct {
	blob.Store
	t     *testing.T
	dir   string
	reads map[string]int
	// beforeAsks runs once, between a janitor's write of a mark and its confirmation.
	beforeAsks func()
}

func (s *replaceableStore) Get(ctx context.Context, name string, off, n int64) ([]byte, error) {
	s.reads[name]++
	return s.Store.Get(ctx, name, off, n)
}

func (s *replaceableStore) List(ctx context.Context, prefix string, fn func(blob.Info) error) error {
	if do := s.beforeAsks; do != nil && prefix[len(prefix)-len(askPrefix):] == askPrefix {
		s.beforeAsks = nil
		do()
	}
	return s.Store.List(ctx, prefix, fn)
}

func (s *replaceableStore) copy() (replace func()) {
	dir := s.t.TempDir()
	wantErr(s.t, "copying", os.CopyFS(dir, os.DirFS(s.dir)), nil)
	return func() { s.dir, s.Store = dir, must(blob.Open(s.t.Context(), dir)) }
}

// heldReplies can keep one reply of etcd from its caller.
type heldReplies struct {
	kv.Store
	hold atomic.Pointer[func()]
}

func (s *heldReplies) Txn(ctx context.Context, txn kv.Txn) (kv.Result, error) {
	res, err := s.Store.Txn(ctx, txn)
	if hold := s.hold.Swap(nil); hold != nil {
		(*hold)()
	}
	return res, err
}

// A role is a process of its own.
type role struct {
	*Ledger
	t     *testing.T
	etcd  *heldReplies
	self  *Incarnation
	store blob.Store
}

// rolesOnOneStore returns two hosts and a janitor, on a store that has a mark.
func rolesOnOneStore(t *testing.T) (store *replaceableStore, saver, other, janitor *role) {
	store = &replaceableStore{t: t, dir: t.TempDir(), reads: map[string]int{}}
	store.Store = must(blob.Open(t.Context(), store.dir))
	etcd := kvtest.New()
	start := func(name string) *role {
		r := &role{t: t, etcd: &heldReplies{Store: etcd}}
		r.Ledger = must(OpenStore(t.Context(), r.etcd))
		t.Cleanup(func() { r.Close() })
		r.self, r.store = must(r.Register(t.Context(), Member{Name: name, Role: Host})), r.Guard.PartOf(store)
		return r
	}
	saver, other, janitor = start("saver"), start("other"), start("janitor")
	janitor.mark()
	saver.renew()
	other.renew()
	return store, saver, other, janitor
}

func (r *role) mark() {
	must(r.Guard.MarkStore(r.t.Context(), r.store, must(r.Guard.CheckMarks(r.t.Context(), r.store))))
}

func (r *role) renew() { wantErr(r.t, "a renewal", r.Renew(r.t.Context(), r.self, nil), nil) }

func (r *role) putPack() error { return r.store.Put(r.t.Context(), pack.Prefix+randomName(), nil) }

// save returns what tells the other roles of it.
func (r *role) save() (publish func()) {
	wantErr(r.t, "a pack", r.putPack(), nil)
	w, _, err := r.RaiseWitness(r.t.Context(), r.self)
	wantErr(r.t, "raising a witness", err, nil)
	wantErr(r.t, "storing it", r.Guard.StoreSavedWitness(r.t.Context(), r.store, w), nil)
	return r.renew
}

func wantRefused(t *testing.T, roles ...*role) {
	t.Helper()
	for _, r := range roles {
		r.renew()
		wantErr(t, "a pack of "+r.self.Name, r.putPack(), ErrWrongStore)
	}
}

// OU-16.
func TestAMarkInACopyDoesNotStandForAWitnessThatWasPublishedMeanwhile(t *testing.T) {
	store, saver, other, janitor := rolesOnOneStore(t)
	replace := store.copy()
	store.beforeAsks = saver.save()
	replace()
	janitor.mark()
	wantRefused(t, saver, other, janitor)
}

// OU-16. The mark is in the original and in the copy, and the store is replaced only when every role knows everything.
func TestAMarkThatIsConfirmedLateDoesNotStandForALaterSave(t *testing.T) {
	store, saver, other, janitor := rolesOnOneStore(t)
	var replace func()
	store.beforeAsks = func() {
		replace = store.copy()
		saver.save()()
	}
	janitor.mark()
	replace()
	wantRefused(t, saver, other, janitor)
}

// OU-16.
func TestAWitnessThatIsPublishedLateDoesNotStandForALaterMark(t *testing.T) {
	store, saver, other, janitor := rolesOnOneStore(t)
	publish := saver.save()
	replace := store.copy()
	janitor.mark()
	publish()
	replace()
	wantRefused(t, saver, other, janitor)
}

// OU-16. etcd serves a renewal, and its reply arrives only after those to later requests.
func TestALateReplyOfEtcdMakesNoRoleForgetASave(t *testing.T) {
	for _, c := range []struct {
		name             string
		itsOwn, andAMark bool
	}{{"its own", true, false}, {"its own, after a mark", true, true}, {"another's", false, false}, {"another's, after a mark", false, true}} {
		t.Run(c.name, func(t *testing.T) {
			store, saver, late, janitor := rolesOnOneStore(t)
			if c.itsOwn {
				late = saver
			}
			var replace func()
			late.etcd.hold.Store(new(func() {
				if c.andAMark {
					janitor.mark()
				}
				replace = store.copy()
				saver.save()()
				late.renew()
			}))
			late.renew()
			replace()
			wantErr(t, "a pack", late.putPack(), ErrWrongStore)
		})
	}
}

func TestAMarkIsReadOnlyUntilAWitnessStandsForIt(t *testing.T) {
	store, saver, other, _ := rolesOnOneStore(t)
	saver.save()()
	other.renew()
	clear(store.reads)
	saver.save()
	other.save()
	for name := range store.reads {
		if w, _ := Witnesses([]string{path.Join(StoreMarkPrefix, path.Base(name))}); w.count == 0 {
			t.Errorf("%s was read", name)
		}
	}
}

// Each renewal is one transaction, in whatever order the hosts publish, on a real etcd.
func TestARenewalPublishesOnlyALaterWitness(t *testing.T) {
	f, store := setUp(t), must(blob.Open(t.Context(), t.TempDir()))
	var hosts []*Ledger
	var witnesses []Witness
	for range 4 {
		host := f.otherProcess(t)
		w, _, err := host.RaiseWitness(f.ctx, f.a)
		wantErr(t, "a witness", errors.Join(err, host.Guard.StoreSavedWitness(f.ctx, store, w)), nil)
		hosts, witnesses = append(hosts, host), append(witnesses, w)
	}
	latest := 0
	for _, i := range []int{1, 0, 3, 2} {
		wantErr(t, "a renewal", hosts[i].Renew(f.ctx, f.a, nil), nil)
		if latest = max(latest, i); hosts[i].Guard.PublishedWitness() != witnesses[latest] {
			t.Errorf("host %d has heard of %v, and the latest is %v", i, hosts[i].Guard.PublishedWitness(), witnesses[latest])
		}
	}
}
