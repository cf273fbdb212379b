package sandbox

import (
	"errors"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/process"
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

// insist repeats a start that the kernel denies. If it always does, the caller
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

// fileError gives a kind to an error of a file call.
func fileError(path string, err error) error {
	var errno unix.Errno
	if !errors.As(err, &errno) {
		return classify(err)
	}
	kind := api.Invalid
	switch errno {
	case unix.ENOENT:
		kind = api.NotFound
	case unix.EEXIST, unix.ENOTEMPTY:
		kind = api.AlreadyExists
	case unix.ENOSPC, unix.EDQUOT, unix.EFBIG:
		kind = api.LimitExceeded
	case unix.EIO, unix.ENOMEM, unix.EMFILE, unix.ENFILE, unix.EAGAIN, unix.EINTR, unix.ENOTCONN, unix.ESTALE:
		kind = api.Unavailable
	}
	return api.Errorf(kind, "%s: %v", path, errno)
}

func isAny(err error, targets ...error) bool {
	for _, target := range targets {
		if errors.Is(err, target) {
			return true
		}
	}
	return false
}
