package sandbox

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/devices"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/process/fds"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A shape is a hash of all that a trial reads of a capture, but for the contents of pages and files: the limits, the saved state,
// and each name on the way to a file that the restore opens or mounts on. It is taken from the capture's manifest, as a trial would
// read that. Captures of one shape restore alike on one host. See journal/shapes.md.
type shape [sha256.Size]byte

// shapeOf fails for a capture that must be tried itself.
func (rt *Runtime) shapeOf(ctx context.Context, c *Capture, limits *api.Limits, occasion process.Occasion) (shape, error) {
	ctx, cancel := context.WithTimeout(ctx, stall.Tolerated) // a trial knows what to do about a slow store
	defer cancel()
	manifest, done, err := rt.open(ctx, c.Root)
	defer done()
	if err != nil {
		return shape{}, err
	}
	state, err := decodeState(manifest.State)
	if err != nil {
		return shape{}, err
	}
	room, limit := state.Room, diskBytes(limits)
	free := min(room.GetFree(), limit, state.Disk.under(limit, manifest.Files).room())
	nearMemory := uint64(c.trialRoom.memory) > min(limits.MemoryMb<<20, rt.mostMemory)/process.FarFromLimit
	nearDisk := room.GetInherited() > 0 || len(state.Processes) > 0 && withMetadata(room.GetOwn()) > free/process.FarFromLimit
	if nearMemory || nearDisk {
		return shape{}, errors.New("its restore comes near a limit")
	}
	sum := sha256.New()
	image := &process.Image{State: state.Processes, Memory: manifest.Memory, Needs: state.Needs}
	inEach, err := process.WriteShape(ctx, sum, image, process.Limits{Threads: int(limits.Processes), OpenFiles: int(limits.OpenFiles)}, occasion, rt.cfg.Chunks)
	if err != nil {
		return shape{}, err
	}
	if !hasRun(manifest, state) {
		return shape{}, errors.New("it has yet to be furnished")
	}
	// The disk is set up by the tree's summary.
	fmt.Fprintln(sum, occasion, rt.levelFor(state), fds.Magnitude(manifest.Files.MaxIno()), manifest.Files.HasXattrs(), manifest.Files.HasLinks())
	state.reduce()
	for _, part := range []proto.Message{limits, state} {
		encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(part)
		if err != nil {
			return shape{}, err
		}
		fmt.Fprintf(sum, "%q\n", encoded)
	}
	opened := containers(state.Containers).openedOnDisk(inEach)
	paths := make([]openedPath, 0, len(opened))
	for _, path := range slices.Sorted(maps.Keys(opened)) {
		paths = append(paths, openedPath{strings.TrimPrefix(path, "/"), opened[path]})
	}
	if err := writeEntry(sum, manifest.Files.Self(), fds.Use{}); err != nil {
		return shape{}, err
	}
	names, err := rt.shapeOfNames(ctx, manifest.Files, paths)
	sum.Write(names[:])
	return shape(sum.Sum(nil)), err
}

// reduce takes out what a trial does not read, and leaves only the magnitude of what it only passes on.
func (s *State) reduce() {
	s.Processes, s.Commands, s.Agenda, s.Requests, s.Warnings = nil, nil, nil, nil, nil
	s.Disk, s.Room = nil, nil // shapeOf has found that there is room
	s.PeakDiskBytes, s.CpuUs = 0, 0
	for _, clock := range []*int64{&s.MonotonicNs, &s.BoottimeNs, &s.LeftImageUnixNs, &s.BootedUnixNs} {
		*clock = fds.Magnitude(*clock)
	}
}

// mountPoints are the names of the disk that a jail makes or mounts on.
var mountPoints = func() []string {
	paths := []string{"/proc", "/sys"}
	for _, name := range slices.Concat(slices.Collect(maps.Keys(devices.Numbers)), slices.Collect(maps.Keys(devices.Links)), slices.Collect(maps.Keys(devices.Directories))) {
		paths = append(paths, "/dev/"+name)
	}
	return paths
}()

// An openedPath is relative to some directory.
type openedPath struct {
	path string
	use  fds.Use
}

// shapesOfNames has the results of shapeOfNames by a hash of its arguments. Siblings share nearly all their directories.
var shapesOfNames = otter.Must(&otter.Options[shape, shape]{MaximumSize: 1 << 12})

// shapeOfNames hashes each entry on the way from a directory to some paths, or that there is none.
func (rt *Runtime) shapeOfNames(ctx context.Context, dir snapshot.Tree, paths []openedPath) (shape, error) {
	sum := sha256.New()
	fmt.Fprintln(sum, dir.Hash())
	type child struct {
		use     fds.Use
		beneath []openedPath
	}
	children := map[string]child{}
	for _, p := range paths {
		fmt.Fprintf(sum, "%q %v\n", p.path, p.use)
		name, rest, deeper := strings.Cut(p.path, "/")
		c := children[name]
		if deeper {
			c.beneath = append(c.beneath, openedPath{rest, p.use})
		} else {
			c.use = p.use
		}
		if name != "" {
			children[name] = c
		}
	}
	key := shape(sum.Sum(nil))
	if known, ok := shapesOfNames.GetIfPresent(key); ok {
		return known, nil
	}
	sum.Reset()
	for _, name := range slices.Sorted(maps.Keys(children)) {
		entry, err := snapshot.Lookup(ctx, rt.cfg.Chunks, dir, name)
		if errors.Is(err, fs.ErrNotExist) {
			fmt.Fprintf(sum, "no %q\n", name)
			continue
		} else if err != nil {
			return shape{}, err
		}
		if err := writeEntry(sum, entry, children[name].use); err != nil {
			return shape{}, err
		}
		if beneath := children[name].beneath; beneath != nil {
			names, err := rt.shapeOfNames(ctx, entry.Dir, beneath)
			if err != nil {
				return shape{}, err
			}
			sum.Write(names[:])
		}
	}
	names := shape(sum.Sum(nil))
	shapesOfNames.Set(key, names)
	return names, nil
}

// writeEntry leaves out times, contents and the order of listings. A size matters exactly only where the file is mapped.
func writeEntry(sum hash.Hash, e snapshot.Entry, use fds.Use) error {
	linked := e.Mode&unix.S_IFMT != unix.S_IFDIR && e.Nlink > 1
	if linked && use.Writes {
		return fmt.Errorf("%q is copied up with its other names", e.Name)
	}
	size := e.Data.Size()
	if use.PagedTo >= uint64(size)+tracee.PageSize {
		return fmt.Errorf("%q ends before a segment, whose pages processes may then come to share", e.Name)
	}
	if !use.Maps {
		size = fds.Magnitude(size >> 20) // a large file is copied up in another way
	}
	fmt.Fprintf(sum, "%q %o %d %d %d %t %d %q %q %d\n", e.Name, e.Mode, e.UID, e.GID, e.Rdev, linked, e.Ino>>32, e.Link, e.Xattrs, size)
	return nil
}
