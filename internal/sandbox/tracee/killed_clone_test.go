//go:build known

package tracee

import (
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	staysTraced = "a thread stays traced, and the process cannot exit"
	waitsOn     = "the tracer waits for a leader that is dead"
)

// A kill can come after we have heard of a clone, and before we have asked for its id.
func TestAProcessThatIsKilledWhileItClonesCanExit(t *testing.T) {
	raceAKill(t, staysTraced)
}

// A kill can come after resume has polled a leader, which is then resumed from its exit.
func TestABatchEndsIfItsProcessIsKilled(t *testing.T) {
	raceAKill(t, waitsOn)
}

// raceAKill fails for one of the two outcomes, and leaves the other to its own test.
func raceAKill(t *testing.T, bad string) {
	for range 50 {
		if got := killAmongClones(t, true); got != "" {
			t.Fatalf("in the control, %s", got)
		}
	}
	for round := range 5000 {
		if killAmongClones(t, false) == bad {
			t.Fatalf("in round %d, %s", round, bad)
		}
	}
}

// killAmongClones has a shell clone threads, as a restore does, and kills it meanwhile, or for the control afterwards.
// It returns what went wrong, if anything.
func killAmongClones(t *testing.T, control bool) string {
	const patience = 5 * time.Second
	cmd := exec.Command("bash", "-c", "echo; read")
	_, _ = cmd.StdinPipe()
	out, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	pid := cmd.Process.Pid
	_, _ = out.Read(make([]byte, 1))
	tracer, done := NewTracer(), make(chan error, 1)
	clone := func() error {
		thread, err := tracer.Seize(t.Context(), pid)
		if err != nil {
			return err
		}
		maps, err := ReadSmaps(pid)
		if err != nil {
			return err
		}
		scratch, err := Install(thread, maps)
		if err != nil {
			return err
		}
		if err := thread.TraceChildren(); err != nil {
			return err
		}
		var b Batch
		for range 100 {
			b.Call(unix.SYS_CLONE, unix.CLONE_VM|unix.CLONE_SIGHAND|unix.CLONE_THREAD)
		}
		if control {
			return scratch.Run(thread, &b)
		}
		defer time.AfterFunc(rand.N(3*time.Millisecond), func() { _ = cmd.Process.Kill() }).Stop()
		_ = scratch.Run(thread, &b)
		return nil
	}
	go func() { done <- tracer.Do(clone) }()
	select {
	case err := <-done:
		if err != nil {
			t.Fatal(err)
		}
	case <-time.After(patience):
		if status, _ := ReadFields(pid, "status"); !strings.HasPrefix(status.Get("State"), "Z") {
			t.Fatalf("the batch has not ended, and its thread is %s", status.Get("State"))
		}
		return waitsOn
	}
	_ = cmd.Process.Kill()
	time.Sleep(20 * time.Millisecond) // as on a busy machine, the threads get to their exit before we let them go
	tracer.Close()
	go func() { done <- cmd.Wait() }()
	select {
	case <-done:
		return ""
	case <-time.After(patience):
	}
	tids, _ := ListNumbers(pid, "task")
	for _, tid := range tids {
		if status, _ := ReadFields(tid, "status"); status.Uint("TracerPid", 10) != 0 {
			return staysTraced
		}
	}
	t.Fatal("it has not exited, though nothing traces it")
	return ""
}
