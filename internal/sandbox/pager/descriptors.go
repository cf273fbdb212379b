package pager

import (
	"time"

	"golang.org/x/sys/unix"
)

// Each Space has one of the daemon's descriptors, and a program makes one with each fork (rule 11).
const (
	// Forks may take one part in descriptorShare. The rest is for commands, and for pauses and their trials.
	descriptorShare = 4
	// freeSpaces is how many a sandbox may have whatever others take, as its admission has allowed for them.
	freeSpaces     = 4
	descriptorPoll = 20 * time.Millisecond
)

func mostSpaces() int64 {
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // cannot fail for this resource
	return int64(files.Cur / descriptorShare)
}

// OnShortage names a function to call for each second in which a process is held for want of descriptors.
// It must be named before any Space is attached.
func (g *Group) OnShortage(f func() (done func())) { g.onShortage = f }

// awaitDescriptors holds a process that has just forked until the host has room for another child, as its next fork could not be
// told from a fault. It gives way to a stop, for which no thread may be left waiting.
func (s *Space) awaitDescriptors() {
	g := s.group
	done := func() {}
	defer func() { done() }()
	for told := time.Now(); s.forked && g.stopping.Load() == 0; time.Sleep(descriptorPoll) {
		if g.pager.spaces.Load() <= g.pager.mostSpaces || g.Spaces() <= freeSpaces || s.interrupted.Load() {
			s.forked = false
			return
		}
		if time.Since(told) >= time.Second && g.onShortage != nil {
			done()
			told, done = time.Now(), g.onShortage()
		}
	}
}
