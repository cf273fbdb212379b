package sandbox

import (
	"cmp"
	"context"
	"os"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/command"
	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/sandbox/files"
)

// Files serves the calls on the sandbox's files, or on those of the container that target names.
func (s *Sandbox) Files(target ...*api.Target) *files.Calls {
	of := forFiles{Sandbox: s}
	of.container, of.refusal = s.spec.ContainerIndex(cmp.Or(target...).GetContainer())
	_, user, workdir := s.spec.Defaults(of.container)
	return &files.Calls{
		Sandbox: of, Host: s.rt.files, Turn: &s.fileTurn, User: user, Workdir: workdir,
		Tree: s.Disks.tree, LeftImage: s.leftImage, GraftsLeftImage: s.graftsLeftImage,
	}
}

// rootFS is the whole disk. It needs the gate.
func (ds *Disks) rootFS() files.Root { return ds.rootAt(ds.root) }

// rootAt is for that, or for a container's root.
func (ds *Disks) rootAt(root *os.File) files.Root {
	if root != ds.root {
		return files.NewRoot(root, ds.owner).WithVolumes()
	}
	whole := files.NewRoot(root, ds.owner)
	for _, m := range tmpfsMounts(whole, ds.sandbox.spec) {
		whole.Remounted = append(whole.Remounted, m.Target)
	}
	return whole
}

// forFiles is a sandbox, or one of its containers, as package files sees it.
type forFiles struct {
	*Sandbox
	container int
	// refusal is set if there is no such container.
	refusal error
}

func (s forFiles) BeginCall() (end func())  { return s.beginCall() }
func (s forFiles) WatchCopy() (done func()) { return s.watchdog.watchCopy() }

func (s forFiles) Call(ctx context.Context, key string, f func(context.Context, files.Root) error) error {
	if s.refusal != nil {
		return s.refusal
	}
	return s.call(ctx, func(ctx context.Context) error {
		if err := s.commands.CatchUp(ctx); err != nil {
			return err
		}
		return s.commands.Once(ctx, key, func(*command.Run) error {
			err := f(ctx, s.Disks.rootAt(s.containerRoot(s.container)))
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
