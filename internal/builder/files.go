package builder

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"compress/bzip2"
	"context"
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

	"github.com/forkyard/forkyard/internal/image"
)

const (
	ignoreFile = ".dockerignore"
	maxLinks   = 40
)

// Files is a tree that COPY and ADD read: a build context, an archive, or a part of another stage.
// Nothing in it is ever unpacked on the builder's machine.
type Files struct {
	// entries has every file and directory by its clean relative path. The root is ".".
	entries map[string]*entry
	spool   *os.File
	// account is the build's, and held what these files have taken of it.
	account *account
	held    usage
}

// header is the part of a tar.Header that is copied.
type header struct {
	Typeflag   byte
	Linkname   string
	Size, Mode int64
	UID, GID   int
	ModTime    time.Time
}

func headerOf(h *tar.Header) header {
	// A string that is cut out of a PAX header would keep all of that in memory.
	return header{h.Typeflag, strings.Clone(h.Linkname), h.Size, h.Mode, h.Uid, h.Gid, h.ModTime}
}

type entry struct {
	header header
	// open is set for regular files. Hard links share the entry of their first name.
	open func() (io.ReadCloser, error)
	// implied is set for a directory that is only known from what is in it. It changes none that exists.
	implied bool
	// xattrs are PAX records, of what comes from another stage or an archive.
	xattrs map[string]string
}

func newFiles(a *account) *Files {
	return &Files{entries: map[string]*entry{".": directory()}, account: a}
}

func directory() *entry {
	return &entry{header: header{Typeflag: tar.TypeDir, Mode: 0o755}, implied: true}
}

// relative cleans a path, and keeps it beneath the root.
func relative(name string) string { return path.Join(".", path.Join("/", name)) }

// Close frees the disk and the memory that the files take.
func (f *Files) Close() {
	if f.spool != nil {
		f.spool.Close()
	}
	f.giveBack(f.held)
}

func (f *Files) take(u usage) error {
	if f.account == nil {
		return nil
	}
	err := f.account.take(u)
	if err == nil {
		f.held.add(u, 1)
	}
	return err
}

func (f *Files) giveBack(u usage) {
	f.account.giveBack(u)
	f.held.add(u, -1)
}

// add enters a file, and the directories above it that are missing.
func (f *Files) add(name string, e *entry) error {
	if len(name) >= maxPath || len(e.header.Linkname) >= maxPath {
		return tooLarge("a path or a link's target has at most %d bytes: %.200q", maxPath-1, name)
	}
	for name = strings.Clone(name); ; name, e = path.Dir(name), directory() {
		text := int64(len(name) + len(e.header.Linkname))
		if err := f.take(usage{entries: 1, names: text, memory: bytesPerEntry + text}); err != nil {
			return err
		}
		if f.entries[name] = e; f.entries[path.Dir(name)] != nil {
			return nil
		}
	}
}

