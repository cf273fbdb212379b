package stubs

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// A Template is the stubs of one mapping of code, for a program that is starting. They are of the second edition, and show
// constant numbers. It is assembled once, and then fits any address.
type Template struct {
	// pages lie end to end. outward are the places in them that hold a distance to the code or its data.
	pages   []byte
	outward []int
	changes []change
	// spans are the parts of the mapping that hold the changes: no more pages than those, in as few pieces as may be.
	spans []extent
	// spare has plans that were given back. Making each anew was most of the daemon's garbage at an exec.
	spare sync.Pool
}

// A change is to the bytes at an offset in the mapping. One that is a jump holds the distance to its stub.
type change struct {
	offset   uint64
	from, to []byte
}

// A Write is bytes at an address of a process.
type Write struct {
	Address uint64
	Data    []byte
}

// A template is assembled as if the mapping and its pages lay at these addresses.
const modelCode, modelPages = 1 << 40, 1<<40 - Reach/2

// NewTemplate fails if some site that may be a stat cannot have a stub, as all of a program's code must agree. It leaves
// out the sites that only matter after a restore.
func NewTemplate(c Code) (*Template, error) {
	if c.Obstacle != "" {
		return nil, errors.New(c.Obstacle)
	}
	t := new(Template)
	for _, site := range c.sitesWithin() {
		if site.isSpared() || site.onlyCountsTime() {
			continue
		}
		if err := t.add(site, c); err != nil && callSet(site.Calls).namesFiles() {
			return nil, &siteError{site, err.Error()}
		}
	}
	slices.SortFunc(t.changes, func(a, b change) int { return cmp.Compare(a.offset, b.offset) })
	t.changes = slices.CompactFunc(t.changes, func(a, b change) bool { return a.offset == b.offset })
	for _, change := range t.changes {
		end := change.offset + uint64(len(change.from))
		if n := len(t.spans); n > 0 && change.offset/memoryPage <= (t.spans[n-1].end-1)/memoryPage+1 {
			t.spans[n-1].end = max(t.spans[n-1].end, end)
		} else {
			t.spans = append(t.spans, extent{change.offset, end})
		}
	}
	return t, nil
}

func (site *Site) onlyCountsTime() bool {
	clocks := callsNumbered(unix.SYS_GETRUSAGE) | callsNumbered(unix.SYS_TIMES)
	return site.Calls != 0 && callSet(site.Calls)&^clocks == 0 || site.Sequel.GetNumber() == unix.SYS_WAIT4
}

func (t *Template) add(site *Site, c Code) error {
	offset, size := site.Offset-c.Offset, int(Second.size())
	flag := site.Sequel.GetCallOffset() - c.Offset - jumpLength
	if c.Shared || offset+uint64(len(site.Code)) > c.End-c.Start || site.Sequel.GetCancellable() && flag > c.End-c.Start-jumpLength {
		return errors.New("it is not wholly in a private mapping")
	}
	for isNew := false; ; isNew = true {
		page := &Page{Address: modelPages + uint64(len(t.pages)/size*size), BirthDevice: ConstantDevice, Edition: uint32(Second)}
		address := modelPages + uint64(len(t.pages))
		if address > page.Address {
			s, err := assemble(site, modelCode+offset, page, address)
			if err != nil {
				return err
			}
			if page.holds(address + uint64(len(s.code))) {
				for _, at := range s.outward {
					t.outward = append(t.outward, len(t.pages)+at)
				}
				t.pages = append(t.pages, s.code...)
				t.changes = append(t.changes, change{offset, site.Code, patched(site, modelCode+offset, address)})
				if site.Sequel.GetCancellable() {
					t.changes = append(t.changes, change{flag, leavesFlag, leavesNumber})
				}
				return nil
			}
		}
		if isNew {
			return errors.New("its stub is too large")
		}
		t.pages = slices.Concat(t.pages, make([]byte, (size-len(t.pages)%size)%size+Second.headerSize()), routines.code, textRoutines.code)
	}
}

// Size is how much memory its pages need. It is zero for code that has no sites.
func (t *Template) Size() uint64 { return wholePages(t.pages) }

func wholePages(pages []byte) uint64 {
	return (uint64(len(pages)) + Second.size() - 1) / Second.size() * Second.size()
}

// Place returns what to write for a mapping and pages at those addresses that show a device, the pages first. read fills in what the process has.
// A capture may have given it stubs before it began. Those are passed over, as nothing has seen their answers.
func (t *Template) Place(code, pages, device uint64, disk Disk, read func([]Write) error) ([]Write, error) {
	shift := int64(pages-code) - (modelPages - modelCode)
	fits := true
	add := func(field []byte, shift int64) {
		distance := int64(signed32(field)) + shift
		fits = fits && distance == int64(int32(distance))
		le.PutUint32(field, uint32(distance))
	}
	plan := t.blankPlan()
	plan[0].Address = pages
	copy(plan[0].Data, t.pages)
	header := Header(&Page{BirthDevice: device, Edition: uint32(Second)}, disk, Used{})
	for at := 0; at < len(t.pages); at += int(Second.size()) {
		copy(plan[0].Data[at:], header)
	}
	for _, at := range t.outward {
		add(plan[0].Data[at:], -shift)
	}
	for i, span := range t.spans {
		plan[1+i].Address = code + span.start
	}
	if err := read(plan[1:]); err != nil {
		return nil, err
	}
	span := 0
	for _, c := range t.changes {
		for c.offset >= t.spans[span].end {
			span++
		}
		present, isJump := plan[1+span].Data[c.offset-t.spans[span].start:][:len(c.from)], c.to[0] == jumpOpcode
		if redirected := isJump && present[0] == jumpOpcode && bytes.Equal(present[jumpLength:], c.to[jumpLength:]); !redirected &&
			!bytes.Equal(present, c.from) && !bytes.Equal(present, c.to) {
			return nil, errors.New("its code has been changed, as by a debugger")
		}
		if copy(present, c.to); isJump {
			add(present[1:], shift)
		}
	}
	if !fits {
		return nil, ErrNoRoom
	}
	return plan, nil
}

func (t *Template) blankPlan() []Write {
	if plan, ok := t.spare.Get().(*[]Write); ok {
		return *plan
	}
	plan := []Write{{Data: make([]byte, len(t.pages))}}
	for _, span := range t.spans {
		plan = append(plan, Write{Data: make([]byte, span.end-span.start)})
	}
	return plan
}

// GiveBack takes what Place returned, once nothing uses it. The next Place overwrites every byte.
func (t *Template) GiveBack(plan []Write) { t.spare.Put(&plan) }

// Keeps reports whether the system call that ends at an offset in the mapping stays where it is.
func (t *Template) Keeps(offset uint64) bool {
	return !slices.ContainsFunc(t.changes, func(c change) bool {
		at := offset - syscallLength - c.offset
		return at < uint64(len(c.to)) && (at < jumpLength || !bytes.HasPrefix(c.to[at:], syscallOpcode))
	})
}
