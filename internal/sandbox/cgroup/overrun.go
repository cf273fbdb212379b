package cgroup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sys/unix"
)

// Overruns counts the times that the kernel has set out to kill at a ceiling's hard limit, or at one above it.
// A jail's own limit does not count. The count rises before the victim dies. It is safe for concurrent use.
type Overruns struct {
	mu    sync.Mutex
	event int // -1 on v2, where a ceiling has no hard limit
	count uint64
}

// AllowOverrun puts the hard limit of a ceiling that many bytes above it. On v1, Ceiling then returns the sum.
func (c *Group) AllowOverrun(bytes uint64) (*Overruns, error) {
	if c.v2 {
		return &Overruns{event: -1}, nil
	}
	control, err := unix.Open(c.dirs["memory"]+"/memory.oom_control", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open memory.oom_control: %w", err)
	}
	defer closeAll(control)
	event, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("make an eventfd: %w", err)
	}
	if err := errors.Join(c.write("memory", "cgroup.event_control", fmt.Sprint(event, control)),
		c.setNumber("memory", "memory.limit_in_bytes", c.Ceiling()+bytes)); err != nil {
		closeAll(event)
		return nil, err
	}
	return &Overruns{event: event}, nil
}

// Count returns how many there have been.
func (o *Overruns) Count() uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	var more [8]byte
	if _, err := unix.Read(o.event, more[:]); err == nil {
		o.count += binary.NativeEndian.Uint64(more[:])
	}
	return o.count
}

// Close stops counting.
func (o *Overruns) Close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	closeAll(o.event)
	o.event = -1
}
