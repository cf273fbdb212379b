package sandbox

import (
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
)

// Freezing the jail, unknown to the sandbox, stands in for a deadlock: the restore waits in the kernel for its processes.
func TestARestoreThatMakesNoProgressIsGivenUp(t *testing.T) {
	y := newYard(t)
	b := y.create(t, nil)
	b.sh("for i in $(seq 100); do sleep 1000 >/dev/null 2>&1 & done")
	root := b.snapshot()
	other := y.another(t, 1<<30, Config{})
	other.silence = 2 * time.Second
	ended := make(chan error, 1)
	var restoring *run
	eventually(t, "a restore is caught halfway", func() bool {
		go func() {
			s, err := other.Start(t.Context(), root, Options{})
			if err == nil {
				s.Destroy()
			}
			ended <- err
		}()
		for len(ended) == 0 {
			for _, s := range other.list() {
				if restoring = s.current(); restoring != nil && s.is(starting) && isHalfBuilt(restoring) {
					return true
				}
			}
			time.Sleep(100 * time.Microsecond)
		}
		check(t, <-ended)
		return false
	})
	select {
	case err := <-ended:
		wantKind(t, err, api.Unavailable)
	case <-time.After(time.Minute):
		t.Error("the restore has neither moved nor failed")
		check(t, restoring.jail.Cgroup().Thaw())
		<-ended
	}
}

// isHalfBuilt freezes a jail that has some of the hundred processes, but far from all.
func isHalfBuilt(r *run) bool {
	group := r.jail.Cgroup()
	if len(group.PIDs()) < 10 || group.Freeze() != nil {
		return false
	}
	if n := len(group.PIDs()); n >= 10 && n < 90 {
		return true
	}
	_ = group.Thaw() // it may be gone
	return false
}
