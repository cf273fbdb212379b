package host

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox"
	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
)

// Shares of the ceiling, in memory that the kernel cannot reclaim. The rest is
// page cache, which restored sandboxes run from.
const (
	// Above parkAbove, sandboxes that have been idle for a while are parked, and above parkAnyAbove
	// any idle ones. A wake costs one command more than a cache miss costs a whole family.
	parkAbove    = 0.60
	parkAnyAbove = 0.72
	// Above refuseAbove, new sandboxes are refused or queued.
	refuseAbove = 0.75
	// Above turnsAbove, commands and wakes wait, and busy sandboxes are parked in turn.
	turnsAbove = 0.88
)

const (
	// startCost is what a sandbox is taken to need until it has been measured.
	startCost = 2 << 20
	// descriptorsEach is the daemon's descriptors for a sandbox and its commands.
	descriptorsEach = 16
	// threadsEach is what a new sandbox is taken to need of the ceiling's threads.
	threadsEach = 4
	// reservationLife frees the room of a gateway that died in mid-fork.
	reservationLife = 30 * time.Second
	// turnEvery lets one waiter through even if no room appears, so that a host
	// full of sandboxes that cannot be parked still gets its work done.
	turnEvery  = 250 * time.Millisecond
	retryAfter = time.Second
	// Memory that is dropped while in use is soon read again. Such bytes count for about evictionLife, and the host is
	// overloaded while they pass overloadAbove of the ceiling. For recoveryFor it then takes one new sandbox in each
	// recoveryPace, or all who have waited would overload it again.
	overloadAbove                           = 0.125
	evictionLife, recoveryFor, recoveryPace = 5 * time.Second, 30 * time.Second, 125 * time.Millisecond
)

// room decides admission (rule 7), from what the kernel measures.
type room struct {
	ceiling      *cgroup.Group
	disk         *space
	limit        uint64
	maxThreads   uint64
	maxSandboxes int

	mu      sync.Mutex
	sampled sample
	// promised is memory granted since the last sample, or to wakes under way.
	promised     uint64
	waking       uint64
	sandboxes    int
	reservations map[string]reservation
	// wanted is the memory that queued callers are waiting for.
	wanted   uint64
	lastTurn time.Time
	// evicted is the memory in use that had been dropped, as of evictedAt.
	evicted   float64
	evictedAt time.Time
	// overloaded is when the host last was, and paced when the next new sandbox may come after that.
	overloaded, paced time.Time
	draining          bool
	// storage is why the store has no room, or nil.
	storage error
	// changed is closed and replaced at every sample.
	changed chan struct{}
}

type sample struct {
	memory, threads, diskFree uint64
}

type reservation struct {
	count   int
	expires time.Time
}

func newRoom(ceiling *cgroup.Group, disk *space) *room {
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // cannot fail for this resource
	r := &room{
		ceiling: ceiling, disk: disk, limit: ceiling.Ceiling(), maxThreads: ceiling.MaxProcesses(),
		maxSandboxes: int(files.Cur / descriptorsEach),
		reservations: map[string]reservation{}, changed: make(chan struct{}),
	}
	r.measure()
	return r
}

func (r *room) share(of float64) uint64 { return uint64(of * float64(r.limit)) }

// measure takes a new sample, and wakes whoever waits for room.
func (r *room) measure() {
	memory, _ := r.ceiling.Memory() // fails only once the warden has ended us
	now := sample{memory: memory.Private, threads: r.ceiling.Threads(), diskFree: r.disk.unclaimed()}

	r.mu.Lock()
	defer r.mu.Unlock()
	r.sampled, r.promised = now, 0
	for id, held := range r.reservations {
		if time.Now().After(held.expires) {
			delete(r.reservations, id)
		}
	}
	close(r.changed)
	r.changed = make(chan struct{})
}

func (r *room) reservedLocked() (count int) {
	for _, held := range r.reservations {
		count += held.count
	}
	return count
}

func (r *room) usedLocked() uint64 {
	return r.sampled.memory + r.promised + r.waking + uint64(r.reservedLocked())*startCost
}

