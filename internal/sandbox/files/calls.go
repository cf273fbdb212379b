package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"os"
	"path"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// MaxWrite is the most bytes that one call carries.
const MaxWrite = 8 << 20

// onDisk resolves a call's path, and refuses those that programs see on another file system.
func (c *Calls) onDisk(name string) (string, error) {
	if name == "" || len(name) >= unix.PathMax {
		return "", api.Errorf(api.Invalid, "a path must have between 1 and %d bytes", unix.PathMax-1)
	}
	name = Absolute(c.Workdir, name)
	if isOffDisk(path.Clean(name)) {
		return "", errOffDisk(name)
	}
	return name, nil
}

// ReadFile sends a regular file's bytes in pieces, which send may keep.
func (c *Calls) ReadFile(ctx context.Context, req *api.ReadFileRequest, send func([]byte) error) error {
	if req.Received > req.Offset {
		return api.Errorf(api.Invalid, "%d bytes cannot have come before offset %d", req.Received, req.Offset)
	}
	defer c.Sandbox.BeginCall()()
	var f *os.File
	var left uint64
	defer func() { _ = f.Close() }()
	err := c.call(ctx, "", api.JoinPath(req.Path, req.RawPath), 0, func(root Root, name string) (err error) {
		if err := c.Sandbox.TellOfMarks("read", name, req.Target.GetKey(), req.AcceptInterrupted); err != nil {
			return err
		}
		if f, err = root.openRegular(name, unix.O_RDONLY); err != nil {
			return err
		}
		size, err := f.Seek(0, io.SeekEnd)
		left = min(uint64(size)-min(uint64(size), req.Offset), cmp.Or(req.Length, math.MaxUint64))
		return err
	})
	// The gate is not held while sending, so that a slow client delays no capture.
	each := func(at, left uint64, use func([]byte) error) (err error) {
		for err == nil && left > 0 {
			var piece []byte
			n, giveBack := 0, func() {}
			err = c.call(ctx, "", api.JoinPath(req.Path, req.RawPath), unix.O_NOFOLLOW, func(Root, string) (err error) {
				var size int64
				size, giveBack = c.Host.takePieces(1, int64(min(left, largePiece)))
				piece = make([]byte, size)
				if n, err = f.ReadAt(piece, int64(at)); errors.Is(err, io.EOF) {
					left, err = uint64(n), nil
				}
				return err
			})
			if err == nil && n > 0 {
				err = use(piece[:n])
			}
			giveBack()
			at, left = at+uint64(n), left-uint64(n)
		}
		return err
	}
	if err != nil {
		return err
	}
	var checksum uint32
	err = each(req.Offset-req.Received, req.Received, func(data []byte) error {
		checksum = crc32.Update(checksum, crc32.IEEETable, data)
		return send(nil)
	})
	if err == nil && checksum != req.Checksum {
		err = api.Errorf(api.Interrupted, "the read of %s was cut, and the file has changed since; read it again", api.JoinPath(req.Path, req.RawPath))
	}
	if err != nil {
		return err
	}
	return each(req.Offset, left, send)
}

// WriteFile writes a regular file, and makes it and its parents if need be.
func (c *Calls) WriteFile(ctx context.Context, req *api.WriteFileRequest) error {
	if len(req.Data) > MaxWrite || req.Offset > math.MaxInt64-MaxWrite {
		return api.Errorf(api.Invalid, "cannot write %d bytes at offset %d: one call writes at most %d", len(req.Data), req.Offset, MaxWrite)
	}
	// The pieces of one large file may share a key.
	key := req.Target.KeyFor("write at " + strconv.FormatUint(req.Offset, 10))
	return c.call(ctx, key, api.JoinPath(req.Path, req.RawPath), 0, func(root Root, name string) error {
		owner, err := root.LookUpUser(cmp.Or(req.User, c.User))
		if err != nil {
			return err
		}
		flags := unix.O_TRUNC
		if req.Keep {
			flags = 0
		}
		defer c.Sandbox.WatchCopy()()
		f, err := root.Create(name, flags, owner)
		if err != nil {
			return err
		}
		if err := c.showReaders(ctx, f); err != nil {
			return errors.Join(err, f.Close())
		}
		if _, err = f.WriteAt(req.Data, int64(req.Offset)); err == nil && req.Mode != 0 {
			err = unix.Fchmod(int(f.Fd()), req.Mode&0o7777)
		}
		if err == nil && req.Chown && !req.Keep {
			err = f.Chown(int(root.ids.Outer(owner.UID)), int(root.ids.Outer(owner.GID)))
		}
		if err == nil && !req.Keep {
			err = setMetadata(int(f.Fd()), req.Metadata)
		}
		return errors.Join(err, f.Close())
	})
}

