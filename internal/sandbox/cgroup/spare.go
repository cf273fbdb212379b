package cgroup

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"time"
)

// maxLeftover is how much kernel memory a spare group may still be charged. Its
// next jail is taken to use that much more.
const maxLeftover = 256 << 10

// A spare that is still charged largeLeftover after settleTime, when its mounts have gone, is reclaimed even if memory
// is not short. Smaller ones are not worth the page cache that others would lose, and nor is one that has more of that than of names:
// it has read the files that its relatives will want. See journal/real-tasks.md.
const largeLeftover, settleTime = 8 << 20, time.Second

// maxSpares bounds the groups that wait for their charges to go.
const maxSpares = 512

// Once no jail has been made for spareLife, spares are removed, one in each trimEvery.
const spareLife, trimEvery = time.Minute, 100 * time.Millisecond

// Spares are the groups of closed jails, kept for new ones, with their settings put back and their counters
// subtracted. The zero value is ready for use.
//
// Removing a memory group visits every superblock of the machine under the lock
// that all cgroup changes take. Each sandbox has several, so among thousands one
// removal stalls every fork for tens of milliseconds (journal/scale-kernel.md).
// Making and removing the four other groups of v1 takes a millisecond of CPU (journal/start-cost.md).
type Spares struct {
	mu     sync.Mutex
	groups []*Group // oldest first, since the kernel frees namespaces late
	taken  time.Time
}

// Child returns a group beneath parent that is as good as new. All calls must name the same parent.
func (s *Spares) Child(parent *Group, name string) (*Group, error) {
	spare := s.take()
	if spare == nil {
		return parent.Child(name)
	}
	spare.parent = parent
	spare.inherited = counters{cpu: spare.CPUTime(), refusedForks: spare.RefusedForks()}
	return spare, nil
}

// Release disposes of a group that holds no process. From then on it behaves as if it had been removed.
func (s *Spares) Release(group *Group) error {
	killed := group.OOMKills() > 0
	group.mu.Lock()
	group.released = true
	group.mu.Unlock()
	group.closeFiles()
	if killed { // that count cannot be reset
		return group.Remove()
	}
	spare, err := group.reset()
	if err != nil {
		return group.Remove()
	}
	s.put(spare)
	if spare.Names() > largeLeftover {
		time.AfterFunc(settleTime, func() {
			memory, _ := spare.Memory() // a group that has gone has no names either
			spare.reclaimLeftover(max(largeLeftover, memory.Total-memory.Private))
		})
	}
	return nil
}

// A setting is what a controller's file holds in a new group.
type setting struct{ controller, file, value string }

// These have every setting that a Group changes. An idle group takes no weight, so order matters.
var (
	v1Defaults = []setting{
		{"freezer", "freezer.state", "THAWED"},
		{"memory", "memory.limit_in_bytes", "-1"},
		{"pids", "pids.max", "max"},
		{"cpu", "cpu.idle", "0"},
		{"cpu", "cpu.shares", "1024"},
		{"cpu", "cpu.cfs_quota_us", "-1"},
	}
	v2Defaults = []setting{
		{"freezer", "cgroup.freeze", "0"},
		{"memory", "memory.max", "max"},
		{"memory", "memory.high", "max"},
		{"pids", "pids.max", "max"},
		{"cpu", "cpu.idle", "0"},
		{"cpu", "cpu.weight", "100"},
		{"cpu", "cpu.max", "max 100000"},
	}
)

// reset returns another Group for c's directories, with the settings of a new one.
func (c *Group) reset() (*Group, error) {
	spare, defaults := &Group{v2: c.v2, dirs: c.dirs}, v1Defaults
	if c.v2 {
		defaults = v2Defaults
	}
	for _, s := range defaults {
		// Some writes take a lock of the whole machine even if they change nothing.
		value, err := spare.read(s.controller, s.file)
		if err == nil && value != s.value {
			err = spare.write(s.controller, s.file, s.value)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // a kernel may lack a setting
			return nil, err
		}
	}
	return spare, nil
}

func (s *Spares) put(spare *Group) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.groups = append(s.groups, spare)
}

// take returns a spare, or nil. One that is still charged for much goes to
// the back, and is removed if there are many such.
func (s *Spares) take() *Group {
	for range 4 {
		s.mu.Lock()
		s.taken = time.Now()
		if len(s.groups) == 0 {
			s.mu.Unlock()
			break
		}
		spare := s.groups[0]
		s.groups = s.groups[1:]
		tooMany := len(s.groups) > maxSpares
		s.mu.Unlock()

		memory, err := spare.Memory()
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case err == nil && memory.Private <= maxLeftover && spare.Threads() == 0:
			return spare
		case tooMany:
			go func() { _ = spare.Remove() }() // or else clearing the parent does
		default:
			s.put(spare)
		}
	}
	return nil
}

// Trim removes spares while nobody would be stalled by that.
func (s *Spares) Trim(ctx context.Context) {
	for delay := spareLife; ; {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return
		}
		var spare *Group
		delay = spareLife / 8
		s.mu.Lock()
		if len(s.groups) > 0 && time.Since(s.taken) > spareLife {
			spare = s.groups[0]
			s.groups = s.groups[1:]
			delay = trimEvery
		}
		s.mu.Unlock()
		if spare != nil {
			_ = spare.Remove() // or else clearing the parent does
		}
	}
}
