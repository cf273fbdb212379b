package sandbox

import (
	"cmp"
	"context"

	"github.com/forkyard/forkyard/internal/sandbox/command"
	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/sandbox/files"
)

// Files serves the calls on the sandbox's files.
func (s *Sandbox) Files() *files.Calls {
	return &files.Calls{
		Sandbox: forFiles{s}, Host: s.rt.files, Turn: &s.fileTurn, User: s.spec.User, Workdir: s.spec.Workdir,
		Tree: s.Disks.tree, LeftImage: s.leftImage, GraftsLeftImage: s.graftsLeftImage,
	}
}

// rootFS needs the gate.
func (ds *Disks) rootFS() files.Root { return files.NewRoot(ds.root, ds.owner) }

// forFiles is a sandbox as package files sees it.
type forFiles struct{ *Sandbox }

func (s forFiles) BeginCall() (end func())  { return s.beginCall() }
func (s forFiles) WatchCopy() (done func()) { return s.watchdog.watchCopy() }

func (s forFiles) Call(ctx context.Context, key string, f func(context.Context, files.Root) error) error {
	return s.call(ctx, func(ctx context.Context) error {
		if err := s.commands.CatchUp(ctx); err != nil {
			return err
		}
		return s.commands.Once(ctx, key, func(*command.Run) error {
			err := f(ctx, s.Disks.rootFS())
			disk.AwaitChildren()
			return cmp.Or(s.Disks.check(), err)
		})
	})
}

func (s forFiles) NoteFailure(key string, how uint64)  { s.commands.NoteFailure(key, how) }
func (s forFiles) FailureOf(key string) (uint64, bool) { return s.commands.FailureOf(key) }

func (s forFiles) ExplainDamage(ctx context.Context, use func() error) error {
	return s.rt.cfg.Files.Explain(ctx, use)
}

func (s forFiles) TellOfMarks(kind, path, key string, accepted bool) error {
	return s.commands.TellOfMarks(kind, path, key, accepted)
}

func (s forFiles) CopiedUp(ctx context.Context, inode uint64) error {
	r := s.current()
	defer r.jail.KeepThawed()()
	return r.processes.CopiedUp(ctx, inode)
}
