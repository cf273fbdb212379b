package process

import (
	"context"
	"io/fs"
	"path"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/internal/sandbox/process/fds"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// TellWatchers returns an Image's State with the inotify events that its processes would have got, had somebody changed
// their files from before to after. It returns nil if nothing watches what differs. onDisk is as in PathsInUse.
func TellWatchers(
	ctx context.Context, saved []byte, onDisk func(container int, path string) string, r snapshot.Reader, before, after snapshot.Tree,
) ([]byte, error) {
	var s state.State
	if err := proto.Unmarshal(saved, &s); err != nil {
		return nil, corrupt("%v", err)
	}
	var watchers fds.Watchers
	for i, container := range append([]*state.State{&s}, s.Others...) {
		watchers.Add(container.Files, func(path string) string { return onDisk(i, path) })
	}
	if !watchers.AtOrBeneath("/") {
		return nil, nil
	}
	err := snapshot.DiffTrees(ctx, r, before, after, func(name string, was, is *snapshot.Entry) error {
		name = path.Join("/", name)
		watchers.Note(name, was, is)
		if !watchers.AtOrBeneath(name) {
			return fs.SkipDir
		}
		return nil
	})
	if err != nil || !watchers.Tell() {
		return nil, err
	}
	return proto.MarshalOptions{Deterministic: true}.Marshal(&s)
}
