package process

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/process/fds"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/process/stubs"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/snapshot"
	"golang.org/x/sys/unix"
)

// The bits of Area.flags. They are stored: only ever append.
const (
	growsDown = 1 << iota
	noReserve
	accounted
	droppable
	wipeOnFork
	dontFork
	dontDump
	hugePages
	noHugePages
	sequential
	random
	locked
	lockedOnFault

	// A paged mapping cannot stand in for such an area, so its contents are always copied.
	mustBeAnonymous = growsDown | wipeOnFork | locked
)

// areaFlags gives, for each VmFlag that is kept, its bit and the advice that sets it, if any does.
var areaFlags = []struct {
	name   string
	bit    uint32
	advice int
}{
	{"gd", growsDown, 0}, {"nr", noReserve, 0}, {"ac", accounted, 0}, {"dp", droppable, 0}, {"lo", locked, 0}, {"lf", lockedOnFault, 0},
	{"wf", wipeOnFork, unix.MADV_WIPEONFORK}, {"dc", dontFork, unix.MADV_DONTFORK}, {"dd", dontDump, unix.MADV_DONTDUMP},
	{"hg", hugePages, unix.MADV_HUGEPAGE}, {"nh", noHugePages, unix.MADV_NOHUGEPAGE},
	{"sr", sequential, unix.MADV_SEQUENTIAL}, {"rr", random, unix.MADV_RANDOM},
}

// impliedFlags follow from an area's protection and file, or are our own doing.
const impliedFlags = "rd wr ex sh mr mw me ms sd uw um ui"

// parseFlags returns a mapping's flags, or the name of one that we do not know how to restore.
func parseFlags(m *tracee.Mapping) (flags uint32, unknown string) {
next:
	for name := range strings.FieldsSeq(m.Flags) {
		for _, flag := range areaFlags {
			if flag.name == name {
				flags |= flag.bit
				continue next
			}
		}
		if !strings.Contains(impliedFlags, name) {
			unknown = name
		}
	}
	return flags, unknown
}

// setFlags appends the calls for the flags that mmap cannot set.
func setFlags(call func(nr int, args ...uint64), area span, flags uint32) {
	for _, flag := range areaFlags {
		if flags&flag.bit != 0 && flag.advice != 0 && flags&droppable == 0 {
			call(unix.SYS_MADVISE, area.Start, area.Size(), uint64(flag.advice))
		}
	}
	if flags&lockedOnFault != 0 {
		call(unix.SYS_MLOCK2, area.Start, area.Size(), 1) // MLOCK_ONFAULT
	} else if flags&locked != 0 {
		call(unix.SYS_MLOCK, area.Start, area.Size())
	}
}

func isAnonymous(m *tracee.Mapping) bool { return m.Inode == 0 && m.Dev == 0 && !m.Shared }

// An addressSpace is a process's memory in the course of a capture.
type addressSpace struct {
	pid     int
	threads []*thread
	process *state.Process
	out     *state.Memory
	private []stretch // the mappings that are not paged, and may have pages of their own
	// reread is copied out each time: the vDSO.
	reread  pages
	tracker *tracker
	content *content
	// paged is nil unless the pager serves some of its mappings.
	paged *pager.Space
	maps  []tracee.Mapping
	// untracked are the pages that are read again only because their areas are too small to track.
	untracked pages
	// What a capture makes beside content: the blob that it shares with its relatives, if any, and its deltas.
	base   *snapshot.Blob
	deltas snapshot.Blob
}

