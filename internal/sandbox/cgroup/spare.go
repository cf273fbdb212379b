package cgroup

import (
	"context"
	"errors"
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
// This is done on v1 only: on v2 the group also carries the last jail's CPU time.
type Spares struct {
	mu    sync.Mutex
	dirs  []string // oldest first, since the kernel frees namespaces late
	taken time.Time
}

// Child makes a group beneath parent, with a spare memory group if there is one.
func (s *Spares) Child(parent *Group, name string) (*Group, error) {
	spare := s.take()
	if spare == "" {
		return parent.Child(name)
	}
	group, err := parent.without("memory").Child(name)
	if err != nil {
		s.put(spare)
		return nil, err
	}
	group.dirs["memory"] = spare
	return group, nil
}

// Release disposes of a group that holds no process.
func (s *Spares) Release(group *Group) error {
	rest := group.without("memory")
	// Not on v2, nor where memory is mounted with another controller. And a count of kills cannot be reset.
	if len(rest.distinct()) == len(group.distinct()) || group.OOMKills() > 0 {
		return group.Remove()
	}
	// That these could be removed shows that no task is left.
	if err := errors.Join(rest.Remove(), group.write("memory", "memory.limit_in_bytes", "-1")); err != nil {
		return group.Remove()
	}
	s.put(group.dirs["memory"])
	return nil
}

func (c *Group) without(controller string) *Group {
	rest := &Group{v2: c.v2, dirs: maps.Clone(c.dirs)}
	delete(rest.dirs, controller)
	return rest
}

func (s *Spares) put(dir string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dirs = append(s.dirs, dir)
}

// take returns a directory, or "". One that is still charged for much goes to
// the back, and is removed if there are many such.
func (s *Spares) take() string {
	for range 4 {
		s.mu.Lock()
		if s.taken = time.Now(); len(s.dirs) == 0 {
			s.mu.Unlock()
			break
		}
		dir := s.dirs[0]
		s.dirs = s.dirs[1:]
		crowded := len(s.dirs) > maxSpares
		s.mu.Unlock()
		group := &Group{dirs: map[string]string{"memory": dir}}
		if memory, err := group.Memory(); err == nil && memory.Private <= maxLeftover {
			return dir
		}
		if !crowded {
			s.put(dir)
			continue
		}
		go func() { _ = group.Remove() }() // or else clearing the parent does
	}
	return ""
}

// Trim removes spares while nobody would be stalled by that.
func (s *Spares) Trim(ctx context.Context) {
	for delay := spareLife; ; {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return
		}
		var dir string
		s.mu.Lock()
		if delay = spareLife / 8; len(s.dirs) > 0 && time.Since(s.taken) > spareLife {
			dir, s.dirs, delay = s.dirs[0], s.dirs[1:], trimEvery
		}
		s.mu.Unlock()
		if dir != "" {
			_ = removeGroup(dir) // or else clearing the parent does
		}
	}
}
