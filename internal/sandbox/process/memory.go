package process

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// These bound the cost of a restore, however scattered the writes were. journal/memory-mapping.md has the reasons.
const (
	// A waking sandbox copies this much rather than map it.
	wakeCopyBudget = 4 << 20
	// A resumed one copies this much. Nobody shares its own blob, and each fault there would read 16 pages.
	resumeCopyBudget = 2 << 20
	// A sandbox maps this many changed runs over its bases from its own blobs, where they lie at their addresses.
	overlayBudget = 512
	// More are mapped from a file that packs them together, so that a fault reads nothing else. Each makes two
	// mappings, of the 65,530 that a process may have. A restore adds no more than packedBudget runs, and neither it
	// nor Shed takes a process beyond maxMappings.
	packedBudget = 8448
	maxMappings  = 24 << 10
	// An anonymous area with no more than this is copied, and so is a program's data with no more than that.
	smallArea    = 2 * pageSize
	smallSegment = 8 * pageSize
	// Holes wider than this stay anonymous, since a fault in a blob costs far more than one in fresh memory.
	maxMappedHole = 256 << 10
	maxAreaPieces = 64
	maxReserved   = 256 << 20
)

// A layout says how one process gets its memory back.
type layout struct {
	areas []areaLayout
	// Everything that is mapped from its base, and from its own blob or its packed file over that, and then copied in.
	base, own, packed, copied pages
}

type areaLayout struct {
	*state.Area
	base, own, packed, copied pages
}

// planMemory returns the layouts by pid.
func planMemory(saved *state.State, occasion Occasion) (map[int32]*layout, error) {
	layouts := map[int32]*layout{}
	copyBudget, overlays, packs := uint64(0), overlayBudget, packedBudget
	switch occasion {
	case Waking:
		copyBudget = wakeCopyBudget
	case Resuming:
		copyBudget = resumeCopyBudget
	}
	for _, p := range saved.Processes {
		l := &layout{}
		for _, area := range p.GetMemory().GetAreas() {
			limits := span{Start: area.Start, End: area.End}
			inherited, err := decodePages(area.Inherited, limits)
			if err != nil {
				return nil, err
			}
			changed, err := decodePages(area.Changed, limits)
			if err != nil {
				return nil, err
			}
			a := areaLayout{Area: area, base: inherited}
			switch size := changed.bytes(); {
			case area.Flags&mustBeAnonymous != 0:
				a.base, a.copied = nil, changed.union(inherited)
			case area.File != 0 && (!area.Segment || size <= smallSegment || len(changed) > maxAreaPieces):
				a.copied = changed
			case size <= copyBudget && inherited != nil && occasion == Waking:
				a.copied, copyBudget = changed, copyBudget-size
			case size <= copyBudget && inherited != nil && len(changed) <= overlays:
				// Into anonymous patches, or the kernel would first fetch each page of the base, only for us to overwrite it.
				a.base, a.copied = inherited.minus(changed), changed
				copyBudget, overlays = copyBudget-size, overlays-len(changed)
			case size <= copyBudget:
				a.copied, copyBudget = changed, copyBudget-size
			case area.File != 0:
				a.own = changed
			case inherited == nil && size <= smallArea:
				a.copied = changed
			case inherited != nil && len(changed) <= overlays:
				a.base, a.own, overlays = inherited.minus(changed), changed, overlays-len(changed)
			case inherited != nil && len(changed) <= packs && len(p.Memory.Areas)+2*packedBudget <= maxMappings:
				a.base, a.packed, packs = inherited.minus(changed), changed, packs-len(changed)
			case inherited != nil && occasion != Forking:
				// A file of our own would share nothing with the siblings that we once had.
				a.copied = changed
			default:
				a.base, a.own = nil, changed.union(inherited).coarse(maxMappedHole, maxAreaPieces)
			}
			l.areas = append(l.areas, a)
			for sum, part := range map[*pages]pages{&l.base: a.base, &l.own: a.own, &l.packed: a.packed, &l.copied: a.copied} {
				for _, run := range part {
					*sum = sum.add(run)
				}
			}
		}
		layouts[p.Pid] = l
	}
	return layouts, nil
}

// A blobFile is an excerpt that can be mapped.
type blobFile struct {
	snapshot.Excerpt
	path string
	id   fileID
	fd   int
}

func openBlob(ctx context.Context, attach Attach, x snapshot.Excerpt) (f blobFile, err error) {
	f.Excerpt = x
	if f.path, err = attach(ctx, x); err != nil {
		return f, err
	}
	if f.fd, err = unix.Open(f.path, unix.O_RDONLY|unix.O_CLOEXEC, 0); err != nil {
		return f, fmt.Errorf("opening %s: %w", f.path, err)
	}
	var stat unix.Stat_t
	if err := unix.Fstat(f.fd, &stat); err != nil {
		_ = unix.Close(f.fd)
		return f, err
	}
	f.id = fileID{stat.Dev, stat.Ino}
	return f, nil
}

// packedNumber stands for a process's packed file among the numbers of blobs.
func packedNumber(p *state.Process) uint32 { return 1<<31 | uint32(p.Pid) }

