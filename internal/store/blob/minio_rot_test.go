//go:build minio

package blob

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/forkyard/forkyard/internal/knownbug"
)

// For what the reader of such a pack then does, see "refused packs" in lazyfs's TestOnlyALastingFailureEndsAReader.
func TestAReadOfABlockThatHasRottedUnderMinIOEndsSoon(t *testing.T) {
	if knownbug.Shows(t, "XPL-3", `a read of all of it gave`) {
		return
	}
	address, _ := startMinIO(t)
	s, err := Open(t.Context(), "s3://tester:not-a-secret@"+address+"/bucket?tls=0")
	check(t, err)
	data := randomBytes(4 << 20)
	check(t, s.Put(t.Context(), "pack", data))
	parts, _ := filepath.Glob(filepath.Join(filepath.Dir(t.TempDir()), "*/bucket/pack/*/part.1"))
	if len(parts) == 0 {
		t.Fatal("MinIO has no file for the object")
	}
	for _, part := range parts {
		file, err := os.OpenFile(part, os.O_WRONLY, 0)
		check(t, err)
		_, err = file.WriteAt([]byte("rot rot rot"), 1_500_000)
		check(t, errors.Join(err, file.Close()))
	}

	ctx, cancel := context.WithTimeout(t.Context(), CallTimeout*3/4)
	defer cancel()
	if _, err := s.Get(ctx, "pack", 0, ToEnd); err == nil || ctx.Err() != nil || errors.Is(err, ErrNotFound) {
		t.Errorf("a read of all of it gave %v", err)
	}
	if got, err := s.Get(t.Context(), "pack", 0, 1<<20); !bytes.Equal(got, data[:1<<20]) {
		t.Errorf("a read of a sound block gave %d bytes and %v", len(got), err)
	}
}
