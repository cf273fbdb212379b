// Package fds captures and restores the descriptors of a frozen sandbox, and the objects that its processes share:
// mapped files, shared memory and System V IPC. Each kind has a file of its own.
//
// Invariants:
//   - Capture leaves the sandbox as it was. Queues are peeked at; those that cannot be (a terminal's, a TCP
//     listener's and inotify's) are emptied and filled again. What can be neither is left for Consume, or is refused
//     by name, as an *Error.
//   - Whatever has a path is opened by a task of the sandbox, with the sandbox's root and credentials. The daemon
//     only borrows descriptors, for a moment, to inspect or fill them.
//   - A kind that is absent costs nothing.
//
// Each container of a sandbox has a State. Captures and Restorers take each step in all of them before the next.
//
// A restore has these steps, all on the tracer's thread:
//
//	Begin    in init, alone; it opens the files, which init may then Map
//	         the caller clones every process with CLONE_FILES, so that all share init's table
//	Session  in each session leader, after setsid and before it clones: only fork passes on a terminal
//	Open     makes every other description in the shared table, from the process on which it depends
//	Map      gives each process its mappings, as FD does its directories and Execute its executable
//	Place    leaves each process with its own descriptors, once it has a table of its own
//	Finish   once all threads exist, and while they can still run calls
package fds

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

const version = 1

var le = binary.LittleEndian

// ErrInvalid reports a State that no capture can have made.
var ErrInvalid = errors.New("invalid descriptor state")

// ErrNoRoom reports a restore that has filled the sandbox's own disk, or its devices.MemoryDir.
var ErrNoRoom = errors.New("its files in use do not fit on its disk")

// An ID names an open file description within one State. Zero is none.
type ID = uint32

// A Process is a live, stopped process.
type Process struct {
	HostPID int
	PID     int // inside the sandbox
}

// A Sandbox is what Capture needs to know of one, or of one of its containers.
type Sandbox struct {
	InitPID   int
	Site      Site
	Processes []Process
	Zombies   []int32 // by their pids inside the sandbox
	// External holds the daemon's ends of pipes and its pty masters, by ids of its choosing. It must not read or
	// write them during the capture. It is the same map for all containers.
	External map[uint64]*os.File
	// Previous is the State that was last captured or restored, if any. It only saves searching for paths.
	Previous *State
	// Empties belongs to the captures of one sandbox, and must be the same map in each.
	Empties map[uint64]bool
	// Run has a process make calls. It is not used before Finish.
	Run func(hostPID int, b *tracee.Batch) error
	// FailedReads, if set, counts the host's failures to read inherited files.
	FailedReads func(context.Context) (int64, error)
	// Ends says that the caller will Consume, and then kill the processes.
	Ends bool
	// Level is the highest whose formats the State may use.
	Level level.Level
}

// A Task is a stopped thread that can run system calls.
type Task struct {
	Thread  *tracee.Thread
	Scratch *tracee.Scratch
}

// An Error names state that cannot be captured.
type Error struct {
	PID  int // inside the sandbox; zero if no one process has it
	What string
	// Transient says that programs are seldom in this state for long, so that it is worth letting the sandbox run
	// for a moment and trying again.
	Transient bool
	// UnlessEnded says that a capture with Sandbox.Ends would succeed.
	UnlessEnded bool
	// Container is the index of the one that has the state.
	Container int
	placed    bool
}

func (e *Error) Error() string {
	if e.PID == 0 {
		return "cannot capture " + e.What
	}
	return fmt.Sprintf("cannot capture %s in process %d", e.What, e.PID)
}

func refuse(format string, args ...any) error { return &Error{What: fmt.Sprintf(format, args...)} }

func notNow(format string, args ...any) error {
	return &Error{What: fmt.Sprintf(format, args...), Transient: true}
}
