package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/phase"
)

// A batch keeps no state of its own. Each sandbox's record says how far it has
// got, so repeating the call on any gateway finishes what a dead one began.

const (
	// hostBatch is how many sandboxes one call to a host names, and hostCalls how
	// many such calls one host has at once.
	hostBatch = 128
	hostCalls = 4
	// maxRounds bounds how often a batch follows sandboxes that keep moving.
	maxRounds     = 8
	maxOutcomes   = 4096 // in one Progress
	listedAtATime = ledger.MaxPage
)

// A round acts on records, and reports each once. Moved asks for another round.
type round func(ctx context.Context, req *api.BatchRequest, records []*ledger.Sandbox, report report)

type report func(...*api.Outcome)

// Pause implements Yard.
func (g *Gateway) Pause(ctx context.Context, req *api.BatchRequest, out *connect.ServerStream[api.Progress]) error {
	return g.runBatch(ctx, req, g.onHosts(apiconnect.HostClient.Pause), func(progress *api.Progress) error {
		for _, outcome := range progress.Outcomes {
			g.routes.Invalidate(outcome.Id) // saves the next call a visit to the old host
		}
		return out.Send(progress)
	})
}

// Park implements Yard.
func (g *Gateway) Park(ctx context.Context, req *api.BatchRequest, out *connect.ServerStream[api.Progress]) error {
	return g.runBatch(ctx, req, g.onHosts(apiconnect.HostClient.Park), out.Send)
}

// Resume implements Yard.
func (g *Gateway) Resume(ctx context.Context, req *api.BatchRequest, out *connect.ServerStream[api.Progress]) error {
	ctx = phase.Begin(ctx)
	return g.runBatch(ctx, req, g.resumeRound, func(progress *api.Progress) error {
		for _, outcome := range progress.Outcomes {
			outcome.Timing = phase.Report(ctx, outcome.Timing)
		}
		return out.Send(progress)
	})
}

// Destroy implements Yard.
func (g *Gateway) Destroy(ctx context.Context, req *api.BatchRequest, out *connect.ServerStream[api.Progress]) error {
	return g.runBatch(ctx, req, g.destroyRound, func(progress *api.Progress) error {
		for _, outcome := range progress.Outcomes {
			g.routes.Invalidate(outcome.Id)
			if outcome.Failure.GetKind() == api.NotFound {
				outcome.Failure = nil
			}
		}
		return out.Send(progress)
	})
}

func (g *Gateway) runBatch(ctx context.Context, req *api.BatchRequest, act round, send func(*api.Progress) error) error {
	if (len(req.Ids) == 0) == (len(req.Labels) == 0) {
		return invalid("name the sandboxes either by id or by label")
	}
	if len(req.Ids) > maxBatch {
		return invalid("a batch names at most %d sandboxes", maxBatch)
	}
	if err := cmp.Or(checkKey(req.Key), checkLabels(req.Labels), checkDuration("queue", req.Queue, maxQueue)); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)

	stream := keepAlive(send, &api.Progress{})
	defer stream.close()
	send = stream.send

	ids := slices.Compact(slices.Sorted(slices.Values(req.Ids)))
	records, err := g.labelled(ctx, req.Labels)
	if err != nil {
		return err
	}
	total := uint64(len(ids) + len(records))
	if total == 0 {
		return send(&api.Progress{})
	}
	var mu sync.Mutex
	var moved []string
	for n := 1; len(ids)+len(records) > 0 && ctx.Err() == nil; n++ {
		report := func(outcomes ...*api.Outcome) {
			mu.Lock()
			defer mu.Unlock()
			outcomes = slices.DeleteFunc(outcomes, func(o *api.Outcome) bool {
				if o.Failure.GetKind() != api.Moved {
					return false
				}
				o.Failure.Kind = api.Unavailable
				if n < maxRounds {
					moved = append(moved, o.Id)
				}
				return n < maxRounds
			})
			for part := range slices.Chunk(outcomes, maxOutcomes) {
				if err := send(&api.Progress{Total: total, Outcomes: part}); err != nil {
					cancel(err)
				}
			}
		}
		if len(ids) > 0 {
			if records, err = g.named(ctx, ids, report); err != nil {
				return err
			}
		}
		act(ctx, req, records, report)
		ids, records, moved = moved, nil, nil
	}
	return context.Cause(ctx)
}

func (g *Gateway) labelled(ctx context.Context, labels map[string]string) (all []*ledger.Sandbox, err error) {
	defer phase.Enter(ctx, phase.Etcd)()
	for page := ""; len(labels) > 0; {
		found, next, err := g.ledger.ListSandboxes(ctx, labels, page, listedAtATime)
		if all, page = append(all, found...), next; err != nil || next == "" {
			return all, err
		}
	}
	return nil, nil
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
			for ids := range slices.Chunk(ids, hostBatch) {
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
		// As in read: a loss stands only if the record is unchanged after the fencing.
		now, err := g.ledger.GetSandboxes(ctx, idsOf(s.lost))
		for i, record := range s.lost {
			switch {
			case err != nil:
				outcomes = append(outcomes, failed(record.ID, err))
			case now[i] == nil || now[i].Rev != record.Rev:
				outcomes = append(outcomes, failed(record.ID, api.Errorf(api.Moved, "it keeps moving")))
			default:
				outcomes = append(outcomes, failed(record.ID, record.Lost("its host is gone")))
			}
		}
		report(outcomes...)
		callHosts(ctx, s.live, call, req.Key, report)
	}
}

