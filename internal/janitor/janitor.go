// Package janitor does the cluster's background work: failover, expiry,
// collection, compaction and checking.
//
// Any number of janitors may run, and any may stop at any point. Each step is a
// compare-and-swap in the ledger or the deletion of a pack that nothing can
// reach again, so no two janitors need to agree. To save work, all but the
// first that can reach the store leave the periodic tasks alone.
package janitor

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// How often each task is done, at most.
const (
	markInterval     = 250 * time.Millisecond
	failoverInterval = 500 * time.Millisecond
	expiryInterval   = time.Second
	tidyInterval     = 10 * time.Second
	measureInterval  = 5 * time.Second
	collectInterval  = 30 * time.Second
	compactInterval  = 10 * time.Minute
	historyInterval  = time.Minute
	probeInterval    = 5 * time.Second

	// A task that reads everything rests this many times as long as it took.
	restFactor = 10
	// quicklyListed is the size up to which a store is listed whenever somebody asks about it.
	quicklyListed = 4 << 30
)

// Config is what a janitor needs.
type Config struct {
	Ledger *ledger.Ledger
	// Store is the cluster's own part of the store: see blob.Prefixed.
	Store blob.Store
	// Self is the name and address under which it registers.
	Self ledger.Member
	// Hosts returns a client for the host at an address.
	Hosts func(address string) apiconnect.HostClient
	// Janitors returns a client for another janitor. If it is nil, this one works alone.
	Janitors func(address string) apiconnect.JanitorClient
	// Capacity limits the cluster's storage in bytes. Zero lifts the limit, so
	// give every janitor the same.
	Capacity uint64
	// OwnsStore says that no other copy of the cluster can be using the store, so that a restore takes it over unasked.
	OwnsStore bool
}

// Janitor serves api.Janitor while Run runs.
type Janitor struct {
	config   Config
	ledger   *ledger.Ledger
	store    blob.Store
	members  *ledger.Members
	roots    *ledger.RootReader
	stock    stock
	clock    *clock
	refusals refusals
	memory   memory
	start    start
	// pausing has the incarnations that are being asked to pause expired sandboxes.
	pausing sync.Map
	self    atomic.Pointer[ledger.Incarnation]
	// strandedSince is when the store's probes began to fail, and nil if the last did not.
	strandedSince atomic.Pointer[time.Time]
	// wrongStore says that the store lacked the cluster's mark when that was last read.
	wrongStore atomic.Bool
	// storeInUse says that the store has yet to be taken over after a restore.
	storeInUse atomic.Bool
	// capped says that the cluster had a capacity, any janitor's, when that was last read.
	capped atomic.Bool
	// markSeen says that the store had the mark, and one from after any restore.
	markSeen atomic.Bool
	// storeUnchecked says that checkStore has not succeeded since the janitor last registered.
	storeUnchecked atomic.Bool
	// lifecycleProblem is set while a rule of the bucket can destroy saved state.
	lifecycleProblem atomic.Pointer[string]
	// failing has the problem of each chore that has one, by its name.
	failing sync.Map
	// chunks returns a new reader for each job, which cannot hide damage in the store.
	chunks func() (snapshot.Reader, error)
	// doubt is cache.DoubtFor, but in tests.
	doubt time.Duration
	// partBytes is leastPartBytes, but in tests.
	partBytes uint64
	// parallelRoots is how many roots are read or rewritten at once.
	parallelRoots int
	// sweeping is shared by the sweeps that are under way.
	sweeping sync.RWMutex
	// compacting is a lock that a caller can give up waiting for.
	compacting chan struct{}
	ever       written
}

var _ apiconnect.JanitorHandler = (*Janitor)(nil)

// New returns a janitor that does nothing yet.
func New(config Config) (*Janitor, error) {
	if config.Ledger == nil || config.Store == nil || config.Hosts == nil {
		return nil, errors.New("a janitor needs a ledger, a store and a way to reach hosts")
	}
	config.Self.Role = ledger.Janitor
	// Walking waits on the store far more than it computes.
	parallel := min(max(16*runtime.NumCPU(), 32), 128)
	members, memory := config.Ledger.NewMembers(), newMemory()
	return &Janitor{
		config: config, ledger: config.Ledger, store: config.Store, memory: memory,
		roots: config.Ledger.NewRootReader(), stock: stock{large: largeStore}, partBytes: leastPartBytes, doubt: cache.DoubtFor,
		start:   start{judging: make(chan struct{}, 1)},
		members: members, clock: newClock(members, wallClock), parallelRoots: parallel, compacting: make(chan struct{}, 1),
		chunks: func() (snapshot.Reader, error) {
			return cache.New(cache.Config{Store: config.Store, MemoryBytes: memory.cacheBytes, MaxStoreReads: 2 * parallel})
		},
	}, nil
}

