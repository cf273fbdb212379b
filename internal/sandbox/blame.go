package sandbox

import (
	"math"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// A sandbox that is held because its host is short of memory or disk is interrupted, unless it caused the shortage
// (rule 9). It did if it has lately grown by more than all the others together. So growing cannot earn one sandbox an
// excuse, while siblings that outgrow their host together all get one. See journal/earned-excuses.md.

const (
	// growthFade is the time in which growth comes to count for 1/e of itself.
	growthFade = 3 * time.Second
	// leastBlamedGrowth keeps a sandbox from being blamed only because nothing else has grown.
	leastBlamedGrowth = 16 << 20
)

// A Shortage is what a host is short of.
type Shortage int

// The shortages.
const (
	// MemoryShortage is caused by private memory.
	MemoryShortage Shortage = iota
	// StorageShortage is of the host's disk or of the store. Files cause it, and so does memory, which a pause must write.
	StorageShortage
)

// A fadingSum adds up amounts, of which the older count less.
type fadingSum struct {
	sum  float64
	asOf time.Time
}

func (f *fadingSum) at(now time.Time) float64 {
	return f.sum * math.Exp(-now.Sub(f.asOf).Seconds()/growthFade.Seconds())
}

func (f *fadingSum) add(now time.Time, amount uint64) {
	f.sum = f.at(now) + float64(amount)
	f.asOf = now
}

// recentGrowth is that of one sandbox, or of all on a host. Shrinking takes nothing off it.
type recentGrowth struct{ memory, files fadingSum }

func (g *recentGrowth) toward(shortage Shortage, now time.Time) float64 {
	if shortage == MemoryShortage {
		return g.memory.at(now)
	}
	return g.memory.at(now) + g.files.at(now)
}

// hostGrowth is fed by the measurements that are made of sandboxes anyway. Nothing is called while mu is held.
type hostGrowth struct {
	// mu also guards each sandbox's ownGrowth.
	mu sync.Mutex
	recentGrowth
}

type ownGrowth struct {
	host *hostGrowth
	recentGrowth
	lastMemory, lastFiles uint64
}

func (g *ownGrowth) noteMemory(bytes uint64) { g.note(bytes, &g.lastMemory, &g.memory, &g.host.memory) }
func (g *ownGrowth) noteFiles(bytes uint64)  { g.note(bytes, &g.lastFiles, &g.files, &g.host.files) }

func (g *ownGrowth) note(bytes uint64, last *uint64, own, all *fadingSum) {
	g.host.mu.Lock()
	defer g.host.mu.Unlock()
	now, more := time.Now(), bytes-min(bytes, *last)
	*last = bytes
	own.add(now, more)
	all.add(now, more)
}

// CauseOf returns the cause to report for holding the sandbox in a shortage: stall.Growth or stall.Host.
// It knows of the growth that Memory and Footprint have seen.
func (rs *Resources) CauseOf(shortage Shortage) stall.Cause {
	s := rs.sandbox
	host := &s.rt.grown
	host.mu.Lock()
	defer host.mu.Unlock()
	now := time.Now()
	if own := s.grown.toward(shortage, now); own >= leastBlamedGrowth && own > host.toward(shortage, now)/2 {
		return stall.Growth
	}
	return stall.Host
}
