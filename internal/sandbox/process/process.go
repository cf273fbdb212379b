// Package process captures and restores everything that runs under a sandbox's init.
// docs/process-state.md lists what that covers.
//
// Invariants:
//
//   - State is captured exactly, or the capture fails with an *UncapturableError. However a capture ends, a thaw
//     lets the programs carry on as if nothing had happened, unless the caller has promised not to (CaptureOptions.Ends).
//   - Programs and images are hostile. A restored thread holds no capability outside init's bounding set and none
//     of init's descriptors, and none runs until that is true of all.
//   - A large area comes back as one private mapping that package pager serves. The few calls that could tell it from
//     the memory that it stands for are dealt with by ServeNotices.
//   - One party at a time stops a sandbox's threads: a freeze, a restore, a conversion, a copy-up or HideFreeze (see gate).
//
// A sandbox may have several containers, each under an init of its own. They stop, are captured and are restored together (containers.go).
//
// Init is pid 1 of the sandbox. It is single-threaded, holds every capability in the sandbox's user namespace, and
// is never captured. Restored processes are cloned from it.
package process

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/process/fds"
	"github.com/forkyard/forkyard/internal/sandbox/process/stubs"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/snapshot"
	"golang.org/x/sys/unix"
)

const (
	stateVersion = 6 // the newest; see stateVersions
	pageSize     = tracee.PageSize
)

// An Image is a sandbox's processes. The zero Image has none.
type Image struct {
	State  []byte
	Memory []snapshot.Blob
	// Needs is the least Class of host that can restore it. It is empty if any can.
	Needs string
	// Untranslated, if set, names a process that would see files change their numbers if it were restored on another
	// mount of the disk. It is not part of the stored state.
	Untranslated *UncapturableError
	// Room is what a restore needs on the disk. The caller keeps it beside State.
	Room fds.Room
	// RestoreBytes is about the most private memory that a restore takes before any program runs. It is not stored.
	RestoreBytes uint64
}

// ErrHost marks a failure of a restore in a step that does not depend on the Image.
var ErrHost = errors.New("on this host")

func onHost(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrHost, err)
}

// ErrCorrupt reports an Image that no capture could have made.
var ErrCorrupt = errors.New("corrupt process state")

func corrupt(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, args...))
}

// An UncapturableError names state that a capture cannot save.
type UncapturableError struct {
	PID     int // inside the sandbox
	Command string
	// Container is the name of the process's, if the sandbox has any.
	Container string
	What      string
	// Transient says that the state usually passes by itself: thaw, wait a moment and try again.
	Transient bool
	// UnlessEnded says that a capture with CaptureOptions.Ends would succeed.
	UnlessEnded bool
}

func (e *UncapturableError) Error() string {
	if e.PID == 0 { // no one process has it
		return "the sandbox cannot be captured: " + e.What
	}
	if e.Container != "" {
		return fmt.Sprintf("process %d (%s) of the container %s cannot be captured: %s", e.PID, e.Command, e.Container, e.What)
	}
	return fmt.Sprintf("process %d (%s) cannot be captured: %s", e.PID, e.Command, e.What)
}

func uncapturable(status tracee.Fields, format string, args ...any) *UncapturableError {
	return &UncapturableError{PID: int(status.Uint("NStgid", 10)), Command: status.Get("Name"), What: fmt.Sprintf(format, args...)}
}

func transient(status tracee.Fields, what string) *UncapturableError {
	err := uncapturable(status, "%s", what)
	err.Transient = true
	return err
}

// A Sandbox is the processes under one init, and what we remember about them between calls.
// If the sandbox has several containers, each has a Sandbox. A method acts on them all, unless it says otherwise.
type Sandbox struct {
	*whole
	index     int // in containers
	name      string
	site      fds.Site
	circle    int
	init      int
	namespace uint64 // inode of the pid namespace
	disk      atomic.Pointer[Disk]
	unshared  atomic.Uint64 // see UnsharedBytes
	paged     pagedProcesses
	// coverings are by the host's pids, and are not changed after Restore.
	coverings map[int]covering
	lastFiles *fds.State // under mu
}

