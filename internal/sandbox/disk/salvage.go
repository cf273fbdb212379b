package disk

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A sandbox can make more directories, names and attributes than a capture has room for. When it has to end all the
// same, a salvage leaves out that excess and keeps the rest (journal/salvage.md). Each directory divides its allowance
// evenly among its subdirectories, and what one does not need goes to the others. So only the heaviest lose anything.

// An Allowance is how much a salvage may spend on new names and attributes. Zero means that it does not count them.
type Allowance int64

const leastAllowance = 256 << 10

// After returns the allowance to try after a salvage has ended with err, and false if a smaller one would not help.
func (a Allowance) After(err error) (Allowance, bool) {
	if a == 0 {
		a = maxMetadata * 3 / 2
	}
	return a / 2, a/2 >= leastAllowance && (errors.Is(err, ErrTooManyNames) || errors.Is(err, budget.ErrTooLarge))
}

// Salvage is Capture for a disk that will never be written again. Where Capture would fail for what is on the disk, it
// leaves that out, and the attached tree shows in its place. leftOut says where, in words, and is empty if nothing was.
func (d *Disk) Salvage(ctx context.Context, sink pack.Sink, allowance Allowance) (tree snapshot.Tree, leftOut string, err error) {
	if allowance > 0 { // the last capture's listings are whole
		d.Retain(func(int64) bool { return false })
	}
	s := &salvage{allowance: int64(allowance)}
	tree, err = d.capture(&capture{ctx: ctx, sink: sink, salvage: s})
	if err != nil || s.count == 0 {
		return tree, "", err
	}
	d.Retain(func(int64) bool { return false }) // and this one's are not
	slices.Sort(s.places)
	return tree, fmt.Sprintf("%d of its files and directories were too many or too deep to save, and were left out, in %s", s.count, strings.Join(s.places, ", ")), nil
}

type salvage struct {
	allowance int64
	// weights has what the contents of each upper directory would cost, by inode.
	weights []uint32

	mu     sync.Mutex
	count  int
	places []string // the first few
}

// note records that count names in dir are left out.
func (s *salvage) note(dir *frame, count int) {
	const mostPlaces, longestPlace = 5, 100
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.count += count; count == 0 || len(s.places) == mostPlaces {
		return
	}
	var names []string
	for f := dir; f.depth > 0; f = f.up {
		names = append(names, f.name)
	}
	slices.Reverse(names)
	place := "/" + strings.Join(names, "/")
	if len(place) > longestPlace {
		place = place[:longestPlace] + "..."
	}
	if place = fmt.Sprintf("%q", place); !slices.Contains(s.places, place) {
		s.places = append(s.places, place)
	}
}

// leavesOut reports whether err, met at one name in dir, costs only that name.
func (s *salvage) leavesOut(dir *frame, err error) bool {
	if s == nil || !errors.Is(err, ErrTooDeep) && !errors.Is(err, snapshot.ErrTooManyEntries) {
		return false
	}
	s.note(dir, 1)
	return true
}

// counts reports whether names are being rationed.
func (s *salvage) counts() bool { return s != nil && s.allowance > 0 }

// beginSalvage fills in the weights. It scans the index too, unless the attached tree has too many hard links to follow.
func (c *capture) beginSalvage(top *frame) error {
	s := c.salvage
	top.share, s.weights = s.allowance, make([]uint32, c.upper.inodes+1)
	if _, err := c.weighDir(top.upper, upperDir, 0); err != nil {
		return err
	}
	c.most = s.allowance
	err := c.scanIndex()
	if c.most = maxMetadata; errors.Is(err, ErrTooManyNames) {
		s.count, s.places, c.next.linked = 1, []string{"the other names of inherited hard links"}, nil
		return nil
	}
	return err
}

