package process

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// ErrTorn says that Shed has left a process without some of its memory. It must be killed before it runs. The
// capture's Image is whole.
var ErrTorn = errors.New("memory was only partly replaced")

// leastShed is the least of an area that is worth a file.
const leastShed = 1 << 20

// Shed frees the memory that the processes have written, by mapping the captured copy over it. The kernel reads
// back what they touch again, as page cache. Call it after Finish, while the sandbox is still frozen. The Image's
// packs must then last as long as the sandbox.
func (p *Pending) Shed(ctx context.Context, attach Attach) error {
	return p.capture.tracer.Do(func() error {
		for _, space := range p.capture.store.spaces {
			if err := p.capture.shed(ctx, space, attach); err != nil {
				return fmt.Errorf("shedding memory of process %d: %w", space.pid, err)
			}
		}
		return nil
	})
}

// sheddable returns what to shed of each area, and their sum.
func (f *Frozen) sheddable(space *addressSpace) (areas []areaLayout, all pages) {
	if space.process.Settings[lockFuture] != 0 {
		return nil, nil // new mappings would be locked
	}
	cold := space.content.written.minus(space.reread)
	var kept pages
	keep := func(addr, size uint64) {
		kept = append(kept, span{Start: addr &^ (pageSize - 1), End: roundUp(addr + size)})
	}
	for _, t := range space.process.Threads {
		keep(t.Rseq, uint64(t.RseqSize)) // our own calls may have had the kernel write there since it was copied
	}
	cold = cold.minus(kept.union(nil))
	for id, mapped := range space.mapped {
		if f.sandbox.files[id].Selection != nil {
			cold = cold.minus(mapped) // these have been written again since they were last shed
		}
	}
	room := (maxMappings - len(space.maps)) / 2
	for _, area := range space.out.Areas {
		runs := cold.within(span{Start: area.Start, End: area.End})
		if area.File != 0 || area.Kernel != "" || area.Flags&(mustBeAnonymous|droppable) != 0 ||
			area.Protection&unix.PROT_WRITE == 0 || runs.bytes() < leastShed || len(runs) > room {
			continue
		}
		areas, all, room = append(areas, areaLayout{Area: area, packed: runs}), append(all, runs...), room-len(runs)
	}
	return areas, all.union(nil)
}

func (f *Frozen) shed(ctx context.Context, space *addressSpace, attach Attach) (err error) {
	areas, all := f.sheddable(space)
	if all == nil {
		return nil
	}
	file, err := openBlob(ctx, attach, snapshot.Excerpt{Blob: space.content.blob, Selection: snapshot.Select(all.ranges())})
	if err != nil {
		return err
	}
	defer unix.Close(file.fd)
	s := f.sandbox
	s.mu.Lock()
	s.files = maps.Collect(maps.All(s.files)) // the cure reads the old one without the lock
	s.files[file.id], space.content.equal[file.id] = file.Excerpt, pages{{End: tracee.UserTop}}
	space.content.written = space.content.written.minus(all)
	s.mu.Unlock()

	leader := space.threads[0].Thread
	scratch, err := tracee.Install(leader, space.maps)
	if err != nil {
		return err
	}
	t := &task{[]*tracee.Thread{leader}, *scratch, new(tracee.Batch)}
	// From here on a failure could leave a descriptor of ours behind, or a hole.
	defer func() {
		if err = errors.Join(err, t.scratch.Remove(leader)); err != nil {
			err = fmt.Errorf("%w: %w", ErrTorn, err)
		}
	}()
	numbers, err := t.receive(map[uint32]int{0: file.fd})
	if err != nil {
		return err
	}
	var offset uint64
	for _, a := range areas {
		offset = a.mapPacked(t.batch, numbers[0], offset)
		a.setFlags(t.batch)
	}
	t.batch.Call(unix.SYS_CLOSE, numbers[0])
	return t.flush()
}
