package cgroup

import (
	"io/fs"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// Opening a counter by its path costs several times what reading it does, and a host reads two of every sandbox
// each second or so. See journal/polling.md.

// polledFiles are the descriptors that a group keeps, by the file's name.
type polledFiles struct {
	mu   sync.Mutex
	open map[string]int // nil unless KeepOpen is in force
}

// KeepOpen makes CPUMicros and MemoryTotal cheap, for a descriptor each, until done is called. Calls must not overlap.
// It takes none while the process has half of those that it may.
func (c *Group) KeepOpen() (done func()) {
	p := &c.polled
	p.mu.Lock()
	defer p.mu.Unlock()
	p.open = map[string]int{}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		for _, fd := range p.open {
			closeAll(fd)
		}
		p.open = nil
	}
}

// poll is read for a short file that is worth keeping open.
func (c *Group) poll(controller, file string) (string, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.released {
		return "", fs.ErrNotExist
	}
	p := &c.polled
	p.mu.Lock()
	defer p.mu.Unlock()
	fd, kept := p.open[file]
	if !kept {
		var err error
		if fd, err = unix.Open(c.dirs[controller]+"/"+file, unix.O_RDONLY|unix.O_CLOEXEC, 0); err != nil {
			return "", err
		}
		if p.open != nil && isInLowerHalf(fd) {
			p.open[file] = fd
		} else {
			defer closeAll(fd)
		}
	}
	var buf [512]byte
	n, err := unix.Pread(fd, buf[:], 0) // from the start, the kernel makes the text afresh
	if err != nil {
		return "", err
	}
	return strings.TrimSpace(string(buf[:n])), nil
}

// isInLowerHalf tells of the whole table, as a new descriptor has the lowest number that is free.
func isInLowerHalf(fd int) bool {
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // cannot fail for this resource
	return uint64(fd) < files.Cur/2
}
