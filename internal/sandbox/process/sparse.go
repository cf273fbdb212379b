package process

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/sandbox/process/fds"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// The data of a sparse or large file is usually copied by ServeTemporaryFill, which stops nobody.
//
// It takes two tries if some sandbox has copied up only the file's attributes, as does the first change to a file that is larger
// than its thread's RLIMIT_FSIZE. ServeCopyUp calls the first off and has the file prepared, since that needs the lock that the copying
// thread holds. The thread then starts again, and ServeFill copies the data while it waits. Whatever goes wrong, the
// thread is left to make an ordinary copy.

// A Filler copies up only the data of a sparse file, which is given by a descriptor on the overlay. See disk.Disk.
type Filler interface {
	IsPrepared(file int) bool
	HasTemporary(thread int) bool
	PrepareFill(file int) error
	Fill(ctx context.Context, file int, data snapshot.Blob) error
	FillTemporary(ctx context.Context, thread int, path, original string, data snapshot.Blob) error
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
	if !s.disk.Load().Filler.IsPrepared(int(file.Fd())) {
		return false
	}
	return s.fillFor(tid, func(ctx context.Context) error { return s.disk.Load().Filler.Fill(ctx, int(file.Fd()), data) }) == nil
}

// ServeTemporaryFill copies the data that a thread has passed over, and returns what its call is to fail with.
// After EINTR its stub makes the call again, and it then copies the data in another way.
func ServeTemporaryFill(tid int, ino uint64, original string, data snapshot.Blob) unix.Errno {
	namespace, _ := namespaceOf(tid)
	found, ok := sandboxes.Load(namespace)
	if !ok || found.(*Sandbox).disk.Load() == nil {
		return unix.EINTR
	}
	s := found.(*Sandbox)
	var path string
	if file := s.fileBeingCopied(tid, ino); file != nil {
		path, _ = os.Readlink("/proc/self/fd/" + strconv.Itoa(int(file.Fd()))) // it is only a hint
		path = s.disk.Load().pathOf(path)
		_ = file.Close()
	}
	switch err := s.fillFor(tid, func(ctx context.Context) error {
		return s.disk.Load().Filler.FillTemporary(ctx, tid, path, original, data)
	}); {
	case err == nil:
		return 0
	case errors.Is(err, unix.ENOSPC):
		return unix.ENOSPC
	default:
		return unix.EINTR
	}
}

// fillFor calls fill for a thread that waits for it, until that is killed.
func (s *Sandbox) fillFor(tid int, fill func(context.Context) error) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go cancelWhenKilled(ctx, cancel, tid)
	s.filling.Store(tid, ctx)
	defer time.AfterFunc(freezeTimeout/2, func() { s.filling.CompareAndDelete(tid, ctx) })
	if s.disk.Load().Copying != nil {
		defer s.disk.Load().Copying()()
	}
	select {
	case s.fills <- struct{}{}:
		defer func() { <-s.fills }()
	case <-ctx.Done():
		return ctx.Err()
	}
	err := fill(budget.WithCopyRoom(ctx, fillRoom{ctx, s, tid}))
	if err != nil && !errors.Is(err, unix.ENOSPC) && !errors.Is(err, errGaveWay) && ctx.Err() == nil {
		slog.Warn("a sparse or large file is left to be copied whole", "thread", tid, "error", err)
	}
	return err
}

var errFilling = errors.New("its file is being filled")

// awaitsFill reports whether a thread may not have been able to stop yet, as it cannot while its file is being filled.
func (s *Sandbox) awaitsFill(tid int) bool {
	_, ok := s.filling.Load(tid)
	return ok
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
	var fs unix.Statfs_t
	fits := unix.Fstatfs(int(file.Fd()), &fs) == nil && fs.Bavail*uint64(fs.Bsize) > up.Size+up.Size/64
	if !fits || s.disk.Load().Filler.IsPrepared(int(file.Fd())) {
		_ = file.Close()
		return nil
	}
	return file
}

