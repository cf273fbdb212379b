package pack

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/chunk"
)

func TestAWriterWithTheReserveGoesOnInMemory(t *testing.T) {
	const size, allowed = 64 << 10, 4 << 20
	s := must(OpenScratch(t.TempDir()))
	s.AllowMemory(allowed)
	w, other := s.NewWriter(), s.NewWriter()
	w.UseReserve()
	var err error
	for i := 0; err == nil; i++ {
		if i == 1 {
			s.Spare(1<<62, 0)
		}
		var at Location
		data := noise(size)
		if at, err = w.Add(t.Context(), chunk.Sum(data), data); err == nil {
			record := must(os.ReadFile(s.Path(at.Pack)))[at.Offset:][:at.Length]
			if !bytes.Equal(must(chunk.Decode(chunk.Sum(data), record)), data) {
				t.Fatalf("chunk %d differs", i)
			}
		}
	}
	if held := s.MemoryBytes(); !errors.Is(err, unix.ENOSPC) || held > allowed || held < allowed-2*size {
		t.Errorf("got %v with %d bytes in memory", err, held)
	}
	if _ = w.Close(); s.MemoryBytes() != 0 || len(must(os.ReadDir(s.Dir()))) != 0 {
		t.Errorf("%d bytes are left in memory", s.MemoryBytes())
	}
	if _, err := other.Add(t.Context(), chunk.Hash{}, noise(size)); !errors.Is(err, unix.ENOSPC) {
		t.Errorf("a writer without the reserve got %v", err)
	}
}
