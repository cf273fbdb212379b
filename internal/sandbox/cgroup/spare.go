package cgroup

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"sync"
	"time"
)

// maxLeftover is how much kernel memory a spare group may still be charged. Its
// next jail is taken to use that much more.
const maxLeftover = 256 << 10

// maxSpares bounds the groups that wait for their charges to go.
const maxSpares = 512

// Once no jail has been made for spareLife, spares are removed, one in each trimEvery.
const spareLife, trimEvery = time.Minute, 100 * time.Millisecond

// Spares are the memory groups of closed jails, kept for new ones. The zero value is ready for use.
//
// Removing a memory group visits every superblock of the machine under the lock
// that all cgroup changes take. Each sandbox has several, so among thousands one
// removal stalls every fork for tens of milliseconds (journal/scale-kernel.md).
//
// On v1 a spare is only the group of the memory hierarchy. On v2 it is the whole
// group, with its settings put back and its counters subtracted.
type Spares struct {
	mu     sync.Mutex
	groups []*Group // oldest first, since the kernel frees namespaces late
	taken  time.Time
}

// Child returns a group beneath parent that is as good as new. All calls must name the same parent.
func (s *Spares) Child(parent *Group, name string) (*Group, error) {
	spare := s.take()
	switch {
	case spare == nil:
		return parent.Child(name)
	case spare.v2:
		spare.parent = parent
		spare.inherited = counters{cpuMicros: spare.CPUMicros(), refusedForks: spare.RefusedForks()}
		return spare, nil
	}
	group, err := parent.without("memory").Child(name)
	if err != nil {
		s.put(spare)
		return nil, err
	}
	group.dirs["memory"] = spare.dirs["memory"]
	return group, nil
}

// Release disposes of a group that holds no process. From then on it behaves as if it had been removed.
func (s *Spares) Release(group *Group) error {
	killed := group.OOMKills() > 0
	group.mu.Lock()
	group.released = true
	group.mu.Unlock()
	if killed { // that count cannot be reset
		return group.Remove()
	}
	spare, err := group.reset()
	if err != nil {
		return group.Remove()
	}
	s.put(spare)
	return nil
}

// v2Defaults has every setting that a Group changes, as it is in a new group. An idle group takes no weight, so order matters.
var v2Defaults = []struct{ file, value string }{
	{"cgroup.freeze", "0"},
	{"memory.max", "max"},
	{"memory.high", "max"},
	{"pids.max", "max"},
	{"cpu.idle", "0"},
	{"cpu.weight", "100"},
	{"cpu.max", "max 100000"},
}

// reset returns the part of c that can be used again, with the settings of a new group, and removes the rest.
func (c *Group) reset() (*Group, error) {
	if c.v2 {
		spare := unified(c.dirs["memory"])
		for _, setting := range v2Defaults {
			value, err := spare.read("memory", setting.file)
			if err == nil && value != setting.value {
				err = spare.write("memory", setting.file, setting.value)
			}
			if err != nil {
				return nil, err
			}
		}
		return spare, nil
	}
	rest := c.without("memory")
	if len(rest.distinct()) == len(c.distinct()) {
		return nil, errors.New("memory is mounted with another controller")
	}
	spare := &Group{dirs: map[string]string{"memory": c.dirs["memory"]}}
	// That the rest could be removed shows that no task is left.
	return spare, errors.Join(rest.Remove(), spare.write("memory", "memory.limit_in_bytes", "-1"))
}

func (c *Group) without(controller string) *Group {
	rest := &Group{v2: c.v2, dirs: maps.Clone(c.dirs)}
	delete(rest.dirs, controller)
	return rest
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
		case err == nil && memory.Private <= maxLeftover && (!spare.v2 || spare.Threads() == 0):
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