// prepareFill needs the sandbox to be stopped, so that nobody is copying the file.
func (s *Sandbox) prepareFill(file *os.File) bool {
	return s.disk.Load().Filler.PrepareFill(int(file.Fd())) == nil && s.disk.Load().Filler.IsPrepared(int(file.Fd()))
}

// fileBeingCopied finds the file by the arguments of the thread's call, or returns nil.
func (s *Sandbox) fileBeingCopied(tid int, ino uint64) *os.File {
	if s.disk.Load() == nil {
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
	o := observe(tid)
	if !o.blocked {
		return nil
	}
	for _, name := range namesIn(o.call) {
		if path, ok := name.path(tid); ok {
			if file := s.openInherited(path, ino); file != nil {
				return file
			}
		}
	}
	return nil
}

// openInherited returns nil unless the path leads to the file with that number in the lower tree.
func (s *Sandbox) openInherited(path string, ino uint64) *os.File {
	root, err := tracee.Open(s.init, "root", unix.O_PATH)
	if err != nil {
		return nil
	}
	defer unix.Close(root)
	how := &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT}
	fd, err := tracee.OpenConfined(root, path, how)
	if err != nil {
		return nil
	}
	file := os.NewFile(uintptr(fd), path)
	var st unix.Stat_t
	if !fds.IsOnOverlay("/proc/self/fd/"+strconv.Itoa(fd)) || unix.Fstat(fd, &st) != nil || st.Ino == ino || snapshot.TreeInode(st.Ino) != ino {
		_ = file.Close() // an inherited file's number has high bits
		return nil
	}
	return file
}

// A fileName is a directory's descriptor and the address of a path from there, or a file's own descriptor and zero.
type fileName struct {
	fd      int32
	address uint64
}

// namesIn returns the names that a call may have for a file that it copies up.
func namesIn(c call) []fileName {
	switch a := c.args; c.nr {
	case unix.SYS_FCHMOD, unix.SYS_FCHOWN, unix.SYS_FSETXATTR, unix.SYS_FREMOVEXATTR:
		return []fileName{{int32(a[0]), 0}}
	case unix.SYS_OPENAT, unix.SYS_OPENAT2, unix.SYS_FCHMODAT, unix.SYS_FCHMODAT2, unix.SYS_FCHOWNAT, unix.SYS_FUTIMESAT,
		unix.SYS_UTIMENSAT, unix.SYS_LINKAT, unix.SYS_UNLINKAT:
		return []fileName{{int32(a[0]), a[1]}}
	case unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2:
		return []fileName{{int32(a[0]), a[1]}, {int32(a[2]), a[3]}}
	case unix.SYS_RENAME:
		return []fileName{{unix.AT_FDCWD, a[0]}, {unix.AT_FDCWD, a[1]}}
	default:
		return []fileName{{unix.AT_FDCWD, a[0]}}
	}
}

// ownDescriptor matches the paths that only their own thread could follow.
var ownDescriptor = regexp.MustCompile(`^/(?:dev|proc/self|proc/thread-self)/(fd/\d+)$`)

// path returns where a blocked thread's name leads, from the sandbox's root.
func (n fileName) path(tid int) (string, bool) {
	directory, address := n.fd, n.address
	link := "fd/" + strconv.Itoa(int(directory))
	if address == 0 {
		path, err := tracee.Readlink(tid, link)
		return path, err == nil
	}
	// The name may end just before an unmapped page.
	name := make([]byte, pageSize-address%pageSize)
	if tracee.ReadMemory(tid, address, name) != nil {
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
	if own := ownDescriptor.FindSubmatch(name); own != nil {
		link, name = string(own[1]), nil
	} else if bytes.HasPrefix(name, []byte("/")) {
		link = "root"
	} else if directory == unix.AT_FDCWD {
		link = "cwd"
	}
	base, err := tracee.Readlink(tid, link)
	return strings.TrimSuffix(base+"/"+string(name), "/"), err == nil
}
