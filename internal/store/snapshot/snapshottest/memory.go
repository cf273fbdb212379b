// Package snapshottest keeps chunks in memory, for tests of code that writes or reads snapshots.
package snapshottest

import (
	"bytes"
	"context"
	"fmt"
	"sync"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// Memory is a pack.Sink and a snapshot.Reader. The zero value is ready for use.
type Memory struct {
	mu          sync.Mutex
	pack        pack.ID
	size        uint32
	chunks      map[pack.Location][]byte
	added, read int64
}

// Add implements pack.Sink.
func (m *Memory) Add(_ context.Context, hash chunk.Hash, data []byte) (pack.Location, error) {
	if err := chunk.Verify(hash, data); err != nil {
		return pack.Location{}, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.chunks == nil {
		m.chunks = map[pack.Location][]byte{}
	}
	if m.size == 0 || m.size > 1<<30 {
		m.pack, m.size = pack.ID{Upload: pack.NewUploadID()}, 0
	}
	loc := pack.Location{Pack: m.pack, Offset: m.size, Length: uint32(len(data))}
	m.chunks[loc] = bytes.Clone(data)
	m.size += loc.Length
	m.added += int64(len(data))
	return loc, nil
}

// Get implements snapshot.Reader.
func (m *Memory) Get(_ context.Context, ref pack.Ref) ([]byte, error) {
	ref.Lead = 0
	m.mu.Lock()
	data, ok := m.chunks[ref.Location]
	m.read += int64(len(data))
	m.mu.Unlock()
	if !ok {
		return nil, fmt.Errorf("%s: %w", ref.Pack, blob.ErrNotFound)
	}
	return data, chunk.Verify(ref.Hash, data)
}

// NextPack makes later chunks go to a new pack.
func (m *Memory) NextPack() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.size = 0
}

// Added returns how many bytes Add has been given.
func (m *Memory) Added() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.added
}

// Read returns how many bytes Get has returned.
func (m *Memory) Read() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.read
}
