package disk_test

import (
	"testing"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

func TestADeviceKeepsNoLimitThatADeadDaemonLeft(t *testing.T) {
	h := newHost(t)
	b := h.attach(snapshot.Tree{})
	h.pool.Settle()
	if limit := string(must(b.AfterALimitedDevice("bdi/strict_limit"))); limit != "0\n" {
		t.Errorf("strict_limit is %q", limit)
	}
}

// With fewer requests, the reads that stop its write-back are too few for the image server to call it crowded.
func TestADiskWithClonesKeepsNoShortQueueThatADeadDaemonLeft(t *testing.T) {
	h := newHost(t)
	b := h.attach(h.treeWithALargeFile())
	h.pool.Settle()
	if requests := string(must(b.AfterALimitedDevice("queue/nr_requests"))); requests != "128\n" {
		t.Errorf("nr_requests is %q", requests)
	}
}
