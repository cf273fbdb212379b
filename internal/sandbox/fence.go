package sandbox

import (
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// takeOverTimeout keeps one jail from holding all the others frozen (rule 12). It outlasts a thaw that is under way.
const takeOverTimeout = 5 * time.Second

const (
	fenced   = "its host could not reach etcd"
	cutShort = ", and freezing it may have cut a system call short"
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
			giveUp := time.AfterFunc(takeOverTimeout, func() {
				s.commands.Harm(fenced + cutShort)
				frozen.Done()
			})
			thaw := r.jail.Fence()
			if r.fenced.Store(true); giveUp.Stop() {
				frozen.Done()
			}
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

// NoteCutOff says that the host has reached nobody since then. Sandboxes that talk with the outside are taken to have waited for that.
func (rt *Runtime) NoteCutOff(since time.Time) {
	outage := stall.Outage{Since: since, Cause: stall.Silence, Reason: "its host was cut off from the network"}
	for _, s := range rt.list() {
		r := s.current()
		if !s.services.Waiting() && (r == nil || r.jail.Network().Connections() == 0) {
			continue
		}
		if s.stalls.Await(outage, since, time.Now()); s.stalls.InterruptionSince(since) == "" {
			continue
		}
		sessions := []uint32{0}
		if r != nil {
			sessions = slices.Collect(maps.Values(r.threads()))
		}
		s.commands.MarkHeldUp(since, sessions)
	}
}

// hideFreeze runs each thaw of r's jail. What cannot be hidden of a fault interrupts, however short that was.
func (j *jobs) hideFreeze(r *run, thaw func()) {
	s := j.sandbox
	began := r.jail.FrozenAt()
	fault := s.stalls.FaultSince(began)
	if r.fenced.Swap(false) {
		fault = fenced
	}
	missed := func() {
		if fault != "" {
			s.commands.Harm(fault + cutShort)
		}
	}
	if s.stalls.InterruptionSince(began) == "" {
		r.processes.HideFreeze(thaw, missed, time.Time{})
		return
	}
	threads := r.threads() // while none can end
	rested := r.processes.HideFreeze(thaw, missed, began)
	maps.DeleteFunc(threads, func(thread int, _ uint32) bool { return rested[thread] })
	s.commands.MarkHeldUp(began, slices.Collect(maps.Values(threads)))
}
