package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/forkyard/forkyard/internal/store/pack"
)

// ListingOrder returns the indexes of a directory's entries, which are sorted by name, in the order in which a mount
// lists them. It returns nil if that is the same.
func ListingOrder(entries []Entry) []int32 {
	if !slices.ContainsFunc(entries, func(e Entry) bool { return e.Rank != 0 }) {
		return nil
	}
	order := make([]int32, len(entries))
	for i := range order {
		order[i] = int32(i)
	}
	slices.SortStableFunc(order, func(a, b int32) int { return cmp.Compare(entries[a].Rank, entries[b].Rank) })
	return order
}

// Reorder returns a tree in which the directory at a path lists its entries in the order of names. Any others come
// first. It is for a directory that a program is in the middle of listing.
func Reorder(ctx context.Context, r Reader, sink pack.Sink, t Tree, path string, names []string) (Tree, error) {
	entries, err := ReadDir(ctx, r, t)
	if err != nil {
		return Tree{}, err
	}
	entries = slices.Clone(entries)
	find := func(name string) (int, bool) {
		return slices.BinarySearchFunc(entries, name, func(e Entry, name string) int { return strings.Compare(e.Name, name) })
	}
	if first, rest, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/"); first != "" {
		i, found := find(first)
		if !found {
			return Tree{}, fmt.Errorf("%s: %w", first, fs.ErrNotExist)
		}
		if entries[i].Dir, err = Reorder(ctx, r, sink, entries[i].Dir, rest, names); err != nil {
			return Tree{}, err
		}
	} else {
		for i := range entries {
			entries[i].Rank = 0
		}
		for rank, name := range names {
			if i, found := find(name); found {
				entries[i].Rank = uint32(rank + 1)
			}
		}
	}
	reordered, err := WriteDir(ctx, sink, entries)
	reordered.self = t.self
	return reordered, err
}
