package files

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
)

// coarseTick is how far a file's times may lag behind the wall clock.
const coarseTick = 10 * time.Millisecond

// An unpacker follows links by itself, since it matters whose they are, and has the kernel follow none. So a program
// that plants one meanwhile can make the call fail, but cannot lead it elsewhere. See journal/copies.md.
type unpacker struct {
	*api.WriteArchiveRequest
	calls *Calls
	root  Root
	top   string
	owner User
	// dirs has the real paths of the directories so far, by their entries' names, and made those that are new.
	dirs  map[string]string
	made  map[string]bool
	links int // followed for the present entry
	steps steps
}

// errLeavesDisk is for an entry that would be where programs see another file system.
var errLeavesDisk = errors.New("off the disk")

// WriteArchive unpacks a tar.
func (c *Calls) WriteArchive(ctx context.Context, req *api.WriteArchiveRequest) error {
	if len(req.Tar) > MaxWrite {
		return api.Errorf(api.Invalid, "one call unpacks at most %d bytes", MaxWrite)
	}
	return c.call(ctx, req.Target.KeyFor("unpack"), string(req.Path), unix.O_NOFOLLOW, func(root Root, top string) error {
		owner, err := root.LookUpUser(cmp.Or(req.User, c.User))
		if err != nil {
			return err
		}
		defer c.Sandbox.WatchCopy()()
		u := &unpacker{WriteArchiveRequest: req, calls: c, root: root, top: top, owner: owner, dirs: map[string]string{}, made: map[string]bool{}}
		return u.unpack(ctx)
	})
}

func (u *unpacker) unpack(ctx context.Context) error {
	entries, room := tar.NewReader(bytes.NewReader(u.Tar)), int64(MaxWrite)
	for {
		h, err := entries.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return api.Errorf(api.Invalid, "the archive is not a whole tar: %v", err)
		}
		name := path.Clean(h.Name)
		if err := checkEntry(h, room); err != nil {
			return err
		}
		room -= h.Size
		if u.links = 0; h.Typeflag == tar.TypeDir {
			err = u.putDir(name, h)
		} else {
			err = u.put(ctx, name, h, entries)
		}
		switch shown := path.Join(u.top, name); {
		case err == nil:
		case errors.Is(err, io.ErrUnexpectedEOF):
			return api.Errorf(api.Invalid, "the archive ends in the middle of %.200q", h.Name)
		case !errors.Is(err, errLeavesDisk):
			return fileError(shown, err)
		case name == "." || h.Typeflag != tar.TypeDir && !u.KeepOwners: // a whole root file system may have /dev
			return errOffDisk(shown)
		}
	}
}

func checkEntry(h *tar.Header, room int64) error {
	switch {
	case h.Size < 0 || h.Size > room:
		return api.Errorf(api.Invalid, "%.200q has the size %d, and all of an archive's contents have from 0 to %d bytes", h.Name, h.Size, MaxWrite)
	case max(len(h.Name), len(h.Linkname)) >= unix.PathMax:
		return api.Errorf(api.Invalid, "%.200q has a name or a link of over %d bytes", h.Name, unix.PathMax-1)
	case !filepath.IsLocal(h.Name):
		return api.Errorf(api.Invalid, "%.200q is outside the archive", h.Name)
	}
	return nil
}

// follows reports whether a link is trusted. Making one, or moving one, sets its ctime.
func (u *unpacker) follows(name string, link *unix.Stat_t) bool {
	left := u.calls.LeftImage.UnixNano()
	for top, sourceLeft := range u.calls.GraftsLeftImage {
		if strings.HasPrefix(name+"/", strings.TrimSuffix(top, "/")+"/") {
			left = min(left, sourceLeft)
		}
	}
	return u.Links == api.WriteArchiveRequest_FOLLOW || time.Unix(link.Ctim.Unix()).Before(time.Unix(0, left).Add(-coarseTick))
}

func (u *unpacker) replacesAll() bool { return u.Links == api.WriteArchiveRequest_REPLACE }

// dir returns the real path of a directory of the archive, and makes that if need be.
func (u *unpacker) dir(name string) (found string, err error) {
	if found = u.dirs[name]; found != "" {
		return found, nil
	}
	if name == "." {
		above, base := path.Split(strings.TrimRight(u.top, "/"))
		if found, err = u.walk("/", above); err == nil {
			found, err = u.enter(found, base, u.replacesAll())
		}
	} else if found, err = u.dir(path.Dir(name)); err == nil {
		found, err = u.enter(found, path.Base(name), true)
	}
	if err == nil {
		u.dirs[name] = found
	}
	return found, err
}

// walk enters each part of a way that begins at a real directory, and replaces nothing.
func (u *unpacker) walk(from, way string) (_ string, err error) {
	if path.IsAbs(way) {
		from = "/"
	}
	for base := range strings.SplitSeq(way, "/") {
		if from, err = u.enter(from, base, false); err != nil {
			return "", err
		}
	}
	return from, nil
}

