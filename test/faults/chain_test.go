//go:build ceph && slow

package faults

import (
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/faults/load"
	"github.com/forkyard/forkyard/test/faults/record"
)

func TestDeepChain(t *testing.T) {
	const depth, forkEvery, keepEvery = 1000, 10, 100
	report := hold(t, func(t *trial) {
		b, parent := t.prepare(t.rig.Hosts[2], false)
		var forks sync.WaitGroup
		var mu sync.Mutex
		var children []*load.Box
		var kept []string
		t.collecting(func() {
			defer forks.Wait()
			for i := range depth {
				b.Step()
				op, old := b.Snapshot(0), parent
				if op.Error != "" {
					t.tb.Errorf("at depth %d: %v", i, op)
					return
				}
				parent = op.Snapshot
				if i%keepEvery == 0 {
					kept = append(kept, old)
					continue
				}
				forks.Go(func() {
					var forked []*load.Box
					if i%forkEvery == 1 {
						forked, _ = t.Fork(old, 1, client.Options{Queue: time.Minute})
					}
					t.Delete(old)
					// Half stay live without having loaded anything; half write, and wait in the store.
					for _, child := range forked {
						if i/forkEvery%2 == 0 {
							child.Step()
							child.Do(record.Pause, "")
						}
					}
					mu.Lock()
					defer mu.Unlock()
					children = append(children, forked...)
				})
			}
		})
		if t.Collect(); len(children) != depth/forkEvery {
			t.tb.Errorf("only %d forks were made", len(children))
		}
		t.Evict("")
		for _, child := range append(children, b) {
			child.Prove()
		}
		for _, snapshot := range append(kept, parent) {
			t.prove(snapshot)
		}
	})
	if report.Rewritten == 0 {
		t.Error("nothing was compacted")
	}
}
