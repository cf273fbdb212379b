package gateway

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// usageTimeout keeps a silent host from holding up a look at a record.
const usageTimeout = time.Second

// GetSandbox implements Yard.
func (g *Gateway) GetSandbox(ctx context.Context, req *api.GetRequest) (*api.Sandbox, error) {
	if err := checkID("sandbox", req.Id); err != nil {
		return nil, err
	}
	record, owner, err := g.read(ctx, req.Id)
	if err != nil {
		return nil, err
	}
	if record.Destroyed {
		return nil, orNotFound(ledger.ErrNotFound, "sandbox", req.Id)
	}
	res := record.API(owner)
	if owner.State == ledger.Live {
		ctx, cancel := context.WithTimeout(ctx, usageTimeout)
		defer cancel()
		res.Usage, _ = g.peer(owner).host.GetUsage(ctx, &api.Target{Sandbox: req.Id}) // it is optional
	}
	return res, nil
}

// ListSandboxes implements Yard.
func (g *Gateway) ListSandboxes(ctx context.Context, req *api.ListRequest) (*api.ListSandboxesResponse, error) {
	if err := checkLabels(req.Labels); err != nil {
		return nil, err
	}
	records, next, err := listPage(ctx, req, g.ledger.ListSandboxes, func(s *ledger.Sandbox) string { return s.ID })
	if err != nil {
		return nil, err
	}
	res := &api.ListSandboxesResponse{NextPage: next}
	for _, record := range records {
		owner, err := g.members.Owner(ctx, record)
		if err != nil {
			return nil, err
		}
		res.Sandboxes = append(res.Sandboxes, record.API(owner))
	}
	if req.PendingHolds {
		err = holds{g}.markPending(ctx, records, res.Sandboxes)
	}
	return res, err
}

// listPage returns one page of a listing that is in order of id.
func listPage[R any](
	ctx context.Context, req *api.ListRequest,
	list func(context.Context, map[string]string, string, int) ([]R, string, error), idOf func(R) string,
) (records []R, next string, err error) {
	after := req.Page
	if prefix := req.Prefix; prefix != "" {
		if !idPattern.MatchString(prefix) {
			return nil, "", nil
		}
		// This sorts just before every id with the prefix, as "~" follows all their letters.
		last := len(prefix) - 1
		after = max(after, prefix[:last]+string(prefix[last]-1)+"~")
	}
	records, next, err = list(ctx, req.Labels, after, int(min(req.Limit, ledger.MaxPage)))
	if past := slices.IndexFunc(records, func(r R) bool { return !strings.HasPrefix(idOf(r), req.Prefix) }); past >= 0 {
		return records[:past], "", err
	}
	return records, next, err
}

// Update implements Yard. It leaves a paused sandbox paused. Only a change of network needs the host, and waits for its saves.
func (g *Gateway) Update(ctx context.Context, req *api.UpdateRequest) (*api.Sandbox, error) {
	if err := cmp.Or(checkTarget(req.Target), checkDuration("ttl", req.Ttl, maxTTL), checkNetwork(req.Network), checkLabels(req.Labels)); err != nil {
		return nil, err
	}
	req.Target.Key = cmp.Or(req.Target.Key, newKey()) // or a try that was given up could land over a later update
	// A crashed daemon's successor says Moved until the daemon is marked dead.
	for delay := time.Duration(0); ; delay = min(2*delay+time.Millisecond, time.Second) {
		if err := sleep(ctx, delay); err != nil {
			return nil, err
		}
		record, owner, err := g.read(ctx, req.Target.Sandbox)
		if err != nil {
			return nil, err
		}
		if g.pin(ctx, req.Target); owner.State == ledger.Dead {
			if err := g.renewAhead(ctx, *record, req); errors.Is(err, ledger.ErrConflict) {
				continue
			} else if err != nil {
				return nil, err
			}
		}
		record, p, err := g.follow(ctx, record, owner)
		if err == nil && record.Destroyed {
			err = orNotFound(ledger.ErrNotFound, "sandbox", record.ID)
		}
		if err == nil {
			err = record.Check(req.Target.Generation)
		}
		switch {
		case err != nil:
		case p != nil && req.Network != nil:
			err = p.do(ctx, func(ctx context.Context, p *peer) error {
				_, err := p.host.Update(ctx, req)
				return err
			})
		default:
			if err = g.ledger.GiveWay(ctx, record); err == nil {
				record.Update(req)
				err = g.ledger.Commit(ctx, ledger.Commit{Once: ledger.OnceFor("update", req.Target), Put: []ledger.Record{record}})
			}
		}
		if err == nil || errors.Is(err, ledger.ErrRepeated) {
			return g.GetSandbox(ctx, &api.GetRequest{Id: record.ID})
		}
		if !errors.Is(err, ledger.ErrConflict) && api.KindOf(err) != api.Moved {
			return nil, err
		}
	}
}

