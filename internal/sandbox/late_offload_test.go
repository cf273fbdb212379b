package sandbox

import (
	"sync/atomic"
	"testing"
	"time"
)

// On a crowded machine the offload that drops forked workers' copies can be seconds late.
func testCopiesWaitForALateOffload(t *testing.T, y *yard) {
	var offloads atomic.Int64
	b := y.startLateReaders(t, Config{AdmitCapture: func(uint64) (func(), error) {
		if offloads.Add(1) == 2 {
			time.Sleep(5 * time.Second)
		}
		return func() {}, nil
	}})
	b.have(askReaders)
	equal(t, b.sh(countLiving), "9\n")
}
