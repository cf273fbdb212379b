package image

import (
	"archive/tar"
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/quota"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Limits on one archive, on any host. What memory it may take is for its quota.Account to say.
const (
	maxEntries  = 2 << 20
	maxMetadata = 256 << 20
	maxBytes    = 128 << 30 // holes and overwritten files included
)

const (
	// Files up to this size are read whole and stored in the background. Larger ones use several cores by themselves.
	smallFile = 1 << 20
	// bufferBytes is about what an import holds of the archive itself.
	bufferBytes = 8 << 20
	// A sandbox has the ids up to this. Files of any other belong to nobody.
	maxID, nobody = 1<<31 + 1<<15 - 1, 65534

	whiteoutPrefix = ".wh."
	opaqueMarker   = ".wh..wh..opq"
)

// Import stores a tar of a root file system as a snapshot with no processes.
// A malformed or hostile archive is an api.Invalid error.
//
// Later entries replace earlier ones. A global PAX header with the record
// "FORKYARD.layer" starts a layer, whose whiteouts apply as in OCI images, and
// "FORKYARD.workdir" names a directory to make if it is missing, as Docker does.
// Device nodes are left out, with whatever they replace. So are all extended attributes
// but user.*, ACLs and file capabilities: overlayfs would obey some of the others.
func Import(ctx context.Context, archive io.Reader, sink pack.Sink) (snapshot.Root, error) {
	return ImportChained(ctx, archive, sink, nil, nil)
}

// ImportChained is Import with a place to keep chains of layers, which may be nil. The record "FORKYARD.base" names
// a chain to start from, and "FORKYARD.chain" gives a name to the layers so far. It charges memory, which may be nil, for
// what it holds until it returns.
func ImportChained(ctx context.Context, archive io.Reader, sink pack.Sink, chains Chains, memory *quota.Account) (snapshot.Root, error) {
	if err := memory.Take(ctx, bufferBytes); err != nil {
		return snapshot.Root{}, err
	}
	stores, storeCtx := errgroup.WithContext(ctx)
	stores.SetLimit(min(runtime.GOMAXPROCS(0), 16))
	in := &importer{sink: sink, chains: chains, stores: stores, tree: newTree(func(bytes int) error { return memory.Take(storeCtx, int64(bytes)) })}
	in.acls = textACLs{tables: map[string][]byte{}, pending: map[*inode]*tar.Header{}}
	err := in.read(storeCtx, &source{ctx: storeCtx, r: bufio.NewReaderSize(archive, 256<<10)})
	if storeErr := stores.Wait(); storeErr != nil {
		err = storeErr
	}
	if err != nil {
		return snapshot.Root{}, err
	}
	return in.write(ctx)
}

// write stores the files so far, whose data must have been stored.
func (in *importer) write(ctx context.Context) (snapshot.Root, error) {
	files, err := in.tree.write(ctx, in.sink)
	if err != nil {
		return snapshot.Root{}, err
	}
	return snapshot.Write(ctx, in.sink, &snapshot.Manifest{Files: files})
}

// source tells a failure of the stream from a fault in the archive.
type source struct {
	ctx   context.Context
	r     io.Reader
	err   error
	ended bool
}

func (s *source) Read(p []byte) (n int, err error) {
	if err = s.ctx.Err(); err == nil {
		n, err = s.r.Read(p)
	}
	if err == io.EOF {
		s.ended = n == 0
	} else if err != nil {
		s.err = err
	}
	return n, err
}

type importer struct {
	sink   pack.Sink
	chains Chains
	stores *errgroup.Group
	// storing counts what stores has under way, and storeFailed is set before that is done.
	storing     sync.WaitGroup
	storeFailed atomic.Bool
	tree        *tree
	acls        textACLs
	bytes       int64
	// keptChains have been kept, the last when there were keptBytes.
	keptChains int
	keptBytes  int64
}

func invalid(format string, args ...any) error {
	return api.Errorf(api.Invalid, "the image's tar "+format, args...)
}

func (in *importer) read(ctx context.Context, src *source) error {
	entries := tar.NewReader(src)
	for {
		h, err := entries.Next()
		if err == nil {
			err = in.add(ctx, h, entries)
		} else if err != io.EOF {
			err = invalid("cannot be read: %v", err)
		}
		switch {
		case src.err != nil:
			return src.err
		case src.ended:
			return invalid("is cut short")
		case err == io.EOF && len(in.tree.root.children) == 0:
			return invalid("holds no files")
		case err == io.EOF:
			// A sender that decompresses learns of damage only at its stream's end. And a zeroed header looks like the tar's.
			if _, err := io.Copy(padding{}, src); err != nil {
				return err
			}
			if err := in.acls.convert(); err != nil {
				return err
			}
			in.storing.Wait() // for the sizes of small files
			if err := in.tree.checkPlain(); err != nil {
				return err
			}
			in.tree.dropAUFS()
			in.tree.root.dropDevices()
			return in.tree.addMountPoints()
		case err != nil:
			return err
		}
	}
}

// padding takes what follows a tar.
type padding struct{}

func (padding) Write(p []byte) (int, error) {
	if len(bytes.TrimLeft(p, "\x00")) > 0 {
		return 0, invalid("is damaged, or has more after its end")
	}
	return len(p), nil
}

func (in *importer) add(ctx context.Context, h *tar.Header, body io.Reader) error {
	switch h.Typeflag {
	case tar.TypeXGlobalHeader:
		if h.PAXRecords[layerRecord] != "" {
			in.tree.layer++
		}
		if chain := h.PAXRecords[baseRecord]; chain != "" {
			return in.startFrom(ctx, chain)
		}
		if chain := h.PAXRecords[chainRecord]; chain != "" {
			return in.keep(ctx, chain)
		}
		if dir := h.PAXRecords[workdirRecord]; dir != "" {
			_, _, err := in.tree.parentOf(dir+"/file", true)
			return err
		}
		if dir := h.PAXRecords[volumeRecord]; dir != "" {
			if _, _, err := in.tree.parentOf(dir+"/file", true); api.KindOf(err) != api.Invalid { // a volume may name a file
				return err
			}
		}
		return nil
	}
	if in.tree.isIdleWhiteout(h.Name) {
		return nil
	}
	dir, name, err := in.tree.parentOf(h.Name, true)
	switch {
	case err != nil:
		return err
	case name == "." && h.Typeflag == tar.TypeDir:
		return nil // the root's own attributes are not part of a snapshot
	case name == ".":
		return invalid("replaces the root directory")
	case in.tree.layer > 0 && name == opaqueMarker:
		in.tree.hideLower(dir)
		return nil
	case in.tree.layer > 0 && strings.HasPrefix(name, whiteoutPrefix):
		in.tree.whiteout(dir, name[len(whiteoutPrefix):])
		return nil
	}

	file := &inode{}
	if file.Entry, err = attributes(h); err != nil {
		return err
	}
	switch h.Typeflag {
	case tar.TypeChar, tar.TypeBlock:
		file = device
	case tar.TypeLink:
		if file, err = in.tree.linkTarget(h.Linkname); err != nil {
			return err
		}
	case tar.TypeDir:
		file.Mode |= syscall.S_IFDIR
		if old := dir.children[name].inode; old.isDir() {
			old.Entry, file = file.Entry, old
		}
	case tar.TypeSymlink:
		if h.Linkname == "" || len(h.Linkname) >= maxPath || strings.ContainsRune(h.Linkname, 0) {
			return invalid("gives %.200q an impossible target", h.Name)
		}
		file.Mode, file.Link = syscall.S_IFLNK|0o777, strings.Clone(h.Linkname)
	case tar.TypeFifo:
		file.Mode |= syscall.S_IFIFO
	case tar.TypeReg, tar.TypeGNUSparse, tar.TypeCont:
		file.Mode |= syscall.S_IFREG
		if err := in.store(ctx, file, h.Name, h.Size, body); err != nil {
			return err
		}
	default:
		return invalid("gives %.200q the unknown type %q", h.Name, h.Typeflag)
	}
	if h.Typeflag != tar.TypeLink && file != device {
		if err := in.noteACLs(file, h); err != nil {
			return err
		}
	}
	return in.tree.put(dir, name, file)
}

// store sets file.Data, by the time that in.stores is done.
func (in *importer) store(ctx context.Context, file *inode, name string, size int64, body io.Reader) (err error) {
	if size < 0 || size > maxBytes-in.bytes {
		return invalid("holds more than %d GiB", maxBytes>>30)
	}
	in.bytes += size
	body = checkedBody{ctx, body}
	if size > smallFile {
		file.Data, err = snapshot.WriteBlob(ctx, in.sink, body)
		return err
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(body, data); err != nil || size == 0 {
		return err
	}
	in.acls.noteFile(name, data)
	in.storing.Add(1)
	in.stores.Go(func() (err error) {
		defer in.storing.Done()
		if file.Data, err = snapshot.WriteBlob(ctx, in.sink, bytes.NewReader(data)); err != nil {
			in.storeFailed.Store(true)
		}
		return err
	})
	return nil
}

// checkedBody can be cancelled in the middle of a hole, which reads nothing from the archive.
type checkedBody struct {
	ctx context.Context
	r   io.Reader
}

func (b checkedBody) Read(p []byte) (int, error) {
	if err := b.ctx.Err(); err != nil {
		return 0, err
	}
	n, err := b.r.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		err = invalid("cannot be read: %v", err)
	}
	return n, err
}
