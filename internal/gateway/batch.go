package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/wire/phase"
)

// A batch keeps no state of its own. Each sandbox's record says how far it has
// got, so repeating the call on any gateway finishes what a dead one began.

const (
	// hostBatch is how many sandboxes one call to a host names, and hostCalls how
	// many such calls one host has at once.
	hostBatch = 128
	hostCalls = 4
	// maxRounds bounds how often a batch follows sandboxes that keep moving.
	maxRounds   = 8
	maxAvoided  = 1000
	maxOutcomes = 4096 // in one Progress
	// These bound the sandboxes that a batch by label lists before it acts on them.
	firstWave, largestWave = 2048, 1 << 16
)

// A round acts on records, and reports each once. Moved asks for another round.
type round func(ctx context.Context, req *api.BatchRequest, records []*ledger.Sandbox, report report)

type report func(...*api.Outcome)

// A lister gives a page of the sandboxes that have some labels.
type lister func(ctx context.Context, labels map[string]string, page string, limit int) ([]*ledger.Sandbox, string, error)

// The kinds of batch.
const pausing, resuming, parking, destroying = ledger.Pausing, ledger.Resuming, "park", "destroy"

// Pause implements Yard.
func (g *Gateway) Pause(ctx context.Context, req *api.BatchRequest, out *connect.ServerStream[api.Progress]) error {
	// A ticket from after the pause lets the caller's next call resume a sandbox at its first attempt.
	var pausedAt int64
	defer func() { out.ResponseTrailer().Set(api.TicketHeader, g.tickets.issue(pausedAt).String()) }()
	return g.pauseInTime(ctx, req, func(progress *api.Progress) error {
		for _, outcome := range progress.Outcomes {
			pausedAt = max(pausedAt, outcome.Revision)
			g.routes.Invalidate(outcome.Id) // saves the next call a visit to the old host
		}
		return out.Send(progress)
	})
}

// Hold implements Yard.
func (g *Gateway) Hold(ctx context.Context, req *api.BatchRequest, out *connect.ServerStream[api.Progress]) error {
	if req.Deadline != nil {
		return invalid("a hold has no deadline; give it to the pause that follows")
	}
	req.Hold = true
	hold := ordering(holds{g}.begin, g.pauseRound)
	return g.runBatch(context.WithValue(ctx, detachedKey{}, true), req, g.ledger.ListSandboxes, hold, pausing, out.Send)
}

// detachedKey marks the context of a Hold, whose hosts answer before they have saved anything.
type detachedKey struct{}

// Park implements Yard.
func (g *Gateway) Park(ctx context.Context, req *api.BatchRequest, out *connect.ServerStream[api.Progress]) error {
	park := func(host apiconnect.HostClient, ctx context.Context, batch *api.HostBatch) (*api.HostOutcomes, error) {
		batch.Offload = req.Offload
		return host.Park(ctx, batch)
	}
	return g.runBatch(ctx, req, g.ledger.ListSandboxes, g.onHosts(park), parking, out.Send)
}

// Resume implements Yard.
func (g *Gateway) Resume(ctx context.Context, req *api.BatchRequest, out *connect.ServerStream[api.Progress]) error {
	if err := api.CheckServices(req.Services); err != nil {
		return err
	}
	ctx = phase.Begin(ctx)
	return g.runBatch(ctx, req, g.ledger.ListSandboxes, g.resumeRoundFor(req), resuming, func(progress *api.Progress) error {
		for _, outcome := range progress.Outcomes {
			outcome.Timing = phase.Report(ctx, outcome.Timing)
		}
		return out.Send(progress)
	})
}

// Destroy implements Yard.
func (g *Gateway) Destroy(ctx context.Context, req *api.BatchRequest, out *connect.ServerStream[api.Progress]) error {
	if len(req.Labels) > 0 {
		if err := checkNeededKey(ctx, g.ledger.Level(), req.Key); err != nil {
			return err
		}
	}
	// An earlier try may have left tombstones, whose hosts have yet to confirm.
	return g.runBatch(ctx, req, g.ledger.ListWithTombstones, g.destroyRound, destroying, g.goneWillDo(out))
}

// goneWillDo sends the progress of a batch that takes sandboxes off their hosts,
// and so has not failed for one that no longer exists.
func (g *Gateway) goneWillDo(out *connect.ServerStream[api.Progress]) func(*api.Progress) error {
	return func(progress *api.Progress) error {
		for _, outcome := range progress.Outcomes {
			g.routes.Invalidate(outcome.Id)
			if outcome.Failure.GetKind() == api.NotFound {
				outcome.Failure = nil
			}
		}
		return out.Send(progress)
	}
}

