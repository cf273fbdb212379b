// Package clustertest runs `forkyard up` for end-to-end tests.
package clustertest

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/forkyard/forkyard/client"
)

// Binary builds bin/forkyard of this checkout once, or takes $FORKYARD_BINARY, and returns its path.
var Binary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("FORKYARD_BINARY"); path != "" {
		return path, nil
	}
	build := exec.Command("make", "-s", "build")
	build.Dir = Checkout()
	if out, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, out)
	}
	return filepath.Join(build.Dir, "bin/forkyard"), nil
})

// Checkout returns the root of this source tree.
var Checkout = sync.OnceValue(func() string {
	for dir := startDir; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "go.mod")); err == nil {
			return dir
		}
	}
	panic("tests of a cluster must start inside the checkout, and not in " + startDir)
})

// startDir is kept because a test may leave it.
var startDir, _ = os.Getwd()

const (
	// dumpLead is how long before `go test` gives up the roles are asked for their goroutines.
	dumpLead = 20 * time.Second
	// startTimeout leaves time to build the base image.
	startTimeout = 8 * time.Minute
	stopTimeout  = 3 * time.Minute
)

// Cluster is a running `forkyard up`. Its fields change with each Start.
type Cluster struct {
	*client.Client
	Dir, URL, Key string
	// Env is what DIR/env exports.
	Env []string
	// Build is the binary that the next Start runs, if that is not Binary.
	Build string

	t     testing.TB
	flags []string

	acceptsInterrupted bool
	// wrapper is a command that runs `up` in its own place.
	wrapper []string
	up      *exec.Cmd
	ended   chan error
}

// Start starts a cluster with the given flags of `up`, and stops it when the test ends.
// Where the flags allow, it begins as a copy of one that has the base image: prepared.sh says what copies share.
func Start(t testing.TB, flags ...string) *Cluster {
	t.Helper()
	dir := t.TempDir()
	prepared(t, "copy", append([]string{dir}, flags...)...)
	t.Cleanup(func() { prepared(t, "check") })
	return start(&Cluster{t: t, Dir: dir, flags: flags})
}

func prepared(t testing.TB, action string, args ...string) {
	t.Helper()
	binary, err := Binary()
	if err != nil {
		t.Fatal(err)
	}
	script := filepath.Join(Checkout(), "test/clustertest/prepared.sh")
	out, err := exec.Command(script, append([]string{action, binary}, args...)...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %s: %v\n%s", script, action, err, out)
	}
}

// StartBuild is Start with another binary.
func StartBuild(t testing.TB, build string, flags ...string) *Cluster {
	t.Helper()
	return start(&Cluster{t: t, Dir: t.TempDir(), Build: build, flags: flags})
}

// StartOnSmallDisk is Start with the hosts on a file system of that size, which only the cluster sees.
func StartOnSmallDisk(t testing.TB, mib int, flags ...string) *Cluster {
	t.Helper()
	const script = `truncate -s "$2"M "$1.img"; mkfs.ext4 -qF -m 0 -O ^has_journal -N 20000 "$1.img"; mkdir -p "$1"
		mount -o loop,discard "$1.img" "$1"; rm "$1.img"; shift 2; exec "$@"`
	dir := t.TempDir()
	return start(&Cluster{t: t, Dir: dir, flags: flags, wrapper: []string{"unshare", "--mount", "sh", "-ec", script, "disk", filepath.Join(dir, "hosts"), strconv.Itoa(mib)}})
}

// AddFlags is for the next Start.
func (c *Cluster) AddFlags(flags ...string) { c.flags = append(c.flags, flags...) }

// HostsDir is where the hosts' directories can be reached.
func (c *Cluster) HostsDir() string {
	return fmt.Sprintf("/proc/%d/root%s/hosts", c.up.Process.Pid, c.Dir)
}

func start(c *Cluster) *Cluster {
	t := c.t
	t.Helper()
	t.Cleanup(func() {
		c.checkShapes()
		if t.Failed() {
			c.showLogs()
			t.Log(c.Goroutines())
		}
		c.Kill()
	})
	// A test binary that times out runs no cleanup, and prints no test's log.
	if test, ok := t.(*testing.T); ok {
		if deadline, ok := test.Deadline(); ok {
			dump := time.AfterFunc(time.Until(deadline)-dumpLead, func() { fmt.Printf("%s is about to time out:\n%s", t.Name(), c.Goroutines()) })
			t.Cleanup(func() { dump.Stop() })
		}
	}
	c.Start()
	return c
}

// Start starts a cluster that was stopped or killed, on the same directory.
func (c *Cluster) Start() {
	c.t.Helper()
	binary, err := Binary()
	if err != nil {
		c.t.Fatal(err)
	}
	_ = os.Remove(filepath.Join(c.Dir, "env")) // a killed cluster leaves it
	var output bytes.Buffer
	args := slices.Concat(c.wrapper, []string{cmp.Or(c.Build, binary), "up", "--dir", c.Dir, "--listen", "127.0.0.1:0"}, c.flags)
	up := exec.Command(args[0], args[1:]...)
	up.Stdout, up.Stderr = &output, &output
	up.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	ended, started := make(chan error, 1), make(chan error)
	go func() {
		runtime.LockOSThread() // the death signal follows the thread
		started <- up.Start()
		if err := up.Wait(); err != nil {
			ended <- fmt.Errorf("forkyard up: %w\n%s", err, &output)
		}
		close(ended)
	}()
	if err := <-started; err != nil {
		c.t.Fatal(err)
	}
	c.up, c.ended = up, ended
	for deadline := time.After(startTimeout); !c.readEnv(); {
		select {
		case err := <-ended:
			c.t.Fatalf("the cluster did not start: %v", err)
		case <-deadline:
			c.t.Fatal("the cluster did not start in time")
		case <-time.After(20 * time.Millisecond):
		}
	}
	c.connect()
}

