package process

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A parent that forks a pool, overwrites its heap and forks another has two copies of that heap, each of them shared. Only the frames
// that they lie in tell them apart. So a capture gives a version to each group of processes that share written pages.
// See journal/bugs/workers-pass-the-limit.md.

const (
	// mostPools bounds the versions that this adds. The pages of further groups keep theirs, which errs on the low side.
	mostPools = 64
	// frameWindow is how many pages are compared at a time.
	frameWindow = 512
)

// versioned is a process that is being captured.
type versioned struct {
	space    *addressSpace
	versions []pager.Version
	// shared are its private pages that another process maps too, and written those of them that the pager has no copy of.
	shared, written pages
}

func (c *memoryCount) addVersions(s *versioned) {
	if s != nil {
		c.processes = append(c.processes, s)
	}
}

// saveVersions does nothing for a nil count.
func (c *memoryCount) saveVersions() error {
	if c == nil {
		return nil
	}
	var pools []*pool
	if len(c.processes) > 2 { // two have at most one shared page at an address, and then no other
		var err error
		if pools, err = findPools(slices.DeleteFunc(slices.Clone(c.processes), func(s *versioned) bool { return s.shared == nil })); err != nil {
			return err
		}
	}
	for _, p := range pools {
		id := rand.Uint64()
		for _, s := range p.members {
			s.versions = withVersion(s.versions, id, p.pages)
		}
	}
	for _, s := range c.processes {
		s.space.saveVersions(s.versions)
	}
	return nil
}

// A pool has the pages that exactly its members share.
type pool struct {
	members []*versioned
	pages   pages
}

// frames has a window of a process's shared pages. A frame is zero where it has none.
type frames struct {
	*versioned
	at        [frameWindow]uint64
	isWritten [frameWindow]bool
}

func findPools(processes []*versioned) (pools []*pool, err error) {
	var written pages
	for _, s := range processes {
		written = written.union(s.written)
	}
	all := make([]*frames, len(processes))
	for i, s := range processes {
		all[i] = &frames{versioned: s}
	}
	var window span
	var isSure [frameWindow]bool
	var members []*versioned
	for address := range written.each {
		if address >= window.End {
			window = span{Start: address, End: address + frameWindow*pageSize}
			if isSure, err = readFrames(all, window); err != nil {
				return nil, err
			}
		}
		i := (address - window.Start) / pageSize
		if !isSure[i] {
			continue
		}
		slices.SortStableFunc(all, func(a, b *frames) int {
			return cmp.Or(cmp.Compare(a.at[i], b.at[i]), cmp.Compare(a.space.pid, b.space.pid))
		})
		for rest := all; len(rest) > 0; rest = rest[len(members):] {
			members = members[:0]
			isWritten := true
			for _, f := range rest {
				if f.at[i] != rest[0].at[i] {
					break
				}
				members, isWritten = append(members, f.versioned), isWritten && f.isWritten[i]
			}
			if isWritten {
				pools = addToPool(pools, members, address)
			}
		}
	}
	return pools, nil
}

func addToPool(pools []*pool, members []*versioned, address uint64) []*pool {
	page := span{Start: address, End: address + pageSize}
	if i := slices.IndexFunc(pools, func(p *pool) bool { return slices.Equal(p.members, members) }); i >= 0 {
		pools[i].pages = pools[i].pages.add(page)
	} else if len(pools) < mostPools {
		pools = append(pools, &pool{slices.Clone(members), pages{page}})
	}
	return pools
}

// readFrames reads every process twice, and reports the pages that it is sure of. The kernel may move a page between two readings,
// and those that share it would then seem to have one each. A daemon that may not see frames is sure of none.
func readFrames(all []*frames, window span) (isSure [frameWindow]bool, err error) {
	for i := range isSure {
		isSure[i] = true
	}
	const entrySize, isPresent, frameBits = 8, 1 << 63, 1<<55 - 1
	var entries [frameWindow * entrySize]byte
	for _, again := range []bool{false, true} {
		for _, f := range all {
			if !again {
				*f = frames{versioned: f.versioned}
				for address := range f.written.within(window).each {
					f.isWritten[(address-window.Start)/pageSize] = true
				}
			}
			shared := f.shared.within(window)
			if shared == nil {
				continue
			}
			if err := readPagemap(f.space.pid, entries[:], int64(window.Start/pageSize*entrySize)); err != nil {
				return isSure, err
			}
			for address := range shared.each {
				i := (address - window.Start) / pageSize
				entry := le.Uint64(entries[i*entrySize:])
				isSure[i] = isSure[i] && entry&isPresent != 0 && entry&frameBits != 0 && (!again || f.at[i] == entry&frameBits)
				f.at[i] = entry & frameBits
			}
		}
	}
	return isSure, nil
}

func readPagemap(pid int, entries []byte, offset int64) error {
	fd, err := tracee.Open(pid, "pagemap", unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	if _, err := unix.Pread(fd, entries, offset); err != nil {
		return fmt.Errorf("the frames of process %d: %w", pid, err)
	}
	return nil
}
