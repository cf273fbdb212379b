package pager

// A Version is some pages of a process, at their addresses before any mremap, and a number that tells them from other
// processes' pages at those addresses. The pager only keeps these for its caller, and hands them on at a fork.
type Version struct {
	ID    uint64
	Pages []Range
}

// Versions returns those of a stopped process, which must not be changed, and a random number that no other process has yet.
func (s *Space) Versions() (versions []Version, own uint64) {
	s.group.mu.RLock()
	defer s.group.mu.RUnlock()
	return s.versions, s.ownVersion
}

// SetVersions replaces them.
func (s *Space) SetVersions(versions []Version) {
	s.group.mu.Lock()
	defer s.group.mu.Unlock()
	s.versions = versions
}
