package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"
)

// A lane is some of a suite's tests, which run in turn.
type lane struct {
	name  string
	suite *suite
	tests []test
	kind  kind
	// expected is in seconds, and use is the part of its cores that it keeps busy.
	expected, use float64
}

// grace is how long a process that is told to stop has to print its state and to remove its clusters.
const grace = time.Minute

var (
	goVerdict     = regexp.MustCompile(`(?m)^ *--- (?:PASS|FAIL): (\S+) \([0-9.]+s\)`)
	pythonTimings = regexp.MustCompile(`(?m)^[0-9.]+s (?:setup|call|teardown) +(.+)$`)
)

// run runs every test, also after one has failed.
func (l *lane) run(ctx context.Context, cores []int) result {
	r := result{name: l.name, cores: coreList(cores), tests: len(l.tests), costs: map[test]cost{}}
	r.finish(func(log *os.File) error {
		// Not under TMPDIR, which may be in memory. The name is short, as the paths of sockets beneath it must be.
		dir, err := os.MkdirTemp("/var/tmp", "l")
		if err != nil {
			return err
		}
		// Sandboxes' and Ceph's users go through it.
		failed := []error{os.Chmod(dir, 0o777|os.ModeSticky)}
		limit := laneLimit * time.Duration(l.suite.cores) / time.Duration(len(cores))
		ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("it has passed its limit of %v", limit))
		defer cancel()
		endWatch := watch(limit-2*grace, dir) // a Go test's own timeout comes one grace before the limit
		for _, batch := range l.batches() {
			failed = append(failed, l.runBatch(ctx, batch, cores, dir, log, r.costs))
			if ctx.Err() != nil {
				failed = append(failed, context.Cause(ctx))
				break
			}
		}
		r.stuck = endWatch()
		// What a killed test has left mounted is not ours to empty.
		_ = exec.Command("rm", "-rf", "--one-file-system", dir).Run()
		return errors.Join(failed...)
	})
	return r
}

// batches returns the tests that share a process.
func (l *lane) batches() (batches [][]test) {
	for i, t := range l.tests {
		if i == 0 || l.suite.apart || l.suite.python == "" && t.path != l.tests[i-1].path {
			batches = append(batches, nil)
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], t)
	}
	return batches
}

func coreList(cores []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
}

func (l *lane) runBatch(ctx context.Context, batch []test, cores []int, dir string, log *os.File, costs map[test]cost) error {
	deadline, _ := ctx.Deadline()
	cmd := command(ctx, log, append([]string{"taskset", "-c", coreList(cores)}, l.args(batch, time.Until(deadline))...)...)
	cmd.Env = append(cmd.Environ(), "TMPDIR="+dir, "FORKYARD_BINARY="+absolute(binaryPath))
	if l.suite.python != "" {
		cmd.Dir = sdk
		cmd.Env = append(cmd.Env, "COLUMNS=200", "PATH="+absolute(sdk+"/tests/e2b_js/node_modules/.bin")+":"+os.Getenv("PATH"))
	}
	start, err := log.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	samples, exit := runMetered(cmd, log)
	output, err := os.ReadFile(log.Name())
	if err != nil {
		return err
	}
	apportion(samples, readEvents(output[start:], start, batch), costs)
	if l.suite.script != nil {
		return exit
	}
	if exit != nil {
		return fmt.Errorf("%s: %w", batch[0].path, exit)
	}
	ran := reported(output[start:], batch[0])
	for _, t := range batch {
		if !ran[t.id()] {
			return fmt.Errorf("%s did not run", t.id())
		}
	}
	return nil
}

func (l *lane) args(batch []test, left time.Duration) []string {
	s := l.suite
	if s.script != nil {
		return s.script
	}
	var names []string
	if s.python != "" {
		for _, t := range batch {
			names = append(names, strings.TrimPrefix(t.id(), sdk+"/"))
		}
		return append(s.pytest("-v", "-rfExX", "--durations=0", "--durations-min=0"), names...)
	}
	for _, t := range batch {
		names = append(names, "^"+strings.ReplaceAll(regexp.QuoteMeta(t.name), "/", "$/^")+"$")
	}
	// Its own timeout comes first, since that prints the goroutines.
	args := append([]string{"go", "test", "-count=1", "-v", "-vet=off", "-timeout", max(left-grace, time.Second).String()}, s.flags...)
	args = append(args, "./"+batch[0].path, "-run", strings.Join(names, "|"))
	if s.constraint == "ceph" {
		args = append(args, "-out", absolute(filepath.Join(logs, l.name)))
	}
	return args
}

// reported returns the ids of the tests that have reported in the output of first's batch.
func reported(output []byte, first test) map[string]bool {
	ids, verdicts, prefix := map[string]bool{}, goVerdict, first.path+"::"
	if first.suite.python != "" {
		verdicts, prefix = pythonTimings, sdk+"/"
	}
	for _, match := range verdicts.FindAllSubmatch(output, -1) {
		ids[prefix+string(bytes.TrimSpace(match[1]))] = true
	}
	return ids
}

// command returns one that writes to log, and whose whole process group is interrupted when ctx ends.
func command(ctx context.Context, log *os.File, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGINT) }
	cmd.WaitDelay = grace
	// A make beneath us is no part of the one that started us.
	cmd.Env = append(os.Environ(), "MAKEFLAGS=", "MAKELEVEL=")
	return cmd
}
