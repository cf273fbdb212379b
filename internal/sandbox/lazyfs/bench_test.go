package lazyfs_test

import (
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/lazyfs/lazyfstest"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// BenchmarkRequest is the least that a trip to the server costs: a lookup of a name that is absent.
func BenchmarkRequest(b *testing.B) {
	env := lazyfstest.Start(b)
	entry := snapshot.Entry{Name: "a", Mode: unix.S_IFREG | 0o644, Ino: 20, Nlink: 1}
	a := must(env.Files.AttachTree(b.Context(), must(snapshot.WriteDir(b.Context(), env.Sink, []snapshot.Entry{entry}))))
	serverTime := func() time.Duration {
		const schedulerClock = 2 // CPUCLOCK_SCHED
		var t unix.Timespec
		must(0, unix.ClockGettime(int32(^env.ServerPID<<3|schedulerClock), &t))
		return time.Duration(t.Nano())
	}
	before, n := serverTime(), 0
	for b.Loop() {
		n++
		_ = unix.Access(a.Path+"/b"+strconv.Itoa(n), unix.F_OK)
	}
	b.ReportMetric(float64(serverTime()-before)/float64(n), "server-ns/op")
}
