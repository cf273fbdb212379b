package cache

import (
	"maps"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/store/pack"
)

// A network or a proxy can spoil every reply for a moment, and believing in damage costs a sandbox its unsaved work.
const (
	// DoubtFor is how long a store across a network must go on giving bad bytes or lacking a pack, and doubtPause the time between its tries.
	DoubtFor, doubtPause = 5 * time.Second, 250 * time.Millisecond
	// damageLife is how long a chunk that has proved to be damaged is not waited for again.
	damageLife = 30 * time.Second
)

// damage has the chunks that have lately proved to be damaged, and the packs that have proved to be missing. Each says nothing about any other.
type damage struct {
	mu    sync.Mutex
	found map[pack.Ref]time.Time
}

// believes reports whether a chunk is damaged, of which every endpoint has given one read bad bytes for that many rounds.
// Rounds are counted, and not time, so that an outage between two of them counts for nothing.
func (d *damage) believes(ref pack.Ref, rounds int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.found, func(_ pack.Ref, at time.Time) bool { return time.Since(at) > damageLife })
	if rounds > int(DoubtFor/doubtPause) {
		if d.found == nil {
			d.found = map[pack.Ref]time.Time{}
		}
		d.found[ref] = time.Now()
	}
	_, found := d.found[ref]
	return found
}
