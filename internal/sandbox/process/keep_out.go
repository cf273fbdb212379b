package process

import "context"

// KeepOut waits for any work on the sandbox's threads, such as a copy-up, and lets no more begin until admit.
func (s *Sandbox) KeepOut(ctx context.Context) (admit func(), err error) {
	if err := s.gate.enter(ctx); err != nil {
		return nil, err
	}
	return func() { s.gate.leave(func() {}) }, nil
}
