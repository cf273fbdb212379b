package lazyfs

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A first write that copies no data to a bare file neither seeks nor lists. But every copy-up begins by asking for the
// original's attributes. So the kernel may not cache those of a file that is watched, and GetAttr hears of such a thread.
//
// Every stat of a watched file, in any sandbox, is then a request. So only the latest mostWatched bare files are,
// and only until the disks that have them bare are closed (unwatch.go).
const mostWatched = 4096

// attrValidLocked is for how many seconds the kernel may cache a node's attributes.
func (fs *filesystem) attrValidLocked(id uint64) uint64 {
	if fs.watched[id] != nil {
		return 0
	}
	return forever
}

func (fs *filesystem) attrValid(id uint64) uint64 {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.attrValidLocked(id)
}

// noteBareCopy is called as a thread in that call copies a file's attributes up.
func (fs *filesystem) noteBareCopy(req *fuse.InHeader, c call) fuse.Status {
	// The client sets a file's times only so that its data can be copied next: see Fill.
	if slices.Contains(copyingCalls, c.nr) || c.nr == unix.SYS_UTIMENSAT && fs.isClient(req.Pid) {
		return fuse.OK
	}
	status := fs.serve(req, func(_ context.Context, _ *node, e *snapshot.Entry) error {
		if e.Mode&unix.S_IFMT == unix.S_IFREG {
			fs.watch(req.NodeId, fs.overlayOf(req.Pid))
		}
		return nil
	})
	if !status.Ok() {
		return status
	}
	return fs.announceOverLimit(req)
}

func (fs *filesystem) watch(id, overlay uint64) {
	fs.mu.Lock()
	if fs.watched[id] == nil {
		fs.watched[id] = overlays{}
	} else {
		fs.bare = slices.DeleteFunc(fs.bare, func(other uint64) bool { return other == id })
	}
	fs.watched[id][overlay], fs.bare = monotonicNow(), append(fs.bare, id)
	if len(fs.bare) > mostWatched {
		delete(fs.watched, fs.bare[0])
		fs.bare = fs.bare[1:]
	}
	fs.mu.Unlock()
	// With no offset this takes no lock of the inode, and has the kernel ignore answers that are on their way.
	fs.kernel.InodeNotify(id, -1, 0)
}

// announceOpen announces a request for the attributes of a watched file, if that is part of a first write.
func (fs *filesystem) announceOpen(req *fuse.InHeader) fuse.Status {
	c := callOf(req.Pid)
	if !c.copiesContents() {
		return fuse.OK
	}
	flags := c.openFlags(int(req.Pid))
	if mode := flags & unix.O_ACCMODE; mode != unix.O_WRONLY && mode != unix.O_RDWR && flags&unix.O_TRUNC == 0 {
		return fuse.OK
	}
	var up CopyUp
	status := fs.serve(req, func(_ context.Context, _ *node, e *snapshot.Entry) error {
		up.Sparse = flags&unix.O_TRUNC == 0 && needsFill(req, e)
		return nil
	})
	if !status.Ok() {
		return status
	}
	return fs.announceCopyUp(req, up)
}

// openFlags returns the flags with which one of copyingCalls opens its file.
func (c call) openFlags(thread int) uint64 {
	switch c.nr {
	case unix.SYS_OPEN:
		return c.args[1]
	case unix.SYS_OPENAT:
		return c.args[2]
	case unix.SYS_CREAT:
		return unix.O_WRONLY | unix.O_TRUNC
	case unix.SYS_OPENAT2:
		var flags [8]byte // the first field of open_how
		ours := unix.Iovec{Base: &flags[0], Len: 8}
		if _, err := unix.ProcessVMReadv(thread, []unix.Iovec{ours}, []unix.RemoteIovec{{Base: uintptr(c.args[2]), Len: 8}}, 0); err != nil {
			return unix.O_RDONLY
		}
		return binary.NativeEndian.Uint64(flags[:])
	}
	return unix.O_WRONLY
}
