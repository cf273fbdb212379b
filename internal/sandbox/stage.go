package sandbox

import "slices"

// A stage is where a sandbox is in its life. A capture or a wake holds the whole gate, and leaves the stage alone until it is over.
type stage int32

const (
	starting stage = iota // Start is restoring it
	resident
	parked
	saving      // it is parked, and Stop has kept the whole gate
	filesOnly   // its processes are dead or being killed, and it never wakes
	savingFiles // both of those
	ended
)

type event int

const (
	launched  event = iota // its programs have been let go
	retired                // its jail has been given up
	stopped                // by Stop
	continued              // by Continue
	dropped                // its processes have been given up for good
	finished               // it has failed as a whole, or been destroyed
)

// moves has the stage that an event leads to from each. In any other it changes nothing.
var moves = map[event]map[stage]stage{
	launched:  {starting: resident, parked: resident},
	retired:   {resident: parked},
	stopped:   {parked: saving, filesOnly: savingFiles},
	continued: {saving: parked, savingFiles: filesOnly},
	dropped:   {resident: filesOnly, parked: filesOnly, saving: savingFiles},
	finished:  {starting: ended, resident: ended, parked: ended, saving: ended, filesOnly: ended, savingFiles: ended},
}

func (s *Sandbox) is(stages ...stage) bool { return slices.Contains(stages, stage(s.stage.Load())) }

func (s *Sandbox) move(e event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.moveLocked(e)
}

func (s *Sandbox) moveLocked(e event) (moved bool) {
	next, moved := moves[e][stage(s.stage.Load())]
	if moved {
		s.stage.Store(int32(next))
	}
	return moved
}
