package cli

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

func cpCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "cp SOURCE DESTINATION", Short: "Copy files or directories into or out of a sandbox",
		Long: "Copy a file or a directory into or out of a sandbox, whose side is written ID:PATH.\n" +
			"As with cp, it goes inside the destination if that is a directory. \"-\" is stdin or stdout.\n" +
			"A sandbox's link that could lead out of the copy is left out, with a warning.\n" +
			"A copy of its root leaves /proc, /sys and /dev empty, but for /dev/shm.",
		Example: "  forkyard cp ./repo $box:/task\n  forkyard cp $box:/task/report.xml .",
		Args:    cobra.ExactArgs(2),
	}
	sandbox := containerFlag(cmd)
	return define(cmd, func(ctx context.Context, s *session, args []string) error {
		fromID, from := splitPlace(args[0])
		toID, to := splitPlace(args[1])
		if (fromID == "") == (toID == "") {
			return errors.New("write exactly one side as ID:PATH")
		}
		id, err := s.expandID(ctx, fromID+toID)
		switch {
		case err != nil:
			return err
		case toID != "" && from == "-":
			return sandbox(s, id).Upload(ctx, to, s.in, 0)
		case fromID != "" && to == "-":
			return sandbox(s, id).Download(ctx, from, s.out)
		}
		c := &copier{box: sandbox(s, id), bar: s.progress("Copying", size), firstNames: map[string]string{}}
		transfer := c.download
		if toID != "" {
			transfer = c.upload
		}
		err = transfer(ctx, from, to)
		if c.bar.stop(); err != nil {
			return err
		}
		for _, link := range c.leftOut {
			s.remark("warning: the link %q is left out, as it could lead out of the copy", link)
		}
		return s.print(map[string]string{"from": args[0], "to": args[1]})
	})
}

func splitPlace(arg string) (id, path string) {
	id, path, ok := strings.Cut(arg, ":")
	if !ok || strings.ContainsAny(id, "/.") {
		return "", arg
	}
	if path == "" {
		path = "."
	}
	return id, path
}

// copier uploads a tree as one archive. To download one, it lists it, and then copies its files several at a time.
type copier struct {
	box   *client.Sandbox
	bar   *progress
	bytes int
	jobs  []func(context.Context) error
	// firstNames has the name under which each file with several was copied.
	firstNames map[string]string
	// links gives those their other names. last then sets the times and modes of directories, the deepest first.
	links, last []func() error
	leftOut     []string
	// topIsNew says that the copy makes its destination. One that exists keeps its mode.
	topIsNew bool
}

func (c *copier) run(ctx context.Context) error {
	c.bar.set(0, c.bytes)
	err := each(ctx, c.jobs, func(ctx context.Context, job func(context.Context) error) error { return job(ctx) })
	for steps := slices.Concat(c.links, c.last); err == nil && len(steps) > 0; steps = steps[1:] {
		err = steps[0]()
	}
	return err
}

// copiedAs returns the name that a file has in the copy, or "" if that is to be this one.
func (c *copier) copiedAs(identity, name string) string {
	first := c.firstNames[identity]
	if first == "" && identity != "" {
		c.firstNames[identity] = name
	}
	return first
}

func (c *copier) upload(ctx context.Context, from, to string) error {
	info, err := c.box.Stat(ctx, to+"/.")
	if kind := api.KindOf(err); err != nil && kind != api.NotFound && kind != api.Invalid {
		return err
	}
	top := "."
	if info.GetMode()&syscall.S_IFMT == syscall.S_IFDIR || strings.HasSuffix(to, "/") {
		top = path.Join(top, path.Join("/", filepath.Base(from))) // ".." goes inside it, as "." does
	}
	if top != "." {
		_, err = c.box.Stat(ctx, to+"/"+top)
	}
	c.topIsNew = api.KindOf(err) == api.NotFound
	if from, err = filepath.EvalSymlinks(from); err != nil {
		return err
	}
	return c.box.WriteArchive(ctx, client.Place{Path: to}, func(add client.AddFunc) error {
		return filepath.Walk(from, func(local string, info fs.FileInfo, err error) error {
			if err != nil {
				return err
			}
			below, _ := filepath.Rel(from, local)
			return c.addLocal(add, path.Join(top, below), local, info, below == ".")
		})
	})
}

