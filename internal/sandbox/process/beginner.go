package process

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/process/stubs"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A beginner is a program that waits for our answer as it starts, as package stubs needs it. It changes nothing, and
// collects a plan: the memory to map, and one write for each page of code.
type beginner struct {
	tid, mem int
	ip       uint64
	taken    []tracee.Mapping
	fresh    []uint64
	stubs    []write
	pages    map[uint64]*draftPage
}

// A draftPage is a copy of a page, with the part that has been changed.
type draftPage struct {
	data     [pageSize]byte
	from, to int
}

func (b *beginner) read(address uint64, data []byte) error {
	n, err := unix.Pread(b.mem, data, int64(address))
	return wholly(n == len(data), err)
}

func (b *beginner) write(address uint64, data []byte) error {
	n, err := unix.Pwrite(b.mem, data, int64(address))
	return wholly(n == len(data), err)
}

func wholly(whole bool, err error) error {
	if err == nil && !whole {
		return unix.EIO
	}
	return err
}

// eachPage calls fn for the parts of data, which lies at an address.
func (b *beginner) eachPage(address uint64, data []byte, fn func(page *draftPage, at int, part []byte)) error {
	for len(data) > 0 {
		start, at := address&^(pageSize-1), int(address%pageSize)
		if b.pages[start] == nil {
			page := &draftPage{from: pageSize}
			if err := b.read(start, page.data[:]); err != nil {
				return err
			}
			b.pages[start] = page
		}
		n := min(len(data), pageSize-at)
		fn(b.pages[start], at, data[:n])
		address, data = address+uint64(n), data[n:]
	}
	return nil
}

func (b *beginner) ReadMemory(address uint64, data []byte) error {
	return b.eachPage(address, data, func(page *draftPage, at int, part []byte) { copy(part, page.data[at:]) })
}

func (b *beginner) WriteMemory(address uint64, data []byte) error {
	if slices.Contains(b.fresh, address) {
		b.stubs = append(b.stubs, write{address, data})
		return nil
	}
	return b.eachPage(address, data, func(page *draftPage, at int, part []byte) {
		page.from, page.to = min(page.from, at), max(page.to, at+copy(page.data[at:], part))
	})
}

// plan has the stubs first, so that no jump is written if their memory could not be mapped.
func (b *beginner) plan() []write {
	plan := b.stubs
	for _, start := range slices.Sorted(maps.Keys(b.pages)) {
		if page := b.pages[start]; page.from < page.to {
			plan = append(plan, write{start + uint64(page.from), page.data[page.from:page.to]})
		}
	}
	return plan
}

func (b *beginner) MapPage(size, near, _ uint64) (uint64, error) {
	if b.taken == nil {
		if err := b.listMappings(); err != nil {
			return 0, err
		}
	}
	address, found := roomNear(b.taken, size, near)
	if !found {
		return 0, stubs.ErrNoRoom
	}
	b.taken, b.fresh = withMapping(b.taken, address, size), append(b.fresh, address)
	return address, nil
}

// listMappings is much quicker than reading them as text, with all their paths.
func (b *beginner) listMappings() error {
	const most = 1 << 14 // a few thousand libraries
	fd, err := tracee.Open(b.tid, "maps", unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	var m tracee.Mapping
	for len(b.taken) < most {
		if m, err = queryMapping(fd, m.End); errors.Is(err, unix.ENOENT) {
			return nil
		} else if err != nil {
			break
		}
		if m.Inode == 0 {
			m.Path = mappingName(fd, m.Start)
		}
		b.taken = append(b.taken, m)
	}
	return cmp.Or(err, errors.New("it has too many mappings"))
}

func (b *beginner) MoveThreads(move func(uint64) uint64) error {
	if move(b.ip) != b.ip {
		return errors.New("its call would have to move")
	}
	return nil
}