// openBlobs opens the blobs that will be mapped, by their numbers in the state.
func (r *restorer) openBlobs() (map[uint32]int, error) {
	files := map[uint32]int{}
	r.blobFiles = map[uint32]blobFile{}
	for _, p := range r.state.Processes {
		l, base, own := r.layouts[p.Pid], p.GetMemory().GetBase(), p.GetMemory().GetOwn()
		for _, use := range []struct {
			number, blob uint32
			pages
		}{{base, base, l.base}, {own, own, l.own}, {packedNumber(p), own, l.packed}} {
			if _, open := files[use.number]; open || use.pages == nil {
				continue
			}
			x := snapshot.Excerpt{Blob: r.blobs[use.blob-1]}
			if use.number != use.blob {
				x.Selection = snapshot.Select(use.ranges())
			}
			file, err := openBlob(r.ctx, r.options.Attach, x)
			if err != nil {
				return files, err
			}
			files[use.number], r.blobFiles[use.number] = file.fd, file
		}
	}
	return files, nil
}

// loadMemory replaces the copy of init's address space. It leaves calls queued.
func (r *restorer) loadMemory(p *state.Process, t *task) error {
	l, b := r.layouts[p.Pid], t.batch
	parked, low := r.clearAddressSpace(b, t.scratch.Addr)
	var offset uint64
	for _, a := range l.areas {
		if a.Kernel == "" {
			r.mapArea(b, p.Memory, a)
			offset = a.mapPacked(b, r.blobFDs[packedNumber(p)], offset)
		}
	}
	if err := t.flush(); err != nil {
		return err
	}
	if err := r.copyIn(t.threads[0].TID, r.blobs[p.Memory.Own-1], l.copied); err != nil {
		return err
	}
	for _, a := range l.areas {
		if a.Kernel != "" {
			continue
		}
		if a.protection() != int(a.Protection) {
			t.batch.Call(unix.SYS_MPROTECT, a.Start, a.End-a.Start, a.Protection)
		}
		a.setFlags(t.batch)
	}
	return r.loadVDSO(p.Memory, t, parked, low)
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

// mapPacked maps the area's packed runs, which start at offset in their file, and returns where they end.
func (a areaLayout) mapPacked(b *tracee.Batch, fd int, offset uint64) uint64 {
	for _, run := range a.packed {
		b.Call(unix.SYS_MMAP, run.Start, run.Size(), a.protection(), a.mapFlags(), fd, offset).Label("packed memory file")
		offset += run.Size()
	}
	return offset
}

func (r *restorer) mapArea(b *tracee.Batch, memory *state.Memory, a areaLayout) {
	size, prot, flags := a.End-a.Start, a.protection(), a.mapFlags()
	if a.File != 0 {
		r.files.Map(b, a.File, a.Start, size, prot, flags, a.Offset)
	} else if a.base.bytes()+a.own.bytes()+a.packed.bytes() < size {
		b.Call(unix.SYS_MMAP, a.Start, size, prot, flags|unix.MAP_ANONYMOUS, -1, 0).Label("anonymous memory")
	}
	for _, run := range a.base.bridged(a.own.union(a.packed)) {
		b.Call(unix.SYS_MMAP, run.Start, run.Size(), prot, flags, r.blobFDs[memory.Base], run.Start).Label("shared memory file")
	}
	for _, run := range a.own {
		b.Call(unix.SYS_MMAP, run.Start, run.Size(), prot, flags, r.blobFDs[memory.Own], run.Start).Label("memory file")
	}
}

// copyIn writes pages of a blob into a process.
func (r *restorer) copyIn(pid int, blob snapshot.Blob, where pages) error {
	group, ctx := errgroup.WithContext(r.ctx)
	reader := r.options.Reader
	if r.options.Occasion == Forking && where.bytes() <= resumeCopyBudget {
		reader = snapshot.Retaining(reader) // each sibling would unpack the same chunks
	}
	group.SetLimit(8) // on a cold host each part waits for the store, and for the pages that it overwrites
	for part := range where.batches(256<<10, 16) {
		if ctx.Err() != nil {
			return cmp.Or(group.Wait(), r.ctx.Err())
		}
		group.Go(func() error {
			data, free := borrowBuffer(bufferSize)
			defer free()
			data = data[:part.bytes()]
			if _, err := (snapshot.Excerpt{Blob: blob, Selection: snapshot.Select(part.ranges())}).ReadAt(ctx, reader, data, 0); err != nil {
				return fmt.Errorf("reading memory at %#x: %w", part[0].Start, err)
			}
			return movePages(pid, part, data, true)
		})
	}
	return group.Wait()
}

// remember tells the sandbox what its processes were made from, for the cure and for the next capture.
func (r *restorer) remember() {
	s := r.sandbox
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files, s.lastFiles = map[fileID]snapshot.Excerpt{}, r.state.Files.Watches()
	for _, file := range r.blobFiles {
		s.files[file.id] = file.Excerpt
	}
	for _, p := range r.state.Processes {
		if p.Zombie {
			continue
		}
		l := r.layouts[p.Pid]
		r.noteSegments(p.Memory, l)
		last := &content{blob: r.blobs[p.Memory.Own-1], held: l.base.union(l.own).union(l.packed).union(l.copied), equal: map[fileID]pages{}}
		for _, area := range p.Memory.Areas {
			if area.Kernel == vdsoName {
				last.held = last.held.union(pages{{Start: area.Start, End: area.End}})
			}
		}
		if l.base != nil {
			last.equal[r.blobFiles[p.Memory.Base].id] = l.base.minus(l.copied)
		}
		for _, number := range []uint32{p.Memory.Own, packedNumber(p)} {
			if file, mapped := r.blobFiles[number]; mapped {
				last.equal[file.id] = pages{{End: tracee.UserTop}}
			}
		}
		s.trackers[r.tasks[p.Pid].threads[0].TID] = &tracker{sandbox: s, last: last}
	}
}
