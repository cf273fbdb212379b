package process

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"maps"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// Forked processes share pages until they write them. If a restore copied those into each, they might no longer fit
// their limit. Only a fork can share private pages, so init first maps a template of each such area, and every process
// is cloned with it. One that has the area moves the template into place, and changes the pages in which it differs.
//
// Hashes decide only what is shared. What a process gets is compared with its own bytes.

const (
	// With no more than this copied to the same addresses again, templates are not worth a second reading.
	leastRepeated = 1 << 20
	// maxHashed bounds the pages that are hashed for one area. Further processes use its first template.
	maxHashed = 4 << 20
	// Processes that were forked at different times need several templates of one area. maxTallied bounds the hashes
	// that are gone through to find those.
	maxTallied = 16 * maxHashed
	// Every process is cloned with every template, which costs as much as copying some pages. So beyond the freeGroups that
	// repeat most, areas must repeat leastForEach for each process of the sandbox. At most mostForgone is copied for that reason.
	freeGroups, leastForEach, mostForgone = 32, 4 * pageSize, 16 << 20
)

// A template is a mapping in init, which stands for some places of its users.
type template struct {
	span
	users []*sharer
	// filled are the pages that it has, and from says which of them it takes from whom.
	filled pages
	from   map[*sharer]pages
	at     uint64 // where span.Start lies in the zone
}

// A sharer is an area of one process that is copied.
type sharer struct {
	*areaLayout
	blob uint32 // its number
	// place and has are the area and its copied pages, less its shift.
	place span
	has   pages
	// hashes are of the pages that it may have in common with others. One that it lacks has zero.
	hashes []uint32
}

// alikeAreas returns the groups of areas that overlap, and could be parts of one mapping.
func (r *restorer) alikeAreas(layouts map[int32]*layout) (groups [][]*sharer) {
	type kind struct {
		file        uint32
		fixed       bool
		origin      uint64
		prot, flags int
	}
	var kinds []kind
	byKind := map[kind][]*sharer{}
	for _, p := range r.state.Processes {
		areas := layouts[p.Pid].areas
		taken := map[kind]pages{} // a process can take each page of a template once
		for i, a := range areas {
			if a.copied == nil {
				continue
			}
			k := kind{file: a.File, prot: a.protection(), flags: a.mapFlags()}
			s := &sharer{areaLayout: &areas[i], blob: p.Memory.Own, place: span{Start: a.Start, End: a.End}}
			// A mapping of a file may have been moved since a fork, so its place is in the file. Libraries stay put.
			inFile := span{Start: a.Offset, End: a.Offset + s.place.Size()}
			if a.File != 0 && !a.Segment && a.Protection&unix.PROT_EXEC == 0 && inFile.Start < inFile.End && taken[k].within(inFile) == nil {
				s.place, taken[k] = inFile, taken[k].union(pages{inFile})
			} else if a.File != 0 {
				k.fixed, k.origin = true, a.Start-a.Offset
			}
			s.shift = a.Start - s.place.Start
			s.has = a.copied.shifted(-s.shift)
			if byKind[k] == nil {
				kinds = append(kinds, k)
			}
			byKind[k] = append(byKind[k], s)
		}
	}
	for _, k := range kinds {
		slices.SortStableFunc(byKind[k], func(a, b *sharer) int { return cmp.Compare(a.place.Start, b.place.Start) })
		var end uint64
		for i, s := range byKind[k] {
			if i == 0 || s.place.Start >= end {
				groups = append(groups, nil)
			}
			groups[len(groups)-1], end = append(groups[len(groups)-1], s), max(end, s.place.End)
		}
	}
	return slices.DeleteFunc(groups, func(group []*sharer) bool { return len(group) == 1 })
}

// repeatedPages returns the pages that several of a group have, and the size of all copies but the first.
func repeatedPages(group []*sharer) (repeated pages, bytes uint64) {
	var seen pages
	for _, s := range group {
		again := s.has.intersect(seen)
		repeated, seen, bytes = repeated.union(again), seen.union(s.has), bytes+again.bytes()
	}
	return repeated, bytes
}

