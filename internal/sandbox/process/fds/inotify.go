package fds

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

const inotifySetNextWatch = 0x40044900 // INOTIFY_IOC_SETNEXTWD

type inotify struct {
	*Inotify
	*description
	unread int // the size of the program's events, until they are taken
	// ended are the watches on files that were removed, and that only a program's use of them keeps alive.
	ended []*Inotify_Watch
}

// measureEvents tells the programs' events from those that our own opening and reading of files will add.
func (c *Capture) measureEvents() error {
	for _, d := range c.all {
		if strings.Contains(string(d.info), "\ninotify wd:") {
			if err := c.captureInotify(d); err != nil {
				return d.blame(err)
			}
		}
	}
	return nil
}

func (c *Capture) captureInotify(d *description) error {
	if d.file.Kind != nil {
		return nil // it has been measured
	}
	return d.borrow(func(fd int) error {
		unread, err := ioctlInt(fd, unix.TIOCINQ)
		if err := cmp.Or(err, c.spend(4*unread)); err != nil {
			return err
		}
		n := &inotify{Inotify: &Inotify{}, description: d, unread: unread}
		d.file.Kind, c.inotifies = &File_Inotify{n.Inotify}, append(c.inotifies, n)
		return nil
	})
}

func (n *inotify) hasOurEvents() (grown bool) {
	_ = n.borrow(func(fd int) error { // fails only if the process has been killed
		size, _ := ioctlInt(fd, unix.TIOCINQ)
		grown = n.unread > 0 && size > n.unread
		return nil
	})
	return grown
}

// takeEvents must follow linkWatches, without whose paths they could not be put back.
func (c *Capture) takeEvents() error {
	for _, n := range c.inotifies {
		if n.unread > 0 {
			raw := make([]byte, n.unread)
			if err := n.borrow(func(fd int) error { _, err := unix.Read(fd, raw); return err }); err != nil {
				return n.blame(err)
			}
			n.Events, n.unread = parseEvents(raw), 0
		}
		// Such a watch could not be made again. It reports its end now, in this sandbox too.
		for _, watch := range n.ended {
			if watch.Mask&unix.IN_DELETE_SELF != 0 {
				n.Events = append(n.Events, &Inotify_Event{Watch: watch.Number, Mask: unix.IN_DELETE_SELF})
			}
			n.Events = append(n.Events, &Inotify_Event{Watch: watch.Number, Mask: unix.IN_IGNORED})
			// That fails only if our own event has ended a one-shot, or the process has been killed.
			_ = n.borrow(func(fd int) error { _, err := unix.InotifyRmWatch(fd, uint32(watch.Number)); return err })
		}
		n.ended = nil
	}
	return nil
}

// restoreEvents leaves each queue with the program's events, and none of ours.
func (c *Capture) restoreEvents() (err error) {
	if slices.ContainsFunc(c.inotifies, (*inotify).hasOurEvents) { // the capture has failed before taking any
		ctx, cancel := context.WithTimeout(context.WithoutCancel(c.ctx), patience)
		defer cancel()
		if c.ctx = ctx; c.linkWatches() == nil {
			err = c.takeEvents()
		}
	}
	for _, n := range c.inotifies {
		if n.unread > 0 {
			continue
		}
		err = errors.Join(err, n.borrow(func(fd int) error {
			named := map[int32]bool{}
			for _, e := range n.Events {
				named[e.Watch] = true
			}
			var lent []*Inotify_Watch
			for _, watch := range n.Watches {
				if named[watch.Number] {
					_, _ = unix.InotifyRmWatch(fd, uint32(watch.Number)) // or our own event has ended a one-shot
					lent = append(lent, watch)
				}
			}
			if drain(fd); len(n.Events) == 0 {
				return nil
			}
			err := queueEvents(fd, n.Events)
			for _, watch := range lent {
				err = errors.Join(err, c.watchAgain(fd, watch))
			}
			_, _ = ioctlValue(fd, inotifySetNextWatch, int(n.nextWatch())) // it has just worked
			return err
		}))
	}
	c.inotifies = nil
	return err
}

func (c *Capture) watchAgain(inotify int, watch *Inotify_Watch) (err error) {
	var fd int
	if watch.File != 0 {
		fd, err = unix.Open(c.all[watch.File-1].path(), unix.O_PATH|unix.O_CLOEXEC, 0)
	} else {
		fd, err = c.openInside(string(watch.Path), unix.O_PATH)
	}
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	if _, err = ioctlValue(inotify, inotifySetNextWatch, int(watch.Number)); err == nil {
		_, err = unix.InotifyAddWatch(inotify, slotPath(fd), watch.Mask)
	}
	return err
}

// nextWatch is a number above all that the program may know of.
func (n *Inotify) nextWatch() (next int32) {
	for _, watch := range n.GetWatches() {
		next = max(next, watch.Number+1)
	}
	for _, event := range n.GetEvents() {
		next = max(next, event.Watch+1)
	}
	return next
}

// A watched is the file that an inotify watch is on. Inode numbers repeat between an overlay's layers, so it
// takes the handle to be sure.
type watched struct {
	by     *inotify
	watch  *Inotify_Watch
	handle string
	device uint64
}

