package sandbox

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Graft returns the state onto with grafts, whose sources have those roots.
func Graft(ctx context.Context, r snapshot.Reader, sink pack.Sink, onto snapshot.Root, grafts []*api.Graft, sources []snapshot.Root) (*snapshot.Manifest, error) {
	manifest, err := snapshot.Open(ctx, r, onto)
	if err != nil {
		return nil, classify(err)
	}
	state, err := decodeState(manifest.State)
	if err != nil {
		return nil, err
	}
	inUse, err := process.PathsInUse(state.Processes)
	bytesBefore := manifest.Files.DataBytes()
	for i := 0; i < len(grafts) && err == nil; i++ {
		before := manifest.Files
		if manifest.Files, err = graftOne(ctx, r, sink, before, grafts[i], sources[i]); err == nil {
			err = checkInUse(ctx, r, inUse, grafts[i].Path, before, manifest.Files)
		}
	}
	if err == nil && state.Disk != nil { // what is grafted is no growth of the sandbox's
		state.Disk.FirstBytes += manifest.Files.DataBytes() - bytesBefore
		manifest.State, err = proto.MarshalOptions{Deterministic: true}.Marshal(state)
	}
	if errors.Is(err, snapshot.ErrBadGraft) {
		err = api.Errorf(api.Invalid, "%v", err)
	}
	return manifest, classify(err)
}

func graftOne(ctx context.Context, r snapshot.Reader, sink pack.Sink, onto snapshot.Tree, graft *api.Graft, source snapshot.Root) (snapshot.Tree, error) {
	from, err := snapshot.OpenFiles(ctx, r, source)
	if err != nil {
		return onto, err
	}
	entry, err := snapshot.Find(ctx, r, from, cmp.Or(graft.SourcePath, graft.Path))
	if err != nil {
		return onto, err
	}
	if entry == nil && graft.SourcePath != "" {
		return onto, api.Errorf(api.NotFound, "%s has no %s", graft.GetSnapshot()+graft.GetImage(), graft.SourcePath)
	}
	if cmp.Or(graft.SourcePath, graft.Path) == graft.Path {
		return snapshot.Replace(ctx, r, sink, onto, graft.Path, entry)
	}
	return snapshot.Graft(ctx, r, sink, onto, graft.Path, entry)
}

// checkInUse refuses a graft after which a process would have lost a file, hold another in its place, or run on a mix of two files' pages.
func checkInUse(ctx context.Context, r snapshot.Reader, inUse map[string]bool, at string, before, after snapshot.Tree) error {
	for path, mapped := range inUse {
		if !strings.HasPrefix(path+"/", at+"/") {
			continue
		}
		was, errWas := snapshot.Find(ctx, r, before, path)
		is, err := snapshot.Find(ctx, r, after, path)
		if err = cmp.Or(errWas, err); err != nil {
			return err
		}
		if was != nil && (is == nil || !standsFor(is, was) || mapped && is.Data.Hash() != was.Data.Hash()) {
			return api.Errorf(api.Invalid, "the graft at %s would remove or change %q, which a process is using; fork a snapshot without that process", at, path)
		}
	}
	return nil
}

// standsFor reports whether a process that held was may go on with is. A directory is known by its path.
func standsFor(is, was *snapshot.Entry) bool {
	kind := was.Mode & unix.S_IFMT
	return is.Mode&unix.S_IFMT == kind && (kind == unix.S_IFDIR || is.Ino == was.Ino)
}

// TryGraft restores grafted on trial (rule 10), and refuses it if that fails where onto, from which it was made, does not.
func (rt *Runtime) TryGraft(ctx context.Context, grafted, onto snapshot.Root, state []byte, limits *api.Limits) error {
	if saved, err := decodeState(state); err != nil || len(saved.Processes) == 0 {
		return err
	}
	try := func(root snapshot.Root) error {
		return rt.restoreOnTrial(ctx, &Capture{Root: root}, limits, forRollback, func() {})
	}
	if err := try(grafted); willNotRestore(err) && errors.Is(try(onto), errRebuilt) {
		return api.Errorf(api.Invalid, "with these grafts the processes cannot be restored (%s); fork a snapshot without them", api.FailureOf(err).Message)
	}
	return ctx.Err()
}
