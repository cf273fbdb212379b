package process

import (
	"fmt"
	"sort"

	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
)

// A page that differs little from its base is saved as the base's page, which costs nothing, and a delta.

// maxDeltas bounds the bytes of them in one capture. They are stored again whenever one changes, and a restore reads
// them all. Further pages are saved whole.
const maxDeltas = 1 << 20

// readDeltas returns those of a process, in order.
func (r *restorer) readDeltas(memory *state.Memory, patched pages) ([]pager.Delta, error) {
	var data []byte
	if memory.Deltas != 0 {
		blob := r.blobs[memory.Deltas-1]
		if r.deltaBytes += blob.Size(); r.deltaBytes > maxDeltas {
			return nil, corrupt("%d bytes of deltas", r.deltaBytes)
		}
		data = make([]byte, blob.Size())
		if _, err := blob.ReadAt(r.ctx, r.options.Reader, data, 0); err != nil {
			return nil, fmt.Errorf("reading its deltas: %w", err)
		}
	}
	deltas, err := pager.ParseDeltas(patched, data)
	if err != nil {
		return nil, corrupt("%v", err)
	}
	return deltas, nil
}

func deltasIn(deltas []pager.Delta, limits span) []pager.Delta {
	first := func(addr uint64) int {
		return sort.Search(len(deltas), func(i int) bool { return deltas[i].Addr >= addr })
	}
	return deltas[first(limits.Start):first(limits.End)]
}

// applyDeltas changes pages that lie end to end in data.
func applyDeltas(deltas []pager.Delta, where pages, data []byte) {
	for _, run := range where {
		for _, d := range deltasIn(deltas, run) {
			d.Apply(data[d.Addr-run.Start:][:pageSize])
		}
		data = data[run.Size():]
	}
}
