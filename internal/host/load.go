package host

import (
	"context"
	"math"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/sandbox/tick"
)

// GetLoad implements Host.
func (h *Host) GetLoad(ctx context.Context, _ *api.Empty) (*api.Load, error) {
	h.governor.Refresh(ctx)
	load := h.currentLoad(ctx)
	needed, err := h.files.Needed(ctx)
	needed.Merge(h.chunks.Needed())
	load.Needed, load.CoresUsed = needed, h.load.Load().GetCoresUsed()
	return load, err
}

// governedLoad is the part of the load that is known without asking anybody.
func (h *Host) governedLoad() *api.Load {
	load := h.governor.Load()
	return &api.Load{
		MemoryLimit: load.MemoryLimit, MemoryUsed: load.MemoryUsed, DiskFree: load.DiskFree,
		MostSandboxes: uint32(load.MaxSandboxes), Busy: load.Busy, Draining: load.Draining,
		MostSandboxMemory: h.runtime.MostMemory(), Queued: uint32(load.Queued),
	}
}

func (h *Host) currentLoad(ctx context.Context) *api.Load {
	load := h.governedLoad()
	load.Slowness = h.runtime.Slowness()
	for _, in := range h.instances() {
		if in.Parked() {
			load.Parked++
		} else {
			load.Resident++
		}
	}
	if whole, err := h.given.Whole.Usage(); err == nil {
		load.MemoryTotal, load.CpuUs = whole.Private, whole.CPUMicros
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	own := h.chunks.Stats()
	files, _ := h.files.Stats(ctx) // counters can wait for the next report
	load.StoreReads = uint64(own.StoreReads + files.Cache.StoreReads)
	load.StoreReadBytes = uint64(own.StoreReadBytes + files.Cache.StoreReadBytes)
	load.PeerReadBytes = uint64(own.PeerReadBytes + files.Cache.PeerReadBytes)
	load.StoreWrittenBytes = h.written.Load()
	return load
}

// report keeps the load fresh.
func (h *Host) report() {
	var used uint64
	var usedAt time.Time
	for h.life.Err() == nil {
		now := time.Now()
		load := h.currentLoad(h.life)
		if used > 0 && load.CpuUs > used {
			load.CoresUsed = math.Round(100*float64(load.CpuUs-used)/float64(max(now.Sub(usedAt).Microseconds(), 1))) / 100
		}
		used, usedAt = load.CpuUs, now
		h.load.Store(load)
		tick.Sleep(h.life, ledger.RenewInterval/2)
	}
}
