package lazyfs

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A fill makes a request or more for each directory, and takes only small files. From a distant store all the usual files are
// first fetched to the host's disk together, the libraries among them too, in about one request a pack. See journal/distant-store.md.
const (
	// largeUsual is the size up to which a file can be usual.
	largeUsual = 32 << 20
	// One such fetch is of at most distantBytes, and looks into distantWidth directories at a time.
	distantBytes, distantWidth = 128 << 20, 64
)

// MayBeUsual reports whether e is a file that is worth remembering once it has been read.
func MayBeUsual(e *snapshot.Entry) bool { return e.Data.DataBytes() > 0 && e.Data.Size() <= largeUsual }

// fetchTogether starts to fetch the wanted files of a set that are in some of a's directories.
func (f *fill) fetchTogether(a *attachment, set snapshot.FileSet, dirs []string, wanted func(*snapshot.Entry) bool) {
	ctx, cancel := context.WithTimeout(f.ctx, tryTimeout)
	defer cancel()
	var mu sync.Mutex
	var refs []pack.Ref
	room := int64(distantBytes)
	add := func(e *snapshot.Entry) (more bool) {
		mu.Lock()
		room -= e.Data.DataBytes()
		more = room >= 0
		mu.Unlock()
		if more {
			found, _ := e.Data.Refs(ctx, f.chunks, 0, e.Data.Size()) // the read that needs them reports it
			mu.Lock()
			defer mu.Unlock()
			refs = append(refs, found...)
		}
		return more
	}
	var all errgroup.Group
	all.SetLimit(distantWidth)
	for _, dir := range dirs {
		all.Go(func() error {
			c, _ := f.resolve(ctx, a, dir)
			return c.each(ctx, 0, func(entries []snapshot.Entry) bool {
				return !slices.ContainsFunc(entries, func(e snapshot.Entry) bool { return wanted(&e) && set.Has(dir, e.Ino) && !add(&e) })
			})
		})
	}
	_ = all.Wait() // errors only leave files cold
	f.chunks.PrefetchAround(refs)
}
