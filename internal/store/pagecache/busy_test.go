package pagecache

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAQueueThatLastsMakesTheDiskBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var line waitingLine
		for i, step := range []struct {
			waits, rests time.Duration
			busy         bool
		}{{300 * time.Millisecond, 2 * time.Second, false}, {2 * time.Second, 10 * time.Second, true}, {0, time.Minute, false}} {
			stop := make(chan struct{})
			time.AfterFunc(step.waits, func() { close(stop) })
			line.take(nil, stop)
			if time.Sleep(step.rests); line.change(0) != step.busy {
				t.Errorf("step %d: busy is not %v", i, step.busy)
			}
		}
	})
}
