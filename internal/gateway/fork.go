package gateway

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/level"
)

// A fork takes three steps. Hosts reserve room, or refuse; one ledger call
// records all the children; their hosts start them. A refusal therefore leaves
// nothing behind, and no child runs before it is recorded. If the gateway dies
// after the second step, a retry or the first call to a child starts it. Only the
// caller knows that no retry will come, so it says so, with AbandonFork.

const (
	// fanOut bounds the hosts that one call talks to at once.
	fanOut = 512
	// sharedAbove is the number of groups from which one fork's hosts read through each other.
	sharedAbove = 8
	// reserveTimeout is short, as any other host will do instead of a silent one.
	reserveTimeout = 3 * time.Second
	// A host that takes slowAnswer counts as slowBusy times as busy as would have done.
	slowAnswer, slowBusy = 250 * time.Millisecond, 10
	cleanUpTimeout       = 30 * time.Second
)

// A group is siblings that go to one host together.
type group struct {
	peer        *peer
	reservation string
	elsewhere   bool // as in terms
	children    []*ledger.Sandbox
	// startBy is set in the first group of a fork whose caller has said how long it will queue.
	startBy time.Time
}

// source is a snapshot or an image, as a fork sees it.
type source struct {
	record ledger.Record
	spec   *api.Spec
	labels map[string]string
	wish   wish
}

// Fork implements Yard.
func (g *Gateway) Fork(ctx context.Context, req *api.ForkRequest) (*api.ForkResponse, error) {
	req.Count, req.Key = max(req.Count, 1), cmp.Or(req.Key, newKey())
	if req.Count > maxFork {
		return nil, invalid("one fork makes at most %d sandboxes, not %d", maxFork, req.Count)
	}
	if err := cmp.Or(checkKey(req.Key), checkSpec(req.Spec), checkLabels(req.Labels),
		checkDuration("ttl", req.Ttl, maxTTL), checkDuration("queue", req.Queue, maxQueue)); err != nil {
		return nil, err
	}
	if req.Spec.GetRestrictions() != nil && g.ledger.Level() < level.Four {
		return nil, invalid("dropping a capability, or no-new-privileges, needs `forkyard raise-level`")
	}
	if err := cmp.Or(checkForkOfContainers(req, g.ledger.Level()), checkRunOptions(req, g.ledger.Level())); err != nil {
		return nil, err
	}
	if g.ledger.Level() < level.Five {
		req.Spec.ForgetHealthTimes()
	}
	if req.GetReplaces() != nil {
		if err := (replacement{g, req}).check(); err != nil {
			return nil, err
		}
	}
	timing := &api.Timing{}
	deadline := time.Now().Add(req.Queue.AsDuration())
	for {
		groups, try, err := g.record(ctx, req, deadline, timing)
		if errors.Is(err, ledger.ErrConflict) || errors.Is(err, ledger.ErrDead) {
			// The source was compacted or deleted, or a host died.
			if err = g.members.Refresh(ctx); err == nil {
				continue
			}
		}
		if err != nil {
			// An earlier try may have succeeded, when the source and the room were still there.
			children, readErr := g.ledger.Forked(ctx, req.Key)
			if readErr != nil {
				return nil, readErr
			}
			if len(children) == 0 || errors.Is(err, ledger.ErrInvalid) {
				return nil, err
			}
			if groups, try, err = g.regroup(ctx, req, children); err != nil {
				return nil, err
			}
		}
		return g.start(ctx, req, try, groups, deadline, timing)
	}
}

// AbandonFork implements Yard. The janitor tells the children's hosts.
func (g *Gateway) AbandonFork(ctx context.Context, req *api.AbandonForkRequest) (*api.Empty, error) {
	if req.Key == "" {
		return nil, invalid("name the fork by its key")
	}
	if err := checkKey(req.Key); err != nil {
		return nil, err
	}
	return &api.Empty{}, g.ledger.AbandonFork(ctx, req.Key)
}

