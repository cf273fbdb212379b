package process

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/sandbox/process/fds"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
)

// earlierVersion is that of 20b9ba7. journal/earlier-saves.md says what it lacks, and why version 1 cannot be converted.
const earlierVersion = 3

// ConvertEarlier returns a state of level 2 for one in which 20b9ba7 saved processes, and nil for any other. Those processes
// need a disk whose inherited files have the top bit of their inode numbers set.
func ConvertEarlier(saved []byte) ([]byte, error) {
	// Every build has written the version first.
	if number, _, n := protowire.ConsumeTag(saved); number != 1 || n >= len(saved) || saved[n] != earlierVersion {
		return nil, nil
	}
	s := new(state.State)
	if err := proto.Unmarshal(saved, s); err != nil || len(s.Processes) == 0 || s.Files == nil {
		return nil, nil // decode judges it
	}
	if what := unrecorded(s); what != "" {
		return nil, &IncompatibleError{What: fmt.Sprintf("an older Forkyard, as process state of version %d does not say %s", earlierVersion, what)}
	}
	s.Version = stateVersions[level.Two]
	for _, p := range s.Processes {
		if p.Zombie {
			s.Files.Zombies = append(s.Files.Zombies, p.Pid)
		}
		for _, page := range p.Memory.GetStubs() {
			page.ShortHeader = true
		}
		// The clocks of several threads begin again, as 20b9ba7 said that they would.
		if len(p.Threads) == 1 && len(p.CpuNs) >= 2 {
			p.Threads[0].CpuNs = p.CpuNs[0] + p.CpuNs[1]
		}
	}
	return proto.Marshal(s)
}

// unrecorded names what a restore would have to guess, if there is anything.
func unrecorded(s *state.State) string {
	onlyRoot := true
	for _, p := range s.Processes {
		for _, timer := range p.Timers {
			if !timer.Posix && timer.Id != unix.ITIMER_REAL && timer.DeadlineNs != 0 && timer.DeadlineNs == timer.IntervalNs {
				return fmt.Sprintf("whether a timer of process %d had been stopped", p.Pid)
			}
		}
		for _, t := range p.Threads {
			onlyRoot = onlyRoot && !slices.ContainsFunc(t.Credentials.GetUids(), func(uid uint32) bool { return uid != 0 })
		}
	}
	for _, file := range s.Files.Files {
		if !onlyRoot && slices.ContainsFunc(slices.Concat(file.GetTcp().GetOptions(), file.GetUdp().GetOptions()), func(o *fds.Option) bool {
			return o.Level == unix.SOL_SOCKET && o.Name == unix.SO_REUSEPORT && slices.ContainsFunc(o.Value, func(b byte) bool { return b != 0 })
		}) {
			return "which user may share the port of a socket"
		}
	}
	return ""
}
