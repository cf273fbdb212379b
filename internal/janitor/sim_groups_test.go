package janitor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// TestInterleavingsOfGroups has actors that keep siblings together, and that write some or all of them at once.
func TestInterleavingsOfGroups(t *testing.T) {
	total := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seeds && !t.Failed(); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			w := simulate(t, seed, []float64{0.005, 0.02, 0.05}[seed%3], nil,
				runHostOfGroups, runHostOfGroups, runHostOfGroups, runGatewayOfGroups, runGatewayOfGroups, runJanitor, runFailover)
			for what, n := range w.counts {
				total[what] += n
			}
		})
	}
	t.Log("totals:", total)
	for _, op := range []string{"fork together", "pause many", "claim many", "touch", "destroy many"} {
		if total[op] == 0 && *seeds >= 3 {
			t.Errorf("no %s succeeded", op)
		}
	}
}

// checkOwners finds that exactly one record owns each id, and that every way of reading agrees on it.
func (w *world) checkOwners(all []*ledger.Sandbox) {
	ctx, ids, owned, tombstones := w.t.Context(), []string{}, map[ledger.IncarnationID][]string{}, 0
	for _, s := range all {
		if slices.Contains(ids, s.ID) {
			w.t.Errorf("two records own %v", s)
		}
		if was, ok := w.present[s.String()].(*ledger.Sandbox); ok && (s.Rev < was.Rev || s.Rev == was.Rev && (s.TTL != was.TTL || s.Incarnation != was.Incarnation)) {
			w.t.Errorf("%v went from revision %d to %d", s, was.Rev, s.Rev)
		}
		if ids, owned[s.Incarnation] = append(ids, s.ID), append(owned[s.Incarnation], s.ID); s.Destroyed {
			tombstones++
		}
	}
	for i, s := range must(w.truth.GetSandboxes(ctx, ids)) {
		if s == nil || s.Rev != all[i].Rev {
			w.t.Errorf("%v is not found by its id", all[i])
		}
	}
	delete(owned, "")
	for owner, want := range owned {
		if got := must(w.truth.OwnedBy(ctx, owner)); slices.ContainsFunc(want, func(id string) bool { return !slices.Contains(got, id) }) {
			w.t.Errorf("%s owns %v, and its index has %v", owner, want, got)
		}
	}
	if counts := must(w.truth.Count(ctx)); len(must(w.truth.PendingForks(ctx))) == 0 && counts.Sandboxes != len(all)-tombstones {
		w.t.Errorf("%d sandboxes are counted, of %d", counts.Sandboxes, len(all)-tombstones)
	}
}

// someSiblings reads most of those that suit, of one family.
func (p *process) someSiblings(ctx context.Context, suits func(*ledger.Sandbox) bool) ([]*ledger.Sandbox, error) {
	one, err := p.someSandbox(ctx, suits)
	if err != nil {
		return nil, err
	}
	all, _, _ := p.truth.ListSandboxes(ctx, nil, "", 0)
	var ids []string
	for _, s := range all {
		if s.ID == one.ID || ledger.Family(s.ID) == ledger.Family(one.ID) && p.rand.IntN(4) > 0 {
			ids = append(ids, s.ID)
		}
	}
	records, err := p.ledger.GetSandboxes(ctx, ids)
	if records = slices.DeleteFunc(records, func(s *ledger.Sandbox) bool { return s == nil || s.Destroyed || !suits(s) }); len(records) == 0 {
		return nil, errors.Join(err, errIdle)
	}
	return records, err
}

func runHostOfGroups(p *process) {
	h, err := startHost(p)
	for err == nil && p.ctx.Err() == nil {
		switch n := p.rand.IntN(10); {
		case n < 3:
			p.do("start", h.reconcile)
		case n < 4:
			p.do("snapshot", func(ctx context.Context) error { return h.save(ctx, false) })
		case n < 7:
			p.do("pause many", h.pauseMany)
		default:
			p.do("claim many", h.claimMany)
		}
	}
}

// commitEach is as a real host's: it waits for each outcome, and dies without one.
func (h *simHost) commitEach(commits []ledger.Commit, then func(*ledger.Sandbox, error)) error {
	for i, c := range commits {
		h.locked(func() { h.attempt(c) })
		commits[i].Witness = true
	}
	errs := h.ledger.CommitEach(h.ctx, commits)
	for i, err := range errs {
		if errors.Is(err, ledger.ErrUnknown) {
			h.kill()
			continue
		}
		if err == nil {
			h.locked(func() { h.acknowledge(commits[i]) })
		}
		then(commits[i].Put[0].(*ledger.Sandbox), err)
	}
	return errors.Join(errs...)
}