// A candidate is a group of areas that is worth reading for what it may share.
type candidate struct {
	group, hashed []*sharer
	repeated      pages
	bytes         uint64
}

// candidates also returns the size of what the groups repeat that are not worth it.
func (r *restorer) candidates(layouts map[int32]*layout) (all []candidate, forgone uint64) {
	var total uint64
	for _, group := range r.alikeAreas(layouts) {
		repeated, bytes := repeatedPages(group)
		total += bytes
		if count := int(repeated.bytes() / pageSize); count > 0 && count <= maxHashed/2 {
			all = append(all, candidate{group, group[:min(len(group), maxHashed/count)], repeated, bytes})
		}
	}
	if total <= leastRepeated {
		return nil, 0
	}
	slices.SortStableFunc(all, func(a, b candidate) int { return cmp.Compare(b.bytes, a.bytes) })
	for len(all) > freeGroups && all[len(all)-1].bytes < min(leastForEach*uint64(len(layouts)), mostForgone-forgone) {
		all, forgone = all[:len(all)-1], forgone+all[len(all)-1].bytes
	}
	return all, forgone
}

// planTemplates reads what may be shared, and gives c the templates for it.
func (r *restorer) planTemplates(c *copyPlan) error {
	left, forgone := r.candidates(c.layouts)
	c.alikeCopies = int(forgone / pageSize) // unread, and so given the benefit of the doubt
	for len(left) > 0 {
		var chores []chore
		var taken int
		for bytes := uint64(0); taken < len(left) && bytes < maxHashed*pageSize/16; taken++ {
			for _, s := range left[taken].hashed {
				chores, bytes = append(chores, r.hashPages(s, left[taken].repeated)...), bytes+left[taken].repeated.bytes()
			}
		}
		if err := doChores(r.ctx, chores); err != nil {
			return err
		}
		for _, hashed := range left[:taken] {
			c.addTemplates(hashed)
		}
		left = left[taken:]
	}
	return nil
}

func (c *copyPlan) addTemplates(from candidate) {
	c.alikeCopies -= tallyOf(from.hashed).distinct
	for n, users := range sortIntoVersions(from.hashed) {
		theirs := tallyOf(users)
		c.alikeCopies += theirs.copies
		t := newTemplate(users, theirs.donors, from.repeated)
		if n == 0 {
			t.users = slices.Concat(users, from.group[len(from.hashed):])
		}
		if t.filled == nil {
			continue
		}
		// Each clone copies the page tables too, and holds them until all processes have been made.
		if saved := theirs.saved * len(t.users) / len(users); (t.pageTables()-1)*len(c.layouts) > saved {
			c.alikeCopies += saved
			continue
		}
		t.span = span{Start: t.users[0].place.Start}
		for _, s := range t.users {
			t.End, s.template = max(t.End, s.place.End), t
		}
		t.at, c.size = c.size, min(c.size+t.Size()+pageSize, tracee.UserTop) // with a gap, so that the kernel joins no two
		c.templates = append(c.templates, t)
	}
	for _, s := range from.hashed {
		s.hashes = nil
	}
}

// pageTables counts those that its pages need.
func (t *template) pageTables() int {
	const reach = 512 * pageSize
	var covered pages
	for _, run := range t.filled.shifted(-t.filled[0].Start) {
		covered = covered.add(span{Start: run.Start &^ (reach - 1), End: (run.End + reach - 1) &^ (reach - 1)})
	}
	return int(covered.bytes() / reach)
}

// mostMappings returns how many the kernel lets a process have.
var mostMappings = sync.OnceValue(func() int {
	most := 65530 // its default
	text, _ := os.ReadFile("/proc/sys/vm/max_map_count")
	_, _ = fmt.Sscan(string(text), &most)
	return most
})

