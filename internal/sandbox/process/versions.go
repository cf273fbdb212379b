package process

import (
	"math/rand/v2"

	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
)

// Forked processes have their memory at the same addresses, whether they share it or not, and the pager does not know which.
// The kernel does while the pages are present. So an offload or a capture gives a new version to the pages that a process has
// written and has to itself, and a child inherits its parent's versions. Any other page has the version zero,
// unless a capture has found that a group of processes has it to itself (pools.go).
// The memory limit counts a page that the pager has once for each version at its address.
//
// Two processes that share a page never differ in its version, since a version changes only for all that have the page.
// See journal/bugs/workers-pass-the-limit.md.

// movedPages are some of a process's pages, by how far mremap has moved them.
type movedPages map[uint64][]span

// origins returns them at their addresses before any mremap, by which a relative that has not moved them knows them too.
func (m movedPages) origins() (all pages) {
	for moved, some := range m {
		all = all.union(pages(some).shifted(-moved))
	}
	return all
}

// at returns the present addresses of those that have some origins.
func (m movedPages) at(origins pages) (found pages) {
	for moved, some := range m {
		found = found.union(pages(some).shifted(-moved).intersect(origins).shifted(moved))
	}
	return found
}

// noteOwn gives the process's own version to the pages of its paged memory that it has written, but for the shared ones.
func noteOwn(space *pager.Space, stopped *pager.Stopped, shared pages) {
	own := movedPages(stopped.Written())
	for moved, some := range own {
		own[moved] = pages(some).minus(shared)
	}
	old, id := space.Versions()
	space.SetVersions(withVersion(old, id, own.origins()))
}

// withVersion returns a new list, in which some pages have a version.
func withVersion(old []pager.Version, id uint64, changed pages) (all []pager.Version) {
	having := changed
	for _, v := range old {
		if v.ID == id {
			having = having.union(v.Pages)
		} else if left := pages(v.Pages).minus(changed); left != nil {
			all = append(all, pager.Version{ID: v.ID, Pages: left})
		}
	}
	if having != nil {
		all = append(all, pager.Version{ID: id, Pages: having})
	}
	return all
}

// findVersions returns those of a process that is being captured, by the addresses that its pages have now.
func findVersions(space *addressSpace, s survey) (*versioned, error) {
	present := s.private
	if s.paged != nil {
		present = present.union(s.paged.Private())
	}
	shared, err := pager.SharedPages(space.pid, present)
	if err != nil {
		return nil, err
	}
	var found []pager.Version
	id, own := rand.Uint64(), s.private
	if s.paged != nil {
		// The capture may hand pages to the pager too.
		noteOwn(space.paged, s.paged, shared)
		held, _ := s.paged.Held()
		written := s.paged.Written()
		written[0] = s.private.union(written[0]) // a relative may have paged what this process has not
		for _, some := range written {
			own = own.union(some)
		}
		var versions []pager.Version
		versions, id = space.paged.Versions()
		for _, v := range versions {
			found = append(found, pager.Version{ID: v.ID, Pages: movedPages(held).at(v.Pages).union(movedPages(written).at(v.Pages))})
		}
	}
	return &versioned{space, withVersion(found, id, s.private.minus(shared)), shared, own.intersect(shared)}, nil
}

func (space *addressSpace) saveVersions(versions []pager.Version) {
	for _, area := range space.out.Areas {
		for _, v := range versions {
			if some := pages(v.Pages).within(span{Start: area.Start, End: area.End}); some != nil && area.Kernel == "" {
				area.Versions = append(area.Versions, &state.Version{Id: v.ID, Pages: some.encode(area.Start)})
			}
		}
	}
}

// decodeVersions returns those of a process's areas.
func decodeVersions(areas []*state.Area) (all []pager.Version, err error) {
	indexes := map[uint64]int{}
	for _, area := range areas {
		for _, v := range area.Versions {
			some, err := decodePages(v.Pages, span{Start: area.Start, End: area.End})
			if err != nil {
				return nil, err
			}
			if _, known := indexes[v.Id]; !known {
				indexes[v.Id] = len(all)
				all = append(all, pager.Version{ID: v.Id})
			}
			all[indexes[v.Id]].Pages = pages(all[indexes[v.Id]].Pages).addAll(some)
		}
	}
	return all, nil
}

// A heldCount has the pages that the pager has for several processes, by version.
type heldCount map[uint64]pages

func (c *heldCount) add(origins pages, versions []pager.Version) {
	if *c == nil {
		*c = heldCount{}
	}
	for _, v := range versions {
		(*c)[v.ID] = (*c)[v.ID].union(pages(v.Pages).intersect(origins))
		origins = origins.minus(v.Pages)
	}
	(*c)[0] = (*c)[0].union(origins)
}

func (c *heldCount) bytes() (n uint64) {
	for _, some := range *c {
		n += some.bytes()
	}
	return n
}