// ContextFromDir returns a directory as a build context, less what the .dockerignore of the Dockerfile at that path names, or else its own.
func ContextFromDir(dir, dockerfile string) (*Files, error) {
	dir, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(dockerfile + ignoreFile)
	if errors.Is(err, fs.ErrNotExist) {
		text, err = os.ReadFile(filepath.Join(dir, ignoreFile))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	ignored, err := parseIgnoreFile(bytes.NewReader(text))
	if err != nil {
		return nil, err
	}
	files := newFiles(nil) // the directory is the caller's own, so it has no limit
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
	files.account = newAccount()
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
	h, err := tar.FileInfoHeader(info, link)
	if err != nil {
		return err
	}
	e.header = headerOf(h)
	return f.add(name, e)
}

// ContextFromTar is ContextFromDir for an uncompressed tar, in which the Dockerfile is known by its text.
func ContextFromTar(ctx context.Context, r io.Reader, dockerfile string) (*Files, error) {
	files, err := readTar(r, newAccount(), false)
	if err != nil {
		return nil, err
	}
	if err := files.dropIgnored(ctx, files.ignoreFileOf(dockerfile)); err != nil {
		files.Close()
		return nil, err
	}
	return files, nil
}

// ContextWithDockerfile is for an uncompressed tar as Docker's clients send it: they have left out what is ignored, and put the Dockerfile in.
func ContextWithDockerfile(ctx context.Context, r io.Reader, name string) (_ *Files, dockerfile string, err error) {
	files, err := readTar(r, newAccount(), false)
	if err != nil {
		return nil, "", err
	}
	var text strings.Builder
	switch e := files.entries[files.resolve(name)]; {
	case e == nil || e.open == nil:
		err = invalid("the build context has no Dockerfile called %.200q", name)
	case e.header.Size > maxText:
		err = tooLarge("a Dockerfile has at most %d MiB", maxText>>20)
	default:
		err = e.writeTo(&text)
	}
	if err == nil { // which drops the Dockerfile too, if that is ignored
		err = files.dropIgnored(ctx, files.ignoreFileOf(text.String()))
	}
	if err != nil {
		files.Close()
		return nil, "", err
	}
	return files, text.String(), nil
}

func (f *Files) ignoreFileOf(dockerfile string) string {
	isIt := func(name string) bool {
		var text strings.Builder
		e := f.entries[name]
		return e != nil && e.header.Size == int64(len(dockerfile)) && e.writeTo(&text) == nil && text.String() == dockerfile
	}
	const usual = "Dockerfile"
	isUsual, first := isIt(usual), ""
	for name := range f.entries {
		owner, isList := strings.CutSuffix(name, ignoreFile)
		if isList && (owner == usual || !isUsual) && (first == "" || name < first) && isIt(owner) {
			first = name
		}
	}
	// A text that is no file of the context stands in for the usual one.
	if first == "" && f.entries[usual+ignoreFile] != nil && !slices.ContainsFunc(slices.Collect(maps.Keys(f.entries)), isIt) {
		return usual + ignoreFile
	}
	return cmp.Or(first, ignoreFile)
}

// dropIgnored tries every pattern on every file, which can take long.
func (f *Files) dropIgnored(ctx context.Context, listName string) error {
	list := f.entries[f.resolve(listName)]
	if list == nil || list.open == nil {
		return nil
	}
	text, err := list.open()
	if err != nil {
		return err
	}
	defer text.Close()
	if list.header.Size > maxText {
		return tooLarge("%s has at most %d MiB", ignoreFile, maxText>>20)
	}
	ignored, err := parseIgnoreFile(text)
	if err != nil {
		return err
	}
	all := f.entries
	f.entries = newFiles(nil).entries
	f.giveBack(usage{f.held.entries, f.held.names, f.held.entries*bytesPerEntry + f.held.names, 0})
	for name, e := range all {
		if err := ctx.Err(); err != nil {
			return err
		}
		skip, err := ignored.MatchesOrParentMatches(name)
		if err != nil {
			return invalid("%s: %v", ignoreFile, err)
		}
		if skip {
			continue
		}
		if err := f.add(name, e); err != nil {
			return err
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
func readTar(r io.Reader, a *account, withXattrs bool) (*Files, error) {
	spool, err := os.CreateTemp("", "forkyard-build-")
	if err != nil {
		return nil, err
	}
	files := newFiles(a)
	files.spool = spool
	if err = cmp.Or(os.Remove(spool.Name()), files.take(usage{memory: bytesPerArchive})); err == nil {
		err = files.readEntries(tar.NewReader(r), withXattrs)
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

func (f *Files) readEntries(archive *tar.Reader, withXattrs bool) error {
	var end int64
	for {
		h, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		name, e := relative(h.Name), &entry{header: headerOf(h)}
		if withXattrs {
			if e.xattrs, err = f.keepXattrs(h); err != nil {
				return err
			}
		}
		switch h.Typeflag {
		case tar.TypeDir, tar.TypeSymlink, tar.TypeFifo:
		case tar.TypeLink:
			if e = f.entries[relative(h.Linkname)]; e == nil {
				return invalid("the archive links %.200q to a file that it does not hold", name)
			}
		case tar.TypeReg, tar.TypeGNUSparse:
			start, size := end, h.Size
			if size > maxArchive-end {
				return tooLarge("a build reads at most %d GiB from one archive", maxArchive>>30)
			}
			if err := f.take(usage{disk: size}); err != nil {
				return err
			}
			if _, err := io.Copy(f.spool, archive); err != nil {
				return err
			}
			end += size
			e.header.Typeflag = tar.TypeReg
			e.open = func() (io.ReadCloser, error) {
				return io.NopCloser(io.NewSectionReader(f.spool, start, size)), nil
			}
		default:
			continue
		}
		if err := f.add(name, e); err != nil {
			return err
		}
	}
}

func (f *Files) keepXattrs(h *tar.Header) (records map[string]string, err error) {
	for record, value := range h.PAXRecords {
		if !strings.HasPrefix(record, "SCHILY.xattr.") {
			continue
		}
		if err := f.take(usage{memory: 2*bytesPerEntry + int64(len(record)+len(value))}); err != nil {
			return nil, err
		}
		if records == nil {
			records = map[string]string{}
		}
		records[strings.Clone(record)] = strings.Clone(value)
	}
	return records, nil
}

// unpack returns the contents of a file if it is a tar, compressed or not, and otherwise nil.
func (e *entry) unpack(a *account) (files *Files, err error) {
	if e.open == nil {
		return nil, nil
	}
	// It is opened twice, since any number of bytes may come before the first entry.
	var isTar bool
	err = e.decompress(a, func(plain io.Reader) error {
		_, err := tar.NewReader(plain).Next()
		if errors.Is(err, zstd.ErrWindowSizeExceeded) || errors.Is(err, zstd.ErrDecoderSizeExceeded) {
			return tooLarge("zstd may use a window of at most %d MiB", maxWindow>>20)
		}
		isTar = err == nil
		return nil
	})
	if err != nil || !isTar {
		return nil, err
	}
	err = e.decompress(a, func(plain io.Reader) (err error) {
		files, err = readTar(plain, a, true)
		if err != nil {
			return err
		}
		if err = image.CheckTrailer(plain); err != nil {
			files.Close()
			files = nil
		}
		return err
	})
	return files, err
}

// decompress calls read with a file's plain contents, unless it only looks compressed.
func (e *entry) decompress(a *account, read func(io.Reader) error) error {
	file, err := e.open()
	if err != nil {
		return err
	}
	defer file.Close()
	raw := bufio.NewReader(file)
	magic, _ := raw.Peek(6) // a shorter file is no archive
	switch {
	case bytes.HasPrefix(magic, []byte("\x1f\x8b")):
		plain, err := image.OpenGzip(raw)
		if err != nil {
			return nil
		}
		return read(plain)
	case bytes.HasPrefix(magic, []byte("BZh")):
		return read(bzip2.NewReader(raw))
	case bytes.HasPrefix(magic, []byte("\x28\xb5\x2f\xfd")):
		window := usage{memory: maxWindow} // any later frame may ask for it
		if err := a.take(window); err != nil {
			return err
		}
		defer a.giveBack(window)
		plain, err := zstd.NewReader(raw, zstd.WithDecoderMaxWindow(maxWindow), zstd.WithDecoderMaxMemory(maxWindow), zstd.WithDecoderConcurrency(1))
		if err != nil {
			return err
		}
		defer plain.Close()
		return read(plain)
	case bytes.HasPrefix(magic, []byte("\xfd7zXZ\x00")):
		return unsupported("ADD of a file compressed by xz (COPY it, and unpack it with RUN)")
	}
	return read(raw)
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
		// As in BuildKit, links are followed up to the first wildcard.
		dir, prefix := path.Dir(pattern[:strings.IndexAny(pattern, "*?[")+1]), ""
		if resolved := f.resolve(dir); resolved != dir && resolved != "" {
			pattern, prefix = pattern[len(dir)+1:], strings.TrimPrefix(resolved+"/", "./")
		}
		names = slices.DeleteFunc(slices.Sorted(maps.Keys(f.entries)), func(name string) bool {
			below, isBelow := strings.CutPrefix(name, prefix)
			matched, _ := path.Match(pattern, below)
			return !isBelow || !matched || name == "."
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
	// unpacked says that it is an archive's contents, to which --chmod does not apply.
	unpacked bool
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

// digest covers names, modes, hard links and contents. As in Docker, it leaves out times.
func (s source) digest() (string, error) {
	entries := map[string]*entry{s.name: s.entry()}
	if s.isDir() {
		entries = s.contents()
	}
	hash := sha256.New()
	fmt.Fprintln(hash, s.isDir())
	firstNames := map[*entry]string{}
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		e := entries[name]
		if first, isLink := firstNames[e]; isLink {
			fmt.Fprintf(hash, "%q is %q\n", name, first)
			continue
		}
		firstNames[e] = name
		fmt.Fprintf(hash, "%q %d %o %q %d %t\n", name, e.header.Typeflag, e.header.Mode&0o7777, e.header.Linkname, e.header.Size, e.implied)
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
	files := newFiles(nil) // the Dockerfile has been paid for
	files.entries["file"] = &entry{
		header: header{Typeflag: tar.TypeReg, Mode: 0o644, Size: int64(len(text)), ModTime: time.Now()},
		open:   func() (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(text)), nil },
	}
	return source{files: files, path: "file", name: path.Base(name)}
}
