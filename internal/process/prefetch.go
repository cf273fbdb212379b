package process

import (
	"context"

	"github.com/forkyard/forkyard/internal/snapshot"
	"golang.org/x/sys/unix"
)

// Prefetch fetches all at once the pages that a restore will copy, those of the base that the kernel reads before it
// lets us overwrite them, and those of the working set that will be mapped. It is only advice.
func Prefetch(ctx context.Context, chunks snapshot.Prefetcher, image *Image, occasion Occasion, workingSet []snapshot.Hint) error {
	if len(image.State) == 0 {
		return nil
	}
	saved, err := decode(image, ^uint64(0))
	if err != nil {
		return err
	}
	layouts, err := planMemory(saved, occasion)
	if err != nil {
		return err
	}
	var hints []snapshot.Hint
	hint := func(blob uint32, mapped, copied pages) {
		h := snapshot.Hint{Memory: int(blob) - 1}
		for _, run := range hotPages(workingSet, blob, mapped).union(copied) {
			h.Ranges = append(h.Ranges, snapshot.Range{Offset: int64(run.Start), Length: int64(run.Size())})
		}
		hints = append(hints, h)
	}
	for _, p := range saved.Processes {
		l := layouts[p.Pid]
		hint(p.GetMemory().GetOwn(), l.own, l.copied)
		hint(p.GetMemory().GetBase(), l.base, l.copied.minus(l.copied.minus(l.base)))
	}
	return snapshot.Prefetch(ctx, chunks, &snapshot.Manifest{Memory: image.Memory}, hints)
}

// hotPages returns the part of mapped that the working set names in a blob, which is given by its number in the state.
func hotPages(workingSet []snapshot.Hint, blob uint32, mapped pages) pages {
	var hot pages
	for _, h := range workingSet {
		if h.Path == "" && h.Memory == int(blob)-1 {
			for _, r := range h.Ranges {
				hot = hot.add(span{Start: uint64(r.Offset), End: uint64(r.End())})
			}
			break
		}
	}
	return hot.minus(hot.minus(mapped))
}

// warm has the kernel read the working set into the page cache, all at once. The programs would fault it in a piece
// at a time. It does not wait for the reads.
func (r *restorer) warm() {
	hot := map[uint32]pages{}
	for _, p := range r.state.Processes {
		l, base, own := r.layouts[p.Pid], p.GetMemory().GetBase(), p.GetMemory().GetOwn()
		hot[base] = hot[base].union(hotPages(r.options.WorkingSet, base, l.base))
		hot[own] = hot[own].union(hotPages(r.options.WorkingSet, own, l.own))
	}
	for blob, runs := range hot {
		if len(runs) == 0 {
			continue
		}
		if fd, err := unix.Open(r.blobPaths[blob], unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
			for _, run := range runs {
				_ = unix.Fadvise(fd, int64(run.Start), int64(run.Size()), unix.FADV_WILLNEED)
			}
			_ = unix.Close(fd)
		}
	}
}
