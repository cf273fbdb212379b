package process

import (
	"context"
	"fmt"

	"github.com/forkyard/forkyard/internal/cpuclass"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/process/stubs"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// stateVersions has the version of State that a capture writes at each level.
var stateVersions = [level.Top + 1]uint32{level.One: 5, level.Two: stateVersion, level.Three: stateVersion, level.Four: stateVersion, level.Five: stateVersion}

// SetLevel keeps the sandbox to the formats of a level, in its images and in its programs' memory. Without it, that is
// level.Top. Call it before anything runs or is restored, and with no lower a level than the image was captured at.
func (s *Sandbox) SetLevel(l level.Level) { s.level = l }

func showsFormerDevice(s *state.State) bool {
	return s.Version > stateVersions[level.One] && !s.SmallMinor
}

// CheckReadable returns the *IncompatibleError that Restore would, if this build or this host cannot restore an image rightly.
func CheckReadable(ctx context.Context, image *Image, reader snapshot.Reader) error {
	if len(image.State) == 0 {
		return nil
	}
	s, err := parse(image)
	if err != nil {
		return err
	}
	return checkStubs(ctx, s, image.Memory, reader)
}

// parse refuses a state whose meaning this build does not wholly know, or whose processes this host cannot run.
func parse(image *Image) (*state.State, error) {
	s := new(state.State)
	unknown, err := level.Unmarshal(image.State, s)
	switch {
	case err != nil:
		return nil, corrupt("%v", err)
	case s.Version > stateVersion:
		return nil, &IncompatibleError{What: fmt.Sprintf("a newer Forkyard, for process state of version %d", s.Version)}
	case s.Version != 0 && s.Version < stateVersions[level.One] && len(s.Processes) > 0: // versions differ only in what processes have in them
		return nil, &IncompatibleError{What: fmt.Sprintf("an older Forkyard, for process state of version %d", s.Version)}
	case unknown != "":
		return nil, &IncompatibleError{What: "a newer Forkyard, for " + unknown}
	}
	return s, cpuclass.Compatible(s.Needs, Class())
}

// checkStubs refuses the states that have level 1's version and not its stubs. One build made all of a state's pages, so one tells.
func checkStubs(ctx context.Context, s *state.State, blobs []snapshot.Blob, reader snapshot.Reader) error {
	if s.Version != stateVersions[level.One] {
		return nil
	}
	for _, p := range s.Processes {
		m := p.Memory
		if len(m.GetStubs()) == 0 || m.Own == 0 || int(m.Own) > len(blobs) {
			continue
		}
		page := make([]byte, pageSize)
		if _, err := blobs[m.Own-1].ReadAt(ctx, reader, page, int64(m.Stubs[0].GetAddress())); err != nil {
			return fmt.Errorf("reading the stubs of process %d: %w", p.Pid, err)
		}
		if stubs.HasShortHeader(page) {
			return &IncompatibleError{What: "an older Forkyard, for process state of version 5 with the stubs of a build before 4cffd5c6"}
		}
		break
	}
	return nil
}