// enter returns the real path of a directory in a real one. It makes that if the name is free, or may be freed.
func (u *unpacker) enter(parent, base string, mayReplace bool) (string, error) {
	name := path.Join(parent, base)
	if isOffDisk(name) && name != "/dev" {
		return "", errLeavesDisk
	}
	if err := u.steps.lookAt(name); err != nil {
		return "", err
	}
	st, target, err := u.root.look(name)
	switch {
	case errors.Is(err, unix.ENOENT):
	case err != nil || st.Mode&unix.S_IFMT == unix.S_IFDIR:
		return name, err
	case target != "" && (u.replacesAll() && !mayReplace || !u.replacesAll() && u.follows(name, &st)):
		if u.links++; u.links > maxLinks {
			return "", unix.ELOOP
		}
		return u.walk(parent, target)
	case mayReplace:
	case target != "":
		return "", api.Errorf(api.Invalid, "%s is a link that the sandbox has made, and an upload does not follow one; name its target, %s, if that is meant", name, target)
	default:
		return "", unix.ENOTDIR
	}
	return name, u.inParent(name, func(dir int, base string) error {
		if err := unix.Unlinkat(dir, base, 0); err != nil && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.EISDIR) {
			return err
		}
		if err := unix.Mkdirat(dir, base, 0o700); errors.Is(err, unix.EEXIST) {
			return nil // as by another upload
		} else if err != nil {
			return err
		}
		u.made[name] = true
		return u.withDir(name, func(fd int) error { return u.root.own(fd, u.owner, 0o755) })
	})
}

