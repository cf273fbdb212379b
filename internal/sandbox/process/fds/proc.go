package fds

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

func (f *File) inProc() bool { return strings.HasPrefix(string(f.GetPath().GetName()), "/proc/") }

// goneButEntered is the directory of a reaped process, as somebody's working directory.
const goneButEntered = "./"

// nameGone describes a file of a process that has been reaped. All that is left of one is an error.
func nameGone(file *File, link string) error {
	pid, below, _ := strings.Cut(strings.TrimSuffix(link[len("/proc/"):], deleted), "/")
	if _, err := strconv.Atoi(pid); err != nil {
		return refuse("%s, which is gone", link)
	}
	if below == "" || file.Flags&unix.O_DIRECTORY != 0 {
		file.Kind = &File_Gone{"."}
	} else {
		file.Kind = &File_Gone{"stat"}
	}
	return nil
}

// openProc opens files in their holders: what /proc allows depends on who asks, and init must not hand out its
// own memory.
func (r *Restorer) openProc() {
	exposed := false
	for slot, file := range r.files {
		switch {
		case file.GetGone() != "":
			_, pid, end := r.standIn(0)
			r.keep(r.open(fmt.Sprintf("/proc/%d/%s", pid, file.GetGone()), file.Flags&^unix.O_ACCMODE), slot)
			if file.GetGone() == goneButEntered {
				r.last = append(r.last, end) // nobody can enter it afterwards
			} else {
				end()
			}
		case file.GetNamespace() != "":
			r.in(file.Holder)
			r.keep(r.call(unix.SYS_OPEN, "/proc/self/ns/"+file.GetNamespace(), unix.O_RDONLY), slot)
		case file.inProc():
			if !exposed {
				r.expose()
				exposed = true
			}
			if r.state.isLate(file) {
				continue
			}
			if r.in(file.Holder); r.task == r.init && len(r.state.Tables) > 0 {
				r.in(r.state.Tables[0].Pid)
			}
			r.keep(r.open(string(file.GetPath().Name), file.Flags), slot)
			r.seek(slot, file)
		}
	}
}

// expose makes the processes dumpable, which as clones of init they are not, so that their files can be opened.
// Each is given its own setting later.
func (r *Restorer) expose() {
	for _, table := range r.state.Tables {
		r.in(table.Pid)
		r.call(unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 1)
	}
}

// isLate reports whether a description refers to something that does not exist until Finish: a thread other than
// a main one, or a descriptor or mapping of a process.
func (s *State) isLate(file *File) bool {
	isProcess := func(pid int32) bool {
		return pid == 1 || slices.ContainsFunc(s.Tables, func(t *Table) bool { return t.Pid == pid })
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
	if slices.ContainsFunc(r.state.Files, r.state.isLate) {
		r.expose() // changing ids for a Unix socket undoes it
	}
	for _, table := range r.state.Tables {
		for _, d := range table.Descriptors {
			file := r.file(d.File)
			if !r.state.isLate(file) {
				continue
			}
			r.in(table.Pid)
			var opened *tracee.Call
			if path := file.GetPath(); path != nil {
				opened = r.open(string(path.Name), file.Flags)
			} else {
				opened = r.call(unix.SYS_PIDFD_OPEN, file.GetPidfd(), pidfdThread)
			}
			if r.flush() != nil {
				return
			}
			if fd := opened.Result(); fd != uint64(d.Number) {
				r.keep(fd, int(d.Number))
			}
			r.call(unix.SYS_FCNTL, d.Number, unix.F_SETFD, min(d.flags(), unix.FD_CLOEXEC))
			r.call(unix.SYS_FCNTL, d.Number, unix.F_SETFL, file.Flags).MayFail() // not for O_PATH
			r.seek(d.Number, file)
		}
	}
}
