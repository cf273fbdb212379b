package snapshot

import (
	"context"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/forkyard/forkyard/internal/store/pack"
)

// WriteDir stores a directory, whose entries may come in any order.
func WriteDir(ctx context.Context, sink pack.Sink, entries []Entry) (Tree, error) {
	if len(entries) > maxEntries {
		return Tree{}, fmt.Errorf("a directory of %d entries is over the limit of %d", len(entries), maxEntries)
	}
	sorted := make([]*Entry, len(entries))
	for i := range entries {
		sorted[i] = &entries[i]
	}
	slices.SortFunc(sorted, func(a, b *Entry) int { return strings.Compare(a.Name, b.Name) })
	var sum summary
	index, page, first := encoder{kind: kindPages}, encoder{kind: kindEntries}, 0
	for i, e := range sorted {
		if !validName(e.Name) || i > 0 && sorted[i-1].Name == e.Name {
			return Tree{}, fmt.Errorf("the name %q is invalid or repeated", e.Name)
		}
		page.entry(e)
		sum.add(e)
		cut := i-first >= minPageEntries && crc32.ChecksumIEEE([]byte(e.Name))%pageCutOneIn == 0
		if !cut && len(page.body) < maxPageBody && i < len(sorted)-1 {
			continue
		}
		l, err := page.store(ctx, sink, link{}, totalBytes(page.links))
		if err != nil {
			return Tree{}, err
		}
		index.string(sorted[first].Name)
		index.links, page, first = append(index.links, l), encoder{kind: kindEntries}, i+1
	}
	switch len(index.links) {
	case 0:
		return Tree{}, nil
	case 1:
		return Tree{root: index.links[0], summary: sum}, nil
	}
	l, err := index.store(ctx, sink, link{}, totalBytes(index.links))
	return Tree{root: l, summary: sum}, err
}

func totalBytes(links []link) (n int64) {
	for _, l := range links {
		n += l.bytes
	}
	return n
}

// ReadDir returns a directory's entries, sorted by name. They may be shared, and must not be changed.
func ReadDir(ctx context.Context, r Reader, t Tree) ([]Entry, error) {
	pages, _, err := t.pages(ctx, r)
	if err != nil {
		return nil, err
	}
	preload(ctx, r, refsOf(pages))
	var entries []Entry
	for _, l := range pages {
		page, err := loadKind(ctx, r, l, kindEntries)
		if err != nil {
			return nil, err
		}
		if len(pages) == 1 {
			return slices.Clip(page.entries), nil
		}
		if n := len(entries); n > 0 && (entries[n-1].Name >= page.entries[0].Name || n+len(page.entries) > maxEntries) {
			return nil, corrupt("directory %s is out of order or too large", t.Hash())
		}
		entries = append(entries, page.entries...)
	}
	return entries, nil
}

// pages returns the nodes that hold the entries, and a lower bound on the names in each.
func (t Tree) pages(ctx context.Context, r Reader) (pages []link, firsts []string, err error) {
	if t.IsEmpty() {
		return nil, nil, nil
	}
	n, err := load(ctx, r, t.root)
	if err != nil {
		return nil, nil, err
	}
	if n.kind == kindPages {
		return n.links, n.firsts, nil
	}
	return []link{t.root}, []string{""}, nil
}

// Lookup returns the entry at a slash-separated path below t, or fs.ErrNotExist. It follows no symbolic links.
func Lookup(ctx context.Context, r Reader, t Tree, name string) (Entry, error) {
	var e Entry
	for part := range strings.SplitSeq(strings.TrimPrefix(name, "/"), "/") {
		pages, firsts, err := t.pages(ctx, r)
		if err != nil {
			return Entry{}, err
		}
		i, found := slices.BinarySearch(firsts, part)
		if !found {
			i--
		}
		if i < 0 {
			return Entry{}, fs.ErrNotExist
		}
		page, err := loadKind(ctx, r, pages[i], kindEntries)
		if err != nil {
			return Entry{}, err
		}
		i, found = slices.BinarySearchFunc(page.entries, part, func(e Entry, s string) int { return strings.Compare(e.Name, s) })
		if !found {
			return Entry{}, fs.ErrNotExist
		}
		e, t = page.entries[i], page.entries[i].Dir
	}
	return e, nil
}

// DiffTrees calls fn for each path whose entry differs, in order and parents first, skipping what the trees share.
// before is nil for a path that only b has, and after for one that only a has.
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
	as, err := ReadDir(ctx, r, a)
	if err != nil {
		return err
	}
	bs, err := ReadDir(ctx, r, b)
	for err == nil && len(as)+len(bs) > 0 {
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
		if err = fn(name, before, after); err == nil {
			err = diffTrees(ctx, r, a, b, name, depth+1, fn)
		}
	}
	return err
}
