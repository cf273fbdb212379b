package fds

import (
	"bytes"
	"maps"
	"math"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// mostToldEach is the length of a queue on a stock machine, and mostTold bounds the events for all queues. The rest overflow.
const mostToldEach, mostTold = 16 << 10, 64 << 10

// Watchers queues inotify events in saved States, for files that are changed beneath them. The zero value has none.
type Watchers struct {
	byPath map[string][]*watcher
	above  map[string]bool // the paths that lead to those
	queues []*watchQueue
	count  int
}

type watcher struct {
	*Inotify_Watch
	queue *watchQueue
}

type watchQueue struct {
	*Inotify
	// told has the events for each change, parents first.
	told       [][]*Inotify_Event
	count      int
	overflowed bool
	ended      map[int32]bool
}

// Add takes in the watches of s. onDisk says where one of its paths is.
func (ws *Watchers) Add(s *State, onDisk func(path string) string) {
	if ws.byPath == nil {
		ws.byPath, ws.above = map[string][]*watcher{}, map[string]bool{}
	}
	for _, file := range s.GetFiles() {
		if file.GetInotify() == nil {
			continue
		}
		queue := &watchQueue{Inotify: file.GetInotify(), ended: map[int32]bool{}}
		queue.count, ws.queues = len(queue.Events), append(ws.queues, queue)
		for _, watch := range queue.Watches {
			name := watch.Path
			if watch.File != 0 && int(watch.File) <= len(s.Files) {
				name = s.Files[watch.File-1].GetPath().GetName()
			}
			if len(name) == 0 {
				continue
			}
			at := onDisk(string(name))
			for ws.byPath[at] = append(ws.byPath[at], &watcher{watch, queue}); !ws.above[at]; at = path.Dir(at) {
				ws.above[at] = true
			}
		}
	}
}

// AtOrBeneath reports whether a path is watched, or anything beneath it.
func (ws *Watchers) AtOrBeneath(path string) bool { return ws.above[path] }

// Note takes the changes, parents first. was or is may be nil.
func (ws *Watchers) Note(at string, was, is *snapshot.Entry) {
	// Tell reverses the changes, so the directory hears after the file itself.
	for _, w := range ws.byPath[path.Dir(at)] {
		ws.tell(w, []byte(path.Base(at)), eventsInDirectory(w.Mask, was, is))
	}
	for _, w := range ws.byPath[at] {
		switch {
		case was == nil: // it is on another file system
		case isSameFile(was, is) || w.File != 0 && is != nil: // a description goes on with what is at its path
			ws.tell(w, nil, eventsOfChange(was, is))
		default:
			w.queue.ended[w.Number] = true
			if isDirectory(was) {
				ws.tell(w, nil, []uint32{unix.IN_DELETE_SELF, unix.IN_IGNORED})
			} else {
				ws.tell(w, nil, []uint32{unix.IN_ATTRIB, unix.IN_DELETE_SELF, unix.IN_IGNORED})
			}
		}
	}
}

func (ws *Watchers) tell(w *watcher, name []byte, kinds []uint32) {
	var events []*Inotify_Event
	for _, kind := range kinds {
		if kind&(w.Mask&unix.IN_ALL_EVENTS|unix.IN_IGNORED) != 0 {
			// No other event has its cookie, or the two would be taken for the halves of one rename.
			events = append(events, &Inotify_Event{Watch: w.Number, Mask: kind, Name: name, Cookie: math.MaxUint32 - uint32(ws.count+len(events))})
		}
	}
	switch q := w.queue; {
	case len(events) == 0:
	case q.overflowed || q.count+len(events) >= mostToldEach || ws.count+len(events) > mostTold:
		q.overflowed = true
	default:
		q.told, q.count, ws.count = append(q.told, events), q.count+len(events), ws.count+len(events)
	}
}

// Tell changes the States, and reports whether there was anything to change.
func (ws *Watchers) Tell() (changed bool) {
	for _, q := range ws.queues {
		changed = changed || len(q.told) > 0 || len(q.ended) > 0 || q.overflowed
		q.appendTold()
		if q.overflowed && !slices.ContainsFunc(q.Events, func(e *Inotify_Event) bool { return e.is(unix.IN_Q_OVERFLOW) }) {
			q.Events = append(q.Events, &Inotify_Event{Watch: -1, Mask: unix.IN_Q_OVERFLOW})
		}
		q.Watches = slices.DeleteFunc(q.Watches, func(w *Inotify_Watch) bool { return q.ended[w.Number] })
	}
	return changed
}

// appendTold puts children first, as nothing is heard from a directory after its removal. A one-shot watch ends with its first event.
func (q *watchQueue) appendTold() {
	once, spent := map[int32]bool{}, map[int32]bool{}
	for _, w := range q.Watches {
		once[w.Number] = w.Mask&unix.IN_ONESHOT != 0
	}
	for _, events := range slices.Backward(q.told) {
		switch first := events[0]; {
		case spent[first.Watch]:
		case once[first.Watch] && !first.is(unix.IN_IGNORED):
			q.Events = append(q.Events, first, &Inotify_Event{Watch: first.Watch, Mask: unix.IN_IGNORED})
			spent[first.Watch], q.ended[first.Watch] = true, true
		default:
			q.Events = append(q.Events, events...)
		}
	}
}

func isDirectory(e *snapshot.Entry) bool { return e.Mode&unix.S_IFMT == unix.S_IFDIR }

// isSameFile knows a directory by its path.
func isSameFile(was, is *snapshot.Entry) bool {
	return was != nil && is != nil && (was.Mode^is.Mode)&unix.S_IFMT == 0 && (isDirectory(is) || was.Ino == is.Ino && was.Link == is.Link)
}

// about marks an event of a directory's.
func about(e *snapshot.Entry, kind uint32) uint32 {
	if isDirectory(e) {
		return kind | unix.IN_ISDIR
	}
	return kind
}

// eventsOfChange is for a file that has been changed in place. A directory's times follow from its entries.
func eventsOfChange(was, is *snapshot.Entry) (kinds []uint32) {
	written := was.Data.Hash() != is.Data.Hash()
	if written {
		kinds = append(kinds, unix.IN_MODIFY, unix.IN_CLOSE_WRITE)
	}
	touched := !written && !isDirectory(is) && !was.Mtime.Equal(is.Mtime)
	if touched || was.Mode != is.Mode || was.UID != is.UID || was.GID != is.GID || !maps.EqualFunc(was.Xattrs, is.Xattrs, bytes.Equal) {
		kinds = append(kinds, about(is, unix.IN_ATTRIB))
	}
	return kinds
}

// eventsInDirectory has a file that is replaced removed, made and written. Nobody knows whether it came or went by a
// rename instead, so it does for a watch that would hear of nothing else.
func eventsInDirectory(mask uint32, was, is *snapshot.Entry) (kinds []uint32) {
	if isSameFile(was, is) {
		return eventsOfChange(was, is)
	}
	switch {
	case was == nil:
	case mask&unix.IN_DELETE == 0 && is == nil:
		kinds = append(kinds, about(was, unix.IN_MOVED_FROM))
	default:
		kinds = append(kinds, about(was, unix.IN_DELETE))
	}
	switch {
	case is == nil:
		return kinds
	case mask&unix.IN_CREATE == 0:
		kinds = append(kinds, about(is, unix.IN_MOVED_TO))
	default:
		kinds = append(kinds, about(is, unix.IN_CREATE))
	}
	if is.Mode&unix.S_IFMT == unix.S_IFREG {
		kinds = append(kinds, unix.IN_MODIFY, unix.IN_CLOSE_WRITE)
	}
	return kinds
}
