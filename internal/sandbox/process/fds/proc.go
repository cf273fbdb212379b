package fds

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

func (f *File) inProc() bool { return strings.HasPrefix(string(f.GetPath().GetName()), "/proc/") }

// goneButEntered is the directory of a reaped process, as somebody's working directory.
const goneButEntered = "./"

// nameGone describes a file of a process that has been reaped. All that is left of most is an error.
func nameGone(file *File, link string) error {
	pid, below, _ := strings.Cut(strings.TrimSuffix(link[len("/proc/"):], deleted), "/")
	if _, err := strconv.Atoi(pid); err != nil {
		return refuse("%s, which is gone", link)
	}
	name := below
	if ofThread, ok := strings.CutPrefix(below, "task/"); ok {
		_, name, _ = strings.Cut(ofThread, "/")
	}
	switch {
	case below == "" || file.Flags&unix.O_DIRECTORY != 0:
		file.Kind = &File_Gone{"."}
	case outlivesProcess(name):
		file.Kind = &File_Gone{name}
	default:
		file.Kind = &File_Gone{"stat"}
	}
	return nil
}

// outlivesProcess reports whether a file under /proc/PID shows a namespace, and so can be read for as long as it is open.
func outlivesProcess(name string) bool {
	return name == "mountinfo" || name == "mounts" || strings.HasPrefix(name, "net/") && path.Clean(name) == name
}

// openProc opens files in their holders: what /proc allows depends on who asks, and init must not hand out its
// own memory.
func (r *Restorer) openProc() {
	if slices.ContainsFunc(r.state.Files, (*File).inProc) {
		r.setDumpable(1, r.state.Zombies)
		defer r.setDumpable(0, r.state.Zombies) // or a signal that ends one might dump core
		r.setDumpable(1, r.state.pids())
	}
	for slot, file := range r.files {
		switch {
		case r.state.isLate(file):
			// This holds its place until openLate, when its holder's root may be another.
			r.in(1)
			r.keep(r.open("/proc", unix.O_RDONLY|unix.O_DIRECTORY), slot)
		case file.GetGone() != "":
			_, pid, end := r.standIn(0)
			r.keep(r.open(fmt.Sprintf("/proc/%d/%s", pid, file.GetGone()), file.Flags&^unix.O_ACCMODE), slot)
			if outlivesProcess(file.GetGone()) {
				r.seek(slot, file)
			}
			if file.GetGone() == goneButEntered {
				r.last = append(r.last, end) // nobody can enter it afterwards
			} else {
				end()
			}
		case file.GetNamespace() != "":
			r.in(file.Holder)
			r.keep(r.call(unix.SYS_OPEN, "/proc/self/ns/"+file.GetNamespace(), unix.O_RDONLY), slot)
		case file.inProc():
			if r.in(file.Holder); r.task == r.init && len(r.state.Tables) > 0 {
				r.in(r.state.Tables[0].Pid)
			}
			r.keep(r.open(string(file.GetPath().Name), file.Flags), slot)
			r.seek(slot, file)
		}
	}
}

// setDumpable decides whether the files of processes can be opened. As clones of init they begin as not dumpable, and
// must end so: those that were dumpable are given that setting later.
func (r *Restorer) setDumpable(value int, pids []int32) {
	for _, pid := range pids {
		task := r.tasks(int(pid))
		if task.Thread == nil {
			r.fail(fmt.Errorf("%w: no process %d", ErrInvalid, pid))
			return
		}
		r.inTask(task)
		r.call(unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, value)
	}
}

// pids lists the processes that live.
func (s *State) pids() (pids []int32) {
	for _, table := range s.Tables {
		pids = append(pids, table.Pid)
	}
	return pids
}

// isLate reports whether a description refers to something that does not exist until Finish: a thread other than
// a main one, or a descriptor or mapping of a process.
func (s *State) isLate(file *File) bool {
	isProcess := func(pid int32) bool {
		return pid == 1 || slices.Contains(s.Zombies, pid) || slices.ContainsFunc(s.Tables, func(t *Table) bool { return t.Pid == pid })
	}
	if pid := file.GetPidfd(); pid > 0 {
		return file.Flags&pidfdThread != 0 && !isProcess(pid)
	}
	rest, ok := strings.CutPrefix(string(file.GetPath().GetName()), "/proc/")
	if !ok {
		return false
	}
	parts := strings.Split(rest, "/")
	pid, err := strconv.ParseInt(parts[0], 10, 32)
	if err != nil {
		return false
	}
	if len(parts) >= 3 && parts[1] == "task" && parts[2] == parts[0] {
		parts = parts[2:]
	}
	return !isProcess(int32(pid)) || len(parts) >= 3 && slices.Contains([]string{"task", "fd", "fdinfo", "map_files"}, parts[1])
}

// checkLate refuses late descriptions that anything but a descriptor refers to.
func (c *Capture) checkLate() (err error) {
	check := func(id ID) {
		if id != 0 && c.state.isLate(c.state.Files[id-1]) {
			err = notNow("a thread's file in /proc or pidfd, other than as a plain descriptor")
		}
	}
	for _, d := range c.all {
		if d.pid == 0 {
			check(d.id)
		}
		for _, watch := range d.file.GetEpoll().GetWatches() {
			check(watch.File)
		}
		for _, watch := range d.file.GetInotify().GetWatches() {
			check(watch.File)
		}
		for _, packet := range d.file.GetUnix().GetQueue() {
			for _, id := range packet.Rights {
				check(id)
			}
		}
	}
	return err
}

// openLate opens the late descriptions, straight into each process that holds them.
func (r *Restorer) openLate() {
	if slices.ContainsFunc(r.state.Files, (*File).inProc) {
		r.setDumpable(1, r.state.pids()) // changing ids for a Unix socket undoes it
		defer r.setDumpable(0, r.state.pids())
	}
	for _, table := range r.state.Tables {
		for _, d := range table.Descriptors {
			file := r.file(d.File)
			if !r.state.isLate(file) {
				continue
			}
			r.in(table.Pid)
			var opened *tracee.Call
			if name, ok := strings.CutPrefix(string(file.GetPath().GetName()), "/proc/"); ok {
				opened = r.openAt(int(d.Number), name, file.Flags).MayFail()
			} else {
				opened = r.call(unix.SYS_PIDFD_OPEN, file.GetPidfd(), pidfdThread)
			}
			if r.flush() != nil {
				return
			}
			if err := opened.Err(); errors.Is(err, unix.ENOENT) {
				continue // a mapping that now has another range. What holds its place cannot be read either.
			} else if err != nil {
				r.fail(err)
				return
			}
			r.call(unix.SYS_DUP3, opened.Result(), d.Number, d.flags())
			r.call(unix.SYS_CLOSE, opened.Result())
			r.call(unix.SYS_FCNTL, d.Number, unix.F_SETFL, file.Flags).MayFail() // not for O_PATH
			r.seek(d.Number, file)
		}
	}
}
