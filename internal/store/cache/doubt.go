package cache

import (
	"maps"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/store/pack"
)

// A network or a proxy can spoil every reply for a moment, and believing in damage costs a sandbox its unsaved work.
const (
	// doubtFor is how long a store across a network must go on giving bad bytes, and doubtPause the time between its tries.
	doubtFor, doubtPause = 5 * time.Second, 250 * time.Millisecond
	// doubtLife is the gap after which bad bytes are doubted afresh.
	doubtLife = 30 * time.Second
)

// doubt is kept for each pack: one with many damaged chunks is waited for once, and says nothing about the others.
type doubt struct {
	mu    sync.Mutex
	packs map[pack.ID]badSpell
}

type badSpell struct{ since, last time.Time }

// believes notes that every endpoint has given bad bytes of a pack, and reports whether that has gone on for long enough.
func (d *doubt) believes(id pack.ID, now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.packs == nil {
		d.packs = map[pack.ID]badSpell{}
	}
	maps.DeleteFunc(d.packs, func(_ pack.ID, spell badSpell) bool { return now.Sub(spell.last) > doubtLife })
	spell, known := d.packs[id]
	if !known {
		spell.since = now
	}
	spell.last = now
	d.packs[id] = spell
	return now.Sub(spell.since) >= doubtFor
}

// clear notes that a chunk which had been bad has come right.
func (d *doubt) clear(id pack.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.packs, id)
}
