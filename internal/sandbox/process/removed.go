package process

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/internal/sandbox/process/fds"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// KeepRemovedFiles applies each container's Removal, less its AddBlob, to an Image. It changes the Image's State, Memory and Room,
// and the hints that refer to its Memory. It reports whether there was anything to change.
func KeepRemovedFiles(image *Image, hints []snapshot.Hint, removalOf func(container int) fds.Removal) (changed bool, _ error) {
	var s state.State
	if err := proto.Unmarshal(image.State, &s); err != nil {
		return false, corrupt("%v", err)
	}
	had := s.FileBlobs
	if int(had) > len(image.Memory) {
		return false, corrupt("malformed header")
	}
	var added []snapshot.Blob
	for i, container := range slices.Collect(statesOf(&s)) {
		removal := removalOf(i)
		removal.AddBlob = func(blob snapshot.Blob) uint32 {
			added = append(added, blob)
			return had + uint32(len(added))
		}
		removal.Apply(container.Files, privateFiles(container))
		changed = changed || removal.Changed
		image.Room.Inherited += removal.Inherited
	}
	if !changed {
		return false, nil
	}
	for container := range statesOf(&s) {
		renumberBlobs(container, had, uint32(len(added)))
	}
	for i, hint := range hints {
		if hint.Path == "" && hint.Memory >= int(had) {
			hints[i].Memory += len(added)
		}
	}
	image.Memory = slices.Concat(image.Memory[:had], added, image.Memory[had:])
	var err error
	image.State, err = proto.MarshalOptions{Deterministic: true}.Marshal(&s)
	return true, err
}

// renumberBlobs makes room for more blobs of files, which come before those of memory.
func renumberBlobs(s *state.State, had, added uint32) {
	s.FileBlobs = had + added
	for _, p := range s.Processes {
		if p.Memory == nil {
			continue
		}
		for _, number := range []*uint32{&p.Memory.Own, &p.Memory.Base, &p.Memory.Deltas} {
			if *number > had {
				*number += added
			}
		}
	}
}

// privateFiles returns the descriptions that are mapped privately or executed.
func privateFiles(s *state.State) map[fds.ID]bool {
	private := map[fds.ID]bool{}
	for _, p := range s.Processes {
		private[p.Exe] = true
		for _, area := range p.Memory.GetAreas() {
			private[area.File] = private[area.File] || !area.Shared
		}
	}
	return private
}
