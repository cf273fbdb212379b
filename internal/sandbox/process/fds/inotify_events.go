package fds

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// An inotify queue can be neither peeked at nor written to. So capture reads the events, and both it and restore act
// them out again, on files of their own that are watched under the same numbers. Removing such a watch would add an
// event, unless the queue has overflowed. So the queue is first filled to overflowing, and the filling is read off last.

const (
	eventSize   = unix.SizeofInotifyEvent // without a name
	fillerWatch = math.MaxInt32 - 1
	// actions are the events that act can cause, beside the end of a watch.
	actions = unix.IN_ALL_EVENTS &^ unix.IN_DELETE_SELF
)

// parseEvents gives each event one kind, and puts the two halves of a rename side by side.
func parseEvents(raw []byte) (events []*Inotify_Event) {
	for len(raw) >= eventSize {
		watch, mask, cookie, end := int32(le.Uint32(raw)), le.Uint32(raw[4:]), le.Uint32(raw[8:]), eventSize+int(le.Uint32(raw[12:]))
		name := bytes.TrimRight(raw[eventSize:end], "\x00")
		for kinds := mask &^ unix.IN_ISDIR; kinds != 0; kinds &= kinds - 1 {
			e, at := &Inotify_Event{Watch: watch, Mask: kinds&-kinds | mask&unix.IN_ISDIR, Cookie: cookie, Name: name}, len(events)
			for i := len(events) - 1; e.is(unix.IN_MOVED_TO) && i >= max(0, len(events)-64); i-- {
				if events[i].Cookie == cookie {
					at = i + 1
				}
			}
			events = slices.Insert(events, at, e)
		}
		raw = raw[end:]
	}
	return slices.CompactFunc(events, func(a, b *Inotify_Event) bool { // as the kernel would
		return a.Watch == b.Watch && a.Mask == b.Mask && bytes.Equal(a.Name, b.Name)
	})
}

func (e *Inotify_Event) is(kinds uint32) bool { return e.GetMask()&kinds != 0 }

// valid keeps the daemon from acting anywhere but on its own files.
func (e *Inotify_Event) valid() bool {
	name := string(e.Name)
	return name != "." && name != ".." && !strings.Contains(name, "/") && e.is(actions|unix.IN_DELETE_SELF|unix.IN_IGNORED|unix.IN_Q_OVERFLOW)
}

// A stage is a directory in memory where events are acted out. The first failure is kept.
type stage struct {
	inotify int
	root    string
	watches map[int32]string // their files
	// directories are the watches that some event shows to be on one.
	directories map[int32]bool
	err         error
}

// queueEvents fills an empty queue, none of whose watches has the number of an event.
func queueEvents(inotify int, events []*Inotify_Event) error {
	text, err := os.ReadFile("/proc/sys/fs/inotify/max_queued_events")
	if err != nil {
		return err
	}
	capacity, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	root, err := mountTmpfs()
	if err != nil {
		return err
	}
	defer unix.Close(root)
	s := &stage{inotify: inotify, root: slotPath(root) + "/", watches: map[int32]string{}, directories: map[int32]bool{}}
	for _, e := range events {
		s.directories[e.Watch] = s.directories[e.Watch] || len(e.Name) > 0 || e.is(unix.IN_ISDIR)
	}
	// An overflow that the program is to see serves as ours. One is due anyway if the queue is full.
	before, after, overflows := events[:0], events, 1
	if i := slices.IndexFunc(events, func(e *Inotify_Event) bool { return e.is(unix.IN_Q_OVERFLOW) }); i >= 0 {
		before, after, overflows = events[:i], events[i+1:], 0
	} else if len(events) >= capacity {
		before, after, overflows = events, nil, 0
	}
	fillers := max(capacity-len(before), 0)
	s.fill(fillers)
	s.actAll(before)
	s.act(&Inotify_Event{Watch: fillerWatch, Mask: unix.IN_ATTRIB}, nil)
	if len(after) > 0 {
		room := min(len(after)+1, fillers)
		s.skip(room)
		s.actAll(after)
		fillers -= room
	}
	for watch := range s.watches {
		s.unwatch(watch)
	}
	s.skip(fillers + overflows)
	return s.err
}

func mountTmpfs() (int, error) {
	config, err := unix.Fsopen("tmpfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return -1, err
	}
	defer unix.Close(config)
	if err := unix.FsconfigCreate(config); err != nil {
		return -1, err
	}
	return unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, 0)
}

func (s *stage) check(err error) {
	if s.err == nil && err != nil {
		s.err = fmt.Errorf("queueing inotify events: %w", err)
	}
}

// fill alternates two kinds, as the kernel merges events that repeat.
func (s *stage) fill(count int) {
	fd, err := unix.Open(s.file(fillerWatch), unix.O_RDWR|unix.O_CLOEXEC, 0)
	if s.check(err); err != nil {
		return
	}
	defer unix.Close(fd)
	s.listen(s.file(fillerWatch), unix.IN_MODIFY|unix.IN_ACCESS)
	for i, one := 0, []byte{0}; i < count && s.err == nil; i++ {
		_, err := []func(int, []byte, int64) (int, error){unix.Pwrite, unix.Pread}[i%2](fd, one, 0)
		s.check(err)
	}
}

