package pager

import "slices"

type eventKind uint8

// The kernel's numbers.
const (
	eventFault eventKind = 0x12 + iota
	eventFork
	eventRemap
	eventRemove
	eventUnmap
)

// An event is a message from a userfaultfd.
type event struct {
	kind eventKind
	// Range is the page that is wanted, or the memory that was moved, discarded or unmapped.
	Range
	to uint64 // where a remap put it
	fd int    // the userfaultfd of a fork's child
	// child is the Space that has been made of fd, and waits for its table.
	child *Space
}

func (e event) target() Range { return Range{Start: e.to, End: e.to + e.Size()} }

func (e event) vacates() bool { return e.kind == eventUnmap || e.kind == eventRemap }

// A thread sends its event only after it has let go of the address space. So another thread can move memory into a
// range that the first has vacated, and be heard of first. Applying those two events as they came would lose the
// memory that was moved. Therefore the events from a remap on are collected until the address space is quiet, and
// then put in the order in which they happened.

// withoutEchoes drops the unmaps with which the kernel follows up a remap, as those are the likeliest to be late.
func withoutEchoes(events []event) []event {
	events = slices.Clone(events)
	isUnmapOf := func(r Range) func(event) bool {
		return func(e event) bool { return e.kind == eventUnmap && e.Range == r }
	}
	for i := 0; i < len(events); i++ {
		if events[i].kind != eventRemap {
			continue
		}
		// Linux 6.12 reports the old length of memory that shrank as it moved, and then unmaps its tail and its head.
		if from, rest := events[i].Range, events[i+1:]; len(rest) >= 2 && rest[0].kind == eventUnmap && rest[0].End == from.End {
			if head := (Range{Start: from.Start, End: rest[0].Start}); isUnmapOf(head)(rest[1]) {
				events[i].Range = head
			}
		}
		if echo := slices.IndexFunc(events[i+1:], isUnmapOf(events[i].Range)); echo >= 0 {
			events = slices.Delete(events, i+1+echo, i+2+echo)
		}
	}
	return events
}

// nextEvent returns the index of the event that happened first. known reports whether an address was registered
// before all of them, and registered whether it is after all of them.
func nextEvent(events []event, known, registered func(addr uint64) bool) int {
	if events[0].kind != eventRemap {
		return 0
	}
	target := events[0].target()
	for i := 1; i < len(events); i++ {
		e, later := events[i], events[i+1:]
		if e.kind == eventRemap && overlap(e.target(), target) {
			break // what follows concerns the memory that this one has brought
		}
		if !e.vacates() || !overlap(e.Range, target) {
			continue
		}
		// Memory can be moved only to where there is none.
		if contains(target, e.Start) && known(e.Start) {
			return i
		}
		// The first may also have gone into a part that had grown, and so was not known. Then it is still there,
		// though this event has vacated a range around it, and nothing has filled that range again.
		refills := func(l event) bool {
			return l.kind == eventRemap && contains(l.target(), target.Start) || l.vacates() && contains(l.Range, e.Start)
		}
		if e.Start < target.Start && !slices.ContainsFunc(later, refills) && registered(target.Start) && !registered(e.Start) {
			return i
		}
	}
	return 0
}

// apply brings a table up to date with events, in the order in which they happened. It calls fork at each of those.
func (t *table) apply(events []event, registered func(addr uint64) bool, fork func(event)) {
	known := func(addr uint64) bool {
		_, known := t.regionAt(addr)
		return known
	}
	for events = withoutEchoes(events); len(events) > 0; {
		i := nextEvent(events, known, registered)
		switch e := events[i]; e.kind {
		case eventFork:
			fork(e)
		case eventRemap:
			t.move(e.Range, e.to)
		case eventRemove:
			t.discard(e.Range)
		case eventUnmap:
			t.unmap(e.Range)
		}
		events = slices.Delete(events, i, i+1)
	}
}