func (c *copier) addLocal(add client.AddFunc, name, local string, info fs.FileInfo, isTop bool) (err error) {
	st := info.Sys().(*syscall.Stat_t)
	h := &tar.Header{Name: name, Mode: int64(st.Mode & 0o7777), ModTime: info.ModTime()}
	var content io.Reader
	switch {
	case info.IsDir():
		if h.Typeflag = tar.TypeDir; isTop && !c.topIsNew {
			h.Mode = 0o755 // which changes no destination that exists
		}
	case info.Mode()&fs.ModeSymlink != 0:
		h.Typeflag = tar.TypeSymlink
		if h.Linkname, err = os.Readlink(local); err != nil {
			return err
		}
	case info.Mode().IsRegular():
		if st.Nlink > 1 {
			if h.Linkname = c.copiedAs(fmt.Sprint(st.Dev, st.Ino), name); h.Linkname != "" {
				h.Typeflag = tar.TypeLink
				break
			}
		}
		f, err := os.Open(local)
		if err != nil {
			return err
		}
		defer f.Close()
		h.Typeflag, h.Size, content = tar.TypeReg, info.Size(), io.TeeReader(f, c.bar)
		if h.Size <= int64(os.Getpagesize()) { // the files of /proc and /sys do not know their sizes
			data, err := io.ReadAll(content)
			if err != nil {
				return err
			}
			h.Size, content = int64(len(data)), bytes.NewReader(data)
		}
	case isTop:
		return errSpecial(local)
	default:
		return nil
	}
	return add(h, content)
}

// errSpecial is for a source that is asked for by name. Those in a directory are left out.
func errSpecial(name string) error { return fmt.Errorf("%s is neither a file nor a directory", name) }

func (c *copier) download(ctx context.Context, from, to string) error {
	info, err := c.box.Stat(ctx, from)
	if err != nil {
		return err
	}
	if info.Mode&syscall.S_IFMT == syscall.S_IFLNK {
		// A link that is asked for by name is followed.
		if info, err = c.box.Stat(ctx, from+"/."); err != nil {
			info = &api.FileInfo{Mode: syscall.S_IFREG | 0o644}
		}
	}
	if kind := info.Mode & syscall.S_IFMT; kind != syscall.S_IFREG && kind != syscall.S_IFDIR {
		return errSpecial(from)
	}
	dir, name := filepath.Dir(to), filepath.Base(to)
	if local, err := os.Stat(to); err == nil && local.IsDir() || strings.HasSuffix(to, "/") {
		// An earlier copy may have left a link of this name.
		dir, name = to, filepath.Join(".", path.Join("/", path.Base(from))) // ".." goes inside it, as "." does
	} else if info.Mode&syscall.S_IFMT == syscall.S_IFDIR {
		dir, name = to, "."
	}
	_, err = os.Lstat(filepath.Join(dir, name))
	c.topIsNew = errors.Is(err, fs.ErrNotExist)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	// The sandbox chooses the names and the links, so nothing may lead out of dir.
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	if err = c.list(ctx, root, from, name, info, 0); err == nil {
		err = c.run(ctx)
	}
	switch top := filepath.Join(dir, name); {
	case err == nil:
		return nil
	case c.topIsNew: // a part must not pass for the whole
		return errors.Join(err, os.RemoveAll(top))
	case info.Mode&syscall.S_IFMT == syscall.S_IFDIR:
		return fmt.Errorf("%s has only a part of the copy: %w", top, err)
	}
	return err
}

// entriesOf lists a directory. Beneath the top of a copy, those that are not on the sandbox's disk are empty, but for /dev/shm, which is.
func (c *copier) entriesOf(ctx context.Context, remote string, depth int) ([]*api.FileInfo, error) {
	entries, err := c.box.ListDir(ctx, remote)
	if depth != 1 || api.KindOf(err) != api.Invalid {
		return entries, err
	}
	switch path.Base(remote) {
	case "proc", "sys":
		return nil, nil
	case "dev":
		shm, err := c.box.Stat(ctx, remote+"/shm")
		if err != nil {
			return nil, err
		}
		shm.Name = "shm"
		return []*api.FileInfo{shm}, nil
	}
	return nil, err
}

