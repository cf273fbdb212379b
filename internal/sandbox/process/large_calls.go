package process

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/process/stubs"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A read or write of a file runs to its end, whoever freezes its thread. So the filter reports large ones, and each waits
// here until the host has room for all of it. See journal/bugs/one-large-read.md.
const (
	leastLargeCall = stubs.LeastLargeCall
	// longestTransfer is the most that the kernel moves in one call.
	longestTransfer = 2 << 30
	largeCallPoll   = 10 * time.Millisecond
	// longestPledge is for a call whose end does not show, as when it has failed and its thread never blocks (rule 12).
	longestPledge = 3 * time.Minute
)

// A LargeCall is the most that one system call may take of its host.
type LargeCall struct {
	Bytes uint64
	// OfDisk is false for memory.
	OfDisk bool
}

// An Admitter calls wait until a call may begin, and then returns what is to follow its end. It returns nil as soon as wait is false.
type Admitter func(call LargeCall, wait func() bool) (done func())

// SetAdmitter must come before anything runs.
func (s *Sandbox) SetAdmitter(admit Admitter) { s.admitter.Store(&admit) }

func (n *notice) reads() bool  { return n.nr == unix.SYS_READ || n.nr == unix.SYS_PREAD64 }
func (n *notice) writes() bool { return n.nr == unix.SYS_WRITE || n.nr == unix.SYS_PWRITE64 }

func (n *notice) isLargeCall() bool { return (n.reads() || n.writes()) && n.args[2] >= leastLargeCall }

// isAnnouncement is true of the call by which a stub says that a readv or a writev of that length comes next.
func (n *notice) isAnnouncement() bool {
	return (n.nr == unix.SYS_PREAD64 || n.nr == unix.SYS_PWRITE64) && n.args[1] == stubs.Announcing && n.args[3] == stubs.Announcing
}

// measure gives nothing for pipes, sockets and devices, whose calls a freeze interrupts.
func (n *notice) measure() (call LargeCall) {
	tid, fd := int(n.tid), int32(n.args[0])
	file := tracee.Path(tid, fmt.Sprint("fd/", fd))
	var st unix.Stat_t
	var fs unix.Statfs_t
	if unix.Stat(file, &st) != nil || st.Mode&unix.S_IFMT != unix.S_IFREG || unix.Statfs(file, &fs) != nil {
		return call
	}
	info, _ := tracee.ReadFields(tid, fmt.Sprint("fdinfo/", fd)) // without it, all of the file counts
	buffer, offset := n.args[1], n.args[3]
	if n.isAnnouncement() {
		buffer = 0
	}
	if n.nr == unix.SYS_READ || n.nr == unix.SYS_WRITE || n.isAnnouncement() {
		offset = info.Uint("pos", 10)
	}
	if n.willFail(info.Uint("flags", 8), buffer, offset) {
		return call
	}
	call.Bytes = min(n.args[2], longestTransfer)
	if n.writes() {
		call.OfDisk = fs.Type == unix.OVERLAYFS_SUPER_MAGIC
		return call
	}
	if call.Bytes = min(call.Bytes, less(uint64(st.Size), offset)); call.Bytes >= leastLargeCall && buffer != 0 {
		start := roundUp(buffer)
		has, _ := pager.PrivatePages(tid, []span{{Start: start, End: start + roundUp(call.Bytes)}}) // or else all of the buffer counts
		call.Bytes = less(call.Bytes, pages(has).bytes())
	}
	return call
}

// willFail is true of the calls that the kernel refuses without counting them.
func (n *notice) willFail(flags, buffer, offset uint64) bool {
	mode := flags & unix.O_ACCMODE
	allowed := mode == unix.O_RDWR || n.reads() && mode == unix.O_RDONLY || n.writes() && mode == unix.O_WRONLY
	return !allowed || flags&unix.O_PATH != 0 || n.args[2] > less(tracee.UserTop, buffer) || int64(offset|(offset+n.args[2])) < 0
}

func (s *Sandbox) answerLargeCall(n *notice) {
	admit, call := s.admitter.Load(), n.measure()
	if admit == nil || call.Bytes < leastLargeCall/2 {
		s.answerReader(n)
		return
	}
	s.largeCalls.Add(1)
	defer s.largeCalls.Add(-1)
	wait := func() bool {
		time.Sleep(largeCallPoll)
		return n.check() == nil && !s.gate.giveWayFor(int(n.tid), n.restart)
	}
	// A sandbox has one at a time, so it is never pledged more than its limit, and waits in the host's line only for others.
	for !s.hasLargeCall.CompareAndSwap(false, true) {
		if !wait() {
			return
		}
	}
	defer s.hasLargeCall.Store(false)
	done := (*admit)(call, wait)
	if done == nil {
		return
	}
	defer done()
	before := n.transfersEnded()
	n.proceed()
	for began := time.Now(); !n.hasEnded(before) && time.Since(began) < longestPledge; {
		time.Sleep(largeCallPoll)
	}
}

// transfersEnded counts the thread's calls of this kind, if the kernel does.
func (n *notice) transfersEnded() uint64 {
	counts, _ := tracee.ReadFields(int(n.tid), fmt.Sprintf("task/%d/io", n.tid)) // empty if it does not
	if n.reads() {
		return counts.Uint("syscr", 10)
	}
	return counts.Uint("syscw", 10)
}

func (n *notice) hasEnded(before uint64) bool {
	o := observe(int(n.tid))
	isAnnounced := n.isAnnouncement() && (o.call.nr == unix.SYS_READV || o.call.nr == unix.SYS_WRITEV)
	return n.transfersEnded() != before || hasExited(int(n.tid)) || o.blocked && !isAnnounced && (o.call.nr != int(n.nr) || o.call.args != n.args)
}