// showReaders lets programs that have mapped an inherited file see what we are about to write to it. It needs the gate.
func (c *Calls) showReaders(ctx context.Context, f *os.File) error {
	var st unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &st); err != nil || snapshot.TreeInode(st.Ino) > c.Tree.MaxIno() {
		return err
	}
	return c.Sandbox.CopiedUp(ctx, snapshot.TreeInode(st.Ino))
}

// Stat describes a file, or a link itself.
func (c *Calls) Stat(ctx context.Context, req *api.PathRequest) (*api.StatResponse, error) {
	res := &api.StatResponse{}
	return res, c.call(ctx, "", api.JoinPath(req.Path, req.RawPath), unix.O_NOFOLLOW, func(root Root, name string) error {
		if err := c.Sandbox.TellOfMarks("stat", name, req.Target.GetKey(), req.AcceptInterrupted); err != nil {
			return err
		}
		fd, err := root.open(name, unix.O_PATH|unix.O_NOFOLLOW, 0)
		if err != nil {
			return err
		}
		defer unix.Close(fd)
		if res.Info, err = root.describeFile(fd, ""); err == nil {
			res.Info.Name, res.Info.RawName = shownName(path.Base(name))
		}
		return err
	})
}

// describeFile describes an entry of the directory fd, or fd itself if name is empty.
func (root Root) describeFile(fd int, name string) (*api.FileInfo, error) {
	var st unix.Stat_t
	if err := unix.Fstatat(fd, name, &st, unix.AT_SYMLINK_NOFOLLOW|unix.AT_EMPTY_PATH); err != nil {
		return nil, err
	}
	info := &api.FileInfo{
		Mode: st.Mode, Size: uint64(st.Size), Uid: root.ids.Inner(st.Uid), Gid: root.ids.Inner(st.Gid),
		Modified: timestamppb.New(time.Unix(st.Mtim.Unix())),
	}
	info.Name, info.RawName = shownName(name)
	if st.Mode&unix.S_IFMT == unix.S_IFREG {
		if info.Metadata = metadataOf(fd, name); st.Nlink > 1 {
			info.Identity = fmt.Sprint(st.Dev, st.Ino, st.Size, st.Mtim, st.Ctim)
		}
	}
	if st.Mode&unix.S_IFMT == unix.S_IFLNK {
		target := make([]byte, unix.PathMax)
		if n, err := unix.Readlinkat(fd, name, target); err == nil {
			info.Link, info.RawLink = shownName(string(target[:n]))
		}
	}
	return info, nil
}

// shownName returns a name's two fields. Protobuf strings must be UTF-8, and file names need not be.
func shownName(name string) (text string, raw []byte) {
	_, raw = api.SplitPath(name)
	return strings.ToValidUTF8(name, "\uFFFD"), raw
}

// MakeDir makes a directory and its parents. One that exists is no error.
func (c *Calls) MakeDir(ctx context.Context, req *api.PathRequest) error {
	return c.call(ctx, req.Target.KeyFor("mkdir"), api.JoinPath(req.Path, req.RawPath), 0, func(root Root, name string) error {
		owner, err := root.LookUpUser(cmp.Or(req.User, c.User))
		if err != nil {
			return err
		}
		return root.makeDirs(name, owner, 0o755)
	})
}

// Remove removes a file, or a directory with all that is in it.
func (c *Calls) Remove(ctx context.Context, req *api.PathRequest) error {
	return c.call(ctx, req.Target.KeyFor("remove"), api.JoinPath(req.Path, req.RawPath), unix.O_NOFOLLOW, func(root Root, name string) error {
		return root.inParent(name, func(dir int, base string) error { return removeAll(dir, base, 0) })
	})
}

// Move renames a file or directory, over any file at the new name.
func (c *Calls) Move(ctx context.Context, req *api.MoveRequest) error {
	to, err := c.onDisk(api.JoinPath(req.To, req.RawTo))
	if err != nil {
		return err
	}
	return c.call(ctx, req.Target.KeyFor("move"), api.JoinPath(req.From, req.RawFrom), unix.O_NOFOLLOW, func(root Root, from string) error {
		if err := root.checkLinks(to, unix.O_NOFOLLOW); err != nil {
			return err
		}
		return root.inParent(from, func(fromDir int, fromBase string) error {
			return fileError(from+" to "+to, root.inParent(to, func(toDir int, toBase string) error {
				return unix.Renameat(fromDir, fromBase, toDir, toBase)
			}))
		})
	})
}
