package tracee

import (
	"bufio"
	"context"
	"errors"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// execFromThread starts a shell from its second thread, after a line of input. By the time that thread
// prints its id, the leader is in a call, and so does not hold the interpreter's lock.
const execFromThread = `import os, signal, threading, time
def second():
    while not open(f"/proc/self/task/{os.getpid()}/syscall").read().startswith("34 "):  # pause
        time.sleep(0.001)
    print(threading.get_native_id(), flush=True)
    os.read(0, 1)
    os.execv("/bin/sh", ["sh", "-c", "read line; echo $line"])
threading.Thread(target=second).start()
signal.pause()`

// amidExec gives f a process that runs execFromThread. Afterwards its shell must work.
func amidExec(t *testing.T, f func(ctx context.Context, tracer *Tracer, pid, tid int, execute func()) error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, "/usr/bin/python3", "-c", execFromThread)
	in, _ := cmd.StdinPipe()
	out, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = cmd.Process.Kill(); _ = cmd.Wait() }()
	lines := bufio.NewScanner(out)
	lines.Scan()
	tid, err := strconv.Atoi(lines.Text())
	if err != nil {
		t.Fatal(err)
	}
	pid := cmd.Process.Pid
	execute := func() { // until the thread has the leader's id
		for _, _ = in.Write([]byte("\n")); unix.Tgkill(pid, tid, 0) == nil && ctx.Err() == nil; {
			time.Sleep(time.Millisecond)
		}
	}
	tracer := NewTracer()
	err = tracer.Do(func() error { return f(ctx, tracer, pid, tid, execute) })
	if tracer.Close(); err != nil {
		t.Fatal(err)
	}
	_, _ = in.Write([]byte("alive\n"))
	if lines.Scan(); lines.Text() != "alive" {
		t.Fatalf("the shell said %q", lines.Text())
	}
}

// If the leader still passed for stopped, a capture would change the new program while that runs.
func TestALeaderIsNotStoppedOnceAnExecHasTakenItsID(t *testing.T) {
	amidExec(t, func(ctx context.Context, tracer *Tracer, pid, tid int, execute func()) error {
		leader, err := tracer.Seize(ctx, pid)
		if err != nil {
			return err
		}
		// As if the attach had waited for the exec: that is not reported, and the thread is no longer found by its id.
		if err := ptrace(unix.PTRACE_SEIZE, tid, 0, 0); err != nil {
			return err
		}
		execute()
		if stopped, err := leader.Poll(); stopped {
			t.Error("the leader passes for stopped:", err)
		}
		if err := tracer.track(tid).askToStop(); err != nil {
			return err
		}
		if err := leader.Wait(ctx); !errors.Is(err, ErrGone) {
			t.Error("the wait for the leader ended with", err)
		}
		return nil
	})
}

func TestAThreadStopsThoughAnExecHasCancelledTheRequest(t *testing.T) {
	amidExec(t, func(ctx context.Context, tracer *Tracer, pid, tid int, execute func()) error {
		// A request that is never made stands in for one that is cancelled.
		if err := errors.Join(tracer.attach(tid), tracer.attach(pid)); err != nil {
			return err
		}
		leader := tracer.track(pid)
		execute()
		err := leader.Wait(ctx)
		if leader.Regs.Orig_rax != unix.SYS_EXECVE {
			t.Errorf("the new program has not stopped before its first instruction: %+v", leader.Regs)
		}
		return err
	})
}

// A restore lets threads go one by one, so the first can exec before the last has been let go.
func TestAnExecDuringAReleaseDoesNotKillTheNewProgram(t *testing.T) {
	amidExec(t, func(ctx context.Context, tracer *Tracer, pid, tid int, execute func()) error {
		leader, leaderErr := tracer.Seize(ctx, pid)
		second, secondErr := tracer.Seize(ctx, tid)
		if err := errors.Join(leaderErr, secondErr); err != nil {
			return err
		}
		if err := errors.Join(leader.TraceChildren(), second.TraceChildren()); err != nil {
			return err
		}
		tracer.Release([]*Thread{second})
		go execute()
		var status unix.WaitStatus
		for round := 0; event(status) != unix.PTRACE_EVENT_EXIT; round++ {
			_, _ = unix.Wait4(pid, &status, unix.WALL|unix.WNOHANG, nil)
			if err := Backoff(ctx, round); err != nil {
				return err
			}
		}
		// This is what a detach leaves if it comes after the kill and before that stop.
		leader.state, tracer.lost = released, true
		return nil
	})
}
