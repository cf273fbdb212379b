package process

import (
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/internal/sandbox/process/state"
)

// A Use says what processes do with a file, beyond holding it.
type Use struct{ Mapped, Written bool }

// PathsInUse returns those that the restore of an Image's State must find.
func PathsInUse(saved []byte) (map[string]Use, error) {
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
	paths := map[string]Use{}
	note := func(use Use, names ...[]byte) {
		for _, name := range names {
			other := paths[string(name)]
			paths[string(name)] = Use{use.Mapped || other.Mapped, use.Written || other.Written}
		}
	}
	for i, file := range s.Files.GetFiles() {
		note(Use{mapped[uint32(i+1)], file.Flags&unix.O_ACCMODE != unix.O_RDONLY}, file.GetPath().GetName())
		note(Use{}, file.GetUnix().GetPath())
		note(Use{}, file.GetUnix().GetLinks()...)
		for _, watch := range file.GetInotify().GetWatches() {
			note(Use{}, watch.Path)
		}
	}
	for _, pipe := range s.Files.GetPipes() {
		note(Use{}, pipe.Fifo)
	}
	delete(paths, "")
	return paths, nil
}
