package pack

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"github.com/forkyard/forkyard/internal/chunk"
)

// scratchPackSize bounds what one surviving chunk can keep on disk.
const scratchPackSize = 64 << 20

// Scratch is a directory of scratch packs. It counts each pack's users, and removes the file when none is left.
type Scratch struct {
	dir string

	mu    sync.Mutex
	users map[ID]int
}

// OpenScratch makes dir if need be, and removes the packs left in it, whose users died with the last process.
func OpenScratch(dir string) (*Scratch, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, e := range entries {
		if id, err := Parse(Prefix + e.Name()); err == nil && id.IsScratch() {
			if err := os.Remove(filepath.Join(dir, e.Name())); err != nil {
				return nil, err
			}
		}
	}
	return &Scratch{dir: dir, users: map[ID]int{}}, nil
}

// Dir returns the directory, for cache.Config.ScratchDir.
func (s *Scratch) Dir() string { return s.dir }

// Hold adds a user to each scratch pack in ids. Somebody, such as its writer, must be holding it already.
func (s *Scratch) Hold(ids []ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range ids {
		if id.IsScratch() {
			s.users[id]++
		}
	}
}

// Release undoes one Hold.
func (s *Scratch) Release(ids []ID) {
	var unused []ID
	s.mu.Lock()
	for _, id := range ids {
		if n := s.users[id]; n > 1 {
			s.users[id]--
		} else if n == 1 {
			delete(s.users, id)
			unused = append(unused, id)
		}
	}
	s.mu.Unlock()
	for _, id := range unused {
		if err := os.Remove(s.path(id)); err != nil {
			slog.Warn("cannot remove a scratch pack", "error", err)
		}
	}
}

func (s *Scratch) path(id ID) string { return filepath.Join(s.dir, id.FileName()) }

// ScratchWriter is a Sink whose chunks can be read as soon as Add returns. It holds the packs that it makes until
// Close, so Hold the packs of what it wrote before that.
type ScratchWriter struct {
	scratch *Scratch
	upload  UploadID

	mu    sync.Mutex
	packs []ID
	file  *os.File // of the last pack, until Flush
	size  uint32   // of file
	bytes int64
	err   error
}

// NewWriter returns a writer. It makes no file until it is given a chunk.
func (s *Scratch) NewWriter() *ScratchWriter {
	return &ScratchWriter{scratch: s, upload: NewUploadID()}
}

// Add implements Sink.
func (w *ScratchWriter) Add(_ context.Context, _ chunk.Hash, data []byte) (Location, error) {
	if err := checkSize(data); err != nil {
		return Location{}, err
	}
	// The kernel takes writes to one file in turn anyway, and those who wait there spin.
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err != nil {
		return Location{}, w.err
	}
	loc, err := w.appendLocked(data)
	if err != nil {
		w.err = fmt.Errorf("write scratch pack: %w", err)
	}
	return loc, w.err
}

func (w *ScratchWriter) appendLocked(data []byte) (Location, error) {
	if w.file == nil || int(w.size)+len(data) > scratchPackSize {
		if err := w.closeFileLocked(); err != nil {
			return Location{}, err
		}
		id := ID{w.upload, scratchBit | uint32(len(w.packs))}
		f, err := os.OpenFile(w.scratch.path(id), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return Location{}, err
		}
		w.scratch.Hold([]ID{id})
		w.packs, w.file, w.size = append(w.packs, id), f, 0
	}
	if _, err := w.file.Write(data); err != nil {
		return Location{}, err
	}
	loc := Location{Pack: w.packs[len(w.packs)-1], Offset: w.size, Length: uint32(len(data))}
	w.size += loc.Length
	w.bytes += int64(len(data))
	return loc, nil
}

func (w *ScratchWriter) closeFileLocked() (err error) {
	if w.file != nil {
		err, w.file = w.file.Close(), nil
	}
	return err
}

// Bytes returns how much has been written.
func (w *ScratchWriter) Bytes() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.bytes
}

// Flush closes the open file, and fails if any write has. A later Add starts a new pack.
func (w *ScratchWriter) Flush() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := w.closeFileLocked(); err != nil && w.err == nil {
		w.err = fmt.Errorf("write scratch pack: %w", err)
	}
	return w.err
}

// Close flushes, and gives up the writer's hold: packs that nobody else holds are removed. It may be called again.
func (w *ScratchWriter) Close() error {
	err := w.Flush()
	w.mu.Lock()
	packs := w.packs
	w.packs, w.err = nil, errClosed
	w.mu.Unlock()
	w.scratch.Release(packs)
	if errors.Is(err, errClosed) {
		return nil
	}
	return err
}

var errClosed = errors.New("scratch writer is closed")
