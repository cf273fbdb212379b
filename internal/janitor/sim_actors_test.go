package janitor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

const simTerm = 3 * time.Second

var errIdle = errors.New("nothing to do")

func pick[T any](p *process, from []T) (chosen T, err error) {
	if len(from) == 0 {
		return chosen, errIdle
	}
	return from[p.rand.IntN(len(from))], nil
}

// Actors choose what to work on from the truth, which saves steps, but read it for themselves.
func (p *process) someSnapshot(ctx context.Context) (*ledger.Snapshot, error) {
	all, _, _ := p.truth.ListSnapshots(ctx, nil, "", 0)
	s, err := pick(p, all)
	if err != nil {
		return nil, err
	}
	return p.ledger.GetSnapshot(ctx, s.ID)
}

func (p *process) someSandbox(ctx context.Context, suits func(*ledger.Sandbox) bool) (*ledger.Sandbox, error) {
	all, _, _ := p.truth.ListSandboxes(ctx, nil, "", 0)
	return pick(p, slices.DeleteFunc(all, func(s *ledger.Sandbox) bool { return !suits(s) }))
}

// A simHost runs copies of sandboxes until its deadline, even once it has crashed.
type simHost struct {
	*process
	inc *ledger.Incarnation
	// These are guarded by world.mu. Only the main loop changes copies.
	deadline time.Time
	term     time.Duration
	copies   map[string]*liveCopy
}

type liveCopy struct {
	epoch uint64
	// base is the root that it started from, and still reads.
	base snapshot.Root
}

// register starts an incarnation and renews it, telling renewed when each was sent.
func (p *process) register(role ledger.Role, renewed func(sent time.Time)) (*ledger.Incarnation, error) {
	sent := time.Now()
	inc, err := p.ledger.Register(p.ctx, ledger.Member{Name: p.name, Role: role, Term: max(simTerm, p.lease)})
	if err != nil {
		return nil, err
	}
	renewed(sent)
	go func() {
		defer p.kill()
		for ctx := context.WithValue(p.ctx, taskKey{}, true); ; renewed(sent) {
			time.Sleep(ledger.RenewInterval)
			if sent = time.Now(); p.ledger.Renew(ctx, inc, nil) != nil {
				return
			}
		}
	}()
	return inc, nil
}

func startHost(p *process) (h *simHost, err error) {
	h = &simHost{process: p, term: simTerm, copies: map[string]*liveCopy{}}
	if h.inc, err = p.register(ledger.Host, h.prolong); err != nil {
		return nil, err
	}
	go h.extend(time.Duration(1 + p.rand.Int64N(int64(ledger.RenewInterval))))
	p.locked(func() { p.hosts = append(p.hosts, h) })
	return h, nil
}

func runHost(p *process) {
	h, err := startHost(p)
	for err == nil && p.ctx.Err() == nil {
		switch n := p.rand.IntN(12); {
		case n < 2:
			p.do("start", h.reconcile)
		case n < 5:
			p.do("snapshot", func(ctx context.Context) error { return h.save(ctx, false) })
		case n < 7:
			p.do("pause", func(ctx context.Context) error { return h.save(ctx, true) })
		case n < 8:
			p.do("rollback", h.rollback)
		case n < 9:
			p.do("resume", func(ctx context.Context) error { return h.claim(ctx, true) })
		default:
			p.do("takeover", func(ctx context.Context) error { return h.claim(ctx, false) })
		}
	}
}

func (h *simHost) prolong(sent time.Time) {
	h.locked(func() {
		if until := sent.Add(h.term); until.After(h.deadline) {
			h.deadline = until
		}
	})
}

// extend turns to the store whenever a renewal is late, and looks after its enrolment once that has been refused.
func (h *simHost) extend(offset time.Duration) {
	ctx := context.WithValue(h.ctx, taskKey{}, true)
	enrolment := h.ledger.NewEnrolment(&cachingProxy{Store: h.store}, h.inc, 0)
	enrolment.Lengthen(h.lease)
	kept := false
	for time.Sleep(offset); ctx.Err() == nil; time.Sleep(ledger.RenewInterval/2 + 1) {
		sent, late := time.Now(), false
		h.locked(func() { late = time.Until(h.deadline) < h.term-simTerm/2 })
		if !late {
			kept = kept || enrolment.Keep(ctx, func(ctx context.Context) error { return h.ledger.Renew(ctx, h.inc, nil) }) == nil
			h.locked(func() { h.term = min(h.inc.Term, enrolment.Term()) })
		} else if kept = enrolment.Extend(ctx) == nil; kept {
			h.prolong(sent)
			h.locked(func() { h.counts["extensions"]++ })
		}
	}
}

