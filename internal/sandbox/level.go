package sandbox

import "github.com/forkyard/forkyard/internal/level"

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
