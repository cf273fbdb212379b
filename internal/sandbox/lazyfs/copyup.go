package lazyfs

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Overlayfs does not announce that it copies a file up. But it asks the original where its data begins, and for its
// extended attributes, and the kernel caches neither answer. The seek holds a lock that all sandboxes share, so an ordinary copy
// is announced only at the listing, which follows its data. A file whose attributes are up already, which we call bare, has no listing.
// See watch.go for the copies that make neither request.

// A CopyUp is a thread that is copying the contents of a file with that inode number. One copy may be reported several times.
type CopyUp struct {
	TID  int
	Ino  uint64
	Size uint64 // without holes
	// Sparse says that the client should copy the file, for its holes or its thread's limit. If the copy is allowed
	// to go on, a Fill will follow for any data.
	Sparse bool
	// Restarts is how often the thread has begun this copy before, and was stopped or got a signal.
	Restarts int
	// Seeking says that the thread holds the lock of the original, which all sandboxes of the host share.
	Seeking bool
}

// A Fill offers the client to copy the data of a sparse or bare file itself, while the thread that is copying it up waits.
type Fill struct {
	TID  int
	Ino  uint64
	Data []byte // a snapshot.Blob
	// Original, if set, is the file's name in the mounts. The thread has then passed over the data, and holds no lock of ours.
	Original string
}

// isWorthFilling picks files that are mostly holes, or large. One with several names has its copy in overlayfs's index.
func isWorthFilling(e *snapshot.Entry) bool {
	size, data := e.Data.Size(), e.Data.DataBytes()
	return e.Nlink <= 1 && (snapshot.IsMostlyHoles(size, data) || snapshot.IsWorthCloning(size, data))
}

func needsFill(req *fuse.InHeader, e *snapshot.Entry) bool {
	return isWorthFilling(e) || isOverLimit(req, e)
}

// isOverLimit reports whether a file is larger than a thread may make one. Overlayfs would hold the copy against it.
func isOverLimit(req *fuse.InHeader, e *snapshot.Entry) bool {
	limits, _ := readProc(req.Pid, "limits", make([]byte, 256)) // then there is none; ours is the second
	_, rest, _ := strings.Cut(limits, "Max file size")
	var most int64
	_, err := fmt.Sscan(rest, &most) // it is mostly "unlimited"
	return err == nil && e.Data.Size() > most
}

// announceOverLimit is for a copy of attributes alone, which still gives the new file its size.
func (fs *filesystem) announceOverLimit(req *fuse.InHeader) fuse.Status {
	var over bool
	status := fs.serve(req, func(_ context.Context, _ *node, e *snapshot.Entry) error {
		over = e.Data.Size() > 0 && !fs.isClient(req.Pid) && isOverLimit(req, e)
		return nil
	})
	if !over {
		return status
	}
	return fs.announceCopyUp(req, CopyUp{Sparse: true})
}

// OnFill has fill deal with each Fill. If it returns true, the thread copies no data.
func (c *Client) OnFill(fill func(tid int, ino uint64, data snapshot.Blob) bool) {
	c.onFill.Store(&fill)
}