// A cachingProxy answers with the last listing that had no revocation, at every other time that one has.
type cachingProxy struct {
	blob.Store
	kept []string
	hits int
}

func (c *cachingProxy) List(ctx context.Context, prefix string, fn func(blob.Info) error) error {
	names, err := blob.Names(ctx, c.Store, prefix)
	if err != nil {
		return err
	}
	if !strings.Contains(strings.Join(names, " "), "revoked") {
		c.kept = names
	} else if c.hits++; c.hits%2 == 1 {
		names = c.kept
	}
	for _, name := range names {
		err = errors.Join(err, fn(blob.Info{Name: name}))
	}
	return err
}

func (h *simHost) run(id string, c *liveCopy) {
	h.locked(func() {
		if h.copies[id] = c; c == nil {
			delete(h.copies, id)
		}
	})
}

func (h *simHost) start(s *ledger.Sandbox) { h.run(s.ID, &liveCopy{s.Epoch, s.Root}) }

// reconcile starts the children of forks, and confirms tombstones.
func (h *simHost) reconcile(ctx context.Context) error {
	ids, err := h.ledger.OwnedBy(ctx, h.inc.ID)
	if err != nil {
		return err
	}
	records, err := h.ledger.GetSandboxes(ctx, ids)
	var commits []ledger.Commit
	for _, s := range records {
		switch {
		case s == nil || s.Incarnation != h.inc.ID:
		case s.Destroyed:
			h.run(s.ID, nil)
			commits = append(commits, ledger.Commit{By: h.inc, Delete: []ledger.Record{s}})
		case h.copies[s.ID] == nil && s.Epoch == 1 && s.Generation == 1:
			h.start(s)
		}
	}
	return errors.Join(append(h.ledger.CommitEach(ctx, commits), err)...)
}

func (h *simHost) someCopy(ctx context.Context) (*ledger.Sandbox, *liveCopy, error) {
	id, err := pick(h.process, slices.Sorted(maps.Keys(h.copies)))
	if err != nil {
		return nil, nil, err
	}
	s, err := h.ledger.GetSandbox(ctx, id)
	if err == nil && s.Incarnation != h.inc.ID {
		err = errIdle
	}
	return s, h.copies[id], err
}

// save takes a snapshot or pauses, under rule 1.
func (h *simHost) save(ctx context.Context, pause bool) error {
	s, live, err := h.someCopy(ctx)
	if err != nil || s.Destroyed {
		return errors.Join(err, errIdle)
	}
	upload, err := h.ledger.Uploads.OpenUpload(ctx, h.inc)
	if err != nil {
		return err
	}
	uploader := pack.NewUploader(h.store, upload, nil)
	defer uploader.Abort()
	// Few names and contents, so that there are dead chunks and duplicates.
	files := map[string][]byte{fmt.Sprint(h.rand.IntN(2)): noise(h.rand.Uint64N(3), 1500)}
	root, err := edit(ctx, direct{h.store}, uploader, live.base, upload.String(), files)
	if err == nil {
		err = uploader.Flush(ctx)
	}
	if err != nil {
		return errors.Join(err, h.ledger.Uploads.CloseUpload(ctx, h.inc, upload))
	}
	s.Root = root
	c := ledger.Commit{By: h.inc, Upload: upload, CloseUpload: true, Put: []ledger.Record{s}}
	if pause {
		s.Incarnation = ""
		h.run(s.ID, nil)
	} else {
		c.Put = append(c.Put, &ledger.Snapshot{ID: ledger.DeriveID(upload.String()), Root: root, Created: time.Now()})
	}
	err = h.commit(ctx, c)
	if err == nil {
		return nil
	}
	if err := h.ledger.Uploads.CloseUpload(h.ctx, h.inc, upload); err != nil {
		return err
	}
	landed := false
	if errors.Is(err, ledger.ErrUnknown) {
		now, err := h.ledger.GetSandbox(h.ctx, s.ID)
		landed = err != nil || now.Incarnation != h.inc.ID || now.Root.Digest() == root.Digest()
	}
	if !landed {
		h.locked(func() { h.refuse(root) })
		h.run(s.ID, live)
	}
	return err
}

