package snapshot

import (
	"context"
	"errors"
	"math/big"
	"time"

	"github.com/forkyard/forkyard/internal/store/chunk"
)

// A rollout's copy of its task's directory keeps its inode numbers, as git's index and SQLite go by them. Only a file
// whose number the rest of the tree may have gets another, such as one that was moved in from outside.

// clashes finds those numbers, from the differences between two versions of a path.
type clashes struct {
	taken  uint64  // higher numbers are new to the tree
	freed  big.Int // a bit for each number that the old version gives up
	linked map[uint64]linkedFile
}

// A linkedFile has several names, of which some may lie elsewhere, or be unchanged.
type linkedFile struct {
	gone, come uint32 // names
	was, is    chunk.Hash
	// These are the old version's. A change to its names elsewhere moves them, and is no part of the graft.
	nlink uint32
	ctime time.Time
}

func (c *clashes) note(_ string, before, after *Entry) error {
	if before != nil {
		file := c.linked[before.Ino]
		if before.hasOtherNames() {
			file.gone, file.was = file.gone+1, before.inodeHash()
			file.nlink, file.ctime = before.Nlink, before.Ctime
			c.linked[before.Ino] = file
		}
		if !before.hasOtherNames() || file.gone >= before.Nlink {
			c.freed.SetBit(&c.freed, int(before.Ino), 1)
		}
	}
	hadOtherNames := before != nil && after != nil && before.Ino == after.Ino && before.hasOtherNames()
	if after != nil && (after.hasOtherNames() || hadOtherNames) && after.Ino <= c.taken {
		file := c.linked[after.Ino]
		file.come, file.is = file.come+1, after.inodeHash()
		c.linked[after.Ino] = file
	}
	return nil
}

// settle adds by to e's number if that clashes. A file that is still one with its names elsewhere is made to agree with them.
func (c *clashes) settle(e *Entry, by uint64) {
	if e.Ino == 0 || e.Ino > c.taken || c.freed.Bit(int(e.Ino)) == 1 {
		return
	}
	if file, linked := c.linked[e.Ino]; linked && file.was == file.is && file.come == file.gone {
		e.Nlink, e.Ctime = file.nlink, file.ctime
	} else {
		e.Ino += by
	}
}

func (e *Entry) hasOtherNames() bool { return e.Nlink > 1 && !e.isDir() }

// inodeHash is the same for all names of a file, however many it has had.
func (e Entry) inodeHash() chunk.Hash {
	var all encoder
	e.Name, e.Rank, e.Nlink, e.Ctime = "", 0, 0, e.Mtime
	all.entry(&e)
	return chunk.Sum(append(all.body, e.Data.root.Hash[:]...))
}

// inPlaceOf returns the graft's entry, with new numbers only where they would clash. old may be nil.
func (g *graft) inPlaceOf(ctx context.Context, old *Entry) (Entry, error) {
	e, c := *g.entry, &clashes{taken: g.shared, linked: map[uint64]linkedFile{}}
	if err := errors.Join(c.note("", old, &e), DiffTrees(ctx, g.reader, old.contents(), e.Dir, c.note)); err != nil {
		return e, err
	}
	return g.renumber(ctx, c, max(g.taken, e.Ino, e.Dir.maxIno), old, e)
}

func (e *Entry) contents() Tree {
	if e == nil {
		return Tree{}
	}
	return e.Dir
}

// renumber adds by to the numbers that clash, in and beneath e. It goes no deeper than DiffTrees has.
func (g *graft) renumber(ctx context.Context, c *clashes, by uint64, old *Entry, e Entry) (Entry, error) {
	if old != nil && old.Equal(e) {
		return e, nil
	}
	c.settle(&e, by)
	if e.Dir.IsEmpty() || e.Dir.Hash() == old.contents().Hash() {
		return e, nil
	}
	pages, err := e.Dir.Pages(ctx, g.reader)
	if err != nil {
		return e, err
	}
	w := NewDirWriter(g.reader, g.sink, pages)
	err = pages.Each(ctx, g.reader, func(child *Entry) error {
		was, err := Find(ctx, g.reader, old.contents(), child.Name)
		if err != nil {
			return err
		}
		next, err := g.renumber(ctx, c, by, was, *child)
		if err != nil {
			return err
		}
		return w.Add(ctx, &next)
	})
	if err == nil {
		e.Dir, err = w.Finish(ctx)
	}
	return e, err
}
