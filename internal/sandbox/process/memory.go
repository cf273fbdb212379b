package process

import (
	"cmp"
	"context"
	"encoding/binary"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// These decide what a restore copies and what it leaves to the pager. journal/pager.md has the reasons.
const (
	// A process with less than this to page has it copied, and needs no userfaultfd.
	smallProcess = 512 << 10
	// An anonymous area with no more than this is copied, and so is a program's data with no more than that.
	smallArea    = 2 * pageSize
	smallSegment = 8 * pageSize
	// A waking sandbox is given this much of its own pages at once, rather than at faults, and a resumed one that much.
	wakeLoadBudget   = 4 << 20
	resumeLoadBudget = 2 << 20
	// The pager would give each process its own copy of private pages that they shared. Beyond this much of those they are
	// mapped from bases, which the host can evict.
	maxRepeated = 64 << 20
	// maxPaged bounds the pager's tables, which a hostile image could otherwise make vast.
	maxPaged    = 1 << 40
	maxReserved = 256 << 20
)

// A layout says how one process gets its memory back.
type layout struct {
	areas []areaLayout
	// Its pages are shared through its base or its own blob, are given to it as private ones by the pager, or are copied.
	base, own, private, copied pages
	// patched are those of them that have deltas. None is private.
	patched pages
	// early are the private and patched pages that it is given at once: if they are few, those that it is likely to touch.
	early pages
	// versions say which pages it did not share with which other processes.
	versions []pager.Version
}

func (l *layout) paged() pages { return l.base.union(l.own).union(l.private) }

func (l *layout) sumAreas() {
	*l = layout{areas: l.areas, early: l.early, versions: l.versions}
	for _, a := range l.areas {
		l.base = l.base.addAll(a.base)
		l.own = l.own.addAll(a.own)
		l.private = l.private.addAll(a.private)
		l.copied = l.copied.addAll(a.copied)
		l.patched = l.patched.addAll(a.patched)
	}
}

type areaLayout struct {
	*state.Area
	base, own, private, copied, patched pages
	// template is set if it shares copied pages with other processes. shift is its address less its place in that.
	template *template
	shift    uint64
}

func (a areaLayout) isPaged() bool { return a.base != nil || a.own != nil }

func (a areaLayout) allCopied() areaLayout {
	return areaLayout{Area: a.Area, copied: a.base.union(a.own).union(a.private), patched: a.patched}
}

// mayBePaged reports whether an area with that much data is worth paging, and can be.
func mayBePaged(area *state.Area, data uint64) bool {
	switch {
	case area.Flags&(mustBeAnonymous|droppable) != 0:
		return false
	case area.Protection&(unix.PROT_EXEC|unix.PROT_WRITE) == unix.PROT_EXEC: // we write to stubs whatever their protection
		return false
	case area.File != 0: // its unchanged pages would no longer be shared with the file
		return area.Segment && data > smallSegment && 4*data >= area.End-area.Start
	}
	return data > smallArea
}

func planArea(area *state.Area, occasion Occasion) (areaLayout, error) {
	a, limits := areaLayout{Area: area}, span{Start: area.Start, End: area.End}
	inherited, err := decodePages(area.Inherited, limits)
	if err != nil {
		return a, err
	}
	changed, err := decodePages(area.Changed, limits)
	if err != nil {
		return a, err
	}
	inherited = inherited.minus(changed)
	all := inherited.union(changed)
	if a.patched, err = decodePages(area.Patched, limits); err != nil {
		return a, err
	}
	switch {
	case a.patched.minus(all) != nil:
		return a, corrupt("deltas outside the contents of the area at %#x", area.Start)
	case !mayBePaged(area, all.bytes()):
		a.copied = all
	case inherited == nil, occasion == Forking && 4*inherited.bytes() < all.bytes(): // siblings have more in common than cousins
		a.own = all
	case a.patched.minus(inherited) != nil: // the pager lays deltas only over what is mapped
		a.own = all
	default:
		a.base, a.private = inherited, changed
	}
	return a, nil
}

// planMemory returns the layouts by pid.
func planMemory(saved *state.State, occasion Occasion) (map[int32]*layout, error) {
	layouts := map[int32]*layout{}
	budget := map[Occasion]uint64{Waking: wakeLoadBudget, Resuming: resumeLoadBudget}[occasion]
	var allPaged, repeated uint64
	var private pages // of the processes so far
	for _, p := range saved.Processes {
		versions, err := decodeVersions(p.GetMemory().GetAreas())
		if err != nil {
			return nil, err
		}
		l := &layout{versions: versions}
		var paged uint64
		for _, area := range p.GetMemory().GetAreas() {
			a, err := planArea(area, occasion)
			if err != nil {
				return nil, err
			}
			l.areas = append(l.areas, a)
			paged += a.base.bytes() + a.own.bytes() + a.private.bytes()
		}
		if allPaged += paged; allPaged > maxPaged {
			return nil, &IncompatibleError{What: "a host that can page more than a terabyte for one sandbox"}
		}
		for i := range l.areas {
			a := &l.areas[i]
			if paged < smallProcess && a.isPaged() {
				*a = a.allCopied()
			}
			if again := private.within(span{Start: a.Start, End: a.End}).intersect(a.private).bytes(); repeated+again <= maxRepeated {
				repeated += again
			} else {
				*a = areaLayout{Area: a.Area, own: a.base.union(a.private), patched: a.patched}
			}
		}
		l.sumAreas()
		if written := l.private.union(l.patched); written.bytes() <= budget {
			l.early = written.minus(middles(p))
			budget -= l.early.bytes()
		}
		layouts[p.Pid], private = l, private.union(l.private)
	}
	return layouts, nil
}

// restoreBytes is for Image.RestoreBytes. It counts the pages that processes may come to share once for each.
func restoreBytes(first *state.State, blobs []snapshot.Blob) (bytes uint64) {
	const ofProcess, ofThread, ofArea, ofFile = 128 << 10, 32 << 10, 1 << 10, 4 << 10
	for _, blob := range blobs[:first.FileBlobs] {
		bytes += uint64(blob.DataBytes())
	}
	for saved := range statesOf(first) {
		bytes += uint64(resumeLoadBudget + 2*proto.Size(saved.Files) + ofFile*len(saved.Files.GetFiles()))
		layouts, _ := planMemory(saved, Resuming) // a restore that cannot plan takes nothing
		for _, p := range saved.Processes {
			bytes += uint64(ofProcess + ofThread*len(p.Threads))
			for _, a := range cmp.Or(layouts[p.Pid], new(layout)).areas {
				if a.File != 0 && a.isPaged() { // see copyShortSegments
					a = a.allCopied()
				}
				bytes += ofArea + a.copied.bytes()
			}
		}
	}
	return bytes
}

// shareBlobs returns the descriptors that paged processes need, by their keys in restorer.passed.
func (r *restorer) shareBlobs() (map[uint32]int, error) {
	memory := r.sandbox.memory
	files := map[uint32]int{}
	r.sources, r.own = map[uint32]*pager.Source{}, map[int32]*pager.Source{}
	for _, p := range r.state.Processes {
		for _, a := range r.layouts[p.Pid].areas {
			number := a.blobNumber(p.Memory)
			if !a.isPaged() || r.sources[number] != nil {
				continue
			}
			source, err := memory.Share(r.blobs[number-1])
			if err != nil {
				return nil, err
			}
			r.sources[number] = source
			files[number] = int(source.File().Fd())
			files[deviceKey] = int(memory.Device().Fd())
		}
	}
	return files, nil
}

// blobNumber returns that of the blob whose base a paged area maps.
func (a areaLayout) blobNumber(memory *state.Memory) uint32 {
	if a.base != nil {
		return memory.Base
	}
	return memory.Own
}

// loadMemory replaces the copies of init's address space. It may have to wait for the store.
func (r *restorer) loadMemory(c crew) error {
	parked, low := r.parkedKernelAreas(c[0].scratch.Addr)
	userfaults := make([]*tracee.Call, len(c))
	for i, m := range c {
		l := r.layouts[m.Pid]
		r.clearAddressSpace(m.batch, m.scratch.Addr, parked, low)
		for _, a := range l.areas {
			if a.Kernel == "" {
				r.mapArea(m.batch, m.Memory, a)
			}
		}
		r.dropTemplates(m.batch)
		if l.base != nil || l.own != nil {
			userfaults[i] = m.makeUserfault(r.passed[deviceKey])
		}
	}
	if err := c.flush(); err != nil {
		return err
	}
	var fills, pins []chore
	for i, m := range c {
		chores, err := r.fillAreas(m, userfaults[i])
		if err != nil {
			return m.blame(err)
		}
		fills = append(fills, m.own(chores...)...)
		if userfaults[i] != nil {
			pins = append(pins, m.own(func(context.Context) error { return r.pinPages(m.threads[0].TID, m.Process) })...)
		}
	}
	if err := doChores(r.ctx, fills); err != nil {
		return err
	}
	for _, m := range c {
		r.layouts[m.Pid].protect(m.batch)
		if err := r.loadVDSO(m.Process, m.task, parked, low); err != nil {
			return m.blame(err)
		}
	}
	if err := c.flush(); err != nil {
		return err
	}
	if tracee.AnybodyOverrides() {
		return doChores(r.ctx, pins)
	}
	for _, pin := range pins { // a list of locks may lead through memory that is PROT_NONE for now
		if err := pin(r.ctx); err != nil {
			return err
		}
	}
	return nil
}

// fillAreas hands a process's paged areas to the pager, if it has made a userfaultfd, and returns the copying that is left.
func (r *restorer) fillAreas(m member, userfault *tracee.Call) ([]chore, error) {
	l := r.layouts[m.Pid]
	deltas, err := r.readDeltas(m.Memory, l.patched)
	if err != nil {
		return nil, err
	}
	chores := r.copyIn(m.threads[0].TID, r.blobs[m.Memory.Own-1], l, deltas)
	if userfault == nil {
		return chores, nil
	}
	space, err := m.attach(r.sandbox.memory, userfault)
	if err != nil {
		return nil, err
	}
	r.spaces[m.Pid] = space
	space.SetVersions(l.versions)
	if r.showsAbsent(m.Pid) {
		r.sandbox.paged.note(m.threads[0].TID, m.Pid, space, false)
	}
	if early := l.early.minus(l.patched); early != nil { // prime gives it the others
		chores = append(chores, func(ctx context.Context) error { return onHost(space.LoadOwn(ctx, early)) })
	}
	return chores, r.startPaging(m.Process, space, deltas)
}

// protect appends the calls that give areas their own protections and flags, once they are filled.
func (l *layout) protect(b *tracee.Batch) {
	for _, a := range l.areas {
		if a.Kernel != "" {
			continue
		}
		if a.protection() != int(a.Protection) {
			b.Call(unix.SYS_MPROTECT, a.Start, a.End-a.Start, a.Protection)
		}
		a.setFlags(b)
		a.touchAgain(b)
	}
}

func (a areaLayout) setFlags(b *tracee.Batch) {
	setFlags(func(nr int, args ...uint64) {
		call := b.Call(nr, args[0], args[1], append(args, 0)[2]).Label("flags of an area")
		if nr == unix.SYS_MLOCK {
			call.MayFail() // it locks, and then fails to fault in what cannot be read
		}
	}, span{Start: a.Start, End: a.End}, a.Flags)
}

// protection is what the area is first mapped with. One that was once writable is accounted for as such.
func (a areaLayout) protection() int {
	if a.copied != nil || a.Flags&accounted != 0 && !a.Shared {
		return int(a.Protection) | unix.PROT_READ | unix.PROT_WRITE
	}
	return int(a.Protection)
}

func (a areaLayout) mapFlags() int {
	flags := unix.MAP_FIXED | unix.MAP_PRIVATE
	if a.Shared {
		flags = unix.MAP_FIXED | unix.MAP_SHARED
	} else if a.Flags&droppable != 0 {
		flags = unix.MAP_FIXED | unix.MAP_DROPPABLE
	}
	// The kernel would refuse to reserve more than this host has, and the area may be several that we have joined.
	if a.Flags&noReserve != 0 || a.End-a.Start > maxReserved && !a.Shared {
		flags |= unix.MAP_NORESERVE
	}
	if a.Flags&growsDown != 0 {
		flags |= unix.MAP_GROWSDOWN
	}
	return flags
}

func (r *restorer) mapArea(b *tracee.Batch, memory *state.Memory, a areaLayout) {
	switch size := a.End - a.Start; {
	case a.isPaged():
		b.Call(unix.SYS_MMAP, a.Start, size, a.protection(), a.mapFlags(), r.passed[a.blobNumber(memory)], a.Start).Label("paged memory")
	case a.template != nil:
		a.takeTemplate(b, r.templates.Start)
	default:
		r.mapPlain(b, a, a.Start, size)
	}
}

// mapPlain maps an area's file, or zeros, at some addresses.
func (r *restorer) mapPlain(b *tracee.Batch, a areaLayout, start, size uint64) {
	if a.File != 0 {
		r.files.Map(b, a.File, start, size, a.protection(), a.mapFlags(), a.Offset)
	} else {
		b.Call(unix.SYS_MMAP, start, size, a.protection(), a.mapFlags()|unix.MAP_ANONYMOUS, -1, 0).Label("anonymous memory")
	}
}

func (r *restorer) startPaging(p *state.Process, space *pager.Space, deltas []pager.Delta) error {
	l := r.layouts[p.Pid]
	r.own[p.Pid] = pager.NewSource(r.blobs[p.Memory.Own-1])
	var areas []pager.Area
	for _, a := range l.areas {
		if !a.isPaged() {
			continue
		}
		area := pager.Area{
			Range: span{Start: a.Start, End: a.End},
			Base:  r.sources[a.blobNumber(p.Memory)], InBase: a.base.union(a.own),
			Own: r.own[p.Pid], InOwn: a.private,
		}
		area.Deltas = deltasIn(deltas, area.Range)
		if a.File != 0 {
			file, err := r.files.Original(a.File, a.Offset, a.End-a.Start)
			if err != nil {
				return err
			}
			area.Segment = &pager.Segment{File: file, Start: a.Start, Offset: a.Offset, Size: file.Size()}
		}
		areas = append(areas, area)
	}
	return space.Add(areas)
}

// pinPages gives a restored process private copies of the pages for which the kernel could not wait.
func (r *restorer) pinPages(tid int, p *state.Process) error {
	var needed pages
	for _, t := range p.Threads {
		var regs unix.PtraceRegs
		_, _ = binary.Decode(t.Registers, le, &regs) // loadRegisters reports a failure
		needed = needed.union(lockPages(&regs)).union(exitPages(tid, t.ClearTid, t.RobustList))
	}
	for _, a := range r.layouts[p.Pid].areas {
		if !a.isPaged() || a.Protection&readWrite != readWrite {
			continue
		}
		if err := pin(tid, needed.within(span{Start: a.Start, End: a.End})); err != nil {
			return err
		}
	}
	return nil
}

// pin gives a stopped process private copies of some pages, which no eviction takes away.
func pin(tid int, where pages) error {
	for part := range where.batches(pageSize, 1) {
		var first [1]byte
		if err := tracee.ReadMemory(tid, part[0].Start, first[:]); err != nil {
			return err
		}
		if err := tracee.WriteMemory(tid, part[0].Start, first[:]); err != nil {
			return err
		}
	}
	return nil
}

// remember tells the sandbox what its processes were made from, for notices and for the next capture.
func (r *restorer) remember() error {
	ids := map[uint32]fileID{}
	bases := map[fileID]pages{}
	for number, source := range r.sources {
		var stat unix.Stat_t
		if err := unix.Fstat(int(source.File().Fd()), &stat); err != nil {
			return err
		}
		ids[number] = fileID{stat.Dev, stat.Ino}
		bases[ids[number]] = nil
	}
	s := r.sandbox
	s.mu.Lock()
	defer s.mu.Unlock()
	var absent heldCount
	for _, p := range r.state.Processes {
		if p.Zombie {
			continue
		}
		l := r.layouts[p.Pid]
		absent.add(l.paged(), l.versions)
		last := &content{blob: r.blobs[p.Memory.Own-1], held: l.paged().union(l.copied)}
		for _, a := range l.areas {
			whole := pages{{Start: a.Start, End: a.End}}
			if a.Kernel == vdsoName {
				last.held = last.held.union(whole)
			}
			if id := ids[a.blobNumber(p.Memory)]; a.isPaged() && a.File != 0 {
				bases[id] = bases[id].union(whole)
			}
		}
		last.equal = map[*pager.Source]pages{r.sources[p.Memory.Base]: l.base}
		for _, own := range []*pager.Source{r.sources[p.Memory.Own], r.own[p.Pid]} {
			last.equal[own] = pages{{End: tracee.UserTop}}
		}
		s.trackers[r.tasks[p.Pid].threads[0].TID] = &tracker{sandbox: s, last: last}
	}
	for id, data := range s.bases { // those of the containers before
		bases[id] = bases[id].union(data)
	}
	s.bases, s.loads, s.own = bases, append(s.loads, r.planLoads()...), append(s.own, r.planOwn()...)
	s.lastFiles = r.state.Files.Watches()
	s.absent.Add(absent.bytes())
	return nil
}