// record takes a fork's first two steps.
func (g *Gateway) record(ctx context.Context, req *api.ForkRequest, deadline time.Time, timing *api.Timing) ([]*group, ledger.Try, error) {
	began := time.Now()
	if err := g.checkDigests(ctx, req.Digests); err != nil {
		return nil, 0, err
	}
	from, err := g.graftedSource(ctx, req)
	if err != nil {
		return nil, 0, err
	}
	spec, labels := inherit(from.spec, req.Spec), merged(from.labels, req.Labels)
	if spec.RunOptions != nil && len(spec.Containers) > 0 {
		return nil, 0, invalid("an image with containers takes no host name, ulimit or tmpfs")
	}
	// The ledger bounds the labels, as it did the snapshot's: whatever was saved can be forked.
	if err := cmp.Or(checkSpec(spec), checkSavesAndServices(spec)); err != nil {
		return nil, 0, err
	}
	timing.EtcdUs += lap(&began)
	if err := g.awaitBatches(ctx, labels); err != nil {
		return nil, 0, err
	}

	children := make([]*ledger.Sandbox, req.Count)
	var groups []*group
	for at := 0; at < len(children); at += groupSize {
		groups = append(groups, &group{children: children[at:min(at+groupSize, len(children))]})
	}
	from.wish.limits, from.wish.orFilesOnly = spec.GetLimits(), req.OrFilesOnly
	if req.Queue != nil {
		groups[0].startBy = deadline
	}
	err = g.reserve(ctx, req.Key, groups, from.wish, deadline)
	timing.QueueUs += lap(&began)
	repeated, first, ttl := false, uint64(0), req.Ttl.AsDuration()
	old, replaces := from.record.(*ledger.Sandbox)
	if err == nil && replaces {
		ttl, err = old.TTL, replacement{g, req}.endIfNeeded(ctx, old)
	}
	if err == nil {
		first, err = g.firstGeneration(ctx, req) // a restore from here on ends those hosts, and so fails the fork
	}
	if err == nil {
		for i := range children {
			children[i] = &ledger.Sandbox{Incarnation: groups[i/groupSize].peer.id, Spec: spec, Labels: labels, TTL: ttl, Starting: true, Generation: first}
		}
		children, repeated, err = g.ledger.Fork(ctx, req.Key, from.record, children)
		timing.EtcdUs += lap(&began)
	}
	if err == nil && !repeated {
		if replaces {
			replacement{g, req}.tellHost(ctx, old)
		}
		return groups, 0, nil
	}
	g.release(ctx, groups)
	if err != nil {
		return nil, 0, err
	}
	return g.regroup(ctx, req, children)
}

// awaitBatches keeps a fork from making more work for a pause or a destroy by label that has had latecomers.
func (g *Gateway) awaitBatches(ctx context.Context, labels map[string]string) error {
	for until := time.Now().Add(api.WaitBefore(ctx, holdPatience)); g.delays.Cover(labels); {
		if time.Now().After(until) {
			return api.Errorf(api.Unavailable, "the fork waits for a pause or a destroy of all sandboxes with its labels")
		}
		if err := sleep(ctx, ledger.DelayPoll/5); err != nil {
			return err
		}
	}
	return nil
}

// lap returns the microseconds since *since, and moves that to now.
func lap(since *time.Time) int64 {
	then := *since
	*since = time.Now()
	return since.Sub(then).Microseconds()
}

