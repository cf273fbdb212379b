// Package stubs keeps a process's view of device and inode numbers the same across a restore.
//
// A restored disk is a new mount. The kernel gives it a new st_dev, and overlayfs changes the inode numbers of the
// files that have moved from its upper layer to its lower. Programs that compare a stat from before with one from
// after would take every file to have been replaced. So a capture redirects each system call instruction that may
// be a stat or a getdents (a site) to a stub, which makes the call and gives back the numbers that the process had
// when the stub was installed. Stubs live as long as the memory that remembers the numbers: fork inherits them, and
// exec drops them. journal/stubs.md has the reasons and the measurements.
//
// Stubs also repeat the calls that the host answers, when a signal has made one fail with EINTR before the host heard
// of it. Elsewhere those calls never give that error. And they keep CPU times from beginning again (cpu.go).
//
// There are two editions (edition.go). The second also repeats the calls that a copy-up has failed with EINTR, and counts
// a child's earlier time in what a wait reports. A program gets it as it starts, before it has seen any number, and is then
// shown constant ones, so that all processes of all generations agree. So does the text of /proc (text.go).
// Such a program also repeats large reads and writes (large_calls.go), and announces large vectors (vectors.go).
//
// Search finds the sites of an ELF file. Redirect installs the stubs in a stopped process, and a Template in one that starts. A restore then writes
// Header at the start of each Page, and nowhere else but in the vDSO.
//
// Invariants:
//
//   - Code that has run without stubs goes on seeing the numbers that it saw, so a live process and its snapshot agree.
//   - A stub leaves no register changed but rcx and r11 (and the unused half of an int). The first edition changes the flags, so it
//     is not put where they are read. It uses no stack, and the second at most 224 bytes below the red zone. So a stub is safe on a
//     goroutine's stack and in a signal handler.
//   - No jump replaces data (data.go), or an instruction that a loader changes.
//   - The first edition's stubs and the second's routines never change, since captures move threads within those of saved processes.
//   - After every step of Redirect the process is fit to run, so a capture may fail at any point.
//   - No thread is captured between a stat and the end of its translation: it makes the call again instead.
//   - A site that may be a stat or a getdents, and cannot be redirected, is reported, unless it has been spared.
//   - Files, memory and snapshots are hostile. All work on them is bounded by a Budget or a constant.
//
// The package holds no locks, and makes no system calls.
package stubs

import (
	"encoding/binary"
	"errors"

	"golang.org/x/sys/unix"
)

var le = binary.LittleEndian

// A callSet is a set of indexes into translated. It is stored in snapshots.
type callSet uint32

// spared, among a Site's calls, says that a jump there could do harm. It is listed since older builds have put one in.
const spared = 1 << 31

func (site *Site) isSpared() bool { return site.Calls&spared != 0 }

// currentSearch is the Findings.Edition of a search that has looked for both editions' sites, and has spared some.
const currentSearch = uint32(Second) + 1

// IsCurrent reports whether a new search would find the same, but for the sites in vectors.go, which a program can do without.
func (f *Findings) IsCurrent() bool { return f.GetEdition() >= currentSearch }

// A translatedCall is a system call whose answer a stub may change.
type translatedCall struct {
	number uint32
	answer answer
}

// translated lists the calls that both editions translate. Saved stubs rest on it, so it never changes.
var translated = []translatedCall{
	{unix.SYS_NEWFSTATAT, statInRDX},
	{unix.SYS_STATX, statxInR8},
	{unix.SYS_FSTAT, statInRSI},
	{unix.SYS_STAT, statInRSI},
	{unix.SYS_LSTAT, statInRSI},
	{unix.SYS_GETDENTS64, entriesInRSI},
	{unix.SYS_GETDENTS, entriesInRSI},
	{unix.SYS_MREMAP, neverInterrupted},
	{unix.SYS_MADVISE, neverInterrupted},
	{unix.SYS_SYSINFO, neverInterrupted},
	{unix.SYS_SCHED_GETAFFINITY, neverInterrupted},
	{unix.SYS_SCHED_SETAFFINITY, neverInterrupted},
	{unix.SYS_GETRUSAGE, usageInRSI},
	{unix.SYS_TIMES, ticksInRDI},
}

var anyCall = callSet(1)<<len(translated) - 1

func callsNumbered(number uint32) callSet {
	for i, call := range translated {
		if call.number == number {
			return 1 << i
		}
	}
	return 0
}

// callsAmong takes nil for any number.
func callsAmong(numbers []uint32) (calls callSet) {
	if numbers == nil {
		return anyCall
	}
	for _, number := range numbers {
		calls |= callsNumbered(number)
	}
	return calls
}

// namesFiles reports whether any of the calls answers with numbers of files.
func (set callSet) namesFiles() bool {
	for i, call := range translated {
		if set&(1<<i) != 0 && call.answer <= entriesInRSI {
			return true
		}
	}
	return false
}

// OnlyAnswered returns the sites that may make a call which the host answers.
func (f *Findings) OnlyAnswered() *Findings {
	var answered callSet
	for i, call := range translated {
		if call.answer == neverInterrupted {
			answered |= 1 << i
		}
	}
	only := new(Findings)
	for _, site := range f.Sites {
		if callSet(site.Calls)&answered != 0 && !site.isSpared() {
			only.Sites = append(only.Sites, site)
		}
	}
	return only
}

// Translates reports whether stubs translate the system call with that number.
func Translates(number int) bool { return callsNumbered(uint32(number)) != 0 }

// A Budget bounds the searching that one capture may do.
type Budget struct {
	Bytes        int64 // read from files
	Instructions int64 // decoded or examined, or other work that takes as long
}

// SiteCost is what it takes from Budget.Instructions to keep a site in memory, or to look at one in a process.
const SiteCost = 128

// NewBudget returns several times what the largest programs need, and what takes a few seconds to use up.
func NewBudget() *Budget { return &Budget{Bytes: 4 << 30, Instructions: 32 << 20} }

// ErrTooMuchCode says that a Budget is used up.
var ErrTooMuchCode = errors.New("there is too much code to search")
