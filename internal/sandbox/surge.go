package sandbox

import "time"

// Only the quota holds sandboxes back while the guard is not run. To fill a large host's room in the usual lateness
// takes every core at its top rate, but a few programs fill a small one's. So while memory surges towards a room that
// small, the quota allows for a much longer delay. See journal/ceiling.md.
const (
	smallRoom     = 512 << 20
	surgeLateness = 400 * time.Millisecond
	// A surge is growth by one part in surgeShare of the most, within surgeWindow.
	// The smaller swings of a host that stays full do not count, or its work would have the low quota for good.
	surgeShare  = 4
	surgeWindow = 2 * time.Second
)

// A surge follows the readings of the sandboxes' private memory.
type surge struct {
	// least holds the lowest reading of the present half of the window, which began at since, and of the half before.
	least [2]uint64
	since time.Time
}

// cores takes a reading, and returns how many cores sandboxes may have if they are not to pass most.
func (s *surge) cores(now time.Time, private, most uint64) float64 {
	switch age := now.Sub(s.since); {
	case age >= surgeWindow:
		s.least, s.since = [2]uint64{private, private}, now
	case age >= surgeWindow/2:
		s.least, s.since = [2]uint64{private, s.least[0]}, now
	}
	s.least[0] = min(s.least[0], private)
	room := most - min(most, private)
	if room < smallRoom && private-min(s.least[0], s.least[1]) > most/surgeShare {
		return float64(room) / coreFillRate / surgeLateness.Seconds()
	}
	return float64(room) / coreFillRate / lateness.Seconds()
}
