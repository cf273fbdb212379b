package process

import (
	"bytes"
	"cmp"
	"debug/elf"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// The dynamic loader knows a library that it has loaded under another name by its st_dev and st_ino. A restored disk
// has another st_dev, so dlopen would load a second copy, with its own variables, or under RTLD_NOLOAD find none.
// As for SQLite, restore writes the new numbers into the loader's records.

// numbersSize is that of a file's st_dev and st_ino, as SQLite, glibc and musl all keep them.
const numbersSize = 16

func (f fileID) numbers() []byte { return le.AppendUint64(le.AppendUint64(nil, f.dev), f.inode) }

// findLibraries follows the list that loaders keep for debuggers. Only the start of an entry is public, so it
// searches the rest for the numbers. known saves looking at a file again.
func (space *addressSpace) findLibraries(known map[uint32][]byte) {
	const (
		loadedAt, next = 0, 24
		entrySize      = 1280
	)
	areas := space.out.Areas
	entry := make([]byte, entrySize)
	addr := space.firstLibrary()
	for range areas { // the list may be a loop
		if addr == 0 || !space.readSome(addr, entry) {
			return
		}
		i, found := slices.BinarySearchFunc(areas, le.Uint64(entry[loadedAt:]), func(a *state.Area, start uint64) int {
			return cmp.Compare(a.Start, start)
		})
		if found && areas[i].File != 0 {
			file := areas[i].File
			var st unix.Stat_t
			first := tracee.Mapping{Range: span{Start: areas[i].Start, End: areas[i].End}}
			if known[file] == nil && unix.Stat(tracee.Path(space.pid, first.MapFile()), &st) == nil {
				known[file] = fileID{st.Dev, st.Ino}.numbers()
			}
			if at := bytes.Index(entry, known[file]); at > 0 && canHoldRecord(space.out, addr+uint64(at)) {
				space.out.Libraries = append(space.out.Libraries, &state.Library{Record: addr + uint64(at), File: file})
			}
		}
		addr = le.Uint64(entry[next:])
	}
}

// readSome fills buf from addr, with zeros for a last page that is not there. buf is at most a page.
func (space *addressSpace) readSome(addr uint64, buf []byte) bool {
	if tracee.ReadMemory(space.pid, addr, buf) == nil {
		return true
	}
	clear(buf)
	return tracee.ReadMemory(space.pid, addr, buf[:min(len(buf), int(pageSize-addr%pageSize))]) == nil
}

// firstLibrary goes from the auxiliary vector to the program's headers, its dynamic section and its r_debug. It
// returns zero for a static program.
func (space *addressSpace) firstLibrary() uint64 {
	const (
		atHeaders, atHeaderCount = 3, 5
		headerSize, headerAddr   = 56, 16
		listHead                 = 8
	)
	headers, count := valueOf(space.out.Auxv, atHeaders), valueOf(space.out.Auxv, atHeaderCount)
	buf := make([]byte, pageSize/2)
	table := buf[:min(count, uint64(len(buf)/headerSize))*headerSize]
	if len(table) == 0 || !space.readSome(headers, table) {
		return 0
	}
	linkedAt := map[elf.ProgType]uint64{}
	for header := range slices.Chunk(table, headerSize) {
		linkedAt[elf.ProgType(le.Uint32(header))] = le.Uint64(header[headerAddr:])
	}
	if linkedAt[elf.PT_DYNAMIC] == 0 || !space.readSome(headers-linkedAt[elf.PT_PHDR]+linkedAt[elf.PT_DYNAMIC], buf) {
		return 0
	}
	if debug := valueOf(buf, uint64(elf.DT_DEBUG)); debug == 0 || !space.readSome(debug+listHead, buf[:8]) {
		return 0
	}
	return le.Uint64(buf)
}

// valueOf looks in pairs of words that end with a zero key.
func valueOf(pairs []byte, key uint64) uint64 {
	for ; len(pairs) >= 16 && le.Uint64(pairs) != 0; pairs = pairs[16:] {
		if le.Uint64(pairs) == key {
			return le.Uint64(pairs[8:])
		}
	}
	return 0
}

// libraryPages are those that renumberLibraries writes to.
func libraryPages(memory *state.Memory) (written pages) {
	for _, library := range memory.GetLibraries() {
		start := library.Record &^ (pageSize - 1)
		written = written.union(pages{{Start: start, End: start + pageSize}})
	}
	return written
}

// renumberLibraries gives a restored process's loader the numbers that its libraries have now.
func (r *restorer) renumberLibraries(tid int, memory *state.Memory) error {
	const mostRuns = 1024 // IOV_MAX
	for part := range slices.Chunk(memory.Libraries, mostRuns) {
		var where pages
		var data []byte
		for _, library := range part {
			if r.numbers[library.File] == nil {
				var st unix.Stat_t
				if err := statDescriptor(r.sandbox.init, int32(r.files.FD(library.File)), &st); err != nil {
					return fmt.Errorf("library: %w", err)
				}
				r.numbers[library.File] = fileID{st.Dev, st.Ino}.numbers()
			}
			where = append(where, span{Start: library.Record, End: library.Record + numbersSize})
			data = append(data, r.numbers[library.File]...)
		}
		if err := movePages(tid, where, data, true); err != nil {
			return fmt.Errorf("the loader's records: %w", err)
		}
	}
	return nil
}
