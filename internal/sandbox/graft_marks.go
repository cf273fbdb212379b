package sandbox

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/sandbox/command"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// inheritMarks gives state, which is that of grafted, the marks of its sources: whoever scores their files may never call on them.
func inheritMarks(ctx context.Context, r snapshot.Reader, grafted *snapshot.Manifest, state *State, sources []snapshot.Root) error {
	for _, root := range sources {
		manifest, err := snapshot.Open(ctx, r, root)
		if err != nil {
			return err
		}
		source, err := decodeState(manifest.State)
		if err != nil {
			return err
		}
		if len(source.Commands.GetMarks()) == 0 {
			continue
		}
		state.Version, state.Commands = cmp.Or(state.Version, uint32(level.Two)), cmp.Or(state.Commands, &command.CommandTable{})
		state.Commands.Inherit(source.Commands, state.MonotonicNs)
		if grafted.State, err = (proto.MarshalOptions{Deterministic: true}).Marshal(state); err != nil {
			return err
		}
	}
	return nil
}

// hasOnlyMarks reports whether inheritMarks has made it for an image, which has never run.
func (s *State) hasOnlyMarks() bool {
	return s.Disk == nil && len(s.Processes) == 0 && s.MonotonicNs == int64(firstUptime) && len(s.Commands.GetMarks()) > 0
}
