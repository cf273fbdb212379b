// Package health is the one view of how a host's parts are doing: the fence, lazyfs, the store and the disk.
// A Monitor looks at all of them on one tick, and publishes one Status, which the meter of lost time and captures read.
// Disk and Store add what the host's probes find, for placement and /healthz. None of those asks a part itself.
//
// Invariants:
//   - Nothing that reads a Status waits for any part.
//   - No sandbox can bring about a Status.Outage, and a machine that is only short of cores has none of lazyfs.
package health

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/sandbox/tick"
	"github.com/forkyard/forkyard/internal/store/cache"
)

// The reasons for an outage.
const (
	FilesSilent  = "its host's file server did not answer"
	StoreSilent  = "the store did not answer"
	StoreDoubted = "the store gave bad replies"
	DiskFailed   = "its host's disk failed"
	DiskSilent   = "its host's disk did not answer"
)

// A Status is how the host was doing at one time.
type Status struct {
	At time.Time
	// Outage is the first that there is of lazyfs, the store and the disk.
	Outage stall.Outage
	// The Work and Bytes of these are since the Monitor began.
	Store, Disk stall.Part
	// LastOutage is when the host was last fenced, or had an outage of over stall.Tolerated.
	// LastSilentRead is when a read had last had no byte for that long, if only because the store was busy.
	LastOutage, LastSilentRead time.Time
	// DiskHangs says that the disk has ended no write for so long that the host is unfit. It is false while
	// the store is slow or silent, as the disk's probe also waits for the image server, which reads from the store.
	DiskHangs bool
}

// Since returns the conditions since an earlier Status.
func (s *Status) Since(earlier *Status) stall.Conditions {
	since := func(now, then stall.Part) stall.Part {
		now.Work, now.Bytes = now.Work-then.Work, now.Bytes-then.Bytes
		now.Busy = now.Busy || now.Work > 0
		return now
	}
	return stall.Conditions{Outage: s.Outage, Store: since(s.Store, earlier.Store), Disk: since(s.Disk, earlier.Disk)}
}

// A reading is what one tick has found.
type reading struct {
	at     time.Time
	fenced bool
	files  filesReading
	store  cache.StoreWaits
	disk   diskReading
	// storeWork is since the last.
	storeWork time.Duration
}

// next is a pure function.
func (s *Status) next(r reading) *Status {
	n := &Status{At: r.at, LastOutage: s.LastOutage, LastSilentRead: s.LastSilentRead}
	n.Store = stall.Part{Busy: r.store.Oldest > 0 || r.store.Unsought > 0, Slow: r.store.Oldest > stall.LongestRead, Work: s.Store.Work + r.storeWork, Bytes: r.store.Bytes}
	n.Disk = stall.Part{Slow: r.disk.slow, Work: s.Disk.Work + r.disk.work}
	n.DiskHangs = r.disk.silent > unfitAfter && !n.Store.Slow && r.store.Outage() == 0
	out := func(lasted time.Duration, cause stall.Cause, reason string) stall.Outage {
		return stall.Outage{Since: r.at.Add(-lasted), Cause: cause, Reason: reason, Partial: reason == StoreDoubted}
	}
	switch {
	case r.files.silent >= stall.BusyFilesSilence, r.files.silent >= stall.LeastFilesSilence && !r.files.busy:
		n.Outage = out(r.files.silent, stall.Silence, FilesSilent)
	case r.store.Outage() >= stall.LeastSilence:
		n.Outage = out(r.store.Outage(), stall.Store, StoreSilent)
	case r.disk.failing > 0:
		n.Outage = out(r.disk.failing, stall.Silence, DiskFailed)
	case r.disk.silent > 0:
		n.Outage = out(r.disk.silent, stall.Silence, DiskSilent)
	case r.store.Doubted >= stall.LeastSilence:
		n.Outage = out(r.store.Doubted, stall.Store, StoreDoubted)
	}
	if r.fenced || n.Outage.Reason != "" && r.at.Sub(n.Outage.Since) > stall.Tolerated {
		n.LastOutage = r.at
	}
	if r.store.Silent > stall.Tolerated {
		n.LastSilentRead = r.at
	}
	return n
}

