package lazyfs

import (
	"context"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/pagecache"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A program reads small files one after another, and waits for the server and the disk at each. So once its misses show
// which it will want, those are put into the page cache a directory at a time, and many directories at once. Either it is
// reading a tree in order (scan.go), or it has begun on the files that its sandbox usually reads (usual.go).
const (
	smallFile = 1 << 20
	// A fill takes at most fillBytes, from at most fillDirs directories, of which it works on fillWidth at a time.
	fillBytes, fillDirs, fillWidth = 64 << 20, 2048, 8
)

// IsSmall reports whether e is a file that may be warmed together with others.
func IsSmall(e *snapshot.Entry) bool { return e.Data.DataBytes() > 0 && e.Data.Size() <= smallFile }

// A moment is a time in a word. Zero is never.
type moment time.Duration

var started = time.Now()

func now() moment { return moment(time.Since(started)) + 1 }

func (m moment) within(d time.Duration) bool { return m != 0 && time.Duration(now()-m) < d }

// noteSmallLocked learns from a thread's miss at the start of a small file.
func (fs *filesystem) noteSmallLocked(n *node, thread uint32) {
	d, src := n.openName()
	if d == nil || n.filled.within(warmAgainAfter) { // it is on its way
		return
	}
	evicted := n.filled != 0
	fs.noteUsualLocked(d, n, thread, evicted)
	fs.noteScanLocked(d, src, thread, evicted)
	n.filled, n.usual = now(), true
}

// openName returns a stored directory of an open attachment that has n, and where. Relatives share the file, and any of
// their names for it will do.
func (n *node) openName() (*directory, source) {
	for _, src := range slices.Backward(n.sources) {
		for _, a := range src.listing.owners {
			if d := a.listings[src.listing]; a.users > 0 && d != nil && src.listing.fixed == nil {
				return d, src
			}
		}
	}
	return nil, source{}
}

// A fill warms small files. Errors only leave them cold.
type fill struct {
	*filesystem
	// ctx has its misses count as those of the thread that it works for.
	ctx context.Context
	// evicted says that the kernel has lost some of what it was given, so that only recent gifts count.
	evicted bool
	width   chan struct{}
	dirs    sync.WaitGroup

	bytesLeft, dirsLeft int64 // guarded by mu
}

// startFill calls plan in the background, and then done, with fs.mu held, once all that it has added is warm.
func (fs *filesystem) startFill(thread uint32, evicted bool, plan func(*fill), done func()) {
	f := &fill{
		filesystem: fs, ctx: cache.ForReader(fs.ctx, thread), evicted: evicted,
		width: make(chan struct{}, fillWidth), bytesLeft: fillBytes, dirsLeft: fillDirs,
	}
	go func() {
		plan(f)
		f.dirs.Wait()
		fs.mu.Lock()
		defer fs.mu.Unlock()
		done()
	}()
}

// add starts to list a directory of a's and to warm its wanted files, and reports whether there is room for more.
func (f *fill) add(a *attachment, dir string, wanted func(*snapshot.Entry) bool) bool {
	f.width <- struct{}{}
	f.mu.Lock()
	more := f.dirsLeft > 0 && f.bytesLeft > 0 && a.users > 0
	f.mu.Unlock()
	f.dirs.Go(func() {
		defer func() { <-f.width }()
		if more {
			f.warmDir(a, dir, wanted)
		}
	})
	return more
}

// resolve returns the contents of the directory at a path, and its tree unless it is made up. It follows no links.
func (f *fill) resolve(ctx context.Context, a *attachment, dir string) (c contents, tree snapshot.Tree) {
	l := a.top
	c.fixed = l.fixed
	for name := range strings.SplitSeq(strings.TrimSuffix(a.name+"/"+dir, "/"), "/") {
		var entries []snapshot.Entry
		if page := c.find(name); page >= 0 {
			entries, _ = c.read(ctx, page)
		}
		i, ok := findEntry(entries, name)
		if !ok || !isDir(&entries[i]) {
			return contents{}, snapshot.Tree{}
		}
		if l != nil {
			l = l.madeUp[name]
		}
		if l == nil {
			tree = entries[i].Dir
		}
		c, _ = f.contentsOf(ctx, l, tree)
	}
	return c, tree
}

func (f *fill) warmDir(a *attachment, dir string, wanted func(*snapshot.Entry) bool) {
	ctx, cancel := context.WithTimeout(f.ctx, tryTimeout)
	defer cancel()
	c, tree := f.resolve(ctx, a, dir)
	if tree.IsEmpty() {
		return
	}
	f.mu.Lock()
	f.dirsLeft--
	d := a.listings[f.shared[tree.Key()]]
	listed := d != nil && d.whole
	f.mu.Unlock()
	// The kernel takes pages only for files that it has looked up.
	where := path.Join(volumes[f.volume].name, a.name, dir)
	list := sync.OnceFunc(func() { f.await(Upcall{List: where}) })
	_ = c.each(ctx, 0, func(entries []snapshot.Entry) bool {
		var files []*snapshot.Entry
		for i := range entries {
			if e := &entries[i]; IsSmall(e) && wanted(e) {
				files = append(files, e)
			}
		}
		if names, tabled := f.unshown(tree, files); names != nil {
			f.await(Upcall{List: where, Names: names})
		} else if files != nil && !listed && !tabled {
			list()
		}
		for ids, blobs := f.claim(tree, &files); ids != nil; ids, blobs = f.claim(tree, &files) {
			f.warmBlobs(ctx, ids, blobs, list)
		}
		return len(files) == 0 // or else the fill is over
	})
}

// unshown returns the names of files that the kernel lacks, if listing their directory would not give it them.
func (f *fill) unshown(tree snapshot.Tree, files []*snapshot.Entry) (names []string, tabled bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	l := f.shared[tree.Key()]
	if l == nil || !l.tabled {
		return nil, false
	}
	for _, e := range files {
		if n := l.files[e.Name]; (n == nil || n.lookups == 0) && f.bytesLeft > 0 && !f.crowdedLocked() {
			names = append(names, e.Name)
		}
	}
	return names, true
}

// claim takes from files the next piece of those that are cold, and that nobody else is warming.
func (f *fill) claim(tree snapshot.Tree, files *[]*snapshot.Entry) (ids []uint64, blobs []snapshot.Blob) {
	f.mu.Lock()
	defer f.mu.Unlock()
	l := f.shared[tree.Key()]
	if l == nil || !l.open() {
		return nil, nil
	}
	for room := int64(warmPiece); len(*files) > 0 && (*files)[0].Data.Size() <= room && f.bytesLeft > 0; *files = (*files)[1:] {
		e := (*files)[0]
		if n := l.files[e.Name]; n != nil && (n.filled == 0 || f.evicted && !n.filled.within(warmAgainAfter)) {
			n.filled, n.usual = now(), true
			size := max(e.Data.Size(), snapshot.PageSize)
			ids, blobs, room, f.bytesLeft = append(ids, n.id), append(blobs, e.Data), room-size, f.bytesLeft-size
		}
	}
	return ids, blobs
}

func (f *fill) warmBlobs(ctx context.Context, ids []uint64, blobs []snapshot.Blob, list func()) {
	f.fileSlots <- struct{}{}
	defer func() { <-f.fileSlots }()
	buf, giveBack := pagecache.Borrow(warmPiece)
	defer giveBack()
	contents, _ := snapshot.ReadAll(ctx, f.chunks, blobs, buf)
	for i, data := range contents {
		if !f.store(ids[i], 0, data) { // the answer that shows it may still be on its way
			list()
			f.store(ids[i], 0, data)
		}
	}
}