func (g *Gateway) runBatch(ctx context.Context, req *api.BatchRequest, list lister, act round, kind string, send func(*api.Progress) error) error {
	if (len(req.Ids) == 0) == (len(req.Labels) == 0) {
		return invalid("name the sandboxes either by id or by label")
	}
	if len(req.Ids) > maxBatch {
		return invalid("a batch names at most %d sandboxes", maxBatch)
	}
	if len(req.Avoid) > maxAvoided {
		return invalid("a batch avoids at most %d hosts", maxAvoided)
	}
	if err := cmp.Or(checkKey(req.Key), checkLabels(req.Labels), checkDuration("queue", req.Queue, maxQueue)); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)

	stream := keepAlive(cancelIfUnread(send, ticketLife, cancel), &api.Progress{})
	defer stream.close()

	b := &batch{Gateway: g, req: req, kind: kind, selection: holds{g}.selection(ctx, kind, req), act: act, send: stream.send, cancel: cancel}
	pool := kind
	if ctx.Value(detachedKey{}) != nil {
		pool = "hold"
	}
	b.share = g.pools.open(pool)
	defer b.share.close()
	defer b.stopLives(ctx)()
	if ids := slices.Compact(slices.Sorted(slices.Values(req.Ids))); len(ids) > 0 {
		b.total.Store(int64(len(ids)))
		b.byID(ctx, ids)
	} else if err := b.allLabelled(ctx, list); err != nil {
		return err
	}
	if b.total.Load() == 0 {
		return b.send(&api.Progress{})
	}
	return context.Cause(ctx)
}

// A batch is one call under way.
type batch struct {
	*Gateway
	req       *api.BatchRequest
	kind      string
	selection ledger.Selection
	act       round
	send      func(*api.Progress) error
	cancel    context.CancelCauseFunc
	total     atomic.Int64
	waiting   waiting
	share     *share
}

// allLabelled acts on the labels' sandboxes. Its last listing follows the close of the selection, so no other try can find more.
func (b *batch) allLabelled(ctx context.Context, list lister) error {
	seen := map[string]bool{}
	if b.kind == pausing || b.kind == destroying {
		if err := b.withLatecomers(ctx, list, seen); err != nil || ctx.Err() != nil {
			return err
		}
	}
	if len(seen) > 0 {
		ctx = ledger.WithWork(ctx)
	}
	closed := phase.Enter(ctx, phase.Etcd)
	err := b.selection.Close(ctx)
	if closed(); err != nil {
		return err
	}
	return b.labelled(ctx, list, seen, func() {})
}

// withLatecomers ends only once a listing has found no new sandbox. From the first latecomer until then, forks with the labels wait.
func (b *batch) withLatecomers(ctx context.Context, list lister, seen map[string]bool) error {
	found := func() {}
	for round := range maxRounds {
		before, began := len(seen), time.Now()
		if err := b.labelled(ctx, list, seen, found); err != nil || len(seen) == before || ctx.Err() != nil {
			return err
		}
		if round == 0 {
			found = sync.OnceFunc(func() { b.ledger.DelayForks(ctx, b.req.Labels) })
		} else if err := sleep(ctx, ledger.DelayPoll-time.Since(began)); err != nil {
			return err
		}
	}
	return api.Errorf(api.Unavailable, "sandboxes with these labels keep being made")
}

// byID acts on sandboxes in waves, as there is room for their records.
func (b *batch) byID(ctx context.Context, ids []string) {
	var waves sync.WaitGroup
	defer waves.Wait()
	for len(ids) > 0 {
		held, err := b.share.take(ctx, min(len(ids), largestWave), func() {})
		if err != nil {
			return // ctx has ended
		}
		wave := slices.Clip(ids[:held.records])
		waves.Go(func() { b.follow(ctx, leases{held}, wave, nil) })
		if ids = ids[len(wave):]; len(ids) > 0 && b.share.charge(ctx, len(wave), func() {}) != nil {
			return
		}
	}
}

