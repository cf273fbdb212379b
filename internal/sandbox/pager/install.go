package pager

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// install calls put for some pages of the window that holds addr, and passes over those that are present or no longer
// registered. The caller keeps the table current.
func (s *Space) install(addr uint64, pages bitmap, put func(heldUserfault, Range) (done uint64, err error)) error {
	if pages == (bitmap{}) {
		return nil
	}
	var present bitmap
	defer func() { s.notePresent(addr, present) }() // even if a later request is refused
	return installError(s.uffd.hold(func(u heldUserfault) error {
		for r := range pages.runs(addr) {
			for size := r.Size(); r.Start < r.End; {
				done, err := put(u, Range{Start: r.Start, End: min(r.Start+size, r.End)})
				switch {
				case errors.Is(err, unix.ENOENT) && size > pageSize: // it spans two mappings, as after an mprotect
					size = size / pageSize / 2 * pageSize
				case errors.Is(err, unix.ENOENT), errors.Is(err, unix.EEXIST):
					r.Start += pageSize
				case err != nil:
					return err
				default:
					present.setAll(Range{Start: r.Start, End: r.Start + done})
					r.Start, size = r.Start+done, min(2*size, windowSize)
				}
			}
		}
		return nil
	}))
}

// notePresent takes pages of the window that holds addr.
func (s *Space) notePresent(addr uint64, pages bitmap) {
	if pages == (bitmap{}) {
		return
	}
	s.Installed.Add(pages.count())
	s.seenMu.Lock()
	defer s.seenMu.Unlock()
	s.stateAt(addr).present.add(pages)
}

func installError(err error) error {
	switch {
	case err == nil, errors.Is(err, unix.EEXIST), errors.Is(err, unix.ENOENT):
		return nil
	case errors.Is(err, unix.EAGAIN), errors.Is(err, unix.ESRCH):
		return errStale
	}
	return fmt.Errorf("installing a page: %w", err)
}

// filledInBase returns the pages that are as the base has them, and that it has now. The caller holds base.mu.
func (p piece) filledInBase() (pages bitmap) {
	var filled filledPages
	for addr, e := range p.pages() {
		if e.kind() == inBase && filled.has(p, addr) {
			pages.set(addr)
		}
	}
	return pages
}
