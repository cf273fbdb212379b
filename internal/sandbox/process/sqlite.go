package process

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/forkyard/forkyard/internal/sandbox/process/fds"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"golang.org/x/sys/unix"
)

// POSIX locks do not keep a process's connections to one database apart, so SQLite does that itself, in a record
// that it looks up by st_dev and st_ino. A restored disk has another st_dev. A connection made afterwards would find
// no record, believe itself alone, and on closing delete the log that the older ones still commit to.
//
// So restore writes the new numbers into those records. Only here, in libraries.go and in tail.go do we change a program's memory.

const sqliteMagic = "SQLite format 3\x00"

// An inodeRecord is SQLite's unixInodeInfo, as it has been since version 3.25.
type inodeRecord [80]byte

func (r *inodeRecord) file() fileID { return fileID{le.Uint64(r[:]), le.Uint64(r[8:])} }

// users is zero while the record is being made.
func (r *inodeRecord) users() uint32 { return le.Uint32(r[48:]) }

// plausible tells a record from data that happens to start with the same two numbers.
func (r *inodeRecord) plausible(areas []*state.Area) bool {
	const (
		mutex, sharedLocks, locks, level, unused, log, next, previous = 16, 24, 28, 32, 40, 56, 64, 72

		dummyMutex, exclusive, most = 8, 4, 1 << 16
	)
	for _, at := range []int{mutex, unused, log, next, previous} {
		to := le.Uint64(r[at:])
		if to != 0 && (at != mutex || to != dummyMutex) &&
			!slices.ContainsFunc(areas, func(a *state.Area) bool { return a.Start <= to && to < a.End }) {
			return false
		}
	}
	count := r.users()
	return count < most && le.Uint32(r[sharedLocks:]) <= count && le.Uint32(r[locks:]) <= count && r[level] <= exclusive
}

// canHoldRecord reports whether the numbers that start a record would lie in private memory.
func canHoldRecord(memory *state.Memory, addr uint64) bool {
	return slices.ContainsFunc(memory.Areas, func(a *state.Area) bool {
		return a.Kernel == "" && !a.Shared && a.Start <= addr && addr <= a.End-numbersSize
	})
}

// openDatabases returns a descriptor for each SQLite database that a process has open.
func openDatabases(tid int, table *fds.Table, files []*fds.File) map[fileID]int32 {
	found := map[fileID]int32{}
	for _, d := range table.Descriptors {
		// SQLite avoids the standard descriptors and closes its own on exec. Its files are whole pages.
		var st unix.Stat_t
		if d.Number <= 2 || !d.CloseOnExec || files[d.File-1].GetPath() == nil || statDescriptor(tid, d.Number, &st) != nil ||
			st.Mode&unix.S_IFMT != unix.S_IFREG || st.Size%512 != 0 {
			continue
		}
		fd, err := tracee.BorrowFD(tid, int(d.Number))
		if err != nil {
			continue // it has been killed, which the capture will notice
		}
		// A database has no header before its first commit. Only the way that it was opened can tell.
		var header, blank [len(sqliteMagic)]byte
		mayBeNew := files[d.File-1].Flags&(unix.O_ACCMODE|unix.O_APPEND|unix.O_NOFOLLOW) == unix.O_RDWR|unix.O_NOFOLLOW
		if _, err := unix.Pread(fd, header[:], 0); err == nil && (string(header[:]) == sqliteMagic || mayBeNew && header == blank) {
			found[fileID{st.Dev, st.Ino}] = d.Number
		}
		_ = unix.Close(fd)
	}
	return found
}

func statDescriptor(tid int, number int32, st *unix.Stat_t) error {
	return unix.Stat(tracee.Path(tid, "fd/"+strconv.Itoa(int(number))), st)
}

// findRecords looks where records were last time, and searches only if a database is left over. A record that
// has the present st_dev has been written since the restore, and Shed spares it, so it is on a private page.
func (space *addressSpace) findRecords(private pages) error {
	missing := maps.Clone(space.databases)
	try := func(addr uint64) {
		var record inodeRecord
		if tracee.ReadMemory(space.pid, addr, record[:]) != nil {
			return
		}
		if fd, open := space.databases[record.file()]; open && record.plausible(space.out.Areas) && canHoldRecord(space.out, addr) {
			space.out.Databases = append(space.out.Databases, &state.Database{Record: addr, Fd: fd})
			if record.users() > 0 {
				delete(missing, record.file())
			}
		}
	}
	for _, known := range space.tracker.databases {
		try(known.Record)
	}
	if len(missing) > 0 {
		space.out.Databases = nil
		if err := space.search(private, space.databases, try); err != nil {
			return err
		}
	}
	space.tracker.databases = space.out.Databases
	space.findOnStacks()
	return nil
}

// findOnStacks covers a thread that is making a connection: it has asked for the numbers, and not yet looked them up.
func (space *addressSpace) findOnStacks() {
	if len(space.databases) == 0 {
		return
	}
	top := make([]byte, 1024)
	for _, t := range space.threads {
		if !space.readSome(t.Regs.Rsp, top) {
			continue
		}
		for at := 0; at+numbersSize <= len(top); at += 8 {
			space.noteNumbers(space.databases, t.Regs.Rsp+uint64(at), top[at:])
		}
	}
}

// search calls try for the places in anonymous memory that start with the numbers of one of the files.
func (space *addressSpace) search(private pages, files map[fileID]int32, try func(addr uint64)) error {
	const step = 1 << 20
	var heap pages
	for _, area := range space.out.Areas {
		if area.File == 0 && area.Protection&unix.PROT_WRITE != 0 {
			heap = append(heap, private.within(span{Start: area.Start, End: area.End})...)
		}
	}
	var devices []uint64
	for file := range files {
		if !slices.Contains(devices, file.dev) {
			devices = append(devices, file.dev)
		}
	}
	buf := make([]byte, step)
	for part := range heap.batches(step, 256) {
		data := buf[:part.bytes()]
		if err := movePages(space.pid, part, data, false); err != nil {
			return err
		}
		for _, run := range part {
			words := data[:run.Size()]
			data = data[run.Size():]
			for at := 0; at < len(words); at += 8 {
				// The inode number may be beyond the end.
				if dev := le.Uint64(words[at:]); slices.Contains(devices, dev) &&
					(at+8 == len(words) || files[fileID{dev, le.Uint64(words[at+8:])}] != 0) {
					try(run.Start + uint64(at))
				}
			}
		}
	}
	return nil
}

// renumberDatabases gives a restored process's records the numbers that its databases have now.
func renumberDatabases(tid int, memory *state.Memory) error {
	for _, database := range memory.Databases {
		var st unix.Stat_t
		if err := statDescriptor(tid, database.Fd, &st); err != nil {
			return fmt.Errorf("SQLite database: %w", err)
		}
		if err := tracee.WriteMemory(tid, database.Record, fileID{st.Dev, st.Ino}.numbers()); err != nil {
			return fmt.Errorf("SQLite database: %w", err)
		}
	}
	return nil
}
