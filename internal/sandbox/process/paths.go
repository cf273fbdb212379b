package process

import (
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/internal/sandbox/process/state"
)

// A Use says what processes do with a file. One that is not held is only watched.
type Use struct{ Held, Mapped, Written bool }

// PathsInUse returns those that the restore of an Image's State must find. onDisk says where a container's path is.
func PathsInUse(saved []byte, onDisk func(container int, path string) string) (map[string]Use, error) {
	var s state.State
	if err := proto.Unmarshal(saved, &s); err != nil {
		return nil, corrupt("%v", err)
	}
	paths := map[string]Use{}
	for i, container := range append([]*state.State{&s}, s.Others...) {
		notePathsInUse(container, func(use Use, names ...[]byte) {
			for _, name := range names {
				if len(name) > 0 {
					path := onDisk(i, string(name))
					paths[path] = Use{use.Held || paths[path].Held, use.Mapped || paths[path].Mapped, use.Written || paths[path].Written}
				}
			}
		})
	}
	return paths, nil
}

func notePathsInUse(s *state.State, note func(Use, ...[]byte)) {
	mapped := map[uint32]bool{}
	for _, p := range s.Processes {
		for _, area := range p.Memory.GetAreas() {
			mapped[area.File] = true
		}
	}
	for i, file := range s.Files.GetFiles() {
		note(Use{true, mapped[uint32(i+1)], file.Flags&unix.O_ACCMODE != unix.O_RDONLY}, file.GetPath().GetName())
		note(Use{Held: true}, file.GetUnix().GetPath())
		note(Use{Held: true}, file.GetUnix().GetLinks()...)
		for _, watch := range file.GetInotify().GetWatches() {
			note(Use{}, watch.Path)
		}
	}
	for _, pipe := range s.Files.GetPipes() {
		note(Use{Held: true}, pipe.Fifo)
	}
}