func (h *simHost) pauseMany(ctx context.Context) error {
	records, err := h.someSiblings(ctx, func(s *ledger.Sandbox) bool { return s.Incarnation == h.inc.ID && h.copies[s.ID] != nil })
	if err != nil {
		return err
	}
	upload, err := h.ledger.Uploads.OpenUpload(ctx, h.inc)
	if err != nil {
		return err
	}
	defer h.ledger.Uploads.CloseUpload(h.ctx, h.inc, upload)
	uploader := pack.NewUploader(h.store, upload, nil)
	defer uploader.Abort()
	var commits []ledger.Commit
	for _, s := range records {
		if s.Root, err = edit(ctx, direct{h.store}, uploader, h.copies[s.ID].base, upload.String()+s.ID, nil); err != nil {
			return err
		}
		s.Incarnation, commits = "", append(commits, ledger.Commit{By: h.inc, Upload: upload, Put: []ledger.Record{s}})
	}
	if err := uploader.Flush(ctx); err != nil {
		return err
	}
	stopped := maps.Clone(h.copies)
	for _, s := range records {
		h.run(s.ID, nil)
	}
	return h.commitEach(commits, func(s *ledger.Sandbox, err error) {
		if err != nil {
			h.locked(func() { h.refuse(s.Root) })
			h.run(s.ID, stopped[s.ID])
		}
	})
}

func (h *simHost) claimMany(ctx context.Context) error {
	records, err := h.someSiblings(ctx, func(s *ledger.Sandbox) bool {
		owner, _ := h.truth.GetMember(ctx, s.Incarnation)
		return s.Incarnation != h.inc.ID && owner.State != ledger.Live
	})
	if err != nil {
		return err
	}
	var commits []ledger.Commit
	for _, s := range records {
		if !s.Paused() {
			s.Generation++
		}
		s.Incarnation, s.Epoch, s.Running = h.inc.ID, s.Epoch+1, nil
		commits = append(commits, ledger.Commit{By: h.inc, Put: []ledger.Record{s}})
	}
	return h.commitEach(commits, func(s *ledger.Sandbox, err error) {
		if err == nil {
			h.start(s)
		}
	})
}

func runGatewayOfGroups(p *process) {
	members, all := p.ledger.NewMembers(), func(*ledger.Sandbox) bool { return true }
	for p.ctx.Err() == nil {
		switch n := p.rand.IntN(16); {
		case n < 3:
			p.do("fork together", func(ctx context.Context) error { return p.forkTogether(ctx, members) })
		case n < 5:
			p.do("touch", func(ctx context.Context) error {
				records, err := p.someSiblings(ctx, all)
				if err != nil {
					return err
				}
				records[0].TTL += time.Hour
				return p.ledger.Commit(ctx, ledger.Commit{Put: []ledger.Record{records[0]}})
			})
		case n < 6:
			p.do("destroy many", func(ctx context.Context) error {
				records, err := p.someSiblings(ctx, all)
				var ids []string
				for _, s := range records[:min(2, len(records))] {
					ids = append(ids, s.ID)
					p.locked(func() { p.doomed[s.String()] = true })
				}
				_, destroyErr := p.ledger.Destroy(ctx, ids)
				return errors.Join(err, destroyErr)
			})
		default:
			p.do("", func(context.Context) error { return errIdle })
		}
	}
}

func (p *process) forkTogether(ctx context.Context, members *ledger.Members) error {
	source, err := p.ledger.GetImage(ctx, "base")
	if err = errors.Join(err, members.Refresh(ctx)); err != nil {
		return err
	}
	host, err := pick(p, slices.DeleteFunc(slices.Clone(members.List()), func(s ledger.Status) bool { return s.Role != ledger.Host }))
	if err != nil {
		return err
	}
	key, children := fmt.Sprint(p.rand.IntN(6)), make([]*ledger.Sandbox, 5)
	for i := range children {
		children[i] = &ledger.Sandbox{Incarnation: host.ID, Labels: map[string]string{"size": "5"}}
	}
	children, repeated, err := p.ledger.Fork(ctx, key, source, children)
	if err == nil && !repeated {
		p.locked(func() { p.forked(key, source, children) })
	}
	return err
}
