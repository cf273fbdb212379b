package sandbox

import (
	"log/slog"
	"slices"

	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Each capture builds on the last, and one chunk that survives keeps its whole scratch pack on the disk. So a
// sandbox's scratch is compacted once it passes twice its live bytes and scratchAllowance. Memory is compacted by
// copying, which needs a parked sandbox: a running one has its pages mapped from the old packs.
// See journal/scratch-compaction.md.
const scratchAllowance = 8 << 20

func tooSparse(held, live uint64) bool { return held > 2*live+scratchAllowance }

// wrote reports whether a pack is scratch from one of this sandbox's own captures.
func (s *Sandbox) wrote(id pack.ID) bool { return id.IsScratch() && !slices.Contains(s.origin, id) }

// scratchBytes is the size of those packs that the sandbox wrote.
func (s *Sandbox) scratchBytes(packs []pack.ID) uint64 {
	return s.rt.cfg.Scratch.Size(slices.DeleteFunc(slices.Clone(packs), func(id pack.ID) bool { return !s.wrote(id) }))
}

// WantsCompaction reports whether parking would bring the sandbox's scratch back within its bound.
func (s *Sandbox) WantsCompaction() bool {
	r := s.current()
	return r != nil && r.sparse.Load()
}

// compactScratch follows each capture. A failure costs only room. The caller holds the whole gate.
func (s *Sandbox) compactScratch() {
	defer s.countScratch()
	if tooSparse(s.scratchBytes(s.disk.Retained()), s.DiskBytes()) {
		s.disk.Retain(func(int64) bool { return false })
		s.rt.budget.Keep(&s.keptFiles, 0)
	}
	if r := s.current(); r != nil {
		r.sparse.Store(tooSparse(s.scratchBytes(slices.Concat(r.mapped, r.captured)), r.capturedBytes+s.DiskBytes()))
	} else if err := s.compactImage(); err != nil && s.life.Err() == nil {
		slog.Warn("cannot compact a parked sandbox's memory", "sandbox", s.id, "err", err)
	}
}

// ScratchBytes is how much scratch the sandbox held after its last capture, with the disk that its offloaded memory takes.
func (s *Sandbox) ScratchBytes() uint64 {
	bytes := s.scratchHeld.Load()
	if r := s.current(); r != nil {
		bytes += r.memory.DiskBytes()
	}
	return bytes
}

func (s *Sandbox) countScratch() {
	packs := slices.Concat(s.disk.Retained(), imagePacks(s.image))
	if r := s.current(); r != nil {
		packs = slices.Concat(packs, r.mapped, r.captured)
	}
	s.scratchHeld.Store(s.scratchBytes(packs))
}

func (s *Sandbox) compactImage() error {
	scratch := s.rt.cfg.Scratch
	held := s.scratchBytes(imagePacks(s.image))
	if !tooSparse(held, 0) {
		return nil
	}
	// Not a caller's context: a sandbox that is called all the time must be compacted too.
	ctx := snapshot.WithProgress(s.life, s.noteProgress)
	live, err := snapshot.FindLive(ctx, s.rt.cfg.Chunks, s.image.Memory, s.wrote)
	if err != nil {
		return err
	}
	// Emptying the packs that are a third dead leaves room to grow before the next time.
	sparse := map[pack.ID]bool{}
	var liveBytes uint64
	for id, bytes := range live.Bytes() {
		if s.wrote(id) {
			liveBytes += bytes
			sparse[id] = 3*bytes < 2*scratch.Size([]pack.ID{id})
		}
	}
	if !tooSparse(held, liveBytes) {
		return nil
	}
	sink := scratch.NewWriter()
	defer sink.Close() // Flush reports its failures
	sink.Compress()
	sink.KeepPace()
	s.sink.Store(sink)
	defer s.sink.Store(nil)
	compacted := *s.image
	compacted.Memory, err = live.Compact(ctx, s.rt.cfg.Chunks, sink, func(id pack.ID) bool { return sparse[id] })
	if err != nil {
		return err
	}
	if err := sink.Flush(); err != nil {
		return err
	}
	s.setImage(&compacted, s.WakeBytes())
	return nil
}
