package lazyfs

import (
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// A watch ends with the last overlay that has its file bare. An overlay is known by its device number. The kernel gives that
// to another once it is free, so the client says when it closed one, and a later copy is not that one's.

// overlays has the time of each one's latest copy.
type overlays map[uint64]int64

// ClosedOverlay is on the wire.
type ClosedOverlay struct {
	Device uint64
	At     int64
}

// monotonicNow is the same for the server and the client.
func monotonicNow() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // it cannot fail
	return now.Nano()
}

// deviceOf sends no request to any server. It returns zero if it fails.
func deviceOf(dir int, path string) uint64 {
	var st unix.Statx_t
	if unix.Statx(dir, path, unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &st) != nil {
		return 0
	}
	return unix.Mkdev(st.Dev_major, st.Dev_minor)
}

// overlayOf returns the device of a thread's root. That of the client's own threads is never closed, and nor is zero.
func (s *server) overlayOf(thread uint32) uint64 {
	device := deviceOf(unix.AT_FDCWD, "/proc/"+strconv.Itoa(int(thread))+"/root")
	if _, told := s.toldOverlays.LoadOrStore(device, nil); !told && device != 0 {
		s.upcalls <- Upcall{Overlay: device}
	}
	return device
}

// CloseOverlay takes the mount of one that nothing will use again, before that is released. It does not wait.
func (c *Client) CloseOverlay(mount int) {
	closed := ClosedOverlay{deviceOf(mount, ""), monotonicNow()}
	if _, watching := c.watchingFor.LoadAndDelete(closed.Device); watching {
		go func() { _ = c.rpc.Call("Control.CloseOverlay", closed, &struct{}{}) }() // fails only if the server is gone
	}
}

func (c *controller) CloseOverlay(closed ClosedOverlay, _ *struct{}) error {
	c.toldOverlays.Delete(closed.Device)
	for _, fs := range c.volumes {
		fs.unwatch(closed)
	}
	return nil
}

// unwatch tells the kernel nothing: it asks once more, and may keep that answer.
func (fs *filesystem) unwatch(closed ClosedOverlay) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.bare = slices.DeleteFunc(fs.bare, func(id uint64) bool {
		have := fs.watched[id]
		if copied, has := have[closed.Device]; has && copied <= closed.At {
			delete(have, closed.Device)
		}
		if len(have) == 0 {
			delete(fs.watched, id)
		}
		return len(have) == 0
	})
}
