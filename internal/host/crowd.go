package host

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// Restored sandboxes run from page cache. Once that is being reclaimed, commands
// that run together evict each other's pages, so each takes longer, so more run
// together; and none is idle, so none can be parked. A full host therefore runs
// only a few commands for each core, and keeps no second copy of their pages.
const (
	// fullAbove is the share of the host's memory, page cache included, at which it is full.
	fullAbove = 0.80
	// fullFor keeps a host counted as full after dropping pages has made some room.
	fullFor     = 5 * time.Second
	reliefEvery = 500 * time.Millisecond
	// scratchAge is how long a capture may stay in memory only, in case it is uploaded or woken by then.
	scratchAge = 3 * time.Second
	// worthRelief is the least memory for which a sandbox is disturbed before that is urgent.
	worthRelief = 4 << 20
	// A sandbox is long idle once that has lasted longer than usualShare of the gaps between commands.
	usualShare         = 0.95
	firstGap, leastGap = 10 * time.Second, 2 * time.Second

	seatsPerCore, leastSeats = 2, 4
	// A command gives up its seat when it has used no CPU for seatIdle, or after seatLongest.
	seatIdle    = 500 * time.Millisecond
	seatLongest = 10 * time.Second
)

// crowd limits the commands at work on a full host.
type crowd struct {
	seats     *seats
	fullUntil atomic.Pointer[time.Time]

	mu       sync.Mutex
	usualGap time.Duration
}

func newCrowd() *crowd {
	c := &crowd{usualGap: firstGap, seats: newSeats(max(leastSeats, seatsPerCore*runtime.NumCPU()))}
	c.fullUntil.Store(&time.Time{})
	return c
}

func (c *crowd) full() bool { return time.Now().Before(*c.fullUntil.Load()) }

// noteGap learns from the time that a sandbox was idle before a command.
func (c *crowd) noteGap(gap time.Duration) {
	const step = 0.05
	c.mu.Lock()
	defer c.mu.Unlock()
	// These steps balance where usualShare of the gaps are shorter.
	if gap > c.usualGap {
		c.usualGap += time.Duration(float64(c.usualGap) * step * usualShare)
	} else {
		c.usualGap = max(leastGap, c.usualGap-time.Duration(float64(c.usualGap)*step*(1-usualShare)))
	}
}

func (c *crowd) longIdle() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.usualGap
}

// watchCrowd frees memory while the host is full, so that sandboxes need not stop to reclaim it.
func (h *Host) watchCrowd() {
	for _, relieve := range []func(){h.dropCopies, h.shedFiles, h.parkLongIdle} {
		go func() {
			for sleep(h.life, reliefEvery) {
				if h.crowd.full() {
					relieve()
				}
			}
		}()
	}
	full := uint64(fullAbove * float64(h.given.Whole.Ceiling()))
	for sleep(h.life, sampleCalm) {
		if whole, err := h.given.Whole.Memory(); err == nil && whole.Total > full {
			h.crowd.fullUntil.Store(new(time.Now().Add(fullFor)))
		}
	}
}

func (h *Host) dropCopies() {
	h.chunks.DropPages()
	h.scratch.DropPages(scratchAge)
}

func (h *Host) shedFiles() {
	var shedding errgroup.Group
	shedding.SetLimit(4)
	for _, in := range h.instances() {
		if written := in.DiskBytes(); written > in.shed.Load()+worthRelief && in.idleFor() > reliefEvery {
			in.shed.Store(written)
			shedding.Go(func() error { in.ShedFiles(); return nil })
		}
	}
	_ = shedding.Wait()
}

// parkLongIdle parks the large sandboxes that have been idle for unusually long: they have probably finished.
func (h *Host) parkLongIdle() {
	long := h.crowd.longIdle()
	candidates := h.candidates(func(in *instance, idle time.Duration) bool {
		return idle > long && in.PrivateBytes()+in.DiskBytes() > worthRelief
	})
	h.parkSome(candidates, math.MaxUint64, max(1, runtime.NumCPU()/8), idleOver(long))
}

// enter waits for a seat for one of in's commands, if the host is full.
func (c *crowd) enter(ctx context.Context, in *instance) (leave func(), err error) {
	if !c.full() {
		return func() {}, nil
	}
	release, err := c.seats.take(ctx, cmp.Or(in.began.Parent, in.began.ID))
	if err != nil {
		return nil, err
	}
	seated, leave := context.WithTimeout(ctx, seatLongest)
	go func() {
		defer release()
		for last := uint64(0); sleep(seated, seatIdle); {
			// Waking it is the daemon's work, and shows in no sandbox's time.
			now := in.Usage().CpuUs
			if now == last && !in.Restoring() {
				return
			}
			last = now
		}
	}()
	return leave, nil
}
