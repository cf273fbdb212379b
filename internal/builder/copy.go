package builder

import (
	"archive/tar"
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

// transferFile is where an archive lies in a sandbox on its way in or out.
const transferFile = "/.forkyard-build.tar"

// withXattrs are options of GNU's tar.
var withXattrs = []string{"--xattrs", "--xattrs-include=*"}

// A destination says where a COPY or an ADD puts its sources. It is part of the step's identity.
type destination struct {
	// Path is absolute and clean.
	Path string
	// IsDir is set if it was written as a directory. It may also turn out to be one.
	IsDir bool
	Chown string
	Mode  *int64
}

type owner struct{ uid, gid int }

// copier puts sources into one sandbox.
type copier struct {
	yard *client.Client
	box  *client.Sandbox
	log  io.Writer
	to   destination
	// owner is nil without --chown.
	owner *owner
}

func (c *copier) copy(ctx context.Context, sources []source) (err error) {
	if c.to.Chown != "" {
		if c.owner, err = lookUpOwner(ctx, c.box, c.to.Chown); err != nil {
			return err
		}
	}
	for _, from := range sources {
		existsAsDir, err := isDirectory(ctx, c.box, c.to.Path)
		if err != nil {
			return err
		}
		switch {
		case from.unpacked:
			plain := *c
			plain.to.Mode = nil
			err = plain.extract(ctx, c.to.Path, from.contents(), from.keepOwners)
		case from.isDir():
			contents := from.contents()
			if c.to.Mode != nil && !existsAsDir { // --chmod holds for the new directory too
				contents["."] = &entry{header: header{Typeflag: tar.TypeDir, ModTime: time.Now()}}
			}
			err = c.extract(ctx, c.to.Path, contents, from.keepOwners)
		case c.to.IsDir || existsAsDir:
			err = c.extract(ctx, c.to.Path, map[string]*entry{from.name: from.entry()}, from.keepOwners)
		default:
			var target string
			if target, err = followLinks(ctx, c.box, c.to.Path); err == nil {
				dir, name := path.Split(target)
				err = c.extract(ctx, dir, map[string]*entry{name: from.entry()}, from.keepOwners)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// extract puts entries beneath dir, which it makes if need be.
func (c *copier) extract(ctx context.Context, dir string, entries map[string]*entry, keepOwners bool) error {
	user := "0"
	if c.owner != nil {
		user = fmt.Sprintf("%d:%d", c.owner.uid, c.owner.gid)
	}
	if _, err := client.Call(ctx, c.yard, c.yard.Guest.MakeDir, &api.PathRequest{Target: c.box.Target(), Path: dir, User: user}); err != nil {
		return err
	}
	if err := c.spareDirectories(ctx, dir, entries); err != nil {
		return err
	}
	if len(entries) == 0 {
		return nil
	}
	archive, w := io.Pipe()
	defer archive.Close()
	go func() { w.CloseWithError(c.writeTar(w, entries, keepOwners)) }()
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

func (c *copier) writeTar(w io.Writer, entries map[string]*entry, keepOwners bool) error {
	archive := tar.NewWriter(w)
	firstName := map[*entry]string{}
	for _, name := range slices.SortedFunc(maps.Keys(entries), compareByDirectory) {
		e := entries[name]
		header := &tar.Header{
			Typeflag: e.header.Typeflag, Name: name, Linkname: e.header.Linkname,
			Size: e.header.Size, Mode: e.header.Mode & 0o7777, ModTime: e.header.ModTime, Format: tar.FormatPAX, PAXRecords: e.xattrs,
		}
		if c.to.Mode != nil {
			header.Mode, header.PAXRecords = *c.to.Mode, maps.Clone(e.xattrs)
			delete(header.PAXRecords, "SCHILY.xattr.system.posix_acl_access") // which would set the mode again
		}
		switch {
		case c.owner != nil:
			header.Uid, header.Gid = c.owner.uid, c.owner.gid
		case keepOwners:
			header.Uid, header.Gid = e.header.UID, e.header.GID
		}
		first, isHardLink := firstName[e]
		if isHardLink {
			header.Typeflag = tar.TypeLink
			header.Linkname = first
			header.Size = 0
		}
		if err := archive.WriteHeader(header); err != nil {
			return err
		}
		if isHardLink {
			continue
		}
		firstName[e] = name
		if err := e.writeTo(archive); err != nil {
			return err
		}
	}
	return archive.Close()
}

// compareByDirectory puts what is in a directory right after it, as tar expects.
func compareByDirectory(a, b string) int {
	return slices.Compare(strings.Split(a, "/"), strings.Split(b, "/"))
}

// runTar runs the image's own tar, whatever the image has done to PATH.
func runTar(ctx context.Context, box *client.Sandbox, log io.Writer, args ...string) error {
	return Exec(ctx, box, &api.ExecRequest{
		Argv: append([]string{"tar"}, args...), User: "0", Workdir: "/",
		Env: map[string]string{"PATH": "/usr/local/bin:/usr/bin:/bin", "TAR_OPTIONS": ""},
	}, log)
}

// followLinks returns a path that is no link itself, and may name nothing. It is not clean, as ".." may follow a link.
func followLinks(ctx context.Context, box *client.Sandbox, first string) (string, error) {
	name := first
	for range maxLinks {
		info, err := box.Stat(ctx, name)
		if api.KindOf(err) == api.NotFound {
			return name, nil
		} else if api.KindOf(err) == api.Invalid { // it leads off the disk, as to /dev/null
			return first, nil
		} else if err != nil || info.Link == "" {
			return name, err
		}
		dir, _ := path.Split(name)
		if name = info.Link; !path.IsAbs(name) {
			name = dir + name
		}
	}
	return "", invalid("the destination has too many links")
}

// isDirectory follows links.
func isDirectory(ctx context.Context, box *client.Sandbox, name string) (bool, error) {
	_, err := box.Stat(ctx, name+"/.")
	if kind := api.KindOf(err); kind == api.NotFound || kind == api.Invalid {
		return false, nil
	}
	return err == nil, err
}

// lookUpOwner understands USER and USER:GROUP, by name or number.
func lookUpOwner(ctx context.Context, box *client.Sandbox, spec string) (*owner, error) {
	user, group, hasGroup := strings.Cut(spec, ":")
	uid, gid, err := lookUpID(ctx, box, "/etc/passwd", user)
	if err == nil && hasGroup {
		gid, _, err = lookUpID(ctx, box, "/etc/group", group)
	}
	return &owner{uid, gid}, err
}

// lookUpID returns the third and fourth fields of name's line in a table. A number stands for both.
func lookUpID(ctx context.Context, box *client.Sandbox, table, name string) (id, group int, err error) {
	if id, err := strconv.Atoi(name); err == nil {
		return id, id, nil
	}
	text, w := io.Pipe()
	defer text.Close()
	go func() { w.CloseWithError(box.Download(ctx, table, w)) }()
	lines := bufio.NewScanner(text)
	lines.Buffer(nil, maxText)
	for lines.Scan() && lines.Err() == nil { // after an error the last line may be cut short
		fields := strings.SplitN(lines.Text(), ":", 5)
		if len(fields) < 4 || fields[0] != name {
			continue
		}
		if id, err = strconv.Atoi(fields[2]); err == nil {
			group, _ = strconv.Atoi(fields[3]) // in /etc/group it is no number, and not used
			return id, group, nil
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return 0, 0, tooLarge("a line of %s has at most %d MiB", table, maxText>>20)
	}
	return 0, 0, cmp.Or(lines.Err(), invalid("%s has no %q", table, name))
}

// fetchSources reads what patterns name in another stage's sandbox. The caller closes each source's files, even after an error.
func (d *dockerBuild) fetchSources(ctx context.Context, box *client.Sandbox, patterns []string) (sources []source, err error) {
	for _, pattern := range patterns {
		names, err := glob(ctx, box, path.Join("/", pattern))
		if err != nil {
			return sources, err
		}
		for _, name := range names {
			fetched, err := d.fetchSource(ctx, box, name)
			if err != nil {
				return sources, err
			}
			sources = append(sources, fetched)
		}
	}
	return sources, nil
}

func (d *dockerBuild) fetchSource(ctx context.Context, box *client.Sandbox, name string) (source, error) {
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

// glob returns the paths in a sandbox that match an absolute pattern. One without wildcards is returned as it is.
func glob(ctx context.Context, box *client.Sandbox, pattern string) ([]string, error) {
	if !hasWildcard(pattern) {
		return []string{pattern}, nil
	}
	dirs, err := glob(ctx, box, path.Dir(pattern))
	if err != nil {
		return nil, err
	}
	var matches []string
	size := 0
	for _, dir := range dirs {
		entries, err := box.ListDir(ctx, dir)
		if kind := api.KindOf(err); err != nil && kind != api.NotFound && kind != api.Invalid {
			return nil, err
		}
		for _, e := range entries {
			name := path.Join(dir, e.Name)
			if matched, _ := path.Match(path.Base(pattern), e.Name); matched && name != transferFile {
				matches, size = append(matches, name), size+bytesPerVariable+len(name)
			}
			if size > maxMatches {
				return nil, tooLarge("what a wildcard matches in a stage has at most %d MiB of paths", maxMatches>>20)
			}
		}
	}
	slices.Sort(matches)
	return matches, nil
}
