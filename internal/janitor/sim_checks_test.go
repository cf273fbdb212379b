package janitor

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// testimony is what actors were told, and what the ledger has shown. Records go by
// their String. It is guarded by world.mu.
type testimony struct {
	hosts []*simHost
	// shown has every digest that each record has had, and present those that exist now.
	shown   map[string][]chunk.Hash
	present map[string]ledger.Record
	// tried has the digests that hosts have tried to give each record.
	tried map[string][]chunk.Hash
	// refused has the digests of saves that were said not to have happened.
	refused map[chunk.Hash]bool
	// doomed has the records that somebody has tried to delete.
	doomed map[string]bool
	// collectable has the packs that no root has reached at some time.
	collectable map[pack.ID]bool
	// forks has the keys for which a call was told that it made the children.
	forks map[string]bool
}

func (w *world) locked(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

func newTestimony() testimony {
	return testimony{
		collectable: map[pack.ID]bool{}, shown: map[string][]chunk.Hash{}, tried: map[string][]chunk.Hash{},
		refused: map[chunk.Hash]bool{}, doomed: map[string]bool{}, forks: map[string]bool{},
	}
}

func (w *world) attempt(c ledger.Commit) {
	for _, r := range c.Put {
		w.tried[r.String()] = append(w.tried[r.String()], ledger.RootOf(r).Digest())
	}
}

func (w *world) acknowledge(c ledger.Commit) {
	for _, r := range c.Put {
		if !slices.Contains(w.shown[r.String()], ledger.RootOf(r).Digest()) {
			w.t.Errorf("%v was acknowledged, and never written", r)
		}
	}
}

func (w *world) refuse(root snapshot.Root) { w.refused[root.Digest()] = true }

func (w *world) forked(key string, source ledger.Record, children []*ledger.Sandbox) {
	if w.forks[key] {
		w.t.Errorf("key %s forked twice", key)
	}
	w.forks[key] = true
	for _, s := range children {
		if shown := w.shown[s.String()]; len(shown) == 0 || shown[0] != ledger.RootOf(source).Digest() {
			w.t.Errorf("%v did not start from %v", s, source)
		}
	}
}

func (w *world) importImage() {
	ctx := w.t.Context()
	inc := must(w.truth.Register(ctx, ledger.Member{}))
	upload := must(w.truth.Uploads.OpenUpload(ctx, inc))
	uploader := pack.NewUploader(w.bucket, upload, nil)
	image := &ledger.Image{Name: "base", Root: must(edit(ctx, nil, uploader, snapshot.Root{}, "", map[string][]byte{"sh": noise(0, 1500)}))}
	check(w.t, uploader.Flush(ctx))
	check(w.t, w.truth.Commit(ctx, ledger.Commit{By: inc, Upload: upload, Put: []ledger.Record{image}}))
	check(w.t, w.truth.Retire(ctx, inc.ID))
	w.checkRecords()
}

// checkRecords runs after every write to etcd or the store.
func (w *world) checkRecords() {
	now := map[string]ledger.Record{}
	var sandboxes []*ledger.Sandbox
	roots := must(w.truth.ReadRoots(w.t.Context(), 0, func(r ledger.Record) {
		now[r.String()] = r
		if s, ok := r.(*ledger.Sandbox); ok {
			sandboxes = append(sandboxes, s)
		}
	}))
	w.mu.Lock()
	defer w.mu.Unlock()
	w.checkOwners(sandboxes)
	// This finds a loss even if no collector happens to come by in time.
	for _, name := range w.bucket.names(pack.Prefix) {
		id := must(pack.Parse(name))
		if w.collectable[id] && roots.Reach(id) {
			w.t.Errorf("%v could have been collected, and is held again", id)
		}
		w.collectable[id] = !roots.Reach(id)
	}
	born := map[string]int{}
	for name, r := range now {
		root, was := ledger.RootOf(r), w.present[name]
		digest := root.Digest()
		if i := slices.IndexFunc(root.Packs, func(id pack.ID) bool { return !w.bucket.has(id) }); i >= 0 {
			w.t.Errorf("%v needs %v, which is not in the store", r, root.Packs[i])
		}
		if w.refused[digest] {
			w.t.Errorf("%v has a save that was said to have failed", r)
		}
		s, isSandbox := r.(*ledger.Sandbox)
		switch {
		case was == nil && w.shown[name] != nil:
			w.t.Errorf("%v came back", r)
		case was == nil && isSandbox:
			born[ledger.Family(s.ID)+" "+s.Labels["size"]]++
		case was == nil:
		case ledger.RootOf(was).Digest() == digest:
			continue
		case !isSandbox || was.(*ledger.Sandbox).Paused() || !slices.Contains(w.tried[name], digest):
			w.t.Errorf("%v changed its content", r)
		}
		w.shown[name] = append(w.shown[name], digest)
	}
	for family, n := range born {
		if !strings.HasSuffix(family, " "+string(rune('0'+n))) {
			w.t.Errorf("%d children appeared of the family and size %s", n, family)
		}
	}
	for name := range w.present {
		if now[name] == nil && !w.doomed[name] {
			w.t.Errorf("%s vanished", name)
		}
	}
	w.present = now
}

// checkCopies runs after every step. A record names one place, so copies that
// all agree with their records are in one place each.
func (w *world) checkCopies() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, h := range w.hosts {
		if !h.deadline.After(time.Now()) {
			continue
		}
		for id, live := range h.copies {
			if s, ok := w.present["sandbox "+id].(*ledger.Sandbox); !ok || s.Incarnation != h.inc.ID || s.Epoch != live.epoch {
				w.t.Errorf("sandbox %s runs on %s, which does not own it", id, h.name)
			}
			if slices.ContainsFunc(live.base.Packs, func(id pack.ID) bool { return !w.bucket.has(id) }) {
				w.t.Errorf("sandbox %s runs on a pack that is gone", id)
			}
		}
	}
}

