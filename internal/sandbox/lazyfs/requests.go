package lazyfs

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// The methods here implement fuse.RawFileSystem. What is left out answers
// ENOSYS, which the kernel remembers.

// Open is refused so that the kernel opens files by itself, and keeps their pages.
func (fs *filesystem) Open(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status {
	return fuse.ENOSYS
}

func (fs *filesystem) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }

func (fs *filesystem) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	*out = fuse.StatfsOut{Bsize: snapshot.PageSize, Frsize: snapshot.PageSize, NameLen: unix.NAME_MAX}
	return fuse.OK
}

func (fs *filesystem) Lookup(_ <-chan struct{}, req *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	fs.lookups.Add(1)
	switch {
	case req.NodeId == fuse.FUSE_ROOT_ID:
		if id, err := strconv.ParseUint(strings.TrimPrefix(name, pinPrefix), 10, 64); err == nil && strings.HasPrefix(name, pinPrefix) {
			return fs.lookupFile(*req, id, out)
		}
		return fs.lookupAttachment(name, out)
	case name == ".": // a file handle is being opened
		fs.pin(req.NodeId)
		return fs.lookupFile(*req, req.NodeId, out)
	case len(name) > unix.NAME_MAX:
		return fuse.Status(unix.ENAMETOOLONG)
	}
	status := fs.serveDir(req, func(ctx context.Context, n *node, c contents) (err error) {
		var entries []snapshot.Entry
		page := c.find(name)
		if page >= 0 {
			if entries, err = c.read(ctx, page); err != nil {
				return err
			}
		}
		return fs.whileOpen(n, func() {
			out.EntryValid = forever // with no node id, this is a cached "no"
			if !n.dir.searched {
				n.dir.searched = true
				n.dir.noteSearchLocked(name)
			}
			n.dir.noteNameLocked(name)
			if i, ok := findEntry(entries, name); ok {
				fs.fillEntryLocked(out, fs.showLocked(n.dir.owner, n.id, source{n.dir.listing, int32(page), int32(i)}, &entries[i]), &entries[i])
				if n.dir.size == 0 {
					n.dir.size = len(entries) * c.pageCount()
				}
				fs.noteLookupLocked(n.dir)
			}
		})
	})
	if status == fuse.Status(unix.ESTALE) {
		// A handle may lead to any name of a shared file, even in a closed tree, and the kernel then checks that name.
		return fs.lookupFile(*req, fs.shown(req.NodeId, name), out)
	}
	return status
}

// lookupFile answers a lookup with the file that has the node id.
func (fs *filesystem) lookupFile(req fuse.InHeader, id uint64, out *fuse.EntryOut) fuse.Status {
	req.NodeId = id
	return fs.serve(&req, func(_ context.Context, n *node, e *snapshot.Entry) error {
		fs.mu.Lock()
		defer fs.mu.Unlock()
		n.lookups++
		fs.fillEntryLocked(out, n, e)
		return nil
	})
}

// shown returns the node id of a file that has been shown in a directory, or zero.
func (fs *filesystem) shown(dir uint64, name string) uint64 {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if n := fs.nodes[dir]; n != nil && n.dir != nil && n.dir.listing != nil {
		if file := n.dir.listing.files[name]; file != nil {
			return file.id
		}
	}
	return 0
}

func (fs *filesystem) lookupAttachment(name string, out *fuse.EntryOut) fuse.Status {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	a := fs.byName[name]
	if a == nil {
		return fuse.ENOENT
	}
	top := &a.top.fixed[0]
	fs.fillEntryLocked(out, fs.showLocked(a, fuse.FUSE_ROOT_ID, source{listing: a.top}, top), top)
	return fuse.OK
}

func (fs *filesystem) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	out.AttrValid = forever
	if in.NodeId == fuse.FUSE_ROOT_ID {
		out.Attr = fuse.Attr{Ino: fuse.FUSE_ROOT_ID, Mode: unix.S_IFDIR | 0o700, Nlink: 2}
		return fuse.OK
	}
	if out.AttrValid = fs.attrValid(in.NodeId); out.AttrValid == 0 {
		if status := fs.announceOpen(&in.InHeader); !status.Ok() {
			return status
		}
	}
	return fs.serve(&in.InHeader, func(_ context.Context, n *node, e *snapshot.Entry) error {
		fillAttr(&out.Attr, n, e)
		return nil
	})
}

// Ioctl answers lsattr as ext4 does for a file whose flags nobody has set. An overlay passes no other request on.
// A copy-up asks too, in two requests. It needs none of these flags, and makes no second request if the first is refused.
func (fs *filesystem) Ioctl(_ <-chan struct{}, in *fuse.IoctlIn, _ []byte, _ *fuse.IoctlOut, out []byte) fuse.Status {
	const getExtended, usesExtents = 0x801c581f, 0x80000 // FS_IOC_FSGETXATTR, FS_EXTENT_FL
	switch clear(out); {
	case in.Cmd == unix.FS_IOC_GETFLAGS && callOf(in.Pid).copiesUp():
		return fuse.EINVAL
	case in.Cmd == unix.FS_IOC_GETFLAGS && len(out) >= 4:
		binary.NativeEndian.PutUint32(out, usesExtents)
	case in.Cmd != getExtended:
		return fuse.Status(unix.ENOTTY)
	}
	return fuse.OK
}

