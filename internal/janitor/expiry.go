package janitor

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
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/blob"
)

const (
	// hostTimeout bounds one call to a host. What it leaves is asked for again.
	hostTimeout  = 5 * time.Second
	pauseTimeout = 5 * time.Minute
	hostsAtOnce  = 128
	// storeNoticed is how long a role may take to notice that the store is away.
	storeNoticed = probeInterval + blob.ProbeTimeout
)

// refusals are the times in which etcd was so full that renewals may have been refused, and those in which calls have waited for a suspected host.
type refusals struct {
	mu        sync.Mutex
	waits     ledger.Waits
	suspected map[ledger.IncarnationID]*ledger.Waits
	// storeAway has those in which the store was away or yet to be taken over, so that nothing that is saved could be used.
	storeAway ledger.Waits
}

// noteRefusals is for every janitor, as any may become the first.
func (j *Janitor) noteRefusals(context.Context) error {
	r, since := &j.refusals, time.Now().Add(-2*expiryInterval)
	r.mu.Lock()
	defer r.mu.Unlock()
	if j.ledger.Space.Crowded() {
		r.waits.Add(since)
	}
	if j.storeInUse.Load() || (j.stranded() || j.wrongStore.Load()) && !slices.ContainsFunc(j.members.List(), reachesTheStore) {
		r.storeAway.Add(since.Add(-storeNoticed))
	}
	suspected := map[ledger.IncarnationID]*ledger.Waits{}
	for _, s := range j.members.List() {
		if suspected[s.ID] = r.of(s.ID); s.State == ledger.Dead {
			suspected[s.ID].Add(since)
		}
	}
	r.suspected = suspected
	return nil
}

func reachesTheStore(s ledger.Status) bool {
	return s.Role == ledger.Host && s.State == ledger.Live && !s.Load.GetStranded() && !s.Load.GetStoreUnchecked()
}

func (r *refusals) of(host ledger.IncarnationID) *ledger.Waits {
	return cmp.Or(r.suspected[host], new(ledger.Waits))
}

// agesLessWaits takes the whole cluster's waits off the clock's ages, for a janitor that has not seen them.
func (j *Janitor) agesLessWaits(blur time.Duration) []ledger.Age {
	r, ages := &j.refusals, j.clock.ages(blur)
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, age := range ages {
		from := j.clock.countsFrom(age.Rev)
		ages[i].Least = max(0, age.Least-r.waits.Since(from)-r.storeAway.Since(from))
	}
	return ages
}

// snapshotsClock is a clock on which an outage of the store uses up no life. For a running sandbox its host sees to that.
type snapshotsClock struct {
	*clock
	refusals *refusals
	// storeServes is asked last, as an outage may have begun that nobody has noticed yet.
	storeServes func() bool
}

// storeServes asks the store, or goes by the hosts if this janitor has been without it for long enough that they would know.
func (j *Janitor) storeServes(ctx context.Context) bool {
	if since := j.strandedSince.Load(); since != nil {
		return time.Since(*since) > 2*storeNoticed && slices.ContainsFunc(j.members.List(), reachesTheStore)
	}
	if j.wrongStore.Load() || j.storeUnchecked.Load() { // another bucket answers too
		return slices.ContainsFunc(j.members.List(), reachesTheStore)
	}
	return blob.Probe(ctx, j.store) == nil
}

// Over implements ledger.Clock.
func (c snapshotsClock) Over(rev int64, life time.Duration, end time.Time) bool {
	age, _ := c.age(rev)
	c.refusals.mu.Lock()
	away := c.refusals.storeAway.Since(c.countsFrom(rev))
	c.refusals.mu.Unlock()
	return age-away >= life && c.clock.Over(rev, life, end) && c.storeServes()
}

func (j *Janitor) expireSnapshots(ctx context.Context) error {
	return j.ledger.ExpireSnapshots(ctx, snapshotsClock{j.clock, &j.refusals, sync.OnceValue(func() bool { return j.storeServes(ctx) })})
}

// An expiry is one round of ending what is past its time to live (ledger/expiry.go).
type expiry struct {
	*Janitor
	mu sync.Mutex
	// silent hosts are not asked again in this round.
	silent map[ledger.IncarnationID]bool
	// sleepy has the sandboxes that have asked to be paused instead.
	sleepy map[ledger.IncarnationID][]*ledger.Sandbox
}