func (c *Cluster) connect() {
	c.t.Helper()
	options := []client.Option{client.WithPatience(time.Minute)}
	if c.acceptsInterrupted {
		options = append(options, client.AcceptInterrupted())
	}
	var err error
	if c.Client, err = client.New(c.URL, c.Key, options...); err != nil {
		c.t.Fatal(err)
	}
}

// AcceptInterrupted is for a test that breaks or overfills a host while commands run. In any other, an interrupted
// command is an error. Call it before the cluster's client is used.
func (c *Cluster) AcceptInterrupted() *Cluster {
	c.t.Helper()
	c.Close()
	c.acceptsInterrupted = true
	c.connect()
	return c
}

func (c *Cluster) readEnv() bool {
	text, err := os.ReadFile(filepath.Join(c.Dir, "env"))
	c.Env = strings.Fields(strings.ReplaceAll(string(text), "export ", ""))
	for _, line := range c.Env {
		switch name, value, _ := strings.Cut(line, "="); name {
		case "FORKYARD_URL":
			c.URL = value
		case "FORKYARD_API_KEY":
			c.Key = value
		}
	}
	return err == nil
}

// Stop sends SIGTERM, which must pause every sandbox.
func (c *Cluster) Stop() {
	c.t.Helper()
	if err := c.end(syscall.SIGTERM); err != nil {
		c.t.Fatal(err)
	}
}

// Kill ends the cluster without saving anything, and waits until its hosts have cleaned up.
func (c *Cluster) Kill() {
	if c.up == nil {
		return
	}
	left := Watch(c.Processes())
	_ = c.end(syscall.SIGKILL) // it reports the signal
	pidFiles, _ := filepath.Glob(filepath.Join(c.Dir, "*.pid"))
	for _, file := range pidFiles {
		_ = os.Remove(file)
	}
	for deadline := time.Now().Add(stopTimeout); len(left()) > 0 && time.Now().Before(deadline); {
		time.Sleep(20 * time.Millisecond)
	}
}

func (c *Cluster) end(signal syscall.Signal) error {
	if c.Client != nil {
		c.Close()
	}
	if c.up == nil {
		return nil
	}
	_ = c.up.Process.Signal(signal) // it may have ended
	select {
	case err := <-c.ended:
		c.up = nil
		return err
	case <-time.After(stopTimeout):
		return fmt.Errorf("forkyard up outlived %v", signal)
	}
}

// PID returns the process of a role such as "gateway" or "host0".
func (c *Cluster) PID(role string) int {
	text, _ := os.ReadFile(filepath.Join(c.Dir, role+".pid")) // zero says that there is none
	pid, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return pid
}

// Part returns a host's "daemon" or "lazyfs" process.
func (c *Cluster) Part(host, part string) int {
	c.t.Helper()
	for _, pid := range Descendants(c.PID(host)) {
		if args, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)); bytes.HasSuffix(args, []byte("--part\x00"+part+"\x00")) {
			return pid
		}
	}
	c.t.Fatalf("%s has no %s", host, part)
	return 0
}

// Processes lists every process of the cluster, parents first.
func (c *Cluster) Processes() []int {
	return append([]int{c.up.Process.Pid}, Descendants(c.up.Process.Pid)...)
}

// Descendants lists the processes below pid, parents first.
func Descendants(pid int) (all []int) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		text, _ := os.ReadFile(list) // the thread may have ended
		for _, word := range strings.Fields(string(text)) {
			child, _ := strconv.Atoi(word)
			all = append(append(all, child), Descendants(child)...)
		}
	}
	return all
}

// Watch returns a function that lists those of pids that have not ended. It knows
// each by its start time too, since a busy machine reuses a pid within seconds.
func Watch(pids []int) (left func() []int) {
	startOf := func(pid int) string {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)) // empty once it is gone
		if fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:])); len(fields) > 19 && fields[0] != "Z" {
			return fields[19]
		}
		return ""
	}
	starts := map[int]string{}
	for _, pid := range pids {
		starts[pid] = startOf(pid)
	}
	return func() []int {
		return slices.DeleteFunc(slices.Clone(pids), func(pid int) bool { return starts[pid] == "" || startOf(pid) != starts[pid] })
	}
}

// Alive reports whether pid is a process that has not ended.
func Alive(pid int) bool {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return err == nil && !bytes.Contains(stat, []byte(") Z "))
}

// Command returns the forkyard command with args, as a client of the cluster.
func (c *Cluster) Command(ctx context.Context, args ...string) *exec.Cmd {
	binary, _ := Binary() // Start has checked it
	cmd := exec.CommandContext(ctx, binary, args...)
	cmd.Env = append(os.Environ(), c.Env...)
	return cmd
}

// Goroutines returns the stacks of every role.
func (c *Cluster) Goroutines() string {
	out, err := exec.Command(filepath.Join(Checkout(), "scripts/goroutines.sh"), c.Dir).CombinedOutput()
	if err != nil {
		return fmt.Sprintf("%sno goroutines: %v\n", out, err)
	}
	return string(out)
}

func (c *Cluster) showLogs() {
	logs, _ := filepath.Glob(filepath.Join(c.Dir, "logs", "*.log"))
	for _, log := range logs {
		text, _ := os.ReadFile(log)
		c.t.Logf("%s:\n%s", filepath.Base(log), text[max(len(text)-4000, 0):])
	}
}
