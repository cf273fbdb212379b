// Package files serves the calls on one sandbox's files: reading, writing, listing, and archives.
//
// Invariants:
//   - The kernel resolves every path, confined to the sandbox's disk.
//   - Nothing is sent to a client from within Sandbox.Call, so a slow client delays no capture. Nor does anything wait there for memory.
//   - A call takes its buffers and its thread from the Host.
package files

import (
	"context"
	"errors"
	"path"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A Sandbox is what file calls need of theirs.
type Sandbox interface {
	// BeginCall keeps it from counting as idle.
	BeginCall() (end func())
	// Wake returns once it is resident.
	Wake(ctx context.Context) error
	// Call runs f while no capture can begin, and once for each key that is not empty. It gives a kind to an error that has none.
	Call(ctx context.Context, key string, f func(context.Context, Root) error) error

	// The rest are called from within Call.

	// TellOfMarks fails if the caller has yet to learn that a background job may have been harmed.
	TellOfMarks(kind, path, key string, accepted bool) error
	// NoteFailure and FailureOf keep a number for the key of a call that has failed.
	NoteFailure(key string, how uint64)
	FailureOf(key string) (how uint64, failed bool)
	// ExplainDamage runs use, and turns an EIO from inherited data that is missing or damaged into chunk.ErrCorrupt.
	ExplainDamage(ctx context.Context, use func() error) error
	// WatchCopy is for what may copy an inherited file up.
	WatchCopy() (done func())
	// CopiedUp has the programs that map an inherited file map its copy.
	CopiedUp(ctx context.Context, inode uint64) error
}

// Calls are those of one sandbox. They are safe for concurrent use.
type Calls struct {
	Sandbox       Sandbox
	Host          *Host
	Turn          *Turn
	User, Workdir string
	// Tree has the files that the sandbox started with.
	Tree snapshot.Tree
	// LeftImage is when it or an ancestor was started from an image.
	LeftImage time.Time
	// GraftsLeftImage has the same, in Unix nanoseconds, for the source of each graft, by its path.
	GraftsLeftImage map[string]int64
}

// call runs f on an absolute path, once for each key that is not empty. lastFlag is O_NOFOLLOW if f leaves a link at the end alone.
func (c *Calls) call(ctx context.Context, key, name string, lastFlag int, f func(root Root, name string) error) error {
	name, err := c.onDisk(name)
	if err != nil {
		return err
	}
	return c.Sandbox.Call(ctx, key, func(ctx context.Context, root Root) error {
		if err := c.earlierFailure(key, name); err != nil {
			return err
		}
		err := c.Host.inTurn(ctx, c.Turn, func() error {
			return c.Sandbox.ExplainDamage(ctx, func() error {
				if err := root.checkLinks(name, lastFlag); err != nil {
					return err
				}
				return f(root, name)
			})
		})
		if errors.Is(err, chunk.ErrCorrupt) {
			return api.Errorf(api.Corrupt, "%s: %v", name, err)
		}
		c.noteFailure(key, err)
		return fileError(name, err)
	})
}

// noteFailure spends the key of a call that its caller will not repeat, with the kind of its failure and any errno.
func (c *Calls) noteFailure(key string, err error) {
	kind := api.KindOf(fileError("", err))
	if key != "" && (kind == api.NotFound || kind == api.AlreadyExists || kind == api.Invalid || kind == api.LimitExceeded) {
		errno, _ := errors.AsType[unix.Errno](err)
		c.Sandbox.NoteFailure(key, uint64(kind)<<32|uint64(errno))
	}
}

func (c *Calls) earlierFailure(key, name string) error {
	if key == "" {
		return nil
	}
	switch how, failed := c.Sandbox.FailureOf(key); {
	case !failed:
		return nil
	case uint32(how) != 0:
		return fileError(name, unix.Errno(uint32(how)))
	default:
		return api.Errorf(api.Failure_Kind(how>>32), "%s: an earlier try of this call has failed", name)
	}
}

// Absolute resolves name against a sandbox's working directory.
func Absolute(workdir, name string) string {
	switch dir := path.Join("/", workdir); {
	case path.IsAbs(name):
		return name
	case name == "":
		return dir
	default:
		return strings.TrimSuffix(dir, "/") + "/" + name // not cleaned: ".." may follow a link
	}
}

// fileError gives a kind to an error of a file call.
func fileError(path string, err error) error {
	var errno unix.Errno
	if !errors.As(err, &errno) {
		return err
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
	failure := api.FailureOf(api.Errorf(kind, "%s: %v", path, errno))
	failure.Own = errno == unix.EAGAIN // a program has a lease on the file
	return failure.Err()
}
