package sandbox

import "time"

// leaveImage comes before anything is made of state. Whoever may start an image need not be one who may know how it
// was made, so its log stays behind.
func (s *Sandbox) leaveImage(state *State, fromImage bool) {
	s.fromImage, s.leftImage = fromImage, time.Now()
	if !fromImage {
		if state.LeftImageUnixNs != 0 {
			s.leftImage = time.Unix(0, state.LeftImageUnixNs)
		}
		return
	}
	if table := state.Commands; table != nil {
		table.Log, table.LogDropped = nil, 0
		for _, c := range table.Commands {
			c.Entry = nil
		}
	}
}
