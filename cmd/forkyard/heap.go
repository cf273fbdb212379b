package main

import (
	"os"
	"runtime/debug"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// limitHeap has garbage collected before the process reaches the memory of its machine or cgroup. Its pools are sized by that limit.
func limitHeap() {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(availableMemory()) / 4 * 3)
		snapshot.FitToHeap()
	}
}
