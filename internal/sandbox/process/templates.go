package process

import (
	"cmp"
	"hash/maphash"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/snapshot"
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
)

// A template is a mapping in init, which stands for some places of its users.
type template struct {
	span
	users []*sharer
	// filled are the pages that it has, and from says which of them it takes from whom.
	filled pages
	from   map[*sharer]pages
	at     uint64 // where init has span.Start
}

// A sharer is an area of one process that is copied.
type sharer struct {
	*areaLayout
	blob snapshot.Blob
	// place and has are the area and its copied pages, less its shift.
	place span
	has   pages
	// hashes are of the pages that it may have in common with others. One that it lacks has zero.
	hashes []uint32
}

// alikeAreas returns the groups of areas that overlap, and could be parts of one mapping.
func (r *restorer) alikeAreas() (groups [][]*sharer) {
	type kind struct {
		file        uint32
		fixed       bool
		origin      uint64
		prot, flags int
	}
	var kinds []kind
	byKind := map[kind][]*sharer{}
	for _, p := range r.state.Processes {
		areas := r.layouts[p.Pid].areas
		taken := map[kind]pages{} // a process can take each page of a template once
		for i, a := range areas {
			if a.copied == nil {
				continue
			}
			k := kind{file: a.File, prot: a.protection(), flags: a.mapFlags()}
			s := &sharer{areaLayout: &areas[i], blob: r.blobs[p.Memory.Own-1], place: span{Start: a.Start, End: a.End}}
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

// planTemplates reads what may be shared, and returns the templates for it.
func (r *restorer) planTemplates() (templates []*template, err error) {
	groups := r.alikeAreas()
	repeated := make([]pages, len(groups))
	var total, bytes uint64
	for i, group := range groups {
		repeated[i], bytes = repeatedPages(group)
		total += bytes
	}
	if total <= leastRepeated {
		return nil, nil
	}
	for i, group := range groups {
		count := int(repeated[i].bytes() / pageSize)
		if count == 0 || count > maxHashed/2 {
			continue
		}
		hashed := group[:min(len(group), maxHashed/count)]
		for _, s := range hashed {
			if err := r.hashPages(s, repeated[i]); err != nil {
				return nil, err
			}
		}
		r.alikeCopies -= tallyOf(hashed).distinct
		for n, users := range sortIntoVersions(hashed) {
			theirs := tallyOf(users)
			r.alikeCopies += theirs.copies
			t := newTemplate(users, theirs.donors, repeated[i])
			if n == 0 {
				t.users = slices.Concat(users, group[len(hashed):])
			}
			if t.filled != nil {
				templates = append(templates, t)
			}
		}
		for _, s := range hashed {
			s.hashes = nil
		}
	}
	return templates, nil
}

var pageSeed = maphash.MakeSeed()

func (r *restorer) hashPages(s *sharer, repeated pages) error {
	s.hashes = make([]uint32, repeated.bytes()/pageSize)
	before := make([]uint64, len(repeated)) // the pages before each run
	for i := 1; i < len(repeated); i++ {
		before[i] = before[i-1] + repeated[i-1].Size()/pageSize
	}
	return r.readPages(s.blob, s.has.intersect(repeated).shifted(s.shift), func(part pages, data []byte) error {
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
	// distinct counts the different pages of the group, and copies those that it would have with the template.
	distinct, copies int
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
		t.distinct, t.copies = t.distinct+len(votes), t.copies-(most-1)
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

// mapTemplates makes them in init, at r.templates, where no process has anything.
func (r *restorer) mapTemplates(init *task) error {
	templates, err := r.planTemplates()
	if err != nil || templates == nil {
		return err
	}
	var size uint64
	for _, t := range templates {
		t.span = span{Start: t.users[0].place.Start}
		for _, s := range t.users {
			t.End = max(t.End, s.place.End)
		}
		t.at, size = size, min(size+t.Size()+pageSize, tracee.UserTop) // with a gap, so that the kernel joins no two
	}
	used := append(slices.Clip(r.used), span{Start: init.scratch.Addr - tracee.MaxScratch, End: init.scratch.Addr + tracee.MaxScratch})
	start, err := tracee.FindRoom(used)
	zone := span{Start: start, End: start + size}
	if err != nil || zone.End > tracee.UserTop || pages(used).union(nil).within(zone) != nil {
		return nil //nolint:nilerr // each then gets its own copies, which may still fit
	}
	r.templates = zone
	for _, t := range templates {
		t.at += start
		r.mapPlain(init.batch, *t.users[0].areaLayout, t.at, t.Size())
		for _, s := range t.users {
			s.template = t
		}
	}
	if err := init.flush(); err != nil {
		return err
	}
	for _, t := range templates {
		for donor, where := range t.from {
			err := r.readPages(donor.blob, where.shifted(donor.shift), func(part pages, data []byte) error {
				return tracee.WriteRanges(r.sandbox.init, part.shifted(t.at-t.Start-donor.shift), data)
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// takeTemplate appends the calls that make an area out of its template, without the pages that it must not have.
func (a areaLayout) takeTemplate(b *tracee.Batch) {
	t, size := a.template, a.End-a.Start
	b.Call(unix.SYS_MREMAP, t.at+a.Start-a.shift-t.Start, size, size, moveTo, a.Start).Label("memory shared since a fork")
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
	present, free := borrowBuffer(int64(len(data)))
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