func (fs *filesystem) Readlink(_ <-chan struct{}, req *fuse.InHeader) (target []byte, status fuse.Status) {
	status = fs.serve(req, func(_ context.Context, _ *node, e *snapshot.Entry) error {
		target = []byte(e.Link)
		return nil
	})
	return target, status
}

func (fs *filesystem) Read(_ <-chan struct{}, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	buf = buf[:in.Size]
	var length int
	status := fs.serve(&in.InHeader, func(ctx context.Context, n *node, e *snapshot.Entry) (err error) {
		data := e.Data
		fs.noteRead(in.Pid, n, e, snapshot.Range{Offset: int64(in.Offset), Length: int64(in.Size)})
		if data.Size() >= minFollowed {
			fs.noteServed(n, data.DataBytes(), int64(in.Size))
		}
		if length = len(buf); fs.readPiece(n, buf, int64(in.Offset)) {
			return nil
		}
		length, err = data.ReadAt(ctx, fs.chunks, buf, int64(in.Offset))
		// A short answer would make the kernel fill in zeros, so only the file's true end may give one.
		if errors.Is(err, io.EOF) && int64(in.Offset)+int64(length) >= data.Size() {
			return nil
		}
		return err
	})
	if !status.Ok() {
		return nil, status // go-fuse would take any result for a success
	}
	fs.reads.Add(1)
	fs.readBytes.Add(int64(length))
	return fuse.ReadResultData(buf[:length]), fuse.OK
}

func (fs *filesystem) Lseek(_ <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	if in.Offset == 0 && in.Whence == unix.SEEK_DATA {
		if status := fs.seekForCopy(&in.InHeader); !status.Ok() {
			return status
		}
	}
	var found bool
	status := fs.serve(&in.InHeader, func(ctx context.Context, _ *node, e *snapshot.Entry) (err error) {
		at, size := int64(in.Offset), e.Data.Size()
		switch {
		case at < 0 || at >= size:
		case in.Whence == unix.SEEK_DATA:
			at, err = e.Data.NextData(ctx, fs.chunks, at)
			found = at < size
		default:
			at, err = e.Data.NextHole(ctx, fs.chunks, at)
			found = true
		}
		out.Offset = uint64(at)
		return err
	})
	if status.Ok() && !found {
		return fuse.Status(unix.ENXIO)
	}
	return status
}

func (fs *filesystem) GetXAttr(_ <-chan struct{}, req *fuse.InHeader, name string, dest []byte) (uint32, fuse.Status) {
	if fs.volume != xattrVolume {
		return 0, fuse.ENOSYS
	}
	if hiddenXattr(name) {
		return 0, fuse.ENODATA
	}
	xattrs, status := fs.xattrs(req)
	if !status.Ok() {
		return 0, status
	}
	value, ok := xattrs[name]
	if !ok {
		return 0, fuse.ENODATA
	}
	return copyOut(dest, value)
}

func (fs *filesystem) ListXAttr(_ <-chan struct{}, req *fuse.InHeader, dest []byte) (uint32, fuse.Status) {
	if status := fs.fillSkipped(req); !status.Ok() {
		return 0, status
	}
	call := callOf(req.Pid)
	if !slices.Contains(listingCalls, call.nr) {
		fs.noteCopy(req, call)
		if status := fs.noteBareCopy(req, call); !status.Ok() {
			return 0, status
		}
	}
	if call.copiesContents() {
		if status := fs.announceCopyUp(req, CopyUp{}); !status.Ok() {
			return 0, status
		}
	}
	xattrs, status := fs.xattrs(req)
	if !status.Ok() {
		return 0, status
	}
	var names []byte
	for _, name := range slices.Sorted(maps.Keys(xattrs)) {
		if !hiddenXattr(name) {
			names = append(append(names, name...), 0)
		}
	}
	return copyOut(dest, names)
}

func (fs *filesystem) xattrs(req *fuse.InHeader) (xattrs map[string][]byte, status fuse.Status) {
	if fs.volume != xattrVolume || req.NodeId == fuse.FUSE_ROOT_ID {
		return nil, fuse.OK
	}
	status = fs.serve(req, func(_ context.Context, _ *node, e *snapshot.Entry) error {
		xattrs = e.Xattrs
		return nil
	})
	return xattrs, status
}

func copyOut(dest, value []byte) (uint32, fuse.Status) {
	if len(value) > len(dest) {
		return uint32(len(value)), fuse.ERANGE
	}
	return uint32(copy(dest, value)), fuse.OK
}