func (g *Gateway) source(ctx context.Context, req *api.ForkRequest) (source, error) {
	if req.GetReplaces() != nil {
		return replacement{g, req}.source(ctx)
	}
	name := req.GetImage()
	if containers := req.Spec.GetContainers(); len(containers) > 0 {
		main, _ := req.Spec.ContainerIndex("") // or else the first
		image, err := g.imageToStart(ctx, containers[main].Image)
		if err != nil {
			return source{}, err
		}
		return source{image, &api.Spec{Image: image.Name}, nil, wish{host: req.Host}}, nil
	}
	if name != "" {
		image, err := g.imageIf(ctx, name, req.OnlyIf)
		if api.KindOf(err) == api.NotFound {
			image, err = g.imageToStart(ctx, name)
		}
		if err != nil {
			return source{}, err
		}
		return source{image, inherit(image.SpecToStart(), &api.Spec{Image: name}), nil, wish{needs: image.Needs, host: req.Host}}, nil
	}
	if req.GetSnapshot() == "" {
		return source{}, invalid("name a snapshot or an image to start from")
	}
	snap, err := g.snapshot(ctx, req.GetSnapshot())
	if err != nil {
		return source{}, err
	}
	w := wish{parent: snap.ID, home: snap.Home, fresh: time.Since(snap.Created).Abs() < freshFor, packs: ownPacks(snap.Root), needs: snap.Needs, host: req.Host}
	if snap.Parent != "" {
		w.source = snap.Sandbox
	}
	return source{snap, snap.Spec, snap.Labels, w}, nil
}

// isBranch reports whether a fork branches a rollout that is under way: its snapshot has an earlier one in its line,
// and is of a sandbox that is still on a host.
func (g *Gateway) isBranch(ctx context.Context, w wish) bool {
	if w.source == "" {
		return false
	}
	record, err := g.ledger.GetSandbox(ctx, w.source)
	return err == nil && !record.Destroyed && (!record.Paused() || record.Displaced)
}

// errForked ends the wait of a fork whose children exist.
var errForked = api.Errorf(api.NotFound, "an earlier try with this key has made its sandboxes")

// reserve finds room for all groups within one reservation's life. If that is too short it gives back what it has got and
// begins again, in the same place in the hosts' queues: two large forks that kept theirs could block each other.
func (g *Gateway) reserve(ctx context.Context, key string, groups []*group, w wish, deadline time.Time) error {
	w.since = time.Now()
	deadline = w.since.Add(api.WaitBefore(ctx, deadline.Sub(w.since)))
	// Several groups would wait for each other's starts, and a snapshot's first children stay with it.
	if len(groups) == 1 && w.parent != "" && !w.fresh {
		patience := api.WaitBefore(ctx, 2*mostAsking)
		if startBy := groups[0].startBy; !startBy.IsZero() {
			patience = min(patience, time.Until(startBy))
		}
		w.askUntil = w.since.Add(patience / 2)
	}
	for {
		until := time.Now().Add(g.reserveRound)
		if until.After(deadline) {
			return g.reserveUntil(ctx, key, groups, w, deadline)
		}
		if err := g.reserveUntil(ctx, key, groups, w, until); api.KindOf(err) != api.Refused {
			return err
		}
		g.release(ctx, groups)
		for _, group := range groups {
			group.peer = nil
		}
	}
}

func (g *Gateway) reserveUntil(ctx context.Context, key string, groups []*group, w wish, deadline time.Time) error {
	var all errgroup.Group
	all.SetLimit(fanOut)
	isBranch := sync.OnceValue(func() bool { return g.isBranch(ctx, w) })
	forked := sync.OnceValue(func() bool {
		children, _ := g.ledger.Forked(ctx, key) // the next round asks again
		return len(children) > 0
	})
	reserve := func(group *group) error {
		w := w
		w.count = len(group.children)
		return g.findRoom(ctx, w, deadline, func(ctx context.Context, p *peer, on terms) (err error) {
			// Finding these out costs reads, so only a fork that has to queue does.
			if on.queue > 0 && forked() {
				return errForked
			}
			on.branch = on.queue > 0 && isBranch()
			if !group.startBy.IsZero() {
				on.within = max(time.Until(group.startBy), 1)
			}
			if group.reservation, err = reserveOn(ctx, p, w.count, on); err == nil {
				group.peer, group.elsewhere = p, on.elsewhere
			}
			return err
		})
	}
	// A group that waits for other starts to end goes first. Otherwise it could wait for the rest of its own fork, which waits for it.
	if !groups[0].startBy.IsZero() {
		if err := reserve(groups[0]); err != nil {
			return err
		}
		groups = groups[1:]
	}
	for _, group := range groups {
		all.Go(func() error { return reserve(group) })
	}
	return all.Wait()
}

