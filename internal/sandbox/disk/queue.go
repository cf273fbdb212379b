package disk

import (
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// The host's disk serves requests in the order of their arrival, and is no faster for having many. A loop device
// passes on up to 160 MiB at once, so behind one heavy writer every other read and sync would wait for a tenth of
// a second. See journal/hogs.md.
var shortQueue = map[string]string{"nr_requests": "4", "max_sectors_kb": "256"}

// heavyAbove is how much a disk writes out before its queue is shortened. That takes too long to do for each fork.
const heavyAbove = 64 << 20

// A queue is a loop device's. Its settings outlast our use of the device, so we put them back.
type queue struct {
	heavy atomic.Bool
	mu    sync.Mutex        // held from when it is heavy until it is short
	was   map[string][]byte // by path
}

// Pace keeps a disk that has written much from crowding the host's. Call it now and then. It does not wait.
func (d *Disk) Pace() {
	d.mu.RLock()
	defer d.mu.RUnlock()
	u := d.upper
	if u != nil && !u.queue.heavy.Load() && u.taken() > heavyAbove && !u.queue.heavy.Swap(true) {
		u.queue.mu.Lock()
		go u.queue.shortenAndUnlock(u.device, u.served != nil)
	}
}

// shortenAndUnlock is only advice, so its failures go unreported.
func (q *queue) shortenAndUnlock(device string, served bool) {
	defer q.mu.Unlock()
	q.was = map[string][]byte{}
	for knob, value := range shortQueue {
		if served && knob == "nr_requests" { // reads that wait for the store would take them all, and so stop write-back
			continue
		}
		path := "/sys/block/" + device + "/queue/" + knob
		if was, err := os.ReadFile(path); err == nil && os.WriteFile(path, []byte(value), 0) == nil {
			q.was[path] = was
		}
	}
}

func (q *queue) restore() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for path, was := range q.was {
		_ = os.WriteFile(path, was, 0) // the next user that needs a long queue looks at it
	}
}

// dropLeftQueue is for a served image's device. Its last user may have died while its queue was short, and the image server
// could then never see enough reads waiting to call it crowded. Like shortening, it fails only where /sys is read-only.
func dropLeftQueue(device string) {
	const usual = "128"
	path := "/sys/block/" + device + "/queue/nr_requests"
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer closeFD(fd)
	var now [8]byte
	if n, err := unix.Read(fd, now[:]); err == nil && string(now[:n]) == shortQueue["nr_requests"]+"\n" {
		_ = os.WriteFile(path, []byte(usual), 0)
	}
}