// commit tells the checker what it tries, and what is acknowledged.
func (h *simHost) commit(ctx context.Context, c ledger.Commit) error {
	h.locked(func() { h.attempt(c) })
	c.Witness = true
	err := h.ledger.Commit(ctx, c)
	if err == nil {
		h.locked(func() { h.acknowledge(c) })
	}
	return err
}

func (h *simHost) rollback(ctx context.Context) error {
	s, live, err := h.someCopy(ctx)
	if err != nil {
		return err
	}
	to, err := h.someSnapshot(ctx)
	if err != nil {
		return err
	}
	h.run(s.ID, nil)
	s.Root, s.Running, s.Generation = to.Root, to.Root.Packs, s.Generation+1
	switch err = h.commit(ctx, ledger.Commit{By: h.inc, Holders: []ledger.Record{to}, Put: []ledger.Record{s}}); {
	case err == nil:
		h.start(s)
	case errors.Is(err, ledger.ErrUnknown):
		h.kill()
	default:
		h.run(s.ID, live)
	}
	return err
}

// claim resumes a paused sandbox, or tries to take one from a host that is not
// live. It leaves it to the ledger to refuse.
func (h *simHost) claim(ctx context.Context, paused bool) error {
	s, err := h.someSandbox(ctx, func(s *ledger.Sandbox) bool {
		owner, _ := h.truth.GetMember(ctx, s.Incarnation)
		return s.Paused() == paused && owner.State != ledger.Live
	})
	if err == nil {
		s, err = h.ledger.GetSandbox(ctx, s.ID)
	}
	if err != nil || s.Destroyed || s.Incarnation == h.inc.ID {
		return errors.Join(err, errIdle)
	}
	if !s.Paused() {
		s.Generation++
	}
	s.Incarnation, s.Epoch, s.Running = h.inc.ID, s.Epoch+1, nil
	if err = h.commit(ctx, ledger.Commit{By: h.inc, Put: []ledger.Record{s}}); err == nil {
		h.start(s)
	}
	return err
}

// killAHost makes sure that even a world without faults has a failover.
func (w *world) killAHost() {
	w.locked(func() {
		if len(w.hosts) > 0 {
			slices.MaxFunc(w.hosts, func(a, b *simHost) int { return len(a.copies) - len(b.copies) }).kill()
		}
	})
}

// cutAHostFromEtcd leaves it the store, for about as long as it takes to fence it.
func (w *world) cutAHostFromEtcd() {
	w.locked(func() {
		if running := slices.DeleteFunc(slices.Clone(w.hosts), func(h *simHost) bool { return h.ctx.Err() != nil }); len(running) > 0 {
			busiest := slices.MaxFunc(running, func(a, b *simHost) int { return len(a.copies) - len(b.copies) })
			busiest.noEtcd = time.Now().Add(simTerm + time.Duration(w.rand.Int64N(int64(4*simTerm))))
		}
	})
}

func runGateway(p *process) {
	members := p.ledger.NewMembers()
	p.ledger.SetBatchBytes(1100) // two children
	for p.ctx.Err() == nil {
		switch n := p.rand.IntN(16); {
		case n < 3:
			p.do("fork", func(ctx context.Context) error { return p.fork(ctx, members, fmt.Sprint(p.rand.IntN(10)), 2) })
		case n < 5:
			p.do("large fork", func(ctx context.Context) error { return p.fork(ctx, members, fmt.Sprint("large", p.rand.IntN(3)), 4) })
		case n < 7:
			p.do("destroy", func(ctx context.Context) error {
				s, err := p.someSandbox(ctx, func(*ledger.Sandbox) bool { return true })
				if err == nil {
					p.locked(func() { p.doomed[s.String()] = true })
					_, err = p.ledger.Destroy(ctx, []string{s.ID})
				}
				return err
			})
		case n < 11:
			p.do("delete", func(ctx context.Context) error {
				s, err := p.someSnapshot(ctx)
				if err == nil {
					p.locked(func() { p.doomed[s.String()] = true })
					err = p.ledger.Commit(ctx, ledger.Commit{Delete: []ledger.Record{s}})
				}
				return err
			})
		default:
			p.do("", func(context.Context) error { return errIdle })
		}
	}
}

