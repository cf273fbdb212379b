package tracee

import (
	"bufio"
	"bytes"
	"errors"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

// inShell runs f on a stopped shell, then checks that the shell still works and still ignores SIGTRAP.
func inShell(t *testing.T, f func(*Thread, *Scratch) error) {
	t.Helper()
	cmd := exec.Command("bash", "-c", `trap "" TRAP; echo ready; read line; kill -TRAP $$; echo "$line"`)
	in, _ := cmd.StdinPipe()
	out, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = cmd.Process.Kill(); _ = cmd.Wait() }()
	lines := bufio.NewScanner(out)
	lines.Scan()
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
		scratch, err := Install(thread, maps)
		if err != nil {
			return err
		}
		return errors.Join(f(thread, scratch), scratch.Remove(thread))
	})
	tracer.Close()
	if err != nil {
		t.Fatal(err)
	}
	_, _ = in.Write([]byte("alive\n"))
	if lines.Scan(); lines.Text() != "alive" {
		t.Fatalf("the shell said %q", lines.Text())
	}
}

func TestResultsFeedLaterCalls(t *testing.T) {
	inShell(t, func(thread *Thread, scratch *Scratch) error {
		var b Batch
		ends, got := b.Out(8), b.Out(5)
		b.Call(unix.SYS_PIPE2, ends, 0)
		writer := b.Call(unix.SYS_DUP, ends.Load32(4))
		b.Call(unix.SYS_WRITEV, writer, b.Words(0, 5).Point(0, b.String("hello")), 1)
		tolerated := b.Call(unix.SYS_CLOSE, -1).MayFail()
		n := b.Call(unix.SYS_READ, ends.Load32(0), got, 5)
		b.Call(unix.SYS_CHDIR, "/no/such/place")
		if err := scratch.Run(thread, &b); !errors.Is(err, unix.ENOENT) {
			t.Errorf("batch ended with %v", err)
		}
		if n.Result() != 5 || string(got.Bytes()) != "hello" || !errors.Is(tolerated.Err(), unix.EBADF) {
			t.Errorf("read %d, %q; close gave %v", n.Result(), got.Bytes(), tolerated.Err())
		}
		return nil
	})
}

func TestLargeBatch(t *testing.T) {
	inShell(t, func(thread *Thread, scratch *Scratch) error {
		var b Batch
		var last *Call
		for range 50000 {
			last = b.Call(unix.SYS_GETPID)
		}
		want := bytes.Repeat([]byte("x"), 3<<20)
		got := b.InOut(want)
		err := scratch.Run(thread, &b)
		if int(last.Result()) != thread.TID || !bytes.Equal(got.Bytes(), want) {
			t.Errorf("getpid gave %d", last.Result())
		}
		return err
	})
}

func TestCloneStartsStopped(t *testing.T) {
	inShell(t, func(thread *Thread, scratch *Scratch) error {
		var b, inChild Batch
		clone := b.Call(unix.SYS_CLONE, unix.SIGCHLD)
		if err := errors.Join(thread.TraceChildren(), scratch.Run(thread, &b)); err != nil {
			return err
		}
		inherited := *scratch
		inChild.Call(unix.SYS_EXIT, 0)
		if err := inherited.Run(clone.Child(), &inChild); !errors.Is(err, ErrGone) {
			t.Errorf("exit gave %v", err)
		}
		return nil
	})
}

func TestPanicIsAnError(t *testing.T) {
	tracer := NewTracer()
	defer tracer.Close()
	if err := tracer.Do(func() error { panic("odd state") }); err == nil {
		t.Fatal("no error")
	}
}
