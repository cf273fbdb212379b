// Package jailtest starts real jails for tests, on a private copy-on-write view
// of this machine's root file system.
package jailtest

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
)

// Env is the environment of the commands that Run starts.
var Env = []string{"PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin", "HOME=/root"}

// Emulated reports whether this is a guest of `make stock`, which is many times slower than a real machine.
// It is off elsewhere, as the patience that it gives would hide hangs. Only `make stock` should turn it on. It gains no speed, so nothing
// was measured. See journal/stock-machines.md.
func Emulated() bool { return os.Getenv("FORKYARD_EMULATED") != "" }

// Patience returns how long to wait for what takes at most d on a real machine.
func Patience(d time.Duration) time.Duration {
	if Emulated() {
		return max(d, 5*time.Minute)
	}
	return d
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Ceiling returns a group of that many bytes, which is emptied and removed when the test ends.
func Ceiling(t testing.TB, bytes uint64) *cgroup.Group {
	t.Helper()
	own, err := cgroup.Own()
	check(t, err)
	group, err := own.Child("forkyard-test-" + rand.Text()[:10])
	check(t, err)
	t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
		defer cancel()
		check(t, errors.Join(group.Kill(ctx), group.Remove()))
	})
	check(t, errors.Join(group.SetCeiling(bytes), group.SetProcesses(4096)))
	return group
}

// Factory returns a factory that is closed when the test ends. notify may be nil.
func Factory(t testing.TB, notify func(listener int)) *jail.Factory {
	t.Helper()
	f, err := jail.NewFactory(t.Context(), jail.Config{Parent: Ceiling(t, 8<<30), Pool: 1, Notify: notify})
	check(t, err)
	t.Cleanup(func() { check(t, f.Close()) })
	return f
}

// A Disk is an overlay on this machine's root. Jails that share one see the same files.
type Disk struct {
	t     testing.TB
	mount int
	owner *jail.Owner // only on a kernel that cannot idmap an overlay
}

// NewDisk returns a disk that is dropped when the test ends.
func NewDisk(t testing.TB) *Disk {
	t.Helper()
	return &Disk{t: t, mount: overlay(t, nil)}
}

// overlay idmaps its layers by users, unless that is nil.
func overlay(t testing.TB, users *os.File) int {
	t.Helper()
	lower, err := unix.OpenTree(unix.AT_FDCWD, "/", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	check(t, err)
	defer unix.Close(lower)
	upper := mount(t, "tmpfs", nil)
	defer unix.Close(upper)
	check(t, errors.Join(unix.Mkdirat(upper, "upper", 0o755), unix.Mkdirat(upper, "work", 0o755)))
	if users != nil {
		attr := &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_IDMAP, Userns_fd: uint64(users.Fd())}
		check(t, errors.Join(unix.MountSetattr(lower, "", unix.AT_EMPTY_PATH, attr), unix.MountSetattr(upper, "", unix.AT_EMPTY_PATH, attr)))
	}
	attach(t, lower)
	attach(t, upper)
	dir := "/proc/self/fd/" + strconv.Itoa(upper)
	fd := mount(t, "overlay", [][2]string{
		{"lowerdir", "/proc/self/fd/" + strconv.Itoa(lower)}, {"upperdir", dir + "/upper"}, {"workdir", dir + "/work"}, {"xino", "on"},
	})
	t.Cleanup(func() { check(t, unix.Close(fd)) })
	attach(t, fd)
	return fd
}

// attach gives a detached mount a place, if the kernel cannot clone or layer it otherwise. That is so before Linux 6.15.
func attach(t testing.TB, mount int) {
	t.Helper()
	if clone, err := unix.OpenTree(mount, "", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_EMPTY_PATH); err == nil {
		check(t, unix.Close(clone))
		return
	}
	dir := t.TempDir()
	check(t, unix.MoveMount(mount, "", unix.AT_FDCWD, dir, unix.MOVE_MOUNT_F_EMPTY_PATH))
	t.Cleanup(func() { check(t, unix.Unmount(dir, unix.MNT_DETACH)) })
}

func mount(t testing.TB, kind string, options [][2]string) int {
	t.Helper()
	fs, err := unix.Fsopen(kind, unix.FSOPEN_CLOEXEC)
	check(t, err)
	defer unix.Close(fs)
	for _, o := range options {
		check(t, unix.FsconfigSetString(fs, o[0], o[1]))
	}
	check(t, unix.FsconfigCreate(fs))
	fd, err := unix.Fsmount(fs, unix.FSMOUNT_CLOEXEC, 0)
	check(t, err)
	return fd
}

// A Jail is a jail whose exits can be waited for.
type Jail struct {
	*jail.Jail

	mu    sync.Mutex
	exits map[int]chan unix.WaitStatus
}

// Start returns a jail with a factory and a disk of its own.
func Start(t testing.TB) *Jail {
	t.Helper()
	return StartOn(t, Factory(t, nil), NewDisk(t), jail.Options{})
}

// StartOn returns a jail on d that is closed when the test ends. It sets opts.Root and opts.OnExit.
func StartOn(t testing.TB, f *jail.Factory, d *Disk, opts jail.Options) *Jail {
	t.Helper()
	root, err := unix.OpenTree(d.mount, "", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_EMPTY_PATH)
	check(t, err)
	defer unix.Close(root)
	j := &Jail{exits: map[int]chan unix.WaitStatus{}}
	opts.Root, opts.Owner = root, d.owner
	opts.OnExit = func(pid int, status unix.WaitStatus, _ jail.Usage) {
		select {
		case j.exit(pid) <- status:
		default: // an earlier orphan had this pid
		}
	}
	j.Jail, err = f.Start(t.Context(), opts)
	if errors.Is(err, jail.ErrCannotMap) {
		owner, users, err := f.NewOwner(t.Context())
		check(t, err)
		defer users.Close()
		d.t.Cleanup(owner.Close)
		d.mount, d.owner = overlay(d.t, users), owner
		return StartOn(t, f, d, opts)
	}
	check(t, err)
	t.Cleanup(j.Close)
	return j
}

func (j *Jail) exit(pid int) chan unix.WaitStatus {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.exits[pid] == nil {
		j.exits[pid] = make(chan unix.WaitStatus, 1)
	}
	return j.exits[pid]
}

// Wait returns the status of a child of init, by its pid in the jail.
func (j *Jail) Wait(t testing.TB, pid int) unix.WaitStatus {
	t.Helper()
	select {
	case status := <-j.exit(pid):
		return status
	case <-time.After(time.Minute):
		t.Fatalf("process %d has not exited", pid)
		return 0
	}
}

// Run runs a bash script until it and its output end, and returns stdout and stderr as one.
func (j *Jail) Run(t testing.TB, script string) (string, unix.WaitStatus) {
	t.Helper()
	r, w, err := os.Pipe()
	check(t, err)
	defer r.Close()
	null, err := os.Open(os.DevNull)
	check(t, err)
	defer null.Close()
	check(t, w.Chmod(0o666))
	pid, err := j.Spawn(t.Context(), jail.Command{
		Argv: []string{"/bin/bash", "-c", script}, Env: Env, Files: [3]int{int(null.Fd()), int(w.Fd()), int(w.Fd())},
	})
	check(t, errors.Join(err, w.Close(), r.SetReadDeadline(time.Now().Add(time.Minute))))
	out, err := io.ReadAll(r)
	check(t, err)
	return string(out), j.Wait(t, pid)
}
