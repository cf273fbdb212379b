package builder

import (
	"archive/tar"
	"cmp"
	"context"
	"io"
	"maps"
	"path"
	"slices"
	"syscall"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

// A host of level 1 can neither pack nor unpack. So that builds go on during an upgrade, the image's own tar does it there.

// transferFile is where an archive lies in a sandbox on its way in or out.
const transferFile = "/.forkyard-build.tar"

// withXattrs are options of GNU's tar.
var withXattrs = []string{"--xattrs", "--xattrs-include=*"}

func (c *copier) extractByTar(ctx context.Context, dir string, entries map[string]*entry, keepOwners bool) error {
	if err := c.spareDirectories(ctx, dir, entries); err != nil {
		return err
	}
	if len(entries) == 0 {
		return nil
	}
	archive, w := io.Pipe()
	defer archive.Close()
	go func() {
		out := tar.NewWriter(w)
		err := c.addEntries(entries, keepOwners, func(h *tar.Header, content io.Reader) error {
			if err := out.WriteHeader(h); err != nil || content == nil {
				return err
			}
			_, err := io.Copy(out, content)
			return err
		})
		w.CloseWithError(cmp.Or(err, out.Close()))
	}()
	if err := c.box.UploadFile(ctx, client.File{Path: transferFile, User: "0"}, archive); err != nil {
		return err
	}
	args := []string{"-xpf", transferFile, "-C", dir}
	for _, e := range entries {
		if e.xattrs != nil { // a tar that cannot keep them then says so
			args = slices.Concat(withXattrs, args)
			break
		}
	}
	if err := runTar(ctx, c.box, c.log, args...); err != nil {
		return err
	}
	return c.box.Remove(ctx, transferFile)
}

// spareDirectories drops the entry of each directory whose place is taken by a link to a directory, such as /bin.
// Docker copies through such a link, and tar would replace it. So it does of each that exists and is only implied.
func (c *copier) spareDirectories(ctx context.Context, dir string, entries map[string]*entry) error {
	exists := map[string]bool{".": true}
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		if entries[name].header.Typeflag != tar.TypeDir || !exists[path.Dir(name)] {
			continue
		}
		var err error
		if exists[name], err = isDirectory(ctx, c.box, path.Join(dir, name)); err != nil {
			return err
		}
		if !exists[name] {
			continue
		}
		info, err := c.box.Stat(ctx, path.Join(dir, name))
		if err != nil {
			return err
		}
		if entries[name].implied || info.Mode&syscall.S_IFMT == syscall.S_IFLNK {
			delete(entries, name)
		}
	}
	return nil
}

// runTar runs the image's own tar, whatever the image has done to PATH.
func runTar(ctx context.Context, box *client.Sandbox, log io.Writer, args ...string) error {
	return Exec(ctx, box, &api.ExecRequest{
		Argv: append([]string{"tar"}, args...), User: "0", Workdir: "/",
		Env: map[string]string{"PATH": "/usr/local/bin:/usr/bin:/bin", "TAR_OPTIONS": ""},
	}, log)
}

func (d *dockerBuild) fetchByTar(ctx context.Context, box *client.Sandbox, name string) (source, error) {
	if _, err := box.Stat(ctx, name); err != nil {
		return source{}, err
	}
	isDir, err := isDirectory(ctx, box, name)
	if err != nil {
		return source{}, err
	}
	fetched := source{path: path.Base(name), name: path.Base(name), keepOwners: true}
	args := []string{"-chf", transferFile, "-C", path.Dir(name), "./" + path.Base(name)}
	if isDir {
		fetched.path = "."
		args = []string{"-cf", transferFile, "-C", name, "."}
	}
	if name == "/" {
		args = append([]string{"--exclude=./proc", "--exclude=./sys", "--exclude=./dev", "--exclude=." + transferFile}, args...)
	}
	if err := runTar(ctx, box, io.Discard, slices.Concat(withXattrs, []string{"--version"})...); err == nil {
		args = slices.Concat(withXattrs, args)
	} else if api.KindOf(err) != api.Invalid {
		return source{}, err
	}
	if err := runTar(ctx, box, d.Log, args...); err != nil {
		return source{}, err
	}
	archive, w := io.Pipe()
	defer archive.Close()
	go func() { w.CloseWithError(box.Download(ctx, transferFile, w)) }()
	if fetched.files, err = readTar(archive, d.Context.account, true); err != nil {
		return source{}, err
	}
	if fetched.entry() == nil {
		fetched.files.Close()
		return source{}, invalid("the stage's tar has left out %s", name)
	}
	return fetched, nil
}
