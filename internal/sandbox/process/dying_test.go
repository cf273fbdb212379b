package process

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// An expiring context has ended, and calls a function before it says so.
type expiring struct {
	context.Context
	before func()
}

func (e expiring) Err() error {
	e.before()
	return context.DeadlineExceeded
}

// A copy-up would take any other error for readers that cannot be stopped, and fail its writer with ETXTBSY.
func TestAThreadThatDiesBetweenTwoLooksIsOnlyAChange(t *testing.T) {
	t.Parallel()
	// The parent of a vfork cannot stop while its child waits to open a FIFO.
	fifo := t.TempDir() + "/fifo"
	check(t, unix.Mkfifo(fifo, 0o600))
	const spawn = `import os, sys; os.posix_spawn("/bin/true", ["true"], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 0, sys.argv[1], os.O_RDONLY, 0)])`
	parent, err := os.StartProcess("/usr/bin/python3", []string{"python3", "-c", spawn, fifo}, &os.ProcAttr{})
	check(t, err)
	defer parent.Release()
	var children []int
	for ; len(children) == 0; time.Sleep(time.Millisecond) {
		children, err = childrenOf(parent.Pid)
		check(t, errors.Join(err, t.Context().Err()))
	}
	defer func() { check(t, unix.Kill(children[0], unix.SIGKILL)) }()

	st := &stopper{tracer: tracee.NewTracer(), threads: map[int]*thread{}}
	defer st.tracer.Close()
	err = st.tracer.Do(func() error {
		traced, err := st.tracer.Interrupt(parent.Pid)
		if err != nil {
			return err
		}
		return st.await(expiring{t.Context(), func() {
			for _ = parent.Kill(); !hasExited(parent.Pid); {
				time.Sleep(time.Millisecond)
			}
		}}, []*thread{{Thread: traced}})
	})
	if !errors.Is(err, errUnsettled) {
		t.Fatal(err)
	}
}