// leastSpeed returns how long that work would take at the least speed.
func leastSpeed(bytes, requests int64, request time.Duration) time.Duration {
	return max(time.Duration(float64(bytes)/stall.LeastRate*float64(time.Second)), time.Duration(requests)*request, 0)
}

// Config says what a Monitor watches.
type Config struct {
	Files  FileServer
	Chunks *cache.Cache
	// The rest may be nil. Their owner keeps probing Disk and Store.
	Fenced func() bool
	// Idle says that no sandbox is active or has a command.
	Idle  func() bool
	Disk  *Disk
	Store *Store
}

// A Monitor is safe for concurrent use.
type Monitor struct {
	config Config
	status atomic.Pointer[Status]
	// theirs is lazyfs's latest word on its reads of the store.
	theirs atomic.Pointer[cache.StoreWaits]
	ticks  chan struct{}
}

// NewMonitor returns one that finds nothing wrong until it is Run.
func NewMonitor(config Config) *Monitor {
	m := &Monitor{config: config, ticks: make(chan struct{}, 1)}
	m.status.Store(&Status{At: time.Now()})
	m.theirs.Store(&cache.StoreWaits{})
	return m
}

// Status returns the latest, which must not be changed.
func (m *Monitor) Status() *Status { return m.status.Load() }

// Ticks has a value after each tick, for one reader.
func (m *Monitor) Ticks() <-chan struct{} { return m.ticks }

// OutageSince reports whether the host has since then been fenced, or had an outage that lasted.
func (m *Monitor) OutageSince(then time.Time) bool { return m.Status().LastOutage.After(then) }

// Run ticks until ctx ends. It does not wait for a question that lazyfs has yet to answer.
func (m *Monitor) Run(ctx context.Context) {
	files, questions := watchFiles(ctx, m.config.Files), make(chan struct{})
	go func() {
		for range questions {
			if waits, err := m.config.Files.StoreWaits(ctx); err == nil { // if lazyfs is gone, so is the host
				m.theirs.Store(&waits)
			}
		}
	}()
	defer close(questions)
	var last cache.StoreWaits
	served := time.Now() // when the store last had no outage
	for tick.Sleep(ctx, 0) {
		if m.mayWait() {
			offer(m.ticks)
			continue
		}
		r := reading{fenced: m.config.Fenced != nil && m.config.Fenced(), disk: m.config.Disk.read()}
		r.store = m.theirs.Load().Join(m.config.Chunks.StoreWaits())
		r.storeWork, last = leastSpeed(r.store.Bytes-last.Bytes, r.store.Reads-last.Reads, stall.StoreRequest), r.store
		r.files, r.at = files.read(), time.Now()
		m.status.Store(m.Status().next(r))
		outage := r.store.All().Outage()
		if outage == 0 {
			served = r.at
		}
		if store := m.config.Store; store != nil {
			silence := min(outage, r.at.Sub(served)) // a read's time in a queue that moved is no silence
			if silence > strandedAfter/2 {           // one slow disk is as slow for every other host
				silence = min(silence, m.config.Chunks.Unanswered())
			}
			store.silence.Store(int64(silence))
		}
		offer(m.ticks)
		offer(questions)
	}
}

// Idle reports whether no sandbox is active or has a command.
func (m *Monitor) Idle() bool { return m.config.Idle != nil && m.config.Idle() }

// mayWait reports whether the last Status will do, as all was well and no command can be losing time.
func (m *Monitor) mayWait() bool {
	s := m.Status()
	return m.Idle() && time.Since(s.At) < DiskProbeInterval && s.Outage.Reason == "" && !s.Store.Busy
}

func offer(to chan<- struct{}) {
	select {
	case to <- struct{}{}:
	default:
	}
}