// renewAhead writes req's time to live, before its call waits to learn whether a suspected host is lost.
func (g *Gateway) renewAhead(ctx context.Context, record ledger.Sandbox, req *api.UpdateRequest) error {
	if stale := record.Check(req.Target.Generation) != nil; stale || req.Ttl == nil || record.Destroyed {
		return nil
	}
	once := ledger.OnceFor("update", req.Target)
	if done, err := g.ledger.Keys.Spent(ctx, once); err != nil || done { // asked after the record was read, so no later update is undone
		return err
	}
	record.Update(&api.UpdateRequest{Ttl: req.Ttl})
	err := g.ledger.Commit(ctx, ledger.Commit{Once: ledger.DeriveID(once), Put: []ledger.Record{&record}})
	if errors.Is(err, ledger.ErrRepeated) {
		return nil
	}
	return err
}

// TakeSnapshot implements Yard.
func (g *Gateway) TakeSnapshot(ctx context.Context, req *api.TakeSnapshotRequest) (*api.Snapshot, error) {
	taken, err := g.takeSnapshot(ctx, req)
	if err == nil && taken.Timing == nil && !req.LastSaved { // so it may be an earlier call's
		err = g.checkNotUndone(ctx, req.Target, taken)
	}
	return taken, err
}

func (g *Gateway) takeSnapshot(ctx context.Context, req *api.TakeSnapshotRequest) (*api.Snapshot, error) {
	if err := cmp.Or(checkTarget(req.Target), checkLabels(req.Labels), checkDuration("ttl", req.Ttl, maxTTL)); err != nil {
		return nil, err
	}
	req.Target.Key = cmp.Or(req.Target.Key, newKey())
	if full := g.ledger.Space.CheckSpace(); full != nil {
		earlier, err := g.GetSnapshot(ctx, &api.GetRequest{Id: ledger.DeriveID(req.Target.Sandbox, req.Target.Key)})
		if api.KindOf(err) == api.NotFound {
			err = full
		}
		return earlier, err
	}
	if req.LastSaved {
		return g.snapshotLastSaved(ctx, req)
	}
	res, err := ask(ctx, g, req.Target, func(ctx context.Context, p *peer) (*api.Snapshot, error) {
		return p.host.TakeSnapshot(ctx, req)
	})
	if kind := api.KindOf(err); err != nil && kind != api.Unavailable {
		// An earlier try may have been saved before the sandbox was lost or destroyed.
		if snap, err := g.ledger.GetSnapshot(ctx, ledger.DeriveID(req.Target.Sandbox, req.Target.Key)); err == nil {
			return snap.API(), nil
		}
	}
	return res, err
}

// snapshotLastSaved makes a snapshot of a sandbox's record, which lends its packs (rule 3). No host takes part.
func (g *Gateway) snapshotLastSaved(ctx context.Context, req *api.TakeSnapshotRequest) (*api.Snapshot, error) {
	id := ledger.DeriveID(req.Target.Sandbox, req.Target.Key)
	for {
		if earlier, err := g.ledger.GetSnapshot(ctx, id); err == nil {
			return earlier.API(), nil
		} else if !errors.Is(err, ledger.ErrNotFound) {
			return nil, err
		}
		if err := g.awaitVouched(ctx); err != nil {
			return nil, err
		}
		record, err := g.ledger.GetSandbox(ctx, req.Target.Sandbox)
		if err == nil && record.Destroyed {
			err = ledger.ErrNotFound
		}
		if err != nil {
			return nil, orNotFound(err, "sandbox", req.Target.Sandbox)
		}
		if seen := req.Target.Generation; seen != 0 && seen != record.Generation || record.WentBack() {
			return nil, record.Check(seen)
		}
		snap := &ledger.Snapshot{
			ID: id, Parent: record.Line, Sandbox: record.ID, Spec: record.Spec, Labels: map[string]string{},
			Created: time.Now(), Root: record.Root, Needs: record.Needs, Untried: record.Saved.GetUntried(),
		}
		maps.Copy(snap.Labels, record.Labels)
		maps.Copy(snap.Labels, req.Labels)
		if ttl := req.Ttl.AsDuration(); ttl > 0 {
			snap.Expires = snap.Created.Add(ttl)
		}
		err = g.ledger.Commit(ctx, ledger.Commit{Once: id, Holders: []ledger.Record{record}, Put: []ledger.Record{snap}})
		if errors.Is(err, ledger.ErrRepeated) {
			return g.GetSnapshot(ctx, &api.GetRequest{Id: id})
		}
		if !errors.Is(err, ledger.ErrConflict) {
			return snap.API(), err
		}
	}
}

