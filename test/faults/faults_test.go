//go:build ceph

package faults

import (
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/faults/record"
	"github.com/forkyard/forkyard/test/faults/rig"
)

func TestSchedule(t *testing.T) {
	report := hold(t, func(t *trial) {
		t.underLoad(func() { t.rig.Schedule(t.Log, *seed, *rounds) })
		if t.Witness.Received.Load() == 0 {
			t.tb.Error("no heartbeat came over the network")
		}
	})
	if report.Losses == 0 || report.Counts[string(record.Instance)] == 0 {
		t.Error("the run lost no sandbox, or witnessed none")
	}
}

// No fault here excuses a loss, so the checker reports any.
func TestOutagesThatLoseNothing(t *testing.T) {
	hold(t, func(t *trial) {
		t.underLoad(func() {
			// A command that is under way must carry on elsewhere, though nobody resumes its sandbox.
			var wg sync.WaitGroup
			b, _ := t.prepare(t.rig.Hosts[0], true)
			wg.Go(func() { b.Hog(16, 5*time.Second) })
			time.Sleep(2 * time.Second)
			t.inject(rig.Upgrade, t.rig.Hosts[0], wg.Wait)
			t.rig.Settle()
			for _, member := range t.rig.Etcd {
				wg.Go(func() { t.inject(rig.CutOff, member, func() { time.Sleep(time.Minute) }) })
			}
			wg.Wait()
			time.Sleep(10 * time.Second)
		})
	})
}

func TestFailover(t *testing.T) {
	hold(t, func(t *trial) {
		t.underLoad(func() {
			for _, pair := range [][]rig.Fault{{rig.Crash, rig.StopDaemon}, {rig.NoEtcd, rig.StopWarden}} {
				var wg sync.WaitGroup
				for i, fault := range pair {
					wg.Go(func() { t.failover(fault, t.rig.Hosts[i]) })
				}
				wg.Wait()
				t.rig.Settle()
			}
		})
	})
}

// originDestroyed destroys a host, and perhaps a storage node, the moment that a snapshot is acknowledged.
func (t *trial) originDestroyed(withStore bool) {
	host := t.rig.Hosts[0]
	b, _ := t.prepare(host, true)
	b.Step()
	last := b.Snapshot(0)
	verify := func() {
		t.prove(last.Snapshot)
		b.Prove()
	}
	t.inject(rig.Destroy, host, func() {
		if withStore {
			t.inject(rig.Destroy, t.rig.Stores[*seed%4], verify)
		} else {
			verify()
		}
	})
	t.rig.Settle()
}

func TestOriginAndStorageNodeDestroyed(t *testing.T) {
	hold(t, func(t *trial) { t.originDestroyed(true) })
}

// collecting runs collection back to back while body does.
func (t *trial) collecting(body func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		body()
	}()
	for {
		select {
		case <-done:
			return
		default:
			t.Collect()
		}
	}
}

// snapshotsDuringCollection has sandboxes on one host save as fast as they can until it dies.
func (t *trial) snapshotsDuringCollection() {
	host := t.rig.Hosts[1]
	_, base := t.prepare(host, false)
	boxes, _ := t.Fork(base, 6, client.Options{Host: host.Name, Queue: time.Minute})
	t.collecting(func() {
		var wg sync.WaitGroup
		for _, b := range boxes {
			wg.Go(func() {
				last := base
				for b.Step().Error == "" {
					op := b.Snapshot(0)
					if op.Error != "" {
						break
					}
					if last != base {
						t.Delete(last)
					}
					last = op.Snapshot
				}
				t.prove(last)
				b.Prove()
			})
		}
		// Short breaks hold saves between their upload and their commit, for whole collections.
		for range 3 {
			time.Sleep(2 * time.Second)
			t.inject(rig.NoEtcd, host, func() { time.Sleep(1500 * time.Millisecond) })
		}
		time.Sleep(2 * time.Second)
		// It dies with uploads half done.
		t.inject(rig.NoStore, host, func() {
			time.Sleep(time.Second)
			t.rig.Kill(host)
		})
		t.inject(rig.Destroy, host, wg.Wait)
	})
	t.rig.Settle()
}

func TestHostDiesMidSnapshotDuringCollection(t *testing.T) {
	report := hold(t, (*trial).snapshotsDuringCollection)
	if report.Counts["snapshot "+record.Lost] == 0 {
		t.Error("no snapshot was under way when the host died")
	}
}