// expire also reminds hosts of their tombstones.
func (j *Janitor) expire(ctx context.Context) error {
	e := &expiry{Janitor: j, silent: map[ledger.IncarnationID]bool{}, sleepy: map[ledger.IncarnationID][]*ledger.Sandbox{}}
	expiryErr := j.ledger.Expire(ctx, j.clock, func(overdue []*ledger.Sandbox) []*ledger.Sandbox { return e.judge(ctx, overdue) })
	waiting, tombstonesErr := j.ledger.Tombstones(ctx)
	var calls errgroup.Group
	calls.SetLimit(hostsAtOnce)
	for id, sandboxes := range waiting {
		calls.Go(func() error {
			_, _ = askHost(ctx, j, id, "tombstones", apiconnect.HostClient.Destroy, &api.HostBatch{Ids: sandboxes}, hostTimeout)
			return nil
		})
	}
	for id, sandboxes := range e.sleepy {
		calls.Go(func() error {
			// A large pause outlasts this step, and would never end if each step began it anew.
			if _, busy := j.pausing.LoadOrStore(id, true); !busy {
				stop, done := context.WithTimeout(ctx, hostTimeout)
				go func() {
					defer done()
					defer j.pausing.Delete(id)
					_, _ = askHost(context.WithoutCancel(ctx), j, id, "pauses", apiconnect.HostClient.Pause, batchOf(sandboxes), pauseTimeout)
				}()
				<-stop.Done()
			}
			return nil
		})
	}
	return errors.Join(expiryErr, tombstonesErr, calls.Wait())
}

// judge returns those of the running sandboxes that are to be destroyed.
func (e *expiry) judge(ctx context.Context, overdue []*ledger.Sandbox) (doomed []*ledger.Sandbox) {
	byHost, lives := map[ledger.IncarnationID][]*ledger.Sandbox{}, batchOf(overdue).Lives
	e.refusals.mu.Lock()
	for _, s := range overdue {
		rev, length := s.Life()
		age, _ := e.clock.age(rev)
		life := lives[s.ID]
		life.Overdue = durationpb.New(age - length)
		if counted := ledger.Overdue(life, &e.refusals.waits, e.refusals.of(s.Incarnation)); counted >= 0 && !e.silent[s.Incarnation] {
			life.Overdue = durationpb.New(counted)
			byHost[s.Incarnation] = append(byHost[s.Incarnation], s)
		}
	}
	e.refusals.mu.Unlock()
	var calls errgroup.Group
	calls.SetLimit(hostsAtOnce)
	for id, sandboxes := range byHost {
		calls.Go(func() error {
			asked := batchOf(sandboxes)
			for id := range asked.Lives {
				asked.Lives[id] = lives[id]
			}
			agreed, err := askHost(ctx, e.Janitor, id, "expiries", apiconnect.HostClient.Overdue, asked, hostTimeout)
			e.mu.Lock()
			defer e.mu.Unlock()
			e.silent[id] = err != nil
			for _, s := range sandboxes {
				switch {
				case !slices.Contains(agreed.GetIds(), s.ID):
				case s.Spec.GetPauseOnExpiry():
					e.sleepy[id] = append(e.sleepy[id], s)
				default:
					doomed = append(doomed, s)
				}
			}
			return nil
		})
	}
	_ = calls.Wait() // none fails
	return doomed
}

func batchOf(overdue []*ledger.Sandbox) *api.HostBatch {
	batch := &api.HostBatch{Lives: map[string]*api.Life{}}
	for _, s := range overdue {
		batch.Ids = append(batch.Ids, s.ID)
		batch.Lives[s.ID] = &api.Life{Ttl: durationpb.New(s.TTL), Expires: timestamppb.New(s.Expires)}
	}
	return batch
}

var errNotRenewing = errors.New("the host has not been seen to renew in this etcd")

// askHost returns nil for a host that is not live.
func askHost[R any](
	ctx context.Context, j *Janitor, id ledger.IncarnationID, what string,
	call func(apiconnect.HostClient, context.Context, *api.HostBatch) (*R, error), batch *api.HostBatch, timeout time.Duration,
) (*R, error) {
	host, ok := j.members.Get(id)
	if !ok || host.State != ledger.Live {
		return nil, nil
	}
	if !host.RenewsHere { // this etcd may be a backup's, whose hosts still serve the real cluster
		return nil, errNotRenewing
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	res, err := call(j.config.Hosts(host.Address), ctx, batch)
	if err != nil {
		slog.Info("janitor: a host has not confirmed its "+what, "host", host.Name, "count", len(batch.Ids), "err", err)
	}
	return res, err
}