// destroyRound leaves a tombstone for each sandbox on a host. The sandbox counts
// as destroyed only once that host has confirmed it, or is fenced.
func (g *Gateway) destroyRound(ctx context.Context, _ *api.BatchRequest, records []*ledger.Sandbox, report report) {
	ids := idsOf(records)
	tombstones, err := g.ledger.Destroy(ctx, ids)
	if err != nil {
		report(allFailed(ids, err)...)
		return
	}
	waiting := map[string]bool{}
	for _, record := range tombstones {
		waiting[record.ID] = true
	}
	report(allFailed(slices.DeleteFunc(ids, func(id string) bool { return waiting[id] }), nil)...)
	callHosts(ctx, g.sort(ctx, tombstones, report).live, apiconnect.HostClient.Destroy, "", report)
}

func (g *Gateway) resumeRound(ctx context.Context, req *api.BatchRequest, records []*ledger.Sandbox, report report) {
	// What a host has given up can come back anywhere, whatever state that host is in.
	var givenUp, others []*ledger.Sandbox
	for _, record := range records {
		if record.Failed != nil && !record.Destroyed {
			givenUp = append(givenUp, record)
		} else {
			others = append(others, record)
		}
	}
	s := g.sort(ctx, others, report)
	var all errgroup.Group
	all.SetLimit(4 * fanOut)
	all.Go(func() error {
		callHosts(ctx, s.live, apiconnect.HostClient.Resume, req.Key, func(outcomes ...*api.Outcome) {
			g.sendOnIfPaused(ctx, outcomes)
			report(outcomes...)
		})
		return nil
	})
	deadline := time.Now().Add(req.Queue.AsDuration())
	for _, siblings := range families(slices.Concat(s.paused, s.lost, givenUp)) {
		all.Go(func() error {
			report(g.resumeGroup(ctx, siblings, req.Host, req.Key, true, deadline)...)
			return nil
		})
	}
	_ = all.Wait() // failures were reported
}

// sendOnIfPaused gives another round to sandboxes that their host has refused
// because it had just paused them, as in a drain. Any host will do for those.
func (g *Gateway) sendOnIfPaused(ctx context.Context, outcomes []*api.Outcome) {
	refused := slices.DeleteFunc(slices.Clone(outcomes), func(o *api.Outcome) bool { return o.Failure.GetKind() != api.Refused })
	for _, outcome := range refused {
		if record, err := g.ledger.GetSandbox(ctx, outcome.Id); err == nil && record.Paused() {
			outcome.Failure.Kind = api.Moved
		}
	}
}

// families cuts records into groups of siblings, which share memory on one host.
func families(records []*ledger.Sandbox) (groups [][]*ledger.Sandbox) {
	order := func(a, b *ledger.Sandbox) int {
		return cmp.Or(cmp.Compare(a.Parent, b.Parent), cmp.Compare(a.Needs, b.Needs))
	}
	slices.SortStableFunc(records, order)
	for len(records) > 0 {
		n := 1
		for n < min(groupSize, len(records)) && order(records[0], records[n]) == 0 {
			n++
		}
		groups, records = append(groups, records[:n]), records[n:]
	}
	return groups
}

// resumeOne resumes a paused sandbox for a call. It never recovers a lost one.
func (g *Gateway) resumeOne(ctx context.Context, record *ledger.Sandbox) *api.Outcome {
	return g.resumeGroup(ctx, []*ledger.Sandbox{record}, "", "", false, time.Now().Add(callQueue))[0]
}

// resumeGroup may ask several hosts in turn. The ledger lets only one claim each sandbox.
func (g *Gateway) resumeGroup(ctx context.Context, records []*ledger.Sandbox, host, key string, recoverLost bool, deadline time.Time) (outcomes []*api.Outcome) {
	ids := idsOf(records)
	w := wish{count: len(ids), parent: records[0].Parent, needs: records[0].Needs, host: host}
	var chosen *peer
	err := g.findRoom(ctx, w, deadline, func(ctx context.Context, p *peer, queue time.Duration) error {
		res, err := p.host.Resume(ctx, &api.HostBatch{Ids: ids, Recover: recoverLost, Key: key, Queue: durationpb.New(queue)})
		chosen, outcomes = p, res.GetOutcomes()
		return err
	})
	if err != nil {
		return allFailed(ids, err)
	}
	for _, outcome := range outcomes {
		if outcome.Host != "" {
			g.routes.Set(outcome.Id, chosen)
		}
	}
	return outcomes
}
