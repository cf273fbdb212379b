package procstat

import "sync"

// A read of the real file waits while its process is in an exec, and takes a thread of ours meanwhile. One that the daemon
// answers may wait for the store. So there are only maxReaders at a time, of which one sandbox has maxOwnReaders.
const maxReaders, maxOwnReaders = 64, 4

// turns is safe for concurrent use.
type turns struct {
	all chan struct{}

	mu   sync.Mutex
	each map[int]*ownTurns // only while they are wanted
}

type ownTurns struct {
	taken  chan struct{}
	wanted int
}

func newTurns() *turns {
	return &turns{all: make(chan struct{}, maxReaders), each: map[int]*ownTurns{}}
}

// take waits for a turn for the sandbox that has a user of the host. Each has 65,536 ids of its own (package jail), and
// the few programs that run under the higher ids, which all share, count as one more sandbox.
func (t *turns) take(user uint32) (giveBack func()) {
	const ownIDs, firstShared = 1 << 16, 1 << 31
	sandbox := int(min(user, firstShared) / ownIDs)
	t.mu.Lock()
	own := t.each[sandbox]
	if own == nil {
		own = &ownTurns{taken: make(chan struct{}, maxOwnReaders)}
		t.each[sandbox] = own
	}
	own.wanted++
	t.mu.Unlock()
	own.taken <- struct{}{}
	t.all <- struct{}{}
	return func() {
		<-t.all
		<-own.taken
		t.mu.Lock()
		defer t.mu.Unlock()
		if own.wanted--; own.wanted == 0 {
			delete(t.each, sandbox)
		}
	}
}
