package disk_test

import (
	"testing"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

func TestADeviceKeepsNoLimitThatADeadDaemonLeft(t *testing.T) {
	h := newHost(t)
	b := h.attach(snapshot.Tree{})
	h.pool.Settle()
	if limit := string(must(b.AfterALimitedDevice())); limit != "0\n" {
		t.Errorf("strict_limit is %q", limit)
	}
}
