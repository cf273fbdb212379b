package builder

import (
	"archive/tar"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/moby/buildkit/frontend/dockerfile/instructions"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

// A sandbox cannot mount. So for RUN --mount, what is at the target is renamed out of the way, and renamed back after the step.

// asideDir holds that, and a stage's caches between its steps. No step has business there, and COPY --from leaves out /dev.
const asideDir = sharedMemoryDir + "/.forkyard-build"

// A mount is one --mount. Its exported fields are part of the step's identity.
type mount struct {
	Target string
	// Cache is where a cache lies between steps.
	Cache string
	// Source identifies what a bind mount shows.
	Source any
	// Mode, UID and GID are those of a directory that begins empty.
	Mode, UID, GID uint64

	// copyTo is set for a bind mount.
	copyTo copyFunc
}

// mounts returns them with each after those above it.
func (s *stage) mounts(ctx context.Context, c *instructions.RunCommand) (mounts []mount, err error) {
	for _, asked := range instructions.GetMounts(c) {
		m := mount{Target: s.absolute(asked.Target)}
		switch {
		case m.Target == sharedMemoryDir && (asked.Type == instructions.MountTypeCache || asked.Type == instructions.MountTypeTmpfs):
			continue // it is emptied after every step
		case asked.Type == instructions.MountTypeCache && asked.From == "":
			m.Cache = fmt.Sprintf("%s/cache-%x", asideDir, sha256.Sum256([]byte(cmp.Or(asked.CacheID, m.Target))))
			m.Mode, m.UID, m.GID = *cmp.Or(asked.Mode, new(uint64(0o755))), *cmp.Or(asked.UID, new(uint64)), *cmp.Or(asked.GID, new(uint64))
		case asked.Type == instructions.MountTypeTmpfs:
			m.Mode = 0o1777
		case asked.Type == instructions.MountTypeBind:
			m.Source, m.copyTo, err = s.sourceOf(ctx, asked.From, instructions.SourcesAndDest{SourcePaths: []string{cmp.Or(asked.Source, "/")}})
			if err != nil {
				return nil, err
			}
		default:
			return nil, unsupported("RUN --mount of a secret, of ssh, or of a cache with from=")
		}
		mounts, s.hasMounts = append(mounts, m), true
	}
	slices.SortStableFunc(mounts, func(a, b mount) int { return compareByDirectory(a.Target, b.Target) })
	return mounts, nil
}

// withMounts calls run while the mounts are in place. After an error the sandbox is of no more use.
func (s *stage) withMounts(ctx context.Context, box *client.Sandbox, mounts []mount, run func() error) error {
	if len(mounts) == 0 {
		return run()
	}
	if err := s.makeDirsIn(ctx, box, "0", []string{asideDir}); err != nil {
		return err
	}
	var undo []func() error
	for i, m := range mounts {
		unmount, err := s.mount(ctx, box, m, fmt.Sprintf("%s/covered-%d", asideDir, i))
		if err != nil {
			return api.Errorf(api.KindOf(err), "mounting %s: %s", m.Target, api.FailureOf(err).Message)
		}
		undo = append(undo, unmount)
	}
	err := run()
	if err == nil { // or what it has left running could write to the image's own files
		err = endProcesses(ctx, box, s.build.Log)
	}
	for ; err == nil && len(undo) > 0; undo = undo[:len(undo)-1] {
		err = undo[len(undo)-1]()
	}
	return err
}

func (s *stage) mount(ctx context.Context, box *client.Sandbox, m mount, aside string) (unmount func() error, err error) {
	target, err := followLinks(ctx, box, m.Target)
	if err != nil {
		return nil, err
	}
	parent, _ := path.Split(target)
	made, err := missingDirs(ctx, box, parent)
	if err != nil {
		return nil, err
	}
	if err := s.makeDirsIn(ctx, box, "0", []string{parent}); err != nil {
		return nil, err
	}
	covers, err := moveIfThere(ctx, box, target, aside)
	if err != nil {
		return nil, err
	}
	if err := s.fill(ctx, box, m, target); err != nil {
		return nil, err
	}
	return func() (err error) {
		if m.Cache != "" {
			if err = removeIfThere(ctx, box, m.Cache); err == nil { // a step may mount one cache twice
				_, err = moveIfThere(ctx, box, target, m.Cache)
			}
		} else {
			err = removeIfThere(ctx, box, target)
		}
		if err != nil || !covers {
			return cmp.Or(err, removeEmptyDirs(ctx, box, made))
		}
		if err := s.makeDirsIn(ctx, box, "0", []string{parent}); err != nil {
			return err
		}
		return box.Move(ctx, aside, target)
	}, nil
}

// fill puts what a mount shows at a path that is free.
func (s *stage) fill(ctx context.Context, box *client.Sandbox, m mount, target string) error {
	if m.copyTo != nil {
		return m.copyTo(ctx, box, destination{Path: target})
	}
	if m.Cache != "" {
		if kept, err := moveIfThere(ctx, box, m.Cache, target); kept || err != nil {
			return err
		}
	}
	empty := &entry{header: header{Typeflag: tar.TypeDir, Mode: int64(m.Mode), UID: int(m.UID), GID: int(m.GID), ModTime: time.Now()}}
	c := copier{yard: s.build.yard, box: box, log: s.build.Log}
	return c.extract(ctx, target, map[string]*entry{".": empty}, true)
}

// missingDirs returns a directory and those above it, as far as they do not exist.
func missingDirs(ctx context.Context, box *client.Sandbox, dir string) (missing []string, _ error) {
	for dir = path.Clean(dir); dir != "/"; dir = path.Dir(dir) {
		if _, err := box.Stat(ctx, dir); api.KindOf(err) != api.NotFound {
			return missing, err
		}
		missing = append(missing, dir)
	}
	return missing, nil
}

// removeEmptyDirs stops at the first that the step has put something in.
func removeEmptyDirs(ctx context.Context, box *client.Sandbox, dirs []string) error {
	for _, dir := range dirs {
		entries, err := box.ListDir(ctx, dir)
		if kind := api.KindOf(err); len(entries) > 0 || kind == api.Invalid || kind == api.LimitExceeded {
			return nil
		} else if err != nil && kind != api.NotFound {
			return err
		}
		if err := removeIfThere(ctx, box, dir); err != nil {
			return err
		}
	}
	return nil
}

func moveIfThere(ctx context.Context, box *client.Sandbox, from, to string) (wasThere bool, err error) {
	if err = box.Move(ctx, from, to); api.KindOf(err) == api.NotFound {
		return false, nil
	}
	return true, err
}

func removeIfThere(ctx context.Context, box *client.Sandbox, name string) error {
	if err := box.Remove(ctx, name); api.KindOf(err) != api.NotFound {
		return err
	}
	return nil
}
