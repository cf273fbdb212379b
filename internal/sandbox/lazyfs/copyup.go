package lazyfs

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Overlayfs does not announce that it copies a file up. But it asks the original where its data begins, and for its
// extended attributes, and the kernel caches neither answer.

// A CopyUp is a thread that is copying the contents of a file with that inode number. One copy may be reported twice.
type CopyUp struct {
	TID  int
	Ino  uint64
	Size uint64 // without holes
}

// Unreported, as the sixth argument of a call that takes fewer, says that its copy-up need not be reported.
const Unreported = 0x756e7265706f7274

// Verdict is the answer to a CopyUp on the wire.
type Verdict struct {
	Token uint64
	Errno unix.Errno
}

// OnCopyUp makes each copy-up wait until handle has called answer. An errno other than zero fails the thread's call,
// unless the file's attributes had been copied up before. Each handle has a goroutine of its own.
func (c *Client) OnCopyUp(handle func(tid int, ino, size uint64, answer func(unix.Errno))) {
	c.onCopyUp.Store(&handle)
}

func (c *Client) copyUp(e Errand) {
	answer := func(errno unix.Errno) {
		c.rpc.Go("Control.Judged", Verdict{e.Token, errno}, &struct{}{}, nil) // fails only if the server is gone
	}
	if handle := c.onCopyUp.Load(); handle != nil {
		(*handle)(e.CopyUp.TID, e.CopyUp.Ino, e.CopyUp.Size, answer)
	} else {
		answer(0)
	}
}

func (c *controller) Judged(v Verdict, _ *struct{}) error {
	if verdict, ok := c.verdicts.LoadAndDelete(v.Token); ok {
		verdict.(chan unix.Errno) <- v.Errno
	}
	return nil
}

// beginCopy answers the first seek of a copy-up. Overlayfs would ask again at each megabyte, and wait for us each time,
// but after any error it copies on without looking for holes. So that is what it gets for a file that has none.
func (fs *filesystem) beginCopy(req *fuse.InHeader) fuse.Status {
	var dense bool
	if status := fs.announceCopyUp(req); !status.Ok() {
		return status
	}
	status := fs.serve(req, func(_ context.Context, n *node, e *snapshot.Entry) error {
		dense = e.Data.DataBytes() == e.Data.Size()
		fs.expectRun(n, e.Data)
		return nil
	})
	if status.Ok() && dense {
		return fuse.EINVAL
	}
	return status
}

// announceCopyUp returns the client's verdict on the copy-up that req is part of.
func (fs *filesystem) announceCopyUp(req *fuse.InHeader) fuse.Status {
	var ino, size uint64
	status := fs.serve(req, func(_ context.Context, _ *node, e *snapshot.Entry) error {
		if e.Mode&unix.S_IFMT == unix.S_IFREG {
			ino, size = e.Ino, uint64(e.Data.DataBytes())
		}
		return nil
	})
	if ino == 0 {
		return status
	}
	token, verdict := fs.lastToken.Add(1), make(chan unix.Errno, 1)
	fs.verdicts.Store(token, verdict)
	defer fs.verdicts.Delete(token)
	fs.errands <- Errand{CopyUp: &CopyUp{TID: int(req.Pid), Ino: ino, Size: size}, Token: token}
	for {
		select {
		case errno := <-verdict:
			return fuse.Status(errno)
		case <-time.After(100 * time.Millisecond):
			// The client may be waiting for an exec, which waits for this thread to die.
			if dying(req.Pid) {
				return fuse.EIO
			}
		}
	}
}

var copyingCalls = []int{unix.SYS_OPEN, unix.SYS_OPENAT, unix.SYS_OPENAT2, unix.SYS_CREAT, unix.SYS_TRUNCATE}

// copiesContents reports whether a thread that awaits our answer is in a call that copies more than attributes up.
func copiesContents(thread uint32) bool {
	for pause := 10 * time.Microsecond; ; pause = min(2*pause, 10*time.Millisecond) {
		text, err := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", thread))
		if err != nil {
			return false // it is dead, or outside our pid namespace
		}
		var nr int
		var args [6]uint64
		if n, _ := fmt.Sscan(string(text), &nr, &args[0], &args[1], &args[2], &args[3], &args[4], &args[5]); n > 0 {
			return slices.Contains(copyingCalls, nr) && args[5] != Unreported
		}
		// It has not gone to sleep yet. time.Sleep would take a millisecond.
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(pause))), nil)
	}
}