// hasMappingsToSpare reports whether every process can hold the templates while it maps its areas. Taking one can split it.
func (c *copyPlan) hasMappingsToSpare() bool {
	const ours = 256 // init's own, and a scratch
	for _, l := range c.layouts {
		count := ours + len(c.templates) + len(l.areas)
		for _, a := range l.areas {
			if a.template != nil {
				count++
			}
		}
		if count > mostMappings() {
			return false
		}
	}
	return true
}

// planCopies sets r.copies and r.layouts, and finds the zone for templates: one where no process has anything.
func (r *restorer) planCopies(scratch uint64) error {
	ends, err := r.segmentEnds()
	if err != nil {
		return err
	}
	if r.copies = r.plan.copies.Load(); r.copies == nil || !maps.Equal(r.copies.ends, ends) {
		r.copies = &copyPlan{ends: ends, layouts: copyShortSegments(r.plan.layouts, ends)}
		if err := r.planTemplates(r.copies); err != nil {
			return err
		}
		r.plan.copies.Store(r.copies)
	}
	if r.layouts = r.copies.layouts; r.copies.size == 0 {
		return nil
	}
	used := append(slices.Clip(r.used), span{Start: scratch - tracee.MaxScratch, End: scratch + tracee.MaxScratch})
	start, err := tracee.FindRoom(used)
	zone := span{Start: start, End: start + r.copies.size}
	if err == nil && zone.End <= tracee.UserTop && pages(used).union(nil).within(zone) == nil && r.copies.hasMappingsToSpare() {
		r.templates = zone
	} else { // each then gets its own copies, which may still fit
		r.layouts = copyShortSegments(r.plan.layouts, ends)
	}
	return nil
}

var pageSeed = maphash.MakeSeed()

func (r *restorer) hashPages(s *sharer, repeated pages) []chore {
	s.hashes = make([]uint32, repeated.bytes()/pageSize)
	before := make([]uint64, len(repeated)) // the pages before each run
	for i := 1; i < len(repeated); i++ {
		before[i] = before[i-1] + repeated[i-1].Size()/pageSize
	}
	return r.readPages(r.blobs[s.blob-1], s.has.intersect(repeated).shifted(s.shift), func(part pages, data []byte) error {
		for addr := range part.shifted(-s.shift).each {
			i, _ := slices.BinarySearchFunc(repeated, addr, func(run span, addr uint64) int { return cmp.Compare(run.End, addr+1) })
			s.hashes[before[i]+(addr-repeated[i].Start)/pageSize] = uint32(maphash.Bytes(pageSeed, data[:pageSize])) | 1
			data = data[pageSize:]
		}
		return nil
	})
}

// A tally says what one template would do for a group.
type tally struct {
	// donors has, for each page, one of the most who have it alike, or nil if no two do. size counts those pages.
	donors []*sharer
	size   int
	// missed counts the pages that each has like some other, but not like the template.
	missed map[*sharer]int
	// distinct counts the different pages of the group, copies those that it would have with the template, and saved those that it would not.
	distinct, copies, saved int
}

func tallyOf(group []*sharer) tally {
	t := tally{donors: make([]*sharer, len(group[0].hashes)), missed: map[*sharer]int{}}
	votes := map[uint32]int{}
	for i := range t.donors {
		clear(votes)
		most := 1
		for _, s := range group {
			if hash := s.hashes[i]; hash != 0 {
				t.copies++
				if votes[hash]++; votes[hash] > most {
					t.donors[i], most = s, votes[hash]
				}
			}
		}
		t.distinct, t.copies, t.saved = t.distinct+len(votes), t.copies-(most-1), t.saved+most-1
		if t.donors[i] == nil {
			continue
		}
		t.size++
		for _, s := range group {
			if hash := s.hashes[i]; votes[hash] > 1 && hash != t.donors[i].hashes[i] {
				t.missed[s]++
			}
		}
	}
	return t
}

