package process

import (
	"bufio"
	"flag"
	"os/exec"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

var pythons = flag.String("pythons", "python3", "the interpreters whose frames are to be read, separated by spaces")

func TestPythonFramesAreRead(t *testing.T) {
	const prelude = `
import os, pathlib, shutil, sys, threading
def stay(*_):
    print(flush=True)
    sys.stdin.read()
class Slow:
    looks = 0
    def __fspath__(self):
        self.looks += 1
        return "/dev/null" if self.looks == 1 else stay()
def deep(n):
    return deep(n - 1) if n else stay()
`
	for _, python := range strings.Fields(*pythons) {
		for script, want := range map[string]int{
			`stay()`:                0,
			`shutil.rmtree(Slow())`: 1,
			`threading.Thread(target=shutil.rmtree, args=[Slow()]).start()`: 1,
			`shutil.rmtree("/nowhere/at/all", True); stay()`:                0,
			`shutil.rmtree("/nowhere/at/all", False, lambda *_: deep(10))`:  0,
		} {
			if got := threadsNaming(t, "samestat", exec.CommandContext(t.Context(), python, "-c", prelude+script)); got != want {
				t.Errorf("%s: %s: %d threads name samestat, want %d", python, script, got, want)
			}
		}
	}
}

// threadsNaming looks at a Python once it has printed a line.
func threadsNaming(t *testing.T, name string, cmd *exec.Cmd) (count int) {
	_, err := cmd.StdinPipe()
	check(t, err)
	out, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
	_, err = bufio.NewReader(out).ReadString('\n')
	check(t, err)
	tids, err := tracee.ListNumbers(cmd.Process.Pid, "task")
	check(t, err)
	tracer := tracee.NewTracer()
	defer tracer.Close()
	check(t, tracer.Do(func() error {
		for _, tid := range tids {
			stopped, err := tracer.Seize(t.Context(), tid)
			if err != nil {
				return err
			}
			if named, _ := pythonNames(tid, stopped.Regs.Fs_base, name); named {
				count++
			}
		}
		return nil
	}))
	return count
}
