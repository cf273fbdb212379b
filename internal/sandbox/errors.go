package sandbox

import (
	"context"
	"errors"
	"os"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/process/fds"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// ErrClosed ends the calls to a destroyed sandbox. It may live on elsewhere.
var ErrClosed = api.Errorf(api.Unavailable, "the sandbox has left this host")

// classify gives a kind to an error met while starting or capturing a sandbox.
func classify(err error) error {
	var (
		typed        *connect.Error
		uncapturable *process.UncapturableError
		incompatible *process.IncompatibleError
	)
	kind := api.Unavailable
	switch {
	case err == nil || errors.As(err, &typed):
		return err
	case errors.As(err, &uncapturable), isAny(err, tracee.ErrFlooded, tracee.ErrNoRoom, disk.ErrTooDeep, disk.ErrTooManyNames, snapshot.ErrTooManyEntries, budget.ErrTooLarge):
		kind = api.Uncapturable
	case errors.As(err, &incompatible):
		kind = api.Incompatible
	case isAny(err, chunk.ErrCorrupt, blob.ErrNotFound, process.ErrCorrupt):
		kind = api.Corrupt
	case isAny(err, unix.ENOMEM, unix.ENOSPC, unix.EMFILE, unix.ENFILE, unix.EAGAIN, budget.ErrShort):
		kind = api.Refused
	case deniedByKernel(err):
		return denial{api.Errorf(kind, "%v", err)}
	}
	return api.Errorf(kind, "%v", err)
}

// A denial is a failure that waiting for storage, memory or another role will not cure.
type denial struct{ error }

func (d denial) Unwrap() error { return d.error }

func deniedByKernel(err error) bool {
	_, inJail := errors.AsType[*jail.CallError](err)
	_, inRestore := errors.AsType[*tracee.CallError](err)
	if inJail || inRestore {
		return !isAny(err, unix.EIO, unix.EINTR, unix.EFAULT, unix.ENOTCONN, unix.ECONNABORTED, unix.ESTALE)
	}
	return isAny(err, unix.ENOTDIR, unix.EISDIR, unix.ELOOP)
}

// judgeRestore makes a denial of a failure that lies in the state. troubled says that reads have failed or waited meanwhile.
func (l *launcher) judgeRestore(r *run, occasion process.Occasion, err error, troubled bool) error {
	s := l.sandbox
	if _, typed := errors.AsType[*connect.Error](err); typed {
		return err
	}
	call, inCall := errors.AsType[*tracee.CallError](err)
	switch killed := r.jail.Cgroup().OOMKills() > 0; {
	case s.Disks.main.Err() != nil || r.spare.Load() != nil && r.spare.Load().Err() != nil:
		return api.Errorf(api.Unavailable, "its host has lost a write to the disk: %v", err)
	case killed && r.limiter.Loss() != nil:
		return api.Errorf(api.Refused, "its host ran out of memory: %v", err)
	case killed:
		return l.outgrewLimit(occasion)
	case errors.Is(err, process.ErrCorrupt) && occasion != process.Waking && !s.trial: // it was made elsewhere
		return err
	case errors.Is(err, fds.ErrNoRoom), inCall && l.isOwnShortage(r, call):
	case isAny(err, hostTroubles...), errors.As(err, new(*process.IncompatibleError)), troubled && !deniedByKernel(err):
		return err
	}
	return denial{api.Errorf(api.Unavailable, "%v", err)}
}

// hostTroubles are the failures of a restore that are the host's, or may be.
var hostTroubles = []error{
	process.ErrHost, tracee.ErrGone, chunk.ErrCorrupt, blob.ErrNotFound, context.Canceled, context.DeadlineExceeded,
	unix.ENOMEM, unix.ENOBUFS, unix.ENOSPC, unix.EMFILE, unix.ENFILE, unix.EAGAIN,
	unix.EIO, unix.EINTR, unix.ESRCH, unix.ETIMEDOUT, unix.EINPROGRESS, unix.ENOTCONN, unix.ECONNABORTED, unix.ESTALE,
}

// isOwnShortage reports whether a call has run out of what only its own sandbox uses. A lock may be another's.
func (l *launcher) isOwnShortage(r *run, call *tracee.CallError) bool {
	switch group := r.jail.Cgroup(); call.Nr {
	case unix.SYS_MMAP, unix.SYS_MREMAP, unix.SYS_MPROTECT, unix.SYS_MUNMAP: // of mappings or addresses
		const strict = "2\n"
		mode, err := os.ReadFile("/proc/sys/vm/overcommit_memory")
		return call.Errno == unix.ENOMEM && err == nil && string(mode) != strict
	case unix.SYS_CLONE, unix.SYS_CLONE3:
		return call.Errno == unix.EAGAIN && group.RefusedForks() > 0 && group.MaxProcesses() <= uint64(l.sandbox.limits.Processes)+1 // with init
	case unix.SYS_CONNECT, unix.SYS_SENDMSG, unix.SYS_SENDTO, unix.SYS_WRITE, // of room in a queue
		unix.SYS_RT_SIGQUEUEINFO, unix.SYS_RT_TGSIGQUEUEINFO, unix.SYS_TIMER_CREATE:
		return call.Errno == unix.EAGAIN
	}
	return call.Errno == unix.EMFILE
}

// outgrewLimit is for a restore that does not fit in the sandbox's memory. A fork may have been given a lower limit.
func (l *launcher) outgrewLimit(occasion process.Occasion) error {
	s := l.sandbox
	const text = "the snapshot's processes need more memory than the limit of %d MiB"
	if occasion == process.Forking {
		return api.Errorf(api.LimitExceeded, text, s.Resources.memoryLimit().Bytes()>>20)
	}
	return denial{api.Errorf(api.Unavailable, text, s.Resources.memoryLimit().Bytes()>>20)}
}

// insist repeats a start that is denied. If it always is, the caller
// gets an error that it will not retry for ever.
func insist(start func() error) error {
	const tries, rest = 3, 50 * time.Millisecond
	for try := 1; ; try++ {
		err := start()
		if _, denied := errors.AsType[denial](err); !denied {
			return err
		}
		if try == tries {
			return api.Errorf(api.Incompatible, "this host cannot start the sandbox: %s", api.FailureOf(err).Message)
		}
		time.Sleep(rest)
	}
}

func isAny(err error, targets ...error) bool {
	for _, target := range targets {
		if errors.Is(err, target) {
			return true
		}
	}
	return false
}
