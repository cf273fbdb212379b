package pagecache

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"
)

func TestWritePastWritesExactlyItsBytes(t *testing.T) {
	for _, c := range []struct{ off, n int }{{0, 1 << 20}, {1, 1 << 20}, {4095, 1<<20 + 2}, {4096, 1<<20 - 1}, {100, 10}, {4000, 200}, {7, 0}} {
		want, data := bytes.Repeat([]byte{'x'}, 2<<20), make([]byte, c.n)
		path := filepath.Join(t.TempDir(), "file")
		if err := os.WriteFile(path, want, 0o600); err != nil {
			t.Fatal(err)
		}
		rand.Read(data)
		copy(want[c.off:], data)
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err == nil {
			err = WritePast(f, data, int64(c.off))
			f.Close()
		}
		if got, _ := os.ReadFile(path); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%d bytes at %d: the file differs, or %v", c.n, c.off, err)
		}
	}
}
