//go:build ceph

package faults

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/test/faults/rig"
)

// together breaks the nodes, each with its fault or all with one, for 25 s. The checker accepts no loss for that.
func (t *trial) together(nodes []*rig.Node, faults ...rig.Fault) {
	var wg sync.WaitGroup
	for i, n := range nodes {
		fault := faults[i%len(faults)]
		fault.Lossy = false
		wg.Go(func() { t.inject(fault, n, func() { time.Sleep(25 * time.Second) }) })
	}
	wg.Wait()
	t.rig.Settle()
}

// `make faults-slow` runs the other tests with this lease too.
func TestTheDefaultLease(t *testing.T) {
	r, was := shared(), *lease
	use := func(length time.Duration) {
		*lease = length
		r.SetLease(length)
		r.Replace()
	}
	use(ledger.DefaultLease)
	defer use(was)
	t.Run("ShortOutagesLoseNothing", func(t *testing.T) {
		hold(t, func(t *trial) {
			t.underLoad(func() {
				var unsaved []func()
				for _, host := range r.Hosts {
					b, _ := t.prepare(host, true)
					b.Step()
					unsaved = append(unsaved, func() { b.Prove() })
				}
				t.together(r.Hosts[:3], rig.CutOff, rig.Stall, rig.StopWarden)
				t.together(slices.Concat(r.Etcd, r.Hosts), slices.Concat(slices.Repeat([]rig.Fault{rig.CutOff}, len(r.Etcd)), slices.Repeat([]rig.Fault{rig.NoStore}, len(r.Hosts)))...)
				for _, prove := range unsaved {
					prove()
				}
			})
		})
	})
	t.Run("Failover", func(t *testing.T) {
		hold(t, func(t *trial) {
			t.underLoad(func() {
				var wg sync.WaitGroup
				for i, fault := range []rig.Fault{rig.Crash, rig.NoEtcd} {
					wg.Go(func() { t.failover(fault, r.Hosts[i]) })
				}
				wg.Wait()
				r.Settle()
			})
		})
	})
}
