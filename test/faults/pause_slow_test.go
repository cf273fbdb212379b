//go:build ceph && slow

package faults

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/test/faults/record"
	"github.com/forkyard/forkyard/test/faults/rig"
)

func TestLongPauseOfTwoGigabytes(t *testing.T) {
	r := shared()
	host := r.Hosts[0]
	restart := func(flags ...string) {
		r.Flags = map[string][]string{"host": flags}
		r.Shutdown(host)
		r.Boot(host)
		r.Flags = nil
		r.Settle()
	}
	restart("--memory", "4GiB", "--dir", filepath.Join(r.Dir, "large"))
	defer restart()
	hold(t, func(t *trial) {
		t.Patience = 15 * time.Minute
		b, _ := t.prepare(r.Hosts[1], false)
		boxes, verify := t.fill(host, slices.Repeat([]int{30}, 64)...)
		before := bucketBytes(t.tb)
		t.inject(rig.SlowLink(linkMbits), host, func() {
			op := t.Batch(record.Pause, batchOf(boxes))
			took, stored := op.End.Sub(op.Start), bucketBytes(t.tb)-before
			ratio := took.Seconds() / (float64(stored) * 8 / (linkMbits * 1e6))
			t.tb.Logf("%d MB were stored in %v, which is %.2f times what the link needs", stored/1e6, took.Round(time.Second), ratio)
			if op.Error != "" || stored < 2e9 || ratio > mostOverhead {
				t.tb.Errorf("the pause was too slow, or failed: %v", op)
			}
		})
		verify()
		b.Prove()
	})
}

// A host that is told to stop during an outage outlasts three of the store's timeouts, and loses nothing.
// That includes a sandbox that is waiting for the store itself.
func TestLongPauseOfAStoppingHostWithoutTheStore(t *testing.T) {
	hold(t, func(t *trial) {
		t.Patience = 15 * time.Minute
		host := t.rig.Hosts[2]
		b, _ := t.prepare(host, false)
		b.Step()
		_, verify := t.fill(host, 32)
		parent := t.create("", 1, t.rig.Hosts[0], nil)
		grade(parent, []graded{{script: "head -c 16M /dev/urandom >/cold"}}, func() {})
		reader := t.create(parent[0].Snapshot(0).Snapshot, 1, host, nil)
		grade(reader, []graded{{script: "echo kept >/file; (sleep 3; cat /cold) >/dev/null 2>&1 &"}}, func() {})
		outage := rig.NoStore
		outage.Lossy = false
		var stopped <-chan struct{}
		t.inject(outage, host, func() {
			time.Sleep(5 * time.Second)
			stopped = t.rig.Terminate(host)
			select {
			case <-stopped:
				t.tb.Error("the host gave up")
			case <-time.After(7 * time.Minute):
			}
		})
		select {
		case <-stopped:
		case <-time.After(5 * time.Minute):
			t.tb.Error("the host did not stop once the store was back")
		}
		t.rig.Kill(host)
		t.rig.Boot(host)
		t.rig.Settle()
		verify()
		// Its job has waited for the store, which the next command must say, and only that one.
		// The checker knows only of time that a command has lost itself, so this one is not recorded.
		ctx, cancel := context.WithTimeout(t.tb.Context(), t.Patience)
		defer cancel()
		began := time.Now()
		res, err := reader[0].Run(ctx, "cat /file")
		stalled := res.Exit.GetStalled()
		if api.Uninterrupted(err) != nil || res.Exit.GetCode() != 0 || string(res.Stdout) != "kept\n" {
			t.tb.Errorf("the first command after the outage gave %v, %v", res, err)
		}
		const reason = "a background job may have been harmed: the store did not answer"
		if api.KindOf(err) != api.Interrupted || stalled.GetReason() != reason || stalled.Total() > time.Since(began) {
			t.tb.Errorf("the first command after the outage reported %v, %v", stalled, err)
		}
		grade(reader, []graded{{script: "cat /file", want: record.Outcome{Output: "kept", Unaffected: true}}}, func() {})
		b.Prove()
	})
}
