package lazyfs

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// contents are a directory's entries, by page. One that is made up has a single page. Only the chunk cache keeps pages.
type contents struct {
	reader snapshot.Reader
	pages  snapshot.Pages
	fixed  []snapshot.Entry
}

func (c contents) pageCount() int { return max(c.pages.Len(), min(len(c.fixed), 1)) }

// find returns the only page that may have a name, or -1.
func (c contents) find(name string) int {
	if c.fixed != nil {
		return 0
	}
	return c.pages.Find(name)
}

func (c contents) read(ctx context.Context, page int) ([]snapshot.Entry, error) {
	if c.fixed != nil {
		return c.fixed, nil
	}
	return c.pages.Read(ctx, c.reader, page)
}

// each calls use with the pages from the one numbered first, while it returns true.
func (c contents) each(ctx context.Context, first int, use func([]snapshot.Entry) bool) error {
	if c.fixed != nil && first == 0 {
		use(c.fixed)
	}
	for entries, err := range c.pages.From(ctx, c.reader, first) {
		if err != nil || !use(entries) {
			return err
		}
	}
	return nil
}

// contentsOf returns those of madeUp, or if that is nil, of tree.
func (fs *filesystem) contentsOf(ctx context.Context, madeUp *listing, tree snapshot.Tree) (contents, error) {
	if madeUp != nil {
		return contents{fixed: madeUp.fixed}, nil
	}
	pages, err := tree.Pages(ctx, fs.chunks)
	return contents{reader: fs.chunks, pages: pages}, err
}

var errClosed = errors.New("attachment is closed")

// serveDir calls use with the contents of the directory that req is about, which then has its listing.
func (fs *filesystem) serveDir(req *fuse.InHeader, use func(context.Context, *node, contents) error) fuse.Status {
	return fs.serve(req, func(ctx context.Context, n *node, e *snapshot.Entry) error {
		c, err := fs.contentsOf(ctx, n.dir.madeUp, e.Dir)
		if err != nil {
			return err
		}
		if err := fs.whileOpen(n, func() { fs.bindLocked(n.dir, e.Dir) }); err != nil {
			return err
		}
		return use(ctx, n, c)
	})
}

// whileOpen calls do with fs.mu held, unless the directory's attachment has been closed.
func (fs *filesystem) whileOpen(dir *node, do func()) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if dir.dir.owner.users == 0 {
		return errClosed
	}
	do()
	return nil
}

// A layout leads from a position in a listing to an entry. It takes a pass over all pages, which one request makes at a time,
// and the next carries on if that one runs out of time. Once complete it does not change.
type layout struct {
	turn   chan struct{}
	ends   []int // the number of entries in each page and those before
	ranked bool  // it is not listed by name; see snapshot.Entry
	// If it is ranked and has at most mostOrdered entries, order leads from a position to that in the order of names, and places back.
	order, places []int32
	ranks         []uint32 // so far
}

// mostOrdered bounds the entries of a ranked directory that one request may hold. For a larger one, see ranked.go.
const mostOrdered = 8 << 10

func (l *layout) complete(ctx context.Context, c contents) error {
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	err := c.each(ctx, len(l.ends), func(entries []snapshot.Entry) bool {
		l.ends = append(l.ends, l.start(len(l.ends))+len(entries))
		for i := range entries {
			if l.ranked = l.ranked || entries[i].Rank != 0; len(l.ranks) <= mostOrdered {
				l.ranks = append(l.ranks, entries[i].Rank)
			}
		}
		return true
	})
	if err == nil && l.ranks != nil {
		l.sortByRank()
		l.ranks = nil
	}
	return err
}

func (l *layout) sortByRank() {
	if !l.ranked || len(l.ranks) > mostOrdered {
		return
	}
	l.order, l.places = make([]int32, len(l.ranks)), make([]int32, len(l.ranks))
	for i := range l.order {
		l.order[i] = int32(i)
	}
	slices.SortStableFunc(l.order, func(a, b int32) int { return cmp.Compare(l.ranks[a], l.ranks[b]) })
	for place, i := range l.order {
		l.places[i] = int32(place)
	}
}

// A listed is an entry, and where it is stored.
type listed struct {
	*snapshot.Entry
	page, index int32
}

// from returns the entries from a position on, as many as one answer is likely to take. It is not for a ranked directory with no order.
func (l *layout) from(ctx context.Context, c contents, at int) (run []listed, err error) {
	const most = 256
	pages, size := map[int][]snapshot.Entry{}, l.start(len(l.ends))
	for ; at < size && len(run) < most; at++ {
		i := at
		if l.order != nil {
			i = int(l.order[at])
		}
		page, _ := slices.BinarySearch(l.ends, i+1)
		if pages[page] == nil && len(pages) > 0 && l.order == nil {
			break
		} else if pages[page] == nil {
			if pages[page], err = c.read(ctx, page); err != nil {
				return nil, err
			}
		}
		i -= l.start(page)
		run = append(run, listed{&pages[page][i], int32(page), int32(i)})
	}
	return run, nil
}

// start returns the position of a page's first entry.
func (l *layout) start(page int) int {
	if page == 0 {
		return 0
	}
	return l.ends[page-1]
}

var dots = []string{".", ".."}

// ReadDirPlus may leave room in its answer. The kernel asks again until an answer is empty.
func (fs *filesystem) ReadDirPlus(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	fs.listings.Add(1)
	if in.NodeId == fuse.FUSE_ROOT_ID {
		return fuse.OK
	}
	return fs.serveDir(&in.InHeader, func(ctx context.Context, n *node, c contents) (err error) {
		l := fs.layoutOf(n.dir)
		if err := l.complete(ctx, c); err != nil {
			return err
		}
		size, skipped := l.start(len(l.ends)), min(in.Offset, uint64(len(dots)))
		at := int(min(in.Offset-skipped, uint64(size)))
		var entries []listed
		var names []rankedName
		if at < size && l.ranked && l.order == nil {
			names, err = fs.ranked.namesOf(fs.ctx, n.dir.listing.tree, c, size)
		} else {
			entries, err = l.from(ctx, c, at)
		}
		if err != nil {
			return err
		}
		return fs.whileOpen(n, func() {
			if n.dir.size = size; l.order != nil {
				n.dir.listing.ordered = l
			}
			n.dir.listing.tabled = l.ranked && l.order == nil
			add := func(name string, mode uint32, ino uint64) *fuse.EntryOut {
				return out.AddDirLookupEntry(fuse.DirEntry{Name: name, Mode: mode, Ino: ino})
			}
			for _, dot := range dots[skipped:] {
				dir := n.dir
				if dot == ".." && dir.up != nil {
					dir = dir.up
				}
				if add(dot, unix.S_IFDIR, dir.shownIno) == nil {
					return
				}
			}
			for _, e := range names[min(at, len(names)):] {
				if add(e.name, e.mode, snapshot.ShownInode(e.ino)) == nil {
					return
				}
			}
			for _, e := range entries {
				slot := add(e.Name, e.Mode, snapshot.ShownInode(e.Ino))
				if slot == nil {
					return
				}
				if fs.crowdedLocked() {
					fs.noteChurnLocked()
					continue
				}
				fs.fillEntryLocked(slot, fs.showLocked(n.dir.owner, n.id, source{n.dir.listing, e.page, e.index}, e.Entry), e.Entry)
			}
			n.dir.whole = n.dir.whole || at+len(entries) >= size
		})
	})
}

func (fs *filesystem) layoutOf(d *directory) *layout {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if d.listing.layout == nil {
		d.listing.layout = &layout{turn: make(chan struct{}, 1)}
	}
	return d.listing.layout
}