// saveAreas records the layout of a process. Paged mappings count as the memory that they stand for,
// and the pieces of what was once one area become one again.
func (c *capture) saveAreas(p *frozenProcess, maps []tracee.Mapping, paged *pager.Space, out *state.Process) (*addressSpace, error) {
	status := p.threads[0].status
	out.Memory = &state.Memory{}
	space := &addressSpace{pid: p.pid, threads: p.threads, process: out, out: out.Memory, paged: paged, maps: maps, tracker: c.sandbox.trackerOf(p.id)}
	programs := map[fileID]bool{}
	for _, m := range maps {
		if m.Prot&unix.PROT_EXEC != 0 {
			programs[fileID{m.Dev, m.Inode}] = true
		}
	}
	var last *state.Area
	headed := map[uint32]bool{} // the files whose first pages it has mapped
	var spelt, unknown string
	var spelling uint32
	area, tracking := new(state.Area), space.tracker.active()
	for m, segment := range splitAtSegments(maps, paged) {
		id := fileID{m.Dev, m.Inode}
		area.Reset()
		area.Start, area.End, area.Protection = m.Start, m.End, uint32(m.Prot)
		if m.Flags != spelt { // thousands in a row are alike
			spelling, unknown = parseFlags(m)
			spelt = m.Flags
		}
		flags := spelling
		switch {
		case isKernelArea(m):
			if area.Kernel, flags = m.Path, 0; m.Path == vdsoName {
				space.reread = space.reread.add(m.Range)
			}
		case unknown != "":
			return nil, uncapturable(status, "its mapping %s at %#x has the flag %q", m.Path, m.Start, unknown)
		case m.Key != 0 && m.Prot != unix.PROT_EXEC: // the kernel uses a key for execute-only memory
			return nil, uncapturable(status, "it uses memory protection keys")
		case m.End > tracee.UserTop:
			return nil, uncapturable(status, "it has memory above 47 bits")
		case segment != nil:
			file, err := c.files.Original(segment.File.(*fds.Original), m.Offset, m.Size())
			if err != nil {
				return nil, err
			}
			area.File, area.Offset, area.Segment = file, m.Offset, true
		case isPaged(m):
		case m.Has("uw") && !tracking:
			return nil, uncapturable(status, "it uses userfaultfd")
		case !isAnonymous(m):
			file, err := c.files.Mapping(p.pid, m)
			if err != nil {
				return nil, err
			}
			area.File, area.Offset, area.Shared = file, m.Offset, m.Shared
			area.Segment = !m.Shared && programs[id] && m.Prot&unix.PROT_EXEC == 0 && m.Offset != 0 && headed[file]
			if isHeader(m) {
				headed[file] = true
			}
		}
		area.Flags = flags
		joined := extend(last, area)
		// The kernel may drop droppable memory at any time, and its one user keeps random state there.
		if !m.Shared && area.Kernel == "" && flags&droppable == 0 && !isPaged(m) {
			space.addToStretches(m, joined)
		}
		if !joined {
			last, area = area, new(state.Area)
			out.Memory.Areas = append(out.Memory.Areas, last)
		}
	}
	space.saveTouched()
	space.private = slices.DeleteFunc(space.private, func(s stretch) bool { return s.written == nil })
	return space, nil
}

// extend joins two areas if they are alike, and either anonymous or pieces of a segment.
func extend(last, next *state.Area) bool {
	const accounting = noReserve | accounted
	if last == nil || last.End != next.Start || last.Protection != next.Protection || (last.Flags^next.Flags)&^accounting != 0 ||
		last.File != next.File || last.Kernel != "" || next.Kernel != "" {
		return false
	}
	if last.File != 0 && (!last.Segment || !next.Segment || last.Flags != next.Flags || next.Offset-last.Offset != next.Start-last.Start) {
		return false
	}
	if last.End = next.End; last.Flags != next.Flags {
		last.Flags = last.Flags&^accounting | noReserve
	}
	return true
}

func askLandmarks(q *question, pid int, out *state.Memory) {
	brk := q.Call(unix.SYS_BRK, 0)
	q.then(func() error {
		stat, err := tracee.ReadStat(pid)
		if err != nil {
			return err
		}
		// Code, data, the heap's start and end, the stack, arguments and environment.
		for _, field := range []int{26, 27, 45, 46, 47, 0, 28, 48, 49, 50, 51} {
			value := brk.Result()
			if field != 0 {
				value = uint64(stat.Field(field))
			}
			out.Landmarks = append(out.Landmarks, value)
		}
		auxv, err := tracee.ReadFile(pid, "auxv")
		out.Auxv = []byte(auxv)
		return err
	})
}

func setLandmarks(b *tracee.Batch, in *state.Memory, exe int) {
	words := append(slices.Clone(in.Landmarks), 0, uint64(len(in.Auxv))|uint64(exe)<<32)
	arg := b.Words(words...).Point(8*landmarks, b.Bytes(in.Auxv))
	b.Call(unix.SYS_PRCTL, unix.PR_SET_MM, unix.PR_SET_MM_MAP, arg, 8*len(words)).Label("executable and memory layout")
}

// A survey is what the kernel says of a process's pages.
type survey struct {
	previous       *content
	captured       *pager.Space // what its last capture holds
	private, dirty pages
	paged          *pager.Stopped // nil if it has no such memory
	present        uint64         // see presentBytes
	versioned      *versioned
}