func (u *unpacker) withDir(name string, f func(fd int) error) error {
	fd, err := u.root.openExact(name, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	return f(fd)
}

// inParent calls f with the directory that holds a real path, and its last part.
func (u *unpacker) inParent(name string, f func(dir int, base string) error) error {
	if isOffDisk(name) {
		return errLeavesDisk
	}
	dir, err := u.root.openExact(path.Dir(name), unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer unix.Close(dir)
	if name == "/" || u.root.isMountPoint(dir, path.Base(name)) {
		return unix.EBUSY
	}
	return f(dir, path.Base(name))
}

func (u *unpacker) putDir(name string, h *tar.Header) error {
	found, err := u.dir(name)
	if err != nil {
		return err
	} else if isOffDisk(found) {
		return errLeavesDisk
	}
	if name != "." && found != path.Join(u.dirs[path.Dir(name)], path.Base(name)) {
		return nil // it is behind a link, as /bin is, and no directory of the archive's
	}
	return u.withDir(found, func(fd int) error {
		if u.KeepOwners || u.made[found] {
			return u.describe(fd, h)
		}
		var st unix.Stat_t
		if err := unix.Fstat(fd, &st); err != nil {
			return err
		}
		if err := unix.Fchmod(fd, mergedMode(st.Mode&0o7777, uint32(h.Mode&0o7777), name == ".")); err != nil {
			return err
		}
		return setTime(fd, "", h.ModTime)
	})
}

// mergedMode is for a directory that exists. The usual mode takes nothing from one like /tmp, and opens the
// destination only to its owner, who must be able to find what is put there.
func mergedMode(has, entry uint32, isDestination bool) uint32 {
	if entry == 0o755 && (isDestination || has == 0o1777) {
		return has | 0o700
	} else if entry == 0o755 {
		return entry | has&unix.S_ISGID // as chmod does
	}
	return entry
}

// place returns the real path for an entry that is no directory.
func (u *unpacker) place(name string) (string, error) {
	if name != "." {
		dir, err := u.dir(path.Dir(name))
		return path.Join(dir, path.Base(name)), err
	}
	for found, way := "/", u.top; u.links <= maxLinks; u.links++ {
		above, base := path.Split(way)
		dir, err := u.walk(path.Dir(found), above)
		if err != nil || base == "" {
			return "", cmp.Or[error](err, unix.EISDIR)
		}
		found = path.Join(dir, base)
		st, target, _ := u.root.look(found) // using it meets any failure again
		if target == "" || u.replacesAll() || !u.follows(found, &st) {
			return found, nil
		}
		if end, _ := u.root.resolve(found, 0, &u.steps); isOffDisk(end) {
			return found, nil
		}
		way = target
	}
	return "", unix.ELOOP
}

// put is for all but a directory.
func (u *unpacker) put(ctx context.Context, name string, h *tar.Header, content io.Reader) error {
	found, err := u.place(name)
	if err != nil {
		return err
	}
	return u.inParent(found, func(dir int, base string) (err error) {
		if record, goesOn := h.PAXRecords[api.OffsetRecord]; goesOn && h.Typeflag == tar.TypeReg {
			return u.carryOn(ctx, dir, base, record, h, content)
		}
		var create func() error
		switch h.Typeflag {
		case tar.TypeReg:
			create = func() error { return u.putFile(dir, base, h, content) }
		case tar.TypeLink:
			return u.putHardLink(dir, base, found, h.Linkname)
		case tar.TypeSymlink:
			create = func() error { return u.putSpecial(unix.Symlinkat(h.Linkname, dir, base), dir, base, h) }
		case tar.TypeFifo:
			create = func() error { return u.putSpecial(unix.Mkfifoat(dir, base, 0o600), dir, base, h) }
		default:
			return api.Errorf(api.Invalid, "%.200q is of a kind that cannot be unpacked", h.Name)
		}
		return u.replacing(dir, base, create)
	})
}

// replacing calls create, which fails if the name is taken, and calls it again once that is free. Writing to what
// has the name could reach another file, by a link of either kind.
func (u *unpacker) replacing(dir int, base string, create func() error) error {
	err := create()
	if !errors.Is(err, unix.EEXIST) {
		return err
	}
	var st unix.Stat_t
	if unix.Fstatat(dir, base, &st, unix.AT_SYMLINK_NOFOLLOW) != nil || st.Mode&unix.S_IFMT != unix.S_IFREG {
		clear(u.dirs) // some may have been reached through it
	}
	if err = unix.Unlinkat(dir, base, 0); errors.Is(err, unix.EISDIR) && u.replacesAll() {
		err = removeAll(dir, base, 0)
	}
	if err != nil && !errors.Is(err, unix.ENOENT) {
		return err
	}
	return create()
}

func (u *unpacker) putFile(dir int, base string, h *tar.Header, content io.Reader) error {
	fd, err := unix.Openat(dir, base, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return err
	}
	f := os.NewFile(uintptr(fd), base)
	return errors.Join(u.write(f, 0, h, content), f.Close())
}

func (u *unpacker) carryOn(ctx context.Context, dir int, base, record string, h *tar.Header, content io.Reader) error {
	offset, err := strconv.ParseUint(record, 10, 62)
	if err != nil {
		return api.Errorf(api.Invalid, "%.200q has the offset %.40q", h.Name, record)
	}
	handle, err := unix.Openat(dir, base, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(handle)
	f, err := reopenRegular(handle, h.Name, unix.O_WRONLY)
	if err != nil {
		return err
	}
	if err = u.calls.showReaders(ctx, f); err == nil {
		err = u.write(f, int64(offset), h, content)
	}
	return errors.Join(err, f.Close())
}

func (u *unpacker) write(f *os.File, offset int64, h *tar.Header, content io.Reader) error {
	data := make([]byte, h.Size)
	if _, err := io.ReadFull(content, data); err != nil {
		return io.ErrUnexpectedEOF
	}
	_, err := f.WriteAt(data, offset)
	if err == nil {
		err = u.describe(int(f.Fd()), h)
	}
	return err
}

func (u *unpacker) putHardLink(dir int, base, found, first string) error {
	if !filepath.IsLocal(first) {
		return api.Errorf(api.Invalid, "a hard link leads to %.200q, which is outside the archive", first)
	}
	first, err := u.place(path.Clean(first))
	if err != nil || first == found {
		return err
	}
	return u.inParent(first, func(firstDir int, firstBase string) error {
		return u.replacing(dir, base, func() error { return unix.Linkat(firstDir, firstBase, dir, base, 0) })
	})
}

// putSpecial finishes a link or a FIFO, unless making it has failed.
func (u *unpacker) putSpecial(made error, dir int, base string, h *tar.Header) error {
	if made != nil {
		return made
	}
	owner := u.ownerOf(h)
	err := unix.Fchownat(dir, base, int(u.root.ids.Outer(owner.UID)), int(u.root.ids.Outer(owner.GID)), unix.AT_SYMLINK_NOFOLLOW)
	if err == nil && h.Typeflag != tar.TypeSymlink {
		err = unix.Fchmodat(dir, base, uint32(h.Mode&0o7777), unix.AT_SYMLINK_NOFOLLOW)
	}
	return cmp.Or(err, setTime(dir, base, h.ModTime))
}

func (u *unpacker) ownerOf(h *tar.Header) User {
	if !u.KeepOwners {
		return u.owner
	}
	const nobody = 65534
	id := func(id int) uint32 {
		if id < 0 || id >= jail.AllIDs {
			return nobody
		}
		return uint32(id)
	}
	return User{UID: id(h.Uid), GID: id(h.Gid)}
}

// describe gives an open file all that its header says. Changing the owner clears capabilities, so that comes first.
func (u *unpacker) describe(fd int, h *tar.Header) error {
	if err := u.root.own(fd, u.ownerOf(h), uint32(h.Mode&0o7777)); err != nil {
		return err
	}
	for record, value := range h.PAXRecords {
		if key, ok := strings.CutPrefix(record, xattrRecord); ok && isCopiedXattr(key) {
			if err := unix.Fsetxattr(fd, key, u.root.outerXattr(key, []byte(value)), 0); err != nil {
				return fmt.Errorf("setting %s: %w", key, err)
			}
		}
	}
	return setTime(fd, "", h.ModTime)
}

// setTime is for an entry of the directory fd, or fd itself if name is empty.
func setTime(fd int, name string, modified time.Time) error {
	at := unix.Timespec{Sec: modified.Unix(), Nsec: int64(modified.Nanosecond())}
	return unix.UtimesNanoAt(fd, name, []unix.Timespec{at, at}, unix.AT_SYMLINK_NOFOLLOW|unix.AT_EMPTY_PATH)
}