// A whole is what the containers of a sandbox share.
type whole struct {
	containers []*Sandbox
	level      level.Level // see SetLevel
	gate       gate
	memory     *pager.Group
	absent     atomic.Uint64 // see AbsentBytes
	calls      atomic.Int64  // see Calls
	denials    denials
	// ownCalls is set while the threads that run are making calls for us, which may copy files up.
	ownCalls atomic.Bool
	freezer  atomic.Pointer[Freezer]
	machine  atomic.Pointer[Machine]
	admitter atomic.Pointer[Admitter]
	// largeCalls counts the threads that wait for it, or that it has let go on.
	largeCalls   atomic.Int32
	hasLargeCall atomic.Bool
	// calledOff has the threads whose copy-up has given way to a stop, until they have stopped.
	calledOff sync.Map
	filling   sync.Map                   // the threads whose files are being filled, or just were
	scanning  sync.Mutex                 // keeps holdOn to one processor, however many threads copy
	mounted   atomic.Pointer[stubs.Disk] // see mountedDisk
	// formerDevice is set in a family that began with stubs.FormerDevice.
	formerDevice atomic.Bool
	oldStubs     atomic.Bool // see noteOldStubs
	searched     searchedFiles
	// A notice can cost the daemon as much as its process has mappings, and every thread can send one.
	// So a sandbox's calls are planned one at a time, and it is prepared for one debugger at a time.
	planning, preparing, stubbing turn
	// offering is for PTRACE_TRACEME, and describing for answers about the machine, each of which may block a thread of ours.
	offering, describing turn
	// starting is for programs that get their stubs, which may block one too.
	starting turn
	// fills is for files that we copy up, each with buffers of its own.
	fills    turn
	detours  detours
	sleepers sleepers
	// life ends with Close.
	life    context.Context
	endLife func()
	// seizing keeps a thread from making a PTRACE_TRACEME between our attaching to it and our interrupting it.
	seizing sync.Mutex

	mu sync.Mutex
	// bases are the pager's files that are mapped, each with the offsets at which it stands for a program's data.
	// The map is replaced, never changed.
	bases      map[fileID]pages
	loads      []load               // see LoadShared
	own        []ownPages           // see FetchOwn
	trackers   map[int]*tracker     // by process
	sleeps     map[int]sleep        // by thread: the calls that restart_syscall stands for
	quiet      map[int]quietThread  // by thread, when Idle last said yes
	quietSince time.Time            // when that Idle began
	tracings   map[int]tracing      // by thread
	empties    map[uint64]bool      // for fds, under the gate
	readings   map[int]clockReading // by thread, under the gate
	callers    map[caller]bool      // see mayNeedStubs
	closed     bool
	// notices are those being attended to, with what calls each off. fewestNotices is their least number since the last sweep.
	notices       map[*notice]func()
	fewestNotices int
}

type fileID struct{ dev, inode uint64 }

// sandboxes finds the Sandbox of a pid namespace, for notices and copy-ups.
var sandboxes sync.Map

// namespaceOf reads the link, since following it makes an inode each time.
func namespaceOf(pid int) (uint64, error) {
	var link [32]byte
	n, err := unix.Readlink(tracee.Path(pid, "ns/pid"), link[:])
	if err != nil {
		return 0, fmt.Errorf("pid namespace of %d: %w", pid, err)
	}
	return strconv.ParseUint(strings.Trim(string(link[:n]), "pid:[]"), 10, 64)
}

// Open returns the Sandbox under an init. Open each init once, and Close it when it has died.
// The caller closes memory after that.
func Open(initPID int, memory *pager.Group) (*Sandbox, error) {
	return OpenContainers([]Container{{InitPID: initPID, Site: fds.Alone}}, memory)
}

// OpenContainers is Open for a sandbox of several containers. It returns the Sandbox of the first.
func OpenContainers(containers []Container, memory *pager.Group) (*Sandbox, error) {
	w := &whole{level: level.Top, memory: memory, empties: map[uint64]bool{},
		trackers: map[int]*tracker{}, sleeps: map[int]sleep{}, tracings: map[int]tracing{}, notices: map[*notice]func(){},
		planning: make(turn, 1), preparing: make(turn, 1), stubbing: make(turn, 1),
		offering: make(turn, 1), describing: make(turn, 4), starting: make(turn, 4), fills: make(turn, 2)}
	for i, c := range containers {
		namespace, err := namespaceOf(c.InitPID)
		if err != nil {
			return nil, err
		}
		w.containers = append(w.containers, &Sandbox{whole: w, index: i, name: c.Name, site: c.Site, circle: c.Circle, init: c.InitPID, namespace: namespace})
	}
	w.life, w.endLife = context.WithCancel(context.Background())
	w.gate.changed.L = &w.gate.mu
	memory.StopWith(w.containers[0].standStill)
	for _, s := range w.containers {
		sandboxes.Store(s.namespace, s)
	}
	return w.containers[0], nil
}

// Close frees what the Sandbox holds. Its processes must be dead, since ServeNotices no longer knows them.
func (s *Sandbox) Close() {
	for _, c := range s.containers {
		sandboxes.CompareAndDelete(c.namespace, c) // the number may have been reused already
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	s.endLife()
	for _, t := range s.trackers {
		t.close()
	}
	clear(s.trackers)
}
