package sandbox

import (
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Each capture builds on the last, and one chunk that survives keeps its whole scratch pack on the disk. So a
// sandbox's scratch is compacted once it passes twice its live bytes and scratchAllowance. Memory is compacted by
// copying, which needs a parked sandbox: a running one has its pages mapped from the old packs.
// See journal/scratch-compaction.md.
const scratchAllowance = 8 << 20

// Scratch is the scratch packs that one sandbox holds.
type Scratch struct {
	sandbox *Sandbox
	origin  []pack.ID     // the packs that it started from
	held    atomic.Uint64 // for Bytes
}

func tooSparse(held, live uint64) bool { return held > 2*live+scratchAllowance }

// wrote reports whether a pack is scratch from one of this sandbox's own captures.
func (sc *Scratch) wrote(id pack.ID) bool { return id.IsScratch() && !slices.Contains(sc.origin, id) }

// size is the size of those packs that the sandbox wrote.
func (sc *Scratch) size(packs []pack.ID) uint64 {
	return sc.sandbox.rt.cfg.Scratch.Size(slices.DeleteFunc(slices.Clone(packs), func(id pack.ID) bool { return !sc.wrote(id) }))
}

// WantsCompaction reports whether parking would bring the sandbox's scratch back within its bound.
func (sc *Scratch) WantsCompaction() bool {
	r := sc.sandbox.current()
	return r != nil && r.sparse.Load()
}

// compact follows each capture. A failure costs only room. The caller holds the whole gate.
func (sc *Scratch) compact() {
	s := sc.sandbox
	defer sc.count()
	if tooSparse(sc.size(s.Disks.main.Retained()), s.DiskBytes()) {
		s.Disks.main.Retain(func(int64) bool { return false })
		s.rt.budget.Keep(&s.captures.keptFiles, 0)
	}
	if r := s.current(); r != nil {
		r.sparse.Store(tooSparse(sc.size(slices.Concat(r.mapped, r.captured)), r.capturedBytes+s.DiskBytes()))
	} else if err := sc.compactImage(); err != nil && s.life.Err() == nil {
		slog.Warn("cannot compact a parked sandbox's memory", "sandbox", s.id, "err", err)
	}
}

// Bytes is how much scratch the sandbox held after its last capture, with the disk that its offloaded memory takes.
func (sc *Scratch) Bytes() uint64 {
	bytes := sc.held.Load()
	if r := sc.sandbox.current(); r != nil {
		bytes += r.memory.DiskBytes()
	}
	return bytes
}

func (sc *Scratch) count() {
	s := sc.sandbox
	packs := slices.Concat(s.Disks.main.Retained(), imagePacks(s.parking.image))
	if r := s.current(); r != nil {
		packs = slices.Concat(packs, r.mapped, r.captured)
	}
	sc.held.Store(sc.size(packs))
}

func (sc *Scratch) compactImage() error {
	s := sc.sandbox
	scratch := s.rt.cfg.Scratch
	held := sc.size(imagePacks(s.parking.image))
	if !tooSparse(held, 0) {
		return nil
	}
	// Not a caller's context: a sandbox that is called all the time must be compacted too.
	ctx := snapshot.WithProgress(s.life, s.watchdog.noteProgress)
	live, err := snapshot.FindLive(ctx, s.rt.cfg.Chunks, s.parking.image.Memory, sc.wrote)
	if err != nil {
		return err
	}
	// Emptying the packs that are a third dead leaves room to grow before the next time.
	sparse := map[pack.ID]bool{}
	var liveBytes uint64
	for id, bytes := range live.Bytes() {
		if sc.wrote(id) {
			liveBytes += bytes
			sparse[id] = 3*bytes < 2*scratch.Size([]pack.ID{id})
		}
	}
	// All of a base counts as live, though a quarter of it may have been overwritten (process.worthKeeping).
	if !tooSparse(held, liveBytes/4*3) {
		return nil
	}
	sink := scratch.NewWriter()
	defer sink.Close() // Flush reports its failures
	sink.Compress()
	sink.KeepPace()
	s.watchdog.sink.Store(sink)
	defer s.watchdog.sink.Store(nil)
	compacted := *s.parking.image
	compacted.Memory, err = live.Compact(ctx, s.rt.cfg.Chunks, sink, func(id pack.ID) bool { return sparse[id] })
	if err != nil {
		return err
	}
	if err := sink.Flush(); err != nil {
		return err
	}
	s.parking.setImage(&compacted, s.WakeBytes())
	return nil
}

// replaceHeld holds packs in place of those in *held.
func (sc *Scratch) replaceHeld(held *[]pack.ID, packs []pack.ID) {
	s := sc.sandbox
	s.rt.cfg.Scratch.Retain(packs)
	s.rt.cfg.Scratch.Release(*held)
	*held = packs
}