// reserveOn takes a host that is slow to answer for a busy one, if there is another to ask.
// It may have been cut off, and look idle for some seconds yet.
func reserveOn(ctx context.Context, p *peer, count int, on terms) (reservation string, err error) {
	type answer struct {
		*api.ReserveResponse
		err error
	}
	answered, left := make(chan answer), make(chan struct{})
	defer close(left)
	// The call goes on when it is given up for slow, so that its room can be given back.
	call, cancel := context.WithTimeout(context.WithoutCancel(ctx), on.queue+reserveTimeout)
	if on.queue > 0 {
		// A caller who has gone must not keep others waiting. Room that is granted just then lapses by itself.
		defer cancel()
	}
	go func() {
		defer cancel()
		res, err := p.host.Reserve(call, &api.ReserveRequest{
			Count: uint32(count), Queue: durationpb.New(on.queue), Waited: durationpb.New(on.waited), Branch: on.branch, MostBusy: on.mostBusy,
			Incarnation: string(p.id), Elsewhere: on.elsewhere, Within: durationpb.New(on.within), UnlessBehind: on.unlessBehind,
		})
		select {
		case answered <- answer{res, err}:
		case <-left:
			if res.GetReservation() != "" {
				_, _ = p.host.Start(call, &api.StartRequest{Reservation: res.Reservation}) // or else it lapses
			}
		}
	}()
	var slow <-chan time.Time
	if on.mostBusy > 0 && on.queue == 0 {
		slow = time.After(slowAnswer)
	}
	select {
	case a := <-answered:
		if a.err == nil && a.Reservation == "" {
			return "", tooBusy(a.Busy)
		}
		return a.GetReservation(), a.err
	case <-slow:
		return "", tooBusy(slowBusy * on.mostBusy)
	case <-ctx.Done():
		return "", ctx.Err()
	}
}

// release gives room back. Reservations also lapse by themselves.
func (g *Gateway) release(ctx context.Context, groups []*group) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reserveTimeout)
	defer cancel()
	_ = eachGroup(groups, func(group *group) error {
		_, err := group.peer.host.Start(ctx, &api.StartRequest{Reservation: group.reservation})
		return err
	})
}

// eachGroup calls fn at once for all groups that have a host.
func eachGroup(groups []*group, fn func(*group) error) error {
	var all errgroup.Group
	all.SetLimit(fanOut)
	for _, group := range groups {
		if group.peer != nil {
			all.Go(func() error { return fn(group) })
		}
	}
	return all.Wait()
}

