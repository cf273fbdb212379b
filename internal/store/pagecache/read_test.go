package pagecache

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func testFile(t testing.TB, size int) (*os.File, []byte) {
	path, data := filepath.Join(t.TempDir(), "f"), make([]byte, size)
	rand.Read(data)
	err := os.WriteFile(path, data, 0o600)
	f, openErr := Open(path)
	if err != nil || openErr != nil {
		t.Fatal(err, openErr)
	}
	t.Cleanup(func() { f.Close() })
	return f, data
}

func TestReadOnce(t *testing.T) {
	const size = 3<<20 + 123
	f, data := testFile(t, size)
	for _, state := range []string{"cached", "on disk"} {
		for _, off := range []int64{0, 1, block - 1, block, size - 1<<20, size - leastDirect, size} {
			for _, n := range []int64{0, 1, leastDirect - 1, leastDirect, leastDirect + 1, leastDirect + 2, readStep, 1 << 20, 2<<20 + 2} {
				got, err := ReadOnce(f, make([]byte, Room(n)+n%2)[n%2:], off, n)
				if !bytes.Equal(got, data[off:min(off+n, size)]) || (off+n > size) != (err != nil) || err != nil && !errors.Is(err, io.EOF) {
					t.Errorf("%s: %d bytes at %d: got %d and %v", state, n, off, len(got), err)
				}
			}
		}
		WriteOut(f.Name())
	}
}

func BenchmarkReadOnce(b *testing.B) {
	const size, piece = 256 << 20, 700 << 10
	f, _ := testFile(b, size)
	WriteOut(f.Name())
	room := make([]byte, Room(piece))
	b.SetBytes(piece)
	for off := int64(1); b.Loop(); off = (off + piece) % (size - piece) {
		if _, err := ReadOnce(f, room, off, piece); err != nil {
			b.Fatal(err)
		}
	}
}
