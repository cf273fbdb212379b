package fds

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

const inotifySetNextWatch = 0x40044900 // INOTIFY_IOC_SETNEXTWD

func (c *Capture) captureInotify(d *description) error {
	d.file.Kind = &File_Inotify{&Inotify{}}
	return d.borrow(func(fd int) error {
		// The queue can be neither peeked at nor written to.
		size, err := ioctlInt(fd, unix.TIOCINQ)
		if size > 0 {
			return notNow("inotify events that have not been read")
		}
		c.inotifies = append(c.inotifies, d)
		return err
	})
}

// dropOwnEvents empties the queues again. With the sandbox stopped, all that can be in them is our own opening and
// reading of its files.
func (c *Capture) dropOwnEvents() {
	for _, d := range c.inotifies {
		_ = d.borrow(func(fd int) error { // fails only if the process has been killed
			drain(fd)
			return nil
		})
	}
	c.inotifies = nil
}

// A watched is the file that an inotify watch is on. Inode numbers repeat between an overlay's layers, so it
// takes the handle to be sure.
type watched struct {
	watch  *Inotify_Watch
	handle string
}

// linkWatches finds a path for every inotify watch. The kernel shows none, and an overlay cannot open a file by
// its handle.
func (c *Capture) linkWatches() error {
	missing := map[uint64][]watched{}
	for _, d := range c.all {
		inotify := d.file.GetInotify()
		if inotify == nil {
			continue
		}
		for line := range strings.Lines(string(d.info)) {
			var watch Inotify_Watch
			var ino, dev uint64
			if _, err := fmt.Sscanf(line, "inotify wd:%x ino:%x sdev:%x mask:%x", &watch.Number, &ino, &dev, &watch.Mask); err != nil {
				continue
			}
			_, handle, _ := strings.Cut(strings.TrimSpace(line), "f_handle:")
			inotify.Watches = append(inotify.Watches, &watch)
			if watch.File = c.openAs(ino, handle); watch.File == 0 {
				missing[ino] = append(missing[ino], watched{&watch, handle})
			}
		}
	}
	if len(missing) == 0 {
		return nil
	}
	err := c.search("", func(path string, st *unix.Stat_t) bool {
		if missing[st.Ino] == nil {
			return false
		}
		fd, err := c.openInside(path, unix.O_PATH)
		if err != nil {
			return false
		}
		defer unix.Close(fd)
		missing[st.Ino] = slices.DeleteFunc(missing[st.Ino], func(w watched) bool {
			if hasHandle(fd, w.handle) {
				w.watch.Path = []byte(path)
			}
			return w.watch.Path != nil
		})
		if len(missing[st.Ino]) == 0 {
			delete(missing, st.Ino)
		}
		return len(missing) == 0
	})
	if err == nil && len(missing) > 0 {
		return refuse("an inotify watch on a file that is neither open nor on the sandbox's disk")
	}
	return err
}

func hasHandle(fd int, want string) bool {
	const identifyOnly = 0x200 // AT_HANDLE_FID
	handle, _, err := unix.NameToHandleAt(fd, "", unix.AT_EMPTY_PATH|identifyOnly)
	return err == nil && hex.EncodeToString(handle.Bytes()) == want
}

// openAs returns a description of a watched file, or zero.
func (c *Capture) openAs(ino uint64, handle string) ID {
	for _, d := range c.byInode[ino] {
		fd, err := unix.Open(d.path(), unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			continue
		}
		same := hasHandle(fd, handle)
		unix.Close(fd)
		if same {
			return d.id
		}
	}
	return 0
}

// addWatches comes last in Open, so that the watches do not see the restore itself.
func (r *Restorer) addWatches() {
	for slot, file := range r.files {
		for _, watch := range file.GetInotify().GetWatches() {
			r.in(1)
			path, mask := string(watch.Path), watch.Mask|unix.IN_DONT_FOLLOW
			if watch.File != 0 {
				path, mask = slotPath(r.FD(watch.File)), watch.Mask
			}
			r.call(unix.SYS_IOCTL, slot, inotifySetNextWatch, watch.Number)
			r.call(unix.SYS_INOTIFY_ADD_WATCH, slot, path, mask).Label("watching " + path)
		}
		// Leave the next number above all that are in use.
		next := int32(0)
		for _, watch := range file.GetInotify().GetWatches() {
			next = max(next, watch.Number+1)
		}
		if next > 0 {
			r.call(unix.SYS_IOCTL, slot, inotifySetNextWatch, next)
		}
	}
}
