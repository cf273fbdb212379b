package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"iter"
	"path"
	"slices"
	"strings"

	"github.com/forkyard/forkyard/internal/store/pack"
)

// ErrTooManyEntries says that the format cannot hold a directory.
var ErrTooManyEntries = fmt.Errorf("a directory has more than %d entries", maxEntries)

// WriteDir stores a directory, whose entries may come in any order.
func WriteDir(ctx context.Context, sink pack.Sink, entries []Entry) (Tree, error) {
	sorted := make([]*Entry, len(entries))
	for i := range entries {
		sorted[i] = &entries[i]
	}
	slices.SortFunc(sorted, func(a, b *Entry) int { return strings.Compare(a.Name, b.Name) })
	w := NewDirWriter(nil, sink, Pages{})
	for _, e := range sorted {
		if err := w.Add(ctx, e); err != nil {
			return Tree{}, err
		}
	}
	return w.Finish(ctx)
}

// A DirWriter stores a directory a page at a time, and keeps only the pages' links.
type DirWriter struct {
	reader Reader
	sink   pack.Sink
	base   Pages

	index, page           encoder
	first, last           string // of the page, and of all
	inPage, inAll, stored int
	summary               summary
}

// NewDirWriter returns a writer whose result shares the pages that base has already.
func NewDirWriter(r Reader, sink pack.Sink, base Pages) *DirWriter {
	return &DirWriter{reader: r, sink: sink, base: base, index: encoder{kind: kindPages}, page: encoder{kind: kindEntries}}
}

// Add takes the entries in the order of their names.
func (w *DirWriter) Add(ctx context.Context, e *Entry) error {
	if !validName(e.Name) || e.Name <= w.last {
		return fmt.Errorf("the name %q is invalid or repeated", e.Name)
	}
	if w.inAll++; w.inAll > maxEntries {
		return ErrTooManyEntries
	}
	if w.inPage++; w.inPage == 1 {
		w.first = e.Name
	}
	w.last = e.Name
	w.page.entry(e)
	w.summary.add(e)
	if w.inPage > minPageEntries && crc32.ChecksumIEEE([]byte(e.Name))%pageCutOneIn == 0 || len(w.page.body) >= maxPageBody {
		return w.endPage(ctx)
	}
	return nil
}

func (w *DirWriter) endPage(ctx context.Context) error {
	var old link
	if i, found := slices.BinarySearch(w.base.firsts, w.first); found {
		n, err := load(ctx, w.reader, w.base.links[i])
		if err != nil {
			return err
		}
		// A hash leaves locations out, and the result must reach the very chunks that it was given.
		if slices.EqualFunc(n.links, w.page.links, func(a, b link) bool { return a.Ref == b.Ref }) {
			old = w.base.links[i]
		}
	}
	l, err := w.page.store(ctx, w.sink, old, totalBytes(w.page.links))
	if err != nil {
		return err
	}
	if l.Ref != old.Ref {
		w.stored += w.inPage
	}
	w.index.string(w.first)
	w.index.links, w.page, w.inPage = append(w.index.links, l), encoder{kind: kindEntries}, 0
	return nil
}

// Stored returns how many entries are in the pages that it could not share.
func (w *DirWriter) Stored() int { return w.stored }

// Finish returns the directory.
func (w *DirWriter) Finish(ctx context.Context) (Tree, error) {
	if w.inPage > 0 {
		if err := w.endPage(ctx); err != nil {
			return Tree{}, err
		}
	}
	switch len(w.index.links) {
	case 0:
		return Tree{}, nil
	case 1:
		return Tree{root: w.index.links[0], summary: w.summary}, nil
	}
	l, err := w.index.store(ctx, w.sink, link{}, totalBytes(w.index.links))
	return Tree{root: l, summary: w.summary}, err
}

func totalBytes(links []link) (n int64) {
	for _, l := range links {
		n += l.bytes
	}
	return n
}

// Pages are the parts in which a directory is stored, in the order of their names. An entry takes 400 bytes of memory, and
// a directory may have millions, so whatever a sandbox can set going reads a page at a time. The zero value has none.
type Pages struct {
	links  []link
	firsts []string // a lower bound on the names in each
	shift  uint64
}

// Pages reads the list of a directory's pages.
func (t Tree) Pages(ctx context.Context, r Reader) (Pages, error) {
	if t.IsEmpty() {
		return Pages{}, nil
	}
	n, err := load(ctx, r, t.root)
	if err != nil {
		return Pages{}, err
	}
	if n.kind == kindPages {
		return Pages{n.links, n.firsts, t.shift}, nil
	}
	return Pages{[]link{t.root}, []string{""}, t.shift}, nil
}

// Len returns the number of pages.
func (p Pages) Len() int { return len(p.links) }

// Find returns the only page that may have a name, or -1.
func (p Pages) Find(name string) int {
	i, found := slices.BinarySearch(p.firsts, name)
	if found {
		return i
	}
	return i - 1
}

