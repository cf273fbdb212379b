package host

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// Restored sandboxes run from page cache. Once that is being reclaimed, commands
// that run together evict each other's pages, so each takes longer, so more run
// together; and none is idle, so none can be parked. A full host therefore runs
// only a few commands for each core, and keeps no second copy of their pages.
const (
	// fullAbove is the share of the host's memory, page cache included, at which it is full.
	fullAbove = 0.90
	// fullFor keeps a host counted as full after dropping pages has made some room.
	fullFor   = 5 * time.Second
	fullEvery = 500 * time.Millisecond

	seatsPerCore, leastSeats = 2, 4
	// A command gives up its seat when it has used no CPU for seatIdle, or after seatLongest.
	seatIdle    = 500 * time.Millisecond
	seatLongest = 10 * time.Second
)

// crowd limits the commands at work on a full host, first come first served.
type crowd struct {
	seats     *semaphore.Weighted
	fullUntil atomic.Pointer[time.Time]
}

func newCrowd() *crowd {
	c := &crowd{seats: semaphore.NewWeighted(int64(max(leastSeats, seatsPerCore*runtime.NumCPU())))}
	c.fullUntil.Store(&time.Time{})
	return c
}

func (h *Host) watchCrowd() {
	full := uint64(fullAbove * float64(h.given.Whole.Ceiling()))
	for sleep(h.life, fullEvery) {
		if whole, err := h.given.Whole.Memory(); err == nil && whole.Total > full {
			h.crowd.fullUntil.Store(new(time.Now().Add(fullFor)))
			h.chunks.DropPages()
		}
	}
}

// enter waits for a seat if the host is full. cpu reports the time that the command's sandbox has used.
func (c *crowd) enter(ctx context.Context, cpu func() uint64) (leave func(), err error) {
	if time.Now().After(*c.fullUntil.Load()) {
		return func() {}, nil
	}
	if err := c.seats.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	seated, leave := context.WithTimeout(ctx, seatLongest)
	go func() {
		defer c.seats.Release(1)
		for last := cpu(); sleep(seated, seatIdle); {
			now := cpu()
			if now == last {
				return
			}
			last = now
		}
	}()
	return leave, nil
}
