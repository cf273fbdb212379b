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

// take waits for a turn for a sandbox.
func (t *turns) take(sandbox int) (giveBack func()) {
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
