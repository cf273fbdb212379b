package image

import (
	"bytes"
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/quota"
	"github.com/forkyard/forkyard/internal/store/snapshot/snapshottest"
)

// heapWatcher notes the live heap after every 256 KiB of an archive.
type heapWatcher struct {
	io.Reader
	peak uint64
}

func (w *heapWatcher) Read(p []byte) (int, error) {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	w.peak = max(w.peak, m.HeapAlloc)
	return w.Reader.Read(p)
}

func TestAnImportTakesNoMoreMemoryThanItsAccountHas(t *testing.T) {
	const most = 24 << 20
	attributes := map[string]string{}
	for i := range 20 {
		attributes[fmt.Sprint(xattrRecord, "user.", i)] = "x"
	}
	for name, c := range map[string]struct {
		count int
		entry func(i int) entry
	}{
		"implied directories": {400, func(i int) entry { return file(fmt.Sprint(i, strings.Repeat("/d", 250)), "") }},
		"files":               {40_000, func(i int) entry { return file(fmt.Sprint(i), "") }},
		"attributes": {8000, func(i int) entry {
			e := file(fmt.Sprint(i), "")
			e.PAXRecords = attributes
			return e
		}},
	} {
		entries := make([]entry, c.count)
		for i := range entries {
			entries[i] = c.entry(i)
		}
		pool := &quota.Pool{What: "memory", Most: most}
		try := func(data []byte) (grown uint64, err error) {
			memory, w := pool.Open(), &heapWatcher{Reader: bytes.NewReader(data)}
			defer memory.Close()
			_, _ = w.Read(nil)
			before := w.peak
			_, err = ImportChained(t.Context(), w, new(snapshottest.Memory), nil, memory)
			return w.peak - before, err
		}
		if grown, err := try(archive(t, entries...)); api.KindOf(err) != api.LimitExceeded || grown > most {
			t.Errorf("%s: took %d MiB, and gave %v", name, grown>>20, err)
		}
		_, err := try(archive(t, entries[:20]...))
		must(t, err)
	}
}
