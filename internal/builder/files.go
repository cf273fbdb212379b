package builder

import (
	"archive/tar"
	"bufio"
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/klauspost/compress/zstd"
	"github.com/moby/patternmatcher"
	"github.com/moby/patternmatcher/ignorefile"

	"github.com/forkyard/forkyard/api"
)

const (
	ignoreFile = ".dockerignore"
	// maxArchive bounds what one archive may take of the builder's disk, and maxEntries of its memory.
	maxArchive = 8 << 30
	maxEntries = 1 << 20
	maxLinks   = 40
)

// Files is a tree that COPY and ADD read: a build context, an archive, or a part of another stage.
// Nothing in it is ever unpacked on the builder's machine.
type Files struct {
	// entries has every file and directory by its clean relative path. The root is ".".
	entries map[string]*entry
	spool   *os.File
}

type entry struct {
	header tar.Header
	// open is set for regular files. Hard links share the entry of their first name.
	open func() (io.ReadCloser, error)
}

func newFiles() *Files {
	return &Files{entries: map[string]*entry{".": directory()}}
}

func directory() *entry { return &entry{header: tar.Header{Typeflag: tar.TypeDir, Mode: 0o755}} }

// relative cleans a path, and keeps it beneath the root.
func relative(name string) string { return path.Join(".", path.Join("/", name)) }

// Close frees the disk that the files take.
func (f *Files) Close() {
	if f.spool != nil {
		f.spool.Close()
	}
}

// add enters a file, and the directories above it that are missing.
func (f *Files) add(name string, e *entry) {
	f.entries[name] = e
	for dir := path.Dir(name); f.entries[dir] == nil; dir = path.Dir(dir) {
		f.entries[dir] = directory()
	}
}

