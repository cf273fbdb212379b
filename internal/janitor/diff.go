package janitor

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"path"
	"strings"
	"syscall"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// diffBatch is how many changes one message has.
const diffBatch = 1000

// Diff lists the paths that differ between two snapshots. An image's name will
// do for either, and so will a sandbox's id, for its last saved state.
func (j *Janitor) Diff(ctx context.Context, req *api.DiffRequest, stream *connect.ServerStream[api.DiffResponse]) error {
	err := j.diff(ctx, req, stream.Send)
	if errors.Is(err, chunk.ErrCorrupt) {
		return api.Errorf(api.Corrupt, "%v", err)
	}
	return err
}

func (j *Janitor) diff(ctx context.Context, req *api.DiffRequest, send func(*api.DiffResponse) error) error {
	done, err := j.memory.diffing.take(ctx)
	if err != nil {
		return err
	}
	defer func() { done() }()
	reader, err := j.diffReader()
	if err != nil {
		return err
	}
	from, err := j.files(ctx, reader, req.From)
	if err != nil {
		return err
	}
	to, err := j.files(ctx, reader, req.To)
	if err != nil {
		return err
	}
	var changes []*api.Change
	flush := func() error {
		batch := changes
		changes = nil
		done() // its caller may never read
		done = func() {}
		if err := send(&api.DiffResponse{Changes: batch}); err != nil {
			return err
		}
		again, err := j.memory.diffing.take(ctx)
		if err == nil {
			done = again
		}
		return err
	}
	err = snapshot.DiffTrees(ctx, reader, from, to, func(name string, before, after *snapshot.Entry) error {
		change := &api.Change{Kind: api.Change_MODIFIED, Path: strings.ToValidUTF8(path.Join("/", name), "\uFFFD")}
		switch {
		case before == nil:
			change.Kind = api.Change_ADDED
		case after == nil:
			change.Kind, after = api.Change_REMOVED, before
		case !modified(before, after):
			return nil
		}
		change.Size = uint64(after.Data.Size())
		if changes = append(changes, change); len(changes) == diffBatch {
			return flush()
		}
		return nil
	})
	if err != nil || len(changes) == 0 {
		return err
	}
	return flush()
}

// diffReader returns the one that all diffs share, so that those that wait for their callers hold no cache.
func (j *Janitor) diffReader() (snapshot.Reader, error) {
	shared := j.memory.forDiffs
	shared.Lock()
	defer shared.Unlock()
	if shared.reader == nil {
		reader, err := j.chunks()
		if err != nil {
			return nil, err
		}
		shared.reader = reader
	}
	return shared.reader, nil
}

// modified ignores what changes by merely reading a file, or working in a directory.
func modified(a, b *snapshot.Entry) bool {
	return a.Mode != b.Mode || a.UID != b.UID || a.GID != b.GID || a.Rdev != b.Rdev || a.Link != b.Link ||
		a.Data.Hash() != b.Data.Hash() || a.Data.Size() != b.Data.Size() || !maps.EqualFunc(a.Xattrs, b.Xattrs, bytes.Equal) ||
		a.Mode&syscall.S_IFMT != syscall.S_IFDIR && !a.Mtime.Equal(b.Mtime)
}

func (j *Janitor) files(ctx context.Context, reader snapshot.Reader, name string) (snapshot.Tree, error) {
	for _, like := range []ledger.Record{&ledger.Snapshot{ID: name}, &ledger.Image{Name: name}, &ledger.Sandbox{ID: name}} {
		r, err := j.ledger.Reread(ctx, like)
		if errors.Is(err, ledger.ErrNotFound) {
			continue
		}
		if err != nil {
			return snapshot.Tree{}, err
		}
		manifest, err := snapshot.Open(ctx, reader, *ledger.RootOf(r))
		if err != nil {
			return snapshot.Tree{}, err
		}
		return manifest.Files, nil
	}
	return snapshot.Tree{}, api.Errorf(api.NotFound, "no snapshot, image or sandbox is called %q", name)
}
