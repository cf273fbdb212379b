//go:build ceph

package faults

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/faults/load"
	"github.com/forkyard/forkyard/test/faults/record"
	"github.com/forkyard/forkyard/test/faults/rig"
)

const (
	linkMbits = 45
	// mostOverhead bounds what a pause takes of the link, beside what its stored bytes need.
	mostOverhead = 1.3
)

// fill returns sandboxes on host with that many MiB of new data, which does not compress, and a function that checks the data.
func (t *trial) fill(host *rig.Node, mibs ...int) (boxes []*load.Box, verify func()) {
	for _, mib := range mibs {
		b := t.create("", 1, host, nil)
		grade(b, []graded{{script: fmt.Sprintf("head -c %dM /dev/urandom >/data; md5sum /data >/sum", mib)}}, func() {})
		boxes = append(boxes, b...)
	}
	return boxes, func() {
		for _, b := range boxes {
			grade([]*load.Box{b}, []graded{{script: "md5sum -c /sum", want: record.Outcome{Output: "/data: OK"}}}, func() {})
			b.Destroy()
		}
	}
}

func batchOf(boxes []*load.Box) (batch client.Batch) {
	for _, b := range boxes {
		batch.Sandboxes = append(batch.Sandboxes, b.Sandbox)
	}
	return batch
}

// The caller gives up when half has been sent. What was saved by then must stay so, and the rest must not be sent again.
func TestPauseThroughASlowLink(t *testing.T) {
	hold(t, func(t *trial) {
		const stored = 128 << 20
		host := t.rig.Hosts[0]
		b, _ := t.prepare(t.rig.Hosts[1], false)
		boxes, verify := t.fill(host, 4, 4, 120)
		t.inject(rig.SlowLink(linkMbits), host, func() {
			before := host.Sent()
			ctx, giveUp := context.WithCancel(t.tb.Context())
			go func() {
				for ctx.Err() == nil && host.Sent()-before < stored/2 {
					time.Sleep(100 * time.Millisecond)
				}
				giveUp()
			}()
			if _, err := t.Yard.Pause(ctx, batchOf(boxes)); err == nil {
				t.tb.Error("the pause ended before half of it was sent")
			}
			if !slices.ContainsFunc(boxes, func(b *load.Box) bool {
				record, _ := b.Get(t.tb.Context())
				return record.GetState() == api.Sandbox_PAUSED
			}) {
				t.tb.Error("halfway through the pause, no sandbox was saved")
			}
			if op := t.Batch(record.Pause, batchOf(boxes)); op.Error != "" {
				t.tb.Errorf("the second try: %v", op)
			}
			sent := host.Sent() - before
			if t.tb.Logf("%d MiB were sent to store %d", sent>>20, stored>>20); float64(sent) > mostOverhead*stored {
				t.tb.Error("too much was sent twice")
			}
		})
		verify()
		b.Prove()
	})
}