// ContextFromDir returns a directory as a build context, less what its .dockerignore names.
func ContextFromDir(dir string) (*Files, error) {
	dir, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(filepath.Join(dir, ignoreFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	ignored, err := parseIgnoreFile(bytes.NewReader(text))
	if err != nil {
		return nil, err
	}
	files := newFiles()
	err = fs.WalkDir(os.DirFS(dir), ".", func(name string, d fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		skip, err := ignored.MatchesOrParentMatches(name)
		switch {
		case err != nil:
			return err
		case skip && d.IsDir() && !ignored.Exclusions():
			return fs.SkipDir
		case skip:
			return nil
		}
		return files.addLocal(name, filepath.Join(dir, name))
	})
	return files, err
}

// addLocal leaves out sockets, pipes and devices.
func (f *Files) addLocal(name, local string) error {
	info, err := os.Lstat(local)
	if err != nil {
		return err
	}
	e := &entry{}
	var link string
	switch info.Mode().Type() {
	case fs.ModeDir:
	case fs.ModeSymlink:
		if link, err = os.Readlink(local); err != nil {
			return err
		}
	case 0:
		e.open = func() (io.ReadCloser, error) { return os.Open(local) }
	default:
		return nil
	}
	header, err := tar.FileInfoHeader(info, link)
	if err != nil {
		return err
	}
	e.header = *header
	f.add(name, e)
	return nil
}

// ContextFromTar returns an uncompressed tar as a build context, less what its .dockerignore names.
func ContextFromTar(r io.Reader) (*Files, error) {
	files, err := readTar(r)
	if err != nil {
		return nil, err
	}
	if err := files.dropIgnored(); err != nil {
		files.Close()
		return nil, err
	}
	return files, nil
}

func (f *Files) dropIgnored() error {
	list := f.entries[f.resolve(ignoreFile)]
	if list == nil || list.open == nil {
		return nil
	}
	text, err := list.open()
	if err != nil {
		return err
	}
	defer text.Close()
	ignored, err := parseIgnoreFile(text)
	if err != nil {
		return err
	}
	all := f.entries
	f.entries = newFiles().entries
	for name, e := range all {
		skip, err := ignored.MatchesOrParentMatches(name)
		if err != nil {
			return invalid("%s: %v", ignoreFile, err)
		}
		if !skip {
			f.add(name, e)
		}
	}
	return nil
}

func parseIgnoreFile(r io.Reader) (*patternmatcher.PatternMatcher, error) {
	patterns, err := ignorefile.ReadAll(r)
	if err != nil {
		return nil, invalid("%s: %v", ignoreFile, err)
	}
	matcher, err := patternmatcher.New(patterns)
	if err != nil {
		return nil, invalid("%s: %v", ignoreFile, err)
	}
	return matcher, nil
}

// readTar copies an archive's contents to one nameless temporary file.
func readTar(r io.Reader) (*Files, error) {
	spool, err := os.CreateTemp("", "forkyard-build-")
	if err != nil {
		return nil, err
	}
	files := newFiles()
	files.spool = spool
	if err = os.Remove(spool.Name()); err == nil {
		err = files.readEntries(tar.NewReader(r))
	}
	if err != nil {
		files.Close()
		return nil, blameArchive(err)
	}
	return files, nil
}

// blameArchive makes an error Invalid, unless it is one of the stream or of our own disk.
func blameArchive(err error) error {
	_, typed := errors.AsType[*connect.Error](err)
	_, local := errors.AsType[*fs.PathError](err)
	if typed || local {
		return err
	}
	return invalid("the archive is not a whole tar: %v", err)
}

func (f *Files) readEntries(archive *tar.Reader) error {
	var end int64
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if len(f.entries) >= maxEntries || header.Size > maxArchive-end {
			return api.Errorf(api.LimitExceeded, "a build reads at most %d files and %d GiB from one archive", maxEntries, maxArchive>>30)
		}
		header.PAXRecords = nil
		name, e := relative(header.Name), &entry{header: *header}
		switch header.Typeflag {
		case tar.TypeDir, tar.TypeSymlink, tar.TypeFifo:
		case tar.TypeLink:
			if e = f.entries[relative(header.Linkname)]; e == nil {
				return invalid("the archive links %s to a file that it does not hold", name)
			}
		case tar.TypeReg, tar.TypeGNUSparse:
			if _, err := io.Copy(f.spool, archive); err != nil {
				return err
			}
			start := end
			end += header.Size
			e.header.Typeflag = tar.TypeReg
			e.open = func() (io.ReadCloser, error) {
				return io.NopCloser(io.NewSectionReader(f.spool, start, header.Size)), nil
			}
		default:
			continue
		}
		f.add(name, e)
	}
}

// unpack returns the contents of a file if it is a tar, compressed or not, and otherwise nil.
func (e *entry) unpack() (*Files, error) {
	if e.open == nil {
		return nil, nil
	}
	file, err := e.open()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	raw := bufio.NewReader(file)
	magic, _ := raw.Peek(6) // a shorter file is no archive
	var plain io.Reader = raw
	switch {
	case bytes.HasPrefix(magic, []byte("\x1f\x8b")):
		if plain, err = gzip.NewReader(raw); err != nil {
			return nil, nil
		}
	case bytes.HasPrefix(magic, []byte("BZh")):
		plain = bzip2.NewReader(raw)
	case bytes.HasPrefix(magic, []byte("\x28\xb5\x2f\xfd")):
		decoder, err := zstd.NewReader(raw)
		if err != nil {
			return nil, err
		}
		defer decoder.Close()
		plain = decoder
	case bytes.HasPrefix(magic, []byte("\xfd7zXZ\x00")):
		return nil, unsupported("ADD of a file compressed by xz (COPY it, and unpack it with RUN)")
	}
	var seen bytes.Buffer
	if _, err := tar.NewReader(io.TeeReader(plain, &seen)).Next(); err != nil {
		return nil, nil
	}
	return readTar(io.MultiReader(&seen, plain))
}

// resolve follows the symbolic links in a path, as if the tree were the root. It returns "" if they go round.
func (f *Files) resolve(name string) string {
	done, rest := ".", strings.Split(name, "/")
	for links := 0; len(rest) > 0; {
		next := relative(path.Join(done, rest[0]))
		rest = rest[1:]
		e := f.entries[next]
		if e == nil || e.header.Typeflag != tar.TypeSymlink {
			done = next
			continue
		}
		links++
		if links > maxLinks {
			return ""
		}
		if path.IsAbs(e.header.Linkname) {
			done = "."
		}
		rest = append(strings.Split(e.header.Linkname, "/"), rest...)
	}
	return done
}

func hasWildcard(pattern string) bool { return strings.ContainsAny(pattern, "*?[") }

// match returns what a source of COPY names. Only a wildcard may match nothing.
func (f *Files) match(pattern string) ([]source, error) {
	pattern = relative(pattern)
	names := []string{pattern}
	if hasWildcard(pattern) {
		names = slices.DeleteFunc(slices.Sorted(maps.Keys(f.entries)), func(name string) bool {
			matched, _ := path.Match(pattern, name)
			return !matched || name == "."
		})
	}
	var sources []source
	for _, name := range names {
		resolved := f.resolve(name)
		if f.entries[resolved] == nil {
			return nil, invalid("%s is not in the build context, or %s leaves it out", name, ignoreFile)
		}
		sources = append(sources, source{files: f, path: resolved, name: path.Base(name)})
	}
	return sources, nil
}

// A source is one file or directory that is to be copied.
type source struct {
	files *Files
	path  string
	// name is what a file is called in a destination directory.
	name string
	// keepOwners is for what comes from an archive or another stage. The context's files belong to root.
	keepOwners bool
}

func (s source) entry() *entry { return s.files.entries[s.path] }

func (s source) isDir() bool { return s.entry().header.Typeflag == tar.TypeDir }

// contents returns what lies beneath a directory, by its path from there.
func (s source) contents() map[string]*entry {
	prefix := s.path + "/"
	if s.path == "." {
		prefix = ""
	}
	contents := map[string]*entry{}
	for name, e := range s.files.entries {
		if below, ok := strings.CutPrefix(name, prefix); ok && name != "." {
			contents[below] = e
		}
	}
	return contents
}

// digest covers names, modes and contents. As in Docker, it leaves out times.
func (s source) digest() (string, error) {
	entries := map[string]*entry{s.name: s.entry()}
	if s.isDir() {
		entries = s.contents()
	}
	hash := sha256.New()
	fmt.Fprintln(hash, s.isDir())
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		e := entries[name]
		fmt.Fprintf(hash, "%q %d %o %q %d\n", name, e.header.Typeflag, e.header.Mode&0o7777, e.header.Linkname, e.header.Size)
		if err := e.writeTo(hash); err != nil {
			return "", err
		}
	}
	return fmt.Sprintf("%x", hash.Sum(nil)), nil
}

func (e *entry) writeTo(w io.Writer) error {
	if e.open == nil {
		return nil
	}
	content, err := e.open()
	if err != nil {
		return err
	}
	defer content.Close()
	_, err = io.Copy(w, content)
	return err
}

// inlineSource is a here-document.
func inlineSource(name, text string) source {
	files := newFiles()
	files.add("file", &entry{
		header: tar.Header{Typeflag: tar.TypeReg, Mode: 0o644, Size: int64(len(text)), ModTime: time.Now()},
		open:   func() (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(text)), nil },
	})
	return source{files: files, path: "file", name: path.Base(name)}
}
