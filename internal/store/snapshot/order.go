package snapshot

import (
	"context"
	"fmt"
	"strings"

	"github.com/forkyard/forkyard/internal/store/pack"
)

// Reorder returns a tree in which the directory at a path lists its entries in the order of names. Any others come
// first. It is for a directory that a program is in the middle of listing.
func Reorder(ctx context.Context, r Reader, sink pack.Sink, t Tree, path string, names []string) (Tree, error) {
	var change func(*Entry)
	if first, rest, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/"); first != "" {
		below, err := Lookup(ctx, r, t, first)
		if err != nil {
			return Tree{}, fmt.Errorf("%s: %w", first, err)
		}
		if below.Dir, err = Reorder(ctx, r, sink, below.Dir, rest, names); err != nil {
			return Tree{}, err
		}
		change = func(e *Entry) {
			if e.Name == first {
				e.Dir = below.Dir
			}
		}
	} else {
		ranks := make(map[string]uint32, len(names))
		for i, name := range names {
			ranks[name] = uint32(i + 1)
		}
		change = func(e *Entry) { e.Rank = ranks[e.Name] }
	}
	pages, err := t.Pages(ctx, r)
	if err != nil {
		return Tree{}, err
	}
	w := NewDirWriter(r, sink, pages)
	var changed Entry
	if err := pages.Each(ctx, r, func(e *Entry) error {
		changed = *e
		change(&changed)
		return w.Add(ctx, &changed)
	}); err != nil {
		return Tree{}, err
	}
	reordered, err := w.Finish(ctx)
	reordered.self = t.self
	return reordered, err
}