// await calls admit, under the lock, at every sample until it returns nil. It
// returns admit's last error at the deadline, unless that is zero.
func (r *room) await(ctx context.Context, bytes uint64, deadline time.Time, admit func() error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for {
		err := admit()
		if err == nil || !deadline.IsZero() && !time.Now().Before(deadline) {
			return err
		}
		changed := r.changed
		r.wanted += bytes
		r.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		r.mu.Lock()
		if r.wanted -= bytes; ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

func refusal(format string, args ...any) error {
	return (&api.Failure{Kind: api.Refused, Message: fmt.Sprintf(format, args...), RetryAfter: durationpb.New(retryAfter)}).Err()
}

// noteEviction counts shared memory that was dropped while in use. Shedding keeps private memory low however much work
// there is, so this is what shows that the work does not fit.
func (r *room) noteEviction(bytes uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.evicted, r.evictedAt = r.evictedLocked()+float64(bytes), time.Now(); r.overloadedLocked() {
		r.overloaded = time.Now()
	}
}

func (r *room) evictedLocked() float64 {
	return r.evicted * math.Exp(-time.Since(r.evictedAt).Seconds()/evictionLife.Seconds())
}

func (r *room) overloadedLocked() bool { return r.evictedLocked() > float64(r.share(overloadAbove)) }

// reserve holds room for count sandboxes, waiting up to queue for it. Those that are not new have been saved, and
// cannot finish unless they come back.
func (r *room) reserve(ctx context.Context, count int, queue time.Duration, isNew bool) (id string, err error) {
	bytes := uint64(count) * startCost
	err = r.await(ctx, bytes, time.Now().Add(queue), func() error {
		coming := r.reservedLocked() + count
		switch used := r.usedLocked(); {
		case r.draining:
			// Nothing is short: a retry will find another host.
			return api.Errorf(api.Unavailable, "the host is being drained")
		case isNew && r.storage != nil:
			return r.storage
		case used+bytes > r.share(refuseAbove):
			return refusal("memory is short: %d MiB of the host's %d MiB are in use, and %d more sandboxes do not fit", used>>20, r.limit>>20, count)
		case isNew && (r.overloadedLocked() || time.Now().Before(r.paced)):
			return refusal("memory is short: what the host's sandboxes are using has lately not fitted in its %d MiB", r.limit>>20)
		case r.sandboxes+coming > r.maxSandboxes:
			return refusal("the host has %d sandboxes, and descriptors for %d", r.sandboxes, r.maxSandboxes)
		case r.sampled.threads+uint64(coming)*threadsEach > r.maxThreads*9/10:
			return refusal("threads are short: %d of the host's %d are in use", r.sampled.threads, r.maxThreads)
		case r.sampled.diskFree < leastDisk:
			return refusal("the host's disk is short: %d MiB are not spoken for", r.sampled.diskFree>>20)
		}
		if isNew && time.Since(r.overloaded) < recoveryFor {
			r.paced = time.Now().Add(min(time.Duration(count)*recoveryPace, recoveryFor))
		}
		id = rand.Text()
		r.reservations[id] = reservation{count, time.Now().Add(reservationLife)}
		return nil
	})
	return id, err
}

// release ends a reservation. What it started shows in the next sample.
func (r *room) release(id string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.promised += uint64(r.reservations[id].count) * startCost
	delete(r.reservations, id)
}

func (r *room) count(sandboxes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sandboxes += sandboxes
}

// turnLocked admits work that needs bytes, if there is room or its turn has come.
func (r *room) turnLocked(bytes uint64) error {
	if r.usedLocked()+bytes > r.share(turnsAbove) {
		if time.Since(r.lastTurn) < turnEvery {
			return errNotYet
		}
		r.lastTurn = time.Now()
	}
	return nil
}

var errNotYet = refusal("memory is short")

// awaitTurn holds a command back while memory is nearly spent.
func (r *room) awaitTurn(ctx context.Context) error {
	return r.await(ctx, startCost, time.Time{}, func() error { return r.turnLocked(0) })
}

// admitWake holds a parked sandbox back until it fits.
func (r *room) admitWake(ctx context.Context, bytes uint64) (done func(), err error) {
	err = r.await(ctx, bytes, time.Time{}, func() error {
		err := r.turnLocked(bytes)
		if err == nil {
			r.waking += bytes
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.waking, r.promised = r.waking-bytes, r.promised+bytes
	}, nil
}

// over returns by how much use, with what is wanted, passes a share of the ceiling.
func (r *room) over(share float64) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return max(r.usedLocked()+min(r.wanted, r.limit/8), r.share(share)) - r.share(share)
}

// drain refuses new sandboxes, and waits for those that were promised room.
func (r *room) drain(ctx context.Context) error {
	return r.await(ctx, 0, time.Time{}, func() error {
		if r.draining = true; len(r.reservations) > 0 {
			return errNotYet
		}
		return nil
	})
}

func (r *room) setStorage(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.storage = err
}

func (r *room) storageRefusal() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.storage
}

func (r *room) load() *api.Load {
	r.mu.Lock()
	defer r.mu.Unlock()
	return &api.Load{MemoryLimit: sandbox.Stretched(r.limit), MemoryUsed: r.sampled.memory, DiskFree: r.sampled.diskFree, Draining: r.draining}
}