// Run registers the janitor and does its tasks until ctx ends, when it returns
// nil. It rides out any outage, and fails only if etcd holds another cluster, or one whose level this build lacks.
func (j *Janitor) Run(parent context.Context) error {
	ctx, stop := context.WithCancelCause(parent)
	defer stop(nil)
	var tasks sync.WaitGroup
	every := func(name string, interval, rest time.Duration, do func(context.Context) error) {
		tasks.Go(func() { stop(j.repeat(ctx, chore{name: name, interval: interval, rest: rest, do: do})) })
	}
	ifFirst := func(name string, interval, rest time.Duration, do func(context.Context) error) {
		tasks.Go(func() {
			stop(j.repeat(ctx, chore{name: name, interval: interval, rest: rest, do: do, onlyFirst: true}))
		})
	}
	// A janitor that has just started would sit out a whole interval of these.
	atOnceIfFirst := func(name string, interval, rest time.Duration, do func(context.Context) error) {
		tasks.Go(func() {
			j.awaitListed(ctx)
			ifFirst(name, interval, rest, do)
		})
	}
	every("renewing", ledger.RenewInterval, 0, j.renew)
	every("judging the start", markInterval, 0, func(ctx context.Context) error {
		if j.self.Load() == nil || j.wrongStore.Load() || j.stranded() { // the probes find when that ends
			return nil
		}
		return j.judgeStart(ctx)
	})
	every("probing the store", probeInterval, 0, j.probeStore)
	every("looking for claims", ledger.ClaimInterval, 0, j.objectToClaim)
	every("the bucket's rules", lifecycleInterval, 0, j.checkLifecycle)
	atOnceIfFirst("the bucket's old versions", purgeInterval, restFactor, j.purgeVersions)
	failover, tick := newFailover(j.ledger, j.members, j.revoke), j.tick()
	failover.renews = true
	every("failover", failoverInterval, 0, failover.step)
	// This has a loop of its own because each further read between two looks of a slow etcd delays a failover several times over.
	every("counting time", failoverInterval, 0, func(ctx context.Context) error {
		if failover.sinceWritten() >= lateAfter { // an etcd that takes no writes renews no life
			return nil
		}
		return tick(ctx)
	})
	every("handing on ages", expiryInterval, 0, j.handOnAges())
	every("watching etcd's free space", expiryInterval, 0, j.noteRefusals)
	ifFirst("expiry", expiryInterval, 0, j.expire)
	ifFirst("snapshots' expiry", expiryInterval, 0, j.expireSnapshots)
	ifFirst("runs", expiryInterval, 0, j.tendRuns())
	ifFirst("holds", tidyInterval, restFactor, sweepHolds(j))
	ifFirst("tidying", tidyInterval, 0, (&tidier{ledger: j.ledger, clock: j.clock}).step)
	tasks.Go(func() {
		j.awaitListed(ctx)
		compact := (&history{ledger: j.ledger}).checkedStep
		stop(j.repeat(ctx, chore{name: "compacting history", interval: historyInterval, do: compact, onlyFirst: true, freesEtcd: true}))
	})
	every("relieving etcd", expiryInterval, 0, j.ledger.Space.Reliever())
	every("etcd's files", probeInterval, 0, j.ledger.CheckEtcdFiles)
	ifFirst("sweeping terms", historyInterval, 0, j.sweepTerms())
	ifFirst("marking the store", markInterval, 0, j.markOnDemand)
	ifFirst("collection", collectInterval, restFactor, j.collectInBackground())
	ifFirst("compaction", compactInterval, restFactor, j.compactInBackground)
	every("keeping the capacity", expiryInterval, 0, j.keepCapacity())
	ifFirst("measuring", measureInterval, restFactor, j.measureIfCapped)
	tasks.Wait()

	if self := j.self.Swap(nil); self != nil {
		// If this fails, another janitor fences it.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		_ = j.ledger.Retire(ctx, self.ID)
	}
	if parent.Err() != nil {
		return nil
	}
	return context.Cause(ctx)
}