func (p *process) fork(ctx context.Context, members *ledger.Members, key string, n int) (err error) {
	var source ledger.Record
	if source, err = p.someSnapshot(ctx); errors.Is(err, errIdle) {
		source, err = p.ledger.GetImage(ctx, "base")
	}
	if err = errors.Join(err, members.Refresh(ctx)); err != nil {
		return err
	}
	children := make([]*ledger.Sandbox, n)
	for i := range children {
		host, err := pick(p, slices.DeleteFunc(slices.Clone(members.List()), func(s ledger.Status) bool { return s.Role != ledger.Host }))
		if err != nil {
			return err
		}
		children[i] = &ledger.Sandbox{Incarnation: host.ID, Labels: map[string]string{"size": fmt.Sprint(n)}}
	}
	children, repeated, err := p.ledger.Fork(ctx, key, source, children)
	if err == nil && !repeated {
		p.locked(func() { p.forked(key, source, children) })
	}
	if errors.Is(err, ledger.ErrInvalid) {
		return errIdle // the key was used with another source
	}
	return err
}

// mute is a host that does not answer. simHosts find their tombstones themselves.
type mute struct{ apiconnect.HostClient }

func (mute) Destroy(context.Context, *api.HostBatch) (*api.HostOutcomes, error) { return nil, errFault }

func (mute) Overdue(_ context.Context, req *api.HostBatch) (*api.HostBatch, error) { return req, nil }

func runJanitor(p *process) {
	j := must(New(Config{Ledger: p.ledger, Store: p.store, Hosts: func(string) apiconnect.HostClient { return mute{} }}))
	j.chunks = func() (snapshot.Reader, error) { return direct{p.store}, nil }
	j.parallelRoots = 1 // so that a seed repeats
	self, err := p.register(ledger.Janitor, func(time.Time) {})
	j.self.Store(self)
	for err == nil && p.ctx.Err() == nil {
		switch n := p.rand.IntN(10); {
		case !j.hasJudgedStart():
			p.do("judge", j.judgeStart)
		case j.start.locked.Load():
			p.do("end cold start", j.endColdStart)
		case n < 5:
			p.do("collect", func(ctx context.Context) error {
				_, err := j.collect(ctx, new(api.CollectResponse))
				return err
			})
		case n < 8:
			p.do("compact", func(ctx context.Context) error {
				packs, err := j.list(ctx)
				if err != nil {
					return err
				}
				written, err := j.compact(ctx, packs, scope{}, part{})
				if err == nil && written == 0 {
					return errIdle
				}
				return err
			})
		case n < 9:
			p.do("tidy", func(ctx context.Context) error {
				return errors.Join(j.expire(ctx), j.expireSnapshots(ctx), p.ledger.Tidy(ctx, kvtest.At(time.Now())))
			})
		default:
			// With no patience at all, to race with forks that are alive.
			p.do("abort", func(ctx context.Context) error {
				forks, _ := p.truth.PendingForks(ctx)
				fork, err := pick(p, forks)
				if err != nil {
					return err
				}
				return p.ledger.AbortFork(ctx, fork)
			})
		}
	}
}

func runFailover(p *process) {
	j := must(New(Config{Ledger: p.ledger, Store: p.store, Hosts: func(string) apiconnect.HostClient { return mute{} }}))
	// A revocation outlives the step that began it.
	f := newFailover(p.ledger, j.members, func(_ context.Context, revocations []ledger.Revocation) error {
		time.Sleep(time.Nanosecond) // so that a seed repeats
		return j.revoke(context.WithValue(p.ctx, taskKey{}, true), revocations)
	})
	for p.ctx.Err() == nil {
		time.Sleep(failoverInterval / 2)
		p.do("failover", func(ctx context.Context) error {
			// Suspicion may be wrong at any time, and must not matter.
			if p.faults > 0 && p.rand.IntN(40) == 0 {
				if s, err := pick(p, f.members.List()); err == nil && s.State == ledger.Live {
					return []func(context.Context, ...ledger.Status) error{p.ledger.MarkDead, p.ledger.Suspect}[p.rand.IntN(2)](ctx, s)
				}
			}
			return f.step(ctx)
		})
	}
}
