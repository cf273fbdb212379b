//go:build known

package sandbox

import (
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/knownbug"
)

// Freezing the jail, unknown to the sandbox, stands in for a deadlock: the restore waits in the kernel for its processes.
func TestARestoreThatMakesNoProgressIsGivenUp(t *testing.T) {
	if knownbug.MayShow(t, "KN-48", `the restore has neither moved nor failed`) {
		return
	}
	y := newYard(t)
	b := y.create(t, nil)
	b.sh("for i in $(seq 100); do sleep 1000 >/dev/null 2>&1 & done")
	root := b.snapshot()
	other := y.another(t, 1<<30, Config{})
	done := make(chan struct{})
	go func() {
		defer close(done)
		if s, err := other.Start(t.Context(), root, Options{}); err != nil {
			t.Log("the restore gave: ", err)
		} else {
			s.Destroy()
		}
	}()
	var restoring *run
	for restoring == nil || len(restoring.jail.Cgroup().PIDs()) < 10 {
		select {
		case <-done:
			return
		case <-time.After(100 * time.Microsecond):
		}
		for _, s := range other.list() {
			restoring = s.current()
		}
	}
	check(t, restoring.jail.Cgroup().Freeze())
	const patience = longestSilence + 2*longestSilence/graceShare
	select {
	case <-done:
	case <-time.After(patience):
		t.Errorf("the restore has neither moved nor failed for %v", patience)
		check(t, restoring.jail.Cgroup().Thaw())
		<-done
	}
}
