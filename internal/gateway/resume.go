package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/ledger"
)

func (g *Gateway) resumeRound(ctx context.Context, req *api.BatchRequest, records []*ledger.Sandbox, report report) {
	// What a host has given up can come back anywhere, whatever state that host is in.
	var givenUp, others []*ledger.Sandbox
	for _, record := range records {
		if record.Failed != nil && !record.Destroyed {
			givenUp = append(givenUp, record)
		} else {
			others = append(others, record)
		}
		if owner, _ := g.members.Get(record.Incarnation); owner.State == ledger.Dead {
			g.sendAhead(record, owner)
		}
	}
	s := g.sort(ctx, others, report)
	// Live ones need only remember the key, which they do without if etcd has no room for that.
	liveKey := req.Key
	if live := slices.DeleteFunc(others, (*ledger.Sandbox).Paused); g.ledger.Space.CheckRewrite(live...) != nil {
		liveKey = ""
	}
	var all errgroup.Group
	all.SetLimit(4 * fanOut)
	all.Go(func() error {
		resume := func(host apiconnect.HostClient, ctx context.Context, batch *api.HostBatch) (*api.HostOutcomes, error) {
			batch.OrFilesOnly = req.OrFilesOnly
			return host.Resume(ctx, asAskedBy(req, batch))
		}
		callHosts(ctx, s.live, resume, liveKey, func(outcomes ...*api.Outcome) {
			g.sendOnIfPaused(ctx, outcomes)
			report(outcomes...)
		})
		return nil
	})
	deadline := time.Now().Add(req.Queue.AsDuration())
	// A loss since an earlier try has resumed it is news to the caller, and may be later than the call's answer.
	var lostAgain []*ledger.Sandbox
	absent := slices.DeleteFunc(slices.Concat(s.paused, s.lost, givenUp), func(record *ledger.Sandbox) bool {
		again := !record.Paused() && record.ResumedBy(req.Key)
		if again {
			lostAgain = append(lostAgain, record)
		}
		return again
	})
	report(g.losses(ctx, lostAgain)...)
	for _, siblings := range families(absent) {
		all.Go(func() error {
			w := wish{host: req.Host, orElsewhere: req.OrElsewhere, avoid: req.Avoid, orFilesOnly: req.OrFilesOnly, resume: req}
			report(g.resumeGroup(ctx, siblings, w, req.Key, true, deadline)...)
			return nil
		})
	}
	_ = all.Wait() // failures were reported
}

// asAskedBy adds to batch what a client's resume says of its sandboxes. req may be nil.
func asAskedBy(req *api.BatchRequest, batch *api.HostBatch) *api.HostBatch {
	batch.Salvaged, batch.Services, batch.Labels, batch.Generations = req.GetSalvaged(), req.GetServices(), req.GetLabels(), map[string]uint64{}
	for _, id := range batch.Ids {
		if seen := req.GetGenerations()[id]; seen != 0 {
			batch.Generations[id] = seen
		}
	}
	return batch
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

// mostOpenFileBytes keeps siblings apart whose open files might fit no host together.
const mostOpenFileBytes = 1 << 30

func openFileBytes(records []*ledger.Sandbox) (sum uint64) {
	for _, record := range records {
		sum += record.OpenFileBytes
	}
	return sum
}

// families cuts records into groups of siblings, which share memory on one host.
func families(records []*ledger.Sandbox) (groups [][]*ledger.Sandbox) {
	order := func(a, b *ledger.Sandbox) int {
		return cmp.Or(cmp.Compare(a.Parent, b.Parent), cmp.Compare(a.Needs, b.Needs))
	}
	slices.SortStableFunc(records, order)
	for len(records) > 0 {
		n := 1
		for n < min(groupSize, len(records)) && order(records[0], records[n]) == 0 && openFileBytes(records[:n+1]) <= mostOpenFileBytes {
			n++
		}
		groups, records = append(groups, slices.Clone(records[:n])), records[n:] // so that each is freed as it ends
	}
	return groups
}

// resumeOne resumes a paused sandbox for a call. It never recovers a lost one.
func (g *Gateway) resumeOne(ctx context.Context, record *ledger.Sandbox) *api.Outcome {
	queue := callQueue
	if record.Displaced { // its caller did not ask for that, and is in no position to try again
		queue = maxQueue
	}
	return g.resumeGroup(ctx, []*ledger.Sandbox{record}, wish{}, "", false, time.Now().Add(queue))[0]
}

// resumeGroup may ask several hosts in turn. The ledger lets only one claim each sandbox.
func (g *Gateway) resumeGroup(ctx context.Context, records []*ledger.Sandbox, w wish, key string, recoverLost bool, deadline time.Time) (outcomes []*api.Outcome) {
	ids := idsOf(records)
	if err := g.ledger.Space.CheckRewrite(records...); err != nil {
		return allFailed(ids, err)
	}
	w.count, w.parent, w.needs, w.packs = len(ids), records[0].Parent, records[0].Needs, ownPacks(records[0].Root)
	w.limits = records[0].Spec.GetLimits()
	w.returning = len(ids) > 1
	lost := slices.IndexFunc(records, func(s *ledger.Sandbox) bool { return !s.Paused() })
	if lost >= 0 {
		if target, ok := g.failoverTarget(records[lost]); ok {
			w.home, w.fresh = target.ID, true
		}
	}
	// On a full host they would otherwise queue behind every call that has come since theirs died.
	var waited time.Duration
	if lost >= 0 && records[lost].Failed == nil {
		waited = failoverWait
	}
	var chosen *peer
	// offer reports whether the host is behind.
	offer := func(ctx context.Context, p *peer, on terms) (bool, error) {
		res, err := p.host.Resume(ctx, asAskedBy(w.resume, &api.HostBatch{
			Ids: ids, Recover: recoverLost, Key: key, Queue: durationpb.New(on.queue), Waited: durationpb.New(waited + on.waited),
			Elsewhere: on.elsewhere, OpenFileBytes: openFileBytes(records), OrFilesOnly: w.orFilesOnly,
			Copies: g.members.CopiesFor(p.id, records), MayLeave: on.elsewhere && on.queue == 0 && lost < 0, UnlessBehind: on.unlessBehind,
		}))
		chosen, outcomes = p, res.GetOutcomes()
		return res.GetBehind(), err
	}
	// takenOver offers them to a host that has finished its own batches, if there is one.
	takenOver := func(ctx context.Context, from *peer, on terms) bool {
		anywhere := w
		anywhere.host, anywhere.avoid, on.unlessBehind = "", append(slices.Clip(w.avoid), from.name), true
		hosts, _ := g.candidates(anywhere) // then they stay
		host, found := g.placer.finished(g.preferLarge(hosts, w.limits), anywhere)
		var behind bool
		return found && g.peer(host).do(ctx, func(ctx context.Context, p *peer) (err error) {
			behind, err = offer(ctx, p, on)
			return err
		}) == nil && !behind
	}
	err := g.findRoom(ctx, w, deadline, func(ctx context.Context, p *peer, on terms) error {
		if lost >= 0 && on.mostBusy > 0 && !p.canTake(ctx, records[lost]) {
			return tooBusy(slowBusy * on.mostBusy)
		}
		for {
			if behind, err := offer(ctx, p, on); !behind || takenOver(ctx, p, on) {
				return err
			}
		}
	})
	if err != nil {
		return allFailed(ids, err)
	}
	for _, outcome := range outcomes {
		if outcome.Host != "" {
			g.routes.Set(outcome.Id, chosen)
			g.watcher.Wake(outcome.Id)
		}
	}
	return outcomes
}
