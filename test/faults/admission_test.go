//go:build ceph

package faults

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/faults/record"
	"github.com/forkyard/forkyard/test/faults/rig"
)

// overask forks where there is known to be no room, from many clients at once, with and without queueing.
func (t *trial) overask(why, snapshot, host string, count int) {
	start := record.Now()
	var wg sync.WaitGroup
	for i := range 4 {
		wg.Go(func() {
			children, _ := t.Fork(snapshot, count, client.Options{Host: host, Queue: time.Duration(i) * 300 * time.Millisecond})
			for _, b := range children {
				b.Destroy()
			}
		})
	}
	wg.Wait()
	t.Log.Add(record.Op{Kind: record.Shortage, Start: start, Host: host, Count: count, Message: why})
	t.Census()
}

func (t *trial) diskIsFull() {
	host := t.rig.Hosts[3]
	b, snapshot := t.prepare(host, false)
	t.inject(rig.FillDisk, host, func() {
		time.Sleep(2 * time.Second) // the host measures its disk now and then
		t.overask("disk", snapshot, host.Name, 1)
		t.overask("disk", "", host.Name, 1)
	})
	b.Prove()
}

func TestAdmission(t *testing.T) {
	hold(t, func(t *trial) {
		t.diskIsFull()
		b, snapshot := t.prepare(t.rig.Hosts[0], false)
		// No sandbox is as small as half a MiB.
		t.overask("memory", snapshot, t.rig.Hosts[0].Name, 2*rig.HostMiB)
		t.overask("memory", snapshot, "", 2*rig.HostMiB*len(t.rig.Hosts))

		capacity := t.Fsck(true).Bytes + 64<<20
		t.restartJanitors("--capacity", fmt.Sprint(capacity))
		defer t.restartJanitors()
		// Each task stores a few MiB of its own.
		for range 100 {
			task := t.Prepare(false, client.Options{})
			if task == nil {
				break
			}
			op := task.Snapshot(0)
			if task.Destroy(); op.Error != "" {
				break
			}
		}
		t.Log.Add(record.Op{Kind: record.Status, Bytes: t.Fsck(true).Bytes, Limit: capacity, Message: "the store"})
		time.Sleep(5 * time.Second) // each host hears of it at its next renewal
		t.overask("storage", snapshot, "", 1)
		// What was admitted can always be paused.
		b.Step()
		if op := b.Do(record.Pause, ""); op.Error != "" {
			t.tb.Errorf("pausing into a full store: %v", op)
		}
		b.Prove()
	})
}

func (t *trial) restartJanitors(flags ...string) {
	t.rig.Flags = map[string][]string{"janitor": flags}
	for _, n := range t.rig.Janitors {
		t.rig.Shutdown(n)
		t.rig.Boot(n)
	}
	t.rig.Settle()
}

// A full disk fails the writes beneath sandboxes' file systems. They may be lost, but no program may notice.
func TestDiskFillsUnderWriters(t *testing.T) {
	hold(t, func(t *trial) {
		host := t.rig.Hosts[3]
		_, snapshot := t.prepare(host, false)
		writers, _ := t.Fork(snapshot, 16, client.Options{Host: host.Name, Queue: time.Minute})
		var wg sync.WaitGroup
		end := time.Now().Add(10 * time.Second)
		for _, b := range writers {
			wg.Go(func() {
				for b.Step().Error == "" && time.Now().Before(end) {
					b.Do(record.Park, "")
				}
				b.Prove()
			})
		}
		time.Sleep(2 * time.Second)
		t.inject(rig.FillDisk, host, func() {
			for time.Now().Before(end) {
				t.Evict(host.Name) // writes dirty pages back
				time.Sleep(500 * time.Millisecond)
			}
		})
		wg.Wait()
	})
}
