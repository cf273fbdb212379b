package sandbox

import (
	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/panics"
)

// loseTo ends the sandbox after a panic in its work, which may have left its state half changed (rule 6).
// Each goroutine that works for one sandbox defers panics.Recover with it.
func (s *Sandbox) loseTo(cause error) {
	reason := api.Errorf(api.SandboxLost, "%v", cause)
	// Killing it takes locks that the panic may have left held, so we wait only until nothing is answered any more.
	go s.end(reason)
	<-s.life.Done()
}

// contain runs f. If that panics, it ends the sandbox and returns why.
func (s *Sandbox) contain(f func() error) (err error) {
	defer panics.Recover(func(cause error) {
		s.loseTo(cause)
		err = s.Err()
	})
	return f()
}
