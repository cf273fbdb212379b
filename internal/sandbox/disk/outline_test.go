package disk_test

import (
	"testing"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

func TestAnOutlineHasNoContentsAndIsNotBuiltOn(t *testing.T) {
	const size = 8 << 20
	h := newHost(t)
	b := h.attach(snapshot.Tree{})
	b.write("captured", random(size))
	b.capture()
	b.write("new", random(size))
	b.capture() // by now the first has a stamp
	b.write("new", random(size))

	sink := h.Scratch.NewWriter()
	outline := must(b.Outline(t.Context(), sink))
	for _, name := range []string{"captured", "new"} {
		if data := must(snapshot.Lookup(t.Context(), h.Chunks, outline, name)).Data; data.Size() != size || data.DataBytes() != 0 {
			t.Errorf("%s has %d bytes, and %d of data", name, data.Size(), data.DataBytes())
		}
	}
	check(sink.Close())
	b.fork()
}
