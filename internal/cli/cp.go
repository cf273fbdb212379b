package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

func cpCommand() *cobra.Command {
	return define(&cobra.Command{
		Use: "cp SOURCE DESTINATION", Short: "Copy files or directories into or out of a sandbox",
		Long: "Copy a file or a directory into or out of a sandbox, whose side is written ID:PATH.\n" +
			"As with cp, it goes inside the destination if that is a directory. \"-\" is stdin or stdout.",
		Example: "  forkyard cp ./repo $box:/task\n  forkyard cp $box:/task/report.xml .",
		Args:    cobra.ExactArgs(2),
	}, func(ctx context.Context, s *session, args []string) error {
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
			return s.Sandbox(id).Upload(ctx, to, s.in, 0)
		case fromID != "" && to == "-":
			return s.Sandbox(id).Download(ctx, from, s.out)
		}
		c := &copier{box: s.Sandbox(id), bar: s.progress("Copying", size)}
		transfer := c.download
		if toID != "" {
			transfer = c.upload
		}
		err = transfer(ctx, from, to)
		if c.bar.stop(); err != nil {
			return err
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

// copier lists a tree, and then copies its files several at a time.
type copier struct {
	box   *client.Sandbox
	bar   *progress
	bytes int
	jobs  []func(context.Context) error
}

func (c *copier) run(ctx context.Context) error {
	c.bar.set(0, c.bytes)
	return each(ctx, c.jobs, func(ctx context.Context, job func(context.Context) error) error { return job(ctx) })
}

func (c *copier) upload(ctx context.Context, from, to string) error {
	info, err := c.box.Stat(ctx, to+"/.")
	if kind := api.KindOf(err); err != nil && kind != api.NotFound && kind != api.Invalid {
		return err
	}
	if info.GetMode()&syscall.S_IFMT == syscall.S_IFDIR || strings.HasSuffix(to, "/") {
		to = path.Join(to, path.Join("/", filepath.Base(from))) // ".." goes inside it, as "." does
	}
	if from, err = filepath.EvalSymlinks(from); err != nil {
		return err
	}
	var modes []func() error // a directory's may forbid writing in it, so they come last
	err = filepath.Walk(from, func(local string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		below, _ := filepath.Rel(from, local)
		remote := path.Join(to, below)
		mode := info.Sys().(*syscall.Stat_t).Mode & 0o7777
		if info.IsDir() && mode != 0o755 && below != "." || info.Mode().IsRegular() && mode == 0 {
			modes = append(modes, func() error { return c.asRoot(ctx, "chmod", "--", fmt.Sprintf("%o", mode), remote) })
		}
		switch {
		case info.IsDir():
			return c.box.MakeDir(ctx, remote)
		case info.Mode()&fs.ModeSymlink != 0:
			c.jobs = append(c.jobs, func(ctx context.Context) error { return c.uploadLink(ctx, local, remote) })
		case info.Mode().IsRegular():
			c.bytes += int(info.Size())
			c.jobs = append(c.jobs, func(ctx context.Context) error {
				f, err := os.Open(local)
				if err != nil {
					return err
				}
				defer f.Close()
				if below != "." {
					if err := c.freeName(ctx, remote); err != nil {
						return err
					}
				}
				return c.box.Upload(ctx, remote, io.TeeReader(f, c.bar), mode)
			})
		case below == ".":
			return errSpecial(local)
		}
		return nil
	})
	if err == nil {
		err = c.run(ctx)
	}
	for ; err == nil && len(modes) > 0; modes = modes[1:] {
		err = modes[0]()
	}
	return err
}

// errSpecial is for a source that is asked for by name. Those in a directory are left out.
func errSpecial(name string) error { return fmt.Errorf("%s is neither a file nor a directory", name) }

// freeName removes anything but a directory. A write would go through a link.
func (c *copier) freeName(ctx context.Context, remote string) error {
	info, err := c.box.Stat(ctx, remote)
	if err == nil && info.Mode&syscall.S_IFMT != syscall.S_IFDIR {
		err = c.box.Remove(ctx, remote)
	}
	if api.KindOf(err) == api.NotFound {
		return nil
	}
	return err
}

func (c *copier) uploadLink(ctx context.Context, local, remote string) error {
	target, err := os.Readlink(local)
	if err != nil {
		return err
	}
	return c.asRoot(ctx, "ln", "-sfnT", "--", target, remote)
}

func (c *copier) asRoot(ctx context.Context, argv ...string) error {
	result, err := c.box.Exec(ctx, &api.ExecRequest{Argv: argv, User: "0"}, client.Output{})
	if err == nil && result.Exit.Code != 0 {
		err = fmt.Errorf("%s: %q", strings.Join(argv, " "), result.Stderr)
	}
	return err
}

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
		dir, name = to, filepath.Join(".", path.Base(from))
	} else if info.Mode&syscall.S_IFMT == syscall.S_IFDIR {
		dir, name = to, "."
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	// The sandbox chooses the names and the links, so nothing may lead out of dir.
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	if err := c.list(ctx, root, from, name, info, false); err != nil {
		return err
	}
	return c.run(ctx)
}

// list makes the directories and links at and under remote, and queues the files.
// Beneath the top of the copy it replaces what has the name, which may be a link from an earlier copy.
func (c *copier) list(ctx context.Context, root *os.Root, remote, local string, info *api.FileInfo, beneath bool) error {
	perm := fs.FileMode(info.Mode).Perm()
	switch info.Mode & syscall.S_IFMT {
	case syscall.S_IFLNK:
		if strings.ContainsRune(info.Link, utf8.RuneError) { // which stands for any bytes that are not UTF-8
			return fmt.Errorf("the target of the link %s is not UTF-8; copy a tar of it", remote)
		}
		_ = root.Remove(local)
		return root.Symlink(info.Link, local)
	case syscall.S_IFREG:
		c.bytes += int(info.Size)
		c.jobs = append(c.jobs, func(ctx context.Context) error {
			f := &lateFile{open: sync.OnceValues(func() (*os.File, error) {
				if beneath {
					removeFile(root, local)
				}
				return root.OpenFile(local, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, perm)
			})}
			if err := c.box.Download(ctx, remote, io.MultiWriter(f, c.bar)); err != nil {
				return err // which ends the program
			}
			return f.Close()
		})
	case syscall.S_IFDIR:
		if _, err := root.Stat(local); err == nil && beneath { // a link that leads out is an error
			removeFile(root, local)
		}
		if err := root.MkdirAll(local, perm|0o700); err != nil {
			return err
		}
		entries, err := c.box.ListDir(ctx, remote)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if err := c.list(ctx, root, path.Join(remote, entry.Name), filepath.Join(local, entry.Name), entry, true); err != nil {
				return err
			}
		}
	}
	return nil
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
