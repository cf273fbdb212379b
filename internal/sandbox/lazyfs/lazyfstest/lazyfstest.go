// Package lazyfstest runs a real lazyfs for tests, with its server in a second process.
package lazyfstest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/lazyfs"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/pack"
)

const (
	privateVariable = "LAZYFSTEST_PRIVATE"
	serverVariable  = "LAZYFSTEST_SERVE"
)

// Env is a running lazyfs, and the storage behind it.
type Env struct {
	Dir     string // holds all of it
	Store   blob.Store
	Scratch *pack.Scratch
	// Sink takes chunks that can be read at once, and until the test ends.
	Sink   pack.Sink
	Chunks *cache.Cache
	Files  *lazyfs.Client
	// ServerPID is the server's process.
	ServerPID int
}

// Main must be called from TestMain, and does not return. It runs the tests in
// a mount namespace of their own.
func Main(m interface{ Run() int }) {
	var err error
	switch {
	case os.Getenv(serverVariable) != "":
		err = serve(os.Getenv(serverVariable))
	case os.Getenv(privateVariable) != "":
		os.Exit(m.Run())
	default:
		runtime.LockOSThread() // Pdeathsig is tied to the thread
		cmd := self(privateVariable + "=1")
		cmd.Args, cmd.Stdin = os.Args, os.Stdin
		cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS, Pdeathsig: unix.SIGKILL}
		err = cmd.Run()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "lazyfstest:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

func self(variable string) *exec.Cmd {
	cmd := exec.Command("/proc/self/exe")
	cmd.Env = append(os.Environ(), variable)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	return cmd
}

// Start returns an Env that ends with the test.
func Start(t testing.TB) *Env {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal("lazyfstest:", err)
		}
	}
	if os.Getenv(privateVariable) == "" {
		must(errors.New("TestMain must call lazyfstest.Main"))
	}
	env := &Env{Dir: t.TempDir()}
	var err error
	env.Scratch, err = pack.OpenScratch(filepath.Join(env.Dir, "scratch"))
	must(err)
	writer := env.Scratch.NewWriter()
	t.Cleanup(func() { must(writer.Close()) })
	env.Sink = writer
	env.Store, env.Chunks, err = openStorage(env.Dir, env.Scratch)
	must(err)

	mounts := filepath.Join(env.Dir, "mounts")
	devices, err := lazyfs.Mount(mounts)
	must(err)
	t.Cleanup(func() { must(lazyfs.Unmount(mounts, devices)) })
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	must(err)
	must(unix.SetNonblock(pair[0], true)) // so that Close interrupts a read
	ours, theirs := os.NewFile(uintptr(pair[0]), "control"), os.NewFile(uintptr(pair[1]), "control")
	server := self(serverVariable + "=" + env.Dir)
	server.Args = append(server.Args, strconv.Itoa(len(devices)))
	server.ExtraFiles = append([]*os.File{theirs}, devices...)
	must(server.Start())
	must(theirs.Close())
	env.ServerPID = server.Process.Pid
	exited := make(chan error, 1)
	go func() {
		err := server.Wait()
		// With no warden to kill them, readers must fail instead of hanging.
		for _, device := range devices {
			_ = device.Close()
		}
		exited <- err
	}()
	env.Files = lazyfs.Dial(ours, mounts)
	t.Cleanup(func() {
		// The server may exit with a thread stuck in its own mount, from which a warden would free it.
		defer time.AfterFunc(10*time.Second, func() { _ = lazyfs.Abort(env.ServerPID) }).Stop()
		must(errors.Join(env.Files.Close(), <-exited))
	})
	return env
}

func openStorage(dir string, own *pack.Scratch) (blob.Store, *cache.Cache, error) {
	store, err := blob.Open(context.Background(), filepath.Join(dir, "store"))
	if err != nil {
		return nil, nil, err
	}
	chunks, err := cache.New(cache.Config{
		Dir:         filepath.Join(dir, "cache"),
		ScratchDir:  filepath.Join(dir, "scratch"),
		Scratch:     own,
		Store:       store,
		MaxBytes:    4 << 30,
		MemoryBytes: 64 << 20,
	})
	return store, chunks, err
}

// serve is the server's process. It ends when the test's does, however that goes.
func serve(dir string) error {
	_, chunks, err := openStorage(dir, nil)
	if err != nil {
		return err
	}
	count, err := strconv.Atoi(os.Args[1])
	if err != nil {
		return err
	}
	const control = 3
	devices := make([]*os.File, count)
	for i := range devices {
		devices[i] = os.NewFile(uintptr(control+1+i), "/dev/fuse")
	}
	return lazyfs.Serve(context.Background(), devices, os.NewFile(control, "control"), chunks)
}