// awaitVouched is for acting on a saved state with no host. A gateway has no store, and so cannot tell by itself that etcd has been restored.
func (g *Gateway) awaitVouched(ctx context.Context) error {
	for began := time.Now(); !g.members.Vouched(); {
		if time.Since(began) > 2*ledger.RenewInterval {
			return api.Errorf(api.Unavailable, "no host or janitor is running that has reached the store")
		}
		if err := sleep(ctx, ledger.RenewInterval/10); err != nil {
			return err
		}
	}
	return nil
}

// Rollback implements Yard.
func (g *Gateway) Rollback(ctx context.Context, req *api.RollbackRequest) (*api.Sandbox, error) {
	if err := cmp.Or(checkTarget(req.Target), checkID("snapshot", req.Snapshot)); err != nil {
		return nil, err
	}
	req.Target.Key = cmp.Or(req.Target.Key, newKey())
	// If the record cannot be read, asking the host says why.
	if record, err := g.ledger.GetSandbox(ctx, req.Target.Sandbox); err == nil && !record.Destroyed && !record.RolledBackBy(req.Target.Key) {
		if err := cmp.Or(g.ledger.Space.CheckRewrite(record), g.checkDigests(ctx, req.Digests)); err != nil {
			return nil, err
		}
	}
	// The host checks the generation, after it has looked for the key: a retry
	// carries the generation that its own first try has raised.
	done, err := ask(ctx, g, &api.Target{Sandbox: req.Target.Sandbox}, func(ctx context.Context, p *peer) (*api.GuestResponse, error) {
		if req.Target.Generation == 0 {
			return g.rollbackByID(ctx, p, req)
		}
		return p.host.Rollback(ctx, req)
	})
	if err != nil {
		if failure := ledger.FailureOf(err); !undecided(failure) && failure.Kind != api.Refused {
			g.pin(ctx, req.Target)
		}
		return nil, err
	}
	res, err := g.GetSandbox(ctx, &api.GetRequest{Id: req.Target.Sandbox})
	if err == nil {
		res.Generation = done.Generation // a later loss is still news to the caller
	}
	return res, err
}

func (g *Gateway) snapshot(ctx context.Context, id string) (*ledger.Snapshot, error) {
	if err := checkID("snapshot", id); err != nil {
		return nil, err
	}
	record, err := g.ledger.GetSnapshot(ctx, id)
	return record, orNotFound(err, "snapshot", id)
}

// GetSnapshot implements Yard.
func (g *Gateway) GetSnapshot(ctx context.Context, req *api.GetRequest) (*api.Snapshot, error) {
	record, err := g.snapshot(ctx, req.Id)
	if err != nil {
		return nil, err
	}
	return record.API(), nil
}

// ListSnapshots implements Yard.
func (g *Gateway) ListSnapshots(ctx context.Context, req *api.ListRequest) (*api.ListSnapshotsResponse, error) {
	if err := checkLabels(req.Labels); err != nil {
		return nil, err
	}
	records, next, err := listPage(ctx, req, g.ledger.ListSnapshots, func(s *ledger.Snapshot) string { return s.ID })
	res := &api.ListSnapshotsResponse{NextPage: next}
	for _, record := range records {
		res.Snapshots = append(res.Snapshots, record.API())
	}
	return res, err
}

// DeleteSnapshot implements Yard.
func (g *Gateway) DeleteSnapshot(ctx context.Context, req *api.GetRequest) (*api.Empty, error) {
	return g.delete(ctx, "snapshot", req, func() (ledger.Record, error) { return g.snapshot(ctx, req.Id) })
}

func (g *Gateway) delete(ctx context.Context, kind string, req *api.GetRequest, read func() (ledger.Record, error)) (*api.Empty, error) {
	return g.onceDone(ctx, "delete "+kind, req.Id, req.Key, func(once string) error {
		for {
			record, err := read()
			if api.KindOf(err) == api.NotFound {
				return nil
			}
			if err == nil {
				err = g.ledger.Commit(ctx, ledger.Commit{Once: once, Delete: []ledger.Record{record}})
			}
			if !errors.Is(err, ledger.ErrConflict) {
				return err
			}
		}
	})
}
