package sandbox

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"golang.org/x/sys/unix"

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
	for i := 0; i < len(grafts) && err == nil; i++ {
		before := manifest.Files
		if manifest.Files, err = graftOne(ctx, r, sink, before, grafts[i], sources[i]); err == nil {
			err = checkInUse(ctx, r, inUse, grafts[i].Path, before, manifest.Files)
		}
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
	return snapshot.Graft(ctx, r, sink, onto, graft.Path, entry)
}

// checkInUse refuses a graft after which a process could not be restored, or would run on a mix of two files' pages.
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
		if was != nil && (is == nil || (is.Mode^was.Mode)&unix.S_IFMT != 0 || mapped && is.Data.Hash() != was.Data.Hash()) {
			return api.Errorf(api.Invalid, "the graft at %s would remove or change %q, which a process is using; fork a snapshot without that process", at, path)
		}
	}
	return nil
}
