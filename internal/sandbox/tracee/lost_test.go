package tracee

import (
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A kill can come between a clone and our hearing of it. A single call never hears.
func TestAnUnknownCloneIsLetGo(t *testing.T) {
	cmd := exec.Command("bash", "-c", "echo; read")
	_, _ = cmd.StdinPipe()
	out, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = cmd.Process.Kill(); _ = cmd.Wait() }()
	_, _ = out.Read(make([]byte, 1))
	var child uint64
	tracer := NewTracer()
	err := tracer.Do(func() error {
		thread, err := tracer.Seize(t.Context(), cmd.Process.Pid)
		if err != nil {
			return err
		}
		maps, err := ReadSmaps(thread.TID)
		if err != nil {
			return err
		}
		ip, err := findSyscall(thread, maps)
		if err != nil {
			return err
		}
		if err := thread.TraceChildren(); err != nil {
			return err
		}
		if child, err = thread.Syscall(ip, unix.SYS_FORK); err != nil {
			return err
		}
		_ = cmd.Process.Kill()
		_, _, _ = thread.wait(0)
		return nil
	})
	if tracer.Close(); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(5 * time.Millisecond) {
		if status, _ := ReadFields(int(child), "status"); status.Uint("TracerPid", 10) == 0 {
			return
		}
		if time.Now().After(deadline) {
			t.Fatal("the clone is still traced")
		}
	}
}
