package sandbox

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/process/fds"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
)

func TestAStateFromANewerBuildIsRefusedByName(t *testing.T) {
	withField := func(m proto.Message) {
		m.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	}
	for name, change := range map[string]func(*State, *state.State){
		"state has version":                      func(s *State, _ *state.State) { s.Version = uint32(level.Top) + 1 },
		"process state of version 99":            func(_ *State, p *state.State) { p.Version = 99 },
		"field 999 of forkyard.sandbox.DiskRoom": func(s *State, _ *state.State) { withField(s.Room) },
		"field 999 of forkyard.fds.File":         func(_ *State, p *state.State) { withField(p.Files.Files[0]) },
	} {
		saved, processes := &State{Version: 1, Room: new(DiskRoom)}, &state.State{Version: 5, Files: &fds.State{Files: []*fds.File{{}}}}
		change(saved, processes)
		var err error
		saved.Processes, err = proto.Marshal(processes)
		check(t, err)
		data, err := proto.Marshal(saved)
		check(t, err)
		if saved, err = decodeState(data); err == nil {
			err = classify(process.CheckReadable(t.Context(), &process.Image{State: saved.Processes}, nil))
		}
		if api.KindOf(err) != api.Incompatible || !strings.Contains(err.Error(), name) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