// labelled acts on the labels' sandboxes that it has not seen in waves, while it lists the rest as there is room for their records.
// The first is small, to start at once. They then double, since hosts work best on many at a time.
func (b *batch) labelled(ctx context.Context, list lister, seen map[string]bool, foundOne func()) error {
	var waves sync.WaitGroup
	defer waves.Wait()
	var wave []*ledger.Sandbox
	var held leases
	defer func() { held.release(maxBatch) }()
	size := firstWave
	flush := func() {
		if records, leases := wave, held; len(records) > 0 {
			waves.Go(func() {
				own := records
				records = nil // or none would be freed before the last has been reported
				b.follow(ctx, leases, nil, own)
			})
			wave, held, size = nil, nil, min(2*size, largestWave)
		}
	}
	for page := ""; ; {
		room, err := b.share.take(ctx, min(size-len(wave), ledger.MaxPage), flush)
		if err != nil {
			return err
		}
		held = append(held, room)
		listed, limit := phase.Enter(ctx, phase.Etcd), room.records
		found, next, err := list(ctx, b.req.Labels, page, limit)
		if err == nil {
			found, err = b.selection.Keep(ctx, slices.DeleteFunc(slices.Clone(found), func(s *ledger.Sandbox) bool { return seen[s.ID] }))
		}
		if listed(); err != nil {
			return err
		}
		room.release(max(limit-len(found), 0))
		for _, s := range found {
			seen[s.ID] = true
			foundOne()
		}
		b.total.Add(int64(len(found)))
		if wave, page = append(wave, found...), next; len(wave) >= size || next == "" {
			flush()
		}
		if next == "" {
			return nil
		}
		if err := b.share.charge(ctx, len(found), flush); err != nil {
			return err
		}
	}
}

// follow acts on sandboxes, given by id or by record, until each has been reported.
func (b *batch) follow(ctx context.Context, held leases, ids []string, records []*ledger.Sandbox) {
	defer held.release(maxBatch)
	var mu sync.Mutex
	var moved []string
	for n := 1; len(ids)+len(records) > 0 && ctx.Err() == nil; n++ {
		report := func(outcomes ...*api.Outcome) {
			b.noteFailures(ctx, outcomes)
			mu.Lock()
			defer mu.Unlock()
			outcomes = slices.DeleteFunc(outcomes, func(o *api.Outcome) bool {
				if len(b.req.Labels) > 0 && o.Failure.GetKind() == api.NotFound { // it was destroyed after the listing
					b.total.Add(-1)
					return true
				}
				if o.Failure.GetKind() != api.Moved {
					return false
				}
				o.Failure.Kind = api.Unavailable
				if n < maxRounds {
					moved = append(moved, o.Id)
				}
				return n < maxRounds
			})
			held.release(len(outcomes))
			b.waiting.noteOutcomes(outcomes)
			for part := range slices.Chunk(outcomes, maxOutcomes) {
				if err := b.send(&api.Progress{Total: uint64(b.total.Load()), Outcomes: part}); err != nil {
					b.cancel(err)
				}
			}
		}
		if len(ids) > 0 {
			var err error
			if records, err = b.named(ctx, ids, report); err == nil {
				records, err = b.stillSelected(ctx, records, report)
			}
			if err != nil {
				b.cancel(err)
				return
			}
		}
		b.noteFound(records)
		b.letGo(held, records)
		b.act(ctx, b.req, b.unlessFailed(records, report), report)
		ids, records, moved = moved, nil, nil
	}
}

// named reads records by id, and reports those that do not exist.
func (g *Gateway) named(ctx context.Context, ids []string, report report) ([]*ledger.Sandbox, error) {
	defer phase.Enter(ctx, phase.Etcd)()
	var missing []*api.Outcome
	ids = slices.DeleteFunc(ids, func(id string) bool {
		err := checkID("sandbox", id)
		if err != nil {
			missing = append(missing, failed(id, err))
		}
		return err != nil
	})
	records, err := g.ledger.GetSandboxes(ctx, ids)
	if err != nil {
		return nil, err
	}
	for i, record := range records {
		if record == nil {
			missing = append(missing, failed(ids[i], orNotFound(ledger.ErrNotFound, "sandbox", ids[i])))
		}
	}
	report(missing...)
	return slices.DeleteFunc(records, func(s *ledger.Sandbox) bool { return s == nil }), nil
}

func failed(id string, err error) *api.Outcome {
	return &api.Outcome{Id: id, Failure: ledger.FailureOf(err)}
}

