package process

import (
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/internal/sandbox/process/state"
)

// A Use says what processes do with a file. One that is not held is only watched.
type Use struct {
	Held, Written bool
	// Updated says that one description both reads it and writes it in place, as a database's does.
	Updated bool
	// ByPath says that a description of it is restored by opening its path, as those of sockets and FIFOs are not.
	ByPath bool
	// Shared says that several containers use it.
	Shared bool
}

// PathsInUse returns those that the restore of an Image's State must find. onDisk says where a container's path is.
func PathsInUse(saved []byte, onDisk func(container int, path string) string) (map[string]Use, error) {
	var s state.State
	if err := proto.Unmarshal(saved, &s); err != nil {
		return nil, corrupt("%v", err)
	}
	paths, lastUser := map[string]Use{}, map[string]int{}
	for i, container := range append([]*state.State{&s}, s.Others...) {
		notePathsInUse(container, func(use Use, names ...[]byte) {
			for _, name := range names {
				if len(name) > 0 {
					path := onDisk(i, string(name))
					other, known := paths[path]
					paths[path] = Use{
						Held: use.Held || other.Held, Written: use.Written || other.Written, Updated: use.Updated || other.Updated,
						ByPath: use.ByPath || other.ByPath, Shared: other.Shared || known && lastUser[path] != i,
					}
					lastUser[path] = i
				}
			}
		})
	}
	return paths, nil
}

func notePathsInUse(s *state.State, note func(Use, ...[]byte)) {
	for _, file := range s.Files.GetFiles() {
		mode := file.Flags & unix.O_ACCMODE
		note(Use{Held: true, Written: mode != unix.O_RDONLY, Updated: file.Flags&(unix.O_ACCMODE|unix.O_APPEND) == unix.O_RDWR, ByPath: true}, file.GetPath().GetName())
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
