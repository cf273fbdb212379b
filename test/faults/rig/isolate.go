// Package rig runs a whole cluster on one machine, and breaks it: etcd, Ceph,
// gateways, janitors and hosts, each node in a network namespace of its own.
//
// All of it lives inside process, mount and network namespaces and cgroups that
// Isolate makes, so nothing outlasts the tests, however they end.
package rig

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/lazyfs"
)

const (
	dirVariable     = "FORKYARD_RIG_DIR"
	cgroupsVariable = "FORKYARD_RIG_CGROUPS"
)

// Isolate is for TestMain. It runs this program again in new namespaces, where
// it calls tests. Then it cleans up, and returns the exit code.
func Isolate(tests func() int) int {
	if os.Getenv(dirVariable) != "" {
		return tests()
	}
	if err := isolate(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return 0
}

func isolate() (err error) {
	dir, err := os.MkdirTemp("/var/tmp", "forkyard-rig-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	own, err := ownCgroups()
	if err != nil {
		return err
	}
	groups, err := own.child(filepath.Base(dir))
	defer func() { err = errors.Join(err, groups.remove()) }()
	if err != nil {
		return err
	}
	// The shell is there to reap orphans. When it ends, the kernel kills all the rest.
	const script = `mkdir -p /run/netns && mount -t tmpfs none /run/netns && "$@"; exit $?`
	cmd := exec.Command("unshare", slices.Concat(
		[]string{"--pid", "--net", "--mount", "--mount-proc", "--kill-child", "bash", "-c", script, "rig"}, os.Args)...)
	cmd.Env = append(os.Environ(), dirVariable+"="+dir, cgroupsVariable+"="+strings.Join(groups, ":"))
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM, syscall.SIGQUIT, syscall.SIGHUP)
	if err := cmd.Start(); err != nil {
		return err
	}
	ended := make(chan error)
	go func() { ended <- cmd.Wait() }()
	for {
		select {
		case err := <-ended:
			return err
		case <-signals:
			_ = cmd.Process.Kill() // it may have ended
		case <-time.After(time.Second):
			// The shell cannot finish exiting while its namespace has frozen or stuck processes.
			for _, shell := range children(cmd.Process.Pid) {
				if commandLine(shell) == "" {
					groups.thaw()
					groups.freeFromMounts()
				}
			}
		}
	}
}

// cgroups is one directory in each hierarchy that hosts use.
type cgroups []string

func ownCgroups() (own cgroups, err error) {
	text, err := os.ReadFile("/proc/self/cgroup")
	for line := range strings.Lines(string(text)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		_, err := os.Stat("/sys/fs/cgroup/cgroup.controllers")
		unified := err == nil
		if unified && fields[1] == "" || slices.Contains([]string{"memory", "pids", "freezer", "cpu", "cpuacct", "cpu,cpuacct"}, fields[1]) {
			own = append(own, filepath.Join("/sys/fs/cgroup", fields[1], fields[2]))
		}
	}
	return own, err
}

func (c cgroups) child(name string) (made cgroups, err error) {
	for _, dir := range c {
		// Version 2 hands controllers down only when asked to. Version 1 has no such file.
		_ = write(filepath.Join(dir, "cgroup.subtree_control"), "+memory +pids +cpu")
		if err := os.MkdirAll(filepath.Join(dir, name), 0o755); err != nil {
			return made, err
		}
		made = append(made, filepath.Join(dir, name))
	}
	return made, nil
}

// tree lists the groups and all below them, parents first.
func (c cgroups) tree() (dirs []string) {
	for _, root := range c {
		_ = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error { // groups come and go
			if err == nil && entry.IsDir() {
				dirs = append(dirs, path)
			}
			return nil
		})
	}
	return dirs
}

// processes lists all that is in the groups, of which any one hierarchy has the whole.
func (c cgroups) processes() (pids []int) {
	for _, dir := range c[:1].tree() {
		pids = append(pids, readPIDs(filepath.Join(dir, "cgroup.procs"))...)
	}
	return pids
}

// thaw lets killed processes die. Only version 1 keeps them.
func (c cgroups) thaw() {
	for _, dir := range c.tree() {
		_ = write(filepath.Join(dir, "freezer.state"), "THAWED") // most have no such file
	}
}

// freeFromMounts lets a killed lazyfs die that waits in its own mount. A machine that loses power takes
// its kernel with it, and on one that does not, the next warden does this. Here none starts until all have gone.
func (c cgroups) freeFromMounts() {
	for _, pid := range c.processes() {
		if err := lazyfs.Abort(pid); err != nil {
			fmt.Fprintln(os.Stderr, err)
		}
	}
}

// remove kills whatever is in the groups, and removes them.
func (c cgroups) remove() (err error) {
	for began := time.Now(); len(c.tree()) > 0; time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			return fmt.Errorf("removing cgroups: %w", err)
		}
		send(syscall.SIGKILL, c.processes()...)
		if c.thaw(); time.Since(began) > time.Second {
			c.freeFromMounts()
		}
		for _, dir := range slices.Backward(c.tree()) {
			err = os.Remove(dir)
		}
	}
	return nil
}

func write(path, text string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString(text)
	return errors.Join(err, file.Close())
}

func readPIDs(path string) (pids []int) {
	text, _ := os.ReadFile(path) // what has gone has none
	for _, word := range strings.Fields(string(text)) {
		var pid int
		if _, err := fmt.Sscan(word, &pid); err == nil && pid > 0 {
			pids = append(pids, pid)
		}
	}
	return pids
}

func children(pid int) (pids []int) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid)) // the pattern is valid
	for _, list := range lists {
		pids = append(pids, readPIDs(list)...)
	}
	return pids
}

func send(signal syscall.Signal, pids ...int) {
	for _, pid := range pids {
		_ = syscall.Kill(pid, signal) // it may have ended
	}
}

// commandLine is empty for a process that is exiting.
func commandLine(pid int) string {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return strings.ReplaceAll(string(text), "\x00", " ")
}
