package process

import (
	"github.com/forkyard/forkyard/internal/sandbox/pager"
)

// Forked processes have their memory at the same addresses, whether they share it or not, and the pager does not know which.
// The kernel does while the pages are present. So an offload or a capture notes those that a process has to itself, its
// distinct pages. The memory limit counts them for each process, and all others once for each address.
//
// A note never becomes wrong: a process can come to share its page only with a child, which starts with no notes.
// See journal/bugs/workers-pass-the-limit.md.

// heldPages are a process's pages that the pager has, by how far mremap has moved them.
type heldPages map[uint64][]span

// origins returns them at their addresses before any mremap, by which a relative that has not moved them knows them too.
func (h heldPages) origins() (all pages) {
	for moved, some := range h {
		all = all.union(pages(some).shifted(-moved))
	}
	return all
}

// at returns the present addresses of those that have some origins.
func (h heldPages) at(origins pages) (found pages) {
	for moved, some := range h {
		found = found.union(pages(some).shifted(-moved).intersect(origins).shifted(moved))
	}
	return found
}

func heldOrigins(stopped *pager.Stopped) pages {
	held, _ := stopped.Held()
	return heldPages(held).origins()
}

// findDistinct returns the distinct pages of a process that is being captured.
func findDistinct(space *addressSpace, s survey) (pages, error) {
	written := s.private
	var noted pages
	if s.paged != nil {
		byMove, _ := s.paged.Held()
		held := heldPages(byMove)
		noted = held.at(space.paged.Distinct)
		// The pager gives each process its own copy of a page that they shared.
		written = written.union(pages(s.paged.Private()).minus(held.at(held.origins())))
	}
	shared, err := pager.SharedPages(space.pid, written)
	return written.minus(shared).union(noted), err
}

func (space *addressSpace) saveDistinct(distinct pages) {
	for _, area := range space.out.Areas {
		if area.Kernel == "" {
			area.Distinct = distinct.within(span{Start: area.Start, End: area.End}).encode(area.Start)
		}
	}
}

// A heldCount adds up the pages that the pager has for several processes.
type heldCount struct {
	all, distinct pages
	// distinctBytes counts distinct pages once for each process.
	distinctBytes uint64
}

func (c *heldCount) add(origins, distinct pages) {
	distinct = distinct.intersect(origins)
	c.all = c.all.union(origins)
	c.distinct = c.distinct.union(distinct)
	c.distinctBytes += distinct.bytes()
}

// bytes takes a page that is not noted to be the same as a noted one at its address, as it is for the child of that one's owner.
func (c *heldCount) bytes() uint64 { return c.all.bytes() - c.distinct.bytes() + c.distinctBytes }
