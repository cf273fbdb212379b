package process

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// The first write to a sparse file takes two tries. ServeCopyUp calls the first off and has the file prepared, since
// that needs the lock that the copying thread holds. The thread then starts again, and ServeFill copies the data
// while it waits. Whatever goes wrong, the thread is left to make an ordinary copy.

// A Filler copies up only the data of a sparse file, which is given by a descriptor on the overlay. See disk.Disk.
type Filler interface {
	IsPrepared(file int) bool
	PrepareFill(file int) error
	Fill(ctx context.Context, file int, data snapshot.Blob) error
}

// ServeFill reports whether it has copied the data of the file that a thread is copying up.
func ServeFill(tid int, ino uint64, data snapshot.Blob) bool {
	namespace, _ := namespaceOf(tid)
	found, ok := sandboxes.Load(namespace)
	if !ok {
		return false
	}
	s := found.(*Sandbox)
	file := s.fileBeingCopied(tid, ino)
	if file == nil {
		return false
	}
	defer file.Close()
	if !s.disk.Filler.IsPrepared(int(file.Fd())) {
		return false
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go cancelWhenKilled(ctx, cancel, tid)
	err := s.disk.Filler.Fill(ctx, int(file.Fd()), data)
	if err != nil && !errors.Is(err, unix.ENOSPC) && ctx.Err() == nil {
		slog.Warn("a sparse file is copied up with its holes", "thread", tid, "error", err)
	}
	return err == nil
}

func cancelWhenKilled(ctx context.Context, cancel func(), tid int) {
	defer cancel()
	for ticks := time.Tick(100 * time.Millisecond); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		status, err := tracee.ReadFields(tid, "status")
		if err != nil || status.Uint("SigPnd", 16)&(1<<(unix.SIGKILL-1)) != 0 {
			return
		}
	}
}

// unpreparedFile returns the sparse file that a thread is copying up, if that is worth preparing and has not been.
func (s *Sandbox) unpreparedFile(up CopyUp) *os.File {
	file := s.fileBeingCopied(up.TID, up.Ino)
	if file == nil {
		return nil
	}
	// An ordinary copy that runs out of room leaves no trace, but one into a prepared file changes its mtime.
	var disk unix.Statfs_t
	fits := unix.Fstatfs(int(file.Fd()), &disk) == nil && disk.Bavail*uint64(disk.Bsize) > up.Size+up.Size/64
	if !fits || s.disk.Filler.IsPrepared(int(file.Fd())) {
		_ = file.Close()
		return nil
	}
	return file
}

// prepareFill needs the sandbox to be stopped, so that nobody is copying the file.
func (s *Sandbox) prepareFill(file *os.File) bool {
	return s.disk.Filler.PrepareFill(int(file.Fd())) == nil && s.disk.Filler.IsPrepared(int(file.Fd()))
}

// fileBeingCopied finds the file by the arguments of the thread's call, or returns nil.
func (s *Sandbox) fileBeingCopied(tid int, ino uint64) *os.File {
	if s.disk == nil {
		return nil
	}
	// The thread has just looked the path up, so this takes no time. But if the path has been changed since, a
	// lookup might wait for a lock whose holder waits for the thread, and so for us.
	const patience = time.Second
	found := make(chan *os.File, 1)
	go func() { found <- s.lookUpCopied(tid, ino) }()
	select {
	case file := <-found:
		return file
	case <-time.After(patience):
		go func() { _ = (<-found).Close() }()
		return nil
	}
}

func (s *Sandbox) lookUpCopied(tid int, ino uint64) *os.File {
	path, ok := pathOfCall(tid)
	if !ok {
		return nil
	}
	root, err := tracee.Open(s.init, "root", unix.O_PATH)
	if err != nil {
		return nil
	}
	defer unix.Close(root)
	how := &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT}
	fd, err := unix.Openat2(root, path, how)
	if err != nil {
		return nil
	}
	file := os.NewFile(uintptr(fd), path)
	var st unix.Stat_t
	if !isOnDisk("/proc/self/fd/"+strconv.Itoa(fd)) || unix.Fstat(fd, &st) != nil || st.Ino == ino || snapshot.TreeInode(st.Ino) != ino {
		_ = file.Close() // an inherited file's number has high bits
		return nil
	}
	return file
}

// pathOfCall returns the path, from the sandbox's root, that a blocked thread has asked to open or truncate.
func pathOfCall(tid int) (string, bool) {
	o := observe(tid)
	directory, address := int32(unix.AT_FDCWD), o.call.args[0]
	if o.call.nr == unix.SYS_OPENAT || o.call.nr == unix.SYS_OPENAT2 {
		directory, address = int32(o.call.args[0]), o.call.args[1]
	}
	// The name may end just before an unmapped page.
	name := make([]byte, pageSize-address%pageSize)
	if !o.blocked || tracee.ReadMemory(tid, address, name) != nil {
		return "", false
	}
	if bytes.IndexByte(name, 0) < 0 {
		more := make([]byte, pageSize)
		if tracee.ReadMemory(tid, address+uint64(len(name)), more) != nil {
			return "", false
		}
		name = append(name, more...)
	}
	name, _, _ = bytes.Cut(name, []byte{0})
	link := "fd/" + strconv.Itoa(int(directory))
	if bytes.HasPrefix(name, []byte("/")) {
		link = "root"
	} else if directory == unix.AT_FDCWD {
		link = "cwd"
	}
	base, err := tracee.Readlink(tid, link)
	return base + "/" + string(name), err == nil
}
