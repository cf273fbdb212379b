package pack

import "sync"

// A lead is how far scratch packs are ahead of the disk. It is an upper bound, as it does not hear of what the kernel writes out.
type lead struct {
	// most is zero if there is no limit, and then nothing is counted.
	most int

	mu    sync.Mutex
	packs map[ID]int
	total int
}

// LimitLead has every writer keep pace while packs are that far ahead of the disk. Call it before any NewWriter.
// It suits a disk that others must sync. Elsewhere the packs of a save are best gone before they are ever written.
func (s *Scratch) LimitLead(bytes int) { s.lead.most, s.lead.packs = bytes, map[ID]int{} }

func (l *lead) add(id ID, bytes int) {
	if l.most > 0 {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.packs[id] += bytes
		l.total += bytes
	}
}

// forget is for a pack that has been written out or removed.
func (l *lead) forget(id ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.total -= l.packs[id]
	delete(l.packs, id)
}

func (l *lead) isSpent() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.total > l.most
}