// skip reads off events without names.
func (s *stage) skip(count int) {
	if waiting, _ := ioctlInt(s.inotify, unix.TIOCINQ); waiting < count*eventSize {
		s.check(errors.New("the queue is shorter than this machine's should be"))
	} else if count > 0 {
		_, err := unix.Read(s.inotify, make([]byte, count*eventSize))
		s.check(err)
	}
}

// file returns the path of what is watched under a number.
func (s *stage) file(watch int32) string {
	if s.watches[watch] == "" {
		s.watches[watch] = s.root + temporaryName()
		s.make(s.watches[watch], s.directories[watch])
		_, err := ioctlValue(s.inotify, inotifySetNextWatch, int(watch))
		s.check(err)
		s.listen(s.watches[watch], 0)
	}
	return s.watches[watch]
}

func (s *stage) listen(path string, kinds uint32) {
	_, err := unix.InotifyAddWatch(s.inotify, path, kinds|unix.IN_UNMOUNT) // it must have some
	s.check(err)
}

func (s *stage) unwatch(watch int32) {
	_, err := unix.InotifyRmWatch(s.inotify, uint32(watch))
	s.check(err)
	delete(s.watches, watch)
}

func (s *stage) make(path string, directory bool) {
	if directory {
		s.check(unix.Mkdir(path, 0o700))
	} else {
		s.check(unix.Mknod(path, unix.S_IFREG|0o600, 0))
	}
}

func (s *stage) actAll(events []*Inotify_Event) {
	for i := 0; i < len(events) && s.err == nil; i++ {
		e, next := events[i], (*Inotify_Event)(nil)
		if i+1 < len(events) {
			next = events[i+1]
		}
		switch {
		case e.is(unix.IN_IGNORED):
			s.file(e.Watch)
			s.unwatch(e.Watch)
		case e.is(unix.IN_DELETE_SELF): // which brings the next with it
			s.listen(s.file(e.Watch), unix.IN_DELETE_SELF)
			s.check(os.Remove(s.file(e.Watch)))
			if delete(s.watches, e.Watch); next.is(unix.IN_IGNORED) && next.Watch == e.Watch {
				i++
			}
		case e.is(unix.IN_MOVED_FROM) && next.is(unix.IN_MOVED_TO) && next.Cookie == e.Cookie:
			s.act(e, next)
			i++
		default:
			s.act(e, nil)
		}
	}
}

// act causes one event, or both of a rename, and leaves the stage as it was.
func (s *stage) act(e, to *Inotify_Event) {
	watched, aside := s.file(e.Watch), s.root+"aside"
	path, other, directory := watched, watched, e.is(unix.IN_ISDIR)
	if len(e.Name) > 0 {
		path += "/" + string(e.Name)
	}
	if to != nil {
		other = s.file(to.Watch)
		aside = other + "/" + string(to.Name)
	}
	if e.is(unix.IN_MOVED_TO) {
		path, aside = aside, path
	}
	if path != watched && !e.is(unix.IN_CREATE) {
		s.make(path, directory)
	}
	for _, file := range []string{watched, other} {
		s.listen(file, (e.Mask|to.GetMask())&actions)
	}
	if s.err != nil {
		return
	}
	switch kept := (unix.Timespec{Nsec: unix.UTIME_OMIT}); e.Mask & actions {
	case unix.IN_ACCESS:
		s.check(unix.UtimesNano(path, []unix.Timespec{{}, kept}))
	case unix.IN_MODIFY:
		s.check(unix.UtimesNano(path, []unix.Timespec{kept, {}}))
	case unix.IN_ATTRIB:
		s.check(unix.Chmod(path, 0o700))
	case unix.IN_OPEN, unix.IN_CLOSE_NOWRITE:
		s.check(openAndClose(path, unix.O_RDONLY))
	case unix.IN_CLOSE_WRITE:
		s.check(openAndClose(path, unix.O_WRONLY))
	case unix.IN_CREATE:
		s.make(path, directory)
	case unix.IN_DELETE:
		s.check(os.Remove(path))
	case unix.IN_MOVE_SELF:
		s.watches[e.Watch] = s.root + temporaryName()
		s.check(unix.Rename(watched, s.watches[e.Watch]))
		s.listen(s.watches[e.Watch], 0)
		return
	default:
		s.check(unix.Rename(path, aside))
		path = aside
	}
	for _, file := range []string{watched, other} {
		s.listen(file, 0)
	}
	if path != watched && !e.is(unix.IN_DELETE) {
		s.check(os.Remove(path))
	}
}

func openAndClose(path string, flags int) error {
	// A child of ours would keep it open until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	fd, err := unix.Open(path, flags|unix.O_CLOEXEC, 0)
	return cmp.Or(err, unix.Close(fd))
}
