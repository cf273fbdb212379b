package pack

import (
	"context"
	"fmt"
	"os"
)

// A pause that finds the disk full moves its scratch packs from memory to the store as they fill. Each becomes a
// pack of an upload that is never committed, with the same offsets, so its chunks keep their locations.

// A SpillStore takes scratch packs for which the host has no room. They last until their upload is closed.
type SpillStore interface {
	OpenUpload(ctx context.Context) (UploadID, error)
	Put(ctx context.Context, name string, data []byte) error
	CloseUpload(id UploadID)
}

// A spill is the upload of one writer.
type spill struct {
	id    UploadID
	packs int // that are in it, or may be; guarded by Scratch.mu
}

// SpillTo must be called before the first writer is made.
func (s *Scratch) SpillTo(store SpillStore) { s.store = store }

// Spilled returns the stored pack that has taken the place of a scratch pack, if one has.
func (s *Scratch) Spilled(id ID) (ID, bool) {
	stored, ok := s.spilled.Load(id)
	if !ok {
		return ID{}, false
	}
	return stored.(ID), true
}

// spillPack moves a closed pack of that size from memory to the store.
func (w *ScratchWriter) spillPack(ctx context.Context, id ID, size uint32) error {
	s := w.scratch
	upload, err := w.joinSpill(ctx, id)
	if err != nil {
		return err
	}
	held, _ := s.inMemory.Load(id)
	file, data, stored := held.(*os.File), make([]byte, size), ID{upload, id.Seq &^ scratchBit}
	if _, err := file.ReadAt(data, 0); err != nil {
		return err
	}
	if err := s.store.Put(ctx, stored.String(), data); err != nil {
		return fmt.Errorf("spill it, as the host's disk is short: %w", err)
	}
	s.spilled.Store(id, stored)
	s.memoryBytes.Add(-int64(size))
	return file.Truncate(0) // it stays open, as a reader may have its Path
}

// joinSpill returns the writer's upload, which then stays open for as long as the pack is held.
func (w *ScratchWriter) joinSpill(ctx context.Context, id ID) (UploadID, error) {
	s := w.scratch
	w.opening.Lock()
	defer w.opening.Unlock()
	if w.spill == nil {
		upload, err := s.store.OpenUpload(ctx)
		if err != nil {
			return UploadID{}, err
		}
		w.spill = &spill{id: upload}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	w.spill.packs++
	s.spills[id] = w.spill
	return w.spill.id, nil
}

// leaveSpillLocked returns the upload that a pack was the last to need, or nil.
func (s *Scratch) leaveSpillLocked(id ID) *spill {
	up := s.spills[id]
	if up == nil {
		return nil
	}
	delete(s.spills, id)
	if up.packs--; up.packs > 0 {
		return nil
	}
	return up
}