// renew keeps the janitor registered. Its incarnation guards only its uploads.
func (j *Janitor) renew(ctx context.Context) error {
	if self := j.self.Load(); self != nil {
		if err := j.ledger.Renew(ctx, self, j.load()); !errors.Is(err, ledger.ErrDead) {
			return err
		}
		j.start.judged.Store(false)
	}
	// Before registering, so that a restore does not void the new incarnation too.
	checking, cancel := context.WithTimeout(ctx, ledger.ShortTerm)
	defer cancel()
	j.storeUnchecked.Store(true)
	if err := j.checkStore(checking); err != nil && ctx.Err() == nil {
		slog.Warn("janitor: checking the store", "err", err)
	}
	if err := j.offerCapacity(ctx); err != nil {
		return err
	}
	self, err := j.ledger.Register(ctx, j.config.Self)
	if err == nil {
		j.self.Store(self)
	}
	return err
}

// checkStore declares any restore of etcd that the cluster's store shows.
func (j *Janitor) checkStore(ctx context.Context) error {
	_, err := j.checkMark(ctx)
	if err == nil || errors.Is(err, errRestored) {
		j.storeUnchecked.Store(false)
	}
	return err
}

func (j *Janitor) load() *api.Load {
	load := &api.Load{Stranded: j.stranded(), StoreUnchecked: j.storeUnchecked.Load() || !j.hasJudgedStart()}
	if j.wrongStore.Load() {
		load.Problems = []string{api.FailureOf(errWrongStore).Message}
	}
	if j.storeInUse.Load() {
		load.Problems = append(load.Problems, ledger.ErrStoreInUse.Error())
	}
	if problem := j.start.problem(); problem != nil {
		load.Problems = append(load.Problems, api.FailureOf(problem).Message)
	}
	if problem := j.lifecycleProblem.Load(); problem != nil {
		load.Problems = append(load.Problems, *problem)
	}
	for _, problem := range j.failing.Range {
		load.Problems = append(load.Problems, problem.(string))
	}
	slices.Sort(load.Problems)
	return load
}

// probeStore notes whether the store answers. If it does not, other janitors take this one's tasks.
func (j *Janitor) probeStore(ctx context.Context) error {
	err := blob.Probe(ctx, j.store)
	if err != nil {
		j.strandedSince.CompareAndSwap(nil, new(time.Now()))
		return err
	}
	j.strandedSince.Store(nil)
	ctx, cancel := context.WithTimeout(ctx, blob.ProbeTimeout)
	defer cancel()
	if j.storeUnchecked.Load() || j.wrongStore.Load() { // which may have been accepted since
		return j.checkStore(ctx)
	}
	_, err = j.readMarks(ctx) // so that a failover need not
	return err
}

func (j *Janitor) stranded() bool { return j.strandedSince.Load() != nil }

// isFirst reports whether no live janitor comes before this one.
func (j *Janitor) isFirst() bool {
	self, all := j.self.Load(), j.members.Janitors()
	for len(all) > 1 && all[0].Name == all[1].Name { // one that has crashed still looks live
		all = all[1:]
	}
	return self != nil && len(all) > 0 && all[0].ID == self.ID
}

// Measure implements api.Janitor.
func (j *Janitor) Measure(ctx context.Context, req *api.MeasureRequest) (*api.MeasureResponse, error) {
	storage, err := j.ledger.Accounts.GetStorage(ctx)
	if err == nil && (req.GetAlways() || storage.Stored < quicklyListed) {
		var packs listing
		packs, err = j.measure(ctx)
		storage.Stored = packs.bytes()
	}
	if err != nil {
		return nil, err
	}
	return &api.MeasureResponse{StoredBytes: storage.Stored, Replicated: blob.Replicated(j.store)}, nil
}

// Healthy fails while the janitor cannot reach etcd or the store, or has another problem. It never waits.
func (j *Janitor) Healthy() error {
	switch {
	case j.ledger.Silence() > ledger.ShortTerm:
		return errors.New("the janitor cannot reach etcd")
	case j.ledger.Space.CheckQuota() != nil:
		return j.ledger.Space.CheckQuota()
	case j.stranded():
		return errors.New("the janitor cannot reach the store")
	}
	if problems := j.load().Problems; len(problems) > 0 {
		return errors.New(strings.Join(problems, "\n"))
	}
	return nil
}
