// Package bubble is for tests under synctest in which timers can be due before anybody waits for them, as in a rate limiter or a ticker.
//
// A goroutine runs such a timer itself, and Go 1.26's race detector crashes if two threads do so at once. See journal/flaky-tests.md.
package bubble

import (
	"runtime"
	"testing"
	"testing/synctest"
)

var raceDetector bool

// Test is synctest.Test, but on one thread under the race detector. It is not for parallel tests.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if raceDetector {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, test)
}
