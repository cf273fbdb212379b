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
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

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
	// The host makes the directories that are only implied, where they are missing.
	listed := maps.Clone(entries)
	maps.DeleteFunc(listed, func(_ string, e *entry) bool { return e.implied })
	to := client.Place{Path: dir, User: user, KeepOwners: true, Links: api.WriteArchiveRequest_FOLLOW}
	return c.box.WriteArchive(ctx, to, func(add client.AddFunc) error { return c.addEntries(listed, keepOwners, add) })
}

func (c *copier) addEntries(entries map[string]*entry, keepOwners bool, add client.AddFunc) error {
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
			header.Typeflag, header.Linkname = tar.TypeLink, first
		} else {
			firstName[e] = name
		}
		if err := addEntry(add, header, e); err != nil {
			return err
		}
	}
	return nil
}

func addEntry(add client.AddFunc, header *tar.Header, e *entry) error {
	if header.Typeflag != tar.TypeReg {
		header.Size = 0
		return add(header, nil)
	}
	content, err := e.open()
	if err != nil {
		return err
	}
	defer content.Close()
	return add(header, content)
}

// compareByDirectory puts what is in a directory right after it, as tar expects.
func compareByDirectory(a, b string) int {
	return slices.Compare(strings.Split(a, "/"), strings.Split(b, "/"))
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
		if name = cmp.Or(strings.TrimRight(info.ExactLink(), "/"), "/"); !path.IsAbs(name) {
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
	archive, w := io.Pipe()
	defer archive.Close()
	go func() { w.CloseWithError(box.ReadArchive(ctx, name, w)) }()
	files, err := readTar(archive, d.Context.account, true)
	if err != nil {
		return source{}, err
	}
	if files.entries["."].implied {
		files.Close()
		return source{}, invalid("%s is a socket or a device", name)
	}
	return source{files: files, path: ".", name: path.Base(name), keepOwners: true}, nil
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
			name := path.Join(dir, e.ExactName())
			if matched, _ := path.Match(path.Base(pattern), e.ExactName()); matched {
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