// list makes the directories and links at and under remote, and queues the files.
// Beneath the top of the copy it replaces what has the name, which may be a link from an earlier copy.
func (c *copier) list(ctx context.Context, root *os.Root, remote, local string, info *api.FileInfo, depth int) error {
	perm, beneath := fs.FileMode(info.Mode).Perm(), depth > 0
	if info.Mode&syscall.S_ISVTX != 0 { // setuid and setgid would lend a sandbox's program our rights
		perm |= fs.ModeSticky
	}
	takesMode := beneath || c.topIsNew && info.Modified != nil // without that, its mode is a guess
	finish := func() error {
		if err := keepTime(root, local, info); err != nil || !takesMode {
			return err
		}
		if err := root.Chmod(local, perm); !errors.Is(err, fs.ErrPermission) { // as in keepTime
			return err
		}
		return nil
	}
	switch info.Mode & syscall.S_IFMT {
	case syscall.S_IFLNK:
		if !staysInside(info.ExactLink(), depth-1) {
			c.leftOut = append(c.leftOut, path.Clean(remote))
			return nil
		}
		_ = root.Remove(local)
		if err := root.Symlink(info.ExactLink(), local); err != nil {
			return err
		}
		return setTime(root, local, info, unix.AT_SYMLINK_NOFOLLOW)
	case syscall.S_IFREG:
		if first := c.copiedAs(info.Identity, local); first != "" {
			c.links = append(c.links, func() error {
				removeFile(root, local)
				return root.Link(first, local)
			})
			return nil
		}
		c.bytes += int(info.Size)
		c.jobs = append(c.jobs, func(ctx context.Context) error {
			f := &lateFile{open: sync.OnceValues(func() (*os.File, error) {
				how := os.O_TRUNC
				if beneath || hasOtherNames(root, local) {
					removeFile(root, local)
					how = os.O_EXCL
				}
				return root.OpenFile(local, os.O_WRONLY|os.O_CREATE|how, perm.Perm())
			})}
			if err := c.box.Download(ctx, remote, io.MultiWriter(f, c.bar)); err != nil {
				return err // which ends the program
			}
			if err := f.Close(); err != nil {
				return err
			}
			return finish()
		})
	case syscall.S_IFDIR:
		if beneath {
			removeFile(root, local)
		}
		if was, err := root.Lstat(local); err == nil && was.IsDir() && was.Mode()&0o700 != 0o700 { // as an earlier copy may have left it
			if root.Chmod(local, was.Mode()|0o700) == nil && !takesMode {
				perm, takesMode = was.Mode(), true
			}
		}
		if err := root.MkdirAll(local, perm.Perm()|0o700); err != nil {
			return err
		}
		entries, err := c.entriesOf(ctx, remote, depth)
		if err != nil {
			return err
		}
		for _, entry := range entries { // remote is not cleaned, as ".." may follow a link
			if err := c.list(ctx, root, strings.TrimSuffix(remote, "/")+"/"+entry.ExactName(), filepath.Join(local, entry.ExactName()), entry, depth+1); err != nil {
				return err
			}
		}
		c.last = append(c.last, finish)
	}
	return nil
}

// staysInside is for a link that is depth directories beneath the top. One that first goes up, and then only down,
// cannot be led out by another that does the same.
func staysInside(target string, depth int) bool {
	for part := range strings.SplitSeq(target, "/") {
		if part == ".." {
			depth--
		} else if part != "." && part != "" {
			depth = min(depth, 0)
		}
	}
	return depth >= 0 && !path.IsAbs(target)
}

// keepTime leaves alone what is somebody else's, such as /tmp or /dev/null.
func keepTime(root *os.Root, name string, info *api.FileInfo) error {
	if local, err := root.Stat(name); err != nil || info.Modified == nil || !local.IsDir() && !local.Mode().IsRegular() {
		return err
	}
	if err := setTime(root, name, info, 0); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

// setTime stands in for Root.Chtimes, which follows links, and cannot set a time after 2262.
func setTime(root *os.Root, name string, info *api.FileInfo, flags int) error {
	modified, err := unix.TimeToTimespec(info.Modified.AsTime())
	if err != nil {
		return err
	}
	dir, err := root.Open(filepath.Dir(name))
	if err != nil {
		return err
	}
	defer dir.Close()
	return unix.UtimesNanoAt(int(dir.Fd()), filepath.Base(name), []unix.Timespec{{Nsec: unix.UTIME_OMIT}, modified}, flags)
}

func hasOtherNames(root *os.Root, name string) bool {
	info, err := root.Lstat(name)
	return err == nil && info.Mode().IsRegular() && info.Sys().(*syscall.Stat_t).Nlink > 1
}

// removeFile removes anything but a directory.
func removeFile(root *os.Root, name string) {
	if info, err := root.Lstat(name); err == nil && !info.IsDir() {
		_ = root.Remove(name) // what then takes the name says why it cannot
	}
}

// A lateFile is opened for its first bytes, so that a copy which cannot begin destroys nothing.
type lateFile struct{ open func() (*os.File, error) }

func (l *lateFile) Write(data []byte) (int, error) {
	f, err := l.open()
	if err != nil {
		return 0, err
	}
	return f.Write(data)
}

func (l *lateFile) Close() error {
	f, err := l.open()
	if err != nil {
		return err
	}
	return f.Close()
}