func (c *capture) weighDir(parent int, name string, depth int) (weight int64, err error) {
	dir, err := unix.Openat(parent, name, unix.O_RDONLY|dirFlags, 0)
	if err != nil {
		return 0, err
	}
	defer closeFD(dir)
	err = c.eachWeighed(dir, func(ch child, st *unix.Stat_t, own int64) (err error) {
		var below int64
		if st.Mode&unix.S_IFMT == unix.S_IFDIR && depth < MaxDepth {
			below, err = c.weighDir(dir, ch.name, depth+1)
		}
		weight += own + below
		return err
	})
	var st unix.Stat_t
	if err = errors.Join(err, unix.Fstat(dir, &st)); err == nil {
		c.salvage.weights[st.Ino] = uint32(min(weight, math.MaxUint32))
	}
	return weight, err
}

// eachWeighed lists dir from its start, and says the most that each name costs a capture, without what is beneath it.
func (c *capture) eachWeighed(dir int, do func(ch child, st *unix.Stat_t, own int64) error) error {
	if _, err := unix.Seek(dir, 0, unix.SEEK_SET); err != nil {
		return err
	}
	return eachChild(dir, func(ch child) error {
		snapshot.NoteProgress(c.ctx)
		var st unix.Stat_t
		if err := errors.Join(c.ctx.Err(), unix.Fstatat(dir, ch.name, &st, unix.AT_SYMLINK_NOFOLLOW)); err != nil {
			return err
		}
		xattrs, _, err := readXattrs(dir, ch.name)
		if err != nil {
			return err
		}
		own := int64(bytesPerName + len(ch.name) + attributeBytes(&snapshot.Entry{Xattrs: xattrs}))
		switch data := st.Blocks * 512; st.Mode & unix.S_IFMT {
		case unix.S_IFLNK:
			own += st.Size
		case unix.S_IFREG:
			own += bytesPerIsland * min(data/blockSize, max(0, st.Size-data)/pieceSize)
		}
		return do(ch, &st, own)
	})
}

// rankOf orders the names of a crowded directory. Those that cost most go first, and so do hard links and empty files.
func rankOf(st *unix.Stat_t, own int64) int {
	rank := bits.Len64(uint64(own))
	if kind := st.Mode & unix.S_IFMT; kind == unix.S_IFREG || kind == unix.S_IFLNK {
		rank += bits.Len64(st.Nlink - 1)
		if st.Size == 0 {
			rank++
		}
	}
	return min(rank, ranks-1)
}

const ranks = 64

// chooseChildren is readChildren within f's allowance. It sets the share of each subdirectory.
func (c *capture) chooseChildren(f *frame, st *unix.Stat_t) ([]child, error) {
	s, allowance := c.salvage, f.up.share
	if f.share = allowance; int64(s.weights[st.Ino]) <= allowance {
		return c.readChildren(f.upper)
	}
	var room [ranks]int64
	var below int64
	if err := c.eachWeighed(f.upper, func(_ child, st *unix.Stat_t, own int64) error {
		room[rankOf(st, own)] += own
		below += int64(s.weights[st.Ino])
		return nil
	}); err != nil {
		return nil, err
	}
	left := max(allowance/2, allowance-below)
	for rank := range room {
		room[rank] = min(room[rank], left)
		left -= room[rank]
	}
	var children []child
	var needs []int64
	dropped := 0
	err := c.eachWeighed(f.upper, func(ch child, st *unix.Stat_t, own int64) error {
		room := &room[rankOf(st, own)]
		if own > *room {
			dropped++
			return nil
		}
		*room, allowance = *room-own, allowance-own
		if need := s.weights[st.Ino]; need > 0 {
			needs = append(needs, int64(need))
		}
		children = append(children, ch)
		return c.spendOnName(ch.name)
	})
	s.note(f, dropped)
	f.share = fairShare(allowance, needs)
	return sortChildren(children), err
}

// fairShare returns the most that any one may have of total, if each takes no more than it needs.
func fairShare(total int64, needs []int64) int64 {
	slices.Sort(needs)
	for i, need := range needs {
		if share := total / int64(len(needs)-i); need > share {
			return share
		}
		total -= need
	}
	return math.MaxInt64
}