// checkTheEnd has a fresh janitor clear up after everybody, and then checks
// every byte, and that deleting everything leaves nothing.
func (w *world) checkTheEnd() {
	t, ctx, l := w.t, w.t.Context(), w.truth
	j := must(New(Config{Ledger: l, Store: w.bucket, Hosts: func(string) apiconnect.HostClient { return mute{} }}))
	j.chunks = func() (snapshot.Reader, error) { return direct{w.bucket}, nil }
	failover, tidier := newFailover(l, j.members, j.revoke), &tidier{ledger: l, clock: j.clock}
	for check(t, failover.step(ctx)); len(j.members.List()) > 0; time.Sleep(blindGap) {
		check(t, failover.step(ctx))
	}
	for range 2 {
		check(t, tidier.step(ctx))
		time.Sleep(forkLifetime)
	}
	j.self.Store(must(l.Register(ctx, ledger.Member{})))
	if must(l.Guard.GetStoreMark(ctx)).Stored > 0 { // and every member has gone, so this is a cold start
		before := w.bucket.names(pack.Prefix)
		if _, err := j.Collect(ctx, nil); !errors.Is(err, errColdStart) || !slices.Equal(before, w.bucket.names(pack.Prefix)) {
			t.Errorf("a collection before the take-over gives %v", err)
		}
		check(t, j.endColdStart(ctx))
	}
	settle := func() {
		_, err := j.Collect(ctx, nil)
		check(t, err)
		w.checkRecords()
		if res := must(j.Fsck(ctx, new(api.FsckRequest))); len(res.Missing)+len(res.Damaged)+len(res.Leaked) > 0 {
			t.Errorf("fsck: %v", res)
		}
	}
	settle()
	for name, r := range w.present {
		if w.doomed[name] = true; kind(r) > 0 {
			check(t, l.Commit(ctx, ledger.Commit{Delete: []ledger.Record{r}}))
		}
	}
	settle()
	if left, image := w.bucket.names(pack.Prefix), must(l.GetImage(ctx, "base")); len(left) != len(image.Root.Packs) {
		t.Errorf("the bucket holds %v, and the image %v", left, image.Root.Packs)
	}
	check(t, l.Retire(ctx, j.self.Load().ID))
	check(t, l.Tidy(ctx, kvtest.At(time.Now().Add(2*ledger.ForkMemory))))
	members := l.NewPeers()
	check(t, members.Refresh(ctx))
	for _, name := range members.Missing() {
		check(t, l.ForgetHost(ctx, name, ""))
	}
	for _, p := range must(w.etcd.Txn(ctx, kv.Txn{Then: []kv.Op{kv.Prefix("fy/")}})).Replies[0].Pairs {
		bar := strings.HasPrefix(p.Key, "fy/m/ ") // it keeps builds of level 1 out, for good
		if parts := strings.Split(p.Key, "/"); len(parts) > 2 && parts[1] != "i" && parts[1] != "w" && !bar {
			t.Errorf("etcd still holds %s", p.Key)
		}
	}
}
