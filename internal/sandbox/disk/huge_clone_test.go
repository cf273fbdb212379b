package disk_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// ext4 reports neighbouring extents as one, and marks only 128 MiB of that as written at a time.
func TestAFileOfManyGibibytesIsCloned(t *testing.T) {
	const size = 8 << 30
	h := newHost(t)
	b := h.attach(h.treeWithALargeFile())
	editor := snapshot.Edit(h.Chunks, h.Sink, snapshot.Blob{})
	original := filepath.Join(t.TempDir(), "original")
	check(editor.Truncate(t.Context(), size), os.WriteFile(original, nil, 0o600), os.Truncate(original, size))
	if err := b.CloneAs(t.Context(), "huge", original, must(editor.Finish(t.Context()))); err != nil {
		t.Fatal(err)
	}
}
