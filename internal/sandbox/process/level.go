package process

import "github.com/forkyard/forkyard/internal/level"

// stateVersions has the version of State that a capture writes at each level.
var stateVersions = [level.Top + 1]uint32{level.One: 5, level.Two: stateVersion}

// SetLevel keeps the sandbox to the formats of a level, in its images and in its programs' memory. Without it, that is
// level.Top. Call it before anything runs or is restored, and with no lower a level than the image was captured at.
func (s *Sandbox) SetLevel(l level.Level) { s.level = l }
