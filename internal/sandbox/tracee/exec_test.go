package tracee

import (
	"bufio"
	"context"
	"errors"
	"os/exec"
	"strconv"
	"testing"
	"time"
)

// execFromThread starts a shell from its second thread, after a line of input. By the time that thread
// prints its id, the leader is in a call, and so does not hold the interpreter's lock.
const execFromThread = `import os, signal, threading, time
def second():
    while not open(f"/proc/self/task/{os.getpid()}/syscall").read().startswith("34 "):  # pause
        time.sleep(0.001)
    print(threading.get_native_id(), flush=True)
    os.read(0, 1)
    os.execv("/bin/sh", ["sh", "-c", "echo begun; read line; echo $line"])
threading.Thread(target=second).start()
signal.pause()`

// If the leader still passed for stopped, our registers would be written into the new program.
func TestALeaderIsNotStoppedOnceAnExecHasTakenItsID(t *testing.T) {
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
	ask := func(question string) string {
		_, _ = in.Write([]byte(question))
		lines.Scan()
		return lines.Text()
	}
	tid, err := strconv.Atoi(ask(""))
	if err != nil {
		t.Fatal(err)
	}
	tracer := NewTracer()
	err = tracer.Do(func() error {
		leader, err := tracer.Seize(ctx, cmd.Process.Pid)
		if err != nil {
			return err
		}
		if err := tracer.attach(tid); err != nil {
			return err
		}
		second := tracer.track(tid)
		if got := ask("\n"); got != "begun" {
			t.Errorf("the shell began with %q", got)
		}
		if stopped, err := leader.Poll(); stopped {
			t.Error("the leader passes for stopped:", err)
		}
		// This comes too late to find the thread by its own id.
		if err := second.askToStop(); err != nil {
			return err
		}
		if err := leader.Wait(ctx); !errors.Is(err, ErrGone) {
			t.Error("the wait for the leader ended with", err)
		}
		return nil
	})
	if tracer.Close(); err != nil {
		t.Fatal(err)
	}
	if got := ask("alive\n"); got != "alive" {
		t.Fatalf("the shell said %q", got)
	}
}