// Read returns a page's entries, sorted by name. They are shared, and must not be changed.
func (p Pages) Read(ctx context.Context, r Reader, i int) ([]Entry, error) {
	n, err := loadKind(ctx, r, p.links[i], kindEntries)
	if err != nil {
		return nil, err
	}
	if n.entries[0].Name < p.firsts[i] || i+1 < len(p.firsts) && n.entries[len(n.entries)-1].Name >= p.firsts[i+1] {
		return nil, corrupt("the directory with page %s is out of order", p.links[i].Hash)
	}
	return n.shiftedEntries(p.shift), nil
}

// From reads the pages in turn, from the one numbered first. An error is the last thing that it yields.
func (p Pages) From(ctx context.Context, r Reader, first int) iter.Seq2[[]Entry, error] {
	return func(yield func([]Entry, error) bool) {
		const fetchedTogether = 64
		for i := first; i < len(p.links); i++ {
			if (i-first)%fetchedTogether == 0 {
				preload(ctx, r, refsOf(p.links[i:min(i+fetchedTogether, len(p.links))]))
			}
			entries, err := p.Read(ctx, r, i)
			if !yield(entries, err) || err != nil {
				return
			}
		}
	}
}

// Each calls fn with every entry in order, until it fails. The entry is shared, and keeps its whole page in memory.
func (p Pages) Each(ctx context.Context, r Reader, fn func(*Entry) error) error {
	for entries, err := range p.From(ctx, r, 0) {
		for i := 0; i < len(entries) && err == nil; i++ {
			err = fn(&entries[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ReadDir returns all of a directory's entries, sorted by name. They may be shared, and must not be changed.
func ReadDir(ctx context.Context, r Reader, t Tree) ([]Entry, error) {
	pages, err := t.Pages(ctx, r)
	if err != nil {
		return nil, err
	}
	var entries []Entry
	for page, err := range pages.From(ctx, r, 0) {
		if err != nil || pages.Len() == 1 {
			return page, err
		}
		if entries = append(entries, page...); len(entries) > maxEntries {
			return nil, corrupt("directory %s is too large", t.Hash())
		}
	}
	return entries, nil
}

// Lookup returns the entry at a slash-separated path below t, or fs.ErrNotExist. It follows no symbolic links.
func Lookup(ctx context.Context, r Reader, t Tree, name string) (Entry, error) {
	var e Entry
	for part := range strings.SplitSeq(strings.TrimPrefix(name, "/"), "/") {
		pages, err := t.Pages(ctx, r)
		if err != nil {
			return Entry{}, err
		}
		i := pages.Find(part)
		if i < 0 {
			return Entry{}, fs.ErrNotExist
		}
		page, err := pages.Read(ctx, r, i)
		if err != nil {
			return Entry{}, err
		}
		i, found := slices.BinarySearchFunc(page, part, func(e Entry, s string) int { return strings.Compare(e.Name, s) })
		if !found {
			return Entry{}, fs.ErrNotExist
		}
		e, t = page[i], page[i].Dir
	}
	return e, nil
}

// DiffTrees calls fn for each path whose entry differs, in order and parents first, skipping what the trees share.
// before is nil for a path that only b has, and after for one that only a has. If fn returns fs.SkipDir, nothing beneath its path is read.
func DiffTrees(ctx context.Context, r Reader, a, b Tree, fn func(path string, before, after *Entry) error) error {
	return diffTrees(ctx, r, a, b, "", 0, fn)
}

func diffTrees(ctx context.Context, r Reader, a, b Tree, dir string, depth int, fn func(string, *Entry, *Entry) error) error {
	if a.Hash() == b.Hash() {
		return nil
	}
	if depth > maxDepth {
		return errTooDeep
	}
	nextOfA, stopA := a.pull(ctx, r)
	defer stopA()
	nextOfB, stopB := b.pull(ctx, r)
	defer stopB()
	var as, bs []Entry
	for {
		var errA, errB error
		if len(as) == 0 {
			as, errA, _ = nextOfA()
		}
		if len(bs) == 0 {
			bs, errB, _ = nextOfB()
		}
		if err := cmp.Or(errA, errB); err != nil || len(as)+len(bs) == 0 {
			return err
		}
		var before, after *Entry
		var name string
		inA := len(bs) == 0 || len(as) > 0 && as[0].Name <= bs[0].Name
		inB := len(as) == 0 || len(bs) > 0 && bs[0].Name <= as[0].Name
		a, b = Tree{}, Tree{}
		if inA {
			before, name, a, as = &as[0], as[0].Name, as[0].Dir, as[1:]
		}
		if inB {
			after, name, b, bs = &bs[0], bs[0].Name, bs[0].Dir, bs[1:]
		}
		if inA && inB && before.Equal(*after) {
			continue
		}
		name = path.Join(dir, name)
		err := fn(name, before, after)
		if err == nil {
			err = diffTrees(ctx, r, a, b, name, depth+1, fn)
		}
		if err != nil && !errors.Is(err, fs.SkipDir) {
			return err
		}
	}
}

// pull returns a directory's pages one by one, and then nothing.
func (t Tree) pull(ctx context.Context, r Reader) (next func() ([]Entry, error, bool), stop func()) {
	return iter.Pull2(func(yield func([]Entry, error) bool) {
		if pages, err := t.Pages(ctx, r); err != nil {
			yield(nil, err)
		} else {
			pages.From(ctx, r, 0)(yield)
		}
	})
}
