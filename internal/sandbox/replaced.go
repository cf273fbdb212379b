package sandbox

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// replacedSessions tells which of an image's processes a new container does without. It returns nil if there are none.
func replacedSessions(state *State, opts Options) func(session uint64) bool {
	if !opts.FromImage || opts.Labels[api.DockerMark] == "" {
		return nil
	}
	var mains []uint64
	for _, c := range state.Commands.GetCommands() {
		if c.Info.Tag == api.DockerMark && c.Exit == nil {
			mains = append(mains, uint64(c.Info.Pid))
		}
	}
	all := opts.Labels[api.DockerFresh] != ""
	return func(session uint64) bool { return all || slices.Contains(mains, session) }
}

// killReplaced comes while a restore still holds every process, so that their ids cannot go to others.
func (l *launcher) killReplaced(r *run) {
	if l.replaced == nil || l.ran {
		return
	}
	for _, thread := range r.jail.Cgroup().ThreadIDs() {
		if status, err := tracee.ReadFields(thread, "status"); err == nil && status.Uint("NStgid", 10) > 1 && l.replaced(status.Uint("NSsid", 10)) {
			_ = unix.Tgkill(int(status.Uint("Tgid", 10)), thread, unix.SIGKILL) // it may have gone with another thread
		}
	}
}