// start takes a fork's last step. If a child can never start, none is kept.
func (g *Gateway) start(ctx context.Context, req *api.ForkRequest, try ledger.Try, groups []*group, deadline time.Time, timing *api.Timing) (*api.ForkResponse, error) {
	first, err := g.firstGeneration(ctx, req)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	var slowest *api.Timing
	moved, generations := map[string]bool{}, map[string]uint64{}
	err = eachGroup(groups, func(group *group) error {
		return group.peer.do(ctx, func(ctx context.Context, p *peer) error {
			res, err := p.host.Start(ctx, &api.StartRequest{
				Reservation: group.reservation, Ids: idsOf(group.children), Shared: len(groups) >= sharedAbove, Elsewhere: group.elsewhere,
				OrFilesOnly: req.OrFilesOnly,
			})
			for _, outcome := range res.GetOutcomes() {
				mu.Lock()
				if total(outcome.Timing) > total(slowest) {
					slowest = outcome.Timing
				}
				moved[outcome.Id] = outcome.Failure.GetKind() == api.Moved
				generations[outcome.Id] = outcome.Generation
				mu.Unlock()
				switch outcome.Failure.GetKind() {
				case 0:
					g.routes.Set(outcome.Id, p)
				case api.Moved: // its record will say why
				case api.NotFound, api.SandboxLost: // its own life has begun already
				default:
					err = outcome.Failure.Err()
				}
			}
			return err
		})
	})
	var children []*ledger.Sandbox
	for _, group := range groups {
		children = append(children, group.children...)
	}
	if err == nil {
		strays := slices.DeleteFunc(slices.Clone(children), func(s *ledger.Sandbox) bool { return !moved[s.ID] && !s.NeverRan() })
		err = g.startStrays(ctx, req, strays, deadline)
	}
	if began := time.Now(); err == nil {
		err = g.ledger.BeginLives(ctx, children)
		timing.EtcdUs += lap(&began)
	}
	timing.QueueUs += slowest.GetQueueUs()
	timing.EtcdUs += slowest.GetEtcdUs()
	timing.FetchUs, timing.RestoreUs = slowest.GetFetchUs(), slowest.GetRestoreUs()

	res := &api.ForkResponse{Timing: timing, Made: try == 0}
	for _, child := range children {
		owner, _ := g.members.Get(child.Incarnation)
		if req.OrFilesOnly && child.Epoch == 1 && child.LastKey == "" { // then it has risen only if the child has its files alone
			child.Generation = min(max(child.Generation, generations[child.ID]), first+1)
		} else if try > 0 { // whatever has happened since is news to the caller
			child.Generation = first
		}
		res.Sandboxes = append(res.Sandboxes, child.API(owner))
	}
	if keepsHeir(req, err) {
		return res, nil
	}
	if kind := api.KindOf(err); err != nil && kind != api.Unavailable {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanUpTimeout)
		defer cancel()
		// While they may still exist the call has not failed, but is undecided.
		if gone, err := g.ledger.GiveUpFork(ctx, req.Key, try); err != nil {
			return nil, err
		} else if !gone {
			return nil, api.Errorf(api.Unavailable, "a later try with this key has taken the fork over")
		}
		if err := g.runBatch(ctx, &api.BatchRequest{Ids: idsOf(children)}, nil, g.destroyRound, destroying, func(*api.Progress) error { return nil }); err != nil {
			slog.Warn("the janitor will have to end the children of a failed fork", "error", err)
		}
	}
	return res, err
}

// startStrays sees to the children that were not where they were recorded, and brings their records up to date.
// Those that a host has paused before they ever ran are started elsewhere.
func (g *Gateway) startStrays(ctx context.Context, req *api.ForkRequest, strays []*ledger.Sandbox, deadline time.Time) error {
	for round := 0; len(strays) > 0; round++ {
		records, err := g.ledger.GetSandboxes(ctx, idsOf(strays))
		if err != nil {
			return err
		}
		var unstarted []*ledger.Sandbox
		for i, now := range records {
			switch child := strays[i]; {
			case now == nil:
			case round == 0 && !now.Paused() && now.Incarnation == child.Incarnation && now.Epoch == child.Epoch:
				return api.Errorf(api.Unavailable, "the host of sandbox %s has started afresh", child.ID)
			case !now.NeverRan():
				*child = *now
			case round == maxRounds:
				return api.Errorf(api.Unavailable, "no host has been able to start sandbox %s", child.ID)
			default:
				*child, unstarted = *now, append(unstarted, child)
			}
		}
		var all errgroup.Group
		all.SetLimit(fanOut)
		for siblings := range slices.Chunk(unstarted, groupSize) {
			all.Go(func() error {
				for _, outcome := range g.resumeGroup(ctx, siblings, wish{host: req.Host, orFilesOnly: req.OrFilesOnly}, "", false, deadline) {
					if kind := outcome.Failure.GetKind(); kind != 0 && kind != api.Moved && kind != api.NotFound {
						return outcome.Failure.Err()
					}
				}
				return nil
			})
		}
		if err := all.Wait(); err != nil {
			return err
		}
		strays = unstarted
	}
	return nil
}

func total(t *api.Timing) int64 {
	return t.GetQueueUs() + t.GetEtcdUs() + t.GetFetchUs() + t.GetRestoreUs()
}

func idsOf(records []*ledger.Sandbox) []string {
	ids := make([]string, len(records))
	for i, record := range records {
		ids[i] = record.ID
	}
	return ids
}
