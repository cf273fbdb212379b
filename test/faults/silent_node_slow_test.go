//go:build ceph && slow

package faults

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/test/faults/load"
	"github.com/forkyard/forkyard/test/faults/rig"
)

// It prints how long forks onto a cold host, and saves, wait while each storage node in turn is silent.
func TestASilentStorageNode(t *testing.T) {
	hold(t, func(t *trial) {
		const tasks = 8
		for _, node := range t.rig.Stores {
			var parents, children [tasks]*load.Box
			var snapshots [tasks]string
			for i := range tasks {
				parents[i], snapshots[i] = t.prepare(t.rig.Hosts[i%2], false)
			}
			var forks, saves [tasks]time.Duration
			t.inject(rig.CutOff, node, func() {
				var all sync.WaitGroup
				timed := func(took *time.Duration, call func()) {
					all.Go(func() {
						began := time.Now()
						call()
						*took = time.Since(began).Round(100 * time.Millisecond)
					})
				}
				for i := range tasks {
					timed(&forks[i], func() { children[i] = t.create(snapshots[i], 1, t.rig.Hosts[2+i%2], nil)[0] })
					timed(&saves[i], func() { parents[i].Snapshot(0) })
					time.Sleep(250 * time.Millisecond)
				}
				all.Wait()
			})
			t.tb.Logf("without %s: forks %v, saves %v", node.Name, slices.Sorted(slices.Values(forks[:])), slices.Sorted(slices.Values(saves[:])))
			for _, box := range slices.Concat(parents[:], children[:]) {
				box.Prove()
			}
			t.rig.Settle()
			time.Sleep(20 * time.Second) // for the node to rejoin
		}
	})
}