// survey may run for several processes at once.
func (c *capture) survey(space *addressSpace) (s survey, err error) {
	var trusted bool
	s.previous, trusted, s.captured = c.sandbox.takeBaseline(space.tracker)
	if s.private, s.dirty, err = space.scan(trusted, c.options.RunsOn); err != nil {
		return s, err
	}
	s.private, s.dirty = s.private.union(space.reread), s.dirty.union(space.reread)
	// A page that it did not have before has been written, so there is no need to compare.
	if s.previous != nil {
		space.untracked = space.untracked.intersect(s.previous.written)
	}
	if c.count != nil {
		s.present, err = presentBytes(space.pid)
	}
	if err == nil && space.paged != nil {
		purpose := pager.ForAnything
		if c.options.RunsOn && c.count == nil {
			purpose = pager.ForViews
		}
		s.paged, err = scanPaged(space.paged, space.pid, space.maps, nil, purpose)
	}
	if err == nil && c.count != nil && c.sandbox.level >= level.Four {
		s.versioned, err = findVersions(space, s)
	}
	return s, err
}

// saveMemory copies out the pages that have changed since the last capture. The rest is described later.
func (c *capture) saveMemory(spaces map[*frozenProcess]*addressSpace) error {
	live := slices.DeleteFunc(slices.Clone(c.processes), func(p *frozenProcess) bool { return p.threads == nil })
	blame := func(p *frozenProcess, err error) error {
		if err == nil {
			return nil
		}
		return fmt.Errorf("memory of process %d: %w", spaces[p].process.Pid, err)
	}
	for some := range slices.Chunk(live, sideBySide) {
		surveys, chores := make([]survey, len(some)), make([]chore, len(some))
		for i, p := range some {
			chores[i] = func(context.Context) (err error) {
				surveys[i], err = c.survey(spaces[p])
				return blame(p, err)
			}
		}
		if err := errors.Join(doChores(c.ctx, chores), c.ctx.Err()); err != nil {
			return err
		}
		for i, p := range some {
			out := spaces[p].out
			out.Stubs = slices.DeleteFunc(p.stubs, func(page *stubs.Page) bool { return !isPrivateMemory(out, page.Address) })
			if err := c.saveContents(spaces[p], spaces[p.parent], surveys[i]); err != nil {
				return blame(p, err)
			}
		}
	}
	return c.count.saveVersions()
}

func (c *capture) saveContents(space, parent *addressSpace, s survey) error {
	if c.count != nil {
		c.count.addPresent(s.present, space.paged, s.paged)
		c.count.addVersions(s.versioned)
	}
	view, err := c.viewPaged(space, s)
	if err != nil {
		return err
	}
	previous, private, dirty := s.previous, s.private, s.dirty
	space.content = &content{written: private}
	if previous == nil && parent != nil {
		previous = parent.content // a child that has not called exec is much like its parent
	}
	return c.all.store.add(space, previous, dirty.union(view.Resident), view)
}

// describe says, in the space's content and areas, which pages it has and where from. It returns its deltas.
func (s *store) describe(space *addressSpace, view *pager.View) (deltas []byte) {
	next, paged := space.content, view.Contents()
	next.held, next.equal = next.written.union(paged.Private), map[*pager.Source]pages{}
	var shared *pager.Source // the one that it has most of
	for source, equal := range paged.Equal {
		next.held = next.held.union(equal)
		next.equal[source] = equal
		if source.File() != nil && next.equal[source].bytes() > next.equal[shared].bytes() {
			shared = source
		}
	}
	var inherited pages
	if shared != nil && s.worthKeeping(shared.Blob, next.equal[shared].bytes()) {
		space.base, inherited = &shared.Blob, next.equal[shared]
	}
	changed := next.held.minus(inherited)
	for _, area := range space.out.Areas {
		if limits := (span{Start: area.Start, End: area.End}); area.Kernel == "" {
			area.Changed = changed.within(limits).encode(area.Start)
			area.Inherited = inherited.within(limits).encode(area.Start)
			area.Patched = pages(paged.Patched).within(limits).encode(area.Start)
		}
	}
	return paged.Deltas
}

// viewPaged returns the process's paged memory, which may be none.
func (c *capture) viewPaged(space *addressSpace, s survey) (*pager.View, error) {
	if s.paged == nil {
		return &pager.View{}, nil
	}
	baseline := pager.FromNothing
	if s.captured == space.paged { // or else that capture failed, or its pid was another's then
		baseline = pager.FromLastView
	}
	view, err := s.paged.View(c.ctx, baseline, maxDeltas-c.all.deltaBytes)
	if err == nil {
		c.all.deltaBytes += view.DeltaBytes
		c.all.store.views = append(c.all.store.views, view)
	}
	return view, err
}

// worthKeeping reports whether enough of a base is in use to pay for all the room that it takes. That is
// a quarter of one that relatives share, and more of one that is this sandbox's alone.
func (s *store) worthKeeping(base snapshot.Blob, used uint64) bool {
	if unshared := s.options.Unshared; unshared != nil && slices.ContainsFunc(base.Packs(), unshared) {
		return 4*used >= 3*uint64(base.DataBytes())
	}
	return 4*used >= uint64(base.DataBytes())
}
