package sandbox

import (
	"runtime"
	"sync"

	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// TakeOverFreeze is for a Ceiling that has been frozen, and stays so until this returns. Its thaw would cut system calls
// short, so each sandbox is frozen by itself too. Once the Ceiling is thawed, release lets them go so that they cannot tell.
func (rt *Runtime) TakeOverFreeze() (release func()) {
	// Hiding a freeze has time limits, which hundreds at once would pass.
	thawing := make(chan struct{}, max(8, 2*runtime.NumCPU()))
	thawed := make(chan struct{})
	var frozen, released sync.WaitGroup
	for _, s := range rt.list() {
		r := s.current()
		if r == nil {
			continue
		}
		frozen.Add(1)
		released.Go(func() {
			thaw := r.jail.Fence()
			r.fenced.Store(true)
			frozen.Done()
			<-thawed
			defer s.stalls.Begin(stall.Fence, "its host could not reach etcd, and froze its sandboxes")()
			thawing <- struct{}{}
			thaw()
			<-thawing
		})
	}
	frozen.Wait()
	return func() {
		close(thawed)
		released.Wait()
	}
}

// hideFreeze runs each thaw of r's jail. What cannot be hidden of a fence is a fault, however short that was.
func (s *Sandbox) hideFreeze(r *run, thaw func()) {
	fenced := r.fenced.Swap(false)
	r.processes.HideFreeze(thaw, func() {
		if fenced {
			const reason = "its host could not reach etcd, and freezing it may have cut a system call short"
			s.stalls.Interrupt(reason)
			s.stalls.InterruptNext(reason)
		}
	})
}
