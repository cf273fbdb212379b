package snapshot

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"pgregory.net/rapid"

	"github.com/forkyard/forkyard/internal/store/chunk"
)

func TestAnExcerptIsItsRangesEndToEnd(t *testing.T) {
	r := newRig(t)
	data := generate(1, 6*SlotSize)
	clear(data[SlotSize+PageSize : 2*SlotSize])
	blob := r.blob(data)
	rapid.Check(t, func(t *rapid.T) {
		var ranges []Range
		var want []byte
		for at := int64(0); ; {
			next := Range{at + rapid.Int64Range(0, SlotSize).Draw(t, "gap"), rapid.Int64Range(1, SlotSize).Draw(t, "length")}
			if at = next.End(); at > blob.Size() {
				break
			}
			ranges, want = append(ranges, next), append(want, data[next.Offset:at]...)
		}
		x := Excerpt{blob, Select(ranges)}
		off := rapid.IntRange(0, len(want)).Draw(t, "offset")
		got := bytes.Repeat([]byte{1}, len(want)-off+1)
		if n, err := x.ReadAt(ctx, r.cache, got, int64(off)); !errors.Is(err, io.EOF) || !bytes.Equal(got[:n], want[off:]) {
			t.Fatalf("read %d of %d bytes, or the wrong ones: %v", n, len(want)-off, err)
		}
		if source := x.Source(int64(off)); !bytes.HasPrefix(want[off:], data[source.Offset:source.End()]) || source.Length == 0 && off < len(want) {
			t.Fatalf("the source of %d is not %v", off, source)
		}
	})

	beyond := Excerpt{blob, Select([]Range{{blob.Size() - 1, 2}})}
	if _, err := beyond.ReadAt(ctx, r.cache, make([]byte, 2), 0); !errors.Is(err, chunk.ErrCorrupt) {
		t.Errorf("reading past the blob gave %v", err)
	}
}
