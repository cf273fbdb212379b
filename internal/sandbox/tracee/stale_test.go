package tracee

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A stop can lose sight of a leader that an exec has killed, and then attach to the new program under the same id.
func TestAKilledLeaderDoesNotLetItsSuccessorGo(t *testing.T) {
	amidExec(t, func(ctx context.Context, tracer *Tracer, pid, _ int, execute func()) error {
		if _, err := tracer.Seize(ctx, pid); err != nil {
			return err
		}
		execute()
		successor, err := tracer.Seize(ctx, pid)
		if err != nil {
			return err
		}
		maps, err := ReadMaps(pid)
		if err != nil {
			return err
		}
		scratch, err := Install(successor, maps)
		if err != nil {
			return err
		}
		return scratch.Remove(successor)
	})
}

// A kill can come between the two system calls of resume, which then takes the thread out of its exit stop.
// The kernel reports nothing more of it while the other one is traced.
func TestAWaitEndsForAThreadThatWasResumedFromItsExit(t *testing.T) {
	for name, flags := range map[string]uint64{
		"ALeaderWithAThread": unix.CLONE_VM | unix.CLONE_SIGHAND | unix.CLONE_THREAD,
		"AnInitWithAChild":   uint64(unix.SIGCHLD),
	} {
		t.Run(name, func(t *testing.T) {
			cmd := exec.Command("bash", "-c", "echo; read")
			cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWPID}
			_, _ = cmd.StdinPipe()
			out, _ := cmd.StdoutPipe()
			if err := cmd.Start(); err != nil {
				t.Fatal(err)
			}
			defer func() { _ = cmd.Process.Kill() }()
			_, _ = out.Read(make([]byte, 1))
			ended := make(chan error, 1)
			go func() {
				tracer := NewTracer()
				err := tracer.Do(func() error { return resumeFromExit(t.Context(), tracer, cmd.Process.Pid, flags) })
				tracer.Close()
				_ = cmd.Wait()
				ended <- err
			}()
			select {
			case err := <-ended:
				if err != nil {
					t.Fatal(err)
				}
			case <-time.After(30 * time.Second):
				t.Fatal("the tracer still waits, or the process cannot exit")
			}
		})
	}
}

func resumeFromExit(ctx context.Context, tracer *Tracer, pid int, flags uint64) error {
	thread, err := tracer.Seize(ctx, pid)
	if err != nil {
		return err
	}
	maps, err := ReadMaps(pid)
	if err != nil {
		return err
	}
	scratch, err := Install(thread, maps)
	if err != nil {
		return err
	}
	var b Batch
	b.Call(unix.SYS_CLONE, flags)
	if err := errors.Join(thread.TraceChildren(), scratch.Run(thread, &b), unix.Kill(pid, unix.SIGKILL)); err != nil {
		return err
	}
	for round := 0; ; round++ {
		if status, _ := ReadFields(pid, "status"); strings.HasPrefix(status.Get("State"), "t") && ptrace(unix.PTRACE_CONT, pid, 0, 0) == nil {
			break
		}
		if err := Backoff(ctx, round); err != nil {
			return err
		}
	}
	thread.state = running
	if _, _, err := thread.wait(0); !errors.Is(err, ErrGone) {
		return fmt.Errorf("the wait ended with %w", err)
	}
	return nil
}