func (c *Client) fill(e Upcall) {
	var data snapshot.Blob
	if e.Fill.Original != "" {
		c.fillTemporary(e)
		return
	}
	c.holding.Add(1)
	defer c.holding.Add(-1)
	if fill := c.onFill.Load(); fill != nil && data.Unmarshal(e.Fill.Data) == nil && (*fill)(e.Fill.TID, e.Fill.Ino, data) {
		c.judge(e, unix.ENXIO)
	} else {
		c.judge(e, 0)
	}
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
func (c *Client) OnCopyUp(handle func(up CopyUp, answer func(unix.Errno))) {
	c.onCopyUp.Store(&handle)
}

func (c *Client) copyUp(e Upcall) {
	var holding atomic.Int64
	if e.CopyUp.Seeking {
		holding.Store(1)
		c.holding.Add(1)
	}
	answer := func(errno unix.Errno) {
		c.holding.Add(-holding.Swap(0))
		c.rpc.Go("Control.Judged", Verdict{e.Token, errno}, &struct{}{}, nil) // fails only if the server is gone
	}
	if handle := c.onCopyUp.Load(); handle != nil {
		(*handle)(*e.CopyUp, answer)
	} else {
		answer(0)
	}
}

// AnnounceFirstTries has every copy announced as it begins, from now on, and not only one that keeps starting again.
func (c *Client) AnnounceFirstTries() {
	_ = c.rpc.Call("Control.AnnounceFirstTries", struct{}{}, &struct{}{}) // fails only if the server is gone
}

func (c *controller) AnnounceFirstTries(struct{}, *struct{}) error {
	c.announcesAll.Store(true)
	return nil
}

// HoldsAFile reports whether a thread waits for a handler while it has the lock of an original, which all sandboxes share.
func (c *Client) HoldsAFile() bool { return c.holding.Load() > 0 }

func (c *controller) Judged(v Verdict, _ *struct{}) error {
	if verdict, ok := c.verdicts.LoadAndDelete(v.Token); ok {
		verdict.(chan unix.Errno) <- v.Errno
	}
	return nil
}

// copyPiece is how much overlayfs copies after each seek.
const copyPiece = 1 << 20

// isDense reports whether a file's holes are too few to be worth a seek.
func isDense(e *snapshot.Entry) bool {
	return e.Data.Size()-e.Data.DataBytes() < min(copyPiece, e.Data.DataBytes())
}

// seekForCopy is called for a seek to a file's first data. It returns OK if the seek is to get its usual answer.
//
// Overlayfs seeks before each piece that it copies, and the kernel locks the original for each seek, so the copies of
// siblings would take turns. Once a seek has failed, overlayfs copies the rest without seeking.
func (fs *filesystem) seekForCopy(req *fuse.InHeader) fuse.Status {
	c := callOf(req.Pid)
	if !slices.Contains(copyingCalls, c.nr) {
		return fuse.OK
	}
	if c.copiesContents() {
		if status := fs.beginCopy(req); !status.Ok() {
			return status
		}
	}
	var dense bool
	status := fs.serve(req, func(_ context.Context, _ *node, e *snapshot.Entry) error {
		dense = isDense(e)
		return nil
	})
	if status.Ok() && dense {
		return fuse.EINVAL
	}
	return status
}

// leastRestarts is how often a thread begins an ordinary copy again before the client hears of that.
const leastRestarts = 2

// A try is a thread's at copying a node's data.
type try struct {
	thread uint32
	node   uint64
}

// noteTry is called as a thread begins to copy a file's data. It reports whether any sandbox may have that file bare.
func (fs *filesystem) noteTry(req *fuse.InHeader) (bare bool, restarts int) {
	const mostTries = 4096 // those of bare files and of killed threads are never ended
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if len(fs.tries) == mostTries {
		clear(fs.tries)
	}
	restarts = fs.tries[try{req.Pid, req.NodeId}]
	fs.tries[try{req.Pid, req.NodeId}]++
	n := fs.nodes[req.NodeId]
	return n != nil && n.bare, restarts
}

// beginCopy is called for the first seek of a copy-up.
func (fs *filesystem) beginCopy(req *fuse.InHeader) fuse.Status {
	var fill *Fill
	var sparse, skips bool
	bare, restarts := fs.noteTry(req)
	status := fs.serve(req, func(_ context.Context, _ *node, e *snapshot.Entry) error {
		skips = restarts == 0 && fs.maySkipData(req, e)
		// Overlayfs, unlike the client, changes the mtime of a bare file as it copies the data.
		if sparse = needsFill(req, e); sparse || bare || skips {
			fill = &Fill{TID: int(req.Pid), Ino: e.Ino, Data: e.Data.Marshal()}
		}
		return nil
	})
	if status.Ok() && skips && fs.await(Upcall{Skip: int(req.Pid)}) == unix.ENXIO {
		fs.noteSkipped(req)
		return fuse.Status(unix.ENXIO)
	}
	if status.Ok() && (fill != nil || restarts >= leastRestarts || fs.announcesAll.Load()) {
		status = fs.announceCopyUp(req, CopyUp{Sparse: sparse, Seeking: true, Restarts: restarts})
	}
	// Even a thread that has been killed must wait: its lock keeps other writers away from the client's copy.
	if status.Ok() && fill != nil {
		status = fuse.Status(fs.await(Upcall{Fill: fill}))
		// Readers may have come meanwhile, and overlayfs asks nothing more. After a refusal it would copy the holes too.
		if !status.Ok() && fs.announceCopyUp(req, CopyUp{Seeking: true}) == fuse.EINTR {
			status = fuse.EINTR
		}
	}
	if !status.Ok() {
		return status
	}
	return fs.serve(req, func(_ context.Context, n *node, e *snapshot.Entry) error {
		fs.expectRun(n, e.Data)
		return nil
	})
}

// announceCopyUp returns the client's verdict on the copy-up that req is part of. It fills in the rest of up.
func (fs *filesystem) announceCopyUp(req *fuse.InHeader, up CopyUp) fuse.Status {
	up.TID = int(req.Pid)
	status := fs.serve(req, func(_ context.Context, _ *node, e *snapshot.Entry) error {
		if e.Mode&unix.S_IFMT == unix.S_IFREG {
			up.Ino, up.Size = e.Ino, uint64(e.Data.DataBytes())
		}
		return nil
	})
	if up.Ino == 0 {
		return status
	}
	token, verdict := fs.lastToken.Add(1), make(chan unix.Errno, 1)
	fs.verdicts.Store(token, verdict)
	defer fs.verdicts.Delete(token)
	fs.upcalls <- Upcall{CopyUp: &up, Token: token}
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

var listingCalls = []int{unix.SYS_LISTXATTR, unix.SYS_LLISTXATTR, unix.SYS_FLISTXATTR, unix.SYS_LISTXATTRAT}

// A call is the system call that a thread is in. Its number is -1 if that cannot be known.
type call struct {
	nr   int
	args [6]uint64
}

// copiesUp reports whether it is one of the usual calls that copy a file or its directories up.
func (c call) copiesUp() bool {
	others := []int{
		unix.SYS_LINK, unix.SYS_LINKAT, unix.SYS_RENAME, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, unix.SYS_UNLINK, unix.SYS_UNLINKAT,
		unix.SYS_MKDIR, unix.SYS_MKDIRAT, unix.SYS_CHMOD, unix.SYS_FCHMODAT, unix.SYS_FCHOWNAT, unix.SYS_UTIMENSAT,
	}
	return slices.Contains(copyingCalls, c.nr) || slices.Contains(others, c.nr)
}

// copiesContents reports whether it copies more than attributes up.
func (c call) copiesContents() bool {
	return slices.Contains(copyingCalls, c.nr) && c.args[5] != Unreported
}

// callOf returns the call of a thread that awaits our answer.
func callOf(thread uint32) call {
	for pause := 10 * time.Microsecond; ; pause = min(2*pause, 10*time.Millisecond) {
		text, err := readProc(thread, "syscall", make([]byte, 256))
		if err != nil {
			return call{nr: -1} // it is dead, or outside our pid namespace
		}
		number, args, _ := strings.Cut(text, " ")
		if nr, err := strconv.Atoi(number); err == nil {
			c := call{nr: nr}
			for i, arg := range strings.SplitN(args, " ", len(c.args)+1) {
				if i < len(c.args) {
					c.args[i], _ = strconv.ParseUint(arg, 0, 64) // outside a call there are none
				}
			}
			return c
		}
		// It has not gone to sleep yet. time.Sleep would take a millisecond.
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(pause))), nil)
	}
}

// readProc returns the start of one of a thread's files. It makes three system calls, where os.ReadFile makes ten.
func readProc(thread uint32, name string, buf []byte) (string, error) {
	fd, err := unix.Open("/proc/"+strconv.Itoa(int(thread))+"/"+name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", err
	}
	defer unix.Close(fd)
	n, err := unix.Read(fd, buf)
	return string(buf[:max(n, 0)]), err
}
