package sandbox

import (
	"context"

	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Level says which formats the sandbox may use, in its saves and in its processes. It is the same all its life on a host.
// Every save is marked as needing it, so nothing else need say what a save holds.
func (s *Sandbox) Level() level.Level { return s.level }

// levelFor returns the level of a sandbox that starts from state. A state's version is the level that it was saved at.
func (rt *Runtime) levelFor(state *State) level.Level {
	cluster := level.Top
	if rt.cfg.Level != nil {
		cluster = rt.cfg.Level()
	}
	return max(cluster, level.Level(state.Version))
}

// convertEarlier makes a state of level 2 of one with processes that 20b9ba7 saved.
func convertEarlier(state *State) error {
	converted, err := process.ConvertEarlier(state.Processes)
	if converted != nil {
		state.Version, state.Processes, state.TopBitInodes = uint32(level.Two), converted, true
	}
	return classify(err)
}

// CheckReadable fails with Incompatible if Start would refuse a save for its formats. Any other error says nothing of that.
func (rt *Runtime) CheckReadable(ctx context.Context, root snapshot.Root) error {
	manifest, done, err := rt.open(ctx, root)
	defer done()
	if err != nil {
		return classify(err)
	}
	state, err := decodeState(manifest.State)
	if err == nil {
		err = convertEarlier(state)
	}
	if err != nil {
		return err
	}
	return classify(process.CheckReadable(ctx, &process.Image{State: state.Processes, Memory: manifest.Memory}, rt.cfg.Chunks))
}