// sortIntoVersions splits a group for as long as those whom a template serves worst gain by another.
func sortIntoVersions(group []*sharer) (versions [][]*sharer) {
	for all, tallied := tallyOf(group), 0; len(all.missed) > 0 && tallied < maxTallied; tallied += len(group) * len(all.donors) {
		worst := slices.Max(slices.Collect(maps.Values(all.missed)))
		var served, others []*sharer
		var gain int
		for _, s := range group {
			if 2*all.missed[s] < worst {
				served = append(served, s)
			} else {
				others, gain = append(others, s), gain+all.missed[s]
			}
		}
		theirs := tallyOf(others)
		if served == nil || gain <= theirs.size {
			break
		}
		versions, group, all = append(versions, served), others, theirs
	}
	return append(versions, group)
}

func newTemplate(users, donors []*sharer, repeated pages) *template {
	t := &template{users: users, from: map[*sharer]pages{}}
	for addr := range repeated.each {
		if donor, page := donors[0], (span{Start: addr, End: addr + pageSize}); donor != nil {
			t.filled, t.from[donor] = t.filled.add(page), t.from[donor].add(page)
		}
		donors = donors[1:]
	}
	return t
}

// mapTemplates makes them in init, at r.templates.
func (r *restorer) mapTemplates(init *task) error {
	if r.templates.Size() == 0 {
		return nil
	}
	var chores []chore
	for _, t := range r.copies.templates {
		at := r.templates.Start + t.at
		r.mapPlain(init.batch, *t.users[0].areaLayout, at, t.Size())
		for donor, where := range t.from {
			chores = append(chores, r.readPages(r.blobs[donor.blob-1], where.shifted(donor.shift), func(part pages, data []byte) error {
				return tracee.WriteRanges(r.sandbox.init, part.shifted(at-t.Start-donor.shift), data)
			})...)
		}
	}
	if err := init.flush(); err != nil {
		return err
	}
	return doChores(r.ctx, chores)
}

// takeTemplate appends the calls that make an area out of its template, without the pages that it must not have.
func (a areaLayout) takeTemplate(b *tracee.Batch, zone uint64) {
	t, size := a.template, a.End-a.Start
	b.Call(unix.SYS_MREMAP, zone+t.at+a.Start-a.shift-t.Start, size, size, moveTo, a.Start).Label("memory shared since a fork")
	for _, run := range a.inTemplate().minus(a.copied) {
		b.Call(unix.SYS_MADVISE, run.Start, run.Size(), unix.MADV_DONTNEED)
	}
}

// inTemplate returns the addresses at which the area's template has pages.
func (a areaLayout) inTemplate() pages {
	return a.template.filled.within(span{Start: a.Start - a.shift, End: a.End - a.shift}).shifted(a.shift)
}

// dropTemplates appends the call that unmaps those that a task still has.
func (r *restorer) dropTemplates(b *tracee.Batch) {
	if r.templates.Size() > 0 {
		b.Call(unix.SYS_MUNMAP, r.templates.Start, r.templates.Size())
	}
}

// fromTemplates returns the pages that a process has once it has taken its templates.
func (l *layout) fromTemplates() (given pages) {
	for _, a := range l.areas {
		if a.template != nil {
			given = given.addAll(a.copied.intersect(a.inTemplate()))
		}
	}
	return given
}

// writeChanged writes those of some pages that the process does not have as they are in data, which it overwrites.
func writeChanged(pid int, where pages, data []byte) error {
	present, free := borrowBuffer(bufferSize)
	defer free()
	if err := tracee.ReadRanges(pid, where, present); err != nil {
		return err
	}
	var changed pages
	packed := data[:0]
	for addr := range where.each {
		if [pageSize]byte(data) != [pageSize]byte(present) {
			changed, packed = changed.add(span{Start: addr, End: addr + pageSize}), append(packed, data[:pageSize]...)
		}
		data, present = data[pageSize:], present[pageSize:]
	}
	if changed == nil {
		return nil
	}
	return tracee.WriteRanges(pid, changed, packed)
}