func allFailed(ids []string, err error) []*api.Outcome {
	outcomes := make([]*api.Outcome, len(ids))
	for i, id := range ids {
		outcomes[i] = failed(id, err)
	}
	return outcomes
}

// sorted is a batch's sandboxes, by where they are.
type sorted struct {
	live         map[*peer][]string
	paused, lost []*ledger.Sandbox
}

// sort reports the sandboxes about which nothing can be decided now.
func (g *Gateway) sort(ctx context.Context, records []*ledger.Sandbox, report report) sorted {
	s := sorted{live: map[*peer][]string{}}
	var undecided []*api.Outcome
	for _, record := range records {
		var p *peer
		owner, err := g.members.Owner(ctx, record)
		if err == nil {
			p, err = g.hostOf(record, owner)
		}
		switch {
		case api.KindOf(err) == api.SandboxLost:
			s.lost = append(s.lost, record)
		case err != nil:
			undecided = append(undecided, failed(record.ID, err))
		case p == nil:
			s.paused = append(s.paused, record)
		default:
			s.live[p] = append(s.live[p], record.ID)
		}
	}
	report(undecided...)
	return s
}

type hostCall func(apiconnect.HostClient, context.Context, *api.HostBatch) (*api.HostOutcomes, error)

// callHosts makes call for every sandbox in live, on all hosts at once.
func callHosts(ctx context.Context, live map[*peer][]string, call hostCall, key string, report report) {
	var hosts sync.WaitGroup
	for p, ids := range live {
		hosts.Go(func() {
			var calls errgroup.Group
			calls.SetLimit(hostCalls)
			for _, ids := range ledger.ByFamily(ids, hostBatch) {
				calls.Go(func() error {
					var res *api.HostOutcomes
					err := p.do(ctx, func(ctx context.Context, p *peer) (err error) {
						res, err = call(p.host, ctx, &api.HostBatch{Ids: ids, Recover: true, Key: key})
						return err
					})
					if err != nil {
						report(allFailed(ids, err)...)
					} else {
						report(res.Outcomes...)
					}
					return nil
				})
			}
			_ = calls.Wait() // failures were reported
		})
	}
	hosts.Wait()
}

// onHosts is the round of an operation that leaves a paused sandbox as it is.
func (g *Gateway) onHosts(call hostCall) round {
	return func(ctx context.Context, req *api.BatchRequest, records []*ledger.Sandbox, report report) {
		s := g.sort(ctx, records, report)
		var outcomes []*api.Outcome
		for _, record := range s.paused {
			outcomes = append(outcomes, &api.Outcome{Id: record.ID, Generation: record.Generation})
		}
		report(append(outcomes, g.losses(ctx, s.lost)...)...)
		callHosts(ctx, s.live, call, req.Key, report)
	}
}

// losses returns the outcomes of lost sandboxes. As in read, a loss stands only if the record is unchanged after the fencing.
func (g *Gateway) losses(ctx context.Context, lost []*ledger.Sandbox) (outcomes []*api.Outcome) {
	now, err := g.ledger.GetSandboxes(ctx, idsOf(lost))
	for i, record := range lost {
		switch {
		case err != nil:
			outcomes = append(outcomes, failed(record.ID, err))
		case now[i] == nil || now[i].Rev != record.Rev:
			outcomes = append(outcomes, failed(record.ID, api.Errorf(api.Moved, "it keeps moving")))
		default:
			outcomes = append(outcomes, failed(record.ID, record.Lost("its host is gone")))
		}
	}
	return outcomes
}

// pauseRound also writes to the sandboxes that are paused already.
func (g *Gateway) pauseRound(ctx context.Context, req *api.BatchRequest, records []*ledger.Sandbox, report report) {
	var paused, others []*ledger.Sandbox
	for _, record := range records {
		if needsRepause(record, req) {
			paused = append(paused, record)
		} else {
			others = append(others, record)
		}
	}
	var writing sync.WaitGroup
	defer writing.Wait()
	writing.Go(func() { g.repauses.write(ctx, req, paused, report) })
	pause := func(host apiconnect.HostClient, ctx context.Context, batch *api.HostBatch) (*api.HostOutcomes, error) {
		batch.Hold, batch.Deadline, batch.Labels = req.Hold, timeToPause(ctx, req), req.Labels
		batch.Detached = ctx.Value(detachedKey{}) != nil
		return host.Pause(ctx, batch)
	}
	g.onHosts(pause)(ctx, req, others, report)
}