// linkWatches finds a path for every inotify watch. The kernel shows none, and an overlay cannot open a file by
// its handle.
func (c *Capture) linkWatches() error {
	missing := map[uint64][]watched{}
	for _, inotify := range c.inotifies {
		inotify.Watches, inotify.ended = nil, nil
		for line := range strings.Lines(string(inotify.info)) {
			var watch Inotify_Watch
			var ino, dev uint64
			if _, err := fmt.Sscanf(line, "inotify wd:%x ino:%x sdev:%x mask:%x", &watch.Number, &ino, &dev, &watch.Mask); err != nil {
				continue
			}
			_, handle, _ := strings.Cut(strings.TrimSpace(line), "f_handle:")
			inotify.Watches = append(inotify.Watches, &watch)
			w := watched{inotify, &watch, handle, unix.Mkdev(uint32(dev>>20), uint32(dev&(1<<20-1)))}
			if watch.File = c.openAs(ino, w); watch.File == 0 {
				missing[ino] = append(missing[ino], w)
			}
		}
	}
	if len(missing) == 0 {
		return nil
	}
	match := func(path string, st *unix.Stat_t) bool {
		if missing[st.Ino] == nil {
			return false
		}
		fd, err := c.openInside(path, unix.O_PATH)
		if err != nil {
			return false
		}
		defer unix.Close(fd)
		missing[st.Ino] = slices.DeleteFunc(missing[st.Ino], func(w watched) bool {
			if hasHandle(fd, w.handle) && (!strings.HasPrefix(path+"/", "/sys/") || w.isOn(fd)) {
				w.watch.Path = []byte(path)
			}
			return w.watch.Path != nil
		})
		if len(missing[st.Ino]) == 0 {
			delete(missing, st.Ino)
		}
		return len(missing) == 0
	}
	if err := c.search("", match); err != nil || len(missing) == 0 {
		return err
	}
	// A search passes over the few files of /sys.
	if st, err := c.statInside("/sys"); err == nil {
		match("/sys", &st)
	}
	for queue := []string{"/sys"}; len(queue) > 0 && len(missing) > 0; queue = queue[1:] {
		below, _ := c.searchDirectory(queue[0], func(path string, st *unix.Stat_t) bool {
			if st.Mode&unix.S_IFMT != unix.S_IFLNK {
				return match(path, st)
			}
			// Some of the cgroup's files are links into a directory that lists nothing.
			link, _ := tracee.Readlink(c.sandbox.InitPID, "root"+path) // /sys is ours, and does not change
			target := filepath.Join(parent(path), link)
			linked, err := c.statInside(target)
			return match(path, st) || err == nil && match(target, &linked)
		})
		queue = append(queue, below...)
	}
	root, err := c.statInside("/")
	if err := cmp.Or(err, c.ctx.Err()); err != nil {
		return err
	}
	for _, watches := range missing {
		for _, w := range watches {
			if w.device != root.Dev || c.unsearched {
				return w.by.blame(refuse("an inotify watch on a file that is neither open nor on the sandbox's disk"))
			}
			w.by.Watches = slices.DeleteFunc(w.by.Watches, func(watch *Inotify_Watch) bool { return watch == w.watch })
			w.by.ended = append(w.by.ended, w.watch)
		}
	}
	return nil
}

// isOn asks the program's own inotify, as handles repeat in the overlay that is /sys. The request changes no watch that exists.
// One that it makes is taken back, and restoreEvents drops the report of that.
func (w watched) isOn(file int) (is bool) {
	_ = w.by.borrow(func(fd int) error { // fails only if the process has been killed
		number, err := unix.InotifyAddWatch(fd, slotPath(file), unix.IN_MASK_ADD|unix.IN_UNMOUNT)
		is = err == nil && int32(number) == w.watch.Number
		if err == nil && !strings.Contains(string(w.by.info), fmt.Sprintf("inotify wd:%x ", number)) {
			_, _ = unix.InotifyRmWatch(fd, uint32(number))
			_, _ = ioctlValue(fd, inotifySetNextWatch, number)
		}
		return nil
	})
	return is
}

func hasHandle(fd int, want string) bool {
	const identifyOnly = 0x200 // AT_HANDLE_FID
	handle, _, err := unix.NameToHandleAt(fd, "", unix.AT_EMPTY_PATH|identifyOnly)
	return err == nil && hex.EncodeToString(handle.Bytes()) == want
}

// openAs returns a description of a watched file, or zero. On another file system, number and handle can both be the same.
func (c *Capture) openAs(ino uint64, w watched) ID {
	for _, d := range c.byInode[ino] {
		fd, err := unix.Open(d.path(), unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			continue
		}
		var st unix.Stat_t
		same := hasHandle(fd, w.handle) && unix.Fstat(fd, &st) == nil && (st.Dev == w.device || w.isOn(fd))
		unix.Close(fd)
		if same {
			return d.id
		}
	}
	return 0
}

// addWatches comes late, so that the watches do not see the restore itself, not even close the files that it has mapped.
func (r *Restorer) addWatches() {
	if !slices.ContainsFunc(r.state.Files, func(f *File) bool { return f.GetInotify() != nil }) {
		return
	}
	r.in(1)
	for slot, file := range r.files {
		if file.Mapped {
			r.call(unix.SYS_CLOSE, slot).MayFail() // a System V segment has none
		}
	}
	for slot, file := range r.files {
		if events := file.GetInotify().GetEvents(); len(events) > 0 {
			r.borrow(slot, func(fd int) error { return queueEvents(fd, events) })
		}
		for _, watch := range file.GetInotify().GetWatches() {
			path, mask := string(watch.Path), watch.Mask|unix.IN_DONT_FOLLOW
			if watch.File != 0 {
				path, mask = slotPath(r.FD(watch.File)), watch.Mask
			}
			r.call(unix.SYS_IOCTL, slot, inotifySetNextWatch, watch.Number)
			r.call(unix.SYS_INOTIFY_ADD_WATCH, slot, path, mask).Label("watching " + path)
		}
		if next := file.GetInotify().nextWatch(); next > 0 {
			r.call(unix.SYS_IOCTL, slot, inotifySetNextWatch, next)
		}
	}
}
