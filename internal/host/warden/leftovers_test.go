package warden

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
)

func TestFrozenSandboxesOfAWardenWithAnotherParentAreRemoved(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	own, err := cgroup.Own()
	check(err)
	name := fmt.Sprint("forkyard-leftovers-", os.Getpid())
	other, err := own.Child(name + "-parent")
	check(err)
	defer other.Remove()
	config := Config{Dir: t.TempDir(), Memory: 1 << 30, Processes: 100}
	old, err := replaceGroups(other, name, config)
	check(err)
	defer old.remove()
	sandbox := exec.Command("sleep", "600")
	check(sandbox.Start())
	check(old.sandboxes.Add(sandbox.Process.Pid))
	check(old.sandboxes.Freeze())
	ended := make(chan error, 1)
	go func() { ended <- sandbox.Wait() }()

	g, err := replaceGroups(own, name, config)
	check(err)
	defer g.remove()
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Error("the old sandbox is still there")
	}
}
