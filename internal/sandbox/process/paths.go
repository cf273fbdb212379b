package process

import (
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/internal/sandbox/process/state"
)

// PathsInUse returns those that the restore of an Image's State must find. It is true for the files that are mapped.
func PathsInUse(saved []byte) (map[string]bool, error) {
	var s state.State
	if err := proto.Unmarshal(saved, &s); err != nil {
		return nil, corrupt("%v", err)
	}
	mapped := map[uint32]bool{}
	for _, p := range s.Processes {
		for _, area := range p.Memory.GetAreas() {
			mapped[area.File] = true
		}
	}
	paths := map[string]bool{}
	note := func(isMapped bool, names ...[]byte) {
		for _, name := range names {
			paths[string(name)] = paths[string(name)] || isMapped
		}
	}
	for i, file := range s.Files.GetFiles() {
		note(mapped[uint32(i+1)], file.GetPath().GetName())
		note(false, file.GetUnix().GetPath())
		note(false, file.GetUnix().GetLinks()...)
		for _, watch := range file.GetInotify().GetWatches() {
			note(false, watch.Path)
		}
	}
	for _, pipe := range s.Files.GetPipes() {
		note(false, pipe.Fifo)
	}
	delete(paths, "")
	return paths, nil
}
