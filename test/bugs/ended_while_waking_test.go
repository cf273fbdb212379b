//go:build known

package bugs

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/test/clustertest"
)

// A sandbox that is ended while its processes are being restored must leave no process behind.
func TestASandboxEndedWhileWakingLeavesNoProcess(t *testing.T) {
	c, ctx := twoHosts(t)
	parent, err := c.Create(ctx, "base")
	if err == nil {
		_, err = parent.Run(ctx, `python3 -c 'import threading, time
threading.stack_size(1 << 16)
for _ in range(200): threading.Thread(target=time.sleep, args=[1e6]).start()' >/dev/null 2>&1 & sleep 2`)
	}
	if err != nil {
		t.Fatal(err)
	}
	snap, err := parent.Snapshot(ctx)
	if err != nil {
		t.Fatal(err)
	}
	// stuck lists the inits that have been killed, and still wait for some process of theirs to be reaped.
	stuck := func(among []int) (inits []int) {
		for _, pid := range among {
			if stack, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stack", pid)); bytes.Contains(stack, []byte("zap_pid_ns_processes")) {
				inits = append(inits, pid)
			}
		}
		return inits
	}
	// round parks a child, and destroys it while a call wakes it, or for the control afterwards.
	round := func(ctx context.Context, control bool) {
		boxes, err := snap.Fork(ctx, 1)
		if err != nil || boxes[0].Park(ctx) != nil {
			return
		}
		woken := make(chan struct{})
		go func() { _, _ = boxes[0].Run(ctx, "true"); close(woken) }()
		if time.Sleep(rand.N(50 * time.Millisecond)); control {
			<-woken
		}
		_ = boxes[0].Destroy(ctx)
		<-woken
	}
	var count atomic.Int64
	for turn := range 9 { // about one round in 200 hits
		control, end := turn == 0, time.Now().Add(10*time.Second)
		var all sync.WaitGroup
		for range 8 {
			all.Go(func() {
				for ; time.Now().Before(end); count.Add(1) {
					round(ctx, control)
				}
			})
		}
		all.Wait()
		left := stuck(c.Processes())
		for began := time.Now(); len(left) > 0 && time.Since(began) < 10*time.Second; time.Sleep(200 * time.Millisecond) {
			left = stuck(left)
		}
		t.Logf("control %v: after %d rounds, %d inits cannot exit", control, count.Load(), len(left))
		for _, pid := range left {
			for _, child := range clustertest.Descendants(pid) {
				threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", child))
				for _, thread := range threads {
					status, _ := os.ReadFile(thread)
					t.Logf("beneath init %d: %q", pid, regexp.MustCompile(`(?m)^(State|TracerPid):.*`).FindAll(status, -1))
				}
			}
			t.Fatalf("init %d was killed over 10 s ago, and cannot exit", pid)
		}
	}
}
